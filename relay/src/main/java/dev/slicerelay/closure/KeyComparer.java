package dev.slicerelay.closure;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.KeyComparisons;
import dev.slicerelay.model.KeyWrites;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.TableDiff;
import dev.slicerelay.store.memory.ParallelTasks;
import dev.slicerelay.store.rows.KeyIndex;
import dev.slicerelay.store.rows.RowImages;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a table's new key is a copy of its previous one, from the rows under both. Only rows or change records that have
 * both keys prove a copy. Without those, a row whose other values have moved to another key disproves it.
 */
final class KeyComparer {
    private static final int ROWS_PER_TASK = 1 << 14;

    /** Bounds the memory for a migration that also changes the other values of most rows. */
    private static final int MAX_CHANGED_ROW_COUNT = 1 << 18;

    private final StoredTable previous;
    private final StoredTable next;

    /** The previous key's columns, in the order of the new key's. */
    private final List<Integer> originalIndexes;

    /** The new key's columns, in the order of the previous key's. */
    private final List<Integer> copyIndexes;

    private KeyComparer(StoredTable previous, StoredTable next, List<Column> originals) {
        this.previous = previous;
        this.next = next;
        originalIndexes = findIndexes(previous.table, originals);
        copyIndexes = previous.table.keyColumns().stream()
                .map(originalIndexes::indexOf)
                .map(next.table.keyColumns()::get)
                .toList();
    }

    /** Returns {@code known} with the result for one table. No thread may write meanwhile. */
    static KeyComparisons compareKeys(
            KeyComparisons known, StoredTable previous, StoredTable next, List<KeyWrites> keyWrites) {
        List<Column> key = next.table.getColumns(next.table.keyColumns());
        List<Column> originals = findOriginals(previous.table, key);
        int[] replaced = IntStream.range(0, originals.size())
                .filter(index -> originals.get(index).id() != key.get(index).id())
                .toArray();
        if (replaced.length == 0
                || previous.table.hasSyntheticKey()
                || next.table.hasSyntheticKey()
                || previous.index.getRowCount() == 0
                || next.index.getRowCount() == 0) {
            return known;
        }
        List<KeyWrites> writes = keyWrites.stream()
                .filter(pair -> pair.tableId() == next.table.id()
                        && IntStream.of(replaced)
                                .anyMatch(index -> pair.previousColumnId()
                                                == originals.get(index).id()
                                        && pair.columnId() == key.get(index).id()))
                .toList();
        Optional<Boolean> isCopy = new KeyComparer(previous, next, originals)
                .testCopy(writes.size() == replaced.length ? writes : List.of());
        KeyComparisons result = known;
        for (int index : replaced) {
            if (isCopy.isPresent()) {
                result = result.withEntry(new KeyComparisons.Entry(
                        next.table.id(),
                        originals.get(index).id(),
                        key.get(index).id(),
                        isCopy.get()));
            }
        }
        return result;
    }

    /** Pairs columns by id, else by name, else as the only ones left. Returns none unless each has a partner of its type. */
    private static List<Column> findOriginals(Table previous, List<Column> key) {
        List<Column> previousKey = previous.getColumns(previous.keyColumns());
        List<Column> leaving = previousKey.stream()
                .filter(original -> key.stream().noneMatch(column -> column.id() == original.id()))
                .toList();
        List<Column> originals = new ArrayList<>();
        for (Column column : key) {
            previousKey.stream()
                    .filter(original -> original.id() == column.id())
                    .findFirst()
                    .or(() -> leaving.stream()
                            .filter(original ->
                                    leaving.size() == 1 || original.name().equals(column.name()))
                            .findFirst())
                    .filter(original -> KeyComparisons.mayBeCopy(column, original))
                    .ifPresent(originals::add);
        }
        return key.size() == previousKey.size() && originals.containsAll(previousKey) ? originals : List.of();
    }

    /** Returns none unless {@code table} has all {@code columns}, with their encodings. */
    private static List<Integer> findIndexes(Table table, List<Column> columns) {
        List<Integer> ids = table.columns().stream().map(Column::id).toList();
        List<Integer> indexes = new ArrayList<>();
        for (Column column : columns) {
            int index = ids.indexOf(column.id());
            if (index < 0 || !KeyComparisons.mayBeCopy(table.columns().get(index), column)) {
                return List.of();
            }
            indexes.add(index);
        }
        return indexes;
    }

