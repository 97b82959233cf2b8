package dev.slicerelay.ledger;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.closure.ChangeSet;
import dev.slicerelay.closure.SliceStore;
import dev.slicerelay.closure.SyntheticFinvale;
import dev.slicerelay.closure.SyntheticFinvale.Entity;
import dev.slicerelay.ledger.plan.Plan;
import dev.slicerelay.ledger.plan.RecentChanges;
import dev.slicerelay.ledger.window.LedgerOptions;
import dev.slicerelay.model.Position;
import dev.slicerelay.testkit.CommandResult;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A million rows enter and leave the slices of offline offices, which then return to a process with a small heap. */
class UndoneMovesTest {
    private static final int OFFICE_COUNT = 3;
    private static final int LIST_COUNT = 20;
    private static final long LIST_ROW_COUNT = 50_000;
    private static final Position OFFICE_POSITION = new Position(1, 1, 0);

    @Test
    void catchUpIsEmptyAndNeedsNoMemoryForTheMovedKeys(@TempDir Path directory) throws IOException {
        try (SliceStore sliceStore =
                SliceStore.create(directory.resolve("store"), SyntheticFinvale.createDefinition())) {
            loadRows(sliceStore);
            Ledger ledger = openLedger(sliceStore, directory);
            for (int move = 0; move < 2 * LIST_COUNT; move++) {
                for (int office = 0; office < OFFICE_COUNT; office++) {
                    int id = move % LIST_COUNT * OFFICE_COUNT + office;
                    if (move < LIST_COUNT) {
                        sliceStore.upsertRow(
                                Entity.ASSIGNMENT.ordinal(), SyntheticFinvale.encodeRow(id, 0, office, move));
                    } else {
                        sliceStore.deleteRow(Entity.ASSIGNMENT.ordinal(), SyntheticFinvale.encodeKey(id));
                    }
                }
                Position position = new Position(1, sliceStore.getPosition().horizon() + 1, 0);
                ChangeSet changes = sliceStore.commitBatch(position);
                assertThat((long) changes.size()).isGreaterThan(LIST_ROW_COUNT);
                ledger.appendBatch(position, changes, () -> {});
                try (RecentChanges recent = requireNonNull(ledger.findRecentChanges(
                        OFFICE_POSITION.horizon(), sliceStore.findOfficeSlot("0"), 0, Integer.MAX_VALUE))) {
                    if (move < LIST_COUNT || move == 2 * LIST_COUNT - 1) {
                        assertThat(recent.isMergeable())
                                .as("only moves that do not cancel are merged by row")
                                .isEqualTo(move < LIST_COUNT);
                    }
                }
            }
            assertThat(ledger.isSmallCatchUp("0", OFFICE_POSITION)).isFalse();
            assertThat(ledger.isSmallCatchUp(Integer.toString(OFFICE_COUNT), OFFICE_POSITION))
                    .as("the uninvolved office")
                    .isTrue();
            ledger.flushLog(0).join();
            sliceStore.startCheckpoint().join();
        }
        String output = CommandResult.run(List.of(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx24m",
                        "-XX:+UseSerialGC",
                        "-cp",
                        System.getProperty("java.class.path"),
                        UndoneMovesTest.class.getName(),
                        directory.toString()))
                .requireSuccess();
        assertThat(output.lines()).containsExactly("0", "0", "0");
    }

    /** Opens the relay directory in the first argument, and prints the row count of each office's catch-up. */
    public static void main(String[] arguments) throws IOException {
        Path directory = Path.of(arguments[0]);
        try (SliceStore sliceStore = SliceStore.open(directory.resolve("store"), SyntheticFinvale.createDefinition())
                .orElseThrow()) {
            Ledger ledger = openLedger(sliceStore, directory);
            for (int office = 0; office < OFFICE_COUNT; office++) {
                try (Plan plan = requireNonNull(ledger.planCatchUp(Integer.toString(office), OFFICE_POSITION))) {
                    System.out.println(plan.getRowCount());
                }
            }
        }
    }

    private static void loadRows(SliceStore sliceStore) {
        sliceStore.loadRows(
                Entity.BRANCH.ordinal(),
                LongStream.rangeClosed(0, OFFICE_COUNT)
                        .mapToObj(id -> SyntheticFinvale.encodeRow(id, 0))
                        .toList());
        for (long list = 0; list < LIST_COUNT; list++) {
            sliceStore.loadRows(Entity.PRICE_LIST.ordinal(), List.of(SyntheticFinvale.encodeRow(list, 0, 0)));
            sliceStore.loadRows(
                    Entity.PRICE.ordinal(),
                    LongStream.range(list * LIST_ROW_COUNT, (list + 1) * LIST_ROW_COUNT)
                            .mapToObj(id -> SyntheticFinvale.encodeRow(id, 0, id / LIST_ROW_COUNT, 0, 0))
                            .toList());
        }
        sliceStore.commitBatch(OFFICE_POSITION);
    }

    private static Ledger openLedger(SliceStore sliceStore, Path directory) throws IOException {
        return new Ledger(
                sliceStore,
                1,
                sliceStore.getPosition(),
                new ReentrantLock(),
                directory.resolve("ledger"),
                LedgerOptions.createDefault(Duration.ofDays(1), Runnable::run));
    }
}
