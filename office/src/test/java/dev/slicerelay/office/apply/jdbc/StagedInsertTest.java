package dev.slicerelay.office.apply.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.protocol.Message;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Inserts into a SQLite table that is much larger than the delivery, in a file that is too large for a journal in memory. */
class StagedInsertTest {
    private static final int DELIVERED_COUNT = 10_000;
    private static final int STORED_COUNT = 4 * DELIVERED_COUNT;

    private TestOffice office;

    @BeforeEach
    void fillOffice(@TempDir Path directory) throws SQLException {
        office = new TestOffice(TestOffice.Engine.SQLITE, directory);
        office.deliverChanges(listInserts(
                0, STORED_COUNT, "+product|0|a|Apple|null", "+product|1|b|Bean|null", "+product|2|c|Corn|null"));
        office.executeSql("CREATE TABLE padding AS SELECT zeroblob(130 * 1024 * 1024)");
        office.setExpectedRowCount(DELIVERED_COUNT);
    }

    @AfterEach
    void checkIntegrity() throws SQLException {
        try (TestOffice closed = office) {
            assertThat(closed.queryRows("PRAGMA integrity_check(price)")).containsExactly("ok");
        }
    }

    @Test
    void fillsIndexesWithoutRebuildingThem() throws SQLException {
        List<String> schemaVersion = office.queryRows("PRAGMA schema_version");
        office.deliverChanges(listInserts(1, DELIVERED_COUNT));
        office.deliverChanges(listInserts(2 * DELIVERED_COUNT + 1, DELIVERED_COUNT, "-price|1"));
        assertThat(office.queryRows("PRAGMA schema_version")).isEqualTo(schemaVersion);
        assertThat(office.queryRows("SELECT * FROM price WHERE id = 5")).containsExactly("5|2|1.25");
        assertPriceCount(STORED_COUNT + 2 * DELIVERED_COUNT - 1);
    }

    @Test
    void overwritesRowThatAlreadyExists() throws SQLException {
        office.deliverChanges("+price|5|0|9.00");
        office.deliverChanges(listInserts(1, DELIVERED_COUNT));
        assertThat(office.queryRows("SELECT * FROM price WHERE id = 5")).containsExactly("5|2|1.25");
        assertPriceCount(STORED_COUNT + DELIVERED_COUNT);
    }

    @Test
    void holdsOrphan() throws SQLException {
        office.deliverChanges(listInserts(1, DELIVERED_COUNT, "+price|-1|7|1.25"));
        assertThat(office.listExceptions()).containsExactly("HELD price|-1");
        assertPriceCount(STORED_COUNT + DELIVERED_COUNT);
    }

    @Test
    void discardsStagedRowsOfInterruptedDelivery() throws SQLException {
        List<Message.Chunk> chunks = office.encodeChanges(listInserts(1, DELIVERED_COUNT));
        assertThatThrownBy(() -> office.deliverChunks(() -> IntStream.rangeClosed(0, chunks.size())
                        .mapToObj(chunks::get)
                        .iterator()))
                .isInstanceOf(IndexOutOfBoundsException.class);
        office.setExpectedRowCount(1);
        office.deliverChanges("+price|1|1|1.25");
        assertPriceCount(STORED_COUNT + 1);
    }

    private void assertPriceCount(int expectedCount) throws SQLException {
        assertThat(office.queryRows("SELECT count(*) FROM price")).containsExactly(Integer.toString(expectedCount));
        assertThat(office.getDatabase().getReport().rowCount()).isEqualTo(expectedCount + 3);
    }

    /** Returns inserts of prices with every second id from {@code firstId} on. */
    private static List<String> listInserts(int firstId, int count, String... otherChanges) {
        return Stream.concat(
                        Stream.of(otherChanges),
                        IntStream.iterate(firstId, id -> id + 2)
                                .limit(count)
                                .mapToObj(id -> "+price|" + id + "|" + id % 3 + "|1.25"))
                .toList();
    }
}
