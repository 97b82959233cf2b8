package dev.slicerelay.office.apply.merge;

import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlSession.SqlAction;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.sqlitefile.DatabaseEditor;
import dev.slicerelay.sqlitefile.SortSpace;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.sqlite.Function;

/**
 * The tables, columns and indexes that a delivery adds. They must precede the merge of their rows, in the same commit. So SQLite runs
 * the migration in a transaction that is rolled back, and the merge stores the resulting rows of {@code sqlite_schema}, with root pages
 * of its own. The merge is declined if the migration has any other effect, except on the stored schema and the exceptions.
 */
final class SchemaExtension {
    static final TableName EXCEPTION_TABLE = new TableName("", "_slicerelay_exception");

    private static final String RECORD_WRITE = SqlText.OWN_PREFIX + "record_write";
    /** The exceptions are copied through memory. */
    private static final long MAX_EXCEPTION_BYTES = 4L * 1024 * 1024;

    private final SqlSession session;
    private final LayoutCatalog catalog;
    private final List<TableName> adoptedTables = new ArrayList<>();
    private final List<SchemaRow> writtenRows;
    private final List<SchemaRow> removedRows;
    private final Map<String, TreeLayout> createdTrees = new HashMap<>();
    private final List<List<@Nullable Object>> exceptions;

    /** Runs {@code migrate}, which leads from {@code previous} to {@code schema}, in the open transaction. The caller must roll back. */
    SchemaExtension(Dialect dialect, @Nullable Schema previous, Schema schema, SqlAction migrate) throws SQLException {
        session = dialect.getSession();
        List<SchemaRow> before = SchemaRow.readRows(session);
        List<Table> newTables = schema.tables().stream()
                .filter(table ->
                        previous == null || previous.tables().stream().noneMatch(old -> old.id() == table.id()))
                .toList();
        for (Table table : newTables) {
            if (session.hasRows("SELECT 1 FROM pragma_table_info(?)", table.getDisplayName())) {
                adoptedTables.add(dialect.getTableName(table));
            }
        }
        requireEmptyTables();
        if (previous == null) {
            migrate.run();
        } else {
            runWithoutRowChanges(migrate);
        }
        exceptions = readExceptions();
        List<SchemaRow> after = SchemaRow.readRows(session);
        writtenRows = subtractRows(after, before);
        removedRows = subtractRows(before, after);
        catalog = new LayoutCatalog(session, dialect.readCatalog());
        for (Table table : schema.tables()) {
            for (TreeLayout tree :
                    catalog.getLayout(dialect.getTableName(table)).listAllTrees()) {
                if (newTables.contains(table)
                        && before.stream().noneMatch(row -> row.name().equals(tree.name()))) {
                    createdTrees.put(tree.name(), tree);
                }
            }
        }
        requireKeptTrees();
    }

    private static List<SchemaRow> subtractRows(List<SchemaRow> rows, List<SchemaRow> otherRows) {
        Set<SchemaRow> excluded = new HashSet<>(otherRows);
        return rows.stream().filter(row -> !excluded.contains(row)).toList();
    }

    private void requireEmptyTables() throws SQLException {
        for (TableName table : adoptedTables) {
            if (session.hasRows("SELECT 1 FROM " + table.toSql())) {
                throw new MergeDeclinedException("table " + table + " has rows from before the first delivery");
            }
        }
    }

