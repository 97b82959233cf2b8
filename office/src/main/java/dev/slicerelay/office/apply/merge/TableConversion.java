package dev.slicerelay.office.apply.merge;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.catalog.LocalTable.LocalColumn;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import dev.slicerelay.office.apply.sqlite.schema.TableOrder;
import dev.slicerelay.office.apply.sqlite.session.SqliteSessions;
import dev.slicerelay.sqlitefile.ConcurrentChanges;
import dev.slicerelay.sqlitefile.ConflictException;
import dev.slicerelay.sqlitefile.DatabaseEditor;
import dev.slicerelay.sqlitefile.RecordReader;
import dev.slicerelay.sqlitefile.RecordWriter;
import dev.slicerelay.sqlitefile.ShadowEditor;
import dev.slicerelay.sqlitefile.SortSpace;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Rewrites a table from key order into arrival order ({@link TableOrder}), with all its columns and indexes. An integer key becomes
 * the hidden rowid, so no rowid changes. No trigger fires, and no value changes. Its result is the number of rows.
 */
final class TableConversion implements PageEdit<Long> {
    private final Dialect dialect;
    private final SortSpace space;
    private final long expectedRowCount;
    private final long catalogVersion;
    private final LayoutCatalog oldCatalog;
    private final TableLayout oldLayout;
    private final LayoutCatalog newCatalog;
    private final TableLayout newLayout;
    private final LocalFields oldFields;
    private final TableMerge merge;

    /** For each field of a new record, the field of the old one, or {@link TableLayout#ROWID}. */
    private final int[] sourceFields;

    private final List<SchemaRow> schemaRows = new ArrayList<>();
    private final Map<String, TreeLayout> newTrees = new HashMap<>();
    private final RecordWriter writer = new RecordWriter();
    private final RecordReader reader = new RecordReader();
    private long rowCount;

    TableConversion(Dialect dialect, Table table, long expectedRowCount, long catalogVersion, SortSpace space)
            throws IOException, SQLException {
        this.dialect = dialect;
        this.space = space;
        this.expectedRowCount = expectedRowCount;
        this.catalogVersion = catalogVersion;
        SqlSession session = dialect.getSession();
        TableName name = dialect.getTableName(table);
        oldCatalog = new LayoutCatalog(session, dialect.readCatalog());
        oldLayout = oldCatalog.getLayout(name);
        LocalTable local = oldLayout.local();
        String definition = new TableOrder(dialect)
                .findArrivalDefinition(table, local)
                .orElseThrow(() -> new MergeDeclinedException(
                        name, "was not created by the office, or a local object uses its rowid"));
        List<SchemaRow> storedRows = SchemaRow.readRows(session);
        // SQLite reports how it would store the new table and its indexes.
        try (SqlSession scratch = SqliteSessions.openSession(":memory:", definition)) {
            for (SchemaRow row : storedRows) {
                if (row.type().equals("index")
                        && row.sql() != null
                        && local.nameOrder().compare(row.tableName(), name.name()) == 0) {
                    scratch.executeSql(row.sql());
                }
            }
            newCatalog = new LayoutCatalog(scratch, new LocalCatalog(scratch, "sqlite", local.nameOrder()));
            newLayout = newCatalog.getLayout(name);
            planSchemaRows(storedRows, SchemaRow.readRows(scratch));
        }
        if (!newLayout.declineReasons().isEmpty()) {
            throw new MergeDeclinedException(
                    name, newLayout.declineReasons().values().iterator().next());
        }
        if (newLayout.listWritableColumns().size() < newLayout.local().columns().size()) {
            throw new MergeDeclinedException(name, "has a generated column");
        }
        newLayout.listAllTrees().forEach(tree -> newTrees.put(tree.name(), tree));
        List<String> columns =
                newLayout.fields().stream().map(LocalColumn::name).toList();
        sourceFields = Fields.toArray(oldLayout.findFields(columns));
        oldFields = new LocalFields(oldLayout, columns, null);
        merge = new TableMerge(
                newLayout,
                new RowChanges(newLayout, SqlText.getColumnNames(table, table.keyColumns()), false, space),
                new LocalFields(newLayout, columns, null),
                null,
                space);
    }

    /** An object keeps its rowid in {@code sqlite_schema}. The key's index is new, and must follow its table. */
    private void planSchemaRows(List<SchemaRow> storedRows, List<SchemaRow> newRows) {
        long maxRowid = storedRows.getLast().rowid();
        for (SchemaRow row : newRows) {
            long rowid = storedRows.stream()
                    .filter(stored -> stored.type().equals(row.type())
                            && oldLayout.local().nameOrder().compare(stored.name(), row.name()) == 0)
                    .mapToLong(SchemaRow::rowid)
                    .findFirst()
                    .orElse(0);
            schemaRows.add(new SchemaRow(
                    rowid == 0 ? ++maxRowid : rowid, row.type(), row.name(), row.tableName(), 0, row.sql()));
        }
    }

    @Override
    public long getRowCount() {
        return expectedRowCount;
    }

    @Override
    public Long writePages(DatabaseEditor editor) throws IOException, SQLException {
        if (dialect.readCatalogVersion() != catalogVersion) {
            throw new ConflictException("another program has changed the database's schema");
        }
        for (TreeLayout tree : oldLayout.listAllTrees()) {
            if (!newTrees.containsKey(tree.name())) {
                throw new MergeDeclinedException(oldLayout.getName(), "would lose " + tree.name());
            }
            editor.dropTree(
                    oldCatalog.getRootPage(tree), tree.order(), tree.equals(oldLayout.tree()) ? this::addRow : null);
        }
        for (TreeLayout tree : newTrees.values()) {
            newCatalog.setRootPage(tree, editor.createTree(tree.order()));
        }
        merge.sortChanges();
        if (merge.mergeChanges(editor, newCatalog) != rowCount) {
            throw new MergeDeclinedException(oldLayout.getName(), "has two rows with one rowid");
        }
        writeSchemaRows(editor);
        editor.incrementSchemaCookie();
        return rowCount;
    }

    private void addRow(long rowid, RecordReader record) throws IOException {
        RecordReader row = oldFields.completeRecord(record);
        writer.startRecord();
        for (int field : sourceFields) {
            if (field == TableLayout.ROWID) {
                writer.appendInteger(rowid);
            } else {
                writer.appendField(row, field);
            }
        }
        rowCount++;
        merge.putRow(oldLayout.tree().isKeyedByRowid() ? rowid : rowCount, Fields.finishRecord(writer, reader));
    }

    @Override
    public boolean rebasePages(ShadowEditor editor, ConcurrentChanges changes) throws IOException {
        Map<Integer, Integer> movedRoots = editor.rebaseChanges(changes, Set.of());
        if (!movedRoots.isEmpty()) {
            for (TreeLayout tree : newTrees.values()) {
                int rootPage = newCatalog.getRootPage(tree);
                newCatalog.setRootPage(tree, movedRoots.getOrDefault(rootPage, rootPage));
            }
            writeSchemaRows(editor);
        }
        return false;
    }

    private void writeSchemaRows(DatabaseEditor editor) throws IOException {
        SchemaRow.writeRows(
                List.of(),
                schemaRows,
                row -> newCatalog.getRootPage(requireNonNull(newTrees.get(row.name()))),
                editor,
                space);
    }
}
