package dev.slicerelay.capture.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.slicerelay.capture.Attribute;
import dev.slicerelay.capture.FeedPoint;
import dev.slicerelay.capture.FeedPoint.TableState;
import dev.slicerelay.capture.Horizon;
import dev.slicerelay.capture.Horizons;
import dev.slicerelay.capture.TableFingerprint.Leaf;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.KeyComparisons;
import dev.slicerelay.model.KeyWrites;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.SchemaDiff;
import dev.slicerelay.model.Table;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Computes the {@link KeyWrites} of one pair of columns. If the new one is filled and the previous one dropped between two catalog
 * states, only the change records have both values.
 */
final class KeyWriteScanner {
    private static final int MAX_VALUE_COUNT = 1 << 16;

    private final long tableId;
    private final int previousColumnId;
    private final int columnId;
    private final Map<Long, LeafScanner> leaves = new HashMap<>();
    /** The hashes of the values that records of other layouts may have removed from the new column, and those to which they may have updated it. */
    private final Set<Long> removedValues = new HashSet<>();

    private final Set<Long> updatedValues = new HashSet<>();
    private long differenceDelta;
    private boolean hasEqualValue;
    private boolean hasInsertedDifference;
    private boolean hasUpdatedDifference;
    private long keyUpdateCount;
    private boolean mayLackWrite;

    private KeyWriteScanner(long tableId, int previousColumnId, int columnId) {
        this.tableId = tableId;
        this.previousColumnId = previousColumnId;
        this.columnId = columnId;
    }

    /** Omits a column that may have been filled or renumbered without a record of both values. Reads nothing unless a key has changed. */
    static List<KeyWrites> readWrites(Connection connection, FeedPoint start, FeedPoint end) throws SQLException {
        List<KeyWriteScanner> scanners = createScanners(start, end);
        if (scanners.isEmpty()) {
            return List.of();
        }
        // Each record after the first horizon of the last state is an ordinary write under the new key.
        long stateId = end.horizon().catalogStateId();
        Horizon last = Horizons.readRange(connection, stateId, stateId).stream()
                .filter(horizon -> horizon.getNumber() > start.horizon().getNumber())
                .findFirst()
                .orElse(end.horizon());
        String relationIds = scanners.stream()
                .flatMap(scanner -> scanner.leaves.keySet().stream())
                .map(String::valueOf)
                .collect(Collectors.joining(","));
        JournalStream tuples = new JournalStream(
                connection,
                "SELECT * FROM (" + JournalStream.formatQuery(List.of(start.horizon(), last))
                        + ") record WHERE relation = ANY ('{" + relationIds + "}')");
        for (JournalTuple tuple = tuples.readTuple(); tuple != null; tuple = tuples.readTuple()) {
            for (KeyWriteScanner scanner : scanners) {
                LeafScanner leaf = scanner.leaves.get(tuple.relation());
                if (leaf != null) {
                    leaf.addRecord(tuple.oldRow(), tuple.newRow());
                }
            }
        }
        boolean isComplete = Horizons.coversRange(connection, start.horizon().position(), last.position());
        return scanners.stream()
                .filter(scanner -> isComplete && scanner.isConclusive())
                .map(KeyWriteScanner::getWrites)
                .toList();
    }

    private static List<KeyWriteScanner> createScanners(FeedPoint start, FeedPoint end) {
        Schema schema = end.definition().schema();
        SchemaDiff diff = SchemaDiff.between(start.definition().schema(), schema);
        List<KeyWriteScanner> scanners = new ArrayList<>();
        for (int table : end.listTables().stream().toArray()) {
            if (diff.getPreviousIndex(table) == SchemaDiff.ABSENT
                    || !diff.getTable(table).hasConclusiveIds()) {
                continue;
            }
            TableState before = start.getTable(diff.getPreviousIndex(table));
            TableState after = end.getTable(table);
            for (Column previous : subtractKey(before.table(), after.table())) {
                for (Column column : subtractKey(after.table(), before.table())) {
                    KeyWriteScanner scanner = new KeyWriteScanner(after.table().id(), previous.id(), column.id());
                    if (KeyComparisons.mayBeCopy(column, previous)
                            && scanner.tryAddLeaves(schema, table, before, after)) {
                        scanners.add(scanner);
                    }
                }
            }
        }
        return scanners;
    }

    /** Returns the key columns of {@code table} that are not in the key of {@code other}, or none if either key is synthetic. */
    private static List<Column> subtractKey(Table table, Table other) {
        List<Integer> otherIds =
                other.getColumns(other.keyColumns()).stream().map(Column::id).toList();
        return table.hasSyntheticKey() || other.hasSyntheticKey()
                ? List.of()
                : table.getColumns(table.keyColumns()).stream()
                        .filter(column -> !otherIds.contains(column.id()))
                        .toList();
    }

