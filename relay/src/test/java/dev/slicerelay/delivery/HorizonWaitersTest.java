package dev.slicerelay.delivery;

import static dev.slicerelay.closure.SyntheticFinvale.encodeKey;
import static dev.slicerelay.closure.SyntheticFinvale.encodeRow;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.closure.SliceStore;
import dev.slicerelay.closure.SyntheticFinvale;
import dev.slicerelay.closure.SyntheticFinvale.Entity;
import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.ledger.window.LedgerOptions;
import dev.slicerelay.model.Position;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HorizonWaitersTest {
    private static final int OFFICE_COUNT = 1000;

    private long nowNanos;
    private final HorizonWaiters waiters = new HorizonWaiters(() -> nowNanos);
    private final List<Integer> wokenOffices = new ArrayList<>();
    private SliceStore store;
    private Ledger ledger;

    @BeforeEach
    void awaitFirstBatch(@TempDir Path directory) throws IOException {
        store = SliceStore.create(directory.resolve("store"), SyntheticFinvale.createDefinition());
        store.loadRows(
                Entity.BRANCH.ordinal(),
                IntStream.range(0, OFFICE_COUNT)
                        .mapToObj(id -> encodeRow(id, 0))
                        .toList());
        store.commitBatch(new Position(1, 1, 0));
        ledger = new Ledger(
                store,
                1,
                store.getPosition(),
                new ReentrantLock(),
                directory.resolve("ledger"),
                LedgerOptions.createDefault(Duration.ofDays(1), Runnable::run));
        waiters.runDueTasks(ledger);
        IntStream.range(0, OFFICE_COUNT).forEach(this::awaitSecondHorizon);
    }

    @AfterEach
    void closeStore() {
        store.close();
    }

    @Test
    void batchWakesItsOfficesAtOnceAndTheOthersLater() {
        store.upsertRow(Entity.CUSTOMER.ordinal(), encodeRow(1, 0, 7));
        store.deleteRow(Entity.BRANCH.ordinal(), encodeKey(9));
        commitBatch();
        waiters.runDueTasks(ledger);
        assertThat(wokenOffices).containsExactly(7, 9);

        nowNanos += Duration.ofMillis(100).toNanos();
        waiters.runDueTasks(ledger);
        assertThat(wokenOffices).hasSize(OFFICE_COUNT).doesNotHaveDuplicates();
    }

    @Test
    void rowForAllOfficesWakesAll() {
        store.upsertRow(Entity.CURRENCY.ordinal(), encodeRow(1, 0));
        commitBatch();
        waiters.runDueTasks(ledger);
        assertThat(wokenOffices).hasSize(OFFICE_COUNT);
    }

    @Test
    void oneCallCoversSeveralBatches() {
        for (int office : List.of(3, 5)) {
            store.upsertRow(Entity.CUSTOMER.ordinal(), encodeRow(office, 0, office));
            commitBatch();
        }
        waiters.runDueTasks(ledger);
        assertThat(wokenOffices).containsExactly(3, 5);
    }

    @Test
    void officeThatHasMissedItsBatchDoesNotWait() {
        store.upsertRow(Entity.CUSTOMER.ordinal(), encodeRow(1, 0, 7));
        commitBatch();
        awaitSecondHorizon(6);
        awaitSecondHorizon(7);
        assertThat(wokenOffices).containsExactly(7);
    }

    @Test
    void noOfficeIsWokenWithoutANewHorizon() {
        nowNanos += Duration.ofMinutes(1).toNanos();
        waiters.runDueTasks(ledger);
        assertThat(wokenOffices).isEmpty();
    }

    private void awaitSecondHorizon(int office) {
        waiters.runAfterHorizon(
                ledger, 1, store.findOfficeSlot(Integer.toString(office)), () -> wokenOffices.add(office));
    }

    private void commitBatch() {
        Position position = new Position(1, store.getPosition().horizon() + 1, 0);
        ledger.appendBatch(position, store.commitBatch(position), () -> {});
    }
}
