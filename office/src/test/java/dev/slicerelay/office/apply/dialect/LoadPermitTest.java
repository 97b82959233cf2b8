package dev.slicerelay.office.apply.dialect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.testkit.Polling;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoadPermitTest {
    private static final int LARGE_ROW_COUNT = 1_000_000;
    private static final int LOCKED_EXIT_STATUS = 3;

    @Test
    void largeInsertWaitsForThePermitAndSmallOneDoesNot(@TempDir Path directory) {
        LoadPermit holder = new LoadPermit(directory.resolve("lock"), 1, Duration.ofHours(1));
        LoadPermit waiter = new LoadPermit(directory.resolve("lock"), 1, Duration.ofHours(1));
        holder.admitWrites(LARGE_ROW_COUNT);

        waiter.admitWrites(1);
        CompletableFuture<Void> admission = CompletableFuture.runAsync(() -> waiter.admitWrites(LARGE_ROW_COUNT));
        assertThat(admission).failsWithin(Duration.ofMillis(300));

        holder.releasePermit();
        assertThat(admission).succeedsWithin(Duration.ofMinutes(1));
        waiter.releasePermit();
    }

    @Test
    void cancellationEndsTheWaitsOfOneTransaction(@TempDir Path directory) {
        LoadPermit holder = new LoadPermit(directory.resolve("lock"), 1, Duration.ofHours(1));
        LoadPermit waiter = new LoadPermit(directory.resolve("lock"), 1, Duration.ofHours(1));
        holder.admitWrites(LARGE_ROW_COUNT);

        for (int transaction = 0; transaction < 2; transaction++) {
            CompletableFuture<Void> admission = CompletableFuture.runAsync(() -> waiter.admitWrites(LARGE_ROW_COUNT));
            assertThat(admission).failsWithin(Duration.ofMillis(300));
            waiter.cancelWaits();
            assertThat(admission).succeedsWithin(Duration.ofMinutes(1));
            waiter.releasePermit();
        }
        holder.releasePermit();
    }

    @Test
    void largeDeleteSuspendsTheHolderUntilItEnds(@TempDir Path directory) {
        LoadPermit holder = new LoadPermit(directory.resolve("lock"), 1, Duration.ofHours(1));
        LoadPermit deleter = new LoadPermit(directory.resolve("lock"), 1, Duration.ofHours(1));
        holder.admitWrites(LARGE_ROW_COUNT);
        deleter.admitDeletes(LARGE_ROW_COUNT);
        assertThat(holder.isContended()).isFalse();
        CompletableFuture<Void> nextChunk = CompletableFuture.runAsync(() -> holder.admitWrites(1));
        assertThat(nextChunk).failsWithin(Duration.ofMillis(300));
        Polling.waitUntil("the machine is contended", Duration.ofMinutes(1), deleter::isContended);
        deleter.releasePermit();
        assertThat(nextChunk).succeedsWithin(Duration.ofMinutes(1));
        holder.releasePermit();
    }

    @Test
    void permitExcludesAnotherProcess(@TempDir Path directory) throws IOException, InterruptedException {
        LoadPermit holder = new LoadPermit(directory.resolve("lock"), 1, Duration.ofHours(1));
        ProcessBuilder probe = new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-cp",
                System.getProperty("java.class.path"),
                LoadPermitTest.class.getName(),
                directory.resolve("lock").toString());

        holder.admitWrites(LARGE_ROW_COUNT);
        assertThat(probe.start().waitFor()).isEqualTo(LOCKED_EXIT_STATUS);
        holder.releasePermit();
        assertThat(probe.start().waitFor()).isZero();
    }

    static void main(String[] arguments) throws IOException {
        try (FileChannel channel = FileChannel.open(Path.of(arguments[0]), StandardOpenOption.WRITE)) {
            System.exit(channel.tryLock() == null ? LOCKED_EXIT_STATUS : 0);
        }
    }

    @Test
    void laterWaitersDoNotExtendTheTimeout(@TempDir Path directory) {
        LoadPermit holder = new LoadPermit(directory.resolve("lock"), 1, Duration.ofHours(1));
        LoadPermit waiter = new LoadPermit(directory.resolve("lock"), 1, Duration.ofSeconds(1));
        LoadPermit laterWaiter = new LoadPermit(directory.resolve("lock"), 1, Duration.ZERO);
        holder.admitWrites(LARGE_ROW_COUNT);
        CompletableFuture<Void> admission = CompletableFuture.runAsync(() -> waiter.admitWrites(LARGE_ROW_COUNT));

        Polling.waitUntil("the first waiter continues", Duration.ofSeconds(20), () -> {
            laterWaiter.admitWrites(LARGE_ROW_COUNT);
            laterWaiter.releasePermit();
            return admission.isDone();
        });
        assertThat(admission).isCompleted();
        holder.releasePermit();
        waiter.releasePermit();
    }

    @Test
    void fileOfAnotherUserDelaysNothing(@TempDir Path directory) throws IOException {
        Assumptions.assumeTrue(System.getProperty("user.name").equals("root"), "changing a file's owner needs root");
        Path file = directory.resolve("lock");
        LoadPermit holder = new LoadPermit(file, 1, Duration.ofHours(1));
        LoadPermit waiter = new LoadPermit(file, 1, Duration.ofHours(1));
        holder.admitWrites(LARGE_ROW_COUNT);
        Files.setAttribute(file, "unix:uid", 65534);

        assertThat(CompletableFuture.runAsync(() -> waiter.admitWrites(LARGE_ROW_COUNT)))
                .succeedsWithin(Duration.ofMinutes(1));
        holder.releasePermit();
        waiter.releasePermit();
    }

    @Test
    void stalledHolderDelaysOthersOnlyUntilTheTimeout(@TempDir Path directory) {
        LoadPermit holder = new LoadPermit(directory.resolve("lock"), 1, Duration.ofHours(1));
        LoadPermit waiter = new LoadPermit(directory.resolve("lock"), 1, Duration.ofMillis(100));
        holder.admitWrites(LARGE_ROW_COUNT);

        assertThat(CompletableFuture.runAsync(() -> waiter.admitWrites(LARGE_ROW_COUNT)))
                .succeedsWithin(Duration.ofMinutes(1));

        holder.releasePermit();
        waiter.releasePermit();
    }
}
