package dev.slicerelay.rules.syntax;

import dev.slicerelay.rules.syntax.RulesFile.Exclusion;
import dev.slicerelay.rules.syntax.RulesFile.ExclusionKind;
import dev.slicerelay.rules.syntax.RulesFile.ReferenceEntry;
import dev.slicerelay.rules.syntax.RulesFile.RuleEntry;
import dev.slicerelay.rules.syntax.RulesFile.SelectorEntry;
import dev.slicerelay.rules.syntax.RulesFile.SelectorKind;
import dev.slicerelay.rules.syntax.RulesFile.Where;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import org.snakeyaml.engine.v2.nodes.SequenceNode;
import org.snakeyaml.engine.v2.nodes.Tag;

/** Converts YAML nodes, which carry line numbers, to a {@link RulesFile}. */
public final class RulesParser {
    public static final String ALL_OF_KEY = "all_of";

    private static final int MAX_NAME_LENGTH = 200;
    private static final List<String> OFFICES_KEYS = List.of("table", "identity_column", "region_column");
    private static final List<String> REFERENCE_KEYS =
            List.of("table", "columns", "parent", "parent_columns", "where", "follow");
    private static final List<String> SELECTOR_KEYS = Stream.concat(
                    Stream.of(SelectorKind.values()).map(SelectorKind::getKey), Stream.of(ALL_OF_KEY))
            .toList();
    private static final List<String> EXCLUSION_KEYS =
            Stream.of(ExclusionKind.values()).map(ExclusionKind::getKey).toList();
    private static final List<String> TABLE_KEYS = Stream.concat(
                    EXCLUSION_KEYS.stream(), Stream.of(RemovalLimit.KEY, CaptureMode.KEY))
            .toList();
    private static final List<String> RULE_KEYS = Stream.concat(
                    Stream.of("table", "via", "where"), SELECTOR_KEYS.stream())
            .toList();

    private final Refusals refusals = new Refusals();
    private final List<Exclusion> exclusions = new ArrayList<>();
    private final List<RemovalLimit> limits = new ArrayList<>();
    private final List<CaptureMode> captureModes = new ArrayList<>();
    private int whereCount;

    private RulesParser() {}

    static RulesFile parseFile(String text) {
        return new RulesParser().readFile(text, YamlDocument.composeDocument(text));
    }

    private RulesFile readFile(String text, Node root) {
        Map<String, Node> fields =
                readFields(root, "the file", List.of("offices", "rules", "references", "tables", "writes"));
        Node officesNode = requireField(root, fields, "offices");
        Map<String, Node> officeFields = officesNode instanceof MappingNode
                ? readFields(officesNode, "\"offices\"", OFFICES_KEYS)
                : Map.of("table", officesNode);
        Name offices = readName(requireField(officesNode, officeFields, "table"), "offices");
        Node identityNode = officeFields.get("identity_column");
        Name identityColumn = identityNode == null ? null : readName(identityNode, "identity_column");
        Node regionNode = officeFields.get("region_column");
        Name regionColumn = regionNode == null ? null : readName(regionNode, "region_column");
        Node rules = requireField(root, fields, "rules");
        if (!(rules instanceof SequenceNode sequence) || sequence.getValue().isEmpty()) {
            throw new RulesException(getLine(rules), "\"rules\" must be a list of at least one rule");
        }
        List<RuleEntry> entries = readList(rules, "rules", this::readEntry);
        List<ReferenceEntry> references = readList(fields.get("references"), "references", this::readReference);
        List<WriteEntry> writes = readList(fields.get("writes"), "writes", WriteEntry::readEntry);
        Node tables = fields.get("tables");
        if (tables != null) {
            readMapping(tables, "\"tables\"")
                    .forEach((table, node) -> refusals.runStep(() -> readTableEntry(table, node)));
        }
        refusals.requireNone();
        return new RulesFile(
                text,
                offices,
                identityColumn,
                regionColumn,
                entries,
                references,
                exclusions,
                limits,
                captureModes,
                writes);
    }

    private <T> List<T> readList(@Nullable Node node, String key, Function<Node, T> readElement) {
        if (node == null || node.getTag().equals(Tag.NULL)) {
            return List.of();
        }
        if (!(node instanceof SequenceNode sequence)) {
            throw new RulesException(getLine(node), "\"" + key + "\" must be a list");
        }
        return sequence.getValue().stream()
                .flatMap(element -> refusals.tryStep(() -> readElement.apply(element)).stream())
                .toList();
    }

    private RuleEntry readEntry(Node node) {
        Map<String, Node> fields = readFields(node, "a rule", RULE_KEYS);
        Name table = readName(requireField(node, fields, "table"), "table");
        List<SelectorEntry> selectors = readSelectors(node, "the rule for table " + table.text(), fields);
        return new RuleEntry(getLine(node), table, selectors, readWhere(fields.get("where")));
    }

