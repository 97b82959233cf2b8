package dev.slicerelay.office.apply.rows;

import dev.slicerelay.office.apply.catalog.BoundSchema;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.catalog.BoundTable.ParentLink;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlSession.SqlConsumer;
import java.sql.SQLException;
import java.util.List;

/**
 * The table {@code _slicerelay_orphan}: the rows that violate a foreign key because {@link OrphanEvictor} could not delete
 * them. Each also has an exception. The caller provides the transaction.
 */
public final class OrphanTable {
    /** Small, because each transaction checks one batch for as long as a table has an orphan. */
    private static final int CHECKED_ROW_COUNT = 16;

    private final Dialect dialect;
    private final SqlSession session;

    public OrphanTable(Dialect dialect) {
        this.dialect = dialect;
        session = dialect.getSession();
    }

    /** Returns the indexes of the tables that have entries. */
    public List<Integer> readTables() throws SQLException {
        return session.queryList(
                "SELECT DISTINCT table_index FROM _slicerelay_orphan ORDER BY 1", result -> result.getInt(1));
    }

    /** Deletes entries of {@code table} until it finds one that is still an orphan, and returns whether it found one. */
    public boolean pruneEntries(BoundSchema schema, PendingChanges pending, ChangeWriter writer, int table)
            throws SQLException {
        while (true) {
            List<Change> entries = session.queryList(
                    "SELECT row_key FROM _slicerelay_orphan WHERE table_index = ? ORDER BY row_key LIMIT ?",
                    result -> new Change(table, result.getBytes(1), null),
                    table,
                    CHECKED_ROW_COUNT);
            if (entries.isEmpty()) {
                return false;
            }
            boolean[] found = new boolean[1];
            forEachOrphan(schema, pending, writer, entries, _ -> found[0] = true);
            if (found[0]) {
                return true;
            }
            session.executeUpdate(
                    "DELETE FROM _slicerelay_orphan WHERE table_index = ? AND row_key <= ?",
                    table,
                    entries.getLast().key);
        }
    }

    void addOrphan(Change orphan) throws SQLException {
        session.executeUpdate(
                "INSERT INTO _slicerelay_orphan VALUES (?, ?) ON CONFLICT DO NOTHING", orphan.table, orphan.key);
    }

    /** Visits, as a held insert, each stored row that has one of {@code keys} of a table and lacks a parent. */
    void forEachOrphan(
            BoundSchema schema,
            PendingChanges pending,
            ChangeWriter writer,
            List<Change> keys,
            SqlConsumer<Change> consumer)
            throws SQLException {
        BoundTable table = schema.getTable(keys.getFirst().table);
        List<ParentLink> links = table.getParentLinks().stream()
                .filter(link -> link.reference() != null)
                .toList();
        writer.readStoredImages(table, keys, batch -> {
            List<Change> rows = batch.stream()
                    .filter(row -> row.storedImage != null)
                    .map(row -> new Change(row.table, row.key, row.storedImage))
                    .toList();
            new ReferenceChecker(dialect.getRowStatements(), writer, schema, pending)
                    .checkParentsExist(table, links, rows);
            for (Change orphan : Change.selectMatching(rows, row -> row.pendingCause != null)) {
                consumer.accept(orphan);
            }
        });
    }
}
