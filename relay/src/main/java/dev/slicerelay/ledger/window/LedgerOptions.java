package dev.slicerelay.ledger.window;

import dev.slicerelay.protocol.ChunkCodec;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * The limits and collaborators of a {@code Ledger}.
 *
 * @param windowRetention how long batches stay in memory; it must exceed the time that a failover takes
 * @param logRetention how far back, by the source's clock, a catch-up can start
 * @param groupRowCount the typical size of a row group; a power of two
 * @param planHeapBytes the size beyond which a plan goes to a temporary file
 * @param comparisonHeapBytes the limit for each cache
 * @param memoryBytes the budget for all that offices can make a relay keep. A quarter is for batches, pins and plans, and
 *     one each for three caches: the sorted rows of moves, their columns and chunks, and a shared scan.
 * @param fileExecutor writes the membership log; with two threads, batches are recorded while a segment is synced
 */
public record LedgerOptions(
        Duration windowRetention,
        Duration logRetention,
        int segmentBytes,
        int groupRowCount,
        int planHeapBytes,
        long comparisonHeapBytes,
        long memoryBytes,
        Executor fileExecutor,
        RandomGenerator random,
        LongSupplier nanoClock) {
    private static final int MEMORY_SHARE_COUNT = 4;

    public static LedgerOptions createDefault(Duration logRetention, Executor fileExecutor) {
        return new LedgerOptions(
                Duration.ofSeconds(45),
                logRetention,
                64 << 20,
                ChunkCodec.MAX_ROW_COUNT,
                128 << 10,
                Runtime.getRuntime().maxMemory() / 8,
                Math.min(Runtime.getRuntime().maxMemory() / 2, 2L << 30),
                fileExecutor,
                new SecureRandom(),
                System::nanoTime);
    }

    public long getWindowBytes() {
        return memoryBytes / MEMORY_SHARE_COUNT;
    }

    public long getCacheBytes() {
        return Math.min(comparisonHeapBytes, memoryBytes / MEMORY_SHARE_COUNT);
    }
}
