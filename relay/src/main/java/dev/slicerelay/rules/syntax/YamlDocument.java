package dev.slicerelay.rules.syntax;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.lowlevel.Compose;
import org.snakeyaml.engine.v2.common.Anchor;
import org.snakeyaml.engine.v2.events.AliasEvent;
import org.snakeyaml.engine.v2.events.CollectionEndEvent;
import org.snakeyaml.engine.v2.events.CollectionStartEvent;
import org.snakeyaml.engine.v2.events.Event;
import org.snakeyaml.engine.v2.events.NodeEvent;
import org.snakeyaml.engine.v2.events.ScalarEvent;
import org.snakeyaml.engine.v2.exceptions.Mark;
import org.snakeyaml.engine.v2.exceptions.MarkedYamlEngineException;
import org.snakeyaml.engine.v2.exceptions.ReaderException;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.parser.ParserImpl;
import org.snakeyaml.engine.v2.scanner.StreamReader;

/** Reads the YAML of a rules file. It checks the limits first, because the composer is recursive and has none of its own. */
public final class YamlDocument {
    private static final int MAX_DEPTH = 20;
    private static final LoadSettings SETTINGS = LoadSettings.builder().build();

    private final Deque<OpenCollection> openCollections = new ArrayDeque<>();
    private final Map<Anchor, Long> lengthsByAnchor = new HashMap<>();
    /** The characters of all scalars so far, with aliases replaced by their values. */
    private long expandedLength;

    private record OpenCollection(NodeEvent start, long precedingLength) {}

    private YamlDocument() {}

    public static Node composeDocument(String text) {
        StreamReader reader = new StreamReader(SETTINGS, text);
        try {
            new ParserImpl(SETTINGS, reader).forEachRemaining(new YamlDocument()::checkEvent);
            return new Compose(SETTINGS)
                    .composeString(text)
                    .orElseThrow(() ->
                            new RulesException(1, "the file is empty; it needs the keys \"offices\" and \"rules\""));
        } catch (MarkedYamlEngineException e) {
            String context = e.getContextMark()
                    .map(mark -> " (" + e.getContext() + " from line " + getLine(mark) + ")")
                    .orElse("");
            throw new RulesException(
                    e.getProblemMark().map(YamlDocument::getLine).orElse(1),
                    "invalid YAML: " + e.getProblem() + context + formatSpaceHint(text),
                    e);
        } catch (ReaderException e) {
            int line = (int) text.substring(0, text.indexOf(e.getCodePoint()) + 1)
                    .lines()
                    .count();
            throw new RulesException(line, describeCharacter(e.getCodePoint()), e);
        } catch (YamlEngineException e) {
            throw new RulesException(getLine(reader.getMark().orElseThrow()), "invalid YAML: " + e.getMessage(), e);
        } catch (IllegalArgumentException e) {
            throw new RulesException(
                    getLine(reader.getMark().orElseThrow()),
                    "invalid YAML: an escape sequence denotes no Unicode character",
                    e);
        }
    }

    private static String formatSpaceHint(String text) {
        int index = text.indexOf('\u00A0');
        return index < 0
                ? ""
                : "; line " + text.substring(0, index + 1).lines().count()
                        + " has a no-break space, which is no space in YAML";
    }

    static int getLine(Mark mark) {
        return mark.getLine() + 1;
    }

    private void checkEvent(Event event) {
        int line = getLine(event.getStartMark().orElseThrow());
        switch (event) {
            case CollectionStartEvent start -> openCollections.push(new OpenCollection(start, expandedLength));
            case CollectionEndEvent _ -> {
                OpenCollection collection = openCollections.pop();
                recordAnchor(collection.start, expandedLength - collection.precedingLength);
            }
            case ScalarEvent scalar -> {
                requireStorable(scalar.getValue(), line);
                expandedLength += scalar.getValue().length();
                recordAnchor(scalar, scalar.getValue().length());
            }
            case AliasEvent alias -> expandedLength += lengthsByAnchor.getOrDefault(alias.getAlias(), 0L);
            default -> {}
        }
        if (openCollections.size() > MAX_DEPTH) {
            throw new RulesException(line, "the nesting is deeper than the limit of " + MAX_DEPTH + " levels");
        }
        if (expandedLength > RulesFile.MAX_BYTES) {
            throw new RulesException(
                    line,
                    "with its aliases expanded, the file is larger than the limit of 1 MiB; store a long list in a table, and select its rows with a rule");
        }
    }

    private void recordAnchor(NodeEvent event, long length) {
        event.getAnchor().ifPresent(anchor -> lengthsByAnchor.put(anchor, length));
    }

    /** PostgreSQL's text has no NUL, and UTF-8 has no unpaired surrogate. */
    private static void requireStorable(String value, int line) {
        value.codePoints()
                .filter(character -> character == 0 || Character.getType(character) == Character.SURROGATE)
                .findFirst()
                .ifPresent(character -> {
                    throw new RulesException(line, describeCharacter(character));
                });
    }

    private static String describeCharacter(int character) {
        return String.format(Locale.ROOT, "the character U+%04X is not allowed; remove it", character);
    }
}
