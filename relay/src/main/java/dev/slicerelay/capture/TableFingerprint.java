package dev.slicerelay.capture;

import static java.util.Objects.requireNonNullElse;

import dev.slicerelay.rules.TableIdentity;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The catalog facts that reveal a change of a table's rows that fired no trigger.
 *
 * @param leaves the relations that store the rows, by object id: the partitions, or the table itself
 * @param typeVersions one entry for each enum label and composite type that the columns use
 * @param firstReliableXid records of earlier transactions may have an obsolete text form. ALTER TYPE locks no table, so
 *     a writer can commit such a record after the type has changed.
 */
record TableFingerprint(
        long id, Map<Long, Leaf> leaves, Set<String> typeVersions, long firstReliableXid, LabelHistory labels) {
    private static final String READ_LEAVES = Sql.getResource(TableFingerprint.class, "read-fingerprints.sql");
    private static final String READ_TYPE_VERSIONS = Sql.getResource(TableFingerprint.class, "read-type-versions.sql");

    TableFingerprint {
        // Absent from the states of source schema 3.
        labels = requireNonNullElse(labels, LabelHistory.EMPTY);
    }

    /**
     * A relation that stores rows.
     *
     * @param version the file node, the trigger's version, the column types and the expressions of virtual columns
     * @param columnIds for each field of a change record, the id of its column
     */
    record Leaf(String version, List<Integer> columnIds) {}

    /** Reads the fingerprint in the snapshot of {@code connection}. {@code previous} is the last stored one. */
    static TableFingerprint readFingerprint(
            Connection connection, TableIdentity identity, @Nullable TableFingerprint previous) throws SQLException {
        long tableId = identity.relationId();
        Map<Long, Leaf> leaves = Sql.queryRows(
                        connection,
                        READ_LEAVES,
                        row -> Map.entry(
                                row.getLong(1), new Leaf(row.getString(2), identity.getColumnIds(List.of((Integer[])
                                        row.getArray(3).getArray())))),
                        tableId)
                .stream()
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
        Set<String> typeVersions = readTypeVersions(connection, tableId);
        TableFingerprint earlier =
                requireNonNullElse(previous, new TableFingerprint(tableId, Map.of(), Set.of(), 0, LabelHistory.EMPTY));
        long xid = typeVersions.equals(earlier.typeVersions)
                ? earlier.labels.lastAdditionXid()
                : Sql.queryLong(connection, Sql.getResource(TableFingerprint.class, "read-transaction-id.sql"));
        return new TableFingerprint(
                tableId,
                leaves,
                typeVersions,
                typeVersions.containsAll(earlier.typeVersions) ? earlier.firstReliableXid : xid,
                typeVersions.isEmpty()
                        ? LabelHistory.EMPTY
                        : earlier.labels.readNext(connection, identity, earlier.typeVersions, xid));
    }

    static Set<String> readTypeVersions(Connection connection, long tableId) throws SQLException {
        return Set.copyOf(Sql.queryRows(connection, READ_TYPE_VERSIONS, row -> row.getString(1), tableId));
    }

    /** Returns whether the journal, read under {@code earlier}, explains every change to its leaves. */
    boolean preservesRows(TableFingerprint earlier) {
        return continuesLeaves(earlier) && labels.lastAdditionXid() == earlier.labels.lastAdditionXid();
    }

    /** As {@link #preservesRows}, for a journal that is read under this fingerprint. Leaves may have been added. */
    boolean continuesLeaves(TableFingerprint earlier) {
        return firstReliableXid == earlier.firstReliableXid
                && typeVersions.containsAll(earlier.typeVersions)
                && leaves.entrySet().containsAll(earlier.leaves.entrySet());
    }
}
