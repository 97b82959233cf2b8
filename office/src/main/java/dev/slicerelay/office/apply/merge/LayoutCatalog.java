package dev.slicerelay.office.apply.merge;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.io.Statements;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.catalog.LocalCatalog.LocalForeignKey;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.catalog.LocalTable.LocalColumn;
import dev.slicerelay.office.apply.merge.TableLayout.ComputedIndex;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import dev.slicerelay.office.apply.sqlite.overlay.TriggerCopies;
import dev.slicerelay.office.apply.sqlite.syntax.SqliteTableDefinition;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.sqlitefile.Collation;
import dev.slicerelay.sqlitefile.KeyOrder;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The layouts of the database's tables at one schema version, each read at first use. Not thread-safe.
 *
 * <p>A table with a definition that a merge cannot maintain gets a decline reason for each operation that this affects.
 */
final class LayoutCatalog {
    private static final String SELECT_INDEX_FIELDS = SqlText.loadResource("sqlite/index-fields");
    private static final int ROWID_COLUMN_ID = -1;
    /** The value of {@code hidden} in {@code pragma_table_xinfo}. */
    private static final int VIRTUAL_COLUMN = 2;

    private final SqlSession session;
    private final LocalCatalog catalog;
    private final Map<String, Integer> rootPages = new HashMap<>();
    private final Map<String, String> indexDefinitions = new HashMap<>();
    // The keys of these maps are table names in lower case.
    private final Map<String, Map<Operation, List<String>>> triggerDefinitions = new HashMap<>();
    private final Map<String, TableLayout> layouts = new HashMap<>();

    /** A row of {@code index-fields.sql}. {@code columnId} is -1 for the rowid and -2 for an expression. */
    private record IndexField(
            String indexName,
            boolean isPrimary,
            boolean isPartial,
            boolean isUnique,
            int columnId,
            boolean isDescending,
            @Nullable Collation collation) {}

    LayoutCatalog(SqlSession session, LocalCatalog catalog) throws SQLException {
        this.session = session;
        this.catalog = catalog;
        session.scanRows(
                "SELECT name, rootpage, tbl_name, sql, type FROM sqlite_schema WHERE rootpage > 0 OR type = 'trigger' AND name NOT GLOB '_slicerelay_*'",
                result -> {
                    if (result.getInt(2) > 0) {
                        rootPages.put(result.getString(1), result.getInt(2));
                        if (result.getString(5).equals("index") && result.getString(4) != null) {
                            indexDefinitions.put(result.getString(1), result.getString(4));
                        }
                    } else {
                        triggerDefinitions
                                .computeIfAbsent(
                                        Statements.foldAsciiCase(result.getString(3)),
                                        _ -> new EnumMap<>(Operation.class))
                                .computeIfAbsent(
                                        TriggerCopies.findOperation(result.getString(4)), _ -> new ArrayList<>())
                                .add(result.getString(4));
                    }
                });
    }

    int getRootPage(TreeLayout tree) {
        return requireNonNull(rootPages.get(tree.name()));
    }

    void setRootPage(TreeLayout tree, int rootPage) {
        rootPages.put(tree.name(), rootPage);
    }

    /** Returns the largest rowid of a table, or 0 if that is negative, the table is empty, or a first load is about to create it. */
    long readMaxRowid(TableLayout layout) throws SQLException {
        if (!session.hasRows(
                "SELECT 1 FROM pragma_table_info(?)", layout.getName().name())) {
            return 0;
        }
        return Math.max(
                0,
                session.queryLong("SELECT max(" + layout.getRowidName() + ") FROM "
                        + layout.getName().toSql()));
    }

    List<LocalForeignKey> getForeignKeys() {
        return catalog.getForeignKeys();
    }

    static TableName getTableName(Table table) {
        return new TableName("", table.getDisplayName());
    }

    Set<Operation> getTriggerOperations(TableName name) {
        return getTriggerDefinitions(name).keySet();
    }

