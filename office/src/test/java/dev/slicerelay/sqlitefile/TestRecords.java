package dev.slicerelay.sqlitefile;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** Records as lists of {@link #NULL}, Long, Double, String and ByteBuffer. */
final class TestRecords {
    static final Object NULL = Optional.empty();

    private static final String CHARACTERS = "aAbZ_ \0é";

    private TestRecords() {}

    static KeyOrder createBinaryOrder(int fieldCount) {
        return KeyOrder.createIndexOrder(
                Collections.nCopies(fieldCount, Collation.BINARY).toArray(Collation[]::new), new boolean[fieldCount]);
    }

    static RecordWriter encodeRecord(List<?> values) {
        RecordWriter writer = new RecordWriter();
        writer.startRecord();
        for (Object value : values) {
            switch (value) {
                case Long integer -> writer.appendInteger(integer);
                case Double real -> writer.appendReal(real);
                case ByteBuffer blob -> writer.appendBlob(blob.array(), 0, blob.capacity());
                case String text -> {
                    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
                    writer.appendText(bytes, 0, bytes.length);
                }
                default -> writer.appendNull();
            }
        }
        writer.finishRecord();
        return writer;
    }

    static RecordReader wrapValues(List<?> values) throws IOException {
        RecordWriter writer = encodeRecord(values);
        RecordReader reader = new RecordReader();
        reader.wrapRecord(writer.getBytes(), writer.getOffset(), writer.getLength());
        return reader;
    }

    static List<Object> decodeRecord(RecordReader reader) {
        List<Object> values = new ArrayList<>();
        for (int field = 0; field < reader.getFieldCount(); field++) {
            int offset = reader.getFieldOffset(field);
            byte[] bytes = Arrays.copyOfRange(reader.getBytes(), offset, offset + reader.getFieldLength(field));
            if (reader.isInteger(field)) {
                values.add(reader.getInteger(field));
            } else if (reader.isReal(field)) {
                values.add(reader.getReal(field));
            } else if (reader.isText(field)) {
                values.add(new String(bytes, StandardCharsets.UTF_8));
            } else {
                values.add(reader.isBlob(field) ? ByteBuffer.wrap(bytes) : NULL);
            }
        }
        return values;
    }

    static List<Object> decodeChange(ChangeCursor change) throws IOException {
        RecordReader reader = new RecordReader();
        reader.wrapRecord(change.getBytes(), change.getOffset(), change.getLength());
        return decodeRecord(reader);
    }

    static void addRow(ChangeSorter sorter, long rowid, List<?> values) throws IOException {
        RecordWriter writer = encodeRecord(values);
        sorter.addRow(rowid, writer.getBytes(), writer.getOffset(), writer.getLength());
    }

    static void addEntry(ChangeSorter sorter, List<?> values, boolean isDelete) throws IOException {
        RecordWriter writer = encodeRecord(values);
        sorter.addEntry(writer.getBytes(), writer.getOffset(), writer.getLength(), isDelete);
    }

    static Object convertFromJdbc(@Nullable Object value) {
        return switch (value) {
            case null -> NULL;
            case Integer integer -> Long.valueOf(integer);
            case byte[] bytes -> ByteBuffer.wrap(bytes);
            default -> value;
        };
    }

    static void bindValues(PreparedStatement statement, List<Object> values) throws SQLException {
        for (int index = 0; index < values.size(); index++) {
            Object value = values.get(index);
            statement.setObject(
                    index + 1, value instanceof ByteBuffer blob ? blob.array() : NULL.equals(value) ? null : value);
        }
    }

    /** Returns small integers, integers of every width, and neighbours of powers of two. */
    static long generateInteger(Random random) {
        return switch (random.nextInt(8)) {
            case 0 -> random.nextLong() >> random.nextInt(64);
            case 1 -> ((random.nextBoolean() ? 1L : -1L) << random.nextInt(64)) + random.nextInt(-2, 3);
            case 2 -> random.nextInt(3);
            default -> random.nextInt(4000);
        };
    }

    /** Returns values of all types that often collide under a collation or share a long prefix. */
    static Object generateValue(Random random, int maxLength) {
        return switch (random.nextInt(10)) {
            case 0 -> NULL;
            case 1, 2, 3 -> Long.valueOf(generateInteger(random));
            case 4 -> Double.valueOf((double) generateInteger(random) / (random.nextBoolean() ? 1 : -4));
            case 5 -> Double.valueOf(Math.scalb(random.nextGaussian(), random.nextInt(-1100, 1100)));
            case 6 -> ByteBuffer.wrap(generateText(random, maxLength).getBytes(StandardCharsets.UTF_8));
            default -> generateText(random, maxLength);
        };
    }

    private static String generateText(Random random, int maxLength) {
        int prefixLength = random.nextInt(8) == 0 ? random.nextInt(maxLength) : random.nextInt(4) * 5;
        StringBuilder text = new StringBuilder("k".repeat(prefixLength));
        for (int remaining = random.nextInt(6); remaining > 0; remaining--) {
            text.append(CHARACTERS.charAt(random.nextInt(CHARACTERS.length())));
        }
        return text.toString();
    }
}
