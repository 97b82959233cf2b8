package dev.slicerelay.office.apply.merge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.office.apply.jdbc.ConcurrentWriter;
import dev.slicerelay.office.apply.jdbc.OfficeDatabases;
import dev.slicerelay.office.apply.jdbc.TestOffice;
import dev.slicerelay.office.apply.sqlite.session.SqliteSessions;
import dev.slicerelay.office.apply.strategy.SizeThresholds;
import dev.slicerelay.protocol.Message;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Applies the same random deliveries and local statements to an office that merges pages and to one that uses SQL. */
@EnabledOnOs(value = OS.LINUX, architectures = "amd64")
class PageMergeDifferentialTest {
    private static final int DELIVERY_COUNT = 10;
    private static final Instant FRESHNESS = Instant.parse("2027-01-01T00:00:00Z");

    /** Omits what a conversion to arrival order changes: the type of a key, its index, WITHOUT ROWID and white space. */
    private static final String SELECT_UNORDERED_SCHEMA = """
            SELECT type, name, tbl_name,
                replace(replace(replace(replace(sql, char(10), ''), ' ', ''), 'WITHOUTROWID', ''), 'BIGINT', 'INTEGER')
            FROM sqlite_schema WHERE name NOT GLOB 'sqlite_autoindex_t[0-9]*_1'""";

    static IntStream listSeeds() {
        return IntStream.range(
                Integer.getInteger("slicerelay.firstMergeSeed", 0), Integer.getInteger("slicerelay.mergeSeeds", 16));
    }

