package dev.slicerelay.office.apply.rows;

import dev.slicerelay.model.ExceptionEntry.State;

/**
 * Why a change cannot be applied.
 *
 * @param blocker the label of the row that causes it, or empty
 * @param definite true if applying other pending changes together with this one cannot help
 */
record Blockage(State state, String reason, String blocker, boolean definite) {
    private static final int MAX_REASON_LENGTH = 1000;

    static Blockage forRefusal(String message, boolean definite) {
        return new Blockage(
                State.PARKED, message.substring(0, Math.min(message.length(), MAX_REASON_LENGTH)), "", definite);
    }

    static Blockage forPendingParent(String parent, boolean definite) {
        return new Blockage(State.HELD, "references " + parent + ", which is not applied", parent, definite);
    }

    static Blockage forMissingParent(String parent) {
        return new Blockage(State.HELD, "references " + parent + ", which is missing", parent, false);
    }

    static Blockage forMissingLocalParent(String parent) {
        return forRefusal("FOREIGN KEY constraint failed: " + parent + " does not exist", true);
    }

    static Blockage forChild(String child, boolean definite) {
        return new Blockage(State.RETAINED, "referenced by " + child, child, definite);
    }

    static Blockage forUniqueValue(String owner) {
        return new Blockage(State.PARKED, "UNIQUE constraint failed: " + owner + " still has the value", owner, false);
    }
}
