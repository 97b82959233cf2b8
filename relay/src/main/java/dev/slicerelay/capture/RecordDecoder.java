package dev.slicerelay.capture;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.Schema;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Converts the tuples of the journal query to images, under one catalog state. Not thread-safe. */
final class RecordDecoder {
    private static final Logger LOG = LoggerFactory.getLogger(RecordDecoder.class);

    private final Schema schema;
    private final CatalogState state;
    private final Long2IntMap tableOfRelation;
    private final Long2ObjectOpenHashMap<RecordParser> parsers = new Long2ObjectOpenHashMap<>();
    private final ByteWriter scratch = new ByteWriter();

    /** A change record. One with neither image is unreadable. */
    @SuppressWarnings("ArrayRecordComponent")
    record ChangeRecord(int table, byte @Nullable [] oldImage, byte @Nullable [] newImage) {}

    RecordDecoder(Schema schema, CatalogState state) {
        this(schema, state, new Long2IntOpenHashMap());
        for (int table = 0; table < schema.tables().size(); table++) {
            for (long relation : state.tables().get(table).leaves().keySet()) {
                tableOfRelation.put(relation, table);
            }
        }
    }

    private RecordDecoder(Schema schema, CatalogState state, Long2IntMap tableOfRelation) {
        this.schema = schema;
        this.state = state;
        this.tableOfRelation = tableOfRelation;
    }

    /** Returns a decoder for another thread. */
    RecordDecoder copyDecoder() {
        return new RecordDecoder(schema, state, tableOfRelation);
    }

    /** Omits the records of {@code skippedTables} and of relations that are not captured. */
    List<ChangeRecord> decodeTuples(List<JournalTuple> tuples, BitSet skippedTables) {
        List<ChangeRecord> records = new ArrayList<>(tuples.size());
        for (JournalTuple tuple : tuples) {
            int table = tableOfRelation.getOrDefault(tuple.relation(), -1);
            if (table >= 0 && !skippedTables.get(table)) {
                records.add(
                        tuple.xid() >= state.tables().get(table).firstReliableXid()
                                ? decodeImages(tuple, table)
                                : new ChangeRecord(table, null, null));
            }
        }
        return records;
    }

    private ChangeRecord decodeImages(JournalTuple tuple, int table) {
        long relation = tuple.relation();
        RecordParser parser = parsers.computeIfAbsent(
                relation,
                (long _) -> new RecordParser(
                        schema,
                        table,
                        requireNonNull(state.tables().get(table).leaves().get(relation)),
                        state.tables().get(table).labels()));
        try {
            return new ChangeRecord(
                    table,
                    decodeImage(tuple.oldRow(), tuple.xid(), parser),
                    decodeImage(tuple.newRow(), tuple.xid(), parser));
        } catch (MalformedDataException e) {
            // A column's type can change and change back between two horizons.
            LOG.debug(
                    "A record of table {} does not match its columns",
                    schema.getTable(table).getDisplayName(),
                    e);
            return new ChangeRecord(table, null, null);
        }
    }

    private byte @Nullable [] decodeImage(@Nullable ByteBuffer text, long xid, RecordParser parser) {
        return text == null
                ? null
                : parser.parseRecord(text.array(), text.arrayOffset(), text.remaining(), xid, scratch);
    }
}
