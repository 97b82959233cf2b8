package dev.slicerelay.relay;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.closure.SliceStore;
import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.ledger.plan.Plan;
import dev.slicerelay.ledger.plan.RecentChanges;
import dev.slicerelay.ledger.plan.RowGroup;
import dev.slicerelay.ledger.window.BatchWindow;
import dev.slicerelay.ledger.window.LedgerOptions;
import dev.slicerelay.model.Position;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.replica.StoreReplica;
import java.io.IOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves lists in a small temporary store, from the closure to the chunks, so that the JIT compiler has compiled that code before the
 * relay's first real move. It runs once, and only beside a large store (journal/warm-up.md).
 */
final class WarmUp implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
    private static final long MIN_STORE_ROW_COUNT = 5_000_000;
    private static final int MOVE_COUNT = 12;
    private static final int PLANS_PER_MOVE = 24;
    private static final int CHANGES_PER_BATCH = 64;
    private static final int CHUNK_BYTES = 256 << 10;

    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    /** Each move waits at most this many intervals for an idle compiler, so that the code of the node's real work is compiled first. */
    private static final int MAX_POLL_COUNT = 10;

    private final CountDownLatch closed = new CountDownLatch(1);
    private final Path directory;
    private final Thread thread;

    /** Starts to wait for the store of {@code replica}. It replaces {@code directory}, and deletes it afterwards. */
    WarmUp(StoreReplica<?> replica, Path directory) {
        this.directory = directory;
        thread = Thread.ofPlatform().name("warm-up").daemon().unstarted(() -> runBeside(replica));
        thread.start();
    }

    private void runBeside(StoreReplica<?> replica) {
        try {
            do {
                StoreReplica.Published<?> loaded = replica.getPublished();
                if (loaded != null
                        && loaded.store().isBetweenBatches()
                        && loaded.store().getRowCount() >= MIN_STORE_ROW_COUNT) {
                    long rowCount =
                            runMoves(directory, loaded.store().getSlotLimit(), MOVE_COUNT, this::awaitIdleCompiler);
                    LOG.debug("The warm-up has encoded {} rows", rowCount);
                    return;
                }
            } while (!awaitClose());
        } catch (IOException | RuntimeException e) {
            LOG.info("Skipping the warm-up, so the first large delivery may be slower: {}", e.toString());
        }
    }

    /** Returns the number of encoded rows. It calls {@code gate} before each move, and ends early if that returns false. */
    static long runMoves(Path directory, int officeCount, int moveCount, BooleanSupplier gate) throws IOException {
        WarmUpData data = new WarmUpData(officeCount);
        deleteDirectory(directory);
        try (SliceStore store = SliceStore.create(directory.resolve("store"), WarmUpData.createDefinition())) {
            data.loadRows(store);
            store.commitBatch(new Position(1, 1, 0));
            Ledger ledger = new Ledger(
                    store,
                    store.getStoreId(),
                    store.getPosition(),
                    new ReentrantLock(),
                    directory.resolve("ledger"),
                    LedgerOptions.createDefault(Duration.ofMinutes(1), Runnable::run));
            long rowCount = 0;
            for (int move = 0; move < moveCount && gate.getAsBoolean(); move++) {
                // A paused process would otherwise lose this horizon to the window's retention.
                try (BatchWindow.Pin start = ledger.pinHead()) {
                    long horizon = start.getPosition().horizon();
                    data.writeChanges(store, 2 * move, CHANGES_PER_BATCH);
                    commitBatch(store, ledger);
                    data.writeChanges(store, 2 * move + 1, CHANGES_PER_BATCH);
                    data.writeMove(store, move / 2 % WarmUpData.LARGE_LIST_COUNT, move % 2 == 0);
                    commitBatch(store, ledger);
                    for (int plan = 0; plan < PLANS_PER_MOVE; plan++) {
                        int office = plan * data.getMovingOfficeCount() / PLANS_PER_MOVE;
                        rowCount += encodeChanges(ledger, horizon, store.findOfficeSlot(Integer.toString(office)));
                    }
                }
            }
            return rowCount;
        } finally {
            deleteDirectory(directory);
        }
    }

    private static void commitBatch(SliceStore store, Ledger ledger) {
        Position position = new Position(1, store.getPosition().horizon() + 1, 0);
        ledger.appendBatch(position, store.commitBatch(position), () -> {});
        ledger.releaseHorizons(store::releaseHorizons);
    }

    private static long encodeChanges(Ledger ledger, long horizon, int slot) {
        long rowCount = 0;
        try (RecentChanges changes = requireNonNull(ledger.findRecentChanges(horizon, slot, 0, Integer.MAX_VALUE));
                Plan plan = ledger.planRecentChanges(changes)) {
            for (int index = 0; index < plan.getGroupCount(); index++) {
                RowGroup group = plan.readGroup(index);
                Optional<Message.Chunk> chunk =
                        group.gatherChunk(ledger.getSchema(), ledger.getImages(), 0, CHUNK_BYTES);
                rowCount += chunk.map(Message.Chunk::rowCount).orElse(0);
            }
        }
        return rowCount;
    }

    private static void deleteDirectory(Path directory) throws IOException {
        if (Files.exists(directory)) {
            try (Stream<Path> paths = Files.walk(directory)) {
                for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                    Files.delete(path);
                }
            }
        }
    }

    /** Returns false once this object is closed. */
    private boolean awaitIdleCompiler() {
        CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
        for (int poll = 0; poll < MAX_POLL_COUNT && compiler != null; poll++) {
            long startMillis = compiler.getTotalCompilationTime();
            if (awaitClose()) {
                return false;
            }
            if (compiler.getTotalCompilationTime() - startMillis < POLL_INTERVAL.toMillis() / 4) {
                break;
            }
        }
        return compiler != null;
    }

    private boolean awaitClose() {
        try {
            return closed.await(POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return true;
        }
    }

    @Override
    public void close() {
        closed.countDown();
        try {
            thread.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