    /** The records of a table stay valid if its columns do, and the added ones follow them. */
    private void runWithoutRowChanges(SqlAction migrate) throws SQLException {
        String selectColumns = "SELECT t.name, c.cid, c.name, c.type, c.dflt_value, c.pk, c.hidden"
                + " FROM pragma_table_list t, pragma_table_xinfo(t.name, 'main') c WHERE t.schema = 'main' AND t.type = 'table'";
        List<String> tables = session.queryList(
                "SELECT name FROM pragma_table_list WHERE schema = 'main' AND type = 'table' AND name NOT GLOB 'sqlite_*'"
                        + " AND name NOT IN ('_slicerelay_schema', ?)",
                result -> result.getString(1),
                EXCEPTION_TABLE.name());
        // A trigger that wrote a row would count as the action of a foreign key, and get the write refused.
        BitSet writtenTables = new BitSet();
        Function.create(session.getConnection(), RECORD_WRITE, new Function() {
            @Override
            protected void xFunc() throws SQLException {
                writtenTables.set(value_int(0));
                result();
            }
        });
        session.executeSql("CREATE TEMP TABLE _slicerelay_previous_column AS " + selectColumns);
        for (int index = 0; index < tables.size(); index++) {
            for (Operation operation : Operation.values()) {
                session.executeSql("CREATE TEMP TRIGGER " + RECORD_WRITE + "_" + operation + index + " AFTER "
                        + operation + " ON main." + SqlText.quoteName(tables.get(index)) + " BEGIN SELECT "
                        + RECORD_WRITE + "(" + index + "); END");
            }
        }
        long exceptionCount = session.queryLong("SELECT count(*) FROM " + EXCEPTION_TABLE.toSql());
        migrate.run();
        if (!writtenTables.isEmpty()) {
            throw new MergeDeclinedException(
                    "the schema change writes rows of table " + tables.get(writtenTables.nextSetBit(0)));
        }
        if (session.hasRows("SELECT * FROM _slicerelay_previous_column EXCEPT " + selectColumns)
                || session.queryLong("SELECT count(*) FROM " + EXCEPTION_TABLE.toSql()) != exceptionCount) {
            throw new MergeDeclinedException("the schema change alters a local column or an exception");
        }
    }

    private List<List<@Nullable Object>> readExceptions() throws SQLException {
        String table = EXCEPTION_TABLE.toSql();
        if (session.queryLong("SELECT sum(256 + length(reason) + coalesce(length(image), 0)) FROM " + table)
                > MAX_EXCEPTION_BYTES) {
            throw new MergeDeclinedException("the schema changes while many rows are parked, held or retained");
        }
        return session.queryList("SELECT * FROM " + table, result -> {
            List<@Nullable Object> values = new ArrayList<>();
            for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                values.add(result.getObject(column));
            }
            return values;
        });
    }

    /** Only views, triggers, the created b-trees and the statement of a table may differ. */
    private void requireKeptTrees() {
        for (List<SchemaRow> rows : List.of(writtenRows, removedRows)) {
            for (SchemaRow row : rows) {
                if (!List.of("view", "trigger").contains(row.type())
                        && !createdTrees.containsKey(row.name())
                        && !(writtenRows.stream().anyMatch(row::isSameTable)
                                && removedRows.stream().anyMatch(row::isSameTable))) {
                    throw new MergeDeclinedException(
                            "the schema change creates or drops the " + row.type() + " " + row.name());
                }
            }
        }
    }

    /** Returns the catalog with the created objects. Their root pages are valid after {@link #createObjects}. */
    LayoutCatalog getCatalog() {
        return catalog;
    }

    /** Returns all values of each row of {@link #EXCEPTION_TABLE}, which has the same ids as before. */
    List<List<@Nullable Object>> getExceptions() {
        return exceptions;
    }

    void createObjects(DatabaseEditor editor, SortSpace space) throws IOException, SQLException {
        // The write lock was released after the first check.
        requireEmptyTables();
        for (SchemaRow row : writtenRows) {
            TreeLayout tree = createdTrees.get(row.name());
            if (tree != null && row.rootPage() > 0) {
                catalog.setRootPage(tree, editor.createTree(tree.order()));
            }
        }
        writeSchemaRows(editor, space);
        editor.incrementSchemaCookie();
    }

    /** Follows a rebase of {@code editor}, which has given some created b-trees the new roots in {@code movedRoots}. */
    void rebaseObjects(DatabaseEditor editor, SortSpace space, Map<Integer, Integer> movedRoots)
            throws IOException, SQLException {
        requireEmptyTables();
        if (!movedRoots.isEmpty()) {
            for (TreeLayout tree : createdTrees.values()) {
                int rootPage = catalog.getRootPage(tree);
                catalog.setRootPage(tree, movedRoots.getOrDefault(rootPage, rootPage));
            }
            writeSchemaRows(editor, space);
        }
    }

    private void writeSchemaRows(DatabaseEditor editor, SortSpace space) throws IOException {
        SchemaRow.writeRows(
                removedRows,
                writtenRows,
                row -> row.rootPage() > 0 && createdTrees.containsKey(row.name())
                        ? catalog.getRootPage(createdTrees.get(row.name()))
                        : row.rootPage(),
                editor,
                space);
    }
}
