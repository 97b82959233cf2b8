package dev.slicerelay.office.apply.jdbc;

import dev.slicerelay.model.ExceptionEntry;
import dev.slicerelay.model.Schema;
import dev.slicerelay.office.apply.OfficeDatabase;
import dev.slicerelay.office.apply.catalog.BoundSchema;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.rows.StateTables;
import dev.slicerelay.office.apply.rows.UnkeyedRows;
import java.sql.SQLException;
import java.util.List;

/** The committed {@link UnkeyedRows} of an office, which it reports after its other exceptions. Not thread-safe. */
final class UnkeyedRowList {
    private final Dialect dialect;
    private List<ExceptionEntry> entries = List.of();
    private boolean hasTables;
    private long version;

    UnkeyedRowList(Dialect dialect) {
        this.dialect = dialect;
    }

    /** Reads the rows when the database is opened. */
    void readRows(Schema schema) throws SQLException {
        if (!schema.tables().isEmpty()) {
            prepareUpdate(schema).run();
        }
    }

    /** Follows the writes of a transaction, and returns the action that must follow its commit. */
    Runnable finishWork(BoundSchema schema, boolean restoresPrimaryKeys) throws SQLException {
        List<UnkeyedRows> tables = UnkeyedRows.listTables(dialect, schema);
        for (UnkeyedRows rows : restoresPrimaryKeys ? tables : List.<UnkeyedRows>of()) {
            rows.restorePrimaryKeyIfEmpty();
        }
        return tables.isEmpty() && !hasTables ? () -> {} : prepareUpdate(schema.getSchema());
    }

    private Runnable prepareUpdate(Schema schema) throws SQLException {
        LocalCatalog catalog = dialect.readCatalog();
        boolean hasMarkedTable = schema.tables().stream()
                .map(table -> catalog.findTable(dialect.getTableName(table)))
                .anyMatch(table -> table != null && UnkeyedRows.hasMarkColumn(table));
        List<ExceptionEntry> found = UnkeyedRows.listEntries(dialect, catalog, schema);
        return () -> {
            version += found.equals(entries) ? 0 : 1;
            entries = found;
            hasTables = hasMarkedTable;
        };
    }

    /** Returns whether some table has such rows, or has not got its primary key back yet. */
    boolean hasTables() {
        return hasTables;
    }

    int countEntries(ExceptionEntry.State state) {
        return state == ExceptionEntry.State.RETAINED ? entries.size() : 0;
    }

    /** Returns a number that rises with each change of the list. */
    long getVersion() {
        return version;
    }

    /** Reads the page of all exceptions after {@code cursor}, which is negative within this list. */
    OfficeDatabase.ExceptionPage readPage(StateTables stateTables, Schema schema, long cursor, int limit)
            throws SQLException {
        if (cursor >= 0) {
            OfficeDatabase.ExceptionPage page = stateTables.readExceptionPage(schema, cursor, limit);
            if (!page.last() || entries.isEmpty()) {
                return page;
            }
            // An empty page that is not the last would announce a change of the list.
            return page.entries().isEmpty()
                    ? readPage(stateTables, schema, -1, limit)
                    : new OfficeDatabase.ExceptionPage(page.entries(), -1, false);
        }
        int start = (int) Math.min(~cursor, entries.size());
        int end = Math.min(start + limit, entries.size());
        return new OfficeDatabase.ExceptionPage(entries.subList(start, end), ~end, end == entries.size());
    }
}