    /** Returns false if a value of either column may be neither in the relay's rows nor in exactly one record. */
    private boolean tryAddLeaves(Schema schema, int table, TableState before, TableState after) {
        Map<Long, Leaf> oldLeaves = before.fingerprint().leaves();
        Map<Long, Leaf> newLeaves = after.fingerprint().leaves();
        if (newLeaves.isEmpty() || !oldLeaves.keySet().equals(newLeaves.keySet())) {
            return false;
        }
        boolean isStored = before.table().columns().stream().anyMatch(column -> column.id() == columnId);
        for (Map.Entry<Long, Leaf> entry : newLeaves.entrySet()) {
            Leaf oldLeaf = requireNonNull(oldLeaves.get(entry.getKey()));
            Leaf newLeaf = entry.getValue();
            Attribute column = newLeaf.getAttribute(columnId);
            if (oldLeaf.fileNode() != newLeaf.fileNode()
                    || !oldLeaf.triggerVersion().equals(newLeaf.triggerVersion())
                    || newLeaf.countTriggers() != 1
                    || column.expressionId() != 0
                    || !(isStored || column.number() > oldLeaf.attributeCount())) {
                return false;
            }
            RecordLayouts layouts =
                    new RecordLayouts(oldLeaf, newLeaf, after.fingerprint().labels());
            leaves.put(
                    entry.getKey(),
                    new LeafScanner(
                            new RecordParser(schema, table, layouts),
                            layouts,
                            isStored ? null : column.missingValue()));
        }
        return true;
    }

    /** Records have no order, so the difference of an inserted row cannot be told from that of an updated one. */
    private boolean isConclusive() {
        return !mayLackWrite
                && !(hasInsertedDifference && hasUpdatedDifference)
                && Collections.disjoint(removedValues, updatedValues);
    }

    /** A row that was inserted with a difference has no previous key at any office. */
    private KeyWrites getWrites() {
        return new KeyWrites(
                tableId,
                previousColumnId,
                columnId,
                hasInsertedDifference ? 0 : differenceDelta,
                hasEqualValue,
                keyUpdateCount);
    }

    private final class LeafScanner {
        private final RecordParser parser;
        private final RecordLayouts layouts;
        /** The constant default of a column that the relay has not stored, which counts as unfilled. */
        private final @Nullable String missingValue;
        /** The indexes of the two columns in a record that has every field. */
        private final int previousField;

        private final int field;

        LeafScanner(RecordParser parser, RecordLayouts layouts, @Nullable String missingValue) {
            this.parser = parser;
            this.layouts = layouts;
            this.missingValue = missingValue;
            previousField =
                    layouts.before().attributes().indexOf(layouts.before().getAttribute(previousColumnId));
            field = layouts.findFields(columnId, layouts.getMaxFieldCount()).nextSetBit(0);
        }

        void addRecord(@Nullable ByteBuffer oldRow, @Nullable ByteBuffer newRow) {
            ByteBuffer row = oldRow == null ? newRow : oldRow;
            if (row == null) {
                mayLackWrite = true;
                return;
            }
            int fieldCount = parser.findDelimiters(row);
            if (fieldCount == layouts.getMaxFieldCount()) {
                addCompleteRecord(oldRow, newRow);
            } else if (oldRow != null && !mayLackWrite) {
                layouts.findFields(columnId, fieldCount).get(0, fieldCount).stream()
                        .forEach(candidate -> addChange(
                                readValue(oldRow, candidate), newRow == null ? null : readValue(newRow, candidate)));
            }
        }

        private void addCompleteRecord(@Nullable ByteBuffer oldRow, @Nullable ByteBuffer newRow) {
            int delta = countDifferences(newRow) - countDifferences(oldRow);
            differenceDelta += delta;
            hasInsertedDifference |= oldRow == null && delta > 0;
            if (oldRow != null && newRow != null && delta != 0) {
                hasUpdatedDifference = true;
                // The previous column no longer has the key that the relay knows.
                mayLackWrite |= !Objects.equals(
                        parser.readValue(oldRow, previousField), parser.readValue(newRow, previousField));
            }
        }

        private int countDifferences(@Nullable ByteBuffer row) {
            if (row == null) {
                return 0;
            }
            String value = readValue(row, field);
            boolean isEqual = value != null && value.equals(parser.readValue(row, previousField));
            hasEqualValue |= isEqual;
            return value == null || isEqual ? 0 : 1;
        }

        private void addChange(@Nullable String oldValue, @Nullable String newValue) {
            if (Objects.equals(oldValue, newValue)) {
                return;
            }
            if (oldValue == null || removedValues.size() + updatedValues.size() > MAX_VALUE_COUNT) {
                mayLackWrite = true;
                return;
            }
            removedValues.add(Hashing.hashBytes(oldValue.getBytes(UTF_8)));
            if (newValue != null) {
                updatedValues.add(Hashing.hashBytes(newValue.getBytes(UTF_8)));
                keyUpdateCount++;
            }
        }

        private @Nullable String readValue(ByteBuffer row, int index) {
            String value = parser.readValue(row, index);
            return Objects.equals(value, missingValue) ? null : value;
        }
    }
}
