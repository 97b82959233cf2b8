package dev.slicerelay.system.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.ShopSchema;
import dev.slicerelay.testkit.CommandResult;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.FaultWarnings;
import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.NodeProcess;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.RelayProcess;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A failed disk never causes a wrong row, and its node recovers by itself. */
class DiskFailureTest {
    private static final int FILE_SIZE_LIMIT = 32_768;

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final LocalCluster cluster = fixture.getCluster();
    private RelayProcess relay;
    private OfficeProcess office;

    @BeforeEach
    void startCluster() {
        fixture.allowWarning(FaultWarnings.LOST_RELAY);
        ShopSchema.install(fixture);
        relay = cluster.startRelay("--journal-retention", "8s");
        office = fixture.startObservedOffice("1", DatabaseKind.SQLITE);
        fixture.awaitExactSlices();
    }

    @Test
    void onlyRelayRecoversFromEachKindOfDamage() {
        Path disk = relay.getDataDirectory();
        Path backup = disk.resolveSibling("backup");
        SplittableRandom random = new SplittableRandom(1);
        // Unlike a fault of the fault test, these damage every file.
        fixture.allowWarning(FaultWarnings.DAMAGED_RELAY_DISK + "|All copies of the saved control log");

        restartRelayAfter(() -> FileTrees.copyTree(disk, backup));
        restartRelayAfter(
                () -> FileTrees.listNonEmptyFiles(disk).forEach(file -> FileTrees.flipRandomBit(file, random)));
        restartRelayAfter(() -> FileTrees.copyTree(backup, disk));
        restartRelayAfter(() -> FileTrees.listNonEmptyFiles(disk).forEach(DiskFailureTest::zeroSecondHalf));
        restartRelayAfter(() -> FileTrees.deleteTree(disk));
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void relayRecoversFromFullDisk() {
        assertRecoveryFromFailedWrites(relay, "File too large");
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void officeRetriesWholeDeliveryOnFullDisk() {
        assertRecoveryFromFailedWrites(office, "File too large|disk I/O error");
    }

    @Test
    void relayRebuildsDamagedImagesWhileSourceIsIdle() {
        fixture.allowWarning(FaultWarnings.DAMAGED_RELAY_DISK + "|MalformedDataException|could not prepare a delivery");
        for (Path file : listImageFiles()) {
            try (RandomAccessFile content = new RandomAccessFile(file.toFile(), "rw")) {
                content.write(new byte[(int) Math.min(content.length(), FILE_SIZE_LIMIT)]);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        fixture.startObservedOffice("2", DatabaseKind.SQLITE);
        fixture.awaitExactSlices();
    }

    /**
     * A read of a mapped file beyond its end raises the same error as a failed disk. The JVM may deliver it after the read has
     * returned, so the relay either rebuilds its store or exits with the cause.
     */
    @Test
    void relayRebuildsOrExitsWhenMappedFilesAreTruncated() {
        fixture.allowWarningFromNow(
                FaultWarnings.DAMAGED_RELAY_DISK
                        + "|InternalError|MalformedDataException|could not prepare a delivery|is missing or shorter than",
                relay);
        listImageFiles().forEach(file -> FileTrees.writeText(file, ""));
        fixture.commitSql("UPDATE customer SET name = name || '+'");
        Polling.waitUntil(
                "the delivery or the relay's exit",
                ClusterFixture.TIMEOUT,
                () -> !relay.isAlive()
                        || office.getDatabase().queryLong("SELECT count(*) FROM customer WHERE name LIKE '%+'") > 0);

        if (!relay.isAlive()) {
            assertThat(relay.awaitExit()).isOne();
            assertThat(relay.readLog()).containsPattern("thread \\S+ has failed: java.lang.InternalError");
            relay.start();
        }
        fixture.startObservedOffice("2", DatabaseKind.SQLITE);
        fixture.awaitExactSlices();
    }

    @Test
    void relayRebuildsWipedDirectoryWhileSourceIsIdle() throws IOException {
        fixture.allowWarning("is missing or shorter than|Cannot read log segment");
        Path store = relay.getDataDirectory().resolve("store");
        Polling.waitUntil(
                "5 seconds without a checkpoint",
                ClusterFixture.TIMEOUT,
                () -> store.resolve("manifest").toFile().lastModified() < System.currentTimeMillis() - 5_000);

        FileTrees.deleteTree(relay.getDataDirectory());

        Polling.waitUntil("a new checkpoint", ClusterFixture.TIMEOUT, () -> Files.exists(store.resolve("manifest")));
        assertThat(Files.getPosixFilePermissions(store)).isEqualTo(PosixFilePermissions.fromString("rwx------"));
        fixture.startObservedOffice("2", DatabaseKind.SQLITE);
        fixture.awaitExactSlices();
    }

    private List<Path> listImageFiles() {
        return FileTrees.listNonEmptyFiles(relay.getDataDirectory().resolve("store")).stream()
                .filter(file -> String.valueOf(file.getFileName()).startsWith("images"))
                .toList();
    }

    private void restartRelayAfter(Runnable damageDisk) {
        relay.stop();
        damageDisk.run();
        fixture.commitSql("UPDATE customer SET branch_id = 3 - branch_id, name = name || '+'");
        relay.start();
        fixture.awaitExactSlices();
    }

    /** A file size limit fails writes as a full disk does, and needs no privileges. */
    private void assertRecoveryFromFailedWrites(NodeProcess node, String errorRegex) {
        fixture.allowWarning(errorRegex);
        limitFileSize(node, Integer.toString(FILE_SIZE_LIMIT));
        fixture.commitSql(ShopSchema.formatCustomerInsert(1, 30_000));
        Polling.waitUntil(
                node.getName() + " reports a failed write",
                ClusterFixture.TIMEOUT,
                () -> Pattern.compile(errorRegex).matcher(node.readLog()).find());
        assertThat(fixture.readJson("parked", "list")).isEmpty();

        limitFileSize(node, "unlimited");
        fixture.commitSql("DELETE FROM customer WHERE id = 7");
        fixture.awaitExactSlices();
    }

    private static void limitFileSize(NodeProcess node, String softLimit) {
        CommandResult.run(List.of("prlimit", "--pid", Long.toString(node.getPid()), "--fsize=" + softLimit + ":"))
                .requireSuccess();
    }

    /** Imitates a power loss that kept a file's length and lost its last blocks. */
    private static void zeroSecondHalf(Path file) {
        try (RandomAccessFile content = new RandomAccessFile(file.toFile(), "rw")) {
            long length = content.length();
            content.setLength(length / 2);
            content.setLength(length);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
