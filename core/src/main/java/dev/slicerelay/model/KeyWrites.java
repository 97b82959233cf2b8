package dev.slicerelay.model;

/**
 * What the change records of a migration show about a column that enters a table's key and one that leaves it. A <em>difference</em>
 * is a row in which the new column is filled, and unequal to the previous one.
 *
 * @param differenceDelta the net number of differences that the records with both columns have added
 * @param hasEqualValue whether one of those records has equal values
 * @param keyUpdateCount the records of other layouts that may have changed the new column, each to a value that no other row has lost
 */
public record KeyWrites(
        long tableId,
        int previousColumnId,
        int columnId,
        long differenceDelta,
        boolean hasEqualValue,
        long keyUpdateCount) {}
