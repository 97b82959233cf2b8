package dev.slicerelay.rules;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.MalformedDataException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The catalog objects that the names of a rules file denoted in one compilation. Stored in the source as JSON.
 *
 * @param tables by the table's name in the rules file
 */
record Bindings(int version, long catalogId, Map<String, BoundTable> tables) {
    private static final int VERSION = 1;
    private static final ObjectMapper MAPPER = new ObjectMapper();

    static Bindings createEmpty(long catalogId) {
        return new Bindings(VERSION, catalogId, new TreeMap<>());
    }

    static Bindings parseJson(@Nullable String json) {
        if (json == null) {
            return createEmpty(0);
        }
        try {
            JsonNode tree = MAPPER.readTree(json);
            if (tree.path("version").asInt() != VERSION) {
                throw new ConfigurationException(
                        "the installed rule bindings have format version " + tree.path("version")
                                + ", but this program reads version " + VERSION + "; upgrade slicerelay");
            }
            return MAPPER.treeToValue(tree, Bindings.class);
        } catch (JsonProcessingException e) {
            throw new MalformedDataException("the installed rule bindings are malformed", e);
        }
    }

    /** Returns these bindings in the ids of {@code catalog}. After a dump and restore, only names identify objects. */
    Bindings translateIds(Catalog catalog) {
        if (catalogId == catalog.id()) {
            return this;
        }
        Bindings translated = createEmpty(catalog.id());
        tables.forEach((name, binding) -> translated.tables.put(name, binding.translateIds(catalog)));
        return translated;
    }

    String formatJson() {
        return MAPPER.valueToTree(this).toString();
    }

    /**
     * The bindings under one table name. Map keys are names in the rules file, and integers are attribute numbers.
     *
     * @param id the table's object id, or 0 if a restored catalog has no table with the same name and columns
     * @param columnIds all columns of the table, whose names at the time are {@code columnNames}
     * @param excludedColumns every column that has had the name since the rules were installed
     * @param foreignKeys for each parent table, the referencing columns of the key that a rule without via uses
     */
    record BoundTable(
            long id,
            String qualifiedName,
            List<Integer> columnIds,
            List<String> columnNames,
            Map<String, Integer> columns,
            Map<String, List<Integer>> excludedColumns,
            Map<String, List<Integer>> foreignKeys) {
        static BoundTable createEmpty(SourceTable table) {
            return new BoundTable(
                    table.id(),
                    table.getQualifiedName(),
                    table.columns().stream().map(SourceColumn::id).toList(),
                    table.getColumnNames(),
                    new TreeMap<>(),
                    new TreeMap<>(),
                    new TreeMap<>());
        }

        private BoundTable translateIds(Catalog catalog) {
            Optional<SourceTable> restored = catalog.tables().values().stream()
                    .filter(table -> table.getQualifiedName().equals(qualifiedName)
                            && table.getColumnNames().equals(columnNames))
                    .findFirst();
            if (restored.isEmpty()) {
                return new BoundTable(0, qualifiedName, columnIds, columnNames, columns, excludedColumns, foreignKeys);
            }
            BoundTable result = createEmpty(restored.get());
            UnaryOperator<Integer> translateId = columnId -> result.columnIds.get(columnIds.indexOf(columnId));
            columns.forEach((name, columnId) -> result.columns.put(name, translateId.apply(columnId)));
            excludedColumns.forEach((name, ids) -> result.excludedColumns.put(
                    name, ids.stream().map(translateId).toList()));
            foreignKeys.forEach((name, ids) ->
                    result.foreignKeys.put(name, ids.stream().map(translateId).toList()));
            return result;
        }
    }
}
