package dev.slicerelay.admin;

import static dev.slicerelay.io.Statements.quoteIdentifier;

import dev.slicerelay.capture.catalog.CatalogState;
import dev.slicerelay.capture.horizon.Installation;
import dev.slicerelay.capture.status.SourceStatus;
import dev.slicerelay.control.ControlLog;
import dev.slicerelay.io.Statements;
import dev.slicerelay.security.TokenSummary;
import dev.slicerelay.source.SourceFormat;
import dev.slicerelay.source.Sql;
import dev.slicerelay.writes.RejectedWrites;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One statement of {@code status}, {@code wait} or {@code moves}, as a function that runs it with the owner's privileges.
 *
 * @param replacements for each result column that can hold a secret or quote a row, the expression that the function returns instead
 */
record MonitorFunction(String name, String sql, Map<String, String> replacements) {
    static final String SCHEMA = "slicerelay_monitor";

    static final String HIDDEN = "(hidden from read-only roles)";

    /** Reports are JSON, in which a quote inside a string has a backslash. Not every encoding can convert them to jsonb. */
    private static final Map<String, String> REPORT_WITHOUT_MESSAGES = Map.of(
            "report",
            "regexp_replace(report, '\"(error|detail|text|slowPath)\":\"(?:[^\"\\\\]|\\\\.)+\"', '\"\\1\":\"" + HIDDEN
                    + "\"', 'g')");

    private static final Pattern COMMENT = Pattern.compile("(?m)^\\s*--.*$");
    private static final Pattern PARAMETER = Pattern.compile("\\?");

    /** Returns everything that a read-only role can run. Whoever adds a result to one of these statements shows it to such roles. */
    static List<MonitorFunction> listFunctions() {
        return Stream.of(
                        loadFunctions(
                                SourceFormat.class, "has-installation", "read-format-version", "read-standby-wait"),
                        loadFunctions(
                                Installation.class,
                                "read-owner",
                                "read-epochs",
                                "read-candidate",
                                "read-last-catalog-change"),
                        loadFunctions(CatalogState.class, "read-latest-catalog-state"),
                        loadFunctions(
                                SourceStatus.class,
                                "read-status",
                                "read-publications",
                                "read-overdue-rotation",
                                "read-segment-locks",
                                "read-lagging-leases"),
                        loadFunctions(ControlLog.class, "is-format-6"),
                        loadFunctions(RejectedWrites.class, "count-rejected-writes"),
                        loadFunctions(
                                FleetStatus.class,
                                "read-restrictions",
                                "list-devices",
                                "announce-horizon",
                                "find-covering-horizon",
                                "has-move-tables",
                                "read-moves"),
                        Stream.of(
                                loadFunction(Installation.class, "read-rules", Map.of("rules", "''", "bindings", "''")),
                                loadFunction(Installation.class, "read-delivery-policy", Map.of("bindings", "NULL")),
                                loadFunction(
                                        SourceStatus.class,
                                        "read-preparations",
                                        Map.of("progress", "CASE WHEN prepared THEN 'prepared' ELSE 'preparing' END")),
                                loadFunction(FleetStatus.class, "read-deliveries", REPORT_WITHOUT_MESSAGES),
                                loadFunction(ControlLog.class, "read-head", Map.of("installation_id", "0")),
                                new MonitorFunction(
                                        "summarize_tokens",
                                        ControlLog.expandQuery(TokenSummary.formatQuery(false), false),
                                        Map.of()),
                                new MonitorFunction(
                                        "summarize_some_tokens",
                                        ControlLog.expandQuery(TokenSummary.formatQuery(true), false),
                                        Map.of()),
                                new MonitorFunction("read_relays", PublishedState.READ_RELAYS, REPORT_WITHOUT_MESSAGES),
                                new MonitorFunction(
                                        "read_sessions", PublishedState.READ_SESSIONS, REPORT_WITHOUT_MESSAGES),
                                new MonitorFunction(
                                        "read_some_sessions",
                                        PublishedState.READ_SOME_SESSIONS,
                                        REPORT_WITHOUT_MESSAGES)))
                .flatMap(functions -> functions)
                .toList();
    }

    private static Stream<MonitorFunction> loadFunctions(Class<?> owner, String... names) {
        return Stream.of(names).map(name -> loadFunction(owner, name, Map.of()));
    }

    private static MonitorFunction loadFunction(Class<?> owner, String name, Map<String, String> replacements) {
        return new MonitorFunction(
                name.replace('-', '_'),
                ControlLog.expandQuery(Sql.getResource(owner, name + ".sql"), false),
                replacements);
    }

    /** Returns the statement that replaces {@link #sql}. */
    String formatCall() {
        int parameterCount = (int) PARAMETER.matcher(removeComments()).results().count();
        return "SELECT * FROM " + SCHEMA + "." + name + "("
                + String.join(", ", Collections.nCopies(parameterCount, "?")) + ")";
    }

    /** Returns the statement that creates the function, with the parameter and result types that {@code connection} infers. */
    String formatCreation(Connection connection) throws SQLException {
        List<String> columns = new ArrayList<>();
        StringJoiner parameterTypes = new StringJoiner(", ");
        StringJoiner resultColumns = new StringJoiner(", ");
        StringJoiner results = new StringJoiner(", ");
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            for (int index = 1; index <= statement.getParameterMetaData().getParameterCount(); index++) {
                parameterTypes.add(statement.getParameterMetaData().getParameterTypeName(index));
            }
            ResultSetMetaData metadata = statement.getMetaData();
            for (int index = 1; index <= metadata.getColumnCount(); index++) {
                String label = metadata.getColumnLabel(index);
                String column = columns.contains(label) ? label + index : label;
                String type = metadata.getColumnTypeName(index);
                columns.add(column);
                resultColumns.add(quoteIdentifier(column) + " " + type);
                results.add("(" + replacements.getOrDefault(column, quoteIdentifier(column)) + ")::" + type);
            }
        }
        if (!columns.containsAll(replacements.keySet())) {
            throw new IllegalStateException(
                    "the statement " + name + " has the columns " + columns + ", expected " + replacements.keySet());
        }
        AtomicInteger parameterCount = new AtomicInteger();
        String body = PARAMETER.matcher(removeComments()).replaceAll(_ -> "\\$" + parameterCount.incrementAndGet());
        return "CREATE FUNCTION " + SCHEMA + "." + name + "(" + parameterTypes + ") RETURNS TABLE (" + resultColumns
                + ") LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $function$WITH result("
                + columns.stream().map(Statements::quoteIdentifier).collect(Collectors.joining(", ")) + ") AS (" + body
                + "\n) SELECT " + results
                + " FROM result$function$";
    }

    private String removeComments() {
        return COMMENT.matcher(sql).replaceAll("");
    }
}
