package dev.slicerelay.model;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Simultaneous renames of enum labels: each new text by its old one. A new text may be the old text of another label. */
public record LabelRenames(Map<String, String> newTexts) {
    public static final LabelRenames NONE = new LabelRenames(Map.of());

    /** An array's bounds, a quoted element (group 1), or an unquoted one (group 2), in PostgreSQL's output format. */
    private static final Pattern ARRAY_TOKEN =
            Pattern.compile("(?s)^\\[[^=]*=|\"((?:[^\"\\\\]|\\\\.)*+)\"|([^{},\"]+)");

    private static final Pattern NEEDS_QUOTES = Pattern.compile("(?i)\\A(?:null)?\\z|[{},\"\\\\\\s]");

    /** Matches labels by id, so both types must be from the same catalog. */
    public static LabelRenames between(@Nullable UserType previous, @Nullable UserType next) {
        if (previous == null || next == null || previous.labels().equals(next.labels())) {
            return NONE;
        }
        Map<Long, String> textsById = new LinkedHashMap<>();
        next.labels().forEach(label -> textsById.put(label.id(), label.text()));
        Map<String, String> newTexts = new LinkedHashMap<>();
        for (UserType.Label label : previous.labels()) {
            String text = textsById.get(label.id());
            if (text != null && !text.equals(label.text())) {
                newTexts.put(label.text(), text);
            }
        }
        return new LabelRenames(newTexts);
    }

    /** Returns the renames of each column of the table at {@code tableIndex} of {@code next} that has any, by column index. */
    public static Map<Integer, LabelRenames> listByColumn(
            Schema previous, Schema next, SchemaDiff diff, int tableIndex) {
        Map<Integer, LabelRenames> renamesByColumn = new LinkedHashMap<>();
        if (previous.catalogId() != next.catalogId() || diff.getPreviousIndex(tableIndex) == SchemaDiff.ABSENT) {
            return renamesByColumn;
        }
        List<Column> previousColumns =
                previous.getTable(diff.getPreviousIndex(tableIndex)).columns();
        List<Column> columns = next.getTable(tableIndex).columns();
        for (int column = 0; column < columns.size(); column++) {
            int previousColumn = diff.getTable(tableIndex).getPreviousColumn(column);
            if (previousColumn != SchemaDiff.ABSENT) {
                renamesByColumn.put(
                        column,
                        between(
                                previousColumns.get(previousColumn).userType(),
                                columns.get(column).userType()));
            }
        }
        renamesByColumn.values().removeIf(LabelRenames::isEmpty);
        return renamesByColumn;
    }

    public boolean isEmpty() {
        return newTexts.isEmpty();
    }

    public LabelRenames invertRenames() {
        Map<String, String> oldTexts = new LinkedHashMap<>();
        newTexts.forEach((oldText, text) -> oldTexts.put(text, oldText));
        return new LabelRenames(oldTexts);
    }

    /** Renames the label in {@code text}, or each one if {@code isArray}. Both texts are in PostgreSQL's output format. */
    public String convertValue(String text, boolean isArray) {
        if (!isArray) {
            return newTexts.getOrDefault(text, text);
        }
        return ARRAY_TOKEN.matcher(text).replaceAll(match -> {
            String label =
                    match.group(1) == null ? match.group(2) : match.group(1).replaceAll("(?s)\\\\(.)", "$1");
            String newText = label == null || match.group().equals("NULL") ? null : newTexts.get(label);
            return Matcher.quoteReplacement(newText == null ? match.group() : quoteElement(newText));
        });
    }

    private static String quoteElement(String label) {
        return NEEDS_QUOTES.matcher(label).find() ? '"' + label.replaceAll("[\"\\\\]", "\\\\$0") + '"' : label;
    }
}
