package dev.slicerelay.delivery;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.closure.SliceStore;
import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.ledger.plan.Plan;
import dev.slicerelay.ledger.plan.PlanBuilder;
import dev.slicerelay.ledger.window.LedgerOptions;
import dev.slicerelay.ledger.window.SliceView;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.protocol.ChunkCodec;
import dev.slicerelay.protocol.Message.Chunk;
import dev.slicerelay.protocol.RowBlock;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.Rule;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TransferTest {
    private static final int GROUP_ROW_COUNT = 4;
    private static final Column KEY = new Column(1, "code", ValueKind.TEXT, 0, "text", true);
    private static final Schema SCHEMA = new Schema(
            1, List.of(new Table(1, "public", "item", List.of(KEY), List.of(0), List.of(), List.of())), List.of());

    /** A long key ends its chunk, so some of the groups that are encoded in parallel need a second one. */
    @Test
    void largePlanIsSentCompletelyAndInOrder(@TempDir Path directory) throws IOException {
        List<String> keys = IntStream.range(10_000, 15_001)
                .mapToObj(number -> number + "x".repeat(number % 401 == 0 ? DeliveryOptions.DEFAULT.chunkBytes() : 0))
                .toList();
        Definition definition =
                new Definition(1, SCHEMA, 0, true, List.of(new Rule(0, new Rule.AllOffices(), null, 1)));
        try (SliceStore sliceStore = SliceStore.create(directory.resolve("store"), definition)) {
            sliceStore.loadRows(0, List.of(encodeKey("1")));
            sliceStore.commitBatch(new Position(1, 1, 1));
            LedgerOptions options = new LedgerOptions(
                    Duration.ofDays(1),
                    Duration.ofDays(1),
                    1 << 20,
                    GROUP_ROW_COUNT,
                    1000,
                    0,
                    1 << 30,
                    Runnable::run,
                    new SplittableRandom(1),
                    () -> 0);
            Ledger ledger = new Ledger(
                    sliceStore, 1, sliceStore.getPosition(), new ReentrantLock(), directory.resolve("ledger"), options);
            try (SliceView view = ledger.openView("1");
                    PlanBuilder builder = ledger.createPlanBuilder()) {
                keys.forEach(key -> builder.deleteKey(0, encodeKey(key)));
                ChunkEncoder encoder = new ChunkEncoder(ledger, DeliveryOptions.DEFAULT, new LargeRowBudget(1 << 30));
                try (Transfer transfer = new Transfer(
                        ledger,
                        encoder,
                        "1",
                        sliceStore.getPosition(),
                        1,
                        SessionStatus.Phase.RECONCILING,
                        builder.buildPlan(view))) {
                    assertThat(receiveKeys(transfer)).isEqualTo(keys);
                }
            }
        }
    }

    @Test
    void netRemovalsOfResumedTransferExcludeOmittedInserts(@TempDir Path directory) throws IOException {
        Definition definition =
                new Definition(1, SCHEMA, 0, true, List.of(new Rule(0, new Rule.AllOffices(), null, 1)));
        try (SliceStore store = SliceStore.create(directory.resolve("store"), definition)) {
            store.loadRows(0, List.of(encodeKey("1"), encodeKey("2"), encodeKey("3")));
            Position from = new Position(1, 1, 1);
            store.commitBatch(from);
            Ledger ledger = new Ledger(
                    store,
                    1,
                    from,
                    new ReentrantLock(),
                    directory.resolve("ledger"),
                    LedgerOptions.createDefault(Duration.ofDays(1), Runnable::run));
            List.of("4", "5", "6", "7").forEach(key -> store.upsertRow(0, encodeKey(key)));
            ledger.appendBatch(new Position(1, 2, 2), store.commitBatch(new Position(1, 2, 2)), () -> {});
            ChunkEncoder encoder = new ChunkEncoder(ledger, DeliveryOptions.DEFAULT, new LargeRowBudget(1 << 30));
            Plan plan = requireNonNull(ledger.planCatchUp("1", from));
            try (Transfer transfer = new Transfer(ledger, encoder, "1", from, 1, SessionStatus.Phase.LIVE, plan)) {
                List.of("2", "3", "4", "5", "6").forEach(key -> store.deleteRow(0, encodeKey(key)));
                ledger.appendBatch(new Position(1, 3, 3), store.commitBatch(new Position(1, 3, 3)), () -> {});

                transfer.beginAt(0, 3, false);
                while (!transfer.needsCatchUp()) {
                    transfer.encodeChunks(100);
                }
                assertThat(transfer.appendCatchUp()).isTrue();

                // The office's rows 1, 2 and 3 become 1 and 7.
                assertThat(transfer.countChanges(0).countNetRemovals()).isOne();
            }
        }
    }

    /** Each chunk checks only its own rows. Reading the rest of the group for each would take quadratic time. */
    @Test
    void resumedTransferOfWideRowsOmitsThoseThatHaveLeft(@TempDir Path directory) throws IOException {
        Definition definition =
                new Definition(1, SCHEMA, 0, true, List.of(new Rule(0, new Rule.AllOffices(), null, 1)));
        List<String> keys = IntStream.range(10, 40)
                .mapToObj(number -> number + "x".repeat(number % 10 == 0 ? 300_000 : 50_000))
                .toList();
        List<String> deletedKeys = List.of(keys.get(0), keys.get(5), keys.get(6), keys.get(29));
        try (SliceStore store = SliceStore.create(directory.resolve("store"), definition)) {
            store.loadRows(0, List.of(encodeKey("1")));
            Position from = new Position(1, 1, 1);
            store.commitBatch(from);
            Ledger ledger = new Ledger(
                    store,
                    1,
                    from,
                    new ReentrantLock(),
                    directory.resolve("ledger"),
                    LedgerOptions.createDefault(Duration.ofDays(1), Runnable::run));
            keys.forEach(key -> store.upsertRow(0, encodeKey(key)));
            ledger.appendBatch(new Position(1, 2, 2), store.commitBatch(new Position(1, 2, 2)), () -> {});
            ChunkEncoder encoder = new ChunkEncoder(ledger, DeliveryOptions.DEFAULT, new LargeRowBudget(1 << 30));
            Plan plan = requireNonNull(ledger.planCatchUp("1", from));
            try (Transfer transfer = new Transfer(ledger, encoder, "1", from, 1, SessionStatus.Phase.LIVE, plan)) {
                deletedKeys.forEach(key -> store.deleteRow(0, encodeKey(key)));
                ledger.appendBatch(new Position(1, 3, 3), store.commitBatch(new Position(1, 3, 3)), () -> {});
                transfer.beginAt(0, 3, false);

                assertThat(encoder.readRowIds(plan.readGroup(0), 1)).hasSize(5);
                assertThat(receiveKeys(transfer))
                        .containsExactlyInAnyOrderElementsOf(keys.stream()
                                .filter(key -> !deletedKeys.contains(key))
                                .toList());
            }
        }
    }

    private static List<String> receiveKeys(Transfer transfer) {
        List<String> keys = new ArrayList<>();
        while (!transfer.isComplete()) {
            if (transfer.needsCatchUp()) {
                assertThat(transfer.appendCatchUp()).isTrue();
                continue;
            }
            for (Chunk chunk : transfer.encodeChunks(100)) {
                RowBlock rows = ChunkCodec.decodeChunk(SCHEMA, chunk);
                IntStream.range(0, rows.getRowCount())
                        .forEach(row -> keys.add(rows.moveTo(row).getString(0)));
            }
        }
        return keys;
    }

    private static byte[] encodeKey(String key) {
        RowWriter row = new RowWriter(1);
        row.addString(key);
        return row.finishRow();
    }
}
