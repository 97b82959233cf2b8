package dev.slicerelay.office.apply.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.io.FileOperations;
import dev.slicerelay.testkit.PowerLossDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A power loss before any sync, or after any delivery, leaves a whole delivery that is no older than the last acknowledged. */
class PowerLossTest {
    private static final String FILE_NAME = "office.db";

    private final Random random = new Random(1);
    private final Map<Integer, String> rows = new TreeMap<>();
    private final List<List<String>> rowsByHorizon = new ArrayList<>(List.of(List.of()));
    private final List<Image> images = new ArrayList<>();
    private final Path directory;
    private final PowerLossDisk disk;
    private int acknowledgedHorizon;

    private record Image(Path directory, int acknowledgedHorizon) {}

    PowerLossTest(@TempDir Path parent) throws IOException {
        directory = parent.toRealPath().resolve("office");
        disk = new PowerLossDisk(directory, parent.resolve("links"));
    }

    @ParameterizedTest
    @ValueSource(longs = {OfficeDatabases.NO_PAGE_MERGE, 0})
    void keepsEveryAcknowledgedDelivery(long minMergedRowCount) throws Exception {
        FileOperations.setSyncListener(this::recordSync);
        try (SqliteSyncInterceptor _ = new SqliteSyncInterceptor(this::recordSync);
                TestOffice office = new TestOffice(
                        TestOffice.Engine.SQLITE, directory.resolve(FILE_NAME).toString(), minMergedRowCount)) {
            for (int round = 0; round < 30; round++) {
                office.deliverChanges(createChanges());
                assertThat(office.findMergeWarning().filter(text -> !text.contains("not supported on")))
                        .isEmpty();
                acknowledgedHorizon++;
                writeImage();
                if (round % 7 == 6) {
                    office.executeSql("PRAGMA wal_checkpoint");
                } else if (round % 11 == 10) {
                    office.restartOffice();
                }
            }
        } finally {
            FileOperations.setSyncListener(_ -> {});
        }
        for (Image image : images) {
            checkImage(image);
        }
    }

    private List<String> createChanges() {
        List<String> changes = new ArrayList<>();
        for (int id : random.ints(1 + random.nextInt(200), 0, 600).distinct().toArray()) {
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
                disk.writeImage(directory.resolveSibling("image-" + images.size()), random), acknowledgedHorizon));
    }

    private void checkImage(Image image) throws SQLException {
        try (TestOffice office = new TestOffice(
                TestOffice.Engine.SQLITE, image.directory().resolve(FILE_NAME).toString())) {
            int horizon = (int) office.getDatabase().getReport().position().horizon();
            assertThat(horizon).as("%s", image).isBetween(image.acknowledgedHorizon(), image.acknowledgedHorizon() + 1);
            assertThat(office.queryRows("PRAGMA integrity_check")).containsExactly("ok");
            if (horizon > 0) {
                assertThat(office.queryRows("SELECT id, code, name FROM product ORDER BY id"))
                        .isEqualTo(rowsByHorizon.get(horizon));
            }
        }
    }
}
