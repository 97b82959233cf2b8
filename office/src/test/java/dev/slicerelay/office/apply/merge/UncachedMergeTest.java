package dev.slicerelay.office.apply.merge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.office.apply.jdbc.ConcurrentWriter;
import dev.slicerelay.office.apply.jdbc.OfficeDatabases;
import dev.slicerelay.office.apply.jdbc.TestOffice;
import dev.slicerelay.office.apply.strategy.SizeThresholds;
import dev.slicerelay.protocol.Message;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A differential test whose indexes are large enough to be read and written past the page cache. */
@EnabledOnOs(value = OS.LINUX, architectures = "amd64")
class UncachedMergeTest {
    private static final int ID_COUNT = 80_000;

    /** Applications allocate the pages that the merge has written, and change the rows that it rewrites. */
    private static final List<String> LOCAL_WRITES = List.of(
            "INSERT INTO sale VALUES (zeroblob(700000))",
            "UPDATE product SET shelf = ifnull(shelf, 0) + 1 WHERE id % 9973 = 0");

    private final Random random = new Random(1);
    private final BitSet storedIds = new BitSet();

    @ParameterizedTest
    @CsvSource({
        "1024, false, true, false",
        "1024, true, true, true",
        "4096, true, true, false",
        "65536, true, false, false"
    })
    void mergeStoresWhatSqlStores(
            int pageSize, boolean hasLocalWrites, boolean isEvicted, boolean areCoresSaturated, @TempDir Path directory)
            throws Exception {
        try (OtherMerges _ = new OtherMerges(directory.resolve("queues"), areCoresSaturated);
                TestOffice merged = openOffice(directory.resolve("merged.db"), pageSize, 0);
                TestOffice reference =
                        openOffice(directory.resolve("sql.db"), pageSize, OfficeDatabases.NO_PAGE_MERGE)) {
            for (int delivery = 0; delivery < 4; delivery++) {
                List<Message.Chunk> chunks = merged.encodeChanges(drawChanges(delivery == 0 ? 80 : 10));
                // This puts the old content of the free pages into the page cache, where it must not survive the merge.
                runProgram("cksum", merged.getTarget());
                if (isEvicted && delivery != 2) {
                    runProgram("dd", "if=" + merged.getTarget(), "iflag=nocache", "count=0");
                }
                ConcurrentWriter writer = ConcurrentWriter.deliverChunks(
                        merged, chunks, Collections.nCopies(hasLocalWrites && delivery > 0 ? 3 : 0, LOCAL_WRITES));
                reference.executeSql(writer.listExecutedStatements().toArray(String[]::new));
                reference.deliverChunks(chunks);

                assertThat(merged.findMergeWarning()).isEmpty();
                assertThat(writer.getAttemptCount()).isOne();
                assertThat(merged.queryRows("PRAGMA integrity_check")).containsExactly("ok");
                for (String query : List.of(
                        "SELECT * FROM product ORDER BY id",
                        "SELECT * FROM price ORDER BY id",
                        "SELECT count(*) FROM sale")) {
                    assertThat(merged.queryRows(query).equals(reference.queryRows(query)))
                            .as("%s after delivery %d", query, delivery)
                            .isTrue();
                }
                if (delivery == 0) {
                    merged.executeSql("ALTER TABLE product ADD shelf");
                    reference.executeSql("ALTER TABLE product ADD shelf");
                }
            }
        }
    }

    private static TestOffice openOffice(Path file, int pageSize, long minMergedRowCount) throws SQLException {
        try (Connection connection = DriverManager.getConnection("jdbc:sqlite:" + file);
                Statement statement = connection.createStatement()) {
            statement.execute("PRAGMA page_size = " + pageSize);
            statement.execute("CREATE TABLE sale (receipt)");
        }
        return new TestOffice(TestOffice.Engine.SQLITE, file.toString(), new SizeThresholds(minMergedRowCount, 0));
    }

    /** Inserts or deletes {@code percent} of the products, each with its price. The keys have every size of an integer up to 4 bytes. */
    private List<String> drawChanges(int percent) {
        List<String> changes = new ArrayList<>();
        for (int index = 0; index < ID_COUNT; index++) {
            if (random.nextInt(100) >= percent) {
                continue;
            }
            long id = index < ID_COUNT / 8 ? index - 300 : 257L * index;
            int priceId = (int) (7919L * index % ID_COUNT);
            storedIds.flip(index);
            changes.add(storedIds.get(index) ? "+product|" + id + "|code" + priceId + "|name|null" : "-product|" + id);
            changes.add(storedIds.get(index) ? "+price|" + priceId + "|" + id + "|1.50" : "-price|" + priceId);
        }
        return changes;
    }

    /** Closing a file of the database in this process would release the process's locks on it. */
    private static void runProgram(String... command) throws Exception {
        assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
    }
}
