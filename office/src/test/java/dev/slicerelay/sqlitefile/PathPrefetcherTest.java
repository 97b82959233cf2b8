package dev.slicerelay.sqlitefile;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PathPrefetcherTest {
    private static final int PAGE_SIZE = 512;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            INTEGER PRIMARY KEY, name)               | false
            BIGINT PRIMARY KEY, name)                | false
            BIGINT PRIMARY KEY, name) WITHOUT ROWID  | false
            INTEGER PRIMARY KEY, name)               | true
            BIGINT PRIMARY KEY, name)                | true
            BIGINT PRIMARY KEY, name) WITHOUT ROWID  | true
            """)
    void requestsThePagesThatSqliteNeedsInFewRounds(String definition, boolean searchesIndex, @TempDir Path directory)
            throws Exception {
        TestDatabase database = new TestDatabase(directory.resolve("test.db"), PAGE_SIZE);
        database.executeSql("CREATE TABLE item (id " + definition);
        database.insertSeries("item", 50_000, "2 * (n * 7919 % 50021), 'name ' || n");
        database.executeSql("CREATE INDEX item_name ON item (name)");
        Map<Long, Object> names = new HashMap<>();
        database.queryRows("SELECT id, name FROM item").forEach(row -> names.put((Long) row.get(0), row.get(1)));
        List<PathPrefetcher.Index> indexes = searchesIndex
                ? List.of(new PathPrefetcher.Index(
                        database.findRootPage("item_name"),
                        TestRecords.createBinaryOrder(2).createPrefixOrder(1),
                        1))
                : List.of();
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
            prefetcher.addKeys(batch, keyRoot, new PathPrefetcher.Continuation(hasIndex ? tableRoot : 0, indexes));
            prefetcher.readPaths();
        }

        assertThat(readCountsAtRequests).hasSizeBetween(3, searchesIndex ? 14 : 8);
        assertThat(requestedPages.cardinality()).isLessThan((searchesIndex ? 5 : 3) * keys.length);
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
        long readableEntryCount = Arrays.stream(keys)
                .filter(key -> names.containsKey(key)
                        && isReadable(database, "SELECT 1 FROM item WHERE name = '" + names.get(key) + "' LIMIT 1"))
                .count();
        // Half of the keys are stored.
        assertThat(readableEntryCount).isBetween(searchesIndex ? 40L : 0L, searchesIndex ? 50L : 0L);
    }

    private static boolean isReadable(TestDatabase database, long key) {
        return isReadable(database, "SELECT name FROM item WHERE id = " + key);
    }

    private static boolean isReadable(TestDatabase database, String query) {
        try {
            database.queryRows(query);
            return true;
        } catch (SQLException e) {
            assertThat(e.getMessage()).contains("malformed");
            return false;
        }
    }
}
