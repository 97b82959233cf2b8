package dev.slicerelay.edge;

import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.Rule;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** An edge for the offices 1 and 2 of three. An item belongs to one office, and a share gives it to another. */
abstract class ItemFeedFixture {
    static final int ITEM = 1;
    static final int SHARE = 2;
    static final Schema SCHEMA = new Schema(
            1,
            List.of(
                    createTable(1, "office", createColumn(1, ValueKind.INTEGER)),
                    createTable(
                            2,
                            "item",
                            createColumn(1, ValueKind.INTEGER),
                            createColumn(2, ValueKind.INTEGER),
                            createColumn(3, ValueKind.BYTES)),
                    createTable(
                            3,
                            "share",
                            createColumn(1, ValueKind.INTEGER),
                            createColumn(2, ValueKind.INTEGER),
                            createColumn(3, ValueKind.INTEGER))),
            List.of(new ForeignKey("share_item", SHARE, List.of(2), ITEM, List.of(0))));
    static final int ITEM_COUNT = 3000;
    static final int VALUE_BYTES = 100;

    @TempDir
    Path directory;

    DirectFeed feed;
    final List<FeedRecord> records = new ArrayList<>();
    final List<byte[]> encodedRecords = new ArrayList<>();

    private static Column createColumn(int id, ValueKind kind) {
        return new Column(id, "c" + id, kind, 0, kind == ValueKind.BYTES ? "bytea" : "bigint", true);
    }

    private static Table createTable(long id, String name, Column... columns) {
        return new Table(id, "public", name, List.of(columns), List.of(0), List.of(), List.of());
    }

    static byte[] encodeRow(Object... values) {
        RowWriter writer = new RowWriter(values.length);
        for (Object value : values) {
            if (value instanceof byte[] bytes) {
                writer.addBytes(bytes, 0, bytes.length);
            } else {
                writer.addLong(((Number) value).longValue());
            }
        }
        return writer.finishRow();
    }

    /** Random bytes, which no encoding hides. */
    static byte[] createValue(long seed, int length) {
        byte[] value = new byte[length];
        new Random(seed).nextBytes(value);
        return value;
    }

    static byte[] createItem(int id, int office) {
        return encodeRow(id, office, createValue(id, VALUE_BYTES));
    }

    @BeforeEach
    void loadEdge() {
        feed = new DirectFeed(directory);
        feed.parent.beginRebuild(new Definition(
                1,
                SCHEMA,
                0,
                true,
                List.of(
                        new Rule(0, new Rule.OfficeColumn(0), null, 1),
                        new Rule(ITEM, new Rule.OfficeColumn(1), null, 2),
                        new Rule(SHARE, new Rule.OfficeColumn(1), null, 3))));
        feed.parent.loadRows(0, 0, List.of(encodeRow(1), encodeRow(2), encodeRow(3)));
        feed.parent.loadRows(
                ITEM,
                0,
                IntStream.range(0, ITEM_COUNT)
                        .mapToObj(id -> createItem(id, 1 + id % 3))
                        .toList());
        feed.commitBatch();
        feed.setOffices(List.of("1", "2"));
        feed.connect();
        feed.awaitEdge();
        ByteWriter parts = new ByteWriter();
        feed.setDataListener(data -> {
            parts.writeRaw(data.bytes(), 0, data.bytes().length);
            if (data.last()) {
                encodedRecords.add(parts.toByteArray());
                records.add(FeedCodec.decodeRecord(parts.toByteArray(), () -> SCHEMA));
                parts.clear();
            }
        });
    }

    @AfterEach
    void closeFeed() {
        feed.close();
    }

    void commitAndCheck() {
        feed.commitBatch();
        feed.awaitEdge();
        FeedPropertyTest.checkEdge(feed);
    }

    <T extends FeedRecord> Stream<T> streamRecords(Class<T> type) {
        return records.stream().filter(type::isInstance).map(type::cast);
    }

    long countItemImages() {
        return streamRecords(FeedRecord.Rows.class)
                .filter(rows -> rows.table() == ITEM && rows.kind() != FeedRecord.RowKind.KEY)
                .mapToLong(rows -> rows.values().size())
                .sum();
    }

    void disconnectBeyondTheWindow() {
        feed.disconnect();
        feed.runTasks(Long.MAX_VALUE);
        feed.commitBatch();
        feed.advanceClock(Duration.ofMinutes(1));
    }

    Stream<byte[]> streamItemKeys() {
        return streamRecords(FeedRecord.Rows.class)
                .filter(rows -> rows.table() == ITEM)
                .flatMap(rows -> rows.values().stream()
                        .map(value -> rows.kind() == FeedRecord.RowKind.KEY
                                ? value
                                : RowWriter.extractKey(SCHEMA.getTable(ITEM), value)));
    }
}