    /** Returns each token of the triggers of {@code operation} on table {@code name}, as a name in lower case. */
    Set<String> listTriggerNames(TableName name, Operation operation) {
        return getTriggerDefinitions(name).getOrDefault(operation, List.of()).stream()
                .flatMap(definition -> SqliteTableDefinition.splitTokens(definition).stream())
                .map(token -> Statements.foldAsciiCase(SqliteTableDefinition.unquoteName(token)))
                .collect(Collectors.toSet());
    }

    private Map<Operation, List<String>> getTriggerDefinitions(TableName name) {
        return triggerDefinitions.getOrDefault(Statements.foldAsciiCase(name.name()), Map.of());
    }

    LocalTable getTable(TableName name) {
        LocalTable table = catalog.findTable(name);
        if (table == null) {
            throw new MergeDeclinedException("table " + name + " does not exist");
        }
        return table;
    }

    TableLayout getLayout(TableName name) throws SQLException {
        String key = Statements.foldAsciiCase(name.name());
        TableLayout layout = layouts.get(key);
        if (layout == null) {
            LocalTable table = getTable(name);
            layout = readLayout(table, findDeclineReasons(table));
            layouts.put(key, layout);
        }
        return layout;
    }

    private static Map<Operation, String> findDeclineReasons(LocalTable table) {
        Map<Operation, String> reasons = new EnumMap<>(Operation.class);
        if (SqliteTableDefinition.findFirstKeyword(table.definition(), List.of("AUTOINCREMENT")) != null) {
            addReason(reasons, "is declared with AUTOINCREMENT", Operation.INSERT);
        }
        for (LocalColumn column : table.columns()) {
            if (column.type().equalsIgnoreCase("ANY")
                    && SqliteTableDefinition.findFirstKeyword(table.definition(), List.of("STRICT")) != null) {
                addReason(reasons, "is STRICT and has a column of type ANY", Operation.values());
            }
        }
        return reasons;
    }

    private static void addReason(Map<Operation, String> reasons, String reason, Operation... operations) {
        for (Operation operation : operations) {
            reasons.put(operation, reason);
        }
    }

    private TableLayout readLayout(LocalTable table, Map<Operation, String> reasons) throws SQLException {
        List<List<IndexField>> indexes = readIndexes(table);
        List<IndexField> primary =
                !indexes.isEmpty() && indexes.getFirst().getFirst().isPrimary() ? indexes.getFirst() : null;
        List<LocalColumn> storedColumns = listStoredColumns(table);
        List<LocalColumn> fields = storedColumns;
        TreeLayout tree = TreeLayout.forRowidTable(table.name().name());
        int rowidField = -1;
        if (primary == null) {
            // Only a key that is the rowid has no index. INTEGER PRIMARY KEY DESC has one.
            List<String> key = table.getPrimaryKey();
            rowidField = key.isEmpty() ? -1 : fields.indexOf(table.getColumn(key.getFirst()));
        } else if (primary.getLast().columnId() != ROWID_COLUMN_ID) {
            // The primary index of a WITHOUT ROWID table is the table.
            indexes.removeFirst();
            fields = primary.stream()
                    .map(field -> table.columns().get(field.columnId()))
                    .toList();
            int keyFieldCount =
                    (int) primary.stream().filter(IndexField::isUnique).count();
            tree = createTree(table.name().name(), primary.subList(0, keyFieldCount), table, fields, rowidField);
            if (tree == null || fields.size() != storedColumns.size()) {
                throw new MergeDeclinedException(
                        table.name(), "has a custom collation or a repeated column in its key");
            }
        }
        List<TreeLayout> trees = new ArrayList<>();
        List<ComputedIndex> computedIndexes = new ArrayList<>();
        for (List<IndexField> index : indexes) {
            String name = index.getFirst().indexName();
            TreeLayout indexTree = createTree(name, index, table, fields, rowidField);
            String definition = indexDefinitions.get(name);
            if (indexTree == null) {
                addReason(reasons, "has the index " + name + " with a custom collation", Operation.values());
            } else if (!index.getFirst().isPartial() && !indexTree.fields().contains(TableLayout.COMPUTED)) {
                trees.add(indexTree);
            } else if (definition == null) {
                addReason(reasons, "has a UNIQUE constraint on a generated column", Operation.values());
            } else {
                computedIndexes.add(new ComputedIndex(indexTree, definition));
            }
        }
        return new TableLayout(
                table,
                fields,
                readDefaultExpressions(table),
                rowidField,
                tree,
                trees,
                computedIndexes,
                getTriggerOperations(table.name()),
                reasons);
    }

