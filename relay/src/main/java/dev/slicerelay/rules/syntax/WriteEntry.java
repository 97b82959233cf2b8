package dev.slicerelay.rules.syntax;

import static dev.slicerelay.rules.syntax.RulesParser.getLine;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.nodes.Node;

/** One entry under {@code writes}, as the rules file has it. */
public sealed interface WriteEntry {
    List<String> KEYS = List.of("table", "insert", "update", "add", "delete", "office_column", "function");

    /** Returns a value that is equal for two entries that permit the same. */
    List<?> listFields();

    public record TableEntry(
            Name table,
            boolean insert,
            boolean delete,
            List<Name> update,
            List<Name> add,
            @Nullable Name officeColumn) implements WriteEntry {
        @Override
        public List<?> listFields() {
            return List.of(
                    table.text(),
                    insert,
                    delete,
                    update.stream().map(Name::text).toList(),
                    add.stream().map(Name::text).toList(),
                    officeColumn == null ? "" : officeColumn.text());
        }
    }

    record FunctionEntry(Name function) implements WriteEntry {
        @Override
        public List<?> listFields() {
            return List.of("function", function.text());
        }
    }

    static WriteEntry readEntry(Node node) {
        Map<String, Node> fields = RulesParser.readFields(node, "an entry under \"writes\"", KEYS);
        Node function = fields.get("function");
        if (function != null) {
            if (fields.size() > 1) {
                throw new RulesException(getLine(node), "an entry with \"function\" cannot have another key");
            }
            return new FunctionEntry(RulesParser.readName(function, "function"));
        }
        Node officeColumn = fields.get("office_column");
        TableEntry entry = new TableEntry(
                RulesParser.readName(RulesParser.requireField(node, fields, "table"), "table"),
                readFlag(fields, "insert"),
                readFlag(fields, "delete"),
                readColumns(fields, "update"),
                readColumns(fields, "add"),
                officeColumn == null ? null : RulesParser.readName(officeColumn, "office_column"));
        if (!entry.insert && !entry.delete && entry.update.isEmpty() && entry.add.isEmpty()) {
            throw new RulesException(
                    getLine(node),
                    "the entry for table " + entry.table.text()
                            + " permits nothing; give it insert, update, add or delete");
        }
        return entry;
    }

    private static boolean readFlag(Map<String, Node> fields, String key) {
        Node node = fields.get(key);
        return node != null && RulesParser.readBoolean(node, key);
    }

    private static List<Name> readColumns(Map<String, Node> fields, String key) {
        Node node = fields.get(key);
        List<Name> names = node == null ? List.of() : RulesParser.readColumns(node, key);
        if (names.size() == 1 && names.getFirst().text().matches("(?i)true|false")) {
            throw new RulesException(
                    names.getFirst().line(), "\"" + key + "\" needs a list of columns, as in " + key + ": [quantity]");
        }
        return names;
    }
}
