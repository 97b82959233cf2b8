package dev.slicerelay.closure;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.closure.SyntheticFinvale.Entity;
import dev.slicerelay.model.Position;
import dev.slicerelay.store.memory.PackedArray;
import dev.slicerelay.store.memory.PackedHeap;
import dev.slicerelay.store.memory.PagedMemory;
import dev.slicerelay.store.sets.SetStore;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlotIndexTest {
    private static final int OFFICE_COUNT = 250;

    @Test
    void repeatedScansStayExactThroughChanges(@TempDir Path directory) {
        SyntheticFinvale data = new SyntheticFinvale(400_000, OFFICE_COUNT);
        SplittableRandom random = new SplittableRandom(1);
        try (SliceStore store = SliceStore.create(directory, SyntheticFinvale.createDefinition())) {
            data.loadInto(store);
            store.commitBatch(new Position(1, 1, 0));
            MixedWorkload workload = new MixedWorkload(data, store, random);
            for (int round = 0; round < 10; round++) {
                random.ints(7, 0, store.getSlotLimit()).forEach(slot -> checkScans(store, slot));
                checkScans(store, store.getSlotLimit() - 1);

                // The new offices pass the end of a word of slots.
                int newOffice = OFFICE_COUNT + round;
                store.upsertRow(Entity.BRANCH.ordinal(), SyntheticFinvale.encodeRow(newOffice, 0));
                random.longs(300, 0, data.getRowCount(Entity.CUSTOMER))
                        .forEach(id -> store.upsertRow(
                                Entity.CUSTOMER.ordinal(),
                                SyntheticFinvale.encodeRow(
                                        id, 1, id % 8 == 0 ? newOffice : random.nextInt(OFFICE_COUNT))));
                IntStream.range(0, 2000).forEach(_ -> workload.writeChange());
                data.moveList(store, round / 2, round % 2 == 0);
                // The time passes only in the last rounds, so that the indexes age first.
                store.commitBatch(new Position(1, round + 2L, round < 8 ? 0 : round * 100_000_000L));
                store.releaseHorizons(round + 2L, round + 2L);
            }
        }
    }

    @Test
    void indexWithoutMemoryMakesAPageACandidateForAll() {
        try (PagedMemory shared = new PagedMemory();
                PagedMemory memory = new PagedMemory(new PackedHeap(shared))) {
            PackedArray sets = memory.createPackedArray();
            sets.setInt(3 * PackedArray.PAGE_LENGTH, SetStore.getSingleton(7));

            SlotIndex index = new SlotIndex(sets, new SetStore(shared), 0, 10, _ -> false);

            assertThat(IntStream.range(0, SlotIndex.PAGE_COUNT).filter(index::isMixed))
                    .containsExactly(3);
            assertThat(index.getByteCount()).isZero();
        }
    }

    private static void checkScans(SliceStore store, int slot) {
        checkScans(store, slot, -1);
        checkScans(store, slot, store.getPosition().horizon() - 1);
    }

    /** A scan may also visit members that have not changed after {@code changedAfter}. */
    private static void checkScans(SliceStore store, int slot, long changedAfter) {
        for (Entity entity : Entity.values()) {
            int table = entity.ordinal();
            IntArrayList scanned = new IntArrayList();
            for (int row = 0; row < store.getRowLimit(table); row += SlotIndex.RANGE_LENGTH) {
                store.scanRows(
                        table,
                        row,
                        row + SlotIndex.RANGE_LENGTH,
                        slot,
                        changedAfter,
                        (member, address) -> scanned.add(address == store.getAddress(table, member) ? member : -1));
            }
            IntPredicate isMember = row -> store.getSets().containsOffice(store.getSet(table, row), slot);
            IntPredicate isChanged = row -> changedAfter < 0
                    || store.getImages().getChangedHorizon(store.getAddress(table, row)) > changedAfter;
            scanned.removeIf((int row) -> row >= 0 && isMember.test(row) && !isChanged.test(row));
            int[] expected = IntStream.range(0, store.getRowLimit(table))
                    .filter(isMember.and(isChanged))
                    .toArray();
            assertThat(Arrays.mismatch(scanned.toIntArray(), expected))
                    .as("%s for slot %d", entity, slot)
                    .isEqualTo(-1);
        }
    }
}