    /** Returns nothing if the rows neither prove nor disprove a copy. {@code writes} are those of all replaced columns, or none. */
    private Optional<Boolean> testCopy(List<KeyWrites> writes) {
        List<Integer> keptKey = findIndexes(next.table, previous.table.getColumns(previous.table.keyColumns()));
        if (!keptKey.isEmpty()) {
            return Optional.of(!anyMatch(next, row -> isRenumbered(row, keptKey)));
        }
        List<Integer> storedKey = findIndexes(previous.table, next.table.getColumns(next.table.keyColumns()));
        Predicate<Row> differs =
                row -> !Arrays.equals(encodeColumns(row, originalIndexes), encodeColumns(row, storedKey));
        long[] differenceCounts =
                writes.stream().mapToLong(this::countDifferences).toArray();
        long keyUpdateCount =
                writes.stream().mapToLong(KeyWrites::keyUpdateCount).sum();
        if (keyUpdateCount == 0 && LongStream.of(differenceCounts).anyMatch(count -> count > 0)) {
            return Optional.of(false);
        }
        if (!storedKey.isEmpty() && !anyMatch(previous, differs)) {
            return Optional.of(true);
        }
        // After an update of most keys, offices keep more local values by pairing the rows themselves.
        if (!writes.isEmpty()
                && keyUpdateCount <= previous.index.getRowCount() / 2
                && writes.stream().allMatch(KeyWrites::hasEqualValue)
                && LongStream.of(differenceCounts).allMatch(count -> count == 0)) {
            return Optional.of(true);
        }
        // A stored value that is no key, such as a default, was replaced in the migration.
        boolean wasRenumbered = !storedKey.isEmpty()
                && anyMatch(previous, differs.and(row -> findRow(next, encodeColumns(row, storedKey)) != null));
        if (wasRenumbered || hasMovedRow()) {
            return Optional.of(false);
        }
        return Optional.empty();
    }

    /** Returns the number of differences after the last record that has both columns of {@code writes}. */
    private long countDifferences(KeyWrites writes) {
        List<Integer> ids = previous.table.columns().stream().map(Column::id).toList();
        int copy = ids.indexOf(writes.columnId());
        List<Integer> original = List.of(ids.indexOf(writes.previousColumnId()));
        LongAdder storedCount = new LongAdder();
        var _ = copy >= 0
                && anyMatch(previous, row -> {
                    if (!row.isNull(copy) && !hasValues(row, original, encodeColumns(row, List.of(copy)))) {
                        storedCount.increment();
                    }
                    return false;
                });
        return storedCount.sum() + writes.differenceDelta();
    }

    /** A row that was inserted during the migration may have two unused values. */
    private boolean isRenumbered(Row row, List<Integer> keptKey) {
        byte[] previousKey = encodeColumns(row, keptKey);
        byte[] key = encodeColumns(row, copyIndexes);
        return !Arrays.equals(previousKey, key)
                && (findRow(previous, previousKey) != null || findRow(previous, key) != null);
    }

    /** Returns whether one key has lost the values outside both keys that another has gained. */
    private boolean hasMovedRow() {
        TableDiff diff = TableDiff.between(previous.table, next.table);
        List<Integer> content = IntStream.range(0, next.table.columns().size())
                .filter(column -> diff.keepsValues(column) && !copyIndexes.contains(column))
                .boxed()
                .toList();
        if (content.isEmpty()) {
            return false;
        }
        List<Integer> previousContent =
                content.stream().map(diff::getPreviousColumn).toList();
        Set<Long> lostHashes = ConcurrentHashMap.newKeySet();
        var _ = anyMatch(previous, row -> {
            byte[] values = encodeColumns(row, previousContent);
            return !hasValues(findRow(next, encodeColumns(row, originalIndexes)), content, values)
                    && lostHashes.add(Hashing.hashBytes(values))
                    && lostHashes.size() > MAX_CHANGED_ROW_COUNT;
        });
        return !lostHashes.isEmpty()
                && anyMatch(next, row -> {
                    byte[] values = encodeColumns(row, content);
                    return lostHashes.contains(Hashing.hashBytes(values))
                            && !hasValues(findRow(previous, encodeColumns(row, copyIndexes)), previousContent, values);
                });
    }

    private static boolean hasValues(@Nullable Row row, List<Integer> columns, byte[] values) {
        return row != null && Arrays.equals(encodeColumns(row, columns), values);
    }

    private static byte[] encodeColumns(Row row, List<Integer> columns) {
        RowWriter output = new RowWriter(columns.size());
        columns.forEach(column -> output.addValue(row, column));
        return output.finishRow();
    }

    private static @Nullable Row findRow(StoredTable table, byte[] key) {
        int id = table.index.findId(key);
        return id == KeyIndex.NOT_FOUND ? null : readRow(table, id);
    }

    private static @Nullable Row readRow(StoredTable table, int id) {
        return table.index.getAddress(id) == RowImages.ABSENT
                ? null
                : new RowReader(table.table.columns()).wrap(table.readImage(id));
    }

    /** Tests rows on all processors, until one satisfies {@code predicate}. */
    private static boolean anyMatch(StoredTable table, Predicate<Row> predicate) {
        AtomicBoolean isFound = new AtomicBoolean();
        ParallelTasks.runTasks(Math.ceilDiv(table.getRowLimit(), ROWS_PER_TASK), task -> {
            long limit = Math.min(table.getRowLimit(), (task + 1L) * ROWS_PER_TASK);
            for (int id = task * ROWS_PER_TASK; id < limit && !isFound.get(); id++) {
                Row row = readRow(table, id);
                if (row != null && predicate.test(row)) {
                    isFound.set(true);
                }
            }
        });
        return isFound.get();
    }
}
