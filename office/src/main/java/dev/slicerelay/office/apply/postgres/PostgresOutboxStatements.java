package dev.slicerelay.office.apply.postgres;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.office.apply.catalog.LocalTable.LocalColumn;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.dialect.OutboxStatements;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;

/** The outbox of a PostgreSQL office. */
final class PostgresOutboxStatements implements OutboxStatements {
    /** By type, texts that are valid input. A cast is ten times faster than a function that catches errors. */
    private static final Map<String, String> SAFE_PATTERNS = Map.of(
            "smallint", "^-?[0-9]{1,4}$",
            "integer", "^-?[0-9]{1,9}$",
            "bigint", "^-?[0-9]{1,18}$",
            "numeric", "^-?[0-9]{1,99}([.][0-9]{1,99})?$");

    private final SqlSession session;
    private final MaintainedViews views;

    PostgresOutboxStatements(Dialect dialect) {
        session = dialect.getSession();
        views = new MaintainedViews(dialect);
    }

    @Override
    public TableName getStateName(String name) throws SQLException {
        return session.queryList(
                        "SELECT nspname FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace WHERE pg_class.oid = '_slicerelay_state'::regclass",
                        result -> new TableName(result.getString(1), name))
                .getFirst();
    }

    @Override
    public boolean createTables() throws SQLException {
        return runScriptsIfMissing(TABLE_NAMES, "tables");
    }

    @Override
    public void createFixedViews() throws SQLException {
        runScriptsIfMissing(List.of("slicerelay_outbox", "_slicerelay_outbox_parsed"), "views", "postgres/objects");
    }

    /** Even DDL that changes nothing would wait for applications' transactions. */
    private boolean runScriptsIfMissing(List<String> relationNames, String... resources) throws SQLException {
        if (!session.hasRows("SELECT 1 FROM unnest(?::text[]) name WHERE to_regclass(name) IS NULL", (Object)
                relationNames.toArray(String[]::new))) {
            return false;
        }
        Map<String, String> placeholders = Map.of(
                "sequence",
                "BIGINT GENERATED ALWAYS AS IDENTITY PRIMARY KEY",
                "random_id",
                "gen_random_uuid()::text",
                "now",
                "now()",
                "json",
                "JSONB",
                "key_order",
                "",
                "create_view",
                "CREATE OR REPLACE VIEW",
                "namespace",
                SqlText.quoteName(getStateName("").namespace()));
        for (String resource : resources) {
            PostgresSchemaStatements.runInStateNamespace(
                    session, () -> session.executeStatements(OutboxStatements.loadTemplate(resource, placeholders)));
        }
        return true;
    }

    @Override
    public List<TableName> listViews() throws SQLException {
        return views.listViews();
    }

    @Override
    public void putView(TableName view, List<String> columnNames, String query) throws SQLException {
        views.putView(view, columnNames, query);
    }

    @Override
    public void detachView(TableName view, TableName nextName, Map<String, String> nextColumnNames)
            throws SQLException {
        views.detachView(view, nextName, nextColumnNames);
    }

    @Override
    public boolean resolvesViewsInDdl() {
        return false;
    }

    @Override
    public void removeView(TableName view) throws SQLException {
        views.detachView(view, view, Map.of());
    }

    @Override
    public void endSnapshot() throws SQLException {
        session.getConnection().setAutoCommit(true);
    }

    /** A write may commit after one with a higher sequence. NOTIFY would prevent PREPARE TRANSACTION. */
    @Override
    public String formatVersionQuery() {
        return "SELECT hashtextextended(pg_current_snapshot()::text, 0)";
    }

    @Override
    public String formatLiteral(String text) {
        return new PostgresLocalValueSyntax().quoteLiteral(text);
    }

    @Override
    public TableName appendSuffix(TableName name, String suffix) throws SQLException {
        return session.queryList(
                        "SELECT ?::text::name",
                        result -> new TableName(
                                name.namespace(), result.getString(1).substring(suffix.length()) + suffix),
                        suffix + name.name())
                .getFirst();
    }

    @Override
    public String formatMembers(String section) {
        return "jsonb_each(CASE jsonb_typeof(o.operation -> %s) WHEN 'object' THEN o.operation -> %s END) m"
                .replace("%s", section);
    }

    @Override
    public Member formatMember(String section, String name, boolean isPlainName) {
        return new Member("(o.operation -> " + section + " -> " + name + ")", "NULL");
    }

    @Override
    public String formatMemberValue(Member member) {
        String value = member.value();
        return "CASE WHEN " + formatIsReference(member) + " THEN _slicerelay_outbox_resolve(o.nonce, " + value
                + ") ELSE " + value + " #>> '{}' END";
    }

    @Override
    public String formatReference(Member member) {
        String value = member.value();
        return "CASE WHEN " + formatIsReference(member) + " THEN concat_ws(':', coalesce(" + value
                + " ->> 'write_id', o.write_id), " + value + " ->> 'from', " + value + " ->> 'column') END";
    }

    private static String formatIsReference(Member member) {
        return "(jsonb_typeof(" + member.value() + " -> 'from') = 'number')";
    }

    @Override
    public String formatConversion(Column column, LocalColumn local, String value) {
        if (column.kind() == ValueKind.BYTES) {
            return formatParsing("E'\\\\x' || ltrim(" + value + ", E'\\\\x')", local.castType());
        }
        // A JSON array of scalars differs from an array's text only in its brackets.
        String parsed = formatParsing(
                local.castType().endsWith("[]") ? "regexp_replace(" + value + ", '^[[](.*)]$', E'{\\\\1}')" : value,
                local.castType());
        if (local.castType().equals("numeric") && local.type().contains(",")) {
            return "round(" + parsed + ", " + local.type().replaceAll(".*,|\\)", "") + ")";
        }
        return local.castType().equals("bpchar") ? parsed + "::" + local.type() : parsed;
    }

    private static String formatParsing(String text, String type) {
        String parsed = "_slicerelay_parse(" + text + ", NULL::" + type + ")";
        String cast = "(" + text + ")::" + type;
        if (type.equals("text") || type.equals("character varying")) {
            return cast;
        }
        return SAFE_PATTERNS.containsKey(type)
                ? "CASE WHEN (" + text + ") !~ '" + SAFE_PATTERNS.get(type) + "' THEN " + parsed + " ELSE " + cast
                        + " END"
                : parsed;
    }

    @Override
    public String formatNumber(String value) {
        return formatParsing(value, "numeric");
    }

    @Override
    public String formatSum(Column column, LocalColumn local, String storedValue, String number) {
        String stored = local.castType().equals("money")
                ? "(" + storedValue + ")::numeric"
                : formatNumber("(" + storedValue + ")::text");
        return formatConversion(column, local, "(" + stored + " + " + number + ")::text");
    }

    @Override
    public String formatComputedColumn(Column column, LocalColumn local, String storedValue) {
        return storedValue;
    }

    @Override
    public String formatStoredColumn(Column column, LocalColumn local, String columnName) {
        return columnName;
    }
}
