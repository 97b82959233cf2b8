package dev.slicerelay.rules.syntax;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.TreeMap;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.lowlevel.Parse;
import org.snakeyaml.engine.v2.common.Anchor;
import org.snakeyaml.engine.v2.events.AliasEvent;
import org.snakeyaml.engine.v2.events.Event;
import org.snakeyaml.engine.v2.events.MappingStartEvent;
import org.snakeyaml.engine.v2.events.NodeEvent;
import org.snakeyaml.engine.v2.events.ScalarEvent;
import org.snakeyaml.engine.v2.exceptions.Mark;
import org.snakeyaml.engine.v2.nodes.ScalarNode;

/** Replaces values in the text of a valid YAML document, and keeps its comments and layout. */
public final class YamlEditor {
    private final String text;
    private final NavigableMap<Integer, Replacement> replacementsByStart = new TreeMap<>();

    private record Replacement(int end, String text) {}

    public YamlEditor(String text) {
        this.text = text;
    }

    /** Returns {@code text} with a copy of the anchored value in place of each alias. */
    public static String expandAliases(String text) {
        YamlEditor editor = new YamlEditor(text);
        Iterator<Event> events =
                new Parse(LoadSettings.builder().build()).parseString(text).iterator();
        while (events.hasNext()) {
            if (events.next() instanceof NodeEvent root) {
                var _ = editor.expandNode(root, events, new HashMap<>());
            }
        }
        return editor.formatText();
    }

    /** Consumes the node that begins with {@code start}, replaces its aliases, and returns it in flow style. */
    private String expandNode(NodeEvent start, Iterator<Event> events, Map<Anchor, String> valuesByAnchor) {
        if (start instanceof AliasEvent alias) {
            String value = requireNonNull(valuesByAnchor.get(alias.getAlias()));
            replaceRange(alias.getStartMark(), alias.getEndMark(), value);
            return value;
        }
        String value = start instanceof ScalarEvent scalar
                ? formatScalar(scalar)
                : expandCollection(start instanceof MappingStartEvent, events, valuesByAnchor);
        start.getAnchor().ifPresent(anchor -> valuesByAnchor.put(anchor, value));
        return value;
    }

    private static String formatScalar(ScalarEvent scalar) {
        return scalar.isPlain() && scalar.getValue().matches("(null|~)?")
                ? "null"
                : EntryText.quoteScalar(scalar.getValue());
    }

    private String expandCollection(boolean isMapping, Iterator<Event> events, Map<Anchor, String> valuesByAnchor) {
        StringJoiner entries = isMapping ? new StringJoiner(", ", "{", "}") : new StringJoiner(", ", "[", "]");
        while (events.next() instanceof NodeEvent child) {
            String entry = expandNode(child, events, valuesByAnchor);
            entries.add(
                    isMapping ? entry + ": " + expandNode((NodeEvent) events.next(), events, valuesByAnchor) : entry);
        }
        return entries.toString();
    }

    /** Returns the text that precedes {@code node} on its line. */
    public String getLinePrefix(ScalarNode node) {
        int start = getOffset(node.getStartMark());
        return text.substring(text.lastIndexOf('\n', start) + 1, start);
    }

    public void replaceScalar(ScalarNode node, String yaml) {
        replaceRange(node.getStartMark(), node.getEndMark(), yaml);
    }

    private void replaceRange(Optional<Mark> startMark, Optional<Mark> endMark, String yaml) {
        int start = getOffset(startMark);
        // A block scalar includes the line breaks that follow it.
        int end = start
                + text.substring(start, getOffset(endMark)).stripTrailing().length();
        replacementsByStart.put(start, new Replacement(end, yaml));
    }

    private int getOffset(Optional<Mark> mark) {
        return text.offsetByCodePoints(0, mark.orElseThrow().getIndex());
    }

    public String formatText() {
        StringBuilder result = new StringBuilder(text);
        replacementsByStart
                .descendingMap()
                .forEach((start, replacement) -> result.replace(start, replacement.end, replacement.text));
        return result.toString();
    }
}
