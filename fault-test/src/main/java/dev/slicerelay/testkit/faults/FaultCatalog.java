package dev.slicerelay.testkit.faults;

import dev.slicerelay.testkit.AllowedWarnings;
import dev.slicerelay.testkit.FaultWarnings;
import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.NodeProcess;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.PostgresServer;
import dev.slicerelay.testkit.TcpProxy;
import dev.slicerelay.testkit.tills.Till;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** The faults that can be injected on one machine. */
final class FaultCatalog {
    private static final int MAX_FLIPPED_BITS = 8;

    /** Runs {@code replaceFiles} while none of the test's programs has a connection to the database of {@code office}. */
    interface DatabaseReplacer {
        void replaceDatabase(OfficeProcess office, boolean isCopy, Runnable replaceFiles);
    }

    private FaultCatalog() {}

    static List<InjectableFault> listProcessFaults(String role, NodeProcess node) {
        return List.of(
                createRestartFault(role + " kill", node, _ -> {}),
                new InjectableFault(role + " stop", node.getName(), true, _ -> node.stop(), node::start),
                new InjectableFault(role + " pause", node.getName(), false, _ -> node.pause(), node::resume));
    }

    /** Only a bit flip explains a damaged file. The node may read that file, or a backup of it, at any later time. */
    static List<InjectableFault> listDiskFaults(
            String role, NodeProcess node, Path disk, AllowedWarnings allowedWarnings) {
        return List.of(
                createRestartFault(role + " disk wipe", node, _ -> FileTrees.deleteTree(disk)),
                createRestartFault(role + " disk rollback", node, _ -> swapWithBackup(disk)),
                createRestartFault(role + " disk bit flip", node, random -> {
                    allowedWarnings.allowFromNow(node::equals, FaultWarnings.DAMAGED_RELAY_DISK);
                    flipRandomBits(disk, random);
                }));
    }

    static InjectableFault createFileRollbackFault(OfficeProcess office, DatabaseReplacer replacer) {
        return createRestartFault(
                "office file rollback",
                office,
                _ -> replacer.replaceDatabase(office, false, () -> {
                    // The backup's token may have been revoked since.
                    String token = FileTrees.readText(office.getTokenFile());
                    swapWithBackup(office.getDirectory());
                    FileTrees.writeText(office.getTokenFile(), token);
                }));
    }

    /** Replaces the SQLite file of {@code office} by a copy of that of {@code original}, which goes on running. */
    static InjectableFault createFileCopyFault(OfficeProcess office, Till original, DatabaseReplacer replacer) {
        Path file = Path.of(office.getDatabase().getTarget());
        Path copy = Path.of(office.getDirectory() + ".copy");
        return createRestartFault("office file copy", office, _ -> {
            original.backUpDatabase(copy);
            replacer.replaceDatabase(office, true, () -> {
                List.of("", "-wal", "-shm").forEach(suffix -> FileTrees.deleteTree(Path.of(file + suffix)));
                try {
                    Files.move(copy, file);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
        });
    }

    static InjectableFault createCrashFault(String name, Supplier<PostgresServer> server) {
        return new InjectableFault(
                name + " crash",
                name,
                true,
                _ -> server.get().crash(),
                () -> server.get().restart());
    }

    /** Lists the faults that affect all of {@code proxies} at once. */
    static List<InjectableFault> listLinkFaults(String linkKind, String nodeName, List<TcpProxy> proxies) {
        String targetName = linkKind + " of " + nodeName;
        Runnable heal = () -> proxies.forEach(TcpProxy::heal);
        Consumer<RandomGenerator> throttle = random -> proxies.forEach(proxy -> {
            proxy.setDelay(Duration.ofMillis(random.nextInt(300)));
            proxy.setBandwidth(random.nextInt(10_000, 500_000));
        });
        Consumer<RandomGenerator> dropRepeatedly = random -> {
            for (int remaining = random.nextInt(1, 5); remaining > 0; remaining--) {
                proxies.forEach(TcpProxy::dropConnections);
                Polling.sleep(Duration.ofMillis(random.nextInt(700)));
            }
        };
        return List.of(
                new InjectableFault(
                        linkKind + " partition", targetName, false, _ -> proxies.forEach(TcpProxy::blackhole), heal),
                new InjectableFault(linkKind + " throttle", targetName, false, throttle, heal),
                new InjectableFault(linkKind + " drop", targetName, false, dropRepeatedly, () -> {}));
    }

    private static InjectableFault createRestartFault(
            String kind, NodeProcess node, Consumer<RandomGenerator> damageFiles) {
        Consumer<RandomGenerator> kill = _ -> node.kill();
        return new InjectableFault(kind, node.getName(), true, kill.andThen(damageFiles), node::start);
    }

    /** Restores the files that {@code directory} contained at the previous call. The first call only takes the backup. */
    private static void swapWithBackup(Path directory) {
        Path backup = Path.of(directory + ".backup");
        Path current = Path.of(directory + ".current");
        FileTrees.copyTree(directory, current);
        if (Files.exists(backup)) {
            FileTrees.copyTree(backup, directory);
        }
        FileTrees.copyTree(current, backup);
        FileTrees.deleteTree(current);
    }

    private static void flipRandomBits(Path directory, RandomGenerator random) {
        List<Path> files = FileTrees.listNonEmptyFiles(directory);
        for (int remaining = random.nextInt(MAX_FLIPPED_BITS); remaining >= 0 && !files.isEmpty(); remaining--) {
            FileTrees.flipRandomBit(files.get(random.nextInt(files.size())), random);
        }
    }
}
