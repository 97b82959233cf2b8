package dev.slicerelay.control;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One version of a row of the offices table, as a hash of each value. It includes the columns that offices do not receive.
 *
 * @param columnIds those of {@code hashes}, in ascending order. The rows of one layout share the list.
 */
record OfficeRow(List<String> columnIds, List<Long> hashes) {
    /** A change record has each {@code timestamptz} in its writer's time zone. */
    private static final Pattern TIMESTAMP = Pattern.compile(
            "(\\d{4}-\\d\\d-\\d\\d) (\\d\\d:\\d\\d:\\d\\d(?:\\.\\d{1,6})?)([+-]\\d\\d(?::\\d\\d){0,2})");

    /** The JSON that {@code office_values} stores. */
    private record Stored(TreeMap<String, Long> hashes) {}

    static OfficeRow parseJson(String json) {
        Map<String, Long> hashes = ControlJson.parseValue(json, Stored.class).hashes();
        return new OfficeRow(List.copyOf(hashes.keySet()), List.copyOf(hashes.values()));
    }

    String formatJson() {
        TreeMap<String, Long> byColumn = new TreeMap<>();
        for (int index = 0; index < columnIds.size(); index++) {
            byColumn.put(columnIds.get(index), hashes.get(index));
        }
        return ControlJson.formatValue(new Stored(byColumn));
    }

    /** Returns the hashes of {@code selectedIds}, with null for a column that this row lacks. */
    List<@Nullable Long> selectHashes(Collection<String> selectedIds) {
        List<@Nullable Long> selected = new ArrayList<>(selectedIds.size());
        for (String columnId : selectedIds) {
            int index = columnIds.indexOf(columnId);
            selected.add(index < 0 ? null : hashes.get(index));
        }
        return selected;
    }

    /** Returns a hash of the value of {@code identityColumnId}, or of all values if that is null. */
    String computeDigest(@Nullable String identityColumnId) {
        return Digests.computeHexHash(selectHashes(identityColumnId == null ? columnIds : List.of(identityColumnId))
                .toString());
    }

    /** Each character of {@code field} stands for one byte. */
    static long hashField(@Nullable String field) {
        if (field == null) {
            return 0;
        }
        String normalized =
                field.indexOf(':') < 0 ? field : TIMESTAMP.matcher(field).replaceAll(OfficeRow::formatInstant);
        return Digests.computeHash(normalized.getBytes(ISO_8859_1));
    }

    private static String formatInstant(MatchResult match) {
        String offset = match.group(3).length() == 3 ? match.group(3) + ":00" : match.group(3);
        try {
            return OffsetDateTime.parse(match.group(1) + "T" + match.group(2) + offset)
                    .toInstant()
                    .toString();
        } catch (DateTimeException _) {
            return Matcher.quoteReplacement(match.group());
        }
    }
}
