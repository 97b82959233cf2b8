package dev.slicerelay.rules;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.MalformedDataException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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

    String formatJson() {
        return MAPPER.valueToTree(this).toString();
    }

    /**
     * The bindings under one table name. Map keys are names in the rules file, and integers are attribute numbers.
     *
     * @param columnNames all columns of the table, which reveal a change when attribute numbers are not comparable
     * @param foreignKeys for each parent table, the referencing columns of the key that a rule without via uses
     */
    record BoundTable(
            long id,
            List<String> columnNames,
            Map<String, Integer> columns,
            Map<String, Integer> excludedColumns,
            Map<String, List<Integer>> foreignKeys) {
        static BoundTable createEmpty(SourceTable table) {
            return new BoundTable(
                    table.id(), table.getColumnNames(), new TreeMap<>(), new TreeMap<>(), new TreeMap<>());
        }
    }
}
