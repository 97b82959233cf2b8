package dev.slicerelay.closure;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.rules.Definition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A seeded in-memory source for a definition of {@link RandomDefinitions}. Values come from small ranges, so keys are
 * reused and references meet often. Unique keys hold after each transaction.
 */
public final class RandomDatabase {
    /** An upsert or, with a null image, a delete. */
    public record Write(RowKey key, byte @Nullable [] image) {
        public void applyTo(SliceStore sliceStore) {
            if (image == null) {
                sliceStore.deleteRow(key.table(), key.getKey());
            } else {
                sliceStore.upsertRow(key.table(), image);
            }
        }
    }

    private final RandomGenerator random;
    private final Definition definition;
    private final Schema schema;
    private final int[] valueLimits;
    private boolean allowsDanglingReferences;
    private final Map<RowKey, byte[]> rows = new LinkedHashMap<>();
    private final List<Write> writes = new ArrayList<>();
    private long version;

    /** Fills the database with up to {@code maxOffices} offices, and up to about {@code maxRows} rows in each other table. */
    public RandomDatabase(
            RandomGenerator random,
            Definition definition,
            int maxOffices,
            int maxRows,
            boolean allowsDanglingReferences) {
        this.random = random;
        this.definition = definition;
        this.allowsDanglingReferences = allowsDanglingReferences;
        schema = definition.schema();
        valueLimits = new int[schema.tables().size()];
        Arrays.setAll(valueLimits, table -> table == 0 ? maxOffices : random.nextInt(4) == 0 ? 3 : maxRows);
        for (int table = 0; table < valueLimits.length; table++) {
            for (int count = 0; count < valueLimits[table]; count++) {
                writeRow(table, null, _ -> true);
            }
        }
        repairReferences();
    }

    /** Makes each later transaction end without a reference to a missing parent. */
    public void forbidDanglingReferences() {
        allowsDanglingReferences = false;
    }

    /** Returns a snapshot of all rows. */
    public Map<RowKey, byte[]> copyRows() {
        return new LinkedHashMap<>(rows);
    }

    /** Returns to a snapshot of {@link #copyRows}. */
    public void restoreRows(Map<RowKey, byte[]> snapshot) {
        rows.clear();
        rows.putAll(snapshot);
    }

    public List<byte[]> getImages(int table) {
        return rows.entrySet().stream()
                .filter(row -> row.getKey().table() == table)
                .map(Map.Entry::getValue)
                .toList();
    }

    /** Passes all rows to {@link SliceStore#loadRows}. */
    public void loadInto(SliceStore sliceStore) {
        IntStream.range(0, valueLimits.length).forEach(table -> sliceStore.loadRows(table, getImages(table)));
    }

    /** Runs a transaction and returns its writes in order. A key may occur several times. */
    public List<Write> runTransaction(int statementCount) {
        return runTransaction(statementCount, true);
    }

    /** Runs a transaction that creates and deletes no office unless {@code mayToggleOffices} is true. */
    public List<Write> runTransaction(int statementCount, boolean mayToggleOffices) {
        writes.clear();
        for (int statement = 0; statement < statementCount; statement++) {
            int table = random.nextInt(mayToggleOffices ? 0 : 1, valueLimits.length);
            List<byte[]> images = getImages(table);
            int choice = random.nextInt(10);
            if (images.isEmpty() || choice < 3) {
                writeRow(table, null, _ -> true);
                continue;
            }
            byte[] image = RandomDefinitions.chooseElement(random, images);
            if (choice < 4) {
                putRow(RowKey.fromImage(schema, table, image), null);
            } else if (choice < 5) {
                swapUniqueValues(table, image, RandomDefinitions.chooseElement(random, images));
            } else {
                writeRow(
                        table,
                        image,
                        column -> random.nextInt(
                                        schema.getTable(table).keyColumns().contains(column) ? 20 : 3)
                                == 0);
            }
        }
        repairReferences();
        return List.copyOf(writes);
    }

