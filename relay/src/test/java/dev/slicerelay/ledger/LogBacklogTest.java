package dev.slicerelay.ledger;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.closure.SliceStore;
import dev.slicerelay.closure.SyntheticFinvale;
import dev.slicerelay.closure.SyntheticFinvale.Entity;
import dev.slicerelay.ledger.plan.Plan;
import dev.slicerelay.ledger.window.LedgerOptions;
import dev.slicerelay.model.Position;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One customer changes its office in each batch, while the thread of the membership log is stalled. */
class LogBacklogTest {
    private final Queue<Runnable> logTasks = new ArrayDeque<>();
    private SliceStore store;

    @TempDir
    Path directory;

    @BeforeEach
    void createStore() {
        store = SliceStore.create(directory.resolve("store"), SyntheticFinvale.createDefinition());
        store.loadRows(
                Entity.BRANCH.ordinal(), List.of(SyntheticFinvale.encodeRow(0, 0), SyntheticFinvale.encodeRow(1, 0)));
        store.loadRows(Entity.CUSTOMER.ordinal(), List.of(SyntheticFinvale.encodeRow(0, 0, 1)));
        store.commitBatch(createPosition(1));
    }

    @AfterEach
    void closeStore() {
        store.close();
    }

    @Test
    void batchesDoNotWaitForTheLog() throws IOException {
        Ledger ledger = openLedger(1 << 30);
        moveCustomer(ledger, 2501);
        runLogTasks();
        assertThat(countCatchUpRows(ledger, 1))
                .as("the customer and its branch")
                .isEqualTo(2);
    }

    @Test
    void logStartsAgainAfterItsBacklogHasExceededTheBudget() throws IOException {
        Ledger ledger = openLedger(1 << 16);
        moveCustomer(ledger, 2);
        var _ = ledger.flushLog(0);
        runLogTasks();
        moveCustomer(ledger, 100);
        runLogTasks();
        moveCustomer(ledger, 3);
        var _ = ledger.flushLog(0);
        runLogTasks();

        for (Ledger opened : List.of(ledger, openLedger(1 << 16))) {
            assertThat(IntStream.range(1, 103))
                    .allMatch(horizon -> opened.planCatchUp("0", createPosition(horizon)) == null);
            assertThat(countCatchUpRows(opened, 103))
                    .as("the customer and its branch")
                    .isEqualTo(2);
        }
    }

    private Ledger openLedger(long memoryBytes) throws IOException {
        LedgerOptions options = new LedgerOptions(
                Duration.ZERO,
                Duration.ofDays(1),
                1 << 20,
                4096,
                1 << 20,
                0,
                memoryBytes,
                logTasks::add,
                new SplittableRandom(store.getPosition().horizon()),
                () -> 0);
        return new Ledger(store, 1, store.getPosition(), new ReentrantLock(), directory.resolve("ledger"), options);
    }

    private void moveCustomer(Ledger ledger, int batchCount) {
        for (int batch = 0; batch < batchCount; batch++) {
            Position position = createPosition(store.getPosition().horizon() + 1);
            store.upsertRow(Entity.CUSTOMER.ordinal(), SyntheticFinvale.encodeRow(0, 0, position.horizon() % 2));
            ledger.appendBatch(position, store.commitBatch(position), () -> {});
            ledger.releaseHorizons(store::releaseHorizons);
        }
    }

    private void runLogTasks() {
        while (!logTasks.isEmpty()) {
            logTasks.remove().run();
        }
    }

    private static long countCatchUpRows(Ledger ledger, long horizon) {
        try (Plan plan = requireNonNull(ledger.planCatchUp("0", createPosition(horizon)))) {
            return plan.getRowCount();
        }
    }

    private static Position createPosition(long horizon) {
        return new Position(1, horizon, 0);
    }
}
