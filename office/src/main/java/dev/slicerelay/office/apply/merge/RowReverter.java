package dev.slicerelay.office.apply.merge;

import dev.slicerelay.io.Statements;
import dev.slicerelay.model.Schema;
import dev.slicerelay.office.apply.catalog.LocalTable.LocalColumn;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.dialect.Transactions.ForeignKeys;
import dev.slicerelay.office.apply.dialect.Transactions.Workload;
import dev.slicerelay.office.apply.rows.LocalValues;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Takes merged changes back in an overlay, by restoring their rows and saved local values from the committed version. It goes on to
 * every change that depends on one of them, through a foreign key or a unique value.
 *
 * <p>The merged changes that remain then violate no constraint, and need none of the reverted ones. Reverting too much costs only
 * time, because the SQL path decides about each reverted change. Not thread-safe.
 */
final class RowReverter {
    /** The name under which the committed version is attached. */
    static final String BASE = "committed";

    /** The name of an attached temporary database. The schema {@code temp} is emptied when a transaction selects its journal. */
    static final String WORK = "merge_work";

    /** Each round follows a chain of references or of shifted unique values by one row. */
    private static final int MAX_ROUND_COUNT = 64;

    private final Dialect dialect;
    private final SqlSession session;
    private final Schema schema;
    private final LayoutCatalog catalog;
    private final String baseUri;
    private final Map<String, List<KeyReference>> references;
    // The keys of these two maps are table names in lower case.
    private final Map<String, TableRemainder> tables = new HashMap<>();
    private final Map<String, RevertedKeys> keys = new LinkedHashMap<>();
    private final Map<KeyReference, SuspectValues> suspects = new LinkedHashMap<>();
    /** The suspended triggers, in their order of creation. */
    private final List<String> triggerDefinitions = new ArrayList<>();

    private long rowCountDelta;

    RowReverter(
            Dialect overlay,
            Schema schema,
            LayoutCatalog catalog,
            Collection<TableRemainder> mergedTables,
            String baseUri) {
        dialect = overlay;
        session = overlay.getSession();
        this.schema = schema;
        this.catalog = catalog;
        this.baseUri = baseUri;
        // The child of a parked row is held even if its foreign key is not enforced.
        references = KeyReference.groupByTable(schema, catalog.getForeignKeys(), true);
        mergedTables.forEach(table -> tables.put(foldName(table.getLayout().getName()), table));
    }

    private static String foldName(TableName name) {
        return Statements.foldAsciiCase(name.name());
    }

    /** Returns the number of restored minus removed rows. */
    long getRowCountDelta() {
        return rowCountDelta;
    }

    RevertedKeys getKeys(TableRemainder table) throws SQLException {
        String name = foldName(table.getLayout().getName());
        RevertedKeys found = keys.get(name);
        if (found == null) {
            found = new RevertedKeys(dialect, schema, table);
            keys.put(name, found);
        }
        return found;
    }

    Collection<RevertedKeys> listKeys() {
        return keys.values();
    }

    private @Nullable RevertedKeys findKeys(TableName name) throws SQLException {
        TableRemainder table = tables.get(foldName(name));
        return table == null ? null : getKeys(table);
    }

    SuspectValues getSuspects(KeyReference reference) throws SQLException {
        SuspectValues found = suspects.get(reference);
        if (found == null) {
            found = new SuspectValues(
                    session,
                    BoundReference.bindReference(reference, catalog),
                    catalog.getLayout(reference.parent()).local(),
                    suspects.size());
            suspects.put(reference, found);
        }
        return found;
    }

    Collection<SuspectValues> listSuspects() {
        return suspects.values();
    }

    /** A table that the delivery creates is not in the committed version. */
    boolean hasBaseTable(TableName table) throws SQLException {
        return session.hasRows("SELECT 1 FROM pragma_table_info(?, ?)", table.name(), BASE);
    }

    /** Runs {@code addCauses}, which adds keys and suspect values, and reverts all that follows from them in one transaction. */
    void revertRows(SqlSession.SqlAction addCauses) throws SQLException {
        session.executeUpdate("ATTACH ? AS " + BASE, baseUri);
        dialect.getTransactions().beginTransaction(ForeignKeys.SUSPENDED, Workload.OTHER);
        addCauses.run();
        dialect.getRowStatements().runWithoutChecks(() -> {
            for (int round = 0; revertPendingRows(round); round++) {}
        });
        for (String definition : triggerDefinitions) {
            session.executeSql(definition);
        }
        triggerDefinitions.clear();
        dialect.getTransactions().commitTransaction();
        // An unqualified name must not lead to a table that the delivery drops.
        session.executeSql("DETACH " + BASE);
    }

