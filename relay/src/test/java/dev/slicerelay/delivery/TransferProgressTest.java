package dev.slicerelay.delivery;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.closure.SliceStore;
import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.ledger.window.LedgerOptions;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.SortKeyEncoder;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.protocol.ChunkCodec;
import dev.slicerelay.protocol.KeyRange;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Message.TransferProgress;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.protocol.RowBlock;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.Rule;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Interrupts one delivery repeatedly, under writes, and continues it with a new transfer each time. */
class TransferProgressTest {
    private static final int TABLE_COUNT = 3;
    private static final int KEY_COUNT = 300;
    private static final List<Column> COLUMNS = List.of(
            new Column(1, "id", ValueKind.INTEGER, 0, "bigint", true),
            new Column(2, "version", ValueKind.INTEGER, 0, "bigint", true));
    private static final Schema SCHEMA = new Schema(
            1,
            IntStream.range(0, TABLE_COUNT)
                    .mapToObj(id -> new Table(id + 1, "public", "t" + id, COLUMNS, List.of(0), List.of(), List.of()))
                    .toList(),
            List.of());

    private final Map<Key, Long> sourceRows = new HashMap<>();
    private final List<Change> spool = new ArrayList<>();
    private Map<Key, Long> officeRows = Map.of();
    private @Nullable TransferProgress progress;
    private int progressChangeCount;
    private long horizon = 1;

    private record Key(int table, long id) {}

    /** A delete has no {@code version}. */
    private record Change(Key key, @Nullable Long version) {}

    static IntStream listSeeds() {
        return IntStream.range(0, 40);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void endsAtTheSliceAndRepeatsFewRows(int seed, @TempDir Path directory) throws IOException {
        Random random = new Random(seed);
        List<Rule> rules = IntStream.range(0, TABLE_COUNT)
                .mapToObj(table -> new Rule(table, new Rule.AllOffices(), null, table + 1))
                .toList();
        try (SliceStore store =
                SliceStore.create(directory.resolve("store"), new Definition(1, SCHEMA, 0, true, rules))) {
            store.loadRows(0, List.of(encodeValues(-1, 0)));
            Position from = new Position(1, horizon, horizon);
            store.commitBatch(from);
            Ledger ledger =
                    new Ledger(store, 1, from, new ReentrantLock(), directory.resolve("ledger"), createOptions());
            from = writeRows(store, ledger, random, seed % 2 == 0 ? 0 : 300);
            officeRows = Map.copyOf(sourceRows);
            writeRows(store, ledger, random, 1500);

            int writeCount = seed % 4 < 2 ? 0 : 60;
            long planRowCount = 0;
            long sentRowCount = 0;
            int attemptCount = 0;
            for (boolean isComplete = false; !isComplete; attemptCount++) {
                try (Transfer transfer = beginTransfer(ledger, from)) {
                    planRowCount = transfer.beginAt(0, horizon, false).expectedRowCount();
                    sentRowCount += receiveSteps(transfer, attemptCount < 6 ? random.nextInt(25) : Integer.MAX_VALUE);
                    isComplete = transfer.isComplete();
                }
                if (!isComplete) {
                    writeRows(store, ledger, random, writeCount);
                }
            }

            assertThat(applySpool()).isEqualTo(sourceRows);
            // Updates and inserts overlap in key order, so only a plan of inserts has a bound.
            if (writeCount == 0 && officeRows.isEmpty()) {
                assertThat(sentRowCount).isEqualTo(planRowCount);
            }
        }
    }

    /** Keeps the rows of the spool that the office would keep. */
    private Transfer beginTransfer(Ledger ledger, Position from) {
        ChunkEncoder encoder = new ChunkEncoder(ledger, DeliveryOptions.DEFAULT, new LargeRowBudget(1 << 30));
        Transfer transfer = new Transfer(
                ledger,
                encoder,
                "-1",
                from,
                1,
                SessionStatus.Phase.CATCHING_UP,
                requireNonNull(ledger.planCatchUp("-1", from)));
        spool.subList(progressChangeCount, spool.size()).clear();
        if (progress != null) {
            transfer.continueProgress(progress);
            assertThat(transfer.isContinuation()).isTrue();
            KeyRange range = progress.range();
            spool.removeIf(change -> change.version() != null && !containsKey(range, change.key()));
            progressChangeCount = spool.size();
        }
        return transfer;
    }

    /** Returns the number of received rows. */
    private int receiveSteps(Transfer transfer, int stepCount) {
        int firstIndex = spool.size();
        for (int step = 0; step < stepCount && !transfer.isComplete(); step++) {
            transfer.encodeChunks(1).forEach(this::spoolChunk);
            transfer.describeProgress(0).ifPresent(next -> {
                progress = next;
                progressChangeCount = spool.size();
            });
        }
        return spool.size() - firstIndex;
    }

    private void spoolChunk(Message.Chunk chunk) {
        RowBlock rows = ChunkCodec.decodeChunk(SCHEMA, chunk);
        for (int index = 0; index < rows.getRowCount(); index++) {
            Key key = new Key(chunk.table(), rows.moveTo(index).getLong(0));
            if (chunk.operation() == Operation.DELETE) {
                assertThat(officeRows.containsKey(key)
                                || spool.stream()
                                        .anyMatch(change -> change.key().equals(key)))
                        .as("the office knows the deleted %s", key)
                        .isTrue();
            }
            spool.add(new Change(key, chunk.operation() == Operation.DELETE ? null : rows.getLong(1)));
        }
    }

    private Map<Key, Long> applySpool() {
        Map<Key, Long> rows = new HashMap<>(officeRows);
        spool.forEach(change -> rows.compute(change.key(), (_, _) -> change.version()));
        return rows;
    }

    /** Few distinct versions make some rows return to an earlier one. */
    private Position writeRows(SliceStore store, Ledger ledger, Random random, int writeCount) {
        Map<Key, @Nullable Long> writes = new HashMap<>();
        for (int write = 0; write < writeCount; write++) {
            writes.put(
                    new Key(random.nextInt(TABLE_COUNT), random.nextInt(KEY_COUNT)),
                    random.nextInt(4) == 0 ? null : random.nextLong(3));
        }
        writes.forEach((key, version) -> {
            if (version != null) {
                sourceRows.put(key, version);
                store.upsertRow(key.table(), encodeValues(key.id(), version));
            } else if (sourceRows.remove(key) != null) {
                store.deleteRow(key.table(), encodeValues(key.id()));
            }
        });
        horizon++;
        Position position = new Position(1, horizon, horizon);
        ledger.appendBatch(position, store.commitBatch(position), () -> {});
        return position;
    }

    private static boolean containsKey(KeyRange range, Key key) {
        SortKeyEncoder encoder = new SortKeyEncoder(SCHEMA.getTable(key.table()));
        encoder.encodeKey(encodeValues(key.id()));
        return range.containsKey(key.table(), encoder.copyKey());
    }

    private static LedgerOptions createOptions() {
        return new LedgerOptions(
                Duration.ofDays(1),
                Duration.ofDays(1),
                1 << 26,
                8,
                1000,
                0,
                1 << 30,
                Runnable::run,
                new SplittableRandom(1),
                () -> 0);
    }

    private static byte[] encodeValues(long... values) {
        RowWriter row = new RowWriter(values.length);
        for (long value : values) {
            row.addLong(value);
        }
        return row.finishRow();
    }
}
