package dev.slicerelay.rules;

import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.rules.RulesFile.Exclusion;
import dev.slicerelay.rules.RulesFile.ExclusionKind;
import dev.slicerelay.rules.RulesFile.RuleEntry;
import dev.slicerelay.rules.RulesFile.SelectorKind;
import dev.slicerelay.rules.RulesFile.Where;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.lowlevel.Compose;
import org.snakeyaml.engine.v2.api.lowlevel.Parse;
import org.snakeyaml.engine.v2.events.CollectionEndEvent;
import org.snakeyaml.engine.v2.events.CollectionStartEvent;
import org.snakeyaml.engine.v2.events.Event;
import org.snakeyaml.engine.v2.exceptions.Mark;
import org.snakeyaml.engine.v2.exceptions.MarkedYamlEngineException;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import org.snakeyaml.engine.v2.nodes.SequenceNode;
import org.snakeyaml.engine.v2.nodes.Tag;

/** Converts YAML nodes, which carry line numbers, to a {@link RulesFile}. */
final class RulesParser {
    private static final int MAX_DEPTH = 20;
    private static final List<String> SELECTOR_KEYS =
            Stream.of(SelectorKind.values()).map(SelectorKind::getKey).toList();
    private static final List<String> EXCLUSION_KEYS =
            Stream.of(ExclusionKind.values()).map(ExclusionKind::getKey).toList();
    private static final List<String> TABLE_KEYS =
            Stream.concat(EXCLUSION_KEYS.stream(), Stream.of(RemovalLimit.KEY)).toList();
    private static final List<String> RULE_KEYS = Stream.concat(
                    Stream.of("table", "via", "where"), SELECTOR_KEYS.stream())
            .toList();

    private RulesParser() {}

    static RulesFile parseFile(String text) {
        Node root = composeDocument(text);
        Map<String, Node> fields = readFields(root, "the file", List.of("offices", "rules", "tables"));
        Name offices = readName(requireField(root, fields, "offices"), "offices");
        Node rules = requireField(root, fields, "rules");
        if (!(rules instanceof SequenceNode sequence) || sequence.getValue().isEmpty()) {
            throw new RulesException(getLine(rules), "\"rules\" must be a list of at least one rule");
        }
        List<RuleEntry> entries =
                sequence.getValue().stream().map(RulesParser::readEntry).toList();
        Node tables = fields.get("tables");
        List<Exclusion> exclusions = new ArrayList<>();
        List<RemovalLimit> limits = new ArrayList<>();
        if (tables != null) {
            readMapping(tables, "\"tables\"").forEach((table, node) -> readTableEntry(table, node, exclusions, limits));
        }
        return new RulesFile(text, offices, entries, exclusions, limits);
    }

    private static Node composeDocument(String text) {
        try {
            requireBoundedDepth(text);
            return new Compose(LoadSettings.builder().build())
                    .composeString(text)
                    .orElseThrow(() ->
                            new RulesException(1, "the file is empty; it needs the keys \"offices\" and \"rules\""));
        } catch (MarkedYamlEngineException e) {
            String context = e.getContextMark()
                    .map(mark -> " (" + e.getContext() + " from line " + getLine(mark) + ")")
                    .orElse("");
            throw new RulesException(
                    e.getProblemMark().map(RulesParser::getLine).orElse(1),
                    "invalid YAML: " + e.getProblem() + context,
                    e);
        } catch (YamlEngineException e) {
            throw new ConfigurationException("rules file: invalid YAML: " + e.getMessage(), e);
        }
    }

    /** The composer is recursive and has no depth limit of its own. */
    private static void requireBoundedDepth(String text) {
        int depth = 0;
        for (Event event : new Parse(LoadSettings.builder().build()).parseString(text)) {
            if (event instanceof CollectionEndEvent) {
                depth--;
            } else if (event instanceof CollectionStartEvent && ++depth > MAX_DEPTH) {
                throw new RulesException(
                        getLine(event.getStartMark().orElseThrow()),
                        "the nesting is deeper than the limit of " + MAX_DEPTH + " levels");
            }
        }
    }

    private static RuleEntry readEntry(Node node) {
        Map<String, Node> fields = readFields(node, "a rule", RULE_KEYS);
        Name table = readName(requireField(node, fields, "table"), "table");
        SelectorKind selector =
                SelectorKind.values()[findOnlyKey(node, "the rule for table " + table.text(), fields, SELECTOR_KEYS)];
        Name argument = readName(requireField(node, fields, selector.getKey()), selector.getKey());
        if (selector == SelectorKind.ALL_OFFICES) {
            requireTrue(argument, selector.getKey());
        }
        Node viaNode = fields.get("via");
        List<Name> via = viaNode == null ? List.of() : readNames(viaNode, "via");
        if (viaNode != null
                && (via.isEmpty() || selector == SelectorKind.ALL_OFFICES || selector == SelectorKind.OFFICE_COLUMN)) {
            throw new RulesException(getLine(viaNode), "\"via\" needs child_of or parent_of, and at least one column");
        }
        Node where = fields.get("where");
        return new RuleEntry(
                getLine(node),
                table,
                selector,
                argument,
                via,
                where == null ? null : new Where(readScalar(where, "where"), getLine(where)));
    }

