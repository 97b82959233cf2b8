package dev.slicerelay.delivery;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.ledger.plan.Plan;
import dev.slicerelay.ledger.plan.RowGroup;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.SortKeyEncoder;
import dev.slicerelay.protocol.KeyRange;
import dev.slicerelay.protocol.Operation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The order in which a transfer sends the groups of its plan, and the {@link KeyRange} that a prefix of them completes. One thread uses
 * it at a time.
 *
 * <p>A transfer may continue one whose office has spooled a range at an earlier horizon. It then starts with the <i>corrections</i>,
 * which are the changes since that horizon within the range, and omits the plan's own inserts and updates in the range. A row in the
 * range either has not changed since, so that the office has it, or is corrected. The plan's deletes are all sent.
 */
final class GroupSequence implements AutoCloseable {
    /** The key of a larger row is not read, and counts as the lowest. */
    private static final int MAX_READ_ROW_BYTES = 1 << 20;

    private static final byte[] LOWEST_KEY = {};

    private final Schema schema;
    private final ChunkEncoder encoder;
    private final Plan plan;
    private final @Nullable Plan corrections;
    private final KeyRange spooledRange;

    /** Null while the sequence is the plan's own. */
    private @Nullable List<Item> items;

    private int correctionCount;

    /** The sort keys of the rows of {@code keyedItem}. */
    private List<byte[]> rowKeys = List.of();

    private @Nullable Item keyedItem;

    private static final class Item {
        final Plan plan;
        final int index;
        final int table;
        final Operation operation;
        byte @Nullable [] minKey;

        Item(Plan plan, int index, int table, Operation operation) {
            this.plan = plan;
            this.index = index;
            this.table = table;
            this.operation = operation;
        }
    }

    GroupSequence(Schema schema, ChunkEncoder encoder, Plan plan) {
        this(schema, encoder, plan, null, KeyRange.EMPTY);
    }

    /** Takes ownership of {@code corrections}, but not of {@code plan}. */
    GroupSequence(Schema schema, ChunkEncoder encoder, Plan plan, @Nullable Plan corrections, KeyRange spooledRange) {
        this.schema = schema;
        this.encoder = encoder;
        this.plan = plan;
        this.corrections = corrections;
        this.spooledRange = spooledRange;
        if (corrections != null) {
            List<Item> selected = listItems(corrections);
            selected.removeIf(item -> item.table > spooledRange.table());
            correctionCount = selected.size();
            listItems(plan).stream()
                    .filter(item -> item.operation == Operation.DELETE || item.table >= spooledRange.table())
                    .forEach(selected::add);
            items = selected;
        }
    }

    boolean isContinuation() {
        return corrections != null;
    }

    boolean isCorrection(int index) {
        return index < correctionCount;
    }

    /** Counts the rows of the corrections in {@code table}, including those outside the range. */
    long countCorrections(int table, Operation operation) {
        return corrections == null || table > spooledRange.table() ? 0 : corrections.countRows(table, operation);
    }

    int getGroupCount() {
        return items == null ? plan.getGroupCount() : items.size();
    }

    RowGroup readGroup(int index) {
        return items == null ? plan.readGroup(index) : readGroup(items.get(index));
    }

    /** Returns which rows of {@code group}, which is at {@code index}, to send, or nothing if that is all of them. */
    Optional<Predicate<RowGroup.Entry>> findRowFilter(int index, RowGroup group) {
        boolean isDelete = group.operation() == Operation.DELETE;
        if (corrections == null || group.table() != spooledRange.table() || (isDelete && !isCorrection(index))) {
            return Optional.empty();
        }
        SortKeyEncoder keys = new SortKeyEncoder(schema.getTable(group.table()));
        return Optional.of(entry -> {
            if (isDelete) {
                keys.encodeKey(entry.image());
            } else {
                keys.encodeImage(entry.image());
            }
            return spooledRange.containsKey(group.table(), keys.copyKey()) == isCorrection(index);
        });
    }

    /**
     * Returns the range whose inserts and updates all precede {@code row} of the group at {@code index}, which is no correction. The
     * first call for a table reads all of its remaining rows, and orders the later groups by key so that the range grows steadily.
     */
    KeyRange findCompleteRange(int index, int row) {
        if (items == null) {
            items = listItems(plan);
        }
        if (index == items.size() || items.get(index).operation == Operation.DELETE) {
            return new KeyRange(schema.tables().size(), LOWEST_KEY);
        }
        Item current = items.get(index);
        int endIndex = index + 1;
        while (endIndex < items.size()
                && items.get(endIndex).table == current.table
                && items.get(endIndex).operation != Operation.DELETE) {
            endIndex++;
        }
        List<Item> laterItems = items.subList(index + 1, endIndex);
        sortByKey(laterItems);
        if (!current.equals(keyedItem)) {
            keyedItem = current;
            rowKeys = readSortKeys(current);
        }
        List<byte[]> unsentKeys = new ArrayList<>(rowKeys.subList(row, rowKeys.size()));
        laterItems.forEach(item -> unsentKeys.add(requireNonNull(item.minKey)));
        KeyRange range = new KeyRange(current.table, findMinKey(unsentKeys));
        return range.compareTo(spooledRange) < 0 ? spooledRange : range;
    }

    @Override
    public void close() {
        if (corrections != null) {
            corrections.close();
        }
    }

    /** Updates stay before inserts, because an update may free a unique value. */
    private void sortByKey(List<Item> tableItems) {
        if (tableItems.stream().allMatch(item -> item.minKey != null)) {
            return;
        }
        for (Item item : tableItems) {
            if (item.minKey == null) {
                item.minKey = findMinKey(readSortKeys(item));
            }
        }
        tableItems.sort(Comparator.comparing((Item item) -> item.operation == Operation.INSERT)
                .thenComparing(item -> requireNonNull(item.minKey), Arrays::compareUnsigned));
    }

    private static byte[] findMinKey(List<byte[]> keys) {
        return keys.stream().min(Arrays::compareUnsigned).orElse(LOWEST_KEY);
    }

    private List<byte[]> readSortKeys(Item item) {
        RowGroup group = readGroup(item);
        SortKeyEncoder keyEncoder = new SortKeyEncoder(schema.getTable(item.table));
        List<byte[]> keys = new ArrayList<>(group.rowCount());
        while (keys.size() < group.rowCount()) {
            if (encoder.getLargeRowBytes(group, keys.size()) > MAX_READ_ROW_BYTES) {
                keys.add(LOWEST_KEY);
                continue;
            }
            for (RowGroup.Entry entry : encoder.readEntries(group, keys.size())) {
                keyEncoder.encodeImage(entry.image());
                keys.add(keyEncoder.copyKey());
            }
        }
        return keys;
    }

    private static RowGroup readGroup(Item item) {
        return item.plan.readGroup(item.index);
    }

    private List<Item> listItems(Plan source) {
        List<Item> result = new ArrayList<>(source.getGroupCount());
        for (int table = 0; table < schema.tables().size(); table++) {
            for (Operation operation : Operation.values()) {
                for (int index : source.listGroupIndexes(table, operation)) {
                    result.add(new Item(source, index, table, operation));
                }
            }
        }
        result.sort(Comparator.comparingInt(item -> item.index));
        return result;
    }
}
