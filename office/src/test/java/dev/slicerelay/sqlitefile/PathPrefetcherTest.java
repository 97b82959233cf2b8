package dev.slicerelay.sqlitefile;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PathPrefetcherTest {
    private static final int PAGE_SIZE = 512;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INTEGER PRIMARY KEY, name)",
                "BIGINT PRIMARY KEY, name)",
                "BIGINT PRIMARY KEY, name) WITHOUT ROWID"
            })
    void requestsThePagesThatSqliteNeedsInFewRounds(String definition, @TempDir Path directory) throws Exception {
        TestDatabase database = new TestDatabase(directory.resolve("test.db"), PAGE_SIZE);
        database.executeSql("CREATE TABLE item (id " + definition);
        database.insertSeries("item", 50_000, "2 * (n * 7919 % 50021), 'name ' || n");
        long[] keys = LongStream.range(0, 100).map(number -> number * 997).toArray();
        boolean hasIndex = definition.equals("BIGINT PRIMARY KEY, name)");
        int tableRoot = database.findRootPage("item");
        int keyRoot = hasIndex ? database.findRootPage("sqlite_autoindex_item_1") : tableRoot;
        RecordBatch batch = new RecordBatch();
        if (definition.startsWith("INTEGER")) {
            batch.encodeRowids(keys, 0, keys.length, false);
        } else {
            batch.startBatch(1, keys.length, new byte[0]);
            batch.setIntegers(0, keys, 0);
            batch.encodeEntries(TestRecords.createBinaryOrder(1), false);
        }
        BitSet requestedPages = new BitSet();
        Set<Integer> readCountsAtRequests = new HashSet<>();

        try (FileTransaction source = new FileTransaction(database.file(), PAGE_SIZE)) {
            PathPrefetcher prefetcher = new PathPrefetcher(source, page -> {
                requestedPages.set(page);
                readCountsAtRequests.add(source.readCount);
            });
            prefetcher.addKeys(batch, keyRoot, hasIndex ? tableRoot : 0);
            prefetcher.readPaths();
        }

        assertThat(readCountsAtRequests).hasSizeBetween(3, 8);
        assertThat(requestedPages.cardinality()).isLessThan(3 * keys.length);
        byte[] content = Files.readAllBytes(database.file());
        for (int page = 2; page <= content.length / PAGE_SIZE; page++) {
            if (!requestedPages.get(page)) {
                Arrays.fill(content, (page - 1) * PAGE_SIZE, page * PAGE_SIZE, (byte) 0);
            }
        }
        Files.write(database.file(), content);
        // For an entry at the edge of a leaf of a separate index, SQLite also reads a neighbouring leaf.
        assertThat(Arrays.stream(keys).filter(key -> !isReadable(database, key)))
                .hasSizeLessThan(hasIndex ? 10 : 1);
        assertThat(Arrays.stream(keys).filter(key -> !isReadable(database, key + 500)))
                .hasSizeGreaterThan(90);
    }

    private static boolean isReadable(TestDatabase database, long key) {
        try {
            database.queryRows("SELECT name FROM item WHERE id = " + key);
            return true;
        } catch (SQLException e) {
            assertThat(e.getMessage()).contains("malformed");
            return false;
        }
    }
}
