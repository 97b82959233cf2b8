package dev.slicerelay.ledger.plan;

import static dev.slicerelay.ledger.PriceListModel.PRICE;
import static dev.slicerelay.ledger.PriceListModel.PRODUCT;
import static dev.slicerelay.ledger.PriceListModel.SCHEMA;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.closure.ChangeSet;
import dev.slicerelay.closure.SliceStore;
import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.ledger.PriceListModel;
import dev.slicerelay.ledger.PriceListModel.TableKey;
import dev.slicerelay.ledger.window.LedgerOptions;
import dev.slicerelay.ledger.window.SliceView;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.protocol.ChunkCodec;
import dev.slicerelay.protocol.Message.Chunk;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.protocol.RowBlock;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Applies the chunks of moves that are undone, repeated, and overlapped by updates, deletes and reused keys. */
class MovePlanPropertyTest {
    private static final int OFFICE_COUNT = 70;
    private static final int LIST_COUNT = 3;
    private static final List<Integer> CHECKED_OFFICES = List.of(0, 31, 32, 69);

    @TempDir
    Path directory;

    static LongStream getSeeds() {
        return LongStream.range(0, Long.getLong("moves.seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("getSeeds")
    void chunksHaveExactlyTheDifferenceOfEachSlice(long seed) throws IOException {
        try (SliceStore sliceStore = SliceStore.create(directory.resolve("store"), PriceListModel.DEFINITION)) {
            sliceStore.commitBatch(new Position(1, 1, 1));
            // The large database has batches that several threads index and sort.
            SplittableRandom random = new SplittableRandom(seed);
            Scenario scenario = new Scenario(sliceStore, random, seed % 12 == 0 ? 12_000 : 400, directory);
            scenario.runBatches(seed % 12 == 0 ? 12 : 40);
            assertThat(scenario.sharedRowCount).isPositive();
        }
    }

    /** The few rows change often, so a delivery merges several versions of most. */
    @Test
    void smallLiveDeliveriesHaveExactlyTheDifferenceOfEachSlice() throws IOException {
        int liveRowCount = 0;
        for (long seed = 0; seed < 12; seed++) {
            Path seedDirectory = directory.resolve(Long.toString(seed));
            try (SliceStore sliceStore = SliceStore.create(seedDirectory.resolve("store"), PriceListModel.DEFINITION)) {
                sliceStore.commitBatch(new Position(1, 1, 1));
                Scenario scenario = new Scenario(sliceStore, new SplittableRandom(seed), 12, seedDirectory);
                scenario.runBatches(100);
                liveRowCount += scenario.liveRowCount;
            }
        }
        assertThat(liveRowCount).isGreaterThan(1000);
    }

    private static final class Scenario {
        private final SliceStore sliceStore;
        private final SplittableRandom random;
        private final int keyCount;
        private final PriceListModel model;
        private final Ledger ledger;
        private final List<Office> offices =
                CHECKED_OFFICES.stream().map(Office::new).toList();
        private final Map<Integer, Boolean> lastMove = new HashMap<>();
        private final Map<Office, SliceView> pins = new HashMap<>();
        private int movedList;
        private long nanos;
        private int sharedRowCount;
        private int liveRowCount;

        Scenario(SliceStore sliceStore, SplittableRandom random, int keyCount, Path directory) throws IOException {
            this.sliceStore = sliceStore;
            this.random = random;
            this.keyCount = keyCount;
            model = new PriceListModel(sliceStore, random);
            LedgerOptions options = new LedgerOptions(
                    Duration.ofSeconds(8),
                    Duration.ofDays(1),
                    1 << 20,
                    1 << random.nextInt(2, 11),
                    100,
                    1 << 28,
                    // The small budget has no room for some ranges and blocks.
                    random.nextBoolean() ? 1 << 30 : 300L * keyCount,
                    Runnable::run,
                    random.split(),
                    () -> nanos);
            ledger = new Ledger(
                    sliceStore, 1, sliceStore.getPosition(), new ReentrantLock(), directory.resolve("ledger"), options);
        }

        void runBatches(int batchCount) {
            IntStream.range(0, OFFICE_COUNT).forEach(id -> model.upsertRow(PriceListModel.OFFICE, id, 0, 0));
            IntStream.range(0, LIST_COUNT).forEach(id -> model.upsertRow(PriceListModel.LIST, id, 0, 0));
            IntStream.range(0, 4 * keyCount).forEach(_ -> writeRandomRow());
            commitBatch();
            offices.forEach(office -> pinPosition(office, ledger.getHead().horizon()));
            for (int batch = 0; batch < batchCount; batch++) {
                writeBatch();
                commitBatch();
                for (Office office : offices) {
                    if (random.nextInt(3) == 0 || ledger.getHead().horizon() - office.horizon > 5) {
                        deliverChanges(office);
                    }
                }
            }
            pins.values().forEach(SliceView::close);
            IntStream.range(0, 3).forEach(_ -> commitBatch());
            assertThat(ledger.getSharedRows().getByteCount()).isZero();
        }

        private void pinPosition(Office office, long horizon) {
            office.horizon = horizon;
            SliceView previous = pins.put(office, requireNonNull(ledger.findView(horizon, 0)));
            if (previous != null) {
                previous.close();
            }
        }

        private void writeBatch() {
            int choice = random.nextInt(4);
            if (choice == 0 || lastMove.isEmpty()) {
                movedList = random.nextInt(LIST_COUNT);
                IntStream.range(0, OFFICE_COUNT).forEach(office -> lastMove.put(office, random.nextBoolean()));
            } else if (choice == 1) {
                lastMove.replaceAll((_, isAssigned) -> !isAssigned);
            }
            lastMove.forEach((office, isAssigned) -> model.setAssigned(movedList, office, isAssigned));
            IntStream.range(0, random.nextInt(random.nextInt(4) == 0 ? 2 * keyCount : 20))
                    .forEach(_ -> writeRandomRow());
        }

        private void writeRandomRow() {
            int table = random.nextBoolean() ? PRODUCT : PRICE;
            if (random.nextInt(5) == 0) {
                model.deleteRow(table, chooseId());
            } else {
                model.upsertRow(table, chooseId(), random.nextInt(LIST_COUNT), chooseId());
            }
        }

        private long chooseId() {
            return random.nextInt(-keyCount / 2, keyCount / 2);
        }

        private void commitBatch() {
            long horizon = sliceStore.getPosition().horizon() + 1;
            ChangeSet changes = sliceStore.commitBatch(new Position(1, horizon, horizon));
            ledger.appendBatch(sliceStore.getPosition(), changes, () -> {});
            nanos += Duration.ofSeconds(1).toNanos();
            ledger.releaseHorizons(sliceStore::releaseHorizons);
            offices.forEach(office -> office.slicesByHorizon.put(horizon, model.computeSlice(office.id)));
        }

        private void deliverChanges(Office office) {
            int slot = sliceStore.findOfficeSlot(Integer.toString(office.id));
            Set<TableKey> sentKeys = new HashSet<>();
            try (RecentChanges changes = requireNonNull(ledger.findRecentChanges(
                            office.horizon, slot, 0, random.nextBoolean() ? 30 : Integer.MAX_VALUE));
                    Plan plan = random.nextInt(3) > 0
                            ? ledger.planRecentChanges(changes)
                            : requireNonNull(ledger.planCatchUp(
                                    Integer.toString(office.id),
                                    changes.getPin().getPosition()))) {
                for (int index = 0; index < plan.getGroupCount(); index++) {
                    sentKeys.addAll(deliverGroup(plan.readGroup(index), office));
                }
                assertThat(plan.getRowCount()).isEqualTo(sentKeys.size());
                pinPosition(office, plan.getTarget().horizon());
            }
            Map<TableKey, byte[]> expected = requireNonNull(office.slicesByHorizon.get(office.horizon));
            assertThat(office.rows).hasSameSizeAs(expected);
            assertThat(expected.keySet()).allMatch(key -> Arrays.equals(office.rows.get(key), expected.get(key)));
        }

        private List<TableKey> deliverGroup(RowGroup group, Office office) {
            List<TableKey> keys = new ArrayList<>();
            int maxBytes = random.nextBoolean() ? 1000 : 1 << 18;
            while (keys.size() < group.rowCount()) {
                int firstRow = keys.size();
                // A resumed transfer reads the entries of a selection too.
                office.applyChunk(
                        group.gatherChunk(ledger.getSchema(), ledger.getImages(), firstRow, maxBytes)
                                .filter(_ -> random.nextInt(8) > 0)
                                .orElseGet(() -> encodeEntries(group, firstRow, maxBytes)),
                        keys);
            }
            liveRowCount += group instanceof LiveGroup ? keys.size() : 0;
            if (group instanceof SelectedGroup) {
                assertThat(keys.stream().mapToLong(TableKey::id).toArray()).isSorted();
                sharedRowCount += keys.size();
            }
            return keys;
        }

        private Chunk encodeEntries(RowGroup group, int firstRow, int maxBytes) {
            List<byte[]> images = group.readEntries(SCHEMA, sliceStore.getImages(), firstRow, maxBytes).stream()
                    .map(RowGroup.Entry::image)
                    .toList();
            return ChunkCodec.encodeChunk(SCHEMA, group.table(), group.operation(), null, images);
        }
    }

    private static final class Office {
        final int id;
        final Map<TableKey, byte[]> rows = new HashMap<>();
        final Map<Long, Map<TableKey, byte[]>> slicesByHorizon = new HashMap<>();
        long horizon;

        Office(int id) {
            this.id = id;
        }

        /** Applies {@code chunk}, and appends its keys to {@code keys}. */
        void applyChunk(Chunk chunk, List<TableKey> keys) {
            RowBlock block = ChunkCodec.decodeChunk(SCHEMA, chunk);
            for (int index = 0; index < block.getRowCount(); index++) {
                Row row = block.moveTo(index);
                TableKey key = new TableKey(
                        chunk.table(),
                        row.getLong(chunk.operation() == Operation.DELETE ? 0 : PriceListModel.ID_COLUMN));
                keys.add(key);
                assertThat(rows.containsKey(key)).isEqualTo(chunk.operation() != Operation.INSERT);
                if (chunk.operation() == Operation.DELETE) {
                    rows.remove(key);
                } else {
                    rows.put(key, mergeColumns(key, row, chunk));
                }
            }
        }

        private byte[] mergeColumns(TableKey key, Row row, Chunk chunk) {
            BitSet changed = chunk.changedColumns();
            if (changed == null) {
                return RowWriter.encodeRow(row);
            }
            Row oldRow = new RowReader(SCHEMA.getTable(key.table()).columns()).wrap(requireNonNull(rows.get(key)));
            RowWriter writer = new RowWriter(row.getColumnCount());
            for (int column = 0; column < row.getColumnCount(); column++) {
                writer.addValue(changed.get(column) ? row : oldRow, column);
            }
            return writer.finishRow();
        }
    }
}
