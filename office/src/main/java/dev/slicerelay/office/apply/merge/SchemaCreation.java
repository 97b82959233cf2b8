package dev.slicerelay.office.apply.merge;

import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlSession.SqlAction;
import dev.slicerelay.office.apply.sql.TableName;
import dev.slicerelay.sqlitefile.DatabaseEditor;
import dev.slicerelay.sqlitefile.SortSpace;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The tables and indexes that a first load creates. They must appear in the same commit as their rows, and a merge cannot share
 * a transaction with SQL. So SQLite executes the DDL in a transaction that is rolled back, and the merge stores the resulting rows
 * of {@code sqlite_schema} with root pages of its own.
 */
final class SchemaCreation {
    private final List<SchemaRow> createdObjects;
    private final Map<String, TreeLayout> trees = new HashMap<>();
    private final LayoutCatalog catalog;
    private final SqlSession session;
    private final List<TableName> existingTables = new ArrayList<>();

    /** Runs {@code createSchema} in the open transaction, which the caller must roll back. */
    SchemaCreation(Dialect dialect, Schema schema, SqlAction createSchema) throws SQLException {
        session = dialect.getSession();
        List<SchemaRow> before = SchemaRow.readRows(session);
        for (Table table : schema.tables()) {
            if (session.hasRows("SELECT 1 FROM pragma_table_info(?)", table.getDisplayName())) {
                existingTables.add(dialect.getTableName(table));
            }
        }
        requireEmptyTables();
        createSchema.run();
        List<SchemaRow> after = SchemaRow.readRows(session);
        if (after.size() < before.size() || !after.subList(0, before.size()).equals(before)) {
            throw new MergeDeclinedException("the first delivery alters an existing table");
        }
        createdObjects = after.subList(before.size(), after.size());
        catalog = new LayoutCatalog(session, dialect.readCatalog());
        for (Table table : schema.tables()) {
            for (TreeLayout tree :
                    catalog.getLayout(dialect.getTableName(table)).listAllTrees()) {
                trees.put(tree.name(), tree);
            }
        }
    }

    private void requireEmptyTables() throws SQLException {
        for (TableName table : existingTables) {
            if (session.hasRows("SELECT 1 FROM " + table.toSql())) {
                throw new MergeDeclinedException(table, "has rows from before the first delivery");
            }
        }
    }

    /** Returns the catalog with the created objects. Their root pages are valid after {@link #createObjects}. */
    LayoutCatalog getCatalog() {
        return catalog;
    }

    void createObjects(DatabaseEditor editor, SortSpace space) throws IOException, SQLException {
        // The write lock was released after the first check.
        requireEmptyTables();
        for (SchemaRow object : createdObjects) {
            TreeLayout tree = trees.get(object.name());
            if (tree != null) {
                catalog.setRootPage(tree, editor.createTree(tree.order()));
            } else if (!List.of("view", "trigger").contains(object.type())) {
                throw new MergeDeclinedException(
                        "the first delivery creates the " + object.type() + " " + object.name());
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
            for (TreeLayout tree : trees.values()) {
                int rootPage = catalog.getRootPage(tree);
                catalog.setRootPage(tree, movedRoots.getOrDefault(rootPage, rootPage));
            }
            writeSchemaRows(editor, space);
        }
    }

    private void writeSchemaRows(DatabaseEditor editor, SortSpace space) throws IOException {
        SchemaRow.writeRows(
                createdObjects,
                name -> trees.containsKey(name) ? catalog.getRootPage(trees.get(name)) : 0,
                editor,
                space);
    }
}
