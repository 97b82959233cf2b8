package dev.slicerelay.office.apply.merge;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.io.FileOperations;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.jdbc.ConcurrentWriter;
import dev.slicerelay.office.apply.jdbc.OfficeDatabases;
import dev.slicerelay.office.apply.jdbc.TestOffice;
import dev.slicerelay.office.apply.jdbc.TestSchemas;
import dev.slicerelay.office.apply.strategy.SizeThresholds;
import dev.slicerelay.testkit.PowerLossDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A power loss before any sync, or after any delivery, leaves a whole delivery that is no older than the last acknowledged, and every local commit. */
class PowerLossTest {
    private static final String FILE_NAME = "office.db";
    private static final int PERMANENT_ID = 600;

    private final Random random = new Random(1);
    private final Map<Integer, String> rows = new TreeMap<>();
    private final List<List<String>> rowsByHorizon = new ArrayList<>(List.of(List.of()));
    private final List<Image> images = new ArrayList<>();
    private final Path directory;
    private final PowerLossDisk disk;
    private int acknowledgedHorizon;
    private int acknowledgedSaleCount;
    private boolean isConverting;

    /** How deliveries are written. */
    enum Mode {
        SQL,
        DIRECT,
        BESIDE_LOCAL_WRITES,
        /** The index of codes is large enough to be written past the page cache. */
        UNCACHED_BESIDE_LOCAL_WRITES,
        /** The same without I/O threads. */
        UNCACHED_AND_SATURATED_BESIDE_LOCAL_WRITES,
        /** Each delivery has a kind, products and a label, which are merged as three segments. */
        SEGMENTED_BESIDE_LOCAL_WRITES,
        STAGED_BESIDE_LOCAL_WRITES,
        CONVERTED_BESIDE_LOCAL_WRITES,
        /** Triggers copy the ids of products to a local table, in an overlay. Later deliveries also add tables. */
        TRIGGERED_BESIDE_LOCAL_WRITES,
        TRIGGERED_AND_LOCKED,
        LOCKED;

        boolean isUncached() {
            return name().startsWith("UNCACHED");
        }

        boolean hasLocalWrites() {
            return name().endsWith("BESIDE_LOCAL_WRITES");
        }

        boolean hasTriggers() {
            return name().startsWith("TRIGGERED");
        }
    }

    private record Image(Path directory, int acknowledgedHorizon, int acknowledgedSaleCount) {}

    PowerLossTest(@TempDir Path parent) throws IOException {
        directory = parent.toRealPath().resolve("office");
        disk = new PowerLossDisk(directory, parent.resolve("links"));
    }