    private Map<String, String> readDefaultExpressions(LocalTable table) throws SQLException {
        Map<String, String> expressions = new HashMap<>();
        for (Map.Entry<String, String> column : session.queryList(
                "SELECT name, dflt_value FROM pragma_table_xinfo(?) WHERE dflt_value IS NOT NULL",
                result -> Map.entry(result.getString(1), result.getString(2)),
                table.name().name())) {
            expressions.put(column.getKey(), column.getValue());
        }
        return expressions;
    }

    private List<LocalColumn> listStoredColumns(LocalTable table) throws SQLException {
        if (table.columns().stream().noneMatch(LocalColumn::generated)) {
            return table.columns();
        }
        return session.queryList(
                "SELECT name FROM pragma_table_xinfo(?) WHERE hidden <> " + VIRTUAL_COLUMN + " ORDER BY cid",
                result -> table.getColumn(result.getString(1)),
                table.name().name());
    }

    /** Returns the fields of each index, starting with the primary one. */
    private List<List<IndexField>> readIndexes(LocalTable table) throws SQLException {
        List<List<IndexField>> indexes = new ArrayList<>();
        for (IndexField field : session.queryList(
                SELECT_INDEX_FIELDS, LayoutCatalog::readIndexField, table.name().name())) {
            if (indexes.isEmpty() || !indexes.getLast().getFirst().indexName().equals(field.indexName())) {
                indexes.add(new ArrayList<>());
            }
            indexes.getLast().add(field);
        }
        return indexes;
    }

    private static IndexField readIndexField(ResultSet result) throws SQLException {
        return new IndexField(
                result.getString(1),
                result.getBoolean(2),
                result.getBoolean(3),
                result.getBoolean(4),
                result.getInt(5),
                result.getBoolean(6),
                switch (result.getString(7)) {
                    case "BINARY" -> Collation.BINARY;
                    case "RTRIM" -> Collation.RTRIM;
                    case "NOCASE" -> Collation.NOCASE;
                    default -> null;
                });
    }

    /** Returns null if a merge cannot maintain the index. */
    private static @Nullable TreeLayout createTree(
            String name, List<IndexField> index, LocalTable table, List<LocalColumn> recordFields, int rowidField) {
        List<Integer> fields = new ArrayList<>();
        List<Collation> collations = new ArrayList<>();
        boolean[] isDescending = new boolean[index.size()];
        int uniqueFieldCount = 0;
        for (IndexField entry : index) {
            if (entry.collation() == null) {
                return null;
            }
            LocalColumn column = entry.columnId() < 0 ? null : table.columns().get(entry.columnId());
            int field = entry.columnId() == ROWID_COLUMN_ID
                    ? rowidField
                    : column == null || column.generated() ? TableLayout.COMPUTED : recordFields.indexOf(column);
            isDescending[fields.size()] = entry.isDescending();
            fields.add(field == rowidField ? TableLayout.ROWID : field);
            collations.add(entry.collation());
            uniqueFieldCount += entry.isUnique() ? 1 : 0;
        }
        KeyOrder order = KeyOrder.createIndexOrder(collations.toArray(new Collation[0]), isDescending);
        return new TreeLayout(name, fields, collations, order, uniqueFieldCount);
    }
}
