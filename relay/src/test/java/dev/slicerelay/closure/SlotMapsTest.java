package dev.slicerelay.closure;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.closure.ChangeSet.Side;
import dev.slicerelay.store.memory.PagedMemory;
import dev.slicerelay.store.memory.SpillArray;
import dev.slicerelay.store.sets.OfficeSets;
import dev.slicerelay.store.sets.SetStore;
import dev.slicerelay.store.sets.Worker;
import dev.slicerelay.store.sets.WorkerPool;
import it.unimi.dsi.fastutil.ints.Int2IntMaps;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlotMapsTest {
    private final PagedMemory memory = new PagedMemory();
    private final SetStore sets = new SetStore(memory);
    private final Worker worker = new WorkerPool(sets).getWriter();

    @TempDir
    Path directory;

    private record Entry(int oldSet, int newSet, boolean hasNewVersion) {}

    @AfterEach
    void closeMemory() {
        memory.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 64, 100, 1500, 9000, 70_000})
    void masksEqualTheDifferencesOfRandomSets(int slotLimit) {
        Random random = new Random(slotLimit);
        sets.setSlotLimit(slotLimit);
        for (int round = 0; round < (slotLimit > 9000 ? 4 : 24); round++) {
            int maxMemberCount = 1 << random.nextInt(12);
            boolean hasAllOffices = random.nextInt(3) == 0;
            int[] candidates = IntStream.range(0, 1 << random.nextInt(8))
                    .map(_ -> hasAllOffices && random.nextInt(4) == 0
                            ? OfficeSets.ALL
                            : createSet(random.ints(random.nextInt(1 + maxMemberCount), 0, slotLimit)))
                    .toArray();
            Entry[] entries = new Entry[random.nextInt(1, 150)];
            Arrays.setAll(entries, _ -> {
                int oldSet = candidates[random.nextInt(candidates.length)];
                int newSet = random.nextBoolean() ? oldSet : candidates[random.nextInt(candidates.length)];
                return new Entry(oldSet, newSet, random.nextBoolean());
            });
            checkChangeSet(entries, slotLimit);
        }
    }

    private void checkChangeSet(Entry[] entries, int slotLimit) {
        checkChangeSet(writeChangeSet(entries, slotLimit, false), entries, slotLimit);
        checkChangeSet(writeChangeSet(entries, slotLimit, true), entries, slotLimit);
    }

    private void checkChangeSet(ChangeSet changes, Entry[] entries, int slotLimit) {
        BitSet affectedSlots = new BitSet();
        for (int block = 0; block < changes.getBlockCount(); block++) {
            long[] before = new long[slotLimit + 1];
            long[] after = new long[slotLimit + 1];
            long[] moves = new long[slotLimit + 1];
            for (int entry = 64 * block; entry < Math.min(entries.length, 64 * (block + 1)); entry++) {
                for (int slot = 0; slot < slotLimit; slot++) {
                    boolean had = sets.containsOffice(entries[entry].oldSet(), slot);
                    boolean has = sets.containsOffice(entries[entry].newSet(), slot);
                    long bit = had != has || (has && entries[entry].hasNewVersion()) ? 1L << entry : 0;
                    before[slot] |= had ? bit : 0;
                    after[slot] |= has ? bit : 0;
                    moves[slot] |= had != has ? bit : 0;
                    affectedSlots.set(slot, affectedSlots.get(slot) || bit != 0);
                }
            }
            checkMasks(changes, Side.BEFORE, block, before);
            checkMasks(changes, Side.AFTER, block, after);
            changes.scanMoves(block, -1L, (slot, mask) -> moves[slot] -= mask);
            assertThat(moves).containsOnly(0);
        }
        assertThat(changes.findAffectedSlots()).isEqualTo(affectedSlots);
        assertThat(changes.countOfficeChanges(0, entries.length))
                .isEqualTo(
                        IntStream.range(0, slotLimit).map(changes::countEntries).sum());
        if (SlotEntries.canList(changes)) {
            SlotEntries listed = new SlotEntries(changes);
            IntStream.rangeClosed(-1, slotLimit).forEach(slot -> checkEntries(changes, listed, slot));
        }
    }

    private static void checkEntries(ChangeSet changes, SlotEntries listed, int slot) {
        IntArrayList expected = new IntArrayList();
        for (ChangeCursor cursor = new ChangeCursor(changes, slot); cursor.hasEntry(); cursor.moveToNext()) {
            expected.add(4 * cursor.getEntry() + (cursor.hadRow() ? 1 : 0) + (cursor.hasRow() ? 2 : 0));
        }
        IntArrayList actual = new IntArrayList();
        assertThat(listed.copyEntries(slot, actual)).isEqualTo(expected.size());
        actual.sort(null);
        assertThat(actual.toIntArray()).isEqualTo(expected.toIntArray());
    }

    private static void checkMasks(ChangeSet changes, Side side, int block, long[] expected) {
        long[] masks = new long[expected.length];
        Arrays.setAll(masks, slot -> changes.getMask(side, block, slot));
        assertThat(Arrays.mismatch(masks, expected)).isEqualTo(-1);
        assertThat(changes.getEntries(side, block))
                .isEqualTo(Arrays.stream(expected).reduce(0, (left, right) -> left | right));
    }

    @Test
    void sizeOfABlockDoesNotDependOnTheOfficesThatItDoesNotConcern() {
        sets.setSlotLimit(60_000);
        Entry[] entries = new Entry[ChangeSet.BLOCK_SIZE];
        Arrays.setAll(entries, entry -> {
            int set = entry == 0 ? OfficeSets.ALL : SetStore.getSingleton(900 * entry);
            return new Entry(set, set, true);
        });
        assertThat(writeChangeSet(entries, 60_000, false).getByteCount()).isLessThan(1000);
    }

    private int createSet(IntStream slots) {
        slots.forEach(slot -> worker.union().addSet(SetStore.getSingleton(slot)));
        return worker.union().finishUnion(OfficeSets.EMPTY);
    }

    private ChangeSet writeChangeSet(Entry[] entries, int slotLimit, boolean hasSummary) {
        ChangeBlockWriter writer = new ChangeBlockWriter(sets, slotLimit, worker.delta(), worker.prefetcher());
        for (int index = 0; index < entries.length; index++) {
            Entry entry = entries[index];
            writer.addEntry(index, 1, entry.hasNewVersion() ? 2 : 1, entry.oldSet(), entry.newSet());
            if ((index + 1) % ChangeSet.BLOCK_SIZE == 0 || index + 1 == entries.length) {
                writer.finishBlock();
            }
        }
        SpillArray words = new SpillArray(directory);
        long[] descriptors = new long[Math.ceilDiv(entries.length, ChangeSet.BLOCK_SIZE) * ChangeSet.DESCRIPTOR_LENGTH];
        writer.copyBlocks(words, descriptors, 0);
        SlotMaps maps = new SlotMaps(words, slotLimit);
        SlotSummary summary =
                hasSummary ? new SlotSummary(maps, descriptors, entries.length, new WorkerPool(sets)) : null;
        return new ChangeSet(maps, descriptors, entries.length, summary, new int[0], Int2IntMaps.EMPTY_MAP, false);
    }
}
