package dev.slicerelay.closure;

import static dev.slicerelay.closure.SliceStorePropertyTest.commitNext;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.ledger.PastSliceScanner;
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
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PendingTableTest {
    private static final int CUSTOMER = 1;
    private static final int OFFICE_COLUMN = 1;

    @Test
    void officeThatIsCreatedDuringThePreparationGetsItsRows(@TempDir Path directory) {
        Definition next = createDefinition("branch", "customer");
        try (SliceStore sliceStore = SliceStore.create(directory, createDefinition("branch"))) {
            commitNext(sliceStore);
            sliceStore.prepareDefinition(next);
            sliceStore.loadPendingRows(CUSTOMER, 0, List.of(encodeImage(1, 7)));
            assertThat(sliceStore.advancePreparation(new ReentrantLock())).isOne();

            sliceStore.upsertRow(0, encodeImage(7, 7));
            commitNext(sliceStore);
            sliceStore.changeDefinition(next);
            commitNext(sliceStore);

            List<Integer> rows = new ArrayList<>();
            sliceStore.scanRows(
                    CUSTOMER, 0, Integer.MAX_VALUE, sliceStore.findOfficeSlot("7"), -1, (row, _) -> rows.add(row));
            assertThat(rows).hasSize(1);
        }
    }

    @Test
    void officesTableThatBecomesReplicatedIsCompared(@TempDir Path directory) {
        Definition replicated = createDefinition("branch");
        Definition unreplicated = new Definition(0, replicated.schema(), 0, false, List.of());
        try (SliceStore sliceStore = SliceStore.create(directory, unreplicated)) {
            commitNext(sliceStore);
            sliceStore.changeDefinition(replicated);
            commitNext(sliceStore);

            assertThat(sliceStore.getLayoutHorizons(0).comparison())
                    .isEqualTo(sliceStore.getPosition().horizon());
        }
    }

    @Test
    void pastSliceHasNoRowOfALaterTable(@TempDir Path directory) throws IOException {
        Definition next = createDefinition("branch", "customer");
        try (SliceStore sliceStore = SliceStore.create(directory.resolve("store"), createDefinition("branch"))) {
            sliceStore.loadRows(0, List.of(encodeImage(7, 7)));
            commitNext(sliceStore);
            Ledger first = new Ledger(
                    sliceStore,
                    sliceStore.getStoreId(),
                    sliceStore.getPosition(),
                    new ReentrantLock(),
                    directory.resolve("ledger"),
                    LedgerOptions.createDefault(Duration.ofDays(1), Runnable::run));

            sliceStore.prepareDefinition(next);
            sliceStore.loadPendingRows(CUSTOMER, 0, List.of(encodeImage(1, 7)));
            appendNextBatch(sliceStore, first);
            Position past = sliceStore.getPosition();

            sliceStore.changeDefinition(next);
            Ledger ledger = first.createSuccessor(next.getOfficeSchema());
            appendNextBatch(sliceStore, ledger);
            sliceStore.upsertRow(CUSTOMER, encodeImage(1, 8));
            appendNextBatch(sliceStore, ledger);

            List<Integer> tables = new ArrayList<>();
            assertThat(PastSliceScanner.scanKeys(ledger, "7", past.horizon(), (table, _) -> tables.add(table)))
                    .isTrue();
            assertThat(tables).containsExactly(0);
        }
    }

    private static void appendNextBatch(SliceStore sliceStore, Ledger ledger) {
        ChangeSet changes = commitNext(sliceStore);
        ledger.appendBatch(sliceStore.getPosition(), changes, () -> {});
    }

    private static byte[] encodeImage(long id, long officeId) {
        RowWriter writer = new RowWriter(2);
        writer.addLong(id);
        writer.addLong(officeId);
        return writer.finishRow();
    }

    private static Definition createDefinition(String... tableNames) {
        List<Column> columns = List.of(
                new Column(1, "id", ValueKind.INTEGER, 0, "bigint", true),
                new Column(2, "branch_id", ValueKind.INTEGER, 0, "bigint", true));
        List<Table> tables = new ArrayList<>();
        List<Rule> rules = new ArrayList<>();
        for (String name : tableNames) {
            rules.add(new Rule(tables.size(), new Rule.OfficeColumn(OFFICE_COLUMN), null, 1));
            tables.add(new Table(tables.size() + 1L, "public", name, columns, List.of(0), List.of(), List.of()));
        }
        return new Definition(tables.size(), new Schema(1, tables, List.of()), 0, true, rules);
    }
}
