package dev.slicerelay.admin;

import java.util.List;

/**
 * Why a row is or is not in an office's slice, and whether the office agrees with that.
 *
 * @param lines see {@link dev.slicerelay.closure.RowExplanation}
 * @param detail a sentence that describes {@code state}
 */
public record RowStatus(boolean inSlice, List<String> lines, State state, String detail) {
    /** The row's state at the office, according to the ledger. */
    public enum State {
        /** The office has the current version. */
        DELIVERED,
        /** The row is neither in the slice nor at the office. */
        ABSENT,
        /** The office has yet to apply the row's insert, update or removal. */
        UNDELIVERED,
        PARKED,
        HELD,
        RETAINED,
        UNKNOWN
    }
}