    static IntStream listFewerSeeds() {
        return listSeeds().limit(listSeeds().count() / 2);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void mergeStoresWhatSqlStores(int seed, @TempDir Path directory) throws SQLException {
        compareOffices(seed, directory, Mode.DIRECT);
    }

    /** The reference runs the concurrent statements before the delivery. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void mergeBesideLocalWritesStoresWhatSqlStoresAfterThem(int seed, @TempDir Path directory) throws SQLException {
        compareOffices(seed, directory, Mode.CONCURRENT);
    }

    /** In this sequence, a delivery adds a table and its foreign keys while an update is retained. */
    @Test
    void additiveMigrationBesideARetainedUpdateStoresWhatSqlStores(@TempDir Path directory) throws SQLException {
        compareOffices(27, directory, Mode.CONCURRENT);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void mergeInSegmentsStoresWhatSqlStores(int seed, @TempDir Path directory) throws SQLException {
        compareOffices(seed, directory, Mode.SEGMENTED);
    }

    @ParameterizedTest
    @MethodSource("listFewerSeeds")
    void mergeThroughTheWalStoresWhatSqlStores(int seed, @TempDir Path directory) throws SQLException {
        compareOffices(seed, directory, Mode.STAGED);
    }

    @ParameterizedTest
    @MethodSource("listFewerSeeds")
    void mergeUnderTheWriteLockStoresWhatSqlStores(int seed, @TempDir Path directory) throws SQLException {
        compareOffices(seed, directory, Mode.LOCKED);
    }

    private enum Mode {
        DIRECT,
        CONCURRENT,
        SEGMENTED,
        STAGED,
        LOCKED;

        List<String> drawBatch(RandomLocalAdditions additions) {
            return switch (this) {
                case DIRECT -> List.of();
                case CONCURRENT, SEGMENTED, STAGED -> additions.drawConcurrentStatements();
                case LOCKED -> ConcurrentWriter.CONFLICTING_STATEMENTS;
            };
        }
    }

    private static void compareOffices(int seed, Path directory, Mode mode) throws SQLException {
        RandomGenerator random = new SplittableRandom(seed);
        RandomSlice slice = new RandomSlice(random);
        RandomLocalAdditions additions = new RandomLocalAdditions(random, slice);
        List<String> initialStatements = additions.listInitialStatements();
        if (mode == Mode.STAGED) {
            initialStatements.add("CREATE TABLE _litestream_lock (id INTEGER)");
        }
        long minArrivalOrderRowCount = seed % 4 < 2 ? Long.MAX_VALUE : 0;
        try (TestOffice merged = openOffice(
                        directory.resolve("merged.db"),
                        initialStatements,
                        new SizeThresholds(0, minArrivalOrderRowCount));
                TestOffice reference = openOffice(
                        directory.resolve("sql.db"),
                        initialStatements,
                        new SizeThresholds(OfficeDatabases.NO_PAGE_MERGE, minArrivalOrderRowCount))) {
            boolean isRestricted = false;
            boolean isConverted = false;
            for (int delivery = 0; delivery < DELIVERY_COUNT; delivery++) {
                while (seed % 3 == 0 && delivery > 0 && random.nextInt(3) == 0) {
                    slice.extendSchema();
                }
                merged.setSchema(slice.getSchema());
                reference.setSchema(slice.getSchema());
                List<Message.Chunk> chunks = new ArrayList<>();
                do {
                    chunks.addAll(merged.encodeChanges(slice.changeRows(random.nextBoolean() ? 400 : 8)));
                } while (!isRestricted && random.nextInt(4) == 0);
                List<List<String>> batches = new ArrayList<>();
                while (batches.size() < 4) {
                    batches.add(mode.drawBatch(additions));
                }
                ConcurrentWriter writer = ConcurrentWriter.deliverChunks(
                        merged, mode == Mode.SEGMENTED ? new SimulatedArrival(chunks, () -> {}) : chunks, batches);
                reference.executeSql(writer.listExecutedStatements().toArray(String[]::new));
                reference.deliverChunks(chunks);

                if (!isRestricted) {
                    assertMerged(merged, writer, mode, delivery);
                }
                assertThat(merged.findMergeWarning().orElse(""))
                        .as("delivery %d", delivery)
                        .doesNotStartWith("The last");
                assertSameContent(merged, reference, delivery, isConverted);

                isRestricted |= runLocalStatements(additions, random, seed % 2 == 1, merged, reference);
                if (seed % 8 < 2 && delivery == DELIVERY_COUNT / 2) {
                    isConverted = true;
                    convertTables(merged, reference);
                    assertSameContent(merged, reference, delivery, isConverted);
                }
                if (random.nextInt(10) == 0) {
                    merged.restartOffice();
                    reference.restartOffice();
                }
            }
        }
    }

    /** Returns whether SQL may have a part in later deliveries. */
    private static boolean runLocalStatements(
            RandomLocalAdditions additions, RandomGenerator random, boolean mayRestrict, TestOffice... offices)
            throws SQLException {
        List<String> statements = additions.takeCleanupStatements();
        for (int remaining = random.nextInt(8); remaining > 0; remaining--) {
            statements.addAll(additions.drawCompatibleStatements());
        }
        int compatibleCount = statements.size();
        while (mayRestrict && random.nextInt(5) < 2) {
            statements.addAll(additions.drawRestrictingStatements());
        }
        for (TestOffice office : offices) {
            office.executeSql(statements.toArray(String[]::new));
        }
        return statements.size() > compatibleCount;
    }

    private static void assertMerged(TestOffice merged, ConcurrentWriter writer, Mode mode, int delivery) {
        assertThat(merged.findMergeWarning()).as("delivery %d", delivery).isEmpty();
        assertThat(writer.getAttemptCount()).as("delivery %d", delivery).isEqualTo(mode == Mode.LOCKED ? 3 : 1);
    }

    /** Gives only the tables of {@code merged} arrival order. */
    private static void convertTables(TestOffice merged, TestOffice reference) {
        merged.restartOffice(new SizeThresholds(0, 0));
        merged.getDatabase().storeFreshness(FRESHNESS);
        reference.getDatabase().storeFreshness(FRESHNESS);
    }

    private static TestOffice openOffice(Path file, List<String> initialStatements, SizeThresholds thresholds)
            throws SQLException {
        SqliteSessions.openSession(file.toString(), initialStatements.toArray(String[]::new))
                .close();
        return new TestOffice(TestOffice.Engine.SQLITE, file.toString(), thresholds);
    }

    /** The id of an exception, and its hint for retries, depend on which other changes SQL has applied with it. */
    private static void assertSameContent(TestOffice merged, TestOffice reference, int delivery, boolean isConverted)
            throws SQLException {
        List<String> queries = new ArrayList<>(reference.queryRows("""
                SELECT 'SELECT ' || group_concat(format('quote(%s), hex(%s)', c.name, c.name)) || ' FROM ' || t.name
                FROM sqlite_schema t, pragma_table_info(t.name) c
                WHERE t.type = 'table' AND NOT (t.name = '_slicerelay_exception' AND c.name IN ('id', 'definite'))
                    AND t.name NOT GLOB '*_search_*'
                GROUP BY t.name"""));
        queries.add(isConverted ? SELECT_UNORDERED_SCHEMA : "SELECT type, name, tbl_name, sql FROM sqlite_schema");
        for (String query : queries) {
            List<String> actual = merged.queryRows(query);
            List<String> expected = reference.queryRows(query);
            Collections.sort(actual);
            Collections.sort(expected);
            for (int index = 0; index < Math.min(actual.size(), expected.size()); index++) {
                assertThat(actual.get(index))
                        .as("delivery %d: %s", delivery, query)
                        .isEqualTo(expected.get(index));
            }
            assertThat(actual.size()).as("delivery %d: %s", delivery, query).isEqualTo(expected.size());
        }
        // This check of a full-text index uses the structure that the connection has last read, so it follows the
        // queries.
        assertThat(merged.queryRows("PRAGMA integrity_check"))
                .as("delivery %d", delivery)
                .containsExactly("ok");
        assertThat(merged.getDatabase().getReport().rowCount())
                .isEqualTo(reference.getDatabase().getReport().rowCount());
        assertThat(reference.getDatabase().getReport().warnings())
                .isSubsetOf(merged.getDatabase().getReport().warnings());
    }
}