    /** Returns false if no row was left to revert. */
    private boolean revertPendingRows(int round) throws SQLException {
        for (SuspectValues values : List.copyOf(suspects.values())) {
            KeyReference reference = values.getReference();
            values.revertViolations(findKeys(reference.parent()), findKeys(reference.child()), this);
        }
        boolean hasReverted = false;
        for (RevertedKeys table : List.copyOf(keys.values())) {
            if (table.hasPendingKeys()) {
                if (round == MAX_ROUND_COUNT) {
                    throw new MergeDeclinedException(
                            table.getTable().getLayout().getName(),
                            "has a chain of over " + MAX_ROUND_COUNT + " changes that depend on a refused one");
                }
                revertTable(table);
                hasReverted = true;
            }
        }
        return hasReverted;
    }

    private void revertTable(RevertedKeys table) throws SQLException {
        TableLayout layout = table.getTable().getLayout();
        String name = foldName(layout.getName());
        suspendTriggers(layout.getName());
        List<KeyReference> tableReferences = references.getOrDefault(name, List.of());
        for (KeyReference reference : tableReferences) {
            if (reference.parent().name().equals(name)) {
                addSuspects(reference, reference.parentColumns(), table);
            }
        }
        restoreSavedValues(table, "main");
        rowCountDelta -=
                session.executeUpdate("DELETE FROM main." + layout.getName().toSql() + " WHERE ("
                        + SqlText.quoteNames(table.getColumnNames()) + ") IN (SELECT "
                        + String.join(", ", table.qualifyColumns("p")) + table.formatPendingRows("main") + ")");
        if (hasBaseTable(layout.getName())) {
            restoreSavedValues(table, BASE);
            if (!tryRestoreRows(table)) {
                return;
            }
        }
        for (KeyReference reference : tableReferences) {
            if (reference.child().name().equals(name)) {
                addSuspects(reference, reference.childColumns(), table);
            }
        }
        table.clearPendingFlags();
    }

    private void addSuspects(KeyReference reference, List<String> columns, RevertedKeys table) throws SQLException {
        getSuspects(reference)
                .addValues(SuspectValues.qualifyColumns("p", columns), table.formatPendingRows("main"), false);
    }

    /** Returns false if merged rows have taken some of their unique values. Those rows are then pending too. */
    private boolean tryRestoreRows(RevertedKeys table) throws SQLException {
        TableLayout layout = table.getTable().getLayout();
        List<String> columns = layout.listInsertedColumns();
        // A column that the delivery adds gets its default.
        List<String> baseColumns = session.queryList(
                "SELECT name FROM pragma_table_xinfo(?, ?)",
                result -> result.getString(1),
                layout.getName().name(),
                BASE);
        for (LocalColumn column : layout.fields()) {
            if (!baseColumns.contains(column.name())) {
                columns.remove(SqlText.quoteName(column.name()));
            }
        }
        String insertion = " INTO main." + layout.getName().toSql() + " (" + String.join(", ", columns) + ") SELECT "
                + SqlText.joinEach(columns, ", ", column -> "p." + column) + table.formatPendingRows(BASE);
        long rowCount = session.executeUpdate("INSERT OR IGNORE" + insertion);
        rowCountDelta += rowCount;
        if (rowCount == session.queryLong("SELECT count(*)" + table.formatPendingRows(BASE))) {
            return true;
        }
        List<String> key = table.getColumnNames();
        String firstColumn = SqlText.quoteName(key.getFirst());
        // The update changes nothing, and makes the statement return the row that conflicts.
        for (Object[] values : session.queryList(
                "INSERT OR ABORT" + insertion + " WHERE true ON CONFLICT DO UPDATE SET " + firstColumn + " = "
                        + firstColumn + " RETURNING " + SqlText.quoteNames(key),
                result -> {
                    Object[] row = new Object[key.size()];
                    for (int position = 0; position < row.length; position++) {
                        row[position] = result.getObject(position + 1);
                    }
                    return row;
                })) {
            table.addKey(values);
        }
        return false;
    }

    /** Restores the entries that the version of each pending row in {@code database} can have. */
    private void restoreSavedValues(RevertedKeys table, String database) throws SQLException {
        TableRemainder remainder = table.getTable();
        for (String condition : new LocalValues(dialect)
                .listEntryConditions(
                        remainder.getTable(), remainder.getLayout().local(), BASE, table.formatPendingRows(database))) {
            String entries = SavedValues.ENTRY_TABLE.toSql();
            session.executeUpdate("DELETE FROM main." + entries + condition);
            session.executeUpdate("INSERT INTO main." + entries + " SELECT * FROM " + BASE + "." + entries + condition);
        }
    }

    private void suspendTriggers(TableName table) throws SQLException {
        for (List<String> trigger : session.queryList(
                "SELECT name, sql FROM main.sqlite_schema WHERE type = 'trigger' AND tbl_name = ? COLLATE NOCASE ORDER BY rowid",
                result -> List.of(result.getString(1), result.getString(2)),
                table.name())) {
            session.executeSql("DROP TRIGGER main." + SqlText.quoteName(trigger.getFirst()));
            triggerDefinitions.add(trigger.getLast());
        }
    }
}
