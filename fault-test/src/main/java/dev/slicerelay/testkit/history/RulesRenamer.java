package dev.slicerelay.testkit.history;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.slicerelay.testkit.Queries;
import dev.slicerelay.testkit.oracle.ResolvedRules;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Rewrites a recorded rules file with the current names of its tables and columns: installed rules follow renames. */
final class RulesRenamer {
    private static final String QUERY = Queries.loadResource(RulesRenamer.class, "read-renames.sql");

    private final Map<String, String> newTableNames = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    /** Maps a table's current name to a map from old to current column names. */
    private final Map<String, Map<String, String>> newColumnNames = new HashMap<>();

    RulesRenamer(Connection connection, int rulesVersion) throws SQLException {
        Queries.forEachRow(connection, QUERY.replace(":version", Integer.toString(rulesVersion)), result -> {
            newTableNames.put(result.getString("old_table"), result.getString("new_table"));
            newColumnNames
                    .computeIfAbsent(result.getString("new_table"), _ -> new TreeMap<>(String.CASE_INSENSITIVE_ORDER))
                    .put(result.getString("old_column"), result.getString("new_column"));
        });
    }

    String rewriteRules(String rulesText) {
        ObjectNode document = (ObjectNode) ResolvedRules.parseYaml(rulesText);
        // The other properties of the offices do not affect a slice.
        JsonNode offices = document.path("offices");
        document.put("offices", renameTable((offices.isObject() ? offices.path("table") : offices).asText()));
        document.path("rules").forEach(rule -> rewriteRule((ObjectNode) rule));
        document.path("references").forEach(entry -> rewriteRule((ObjectNode) entry));
        JsonNode oldTables = document.path("tables");
        ObjectNode newTables = document.putObject("tables");
        oldTables.forEachEntry((oldName, options) -> {
            Stream.of("exclude_columns", "include_columns")
                    .filter(options::has)
                    .forEach(key -> renameColumns(options, key, renameTable(oldName)));
            newTables.set(renameTable(oldName), options);
        });
        return document.toString();
    }

    /** Rewrites a rule or an entry under {@code references}. */
    private void rewriteRule(ObjectNode rule) {
        rule.put("table", renameTable(rule.path("table").asText()));
        rewriteFields(rule, rule.path("table").asText());
    }

    /** Rewrites a rule, an entry or a selector of {@code all_of}, whose table is now named {@code tableName}. */
    private void rewriteFields(ObjectNode rule, String tableName) {
        Stream.of("child_of", "parent_of", "parent")
                .filter(rule::has)
                .forEach(key -> rule.put(key, renameTable(rule.path(key).asText())));
        rule.path("all_of").forEach(selector -> rewriteFields((ObjectNode) selector, tableName));
        renameColumns(rule, "via", rule.path("parent_of").asText(tableName));
        renameColumns(rule, "columns", tableName);
        renameColumns(rule, "parent_columns", rule.path("parent").asText());
        if (rule.has("office_column")) {
            rule.put(
                    "office_column",
                    renameColumn(tableName, rule.path("office_column").asText()));
        }
        if (rule.has("where")) {
            // The predicate keeps its text, and a subquery provides each renamed column under its old name.
            StringJoiner aliases = new StringJoiner(", ");
            newColumnNames
                    .getOrDefault(tableName, Map.of())
                    .forEach((oldName, newName) ->
                            aliases.add(Queries.quoteIdentifier(newName) + " AS " + Queries.quoteIdentifier(oldName)));
            rule.put("where", "(SELECT " + rule.path("where").asText() + "\nFROM (SELECT " + aliases + ") renamed)");
        }
    }

    private void renameColumns(JsonNode parent, String key, String tableName) {
        ArrayNode names = parent.withArrayProperty(key);
        for (int index = 0; index < names.size(); index++) {
            names.set(index, renameColumn(tableName, names.get(index).asText()));
        }
    }

    private String renameTable(String oldName) {
        return newTableNames.getOrDefault(oldName.replaceFirst("^public\\.", ""), oldName);
    }

    private String renameColumn(String tableName, String oldName) {
        return newColumnNames.getOrDefault(tableName, Map.of()).getOrDefault(oldName, oldName);
    }
}