    /** Returns the selector among {@code fields}, or each one that its {@code all_of} lists at any depth. */
    private static List<SelectorEntry> readSelectors(Node node, String description, Map<String, Node> fields) {
        int keyIndex = findOnlyKey(node, description, fields, SELECTOR_KEYS);
        String key = SELECTOR_KEYS.get(keyIndex);
        Node value = requireField(node, fields, key);
        Node viaNode = fields.get("via");
        List<Name> via = viaNode == null ? List.of() : readNames(viaNode, "via");
        boolean followsKey = key.equals(SelectorKind.CHILD_OF.getKey()) || key.equals(SelectorKind.PARENT_OF.getKey());
        if (viaNode != null && (via.isEmpty() || !followsKey)) {
            throw new RulesException(getLine(viaNode), "\"via\" needs child_of or parent_of, and at least one column");
        }
        if (key.equals(ALL_OF_KEY)) {
            return readAllOf(value);
        }
        SelectorEntry selector = new SelectorEntry(SelectorKind.values()[keyIndex], readName(value, key), via);
        if (selector.kind() == SelectorKind.ALL_OFFICES) {
            requireTrue(selector.argument(), key);
        }
        return List.of(selector);
    }

    private static List<SelectorEntry> readAllOf(Node node) {
        if (!(node instanceof SequenceNode sequence) || sequence.getValue().isEmpty()) {
            throw new RulesException(
                    getLine(node),
                    "\"all_of\" must be a list of selectors, such as [{child_of: price_list}, {child_of: product}]");
        }
        String description = "a selector of all_of";
        List<SelectorEntry> selectors = new ArrayList<>();
        for (Node element : sequence.getValue()) {
            Map<String, Node> fields = readFields(element, description, RULE_KEYS);
            if (fields.containsKey("table") || fields.containsKey("where")) {
                throw new RulesException(
                        getLine(element),
                        description + " cannot have table or where; put them beside all_of, in the rule itself");
            }
            selectors.addAll(readSelectors(element, description, fields));
        }
        return selectors;
    }

    private @Nullable Where readWhere(@Nullable Node node) {
        return node == null ? null : new Where(readScalar(node, "where"), getLine(node), whereCount++);
    }

    private ReferenceEntry readReference(Node node) {
        Map<String, Node> fields = readFields(node, "a reference", REFERENCE_KEYS);
        Name table = readName(requireField(node, fields, "table"), "table");
        List<Name> columns = readColumns(requireField(node, fields, "columns"), "columns");
        Node follow = fields.get("follow");
        boolean follows = follow == null || readBoolean(follow, "follow");
        Node parent = fields.get("parent");
        Node parentColumns = fields.get("parent_columns");
        Where where = readWhere(fields.get("where"));
        if (follows && parent == null) {
            throw new RulesException(
                    getLine(node),
                    "a reference needs \"parent\" to declare it, or \"follow: false\" to stop following a foreign key");
        }
        if (!follows && (where != null || parentColumns != null)) {
            throw new RulesException(
                    getLine(node), "a reference with \"follow: false\" cannot have where or parent_columns");
        }
        if (where != null && PredicateTokens.readsClock(where.sql())) {
            throw new RulesException(
                    where.line(),
                    "the where predicate of a reference cannot use the current time; put that test in a rule");
        }
        return new ReferenceEntry(
                getLine(node),
                table,
                columns,
                follows,
                parent == null ? null : readName(parent, "parent"),
                parentColumns == null ? List.of() : readColumns(parentColumns, "parent_columns"),
                where);
    }

    static List<Name> readColumns(Node node, String key) {
        List<Name> names = readNames(node, key);
        if (names.isEmpty()) {
            throw new RulesException(getLine(node), "\"" + key + "\" needs at least one column");
        }
        return names;
    }

    static boolean readBoolean(Node node, String key) {
        String text = readName(node, key).text();
        if (!text.matches("(?i)true|false")) {
            throw new RulesException(getLine(node), "\"" + key + "\" must be true or false, found \"" + text + "\"");
        }
        return Boolean.parseBoolean(text);
    }

    private void readTableEntry(Name table, Node node) {
        String description = "the entry of table " + table.text();
        Map<String, Node> fields = readFields(node, description, TABLE_KEYS);
        Node limit = fields.remove(RemovalLimit.KEY);
        if (limit != null) {
            limits.add(new RemovalLimit(table, readName(limit, RemovalLimit.KEY)));
        }
        Node capture = fields.remove(CaptureMode.KEY);
        if (capture != null) {
            captureModes.add(CaptureMode.parseMode(table, readName(capture, CaptureMode.KEY)));
        }
        if ((limit == null && capture == null) || !fields.isEmpty()) {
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

    static Map<String, Node> readFields(Node node, String description, List<String> validKeys) {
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

    static Node requireField(Node owner, Map<String, Node> fields, String key) {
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

    static Name readName(Node node, String key) {
        String text = readScalar(node, key);
        if (text.length() > MAX_NAME_LENGTH) {
            throw new RulesException(
                    getLine(node), "\"" + key + "\" has a name of more than " + MAX_NAME_LENGTH + " characters");
        }
        return new Name(text, getLine(node));
    }

    private static String readScalar(Node node, String key) {
        if (!(node instanceof ScalarNode scalar)
                || scalar.getValue().isBlank()
                || node.getTag().equals(Tag.NULL)) {
            throw new RulesException(getLine(node), "\"" + key + "\" needs a single, non-empty value");
        }
        return scalar.getValue();
    }

    static int getLine(Node node) {
        return YamlDocument.getLine(node.getStartMark().orElseThrow());
    }
}
