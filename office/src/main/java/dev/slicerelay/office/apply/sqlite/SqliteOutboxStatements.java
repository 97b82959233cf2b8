package dev.slicerelay.office.apply.sqlite;

import dev.slicerelay.model.Column;
import dev.slicerelay.office.apply.catalog.LocalTable.LocalColumn;
import dev.slicerelay.office.apply.dialect.OutboxStatements;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import dev.slicerelay.office.apply.sqlite.session.SqliteSessions;
import dev.slicerelay.office.apply.sqlite.syntax.SqliteAffinity;
import dev.slicerelay.office.apply.sqlite.syntax.SqliteSyntax;
import dev.slicerelay.office.apply.sqlite.values.SqliteValueCodec;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.sqlite.SQLiteConnection;
import org.sqlite.core.DB;

/** The outbox of a SQLite office. Its stored SQL must suit SQLite 3.25, because applications parse and run it. */
final class SqliteOutboxStatements implements OutboxStatements {
    private static final String VIEW_MARK = " AS /* maintained by slicerelay */ ";
    /** {@code SQLITE_LIMIT_PARSER_DEPTH}. */
    private static final int PARSER_DEPTH_LIMIT_ID = 12;

    /** SQLite before 3.46 has a stack of 100, and earlier grammars need a few more entries. */
    private static final int MAX_PARSER_DEPTH = 90;

    private static final Map<String, String> PLACEHOLDERS = Map.of(
            "sequence",
            "INTEGER PRIMARY KEY",
            "random_id",
            "lower(hex(randomblob(16)))",
            "now",
            "strftime('%Y-%m-%dT%H:%M:%f000Z', 'now')",
            "json",
            "TEXT",
            "key_order",
            " WITHOUT ROWID",
            "create_view",
            "CREATE VIEW IF NOT EXISTS");

    private final SqlSession session;

    SqliteOutboxStatements(SqlSession session) {
        this.session = session;
    }

    @Override
    public TableName getStateName(String name) {
        return new TableName("", name);
    }

    @Override
    public boolean createTables() throws SQLException {
        boolean isMissing =
                session.queryLong("SELECT count(*) FROM sqlite_schema WHERE name IN (?, ?, ?)", TABLE_NAMES.toArray())
                        < TABLE_NAMES.size();
        if (isMissing) {
            session.executeStatements(OutboxStatements.loadTemplate("tables", PLACEHOLDERS));
        }
        return isMissing;
    }

    @Override
    public void createFixedViews() throws SQLException {
        session.executeStatements(OutboxStatements.loadTemplate("views", PLACEHOLDERS));
        session.executeStatements(OutboxStatements.loadTemplate("sqlite/objects", PLACEHOLDERS));
    }

    @Override
    public List<TableName> listViews() throws SQLException {
        return session.queryList(
                "SELECT name FROM sqlite_schema WHERE type = 'view' AND instr(sql, ?) > 0",
                result -> new TableName("", result.getString(1)),
                VIEW_MARK);
    }

    @Override
    public void putView(TableName view, List<String> columnNames, String query) throws SQLException {
        String sql = "CREATE VIEW " + view.toSql() + " (" + SqlText.quoteNames(columnNames) + ")" + VIEW_MARK + query;
        if (!session.hasRows("SELECT 1 FROM sqlite_schema WHERE name = ? AND sql = ?", view.name(), sql)) {
            session.executeSql("DROP VIEW IF EXISTS " + view.toSql());
            executeWithOldParserLimit(sql);
            // SQLite checks a view only when it is used, and an invalid one would make every ALTER TABLE fail.
            session.executeSql("SELECT 1 FROM " + view.toSql() + " LIMIT 0");
        }
    }

    /** One statement that an application's SQLite cannot parse would keep it from opening the database. */
    private void executeWithOldParserLimit(String sql) throws SQLException {
        DB database = ((SQLiteConnection) session.getConnection()).getDatabase();
        int previousLimit = database.limit(PARSER_DEPTH_LIMIT_ID, MAX_PARSER_DEPTH);
        try {
            session.executeSql(sql);
        } finally {
            database.limit(PARSER_DEPTH_LIMIT_ID, previousLimit);
        }
    }