    private static void readTableEntry(Name table, Node node, List<Exclusion> exclusions, List<RemovalLimit> limits) {
        String description = "the entry of table " + table.text();
        Map<String, Node> fields = readFields(node, description, TABLE_KEYS);
        Node limit = fields.remove(RemovalLimit.KEY);
        if (limit != null) {
            limits.add(new RemovalLimit(table, readName(limit, RemovalLimit.KEY)));
        }
        if (limit == null || !fields.isEmpty()) {
            exclusions.add(readExclusion(table, node, description, fields));
        }
    }

    private static Exclusion readExclusion(Name table, Node node, String description, Map<String, Node> fields) {
        ExclusionKind kind = ExclusionKind.values()[findOnlyKey(node, description, fields, EXCLUSION_KEYS)];
        Node value = requireField(node, fields, kind.getKey());
        if (kind == ExclusionKind.EXCLUDE) {
            requireTrue(readName(value, kind.getKey()), kind.getKey());
            return new Exclusion(table, kind, List.of());
        }
        return new Exclusion(table, kind, readNames(value, kind.getKey()));
    }

    /** Returns the index of the only one of {@code keys} that {@code fields} has, or fails. */
    private static int findOnlyKey(Node node, String description, Map<String, Node> fields, List<String> keys) {
        List<String> present = keys.stream().filter(fields::containsKey).toList();
        if (present.size() != 1) {
            throw new RulesException(
                    getLine(node),
                    description + " needs exactly one of " + String.join(", ", keys) + ", but has " + present.size());
        }
        return keys.indexOf(present.getFirst());
    }

    private static void requireTrue(Name value, String key) {
        if (!value.text().equalsIgnoreCase("true")) {
            throw new RulesException(value.line(), "\"" + key + "\" must be true, found \"" + value.text() + "\"");
        }
    }

    private static Map<String, Node> readFields(Node node, String description, List<String> validKeys) {
        Map<String, Node> fields = new HashMap<>();
        readMapping(node, description).forEach((key, value) -> {
            if (!validKeys.contains(key.text())) {
                // Between braces, the text after an unquoted comma becomes a key without a value.
                String hint = value.getTag().equals(Tag.NULL) ? "; quote a value that contains a comma" : "";
                throw new RulesException(
                        key.line(),
                        "unknown key \"" + key.text() + "\" in " + description + key.suggestNearest(validKeys.stream())
                                + hint);
            }
            fields.put(key.text(), value);
        });
        return fields;
    }

    private static Map<Name, Node> readMapping(Node node, String description) {
        if (node instanceof ScalarNode && node.getTag().equals(Tag.NULL)) {
            return Map.of();
        }
        if (!(node instanceof MappingNode mapping)) {
            throw new RulesException(getLine(node), description + " must be a mapping of keys to values");
        }
        Map<Name, Node> entries = new LinkedHashMap<>();
        Set<String> keys = new HashSet<>();
        for (NodeTuple tuple : mapping.getValue()) {
            Name key = readName(tuple.getKeyNode(), "key");
            if (!keys.add(key.text())) {
                throw new RulesException(key.line(), "duplicate key \"" + key.text() + "\" in " + description);
            }
            entries.put(key, tuple.getValueNode());
        }
        return entries;
    }

    private static Node requireField(Node owner, Map<String, Node> fields, String key) {
        Node value = fields.get(key);
        if (value == null) {
            throw new RulesException(getLine(owner), "the key \"" + key + "\" is missing");
        }
        return value;
    }

    private static List<Name> readNames(Node node, String key) {
        List<Node> elements = node instanceof SequenceNode sequence ? sequence.getValue() : List.of(node);
        return elements.stream().map(element -> readName(element, key)).toList();
    }

    private static Name readName(Node node, String key) {
        return new Name(readScalar(node, key), getLine(node));
    }

    private static String readScalar(Node node, String key) {
        if (!(node instanceof ScalarNode scalar)
                || scalar.getValue().isBlank()
                || node.getTag().equals(Tag.NULL)) {
            throw new RulesException(getLine(node), "\"" + key + "\" needs a single, non-empty value");
        }
        return scalar.getValue();
    }

    private static int getLine(Node node) {
        return getLine(node.getStartMark().orElseThrow());
    }

    private static int getLine(Mark mark) {
        return mark.getLine() + 1;
    }
}
