package dev.slicerelay.office.apply.sqlite.schema;

import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import dev.slicerelay.office.apply.sqlite.syntax.SqliteSyntax;
import dev.slicerelay.office.apply.sqlite.syntax.SqliteTableDefinition;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a full-text index valid whose {@code content} option names a table. The index reads that table's columns by its own
 * column names, and no rename edits it. It is therefore pointed at a view, which follows every rename.
 */
public final class FullTextContent {
    private static final Logger LOG = LoggerFactory.getLogger(FullTextContent.class);
    private static final String VALUE = "\\s*=\\s*('(?:[^']|'')*'|\"(?:[^\"]|\"\")*\"|`[^`]*`|\\[[^]]*]|[^\\s,)]+)";
    private static final Pattern CONTENT_OPTION = Pattern.compile("(?i)[(,]\\s*content" + VALUE);
    private static final Pattern ROWID_OPTION = Pattern.compile("(?i)[(,]\\s*content_rowid" + VALUE);

    private final Dialect dialect;
    private final SqlSession session;

    public FullTextContent(Dialect dialect) {
        this.dialect = dialect;
        session = dialect.getSession();
    }

    /** Precedes a rename of {@code column}, or of {@code table} if that is null. Warns of an index that this connection cannot open. */
    void interposeViews(TableName table, @Nullable String column) throws SQLException {
        for (Map.Entry<String, String> index : readIndexes()) {
            Matcher content = CONTENT_OPTION.matcher(index.getValue());
            if (content.find() && isSameName(SqliteTableDefinition.unquoteName(content.group(1)), table.name())) {
                SQLException error = dialect.getTransactions()
                        .runInSavepoint(() -> interposeView(index.getKey(), index.getValue(), content, table, column));
                if (error != null) {
                    LOG.warn(
                            "Full-text index {} cannot follow a rename in table {}; create it again with the new names: {}",
                            index.getKey(),
                            table,
                            dialect.describeError(error));
                }
            }
        }
    }

    /** Runs {@code change}, which alters the values of {@code column} without firing a trigger, and updates the indexes that have them. */
    void runColumnChange(TableName table, String column, SqlSession.SqlAction change) throws SQLException {
        runRefreshingCopies(table, column, change);
        rebuildIndexes(table, column);
    }

    /** As {@link #runColumnChange}, for only the indexes without a {@code content} table. */
    void runRefreshingCopies(TableName table, String column, SqlSession.SqlAction change) throws SQLException {
        FullTextCopies copies = new FullTextCopies(dialect, table, column);
        for (Map.Entry<String, String> index : readIndexes()) {
            Matcher content = CONTENT_OPTION.matcher(index.getValue());
            boolean storesValues = !content.find();
            if (storesValues
                    || SqliteTableDefinition.unquoteName(content.group(1)).isEmpty()) {
                copies.inspectIndex(index.getKey(), index.getValue(), storesValues);
            }
        }
        change.run();
        copies.refreshIndexes();
    }

    /** Follows a change of the values of {@code column} that fired no trigger, and rebuilds the indexes that may contain them. */
    void rebuildIndexes(TableName table, String column) throws SQLException {
        for (Map.Entry<String, String> index : readIndexes()) {
            Matcher content = CONTENT_OPTION.matcher(index.getValue());
            if (!content.find()) {
                continue;
            }
            String source = SqliteTableDefinition.unquoteName(content.group(1));
            if (isSameName(source, table.name())
                    ? mentionsName(index.getValue(), column)
                    : listViews(table).stream().anyMatch(view -> isSameName(view, source))) {
                rebuildIndex(index.getKey());
            }
        }
    }

    /** Returns the indexes whose {@code content} is a view that is among {@code viewNames}, or that reads one of them. */
    List<String> listIndexesOfViews(List<String> viewNames) throws SQLException {
        List<String> sources = new ArrayList<>(viewNames);
        for (String view : viewNames) {
            sources.addAll(listViews(new TableName("", view)));
        }
        List<String> names = new ArrayList<>();
        for (Map.Entry<String, String> index : readIndexes()) {
            Matcher content = CONTENT_OPTION.matcher(index.getValue());
            if (content.find()
                    && sources.stream()
                            .anyMatch(view -> isSameName(SqliteTableDefinition.unquoteName(content.group(1)), view))) {
                names.add(index.getKey());
            }
        }
        return names;
    }

    /** Makes the FTS5 index with {@code definition}, which has a {@code content} table, identify its rows by {@code column}. */
    void setContentRowid(String index, String definition, String column) throws SQLException {
        Matcher rowid = ROWID_OPTION.matcher(definition);
        boolean hasOption = rowid.find();
        int start = hasOption ? rowid.start(1) : definition.lastIndexOf(')');
        String edited = definition.substring(0, start)
                + (hasOption ? "" : ", content_rowid=")
                + SqlText.quoteName(column)
                + definition.substring(hasOption ? rowid.end(1) : start);
        new SqliteSchemaStatements(dialect)
                .editSchema(() -> session.executeUpdate(
                        "UPDATE sqlite_schema SET sql = ? WHERE type = 'table' AND name = ?", edited, index));
        session.executeSql(formatRebuild(index));
    }

