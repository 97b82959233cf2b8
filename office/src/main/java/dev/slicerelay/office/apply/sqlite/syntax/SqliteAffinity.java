package dev.slicerelay.office.apply.sqlite.syntax;

import java.util.Locale;

/** The conversion that SQLite applies to a value that it stores in a column. Each name is a type with that affinity. */
public enum SqliteAffinity {
    /** Converts nothing. */
    BLOB,
    TEXT,
    /** Includes SQLite's INTEGER affinity, which differs only in a CAST. */
    NUMERIC,
    REAL;

    /** Follows "Determination Of Column Affinity" in SQLite's manual. */
    public static SqliteAffinity fromType(String declaredType) {
        String type = declaredType.toUpperCase(Locale.ROOT);
        if (type.contains("INT")) {
            return NUMERIC;
        }
        if (type.contains("CHAR") || type.contains("CLOB") || type.contains("TEXT")) {
            return TEXT;
        }
        if (type.isEmpty() || type.contains("BLOB")) {
            return BLOB;
        }
        return type.contains("REAL") || type.contains("FLOA") || type.contains("DOUB") ? REAL : NUMERIC;
    }
}
