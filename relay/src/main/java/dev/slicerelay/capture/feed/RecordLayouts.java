package dev.slicerelay.capture.feed;

import dev.slicerelay.capture.catalog.Attribute;
import dev.slicerelay.capture.catalog.LabelHistory;
import dev.slicerelay.capture.catalog.TableFingerprint.Leaf;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The layouts that a leaf relation's records can have between two catalog states, which may be the same one.
 *
 * <p>A record has one field for each column that existed when it was written, in the order of their numbers. Columns are added
 * in that order and dropped in any, so a record may have a layout that neither state has. Only its field count tells them apart.
 *
 * @param labels those of the later state
 */
record RecordLayouts(Leaf before, Leaf after, LabelHistory labels) {
    int getMaxFieldCount() {
        return before.attributes().size() + after.attributeCount() - before.attributeCount();
    }

    /**
     * Returns the indexes that a column of the later state can have in a record of {@code fieldCount} fields. The index
     * {@code fieldCount} stands for a record from before the column was added.
     */
    BitSet findFields(int columnId, int fieldCount) {
        int number = after.getAttribute(columnId).number();
        BitSet numbers = getNumbers(before);
        numbers.set(before.attributeCount() + 1, after.attributeCount() + 1);
        BitSet droppedNumbers = (BitSet) numbers.clone();
        droppedNumbers.andNot(getNumbers(after));
        int lastIndex = countBelow(numbers, number);
        int droppableBefore = countBelow(droppedNumbers, number);

        BitSet fields = new BitSet();
        for (int lastNumber = before.attributeCount(); lastNumber <= after.attributeCount(); lastNumber++) {
            int droppedCount = countBelow(numbers, lastNumber + 1) - fieldCount;
            int droppableCount = countBelow(droppedNumbers, lastNumber + 1);
            if (droppedCount < 0 || droppedCount > droppableCount) {
                continue;
            }
            if (number > lastNumber) {
                fields.set(fieldCount);
            } else {
                int minShift = Math.max(0, droppedCount - (droppableCount - droppableBefore));
                fields.set(lastIndex - Math.min(droppedCount, droppableBefore), lastIndex - minShift + 1);
            }
        }
        return fields;
    }

    /** Returns the column numbers of each layout that has {@code fieldCount} fields. */
    Stream<List<Integer>> listLayouts(int fieldCount) {
        return IntStream.rangeClosed(before.attributeCount(), after.attributeCount())
                .boxed()
                .flatMap(lastNumber -> {
                    BitSet numbers = getNumbers(before);
                    numbers.set(before.attributeCount() + 1, lastNumber + 1);
                    return dropColumns(numbers, 0, numbers.cardinality() - fieldCount);
                });
    }

    /** Returns each way to drop {@code count} of {@code numbers} from {@code firstNumber} on that the later state lacks. */
    private Stream<List<Integer>> dropColumns(BitSet numbers, int firstNumber, int count) {
        List<Integer> droppable = numbers.stream()
                .filter(number -> number >= firstNumber && after.findAttributeByNumber(number) == null)
                .boxed()
                .toList();
        if (count <= 0 || count > droppable.size()) {
            return count == 0 ? Stream.of(numbers.stream().boxed().toList()) : Stream.empty();
        }
        return droppable.stream().flatMap(number -> {
            BitSet remaining = (BitSet) numbers.clone();
            remaining.clear(number);
            return dropColumns(remaining, number, count - 1);
        });
    }

    /** Returns whether a value of the column cannot be trusted even if it parses. */
    boolean mayHideObsoleteText(int columnId) {
        Attribute attribute = after.getAttribute(columnId);
        return attribute.mayHideObsoleteText(before.findAttributeByNumber(attribute.number()));
    }

    /** Returns whether a column of both states may have had another type in between. */
    boolean mayHaveHadOtherType(int columnId) {
        return before.getAttribute(columnId).version()
                != after.getAttribute(columnId).version();
    }

    private static BitSet getNumbers(Leaf leaf) {
        BitSet numbers = new BitSet();
        leaf.attributes().forEach(attribute -> numbers.set(attribute.number()));
        return numbers;
    }

    private static int countBelow(BitSet numbers, int limit) {
        return numbers.get(0, limit).cardinality();
    }
}
