package dev.slicerelay.sqlitefile;

/** SQLite's built-in orders of text. */
public enum Collation {
    BINARY,
    /** Ignores trailing spaces. */
    RTRIM,
    /** Ignores the case of ASCII letters. */
    NOCASE
}
