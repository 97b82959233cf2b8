package dev.slicerelay.capture.feed;

import dev.slicerelay.capture.catalog.Attribute;
import dev.slicerelay.capture.catalog.TableFingerprint.Leaf;
import dev.slicerelay.keys.MigrationColumns;
import dev.slicerelay.keys.MigrationEvidence.Write;
import dev.slicerelay.keys.RowVersion;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.KeyFormat;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.PostgresText;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.SyntheticKey;
import dev.slicerelay.model.Table;
import dev.slicerelay.source.RecordPack;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads both keys of a table from the change records of one leaf relation during a migration. A record has no column names, so it is
 * read under each layout that the relation may have had and in which its values are valid. Not thread-safe.
 */
final class KeyRecordParser {
    private static final int MAX_LAYOUT_COUNT = 64;

    private final MigrationColumns columns;
    private final RecordLayouts layouts;
    private final RecordParser fieldParser;
    private final List<Column> contentColumns;
    private final Map<Integer, List<Layout>> layoutsByFieldCount = new HashMap<>();

    /** The field of each column, or -1. {@code types} has the definitions that a field's column has before or after the migration. */
    private record Layout(
            List<Integer> previousKey, List<Integer> key, List<Integer> content, List<List<Column>> types) {}

    KeyRecordParser(MigrationColumns columns, RecordLayouts layouts, RecordParser fieldParser) {
        this.columns = columns;
        this.layouts = layouts;
        this.fieldParser = fieldParser;
        contentColumns = columns.listContentColumns();
    }

    /** Returns the distinct readings of {@code images}, or none if it fits no layout. {@code isFinal} if it has the last layout. */
    List<Write> parseRecord(RecordPack.Images images, boolean isFinal) {
        List<@Nullable String> oldFields = splitFields(images.oldRow());
        List<@Nullable String> newFields = splitFields(images.newRow());
        int fieldCount = Math.max(oldFields.size(), newFields.size());
        List<Layout> candidates = layoutsByFieldCount.computeIfAbsent(isFinal ? -1 : fieldCount, this::listLayouts);
        List<Write> writes = new ArrayList<>();
        for (Layout layout : candidates) {
            if (layout.types().size() != fieldCount
                    || (candidates.size() > 1 && !(isValid(layout, oldFields) && isValid(layout, newFields)))) {
                continue;
            }
            try {
                Write write = new Write(parseVersion(layout, oldFields), parseVersion(layout, newFields), true);
                if (writes.stream().noneMatch(write::isEquivalent)) {
                    writes.add(write);
                }
            } catch (MalformedDataException e) {
                return List.of();
            }
        }
        // A retyped key has one field, whose text does not show whether it precedes the migration.
        boolean isCertain = writes.size() == 1 && !(columns.keepsKeyColumns() && !isFinal);
        return writes.stream()
                .map(write -> isFinal && columns.keepsKeyColumns()
                        ? write.withoutPreviousKey()
                        : write.withCertainty(isCertain))
                .toList();
    }

    /** Returns the ids of the content columns, other than those of a key, that {@code images} of a partial record may omit. */
    List<Integer> listOmittedColumnIds(RecordPack.Images images) {
        List<@Nullable String> oldFields = splitFields(images.oldRow());
        List<@Nullable String> newFields = splitFields(images.newRow());
        List<Integer> keyIds = Stream.of(columns.getPreviousFormat(), columns.getFormat())
                .flatMap(format -> format.columns().stream().map(Column::id))
                .toList();
        return layoutsByFieldCount.computeIfAbsent(oldFields.size(), this::listLayouts).stream()
                .flatMap(layout -> IntStream.range(0, contentColumns.size())
                        .filter(index -> oldFields.get(layout.content().get(index)) == null
                                && newFields.get(layout.content().get(index)) == null)
                        .mapToObj(contentColumns::get))
                .filter(column -> !column.kind().isLong() && !keyIds.contains(column.id()))
                .map(Column::id)
                .toList();
    }

    private List<@Nullable String> splitFields(@Nullable ByteBuffer record) {
        return record == null ? List.of() : fieldParser.splitFields(record);
    }

    private static boolean isValid(Layout layout, List<@Nullable String> fields) {
        for (int field = 0; field < fields.size(); field++) {
            String value = fields.get(field);
            List<Column> types = layout.types().get(field);
            if (value != null
                    && !types.isEmpty()
                    && types.stream().noneMatch(type -> RecordParser.isValidValue(type, value))) {
                return false;
            }
        }
        return true;
    }

    private @Nullable RowVersion parseVersion(Layout layout, List<@Nullable String> fields) {
        if (fields.isEmpty()) {
            return null;
        }
        RowWriter content = new RowWriter(contentColumns.size());
        for (int index = 0; index < contentColumns.size(); index++) {
            String value = fields.get(layout.content().get(index));
            if (value == null) {
                content.addNull();
            } else {
                PostgresText.parseValue(contentColumns.get(index), value, content);
            }
        }
        return new RowVersion(
                parseKey(columns.getPreviousFormat(), layout.previousKey(), fields),
                parseKey(columns.getFormat(), layout.key(), fields),
                MigrationColumns.hashContent(
                        new RowReader(contentColumns).wrap(content.finishRow()),
                        IntStream.range(0, contentColumns.size()).boxed().toList()));
    }

    private static byte @Nullable [] parseKey(
            KeyFormat format, List<Integer> keyFields, List<@Nullable String> fields) {
        List<@Nullable String> texts = new ArrayList<>();
        keyFields.forEach(field -> texts.add(field < 0 ? null : fields.get(field)));
        return format.parseKey(texts);
    }

    /** Returns only the last layout for the field count -1, and none if there are too many. */
    private List<Layout> listLayouts(int fieldCount) {
        List<List<Integer>> numberLists = fieldCount < 0
                ? List.of(layouts.after().attributes().stream()
                        .map(Attribute::number)
                        .toList())
                : layouts.listLayouts(fieldCount).limit(MAX_LAYOUT_COUNT + 1L).toList();
        return numberLists.size() > MAX_LAYOUT_COUNT
                ? List.of()
                : numberLists.stream().map(this::createLayout).toList();
    }

    private Layout createLayout(List<Integer> numbers) {
        return new Layout(
                findFields(layouts.before(), columns.getPreviousFormat().columns(), numbers),
                findFields(layouts.after(), columns.getFormat().columns(), numbers),
                findFields(layouts.before(), contentColumns, numbers),
                numbers.stream()
                        .map(number -> Stream.concat(
                                        findColumn(layouts.before(), columns.previous(), number),
                                        findColumn(layouts.after(), columns.table(), number))
                                .toList())
                        .toList());
    }

    private static List<Integer> findFields(Leaf leaf, List<Column> columns, List<Integer> numbers) {
        return columns.stream()
                .map(column -> column.id() == SyntheticKey.COLUMN.id()
                        ? -1
                        : numbers.indexOf(leaf.getAttribute(column.id()).number()))
                .toList();
    }

    private static Stream<Column> findColumn(Leaf leaf, Table table, int number) {
        Attribute attribute = leaf.findAttributeByNumber(number);
        return table.getSourceColumns().stream()
                .filter(column -> attribute != null && column.id() == attribute.columnId());
    }
}
