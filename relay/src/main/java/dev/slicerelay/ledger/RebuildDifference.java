package dev.slicerelay.ledger;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.closure.Slices;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Schema;
import dev.slicerelay.store.RowImages;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.roaringbitmap.RoaringBitmap;

/**
 * How the slices at the last positions of the previous store differ from those at which the present store was built. It
 * replaces the comparison of the offices at those positions. Immutable.
 *
 * @param slots the offices that exist in both stores
 * @param changedKeys by table; an office must be compared in the other tables
 * @param extendedTables the tables to which the rebuild appended columns
 * @param newTablesByOld the present index of each table of the previous store that could have a difference
 */
record RebuildDifference(
        Set<Position> positions,
        BitSet slots,
        Map<Integer, ChangedKeys> changedKeys,
        BitSet extendedTables,
        Map<Integer, Integer> newTablesByOld,
        long buildHorizon) {
    static final RebuildDifference NONE =
            new RebuildDifference(Set.of(), new BitSet(), Map.of(), new BitSet(), Map.of(), 0);

    /**
     * Returns the difference without the {@link #extendedTables} whose columns differ between the two schemas. The store's
     * {@link Slices.LayoutHorizons} do not account for an addition before its first horizon.
     */
    RebuildDifference excludeAlteredTables(Schema previous, Schema next) {
        Map<Integer, ChangedKeys> remainingKeys = new HashMap<>(changedKeys);
        extendedTables.stream()
                .filter(table -> !previous.getTable(table)
                        .columns()
                        .equals(next.getTable(table).columns()))
                .forEach(remainingKeys::remove);
        return new RebuildDifference(
                positions, slots, Map.copyOf(remainingKeys), extendedTables, newTablesByOld, buildHorizon);
    }

    /** Returns the tables below {@code tableCount} for which it has no difference. */
    BitSet findUnknownTables(int tableCount) {
        BitSet tables = new BitSet();
        tables.set(0, tableCount);
        changedKeys.keySet().forEach(tables::clear);
        return tables;
    }

    /** Returns whether {@link #writeChangedKeys} applies. */
    boolean coversOffice(SliceView view, Position from, BitSet skippedTables) {
        BitSet missingTables = findUnknownTables(view.getSchema().tables().size());
        missingTables.andNot(skippedTables);
        return positions.contains(from)
                && missingTables.isEmpty()
                && view.getSlot() != Slices.NOT_FOUND
                && slots.get(view.getSlot());
    }

    /**
     * Writes the difference from {@code from} to {@code view} for the keys that changed up to {@link #buildHorizon}. Returns
     * the sink for the changes after that horizon, which ignores those keys.
     */
    DifferenceSink writeChangedKeys(SliceView view, Position from, BitSet skippedTables, DifferenceSink sink) {
        List<WrittenKeys> tables = new ArrayList<>();
        for (int index = 0; index < view.getSchema().tables().size(); index++) {
            int table = index;
            WrittenKeys written = new WrittenKeys(new RoaringBitmap(), new HashSet<>());
            tables.add(written);
            if (!skippedTables.get(table)) {
                requireNonNull(changedKeys.get(table))
                        .scanKeys(
                                view.getSlot(),
                                from.horizon(),
                                (key, wasInSlice) -> written.writeKey(view, table, key, wasInSlice, sink));
            }
        }
        return new FilteringSink(tables, sink);
    }

    /** The keys of one table that are in the plan or need no operation: by row id if they are in the view. */
    private record WrittenKeys(RoaringBitmap rows, Set<ByteBuffer> absentKeys) {
        void writeKey(SliceView view, int table, byte[] key, boolean wasInSlice, DifferenceSink sink) {
            int row = view.findRows(table, List.of(key))[0];
            if (row == Slices.NOT_FOUND) {
                absentKeys.add(ByteBuffer.wrap(key));
                if (wasInSlice) {
                    sink.deleteKey(table, key);
                }
                return;
            }
            rows.add(row);
            long address = view.findAddresses(table, row)[0];
            if (wasInSlice) {
                sink.updateRow(table, row, RowImages.ABSENT, address);
            } else {
                sink.insertRow(table, row, address);
            }
        }
    }

    private record FilteringSink(List<WrittenKeys> tables, DifferenceSink sink) implements DifferenceSink {
        @Override
        public void insertRow(int table, int row, long address) {
            if (!tables.get(table).rows().contains(row)) {
                sink.insertRow(table, row, address);
            }
        }

        @Override
        public void updateRow(int table, int row, long oldAddress, long newAddress) {
            if (!tables.get(table).rows().contains(row)) {
                sink.updateRow(table, row, oldAddress, newAddress);
            }
        }

        @Override
        public void deleteKey(int table, byte[] key) {
            if (!tables.get(table).absentKeys().contains(ByteBuffer.wrap(key))) {
                sink.deleteKey(table, key);
            }
        }
    }
}
