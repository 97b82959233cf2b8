package dev.slicerelay.store.sets;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.store.memory.PagedMemory;
import dev.slicerelay.store.memory.Prefetcher;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SetUpdaterTest {
    private final PagedMemory memory = new PagedMemory();
    private final SetStore sets = new SetStore(memory);
    private final Worker worker = new WorkerPool(sets).getWriter();
    private final Random random = new Random(1);
    private int slotLimit;

    @AfterEach
    void closeMemory() {
        memory.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 64, 200, 1500, 4000})
    void derivedSetIsTheUnionOfThePresentInputs(int officeCount) {
        slotLimit = officeCount;
        sets.setSlotLimit(slotLimit);
        for (int group = 0; group < 20; group++) {
            // Half of the groups have a change that their rows share, as the prices of a list do.
            int sharedOldSet = createRandomSet();
            int sharedNewSet = mutateSet(sharedOldSet);
            List<Integer> oldSets = new ArrayList<>();
            List<BitSet> expected = new ArrayList<>();
            worker.updater().startGroup();
            for (int row = 0; row < Prefetcher.GROUP_SIZE; row++) {
                int[] inputs = IntStream.range(0, 1 + random.nextInt(14))
                        .map(_ -> createRandomSet())
                        .toArray();
                inputs[0] = group % 2 == 0 ? sharedOldSet : inputs[0];
                oldSets.add(createUnion(inputs));
                worker.updater().startRow(oldSets.getLast());
                if (group % 2 == 0) {
                    replaceInput(inputs, 0, sharedNewSet);
                }
                for (int count = Math.max(0, random.nextInt(-3, 4)); count > 0; count--) {
                    int index = random.nextInt(inputs.length);
                    replaceInput(inputs, index, random.nextInt(4) == 0 ? createRandomSet() : mutateSet(inputs[index]));
                }
                if (worker.updater().needsInputs()) {
                    IntStream.of(inputs).forEach(worker.union()::addSet);
                    worker.updater().takeInputs();
                }
                expected.add(new BitSet());
                IntStream.of(inputs).forEach(input -> expected.getLast().or(readMembers(input)));
            }
            int[] newSets = new int[Prefetcher.GROUP_SIZE];
            worker.updater().finishGroup(newSets, 0);
            for (int row = 0; row < newSets.length; row++) {
                assertThat(readMembers(newSets[row])).isEqualTo(expected.get(row));
                assertThat(newSets[row] == oldSets.get(row))
                        .isEqualTo(readMembers(oldSets.get(row)).equals(expected.get(row)));
            }
        }
    }

    private void replaceInput(int[] inputs, int index, int newSet) {
        worker.updater().addChange(inputs[index], newSet);
        inputs[index] = newSet;
    }

    /** Returns an empty set, a single office, a list, or a bitmap that may be shorter than the others. */
    private int createRandomSet() {
        int limit = random.nextBoolean() ? slotLimit : 1 + random.nextInt(slotLimit);
        int count = random.nextBoolean() ? random.nextInt(4) : random.nextInt(limit);
        return createUnion(
                random.ints(count, 0, limit).map(SetStore::getSingleton).toArray());
    }

    private int mutateSet(int set) {
        BitSet members = readMembers(set);
        random.ints(1 + random.nextInt(random.nextBoolean() ? 2 : slotLimit), 0, slotLimit)
                .forEach(members::flip);
        return createUnion(members.stream().map(SetStore::getSingleton).toArray());
    }

    private int createUnion(int[] inputs) {
        IntStream.of(inputs).forEach(worker.union()::addSet);
        return worker.union().finishUnion(OfficeSets.EMPTY);
    }

    private BitSet readMembers(int set) {
        long[] words = new long[Math.ceilDiv(slotLimit, Long.SIZE)];
        sets.copyWords(set, words);
        return BitSet.valueOf(words);
    }
}
