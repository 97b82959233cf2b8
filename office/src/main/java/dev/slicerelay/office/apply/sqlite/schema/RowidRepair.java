package dev.slicerelay.office.apply.sqlite.schema;

import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlSession.SqlAction;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import dev.slicerelay.office.apply.sqlite.schema.RowidReaders.SchemaObject;
import dev.slicerelay.office.apply.sqlite.syntax.SqliteSyntax;
import dev.slicerelay.office.apply.sqlite.syntax.SqliteTableDefinition;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Serves the local objects that take the rowid of a table in {@link TableOrder arrival order} for its integer key.
 *
 * <p>The table returns to key order, in which the two are equal. That changes every rowid, so it is not done if a trigger may have stored one.
 * Each full-text index that was filled by key then gets the key as its {@code content_rowid}.
 */
public final class RowidRepair {
    private static final Pattern FTS5 = Pattern.compile("(?i)\\sUSING\\s+\\W?fts5");

    private final Dialect dialect;
    private final SqlSession session;
    private final Table table;
    private final TableName name;
    private final RowidReaders rowidReaders;
    private final FullTextContent fullText;

    /** {@code action} needs a transaction with foreign keys suspended. {@code outcome} describes it for the log. */
    public record Plan(SqlAction action, String outcome) {}

    public RowidRepair(Dialect dialect, Table table) {
        this.dialect = dialect;
        this.table = table;
        session = dialect.getSession();
        name = dialect.getTableName(table);
        rowidReaders = new RowidReaders(session, name);
        fullText = new FullTextContent(dialect);
    }

    /** Returns false if no table has a plan. It is much cheaper than reading the catalog. */
    public static boolean mayBeNeeded(Dialect dialect) throws SQLException {
        return dialect.getSession()
                .hasRows("SELECT 1 FROM sqlite_schema WHERE type IN ('view', 'trigger')"
                        + " AND (sql LIKE '%rowid%' OR sql LIKE '%oid%') OR sql LIKE 'CREATE VIRTUAL%'");
    }

    boolean hasRowidUsers() throws SQLException {
        return !fullText.listIndexesByRowid(name).isEmpty()
                || !rowidReaders.listReaders().isEmpty();
    }

    public Optional<Plan> planRepair(LocalCatalog catalog) throws SQLException {
        LocalTable local = catalog.findTable(name);
        if (local == null || !hasSeparateKey(local)) {
            return Optional.empty();
        }
        List<SchemaObject> readers = rowidReaders.listReaders();
        List<String> directIndexes = fullText.listIndexesByRowid(name);
        if (readers.isEmpty() && directIndexes.isEmpty()) {
            return Optional.empty();
        }
        List<String> indexes = new ArrayList<>(directIndexes);
        indexes.addAll(fullText.listIndexesOfViews(readers.stream()
                .filter(reader -> !reader.isTrigger())
                .map(SchemaObject::name)
                .toList()));
        List<SchemaObject> objects = rowidReaders.readObjects();
        // SQLite would invent a key for a row that has none.
        if (!mayHaveStoredRowids(readers, objects, indexes)
                && !session.hasRows("SELECT 1 FROM " + name.toSql() + " WHERE " + getSqlKey() + " IS NULL")) {
            return Optional.of(new Plan(() -> restoreKeyOrder(indexes), "rebuilt it with its key as the rowid"));
        }
        List<SchemaObject> keyedIndexes = new ArrayList<>();
        for (SchemaObject object : objects) {
            if (!object.isTrigger()
                    && directIndexes.contains(object.name())
                    && FTS5.matcher(object.sql()).find()
                    && isFilledByKey(object.name(), readers, objects)) {
                keyedIndexes.add(object);
            }
        }
        SqlAction setRowids = () -> {
            for (SchemaObject index : keyedIndexes) {
                fullText.setContentRowid(index.name(), index.sql(), TableOrder.getKeyName(table));
            }
        };
        return keyedIndexes.isEmpty()
                ? Optional.empty()
                : Optional.of(new Plan(setRowids, "gave its full-text indexes the key as their content_rowid"));
    }

    private boolean hasSeparateKey(LocalTable local) {
        return local.managed()
                && TableOrder.hasRowidKey(table)
                && local.getPrimaryKey().equals(List.of(TableOrder.getKeyName(table)))
                && local.getColumn(TableOrder.getKeyName(table)).type().equals(TableOrder.SEPARATE_KEY_TYPE);
    }

    /** Returns whether a trigger among {@code readers} names another relation that has rows. {@code indexes} can be rebuilt. */
    private boolean mayHaveStoredRowids(List<SchemaObject> readers, List<SchemaObject> objects, List<String> indexes) {
        return objects.stream()
                .filter(object -> !object.isTrigger()
                        && !indexes.contains(object.name())
                        && SqliteSyntax.NAME_ORDER.compare(object.name(), name.name()) != 0)
                .filter(relation ->
                        readers.stream().anyMatch(reader -> reader.isTrigger() && reader.mentionsName(relation.name())))
                .anyMatch(relation -> mayHaveRows(relation.name()));
    }

    private boolean mayHaveRows(String relation) {
        try {
            return session.hasRows("SELECT 1 FROM " + SqlText.quoteName(relation));
        } catch (SQLException _) {
            return true;
        }
    }

    /** An index without a trigger shows it by an entry that is a key and no rowid. */
    private boolean isFilledByKey(String index, List<SchemaObject> readers, List<SchemaObject> objects)
            throws SQLException {
        List<SchemaObject> triggers = objects.stream()
                .filter(object -> object.isTrigger() && object.mentionsName(index) && object.mentionsName(name.name()))
                .toList();
        if (!triggers.isEmpty()) {
            return triggers.stream().noneMatch(readers::contains);
        }
        String entries = index + "_docsize";
        return objects.stream().anyMatch(object -> object.name().equals(entries))
                && session.hasRows("SELECT 1 FROM " + SqlText.quoteName(entries) + " WHERE id IN (SELECT " + getSqlKey()
                        + " FROM " + name.toSql() + ") AND id NOT IN (SELECT _rowid_ FROM " + name.toSql() + ")");
    }

    private void restoreKeyOrder(List<String> indexes) throws SQLException {
        SqliteSchemaStatements statements = new SqliteSchemaStatements(dialect);
        SqliteTableDefinition definition = statements.readDefinition(name);
        String rowid = definition.findRowidName().orElse("");
        definition.setColumnType(TableOrder.getKeyName(table), "INTEGER");
        statements.rebuildTable(
                name, definition, column -> column.equals(rowid) ? getSqlKey() : SqlText.quoteName(column));
        for (String index : indexes) {
            session.executeSql(FullTextContent.formatRebuild(index));
        }
    }

    private String getSqlKey() {
        return SqlText.quoteName(TableOrder.getKeyName(table));
    }
}
