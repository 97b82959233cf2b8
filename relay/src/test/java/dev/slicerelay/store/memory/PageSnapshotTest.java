package dev.slicerelay.store.memory;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No page is written until the writer has finished, as on a disk that has stalled. */
class PageSnapshotTest {
    private static final int PAGE_COUNT = 1000;
    private static final int WORD_COUNT = PAGE_COUNT * PagedArray.PAGE_BYTES / Long.BYTES;
    private static final long MAX_BYTE_COUNT = 100L * PagedArray.PAGE_BYTES;

    private final RandomGenerator random = new SplittableRandom(1);
    private final long[] words = new long[WORD_COUNT];

    @AutoClose
    private final PagedMemory memory = new PagedMemory();

    private final PagedArray array = memory.createArray();

    @TempDir
    Path directory;

    @BeforeEach
    void fillArray() {
        IntStream.range(0, WORD_COUNT).forEach(this::writeWord);
    }

    @Test
    void preservesFarMorePagesThanFitInItsMemory() throws IOException {
        PageSnapshot first = new PageSnapshot(memory.getArrays(), null, MAX_BYTE_COUNT, directory);
        long[] firstWords = words.clone();
        for (int batch = 0; batch < 200; batch++) {
            random.ints(30, 0, WORD_COUNT).forEach(this::writeWord);
            IntStream.range(0, batch == 50 ? 3000 : 0).forEach(this::writeWord);
            first.compactCopies();
        }
        PageTable table = first.writePages(directory.resolve("pages"), PageTable.EMPTY);
        first.markCommitted();
        assertThat(Arrays.mismatch(readWords(table), firstWords)).isNegative();

        PageSnapshot second = new PageSnapshot(memory.getArrays(), first, MAX_BYTE_COUNT, directory);
        assertThat(Arrays.mismatch(readWords(second.writePages(directory.resolve("pages"), table)), words))
                .isNegative();
    }

    @Test
    void failsInsteadOfBlockingTheWriterIfItCannotSpill() throws IOException {
        PageSnapshot first =
                new PageSnapshot(memory.getArrays(), null, MAX_BYTE_COUNT, Files.createFile(directory.resolve("file")));
        IntStream.range(0, WORD_COUNT / 2).forEach(this::writeWord);
        assertThatThrownBy(() -> first.writePages(directory.resolve("pages"), PageTable.EMPTY))
                .hasMessageContaining("faster than");

        PageSnapshot second = new PageSnapshot(memory.getArrays(), first, MAX_BYTE_COUNT, directory);
        assertThat(Arrays.mismatch(readWords(second.writePages(directory.resolve("pages"), PageTable.EMPTY)), words))
                .isNegative();
    }

    @Test
    void yieldsOnlyToOneLargeBatchAndLosesNoPage() throws IOException {
        PageSnapshot first = new PageSnapshot(memory.getArrays(), null, MAX_BYTE_COUNT, directory);
        first.allowYield(50);
        for (int batch = 0; batch < 10; batch++) {
            random.ints(50, 0, WORD_COUNT).forEach(this::writeWord);
            first.compactCopies();
        }
        assertThat(first.hasYielded()).isFalse();
        IntStream.range(0, WORD_COUNT / 10).forEach(this::writeWord);
        assertThat(first.hasYielded()).isTrue();
        assertThatThrownBy(() -> first.writePages(directory.resolve("pages"), PageTable.EMPTY))
                .hasMessageContaining("yielded");

        PageSnapshot second = new PageSnapshot(memory.getArrays(), first, MAX_BYTE_COUNT, directory);
        assertThat(Arrays.mismatch(readWords(second.writePages(directory.resolve("pages"), PageTable.EMPTY)), words))
                .isNegative();
    }

    @Test
    void spillsCopiesThatExceedItsMemory() throws IOException {
        long[] firstWords = words.clone();
        PageSnapshot snapshot = new PageSnapshot(memory.getArrays(), null, MAX_BYTE_COUNT, directory);
        IntStream.range(0, WORD_COUNT / 2).forEach(this::writeWord);

        snapshot.compactCopies();
        random.ints(3000, 0, WORD_COUNT).forEach(this::writeWord);

        PageTable table = snapshot.writePages(directory.resolve("pages"), PageTable.EMPTY);
        snapshot.markCommitted();
        snapshot.cancel();
        assertThat(Arrays.mismatch(readWords(table), firstWords)).isNegative();
        PageSnapshot second = new PageSnapshot(memory.getArrays(), snapshot, MAX_BYTE_COUNT, directory);
        assertThat(Arrays.mismatch(readWords(second.writePages(directory.resolve("pages"), table)), words))
                .isNegative();
    }

    private void writeWord(int index) {
        words[index] = random.nextLong();
        array.setLong(index, words[index]);
    }

    private long[] readWords(PageTable table) {
        try (PagedMemory restoredMemory = new PagedMemory()) {
            PagedArray restored = restoredMemory.createArray();
            new PageTable(Map.of(restored, requireNonNull(table.locations().get(array))))
                    .loadPages(directory.resolve("pages"));
            return LongStream.range(0, WORD_COUNT).map(restored::getLong).toArray();
        }
    }
}
