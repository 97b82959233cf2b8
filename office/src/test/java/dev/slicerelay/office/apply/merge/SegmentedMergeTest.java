package dev.slicerelay.office.apply.merge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.office.apply.jdbc.ConcurrentWriter;
import dev.slicerelay.office.apply.jdbc.TestOffice;
import dev.slicerelay.office.apply.strategy.SizeThresholds;
import dev.slicerelay.protocol.Message.Chunk;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** A merge writes the tables that are complete while later chunks arrive. */
@EnabledOnOs(value = OS.LINUX, architectures = "amd64")
class SegmentedMergeTest {
    private static final List<String> NEW_ROWS =
            List.of("+kind|2|toys|null", "+product|2|b|ball|2", "+price|2|2|5.00", "+label|2|b");

    private final TestOffice office;

    SegmentedMergeTest(@TempDir Path directory) throws SQLException {
        office = new TestOffice(
                TestOffice.Engine.SQLITE, directory.resolve("office.db").toString(), new SizeThresholds(0, 0));
        office.deliverChanges(List.of("+kind|1|tools|null", "+product|1|a|axe|1"));
        office.executeSql("CREATE TABLE sale (product_id INTEGER REFERENCES product (id))");
    }

    @AfterEach
    void checkAndClose() throws SQLException {
        try (office) {
            assertThat(office.queryRows("PRAGMA integrity_check")).containsExactly("ok");
            assertThat(office.queryRows("PRAGMA foreign_key_check")).isEmpty();
        }
    }

    private SimulatedArrival deliverChanges(List<String> changes, Runnable onChunk) {
        SimulatedArrival arrival = new SimulatedArrival(office.encodeChanges(changes), onChunk);
        office.deliverChunks(arrival);
        return arrival;
    }

    @Test
    void applicationWritesWhileChunksArriveAndSeesNoSegmentBeforeTheCommit() throws SQLException {
        SimulatedArrival arrival = deliverChanges(
                NEW_ROWS,
                () -> assertThat(ConcurrentWriter.tryExecuteSql(
                                office, List.of("INSERT INTO sale SELECT id FROM product")))
                        .isTrue());

        assertThat(arrival.countCommittedSegments()).isEqualTo(4);
        assertThat(office.queryRows("SELECT * FROM sale")).containsExactly("1", "1", "1", "1");
        assertThat(office.getDatabase().getReport().rowCount()).isEqualTo(6);
    }

    @Test
    void lastSegmentDeletesFromTablesOfEarlierOnes() throws SQLException {
        SimulatedArrival arrival = deliverChanges(
                List.of("+kind|2|toys|null", "+product|2|b|ball|2", "+price|2|2|5.00", "-product|1", "-kind|1"),
                () -> {});

        assertThat(arrival.countCommittedSegments()).isEqualTo(3);
        assertThat(office.queryRows("SELECT id, kind_id FROM product")).containsExactly("2|2");
    }

    @Test
    void cancellationBetweenSegmentsChangesNothing() throws SQLException {
        AtomicInteger chunkCount = new AtomicInteger();
        assertThatThrownBy(() -> deliverChanges(NEW_ROWS, () -> {
                    if (chunkCount.incrementAndGet() == 4) {
                        throw new CancellationException();
                    }
                }))
                .isInstanceOf(CancellationException.class);

        assertThat(office.queryRows("SELECT id FROM product")).containsExactly("1");
        assertThat(office.queryRows("PRAGMA wal_checkpoint(TRUNCATE)")).containsExactly("0|0|0");
        assertThat(deliverChanges(NEW_ROWS, () -> {}).countCommittedSegments()).isEqualTo(4);
    }

    @Test
    void uniqueValueThatALaterDeleteReleasesIsNotRefused() throws SQLException {
        SimulatedArrival arrival =
                deliverChanges(List.of("+product|2|a|adze|1", "+price|2|2|5.00", "-product|1"), () -> {});

        assertThat(arrival.countCommittedSegments()).isZero();
        assertThat(office.queryRows("SELECT id FROM product")).containsExactly("2");
        assertThat(office.getDatabase().getReport().countExceptions()).isZero();
    }

    @Test
    void cycleOfForeignKeysIsMergedAsOneSegmentFromThenOn() {
        assertThat(deliverChanges(List.of("+store|1|north|1", "+staff|1|Ann|1"), () -> {})
                        .countCommittedSegments())
                .isZero();
        assertThat(deliverChanges(List.of("+store|2|south|2", "+staff|2|Bo|2"), () -> {})
                        .countCommittedSegments())
                .isOne();
        assertThat(office.findMergeWarning()).isEmpty();
        assertThat(office.getDatabase().getReport().rowCount()).isEqualTo(6);
    }

    @Test
    void parentOfAnEarlierSegmentsChildIsRetainedWithoutAnIndex() throws SQLException {
        office.deliverChanges(List.of("+product|3|c|cup|1"));
        for (String index : office.queryRows("SELECT name FROM pragma_index_list('price') WHERE origin = 'c'")) {
            office.executeSql("DROP INDEX \"" + index + "\"");
        }

        deliverChanges(List.of("+price|2|3|5.00", "+label|1|a", "-product|3"), () -> {});

        assertThat(office.queryRows("SELECT id FROM product ORDER BY id")).containsExactly("1", "3");
    }

    @Test
    void localChildThatArrivesBetweenSegmentsRetainsItsParent() throws SQLException {
        AtomicInteger chunkCount = new AtomicInteger();
        deliverChanges(List.of("+kind|2|toys|null", "+product|2|b|ball|2", "-product|1"), () -> {
            if (chunkCount.incrementAndGet() == 3) {
                ConcurrentWriter.tryExecuteSql(office, List.of("INSERT INTO sale VALUES (1)"));
            }
        });

        assertThat(office.queryRows("SELECT id FROM product ORDER BY id")).containsExactly("1", "2");
        assertThat(office.getDatabase().getReport().retainedCount()).isOne();
        office.restartOffice();
        assertThat(deliverChanges(List.of("+kind|3|pots|null", "+product|3|c|cup|3"), () -> {})
                        .countCommittedSegments())
                .isOne();
    }

    @Test
    void sqlTransactionWaitsForPermission() {
        office.restartOffice(SizeThresholds.DEFAULT);
        List<Chunk> chunks = office.encodeChanges(NEW_ROWS);
        SimulatedArrival arrival = new SimulatedArrival(chunks, () -> {});

        office.deliverChunks(
                arrival, () -> assertThat(arrival.isWriteLockPermitted()).isTrue());

        assertThat(office.getDatabase().getReport().rowCount()).isEqualTo(6);
    }
}
