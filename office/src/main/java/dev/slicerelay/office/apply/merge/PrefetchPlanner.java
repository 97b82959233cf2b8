package dev.slicerelay.office.apply.merge;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.catalog.ValueCodec;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sqlite.values.FieldEncoder;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.sqlitefile.PathPrefetcher;
import dev.slicerelay.sqlitefile.PathPrefetcher.Continuation;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lists the searches that SQLite makes for the rows of a chunk. A secondary index is searched by its first field alone, which finds the
 * right leaf unless many rows share the value.
 */
final class PrefetchPlanner {
    private final Dialect dialect;
    private final Schema schema;
    private final LayoutCatalog catalog;

    /** {@code encoder} turns the rows of a chunk into keys of the b-tree at {@code rootPageNumber}. */
    record Lookup(RecordEncoder encoder, int rootPageNumber, Continuation continuation) {}

    PrefetchPlanner(Dialect dialect, Schema schema, LayoutCatalog catalog) {
        this.dialect = dialect;
        this.schema = schema;
        this.catalog = catalog;
    }

    List<Lookup> planLookups(int tableIndex, Operation operation) throws SQLException {
        Table table = schema.getTable(tableIndex);
        TableLayout layout = getLayout(table);
        List<Lookup> lookups = new ArrayList<>();
        TreeLayout keyTree = findUniqueTree(table, table.keyColumns());
        if (keyTree == null) {
            return lookups;
        }
        List<TreeLayout> indexes = layout.indexes().stream()
                .filter(index -> !index.equals(keyTree) && index.fields().getFirst() >= 0)
                .toList();
        List<PathPrefetcher.Index> removedEntries = new ArrayList<>();
        for (TreeLayout index : operation == Operation.DELETE ? indexes : List.<TreeLayout>of()) {
            removedEntries.add(new PathPrefetcher.Index(
                    catalog.getRootPage(index),
                    index.order().createPrefixOrder(1),
                    index.fields().getFirst()));
        }
        int tableRoot = keyTree.equals(layout.tree()) ? 0 : catalog.getRootPage(layout.tree());
        addLookup(
                lookups,
                table,
                operation,
                keyTree,
                orderColumns(table, table.keyColumns(), keyTree, table.keyColumns()),
                new Continuation(layout.tree().isKeyedByRowid() ? tableRoot : 0, removedEntries));
        if (operation == Operation.INSERT) {
            addInsertLookups(lookups, tableIndex, indexes);
        }
        return lookups;
    }

    private void addInsertLookups(List<Lookup> lookups, int tableIndex, List<TreeLayout> indexes) throws SQLException {
        Table table = schema.getTable(tableIndex);
        List<Integer> columnFields = getLayout(table)
                .findFields(table.columns().stream().map(Column::name).toList());
        for (TreeLayout index : indexes) {
            int column = columnFields.indexOf(index.fields().getFirst());
            if (column >= 0) {
                addLookup(lookups, table, Operation.INSERT, index, List.of(column), Continuation.NONE);
            }
        }
        for (ForeignKey key : schema.foreignKeys()) {
            Table parent = schema.getTable(key.parentTable());
            TreeLayout tree = key.childTable() == tableIndex && key.enforced()
                    ? findUniqueTree(parent, key.parentColumns())
                    : null;
            if (tree != null) {
                List<Integer> columns = orderColumns(parent, key.parentColumns(), tree, key.childColumns());
                addLookup(lookups, table, Operation.INSERT, tree, columns, Continuation.NONE);
            }
        }
    }

    private TableLayout getLayout(Table table) throws SQLException {
        return catalog.getLayout(dialect.getTableName(table));
    }

    private List<Integer> findFields(Table table, List<Integer> columns) throws SQLException {
        return getLayout(table).findFields(SqlText.getColumnNames(table, columns));
    }

    private @Nullable TreeLayout findUniqueTree(Table table, List<Integer> columns) throws SQLException {
        return getLayout(table).findUniqueTree(findFields(table, columns));
    }

    /** Returns {@code counterparts}, which match the {@code columns} of {@code table}, in the order of its unique {@code tree}. */
    private List<Integer> orderColumns(Table table, List<Integer> columns, TreeLayout tree, List<Integer> counterparts)
            throws SQLException {
        List<Integer> fields = findFields(table, columns);
        return tree.getUniqueFields().stream()
                .map(field -> counterparts.get(fields.indexOf(field)))
                .toList();
    }

    /** Adds nothing if SQLite converts one of the {@code columns}. The chunk of a delete has only the key columns. */
    private void addLookup(
            List<Lookup> lookups,
            Table table,
            Operation operation,
            TreeLayout tree,
            List<Integer> columns,
            Continuation continuation)
            throws SQLException {
        ValueCodec codec = dialect.getRowStatements().getCodec();
        TableLayout layout = getLayout(table);
        List<FieldEncoder> encoders = new ArrayList<>();
        for (int index : columns) {
            Column column = table.columns().get(index);
            int chunkIndex = operation == Operation.DELETE ? table.keyColumns().indexOf(index) : index;
            if (tree.isKeyedByRowid()) {
                lookups.add(new Lookup(
                        new RecordEncoder.Rowids(chunkIndex, false), catalog.getRootPage(tree), continuation));
                return;
            }
            if (!codec.isExactType(
                    column, layout.local().getColumn(column.name()).type())) {
                return;
            }
            encoders.add(new FieldEncoder(codec, column, chunkIndex, encoders.size(), layout.local()));
        }
        lookups.add(new Lookup(
                new RecordEncoder.Entries(encoders, null, tree.order().createPrefixOrder(encoders.size()), false),
                catalog.getRootPage(tree),
                continuation));
    }
}