    @ParameterizedTest
    @EnumSource
    void keepsEveryAcknowledgedDelivery(Mode mode) throws Exception {
        long minMergedRowCount = mode == Mode.SQL ? OfficeDatabases.NO_PAGE_MERGE : 0;
        try (OtherMerges _ = new OtherMerges(
                        directory.resolveSibling("queues"), mode == Mode.UNCACHED_AND_SATURATED_BESIDE_LOCAL_WRITES);
                SqliteSyncInterceptor _ = new SqliteSyncInterceptor(this::recordSync);
                TestOffice office = new TestOffice(
                        TestOffice.Engine.SQLITE, directory.resolve(FILE_NAME).toString(), minMergedRowCount)) {
            Runnable localWrite = () -> {
                if (mode.hasLocalWrites() && acknowledgedHorizon > 0 && !isConverting && random.nextInt(4) > 0) {
                    writeLocally(office);
                } else if (mode.name().endsWith("LOCKED")) {
                    ConcurrentWriter.tryExecuteSql(office, ConcurrentWriter.CONFLICTING_STATEMENTS);
                }
            };
            FileOperations.setSyncListener(path -> {
                recordSync(path);
                localWrite.run();
            });
            if (mode == Mode.STAGED_BESIDE_LOCAL_WRITES) {
                office.executeSql("CREATE TABLE _litestream_lock (id INTEGER)");
            }
            for (int round = 0;
                    round
                            < (mode.isUncached() || mode.hasTriggers() || mode == Mode.SEGMENTED_BESIDE_LOCAL_WRITES
                                    ? 12
                                    : 30);
                    round++) {
                if (mode.hasTriggers()) {
                    prepareTriggeredRound(office, round);
                }
                if (mode == Mode.SEGMENTED_BESIDE_LOCAL_WRITES) {
                    deliverSegments(office, round, createChanges(mode), localWrite);
                } else {
                    office.deliverChunks(office.encodeChanges(createChanges(mode)), localWrite);
                }
                assertThat(office.findMergeWarning().filter(text -> !text.contains("not supported on")))
                        .isEmpty();
                acknowledgedHorizon++;
                writeImage();
                if (round == 0 && mode.hasLocalWrites()) {
                    office.executeSql("CREATE TABLE sale (receipt)", "ALTER TABLE product ADD sale_count");
                } else if (round == 3 && mode == Mode.CONVERTED_BESIDE_LOCAL_WRITES) {
                    convertProducts(office);
                } else if (round % 7 == 6) {
                    office.executeSql("PRAGMA wal_checkpoint");
                } else if (round % 11 == 10) {
                    office.restartOffice();
                }
            }
        } finally {
            FileOperations.setSyncListener(_ -> {});
        }
        for (Image image : images) {
            checkImage(image, mode);
        }
    }

    private void deliverSegments(TestOffice office, int round, List<String> changes, Runnable localWrite) {
        changes.add("+kind|" + round + "|tools|null");
        changes.add("+label|" + round + "|permanent");
        SimulatedArrival arrival = new SimulatedArrival(office.encodeChanges(changes), () -> {
            if (round > 0) {
                localWrite.run();
                writeImage();
            }
        });
        office.deliverChunks(arrival, localWrite);
        if (round > 0 && office.findMergeWarning().isEmpty()) {
            assertThat(arrival.countCommittedSegments()).isGreaterThan(1);
        }
    }

    private static void prepareTriggeredRound(TestOffice office, int round) throws SQLException {
        if (round == 1) {
            office.executeSql(
                    "BEGIN",
                    "CREATE TABLE product_copy AS SELECT id, name FROM product",
                    "CREATE TRIGGER added AFTER INSERT ON product BEGIN INSERT INTO product_copy VALUES (new.id, new.name); END",
                    "CREATE TRIGGER removed AFTER DELETE ON product BEGIN DELETE FROM product_copy WHERE id = old.id; END",
                    "COMMIT");
        } else if (round % 5 == 4) {
            Schema schema = requireNonNull(office.getDatabase().getSchema());
            List<Table> tables = new ArrayList<>(schema.tables());
            tables.addAll(TestSchemas.parseSchema("added" + round + "#" + (100 + round) + ": id bigint")
                    .tables());
            office.setSchema(new Schema(schema.catalogId(), tables, schema.foreignKeys()));
        }
    }

    /** Rewrites the table in arrival order, which a local write to it would postpone. */
    private void convertProducts(TestOffice office) throws SQLException {
        isConverting = true;
        office.restartOffice(new SizeThresholds(0, 0));
        office.getDatabase().storeFreshness(Instant.now());
        isConverting = false;
        if (OS.LINUX.isCurrentOs() && "amd64".equals(System.getProperty("os.arch"))) {
            assertThat(office.queryRows("SELECT type FROM pragma_table_info('product') WHERE pk"))
                    .containsExactly("BIGINT");
        }
    }

    /** Commits a sale, frees the pages of the previous one, and counts it in the product that no delivery deletes. */
    private void writeLocally(TestOffice office) {
        List<String> statements = List.of(
                "BEGIN IMMEDIATE",
                "UPDATE sale SET receipt = NULL WHERE receipt NOT NULL",
                "INSERT INTO sale VALUES (zeroblob(" + random.nextInt(40_000) + "))",
                "UPDATE product SET sale_count = " + (acknowledgedSaleCount + 1) + " WHERE id = " + PERMANENT_ID,
                "COMMIT");
        if (ConcurrentWriter.tryExecuteSql(office, statements)) {
            acknowledgedSaleCount++;
        }
    }

