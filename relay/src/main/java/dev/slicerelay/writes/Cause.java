package dev.slicerelay.writes;

import java.util.Locale;

/** Why a write was rejected. The lower-case name begins the reason, and is stored. */
public enum Cause {
    /** The text is not a valid list of operations. */
    MALFORMED,
    TOO_LARGE,
    /** The rules do not permit the operation, or do not know one of its names. */
    NOT_PERMITTED,
    /** The row to update or delete does not exist, or is not selected for the office. */
    NOT_SELECTED,
    FORBIDDEN_REFERENCE,
    /** A reference does not qualify now, and the ledger cannot tell whether it did at the write's position. */
    UNPROVEN_REFERENCE,
    EXPECTATION_FAILED,
    /** The earlier write from which it takes a value was not applied, or did not produce that value. */
    MISSING_INPUT,
    /** Another write of the office has the same id. */
    REUSED_WRITE_ID,
    /** Its decision may have been deleted, so it could be a duplicate. */
    EXPIRED,
    DROPPED_COLUMN,
    /** It names a key that a lost history of the source may have generated. */
    LOST_KEY,
    /** It was made under names that only a lost history of the source had. */
    LOST_SCHEMA,
    /** The source raised an error. */
    SOURCE_ERROR;

    public String getCode() {
        return name().toLowerCase(Locale.ROOT);
    }

    static Cause fromCode(String code) {
        return valueOf(code.toUpperCase(Locale.ROOT));
    }
}