    @Override
    public void detachView(TableName view, TableName nextName, Map<String, String> nextColumnNames)
            throws SQLException {
        if (isRead(view)) {
            List<String> names = session.queryList(
                    "SELECT name FROM pragma_table_info(?)", result -> result.getString(1), view.name());
            putView(view, names, "SELECT " + SqlText.joinEach(names, ", ", _ -> "NULL") + " WHERE 0");
        } else {
            session.executeSql("DROP VIEW " + view.toSql());
        }
    }

    /** Each rename or drop of a column takes tens of milliseconds for each merged view. */
    @Override
    public boolean resolvesViewsInDdl() {
        return true;
    }

    @Override
    public void removeView(TableName view) throws SQLException {
        detachView(view, view, Map.of());
    }

    /** SQLite records no dependencies, so any mention of the name counts. */
    private boolean isRead(TableName view) throws SQLException {
        return session.hasRows(
                "SELECT 1 FROM sqlite_schema WHERE type IN ('view', 'trigger') AND name <> ?1 AND instr(lower(sql), lower(?1)) > 0",
                view.name());
    }

    @Override
    public void endSnapshot() throws SQLException {
        SqliteSessions.rollbackSession(session);
    }

    @Override
    public String formatVersionQuery() {
        return "SELECT max(sequence) FROM slicerelay_outbox_entry";
    }

    @Override
    public String formatLiteral(String text) {
        return SqliteSyntax.quoteLiteral(text);
    }

    @Override
    public String formatMembers(String section) {
        return "json_each(o.operation, '$.' || " + section + ") m";
    }

    @Override
    public Member formatMember(String section, String name, boolean isPlainName) {
        // A path matches an escaped name only from SQLite 3.45 on.
        String template = isPlainName
                ? "(o.operation, '$.' || " + section + " || '.' || " + name + ")"
                : " FROM " + formatMembers(section) + " WHERE m.key = " + name + ")";
        return isPlainName
                ? new Member("json_extract" + template, "json_type" + template)
                : new Member("(SELECT m.value" + template, "(SELECT m.type" + template);
    }

    @Override
    public String formatMemberValue(Member member) {
        String value = member.value();
        String reference = OutboxStatements.loadTemplate("sqlite/reference", Map.of("member", value));
        return "CASE WHEN " + formatIsReference(member) + " THEN " + reference.strip() + " ELSE " + value + " END";
    }

    @Override
    public String formatReference(Member member) {
        String value = member.value();
        return "CASE WHEN " + formatIsReference(member) + " THEN coalesce(json_extract(" + value
                + ", '$.write_id'), o.write_id) || ':'" + " || json_extract(" + value
                + ", '$.from') || ':' || coalesce(json_extract(" + value + ", '$.column'), '') END";
    }

    /** Any other index would be an error in a path. */
    private static String formatIsReference(Member member) {
        return "CASE " + member.type() + " WHEN 'object' THEN json_type(" + member.value()
                + ", '$.from') IS 'integer' AND json_extract(" + member.value()
                + ", '$.from') BETWEEN 0 AND 999999 ELSE 0 END";
    }

    @Override
    public String formatConversion(Column column, LocalColumn local, String value) {
        return SqliteValueConversions.formatConversion(column, value);
    }

    /** A sum of integers fails if it overflows. */
    @Override
    public String formatNumber(String value) {
        return "CASE WHEN abs(CAST(%s AS REAL)) > 1e13 THEN CAST(%s AS REAL) ELSE CAST(%s AS NUMERIC) END"
                .replace("%s", value);
    }

    @Override
    public String formatSum(Column column, LocalColumn local, String storedValue, String number) {
        return SqliteValueConversions.formatRounding(column, "(" + storedValue + " + " + number + ")");
    }

    @Override
    public String formatComputedColumn(Column column, LocalColumn local, String storedValue) {
        return hasOwnType(column, local)
                ? "CAST(" + storedValue + " AS " + local.type() + ")"
                : "+(" + storedValue + ")";
    }

    @Override
    public String formatStoredColumn(Column column, LocalColumn local, String columnName) {
        return hasOwnType(column, local) ? columnName : "+" + columnName;
    }

    /** Returns whether a cast to the column's type keeps every stored value. The other columns of a view have no affinity. */
    private static boolean hasOwnType(Column column, LocalColumn local) {
        return !local.type().isEmpty()
                && SqliteAffinity.fromType(local.type())
                        == SqliteAffinity.fromType(SqliteValueCodec.getDeclaredType(column));
    }
}
