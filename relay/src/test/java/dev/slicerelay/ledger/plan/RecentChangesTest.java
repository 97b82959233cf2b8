package dev.slicerelay.ledger.plan;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.closure.SliceStore;
import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.ledger.window.LedgerOptions;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.Rule;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecentChangesTest {
    private static final int BATCH_ROW_COUNT = RecentChanges.INTERVAL_ENTRY_COUNT / 4;
    private static final int HEAD_HORIZON = 11;
    private static final Schema SCHEMA =
            new Schema(1, List.of(createTable(1, "branch"), createTable(2, "item")), List.of());

    /** The intervals end with the horizons 5 and 9. */
    @Test
    void officesThatAreFarBehindEndAtTheSameHorizon(@TempDir Path directory) throws IOException {
        Definition definition =
                new Definition(1, SCHEMA, 0, true, List.of(new Rule(1, new Rule.AllOffices(), null, 1)));
        try (SliceStore store = SliceStore.create(directory.resolve("store"), definition)) {
            store.loadRows(0, List.of(encodeKey(1)));
            store.commitBatch(new Position(1, 1, 1));
            Ledger ledger = new Ledger(
                    store,
                    1,
                    store.getPosition(),
                    new ReentrantLock(),
                    directory.resolve("ledger"),
                    LedgerOptions.createDefault(Duration.ofDays(1), Runnable::run));
            for (long horizon = 2; horizon <= HEAD_HORIZON; horizon++) {
                for (int row = 0; row < BATCH_ROW_COUNT; row++) {
                    store.upsertRow(1, encodeKey(horizon * BATCH_ROW_COUNT + row));
                }
                Position position = new Position(1, horizon, horizon);
                ledger.appendBatch(position, store.commitBatch(position), () -> {});
            }
            int slot = store.findOfficeSlot("1");

            assertThat(findEndHorizon(ledger, slot, 1, 0)).isEqualTo(5);
            assertThat(findEndHorizon(ledger, slot, 4, 0)).isEqualTo(5);
            assertThat(findEndHorizon(ledger, slot, 5, 0)).isEqualTo(9);
            assertThat(findEndHorizon(ledger, slot, 8, 0))
                    .as("an office that is less than an interval behind")
                    .isEqualTo(HEAD_HORIZON);
            assertThat(findEndHorizon(ledger, slot, 1, 7))
                    .as("an office that connected at horizon 7")
                    .isEqualTo(7);
        }
    }

    private static long findEndHorizon(Ledger ledger, int slot, long fromHorizon, long minEndHorizon) {
        try (RecentChanges changes = RecentChanges.limitToInterval(
                        requireNonNull(ledger.pinHorizon(fromHorizon)), slot, minEndHorizon, Integer.MAX_VALUE);
                Plan plan = ledger.planRecentChanges(changes)) {
            long endHorizon = plan.getTarget().horizon();
            assertThat(plan.getRowCount()).isEqualTo((endHorizon - fromHorizon) * BATCH_ROW_COUNT);
            return endHorizon;
        }
    }

    private static Table createTable(int id, String name) {
        List<Column> columns = List.of(new Column(1, "id", ValueKind.INTEGER, 0, "bigint", true));
        return new Table(id, "public", name, columns, List.of(0), List.of(), List.of());
    }

    private static byte[] encodeKey(long key) {
        RowWriter row = new RowWriter(1);
        row.addLong(key);
        return row.finishRow();
    }
}