    /** Writes a row in which the column groups that {@code isReplaced} accepts, by their first column, are random. */
    private void writeRow(int table, byte @Nullable [] oldImage, IntPredicate isReplaced) {
        Table tableDefinition = schema.getTable(table);
        List<@Nullable String> values = oldImage == null
                ? new ArrayList<>(Collections.nCopies(tableDefinition.columns().size(), null))
                : decodeValues(table, oldImage);
        List<Integer> uniqueKey = tableDefinition.uniqueKeys().getFirst();
        Map<List<Integer>, Integer> limitsByGroup = new LinkedHashMap<>();
        limitsByGroup.put(List.of(RandomDefinitions.OFFICE_COLUMN), valueLimits[0]);
        limitsByGroup.put(List.of(RandomDefinitions.FLAG_COLUMN), 4);
        limitsByGroup.put(tableDefinition.keyColumns(), valueLimits[table]);
        limitsByGroup.put(uniqueKey, valueLimits[table]);
        limitsByGroup.forEach((columns, limit) -> {
            if (isReplaced.test(columns.getFirst())) {
                setRandomValues(table, values, columns, limit);
            }
        });
        for (ForeignKey key : schema.foreignKeys()) {
            if (key.childTable() == table && isReplaced.test(key.childColumns().getFirst())) {
                setRandomReference(key, values);
            }
        }
        if (oldImage != null) {
            putRow(RowKey.fromImage(schema, table, oldImage), null);
        }
        for (byte[] image : getImages(table)) {
            List<@Nullable String> other = decodeValues(table, image);
            if (uniqueKey.stream()
                    .allMatch(column ->
                            values.get(column) != null && Objects.equals(values.get(column), other.get(column)))) {
                other.set(uniqueKey.getLast(), null);
                putValues(table, other);
            }
        }
        putValues(table, values);
    }

    private void setRandomValues(int table, List<@Nullable String> values, List<Integer> columns, int limit) {
        int number = random.nextInt(limit);
        for (int index : columns) {
            Column column = schema.getTable(table).columns().get(index);
            // The components of a composite key are not unique by themselves, and a few integers exceed 32 bits.
            long component = columns.size() == 1 ? number : column.kind().isLong() ? number / 2 : number % 2;
            String text =
                    column.kind().isLong() ? Long.toString(component == 13 ? 1L << 32 : component) : "v" + component;
            String padded = column.kind() == ValueKind.PADDED_TEXT ? text + " ".repeat(8 - text.length()) : text;
            values.set(index, !column.notNull() && random.nextInt(8) == 0 ? null : padded);
        }
    }

    private void setRandomReference(ForeignKey key, List<@Nullable String> values) {
        List<byte[]> parents = getImages(key.parentTable());
        if (parents.isEmpty() || random.nextInt(3) == 0) {
            setRandomValues(key.childTable(), values, key.childColumns(), valueLimits[key.parentTable()]);
            return;
        }
        List<@Nullable String> parent =
                decodeValues(key.parentTable(), RandomDefinitions.chooseElement(random, parents));
        for (int index = 0; index < key.childColumns().size(); index++) {
            int column = key.parentColumns().get(index);
            String value = parent.get(column);
            boolean ignoresCase =
                    schema.getTable(key.parentTable()).columns().get(column).caseFolding() != null;
            values.set(
                    key.childColumns().get(index),
                    value != null && ignoresCase ? value.toUpperCase(Locale.ROOT) : value);
        }
    }

    private void swapUniqueValues(int table, byte[] firstImage, byte[] secondImage) {
        List<@Nullable String> first = decodeValues(table, firstImage);
        List<@Nullable String> second = decodeValues(table, secondImage);
        for (int column : schema.getTable(table).uniqueKeys().getFirst()) {
            second.set(column, first.set(column, second.get(column)));
        }
        putValues(table, first);
        putValues(table, second);
    }

    /** Sets each reference to a missing parent to NULL, unless such references are allowed. */
    private void repairReferences() {
        boolean mayDangle = !allowsDanglingReferences;
        while (mayDangle) {
            Map<RowKey, ForeignKey> dangling = new ReferenceEvaluator(definition, rows).getDanglingReferences();
            dangling.forEach((row, key) -> {
                List<@Nullable String> values = decodeValues(row.table(), requireNonNull(rows.get(row)));
                values.set(key.childColumns().getFirst(), null);
                putValues(row.table(), values);
            });
            mayDangle = !dangling.isEmpty();
        }
    }

    private List<@Nullable String> decodeValues(int table, byte[] image) {
        Row row = new RowReader(schema.getTable(table).columns()).wrap(image);
        List<@Nullable String> values = new ArrayList<>();
        for (int column = 0; column < row.getColumnCount(); column++) {
            values.add(ReferenceEvaluator.formatValues(row, List.of(column))
                    .map(List::getFirst)
                    .orElse(null));
        }
        return values;
    }

    private void putValues(int table, List<@Nullable String> values) {
        values.set(RandomDefinitions.VERSION_COLUMN, Long.toString(++version));
        RowWriter writer = new RowWriter(values.size());
        for (int column = 0; column < values.size(); column++) {
            String value = values.get(column);
            if (value == null) {
                writer.addNull();
            } else if (schema.getTable(table).columns().get(column).kind().isLong()) {
                writer.addLong(Long.parseLong(value));
            } else {
                writer.addString(value);
            }
        }
        byte[] image = writer.finishRow();
        putRow(RowKey.fromImage(schema, table, image), image);
    }

    private void putRow(RowKey key, byte @Nullable [] image) {
        rows.compute(key, (_, _) -> image);
        writes.add(new Write(key, image));
    }
}
