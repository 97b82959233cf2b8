package dev.slicerelay.office.apply.merge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.office.apply.jdbc.TestOffice;
import dev.slicerelay.office.apply.jdbc.TestSchemas;
import dev.slicerelay.protocol.Message;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Mixes chunks in key order, which a merge reads from the spool, with unordered ones, which it sorts. */
@EnabledOnOs(value = OS.LINUX, architectures = "amd64")
class OrderedChunkMergeTest {
    /** All keys have equally many digits, so their text order is their numeric order. */
    private static final int MIN_KEY = 100_000;

    private static final int KIND_COUNT = 300;

    private final Random random = new Random(1);
    private final Map<Integer, String> expectedRows = new TreeMap<>();

    @ParameterizedTest
    @CsvSource({"bigint, 1100", "text, 1100", "bigint, 3", "text, 3"})
    void lastChangeOfEachKeyWins(String keyType, int chunkRowCount, @TempDir Path directory) throws SQLException {
        try (TestOffice office = new TestOffice(
                TestOffice.Engine.SQLITE, directory.resolve("office.db").toString(), 0)) {
            office.setSchema(TestSchemas.parseSchema(
                    "kind: id " + keyType, "item: id " + keyType + "; kind_id " + keyType + " > kind.id; name text"));
            List<Message.Chunk> chunks =
                    new ArrayList<>(office.encodeChanges(IntStream.range(MIN_KEY, MIN_KEY + KIND_COUNT)
                            .mapToObj(key -> "+kind|" + key)
                            .toList()));
            for (int runCount : new int[] {1, 2, 12, 1, 5}) {
                for (int run = 0; run < runCount; run++) {
                    List<String> changes = generateRun(runCount == 1 ? '+' : "++~-".charAt(random.nextInt(4)));
                    for (int start = 0; start < changes.size(); start += chunkRowCount) {
                        chunks.addAll(office.encodeChanges(
                                changes.subList(start, Math.min(changes.size(), start + chunkRowCount))));
                    }
                }

                office.deliverChunks(chunks);

                assertThat(office.findMergeWarning()).isEmpty();
                assertThat(office.queryRows(
                                "SELECT id || '|' || ifnull(kind_id, 'null') || '|' || name FROM item ORDER BY id"))
                        .isEqualTo(List.copyOf(expectedRows.values()));
                assertThat(office.queryRows("PRAGMA integrity_check")).containsExactly("ok");
                chunks.clear();
            }
        }
    }

    /** Returns changes with distinct keys that ascend, except perhaps for one exchanged pair. */
    private List<String> generateRun(char operation) {
        List<String> changes = new ArrayList<>();
        int key = MIN_KEY + random.nextInt(3000);
        for (int remaining = random.nextInt(800, 4000); remaining > 0; remaining--) {
            key += 1 + random.nextInt(3);
            if (operation == '-') {
                expectedRows.remove(key);
                changes.add("-item|" + key);
            } else {
                String kind = random.nextInt(9) == 0 ? "null" : Integer.toString(MIN_KEY + random.nextInt(KIND_COUNT));
                expectedRows.put(key, key + "|" + kind + "|" + random.nextLong());
                changes.add(operation + "item|" + expectedRows.get(key));
            }
        }
        if (random.nextInt(3) == 0) {
            Collections.swap(changes, random.nextInt(changes.size()), random.nextInt(changes.size()));
        }
        return changes;
    }
}
