package dev.slicerelay.store.sets;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.store.memory.PagedMemory;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SetMultisetsTest {
    private final PagedMemory memory = new PagedMemory();
    private final SetStore sets = new SetStore(memory);
    private final SetDelta delta = new SetDelta(sets);
    private final SetMultisets multisets = new SetMultisets(sets, delta, 0).selectHeap(new MultisetHeap(memory));
    private final SetInterner interner = new SetInterner(sets);
    private final SetUnion union = new SetUnion(sets, delta);

    @AfterEach
    void closeMemory() {
        memory.close();
    }

    /** The multiset grows through every form and shrinks to nothing, while offices are added. */
    @ParameterizedTest
    @ValueSource(ints = {3, 70, 1500, 5000, 65_536, 140_000})
    void unionFollowsRandomUpdates(int maxSlots) {
        Random random = new Random(maxSlots);
        Map<Integer, BitSet> members = new HashMap<>();
        List<Integer> elements = new ArrayList<>();
        int handle = 0;
        for (int step = 0; step < 1500 || !elements.isEmpty(); step++) {
            int slotLimit = Math.min(maxSlots, 2 + maxSlots * step / 1400);
            sets.setSlotLimit(slotLimit);
            boolean removes = !elements.isEmpty() && (step >= 1500 || random.nextInt(3) > 0);
            int added = SetMultisets.NO_SET;
            if (step < 1500 || random.nextBoolean()) {
                added = elements.isEmpty() || random.nextBoolean()
                        ? createRandomSet(random, slotLimit, members)
                        : elements.get(random.nextInt(elements.size()));
            }
            boolean hadCounters = multisets.hasCounters(handle);
            BitSet oldUnion = readMembers(computeUnion(handle));
            int removed = removes ? elements.remove(/* index */ random.nextInt(elements.size())) : SetMultisets.NO_SET;
            if (added != SetMultisets.NO_SET) {
                elements.add(added);
            }
            handle = multisets.replaceSet(handle, removed, added);
            BitSet expected = new BitSet();
            elements.forEach(set -> expected.or(members.get(set)));
            if (multisets.hasCounters(handle) && hadCounters) {
                assertThat(multisets.mayChangeUnion()).isEqualTo(!expected.equals(oldUnion));
            } else if (!expected.equals(oldUnion)) {
                assertThat(multisets.mayChangeUnion()).isTrue();
            }
            assertThat(multisets.countSets(handle)).isEqualTo(elements.size());
            assertThat(readMembers(computeUnion(handle))).isEqualTo(expected);
            handle = multisets.replaceSet(handle, SetMultisets.NO_SET, OfficeSets.ALL);
            assertThat(computeUnion(handle)).isEqualTo(OfficeSets.ALL);
            handle = multisets.replaceSet(handle, OfficeSets.ALL, SetMultisets.NO_SET);
        }
        assertThat(handle).isZero();
    }

    @Test
    void officeLeavesWithTheLastOfManyEqualSets() {
        sets.setSlotLimit(SetStore.MAX_SLOTS);
        int set = SetStore.getSingleton(SetStore.MAX_SLOTS - 1);
        int handle = 0;
        for (int count = 0; count < 40_000; count++) {
            handle = multisets.replaceSet(handle, SetMultisets.NO_SET, set);
        }
        for (int count = 0; count < 40_000; count++) {
            assertThat(computeUnion(handle)).isEqualTo(set);
            handle = multisets.replaceSet(handle, set, SetMultisets.NO_SET);
        }
        assertThat(handle).isZero();
    }

    /** Counters would be many times larger than a few short lists of slots. */
    @ParameterizedTest
    @ValueSource(ints = {2, 700})
    void fewUnsharedSetsGetCountersOnlyIfTheyAreBitmaps(int memberCount) {
        sets.setSlotLimit(1500);
        int handle = 0;
        for (int child = 0; child < 6; child++) {
            BitSet slots = new BitSet();
            slots.set(1400 - child - memberCount, 1400 - child);
            int set = interner.internBitmap(slots.toLongArray(), OfficeSets.EMPTY, OfficeSets.EMPTY);
            handle = multisets.replaceSet(handle, SetMultisets.NO_SET, set);
        }
        assertThat(multisets.hasCounters(handle)).isEqualTo(memberCount > 2);
    }

    private int createRandomSet(Random random, int slotLimit, Map<Integer, BitSet> members) {
        BitSet slots = new BitSet();
        random.ints(random.nextInt(random.nextInt(8) == 0 ? 200 : 4), 0, slotLimit)
                .forEach(slots::set);
        int set = interner.internBitmap(slots.toLongArray(), OfficeSets.EMPTY, OfficeSets.EMPTY);
        assertThat(slots.stream())
                .allMatch(slot ->
                        sets.containsOffice(set, slot) && sets.containsOffice(set, slot + 1) == slots.get(slot + 1));
        members.put(set, slots);
        return set;
    }

    private int computeUnion(int handle) {
        multisets.addUnion(handle, union);
        return union.finishUnion(OfficeSets.EMPTY);
    }

    private BitSet readMembers(int set) {
        long[] words = new long[sets.getWordCount()];
        sets.copyWords(set, words);
        return BitSet.valueOf(words);
    }
}
