package dev.slicerelay.closure;

import static dev.slicerelay.store.rows.RowImages.ABSENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.store.sets.BlockComparer;
import dev.slicerelay.store.sets.SetStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;

/** Checks each commit of a store against {@link ReferenceEvaluator}, and that unreleased change sets stay valid. */
final class SliceStoreChecker {
    private record RowState(String image, BitSet slots) {}

    private record Change(int row, RowState oldState, RowState newState) {}

    private record Batch(long horizon, ChangeSet changeSet, Map<RowKey, Change> changes) {}

    private static final RowState ABSENT_STATE = new RowState("", new BitSet());

    private final SliceStore sliceStore;
    private final Deque<Batch> unreleasedBatches = new ArrayDeque<>();
    private final Map<RowKey, Long> createdHorizons = new HashMap<>();
    private Map<RowKey, RowState> states = Map.of();
    private Map<RowKey, byte[]> images = Map.of();
    private final Set<RowKey> deletedKeys = new HashSet<>();
    private BitSet officeSlots = new BitSet();

    SliceStoreChecker(SliceStore sliceStore, Map<RowKey, byte[]> rows) {
        this.sliceStore = sliceStore;
        checkRows(rows);
    }

    /** States that the next batch has {@code writes}. A key that it deletes and then gives other values is another row. */
    void expectWrites(List<RandomDatabase.Write> writes) {
        writes.stream().filter(write -> write.image() == null).forEach(write -> deletedKeys.add(write.key()));
    }

    void checkCommit(ChangeSet changeSet, Map<RowKey, byte[]> rows) {
        deletedKeys.removeIf(key ->
                !rows.containsKey(key) || !states.containsKey(key) || Arrays.equals(rows.get(key), images.get(key)));
        createdHorizons.keySet().removeAll(deletedKeys);
        Map<RowKey, RowState> oldStates = states;
        BitSet toggledSlots = officeSlots;
        checkRows(rows);
        toggledSlots.xor(officeSlots);
        assertThat(changeSet.getToggledSlots()).isEqualTo(toggledSlots.stream().toArray());
        long horizon = sliceStore.getPosition().horizon();
        Map<RowKey, Change> expected = new HashMap<>();
        for (RowKey key : Stream.concat(oldStates.keySet().stream(), states.keySet().stream())
                .toList()) {
            Change change = new Change(
                    sliceStore.findRow(key.table(), key.getKey()),
                    oldStates.getOrDefault(key, ABSENT_STATE),
                    states.getOrDefault(key, ABSENT_STATE));
            if (!change.oldState().equals(change.newState())) {
                expected.put(key, removeUnallocatedSlots(removeUnaffectedSlots(change)));
                checkVersion(key, change, horizon);
            }
        }
        assertThat(decodeChanges(changeSet, expected)).isEqualTo(expected);
        unreleasedBatches.add(new Batch(horizon, changeSet, expected));
        deletedKeys.clear();
    }

    /** A change set omits the offices that keep an unchanged row. */
    private static Change removeUnaffectedSlots(Change change) {
        String image = change.oldState().image();
        if (!image.equals(change.newState().image())) {
            return change;
        }
        BitSet losers = (BitSet) change.oldState().slots().clone();
        BitSet gainers = (BitSet) change.newState().slots().clone();
        losers.andNot(change.newState().slots());
        gainers.andNot(change.oldState().slots());
        return new Change(change.row(), new RowState(image, losers), new RowState(image, gainers));
    }

    /** A change set omits the slots that are not allocated yet. */
    private Change removeUnallocatedSlots(Change change) {
        int limit = sliceStore.getSlotLimit();
        return new Change(
                change.row(),
                new RowState(
                        change.oldState().image(), change.oldState().slots().get(0, limit)),
                new RowState(
                        change.newState().image(), change.newState().slots().get(0, limit)));
    }

    /** Checks and then discards the batches up to {@code horizon}. */
    void releaseHorizons(long horizon) {
        while (!unreleasedBatches.isEmpty() && unreleasedBatches.getFirst().horizon() <= horizon) {
            Batch batch = unreleasedBatches.removeFirst();
            assertThat(decodeChanges(batch.changeSet(), batch.changes())).isEqualTo(batch.changes());
            batch.changes()
                    .forEach((key, change) -> assertThat(sliceStore.findRow(key.table(), key.getKey()))
                            .isEqualTo(change.row()));
        }
        sliceStore.releaseHorizons(horizon, horizon);
    }

    private void checkVersion(RowKey key, Change change, long horizon) {
        long address = sliceStore.getAddress(key.table(), change.row());
        if (address == ABSENT
                || change.oldState().image().equals(change.newState().image())) {
            return;
        }
        assertThat(sliceStore.getImages().getChangedHorizon(address)).isEqualTo(horizon);
        assertThat(sliceStore.getImages().getCreatedHorizon(address) == horizon)
                .isEqualTo(change.oldState().equals(ABSENT_STATE) || deletedKeys.contains(key));
        change.newState().slots().stream().limit(1).forEach(slot -> {
            List<Integer> scanned = new ArrayList<>();
            sliceStore.scanRows(
                    key.table(), change.row(), change.row() + 1, slot, horizon - 1, (row, _) -> scanned.add(row));
            assertThat(scanned).containsExactly(change.row());
        });
    }