    /** Returns the indexes whose {@code content} is {@code table}, and that identify its rows by their rowids. */
    List<String> listIndexesByRowid(TableName table) throws SQLException {
        List<String> names = new ArrayList<>();
        for (Map.Entry<String, String> index : readIndexes()) {
            Matcher content = CONTENT_OPTION.matcher(index.getValue());
            Matcher rowid = ROWID_OPTION.matcher(index.getValue());
            if (content.find()
                    && isSameName(SqliteTableDefinition.unquoteName(content.group(1)), table.name())
                    && (!rowid.find()
                            || SqliteTableDefinition.unquoteName(rowid.group(1)).matches("(?i)rowid|_rowid_|oid"))) {
                names.add(index.getKey());
            }
        }
        return names;
    }

    static String formatRebuild(String index) {
        String name = SqlText.quoteName(index);
        return "INSERT INTO " + name + " (" + name + ") VALUES ('rebuild')";
    }

    private void rebuildIndex(String index) throws SQLException {
        SQLException error = dialect.getTransactions().runInSavepoint(() -> session.executeSql(formatRebuild(index)));
        if (error != null) {
            LOG.warn(
                    "Full-text index {} is outdated after a migration, and cannot be rebuilt: {}",
                    index,
                    dialect.describeError(error));
        }
    }

    /** Returns the views whose definitions mention {@code table} or another such view. */
    private List<String> listViews(TableName table) throws SQLException {
        List<Map.Entry<String, String>> views = session.queryList(
                "SELECT name, sql FROM sqlite_schema WHERE type = 'view'",
                result -> Map.entry(result.getString(1), result.getString(2)));
        List<String> names = new ArrayList<>(List.of(table.name()));
        for (int index = 0; index < names.size(); index++) {
            for (Map.Entry<String, String> view : views) {
                if (!names.contains(view.getKey()) && mentionsName(view.getValue(), names.get(index))) {
                    names.add(view.getKey());
                }
            }
        }
        return names.subList(1, names.size());
    }

    static boolean mentionsName(String sql, String name) {
        return sql.contains(SqlText.quoteName(name))
                || Pattern.compile("(?i)(?<!\\w)" + Pattern.quote(name) + "(?!\\w)")
                        .matcher(sql)
                        .find();
    }

    /** Returns the name and the definition of each full-text index. */
    List<Map.Entry<String, String>> readIndexes() throws SQLException {
        return session.queryList(
                "SELECT name, sql FROM sqlite_schema WHERE type = 'table' AND sql LIKE 'CREATE VIRTUAL TABLE%USING%fts%'",
                result -> Map.entry(result.getString(1), result.getString(2)));
    }

    /** Returns the {@code content} table or view of each index that has one. */
    public Map<String, String> readExternalContents() throws SQLException {
        Map<String, String> contents = new TreeMap<>();
        for (Map.Entry<String, String> index : readIndexes()) {
            Matcher content = CONTENT_OPTION.matcher(index.getValue());
            String name = content.find() ? SqliteTableDefinition.unquoteName(content.group(1)) : "";
            if (!name.isEmpty()) {
                contents.put(index.getKey(), name);
            }
        }
        return contents;
    }

    private void interposeView(
            String index, String definition, Matcher content, TableName table, @Nullable String column)
            throws SQLException {
        Matcher rowid = ROWID_OPTION.matcher(definition);
        List<String> columns = new ArrayList<>(
                session.queryList("SELECT name FROM pragma_table_info(?)", result -> result.getString(1), index));
        String rowidName = rowid.find() ? SqliteTableDefinition.unquoteName(rowid.group(1)) : "rowid";
        columns.removeIf(name -> isSameName(name, rowidName));
        columns.add(rowidName);
        if (column != null && columns.stream().noneMatch(name -> isSameName(name, column))) {
            return;
        }
        SqliteSchemaStatements statements = new SqliteSchemaStatements(dialect);
        String viewName = index + "_source";
        for (int number = 2; statements.hasRelation(new TableName("", viewName)); number++) {
            viewName = index + "_source" + number;
        }
        String view = SqlText.quoteName(viewName);
        session.executeSql("CREATE VIEW " + view + " (" + SqlText.quoteNames(columns) + ") AS SELECT "
                + SqlText.joinEach(columns, ", ", name -> "t." + SqlText.quoteName(name)) + " FROM " + table.toSql()
                + " t");
        statements.editSchema(() -> session.executeUpdate(
                "UPDATE sqlite_schema SET sql = ? WHERE type = 'table' AND name = ?",
                definition.substring(0, content.start(1)) + view + definition.substring(content.end(1)),
                index));
    }

    private static boolean isSameName(String first, String second) {
        return SqliteSyntax.NAME_ORDER.compare(first, second) == 0;
    }
}
