package dev.slicerelay.sqlitefile.wal;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FrameTableTest {
    @Test
    void agreesWithAMapWhenItSpills(@TempDir Path directory) throws IOException {
        Random random = new Random(1);
        int[] pageNumbers = random.ints(10_000, 1, 3_000_000).toArray();
        Map<Integer, Integer> expected = new HashMap<>();
        try (FrameTable table = new FrameTable(directory)) {
            for (int frame = 1; frame <= 30_000; frame++) {
                int pageNumber = pageNumbers[random.nextInt(pageNumbers.length)];
                assertThat(table.getFrame(pageNumber)).isEqualTo(expected.getOrDefault(pageNumber, 0));
                table.putFrame(pageNumber, frame);
                expected.put(pageNumber, frame);
            }
        }
        assertThat(directory).isEmptyDirectory();
    }
}