    private void checkRows(Map<RowKey, byte[]> rows) {
        assertThat(sliceStore.getRowCount()).isEqualTo(rows.size());
        states = new HashMap<>();
        images = Map.copyOf(rows);
        createdHorizons.keySet().retainAll(rows.keySet());
        Map<Long, RowKey> keysByAddress = new HashMap<>();
        rows.forEach((key, image) -> {
            int row = sliceStore.findRow(key.table(), key.getKey());
            long address = sliceStore.getAddress(key.table(), row);
            long createdHorizon = sliceStore.getImages().getCreatedHorizon(address);
            assertThat(sliceStore.getImages().readImage(address)).isEqualTo(image);
            assertThat(createdHorizon).isEqualTo(createdHorizons.computeIfAbsent(key, _ -> createdHorizon));
            states.put(key, readState(address, sliceStore.getSet(key.table(), row)));
            keysByAddress.put(address, key);
        });
        officeSlots = new BitSet();
        new ReferenceEvaluator(
                        sliceStore.getDefinition(),
                        rows,
                        sliceStore.getPosition().createdMicros())
                .computeSlices()
                .forEach((officeId, expected) -> {
                    int slot = sliceStore.findOfficeSlot(officeId);
                    officeSlots.set(slot);
                    rows.keySet().stream()
                            .skip(sliceStore.getPosition().horizon() * (slot + 1) % rows.size())
                            .limit(2)
                            .forEach(key -> {
                                RowExplanation explanation =
                                        sliceStore.explainRow(slot, key.table(), key.getKey(), new ReentrantLock());
                                assertThat(explanation.inSlice()).isEqualTo(expected.contains(key));
                                assertThat(explanation.lines().getLast())
                                        .containsPattern(
                                                explanation.inSlice() ? "names the office|all offices" : "^no row");
                            });
                    Set<RowKey> scanned = new HashSet<>();
                    for (int table = 0;
                            table < sliceStore.getDefinition().schema().tables().size();
                            table++) {
                        sliceStore.scanRows(
                                table,
                                0,
                                sliceStore.getRowLimit(table),
                                slot,
                                -1,
                                (_, address) -> scanned.add(keysByAddress.get(address)));
                    }
                    assertThat(scanned).as("slice of office %s", officeId).isEqualTo(expected);
                    assertThat(states.entrySet())
                            .allMatch(row -> row.getValue().slots().get(slot) == expected.contains(row.getKey()));
                });
    }

    /** Omits the entries without an effect that {@code changes} may have beyond the {@code expected} ones. */
    private Map<RowKey, Change> decodeChanges(ChangeSet changes, Map<RowKey, Change> expected) {
        Map<RowKey, Change> decoded = new HashMap<>();
        long previousOrder = -1;
        for (int entry = 0; entry < changes.size(); entry++) {
            long order = ((long) changes.getTable(entry) << 32) + changes.getRow(entry);
            assertThat(order).isGreaterThan(previousOrder);
            previousOrder = order;
            long oldAddress = changes.getOldAddress(entry);
            long newAddress = changes.getNewAddress(entry);
            Change change = new Change(
                    changes.getRow(entry),
                    readState(oldAddress, readOffices(changes, ChangeSet.Side.BEFORE, entry)),
                    readState(newAddress, readOffices(changes, ChangeSet.Side.AFTER, entry)));
            assertThat(oldAddress == newAddress)
                    .isEqualTo(
                            change.oldState().image().equals(change.newState().image()));
            byte[] image = sliceStore.getImages().readImage(newAddress == ABSENT ? oldAddress : newAddress);
            decoded.put(RowKey.fromImage(sliceStore.getDefinition().schema(), changes.getTable(entry), image), change);
        }
        for (int slot = 0; slot < sliceStore.getSlotLimit(); slot++) {
            int office = slot;
            assertThat(changes.countEntries(slot))
                    .isEqualTo(decoded.values().stream()
                            .filter(change -> change.oldState().slots().get(office)
                                    || change.newState().slots().get(office))
                            .count());
        }
        if (changes.size() >= BlockComparer.MIN_BATCH_SIZE || ((SetStore) sliceStore.getSets()).keepsUnions()) {
            decoded.entrySet()
                    .removeIf(entry -> !expected.containsKey(entry.getKey())
                            && entry.getValue()
                                    .oldState()
                                    .equals(entry.getValue().newState()));
        }
        return decoded;
    }

    private BitSet readOffices(ChangeSet changes, ChangeSet.Side side, int entry) {
        BitSet offices = new BitSet();
        for (int slot = 0; slot < sliceStore.getSlotLimit(); slot++) {
            offices.set(slot, (changes.getMask(side, entry / ChangeSet.BLOCK_SIZE, slot) & (1L << entry)) != 0);
        }
        return offices;
    }

    private RowState readState(long address, int set) {
        long[] words = new long[8];
        sliceStore.getSets().copyWords(set, words);
        return readState(address, BitSet.valueOf(words));
    }

    private RowState readState(long address, BitSet slots) {
        return new RowState(
                address == ABSENT
                        ? ""
                        : HexFormat.of().formatHex(sliceStore.getImages().readImage(address)),
                slots);
    }
}
