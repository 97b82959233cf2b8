package dev.slicerelay.sqlitefile;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordBatchTest {
    private final Random random = new Random(1);

    @Test
    void prependsVarintsOfEveryLength() {
        byte[] bytes = new byte[Encoding.MAX_VARINT_SIZE];
        for (int shift = 0; shift < Long.SIZE; shift++) {
            for (long value : new long[] {(1L << shift) - 1, 1L << shift, -1L << shift}) {
                int offset = Encoding.prependVarint(bytes, bytes.length, value);
                assertThat(bytes.length - offset).isEqualTo(Encoding.getVarintSize(value));
                assertThat(Encoding.readVarint(bytes, offset)).isEqualTo(value);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 7, 100, 1500})
    void encodesTheSameRecordsAsRecordWriter(int fieldCount, @TempDir Path directory) throws IOException {
        RecordBatch batch = new RecordBatch();
        Map<Long, byte[]> expected = new TreeMap<>();
        try (SortSpace space = new SortSpace(directory, 1 << 16)) {
            ChangeSorter sorter = new ChangeSorter(space, KeyOrder.ROWID);
            for (int round = 0; round < 30; round++) {
                RecordWriter[] writers = fillBatch(batch, fieldCount);
                long[] rowids = createIntegers(writers.length);
                batch.encodeRows(rowids, 0);
                sorter.addChanges(batch);
                for (int row = 0; row < writers.length; row++) {
                    RecordWriter writer = writers[row];
                    writer.finishRecord();
                    expected.put(rowids[row], copyRange(writer.getBytes(), writer.getOffset(), writer.getLength()));
                }
            }
            ChangeCursor cursor = sorter.openCursor();
            for (Map.Entry<Long, byte[]> row : expected.entrySet()) {
                assertThat(cursor.advanceChange()).isTrue();
                assertThat(cursor.getRowid()).isEqualTo(row.getKey());
                assertThat(copyRange(cursor.getBytes(), cursor.getOffset(), cursor.getLength()))
                        .isEqualTo(row.getValue());
            }
            assertThat(cursor.advanceChange()).isFalse();
        }
    }

    /** Sets random values, and returns a writer with the same values for each row. */
    private RecordWriter[] fillBatch(RecordBatch batch, int fieldCount) {
        byte[] bytes = new byte[400];
        random.nextBytes(bytes);
        batch.startBatch(fieldCount, 1 + random.nextInt(300), bytes);
        RecordWriter[] writers = new RecordWriter[batch.getRowCount()];
        Arrays.setAll(writers, _ -> new RecordWriter());
        for (int field = 0; field < fieldCount; field++) {
            long[] values = createIntegers(writers.length);
            boolean isBlob = random.nextBoolean();
            if (isBlob) {
                Arrays.setAll(values, _ -> random.nextLong(200) << Integer.SIZE | random.nextLong(120));
                batch.setByteStrings(field, values, 0, false);
            } else {
                batch.setIntegers(field, values, 0);
            }
            for (int row = 0; row < writers.length; row++) {
                if (random.nextInt(10) == 0) {
                    batch.setNull(row, field);
                    writers[row].appendNull();
                } else if (isBlob) {
                    writers[row].appendBlob(bytes, (int) (values[row] >>> Integer.SIZE), (int) values[row]);
                } else {
                    writers[row].appendInteger(values[row]);
                }
            }
        }
        return writers;
    }

    private static byte[] copyRange(byte[] bytes, int offset, int length) {
        return Arrays.copyOfRange(bytes, offset, offset + length);
    }

    private long[] createIntegers(int count) {
        return random.longs(count)
                .map(value -> value >> random.nextInt(Long.SIZE))
                .toArray();
    }
}
