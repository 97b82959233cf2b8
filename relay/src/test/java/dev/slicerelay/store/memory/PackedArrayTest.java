package dev.slicerelay.store.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class PackedArrayTest {
    private static final int LENGTH = 60 * PackedArray.PAGE_LENGTH + 7;

    private final PagedMemory shared = new PagedMemory();
    private final PackedHeap heap = new PackedHeap(shared);
    private final PagedMemory memory = new PagedMemory(heap);
    private final PackedArray array = memory.createPackedArray();

    @AfterEach
    void closeMemory() {
        memory.close();
        shared.close();
    }

    @Test
    void elementsSurviveWritesAndPacking() {
        Random random = new Random(1);
        int[] expected = new int[LENGTH];
        for (int round = 0; round < 400; round++) {
            IntUnaryOperator pattern = createPattern(random);
            int start = random.nextInt(LENGTH);
            int stride = random.nextBoolean() ? 1 : random.nextInt(1, 100);
            for (int index = round % 10 == 0 ? 0 : start; index < LENGTH; index += stride) {
                expected[index] = round % 3 == 1 ? expected[Math.max(0, index - 1)] : pattern.applyAsInt(index);
                array.setInt(index, expected[index]);
            }
            heap.packPages(random.nextInt(1000), new ReentrantLock());

            int[] copy = new int[LENGTH - start];
            array.copyInts(start, copy.length, copy);
            assertThat(Arrays.mismatch(copy, Arrays.copyOfRange(expected, start, LENGTH)))
                    .isEqualTo(-1);
            assertThat(Arrays.mismatch(
                            IntStream.range(0, LENGTH).map(array::getInt).toArray(), expected))
                    .isEqualTo(-1);
            checkSearch(expected, random);
        }
    }

    private void checkSearch(int[] expected, Random random) {
        for (int page = 0; page < LENGTH / PackedArray.PAGE_LENGTH; page++) {
            int[] values =
                    Arrays.copyOfRange(expected, page * PackedArray.PAGE_LENGTH, (page + 1) * PackedArray.PAGE_LENGTH);
            int member = values[random.nextBoolean() ? values.length - 1 : random.nextInt(values.length)];
            int maximum = Arrays.stream(values).max().orElseThrow();
            assertThat(array.mayContainValue(page, member, -1, Integer.MAX_VALUE))
                    .isTrue();
            assertThat(array.mayContainValue(page, -1, member, Integer.MAX_VALUE))
                    .isTrue();
            assertThat(array.mayContainValue(page, -1, -1, maximum)).isTrue();
            assertThat(array.isConstantPage(page) && Arrays.stream(values).anyMatch(value -> value != member))
                    .isFalse();
        }
    }

    private static IntUnaryOperator createPattern(Random random) {
        int base = random.nextBoolean() ? random.nextInt(3) : random.nextInt();
        double slope = random.nextBoolean() ? 0 : random.nextGaussian() * (1 << random.nextInt(26));
        long noise = 1L << random.nextInt(33);
        int outlierPercent = random.nextBoolean() ? 0 : random.nextInt(60);
        int zeroPercent = random.nextBoolean() ? 0 : random.nextInt(101);
        return index -> random.nextInt(100) < zeroPercent
                ? 0
                : random.nextInt(100) < outlierPercent
                        ? random.nextInt()
                        : (int) (base + (long) (slope * index) + random.nextLong(noise));
    }

    @Test
    void threadsWriteDistinctElementsOfTheSamePages() {
        int threadCount = 4;
        array.reserveLength(LENGTH);
        for (int round = 1; round <= 60; round++) {
            // Every other round fits the packed pages.
            int base = round / 2 * 1000;
            int offset = round;
            ParallelTasks.runTasks(threadCount, thread -> {
                for (int index = thread; index < LENGTH; index += threadCount) {
                    array.setInt(index, base + (index * 7 + offset) % 31);
                }
            });
            assertThat(IntStream.range(0, LENGTH)
                            .filter(index -> array.getInt(index) != base + (index * 7 + offset) % 31))
                    .isEmpty();
            heap.packPages(Integer.MAX_VALUE, new ReentrantLock());
        }
    }

    @Test
    void outliersAndGapsCostLittle() {
        int length = 1 << 21;
        for (int index = 0; index < length; index++) {
            array.setInt(index, index % 200 == 0 ? -index : index % 50 == 0 ? 0 : 1000 + index / 3);
            if (index % (1 << 14) == 0) {
                heap.packPages(Integer.MAX_VALUE, new ReentrantLock());
            }
        }

        assertThat(shared.getAllocatedBytes() + memory.getAllocatedBytes()).isLessThan(length * 3L / 4);
    }
}
