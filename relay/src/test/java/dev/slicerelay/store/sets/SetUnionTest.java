package dev.slicerelay.store.sets;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.store.memory.PagedMemory;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SetUnionTest {
    private final PagedMemory memory = new PagedMemory();
    private final SetStore sets = new SetStore(memory);
    private final SetDelta delta = new SetDelta(sets);
    private final SetUnion union = new SetUnion(sets, delta);
    private final BlockComparer comparer = new BlockComparer(sets, delta);

    /** A row: its inputs, which are earlier rows, or else its own offices. */
    private static final class Node {
        final List<Node> inputs = new ArrayList<>();
        BitSet members = new BitSet();
        int set;
    }

    private record Change(int oldSet, int newSet, BitSet oldMembers, BitSet newMembers) {}

    @AfterEach
    void closeMemory() {
        memory.close();
    }

    /** Lists and single offices change under three levels of unions. */
    @ParameterizedTest
    @ValueSource(ints = {100, 1500, 4096, 20_000, 70_000})
    void unionsAndTheirDifferencesFollowRandomChanges(int slotLimit) {
        Random random = new Random(slotLimit);
        sets.setSlotLimit(slotLimit);
        List<Node> nodes = new ArrayList<>();
        for (int index = 0; index < 100; index++) {
            Node node = new Node();
            int inputLimit = index / 25 * 25;
            random.ints(inputLimit == 0 ? 0 : random.nextInt(1, 9), 0, Math.max(1, inputLimit))
                    .forEach(input -> node.inputs.add(nodes.get(input)));
            nodes.add(node);
        }
        for (int batch = 0; batch < 60; batch++) {
            List<Change> changes = new ArrayList<>();
            for (Node node : nodes) {
                BitSet oldMembers = node.members;
                int oldSet = node.set;
                evaluateNode(node, random, slotLimit);
                checkSet(node, random.nextInt(slotLimit));
                checkDifference(oldSet, oldMembers, node);
                changes.add(new Change(oldSet, node.set, oldMembers, node.members));
                sets.retainSet(node.set);
                sets.releaseSet(oldSet);
            }
            for (int block = 0; block < 6; block++) {
                Collections.shuffle(changes, random);
                checkBlock(changes.subList(0, 1 + random.nextInt(random.nextBoolean() ? 4 : Long.SIZE)));
            }
            sets.reclaimSets();
        }
        assertThat(nodes.stream().anyMatch(node -> sets.isUnion(node.set))).isEqualTo(sets.keepsUnions());
    }

    private void evaluateNode(Node node, Random random, int slotLimit) {
        if (node.inputs.isEmpty()) {
            node.members = (BitSet) node.members.clone();
            if (random.nextInt(20) == 0) {
                node.members.clear();
            }
            int[] maxFlipCounts = {0, 0, 0, 0, 0, 0, 0, 1, 2, 300};
            random.ints(random.nextInt(1 + maxFlipCounts[random.nextInt(10)]), 0, slotLimit)
                    .forEach(node.members::flip);
            node.members.stream().forEach(slot -> union.addSet(SetStore.getSingleton(slot)));
        } else {
            node.members = new BitSet();
            node.inputs.forEach(input -> node.members.or(input.members));
            node.inputs.forEach(input -> union.addSet(input.set));
        }
        node.set = union.finishAcyclicUnion(node.set);
    }

    private void checkSet(Node node, int randomSlot) {
        long[] words = new long[sets.getWordCount()];
        sets.copyWords(node.set, words);
        assertThat(BitSet.valueOf(words)).isEqualTo(node.members);
        for (int slot : new int[] {randomSlot, Math.max(0, node.members.nextSetBit(randomSlot))}) {
            IntPredicate filter = sets.createFilter(slot);
            assertThat(List.of(sets.containsOffice(node.set, slot), filter.test(node.set), filter.test(node.set)))
                    .containsOnly(node.members.get(slot));
        }
    }

    private void checkDifference(int oldSet, BitSet oldMembers, Node node) {
        BitSet kept = (BitSet) oldMembers.clone();
        kept.and(node.members);
        assertThat(toBitSet(delta.findKeptSlots(oldSet, node.set))).isEqualTo(kept);
        assertThat(union.hasEqualMembers(oldSet, node.set)).isEqualTo(oldMembers.equals(node.members));
        delta.compareSets(oldSet, node.set);
        BitSet before = toBitSet(delta.getLostSlots());
        BitSet after = toBitSet(delta.getGainedSlots());
        before.xor(kept);
        after.xor(kept);
        assertThat(before).isEqualTo(oldMembers);
        assertThat(after).isEqualTo(node.members);
    }

    private void checkBlock(List<Change> changes) {
        for (int entry = 0; entry < changes.size(); entry++) {
            comparer.addPair(
                    1L << entry, changes.get(entry).oldSet(), changes.get(entry).newSet());
        }
        comparer.finishBlock();
        for (int entry = 0; entry < changes.size(); entry++) {
            Change change = changes.get(entry);
            delta.copyResult(change.oldSet(), change.newSet(), comparer, entry);
            assertThat(toBitSet(delta.getLostSlots()))
                    .isEqualTo(subtractSlots(change.oldMembers(), change.newMembers()));
            assertThat(toBitSet(delta.getGainedSlots()))
                    .isEqualTo(subtractSlots(change.newMembers(), change.oldMembers()));
        }
    }

    private static BitSet subtractSlots(BitSet slots, BitSet removed) {
        BitSet difference = (BitSet) slots.clone();
        difference.andNot(removed);
        return difference;
    }

    private BitSet toBitSet(SlotWords slots) {
        long[] words = new long[sets.getWordCount()];
        IntStream.range(0, slots.size()).forEach(rank -> words[slots.getWordIndex(rank)] = slots.getWord(rank));
        return BitSet.valueOf(words);
    }

    @ParameterizedTest
    @ValueSource(ints = {1500, 60_000})
    void equalSetsShareOneId(int slotLimit) {
        sets.setSlotLimit(slotLimit);
        int left = createSet(0, slotLimit / 2);
        int right = createSet(slotLimit / 3, slotLimit - 1);
        assertThat(createSet(0, slotLimit / 2)).isEqualTo(left);
        assertThat(createUnion(left, right)).isEqualTo(createUnion(right, left));
    }

    @Test
    void setThatIsRetiredAndInternedAgainSurvivesReclaiming() {
        sets.setSlotLimit(1500);
        int set = createSet(0, 1000);
        sets.releaseSet(set);
        assertThat(createSet(0, 1000)).isEqualTo(set);
        sets.reclaimSets();
        assertThat(createSet(1, 1000)).isNotEqualTo(set);
        assertThat(sets.containsOffice(set, 0)).isTrue();
    }

    @Test
    void replacedUnionsFreeTheirParts() {
        sets.setSlotLimit(60_000);
        int unchanged = createSet(0, 30_000);
        long allocatedBytes = 0;
        for (int version = 0; version < 2000; version++) {
            int changed = createSet(30_000 + version, 60_000);
            sets.releaseSet(createUnion(unchanged, changed));
            sets.releaseSet(changed);
            sets.reclaimSets();
            allocatedBytes = version == 100 ? memory.getAllocatedBytes() : allocatedBytes;
        }
        assertThat(memory.getAllocatedBytes()).isLessThan(2 * allocatedBytes);
    }

    @Test
    void consecutiveLargeBatchesReuseTheirSets() {
        sets.setSlotLimit(1500);
        long allocatedBytes = 0;
        for (int batch = 0; batch < 10; batch++) {
            for (int index = 0; index < 50_000; index++) {
                sets.releaseSet(
                        createUnion(SetStore.getSingleton(index % 1000), SetStore.getSingleton(1000 + index / 1000)));
            }
            sets.reclaimSets();
            allocatedBytes = batch == 0 ? memory.getAllocatedBytes() : allocatedBytes;
        }
        assertThat(memory.getAllocatedBytes()).isLessThan(3 * allocatedBytes);
    }

    /** The versions reuse each other's ids, and outnumber the capacity of {@link SharedBitmaps}. */
    @Test
    void unionHasThePresentMembersOfSharedSets() {
        sets.setSlotLimit(1500);
        int unchanged = createSet(1400, 1500);
        for (int version = 0; version < 10_000; version++) {
            int firstSlot = version % 1000;
            int changed = createSet(firstSlot, firstSlot + 300);
            IntStream.range(0, 4).forEach(_ -> sets.retainSet(changed));
            for (int repetition = 0; repetition < 2; repetition++) {
                int result = createUnion(unchanged, changed);
                long[] words = new long[sets.getWordCount()];
                sets.copyWords(result, words);
                BitSet expected = new BitSet();
                expected.set(1400, 1500);
                expected.set(firstSlot, firstSlot + 300);
                assertThat(BitSet.valueOf(words)).isEqualTo(expected);
                sets.releaseSet(result);
            }
            IntStream.range(0, 5).forEach(_ -> sets.releaseSet(changed));
            sets.reclaimSets();
        }
    }

    private int createSet(int fromSlot, int toSlot) {
        long[] words = union.editWords();
        IntStream.range(fromSlot, toSlot).forEach(slot -> words[slot / Long.SIZE] |= 1L << slot);
        return createUnion();
    }

    private int createUnion(int... parts) {
        IntStream.of(parts).forEach(union::addSet);
        int set = union.finishAcyclicUnion(OfficeSets.EMPTY);
        sets.retainSet(set);
        return set;
    }
}