    private List<String> createChanges(Mode mode) {
        List<String> changes = new ArrayList<>();
        if (rows.isEmpty()) {
            rows.put(PERMANENT_ID, PERMANENT_ID + "|permanent|saw");
            changes.add("+product|" + rows.get(PERMANENT_ID) + "|null");
            for (int id = PERMANENT_ID + 1; mode.isUncached() && id < 8 * PERMANENT_ID; id++) {
                // These codes sort between those of the changing rows, whose changes then rewrite the whole index.
                rows.put(id, id + "|code" + id % PERMANENT_ID + "-".repeat(150) + id + "|filler");
                changes.add("+product|" + rows.get(id) + "|null");
            }
        }
        for (int id :
                random.ints(1 + random.nextInt(200), 0, PERMANENT_ID).distinct().toArray()) {
            String row =
                    id + "|code" + id + "|" + Long.toString(random.nextLong()).repeat(1 + random.nextInt(8));
            if (rows.put(id, row) == null) {
                changes.add("+product|" + row + "|null");
            } else if (random.nextBoolean()) {
                changes.add("~product|" + row + "|null");
            } else {
                rows.remove(id);
                changes.add("-product|" + id);
            }
        }
        rowsByHorizon.add(List.copyOf(rows.values()));
        return changes;
    }

    private void recordSync(Path path) {
        writeImage();
        disk.recordSync(path);
        // The VFS syncs the directory itself, inside the first sync of a WAL or journal.
        disk.recordSync(directory);
    }

    private void writeImage() {
        images.add(new Image(
                disk.writeImage(directory.resolveSibling("image-" + images.size()), random),
                acknowledgedHorizon,
                acknowledgedSaleCount));
    }

    private void checkImage(Image image, Mode mode) throws SQLException {
        try (TestOffice office = new TestOffice(
                TestOffice.Engine.SQLITE, image.directory().resolve(FILE_NAME).toString())) {
            int horizon = (int) office.getDatabase().getReport().position().horizon();
            assertThat(horizon).as("%s", image).isBetween(image.acknowledgedHorizon(), image.acknowledgedHorizon() + 1);
            assertThat(office.queryRows("PRAGMA integrity_check")).containsExactly("ok");
            if (horizon > 0) {
                assertThat(office.queryRows("SELECT id, code, name FROM product ORDER BY id"))
                        .isEqualTo(rowsByHorizon.get(horizon));
            }
            if (horizon > 0 && mode == Mode.SEGMENTED_BESIDE_LOCAL_WRITES) {
                assertThat(office.queryRows("SELECT id FROM kind")).hasSize(horizon);
                assertThat(office.queryRows("SELECT id FROM label")).hasSize(horizon);
            }
            if (!office.queryRows("PRAGMA table_info(product_copy)").isEmpty()) {
                assertThat(office.queryRows("SELECT id FROM product_copy ORDER BY id"))
                        .isEqualTo(office.queryRows("SELECT id FROM product ORDER BY id"));
                assertThat(office.queryRows("SELECT 1 FROM sqlite_schema WHERE type = 'table' AND name GLOB 'added*'"))
                        .hasSize(horizon / 5);
            }
            if (image.acknowledgedSaleCount() > 0) {
                int saleCount = office.queryRows("SELECT 1 FROM sale").size();
                assertThat(saleCount).isBetween(image.acknowledgedSaleCount(), image.acknowledgedSaleCount() + 1);
                assertThat(office.queryRows("SELECT sale_count FROM product WHERE id = " + PERMANENT_ID))
                        .containsExactly(String.valueOf(saleCount));
            }
        }
    }
}
