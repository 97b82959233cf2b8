package dev.slicerelay.model;

/** How a column's values are represented in a row image: as a 64-bit integer or as a byte string. */
public enum ValueKind {
    /** smallint, integer and bigint. */
    INTEGER(true),
    /** 0 or 1. */
    BOOLEAN(true),
    /** {@link Float#floatToIntBits}, sign-extended. */
    REAL(true),
    /** {@link Double#doubleToLongBits}. */
    DOUBLE(true),
    /** numeric with a declared precision up to 15: the value times 10^scale. NaN is {@link Long#MIN_VALUE}. */
    DECIMAL(true),
    /** Days since 2000-01-01. The infinities are {@link Long#MIN_VALUE} and {@link Long#MAX_VALUE}. */
    DATE(true),
    /** Microseconds since midnight, up to and including 24:00:00. */
    TIME(true),
    /** Microseconds since 2000-01-01 00:00:00, with the infinities of {@link #DATE}. */
    TIMESTAMP(true),
    /** As {@link #TIMESTAMP}, in UTC. */
    TIMESTAMPTZ(true),
    /** Any other numeric in a key or at either end of a foreign key: text without trailing fractional zeros. */
    NUMERIC(false),
    /** character(n) in UTF-8, with its padding, which comparisons ignore. */
    PADDED_TEXT(false),
    /** The raw bytes of a bytea. */
    BYTES(false),
    /** PostgreSQL's text form of any other type, in UTF-8. */
    TEXT(false),
    /**
     * Any other numeric, and money, outside keys and foreign keys: the text of a numeric. Trailing fractional zeros are kept,
     * but do not count in hashes, because SQLite stores a number.
     */
    AMOUNT(false);

    private final boolean isLong;

    ValueKind(boolean isLong) {
        this.isLong = isLong;
    }

    /** Returns true for a 64-bit integer representation and false for a byte string. */
    public boolean isLong() {
        return isLong;
    }
}
