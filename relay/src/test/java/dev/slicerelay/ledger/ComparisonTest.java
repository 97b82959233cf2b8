package dev.slicerelay.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.closure.SliceStore;
import dev.slicerelay.io.SpillBuffer;
import dev.slicerelay.ledger.compare.Comparison;
import dev.slicerelay.ledger.window.DifferenceSink;
import dev.slicerelay.ledger.window.LedgerOptions;
import dev.slicerelay.ledger.window.SliceView;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.protocol.ComparisonScanner;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.protocol.RowSource;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.Rule;
import dev.slicerelay.store.rows.RowImages;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ComparisonTest {
    private static final List<Column> COLUMNS = List.of(
            new Column(1, "id", ValueKind.INTEGER, 0, "bigint", true),
            new Column(2, "version", ValueKind.INTEGER, 0, "bigint", true));
    private static final Schema SCHEMA = new Schema(
            1,
            List.of(
                    new Table(1, "public", "branch", COLUMNS, List.of(0), List.of(), List.of()),
                    new Table(2, "public", "item", COLUMNS, List.of(0), List.of(), List.of())),
            List.of());
    private static final Definition DEFINITION =
            new Definition(1, SCHEMA, 0, true, List.of(new Rule(1, new Rule.AllOffices(), null, 1)));

    @TempDir
    Path directory;

    private int scanCount;
    private long answerBytes;

    /** In each run of {@code period} keys, the remote side lacks one, has another version of one, and has a surplus one. */
    @ParameterizedTest
    @CsvSource({"30, 10, 500", "100000, 50000, 15000", "100000, 100, 700000", "2200000, 10, 33000000"})
    void differenceIsFoundInOneRemoteScan(int rowCount, int period, long maxAnswerBytes) throws IOException {
        Map<Operation, List<Integer>> difference = compareRows(rowCount, (table, consumer) -> {
            RowReader reader = new RowReader(COLUMNS);
            scanCount += table;
            for (int id = 0; table == 1 && id < rowCount; id++) {
                consumer.accept(
                        reader.wrap(encodeRow(id % period == 0 ? rowCount + id : id, id % period == 1 ? 1 : 0)));
            }
        });

        assertThat(difference)
                .isEqualTo(Map.of(
                        Operation.INSERT, listIds(0, period, rowCount / period),
                        Operation.UPDATE, listIds(1, period, rowCount / period),
                        Operation.DELETE, listIds(rowCount, period, rowCount / period)));
        assertThat(scanCount).isOne();
        assertThat(answerBytes).isLessThan(maxAnswerBytes);
    }

    @Test
    void bucketsThatAreEmptyOnTheRemoteSideAreInserted() throws IOException {
        Map<Operation, List<Integer>> difference = compareRows(
                50_000,
                (table, consumer) -> IntStream.range(0, table * 100)
                        .forEach(id -> consumer.accept(new RowReader(COLUMNS).wrap(encodeRow(id, 0)))));

        assertThat(difference).isEqualTo(Map.of(Operation.INSERT, listIds(100, 1, 49_900)));
    }

    private Map<Operation, List<Integer>> compareRows(int rowCount, RowSource remoteRows) throws IOException {
        try (SliceStore sliceStore = SliceStore.create(directory.resolve("store"), DEFINITION)) {
            sliceStore.loadRows(0, List.of(encodeRow(1, 0)));
            sliceStore.loadRows(
                    1,
                    IntStream.range(0, rowCount)
                            .mapToObj(id -> encodeRow(id, 0))
                            .toList());
            sliceStore.commitBatch(new Position(1, 1, 1));
            Ledger ledger = new Ledger(
                    sliceStore,
                    1,
                    sliceStore.getPosition(),
                    new ReentrantLock(),
                    directory.resolve("ledger"),
                    LedgerOptions.createDefault(Duration.ofDays(1), Runnable::run));
            IdCollector collector = new IdCollector(sliceStore.getImages(), new EnumMap<>(Operation.class));
            try (SliceView view = ledger.openView("1");
                    Comparison comparison = ledger.startComparison(
                            view, Comparison.createFirstQuery(SCHEMA, true), Comparison.Method.SHARED_SCAN, collector);
                    ComparisonScanner scanner =
                            new ComparisonScanner(SCHEMA, remoteRows, new SpillBuffer(directory, 1000))) {
                while (!comparison.isComplete()) {
                    byte[] answer = scanner.computeAnswer(comparison.getQuery());
                    answerBytes += answer.length;
                    comparison.processAnswer(answer);
                }
            }
            collector.ids().values().forEach(Collections::sort);
            return collector.ids();
        }
    }

    private static List<Integer> listIds(int first, int step, int count) {
        return IntStream.range(0, count).mapToObj(index -> first + index * step).toList();
    }

    private static byte[] encodeRow(int id, int version) {
        RowWriter writer = new RowWriter(2);
        writer.addLong(id);
        writer.addLong(version);
        return writer.finishRow();
    }

    private record IdCollector(RowImages images, Map<Operation, List<Integer>> ids) implements DifferenceSink {
        @Override
        public void insertRow(int table, int row, long address) {
            addId(Operation.INSERT, images.readImage(address));
        }

        @Override
        public void updateRow(int table, int row, long oldAddress, long newAddress) {
            addId(Operation.UPDATE, images.readImage(newAddress));
        }

        @Override
        public void deleteKey(int table, byte[] key) {
            addId(Operation.DELETE, key);
        }

        private void addId(Operation operation, byte[] image) {
            ids.computeIfAbsent(operation, _ -> new ArrayList<>())
                    .add((int) RowReader.forKeys(SCHEMA.getTable(1)).wrap(image).getLong(0));
        }
    }
}
