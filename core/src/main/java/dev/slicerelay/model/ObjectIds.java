package dev.slicerelay.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;

/**
 * Creates the ids of tables and columns. Two histories of a source reuse object ids and attribute numbers for unrelated objects,
 * so each id includes a fingerprint of the names that its object had at first. Equal ids then denote the same object in any history.
 */
public final class ObjectIds {
    private static final int TABLE_FINGERPRINT_BITS = 31;
    private static final long FIRST_USER_OBJECT_ID = 16_384;
    private static final int COLUMN_FINGERPRINT_BITS = 18;
    private static final int MAX_ORDINAL = Integer.MAX_VALUE >>> COLUMN_FINGERPRINT_BITS;

    private ObjectIds() {}

    /** Returns ids in the order of {@code relationId}. They cover the ids of {@code columns}, which need no fingerprint. */
    public static long createTableId(long relationId, String name, List<Column> columns) {
        long hash = addName(0, name);
        for (Column column : columns) {
            hash = addName(Hashing.addLong(hash, column.id()), column.name());
        }
        return relationId << TABLE_FINGERPRINT_BITS | hash >>> (Long.SIZE - TABLE_FINGERPRINT_BITS);
    }

    /** Returns the id of a column that is added to a table which has an id. Ids are in the order of {@code ordinal}, which is positive. */
    public static int createColumnId(int ordinal, String name) {
        int fingerprint = (int) (addName(ordinal, name) >>> (Long.SIZE - COLUMN_FINGERPRINT_BITS));
        return Math.min(ordinal, MAX_ORDINAL) << COLUMN_FINGERPRINT_BITS | fingerprint;
    }

    /** Returns {@code columnId} without its fingerprint, if it has one. */
    public static int getOrdinal(int columnId) {
        int ordinal = columnId >>> COLUMN_FINGERPRINT_BITS;
        return ordinal == 0 ? columnId : ordinal;
    }

    /** Returns false for a plain object id, which versions 0.1.0 and 0.2.0 have assigned. */
    static boolean hasFingerprint(long tableId) {
        return tableId >= FIRST_USER_OBJECT_ID << TABLE_FINGERPRINT_BITS;
    }

    private static long addName(long hash, String name) {
        return Hashing.addLong(hash, Hashing.hashBytes(name.getBytes(UTF_8)));
    }
}
