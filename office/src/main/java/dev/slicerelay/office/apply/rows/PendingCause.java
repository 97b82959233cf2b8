package dev.slicerelay.office.apply.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.slicerelay.model.ExceptionEntry.State;
import dev.slicerelay.model.Hashing;

/**
 * Why a change cannot be applied.
 *
 * @param blocker the label of the row that causes it, or empty
 * @param definite true if applying other pending changes together with this one cannot help
 */
record PendingCause(State state, String reason, String blocker, boolean definite) {
    private static final int MAX_REASON_LENGTH = 1000;

    long computeHash() {
        long hash =
                Hashing.addLong(Hashing.hashBytes(reason.getBytes(UTF_8)), Hashing.hashBytes(blocker.getBytes(UTF_8)));
        return Hashing.addLong(hash, 2L * state.ordinal() + (definite ? 1 : 0));
    }

    static PendingCause forRefusal(String message, boolean definite) {
        return new PendingCause(
                State.PARKED, message.substring(0, Math.min(message.length(), MAX_REASON_LENGTH)), "", definite);
    }

    static PendingCause forPendingParent(String parent, boolean definite) {
        return new PendingCause(State.HELD, "references " + parent + ", which is not applied", parent, definite);
    }

    static PendingCause forMissingParent(String parent) {
        return new PendingCause(State.HELD, "references " + parent + ", which is missing", parent, false);
    }

    static PendingCause forMissingLocalParent(String parent) {
        return forRefusal("FOREIGN KEY constraint failed: " + parent + " does not exist", true);
    }

    static PendingCause forChild(String child, boolean definite) {
        return new PendingCause(State.RETAINED, "referenced by " + child, child, definite);
    }

    /** The database has refused the write for a child that no lookup has found. */
    static PendingCause forUnknownChild(String message, boolean definite) {
        return new PendingCause(State.RETAINED, forRefusal(message, definite).reason(), "", definite);
    }

    static PendingCause forUniqueValue(String owner) {
        return new PendingCause(
                State.PARKED, "UNIQUE constraint failed: " + owner + " still has the value", owner, false);
    }
}
