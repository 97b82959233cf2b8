package dev.slicerelay.office.apply;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MachineQueueTest {
    private static final int LOCKED_EXIT_STATUS = 3;
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private final AtomicBoolean cancelled = new AtomicBoolean();
    private final CompletableFuture<Boolean> admission = new CompletableFuture<>();
    private Path file;
    private MachineQueue queue;

    @BeforeEach
    void createQueue(@TempDir Path directory) {
        file = directory.resolve("lock");
        queue = new MachineQueue(file, 1, Duration.ofHours(1));
    }

    @Test
    void secondDeliveryWaitsForTheEndOfTheFirst() {
        queue.runInTurn(() -> false, () -> {
            assertThat(queue.isContended()).isFalse();
            startWaiter(queue);
            await().atMost(TIMEOUT).until(queue::isContended);
            assertThat(admission).failsWithin(Duration.ofMillis(200));
        });
        assertThat(admission).succeedsWithin(TIMEOUT);
    }

    @Test
    void pageMergeExtendsAContentionUntilItsEnd() throws IOException {
        Path extensionFile = Path.of(file + ".extended");
        queue.runInMergeTurn(() -> false, () -> {
            assertThat(extensionFile).doesNotExist();
            await().atMost(TIMEOUT)
                    .until(() -> !queue.tryRunInMergeTurn(() -> {})
                            && extensionFile.toFile().length() > 0);
        });
        Files.setLastModifiedTime(file, FileTime.fromMillis(0));

        await().atMost(TIMEOUT)
                .until(() -> extensionFile.toFile().setLastModified(System.currentTimeMillis()) && queue.isContended());
        await().atMost(TIMEOUT).until(() -> !queue.isContended());
    }

    @Test
    void deliveryWithPriorityWaitsOnlyForItsOwnKind() {
        queue.runInTurn(
                () -> false,
                () -> queue.runWithPriority(() -> false, () -> {
                    Thread.ofPlatform()
                            .daemon()
                            .start(() -> queue.runWithPriority(() -> false, () -> admission.complete(true)));
                    assertThat(admission).failsWithin(Duration.ofMillis(200));
                }));

        assertThat(admission).succeedsWithin(TIMEOUT);
    }

    @Test
    void cancellationEndsTheWait() {
        queue.runInTurn(() -> false, () -> {
            startWaiter(queue);
            assertThat(admission).failsWithin(Duration.ofMillis(200));
            cancelled.set(true);
            assertThat(admission).succeedsWithin(TIMEOUT);
        });
    }

    @Test
    void stalledOfficeDelaysOthersOnlyUntilTheTimeout() {
        queue.runInTurn(() -> false, () -> {
            startWaiter(new MachineQueue(file, 1, Duration.ofMillis(100)));
            assertThat(admission).succeedsWithin(TIMEOUT);
        });
    }

    @Test
    void fileOfAnotherUserDelaysNothing() throws IOException {
        Assumptions.assumeTrue(System.getProperty("user.name").equals("root"), "changing a file's owner needs root");
        Files.setAttribute(Files.createFile(file), "unix:uid", 65534);
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            channel.lock();
            startWaiter(queue);
            assertThat(admission).succeedsWithin(TIMEOUT);
        }
    }

    @Test
    void turnExcludesAnotherProcess() {
        queue.runInTurn(() -> false, () -> assertThat(runProbe()).isEqualTo(LOCKED_EXIT_STATUS));
        assertThat(runProbe()).isZero();
    }

    static void main(String[] arguments) throws IOException {
        try (FileChannel channel = FileChannel.open(Path.of(arguments[0]), StandardOpenOption.WRITE)) {
            System.exit(channel.tryLock() == null ? LOCKED_EXIT_STATUS : 0);
        }
    }

    private int runProbe() {
        try {
            return new ProcessBuilder(
                            ProcessHandle.current().info().command().orElseThrow(),
                            "-cp",
                            System.getProperty("java.class.path"),
                            MachineQueueTest.class.getName(),
                            file.toString())
                    .start()
                    .onExit()
                    .join()
                    .exitValue();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void startWaiter(MachineQueue waiterQueue) {
        Thread.ofPlatform().daemon().start(() -> waiterQueue.runInTurn(cancelled::get, () -> admission.complete(true)));
    }
}
