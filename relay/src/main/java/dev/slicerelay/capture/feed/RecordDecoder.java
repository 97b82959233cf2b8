package dev.slicerelay.capture.feed;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.capture.catalog.LeafRelation;
import dev.slicerelay.capture.catalog.TableFingerprint;
import dev.slicerelay.capture.horizon.FeedPoint;
import dev.slicerelay.keys.KeyUpdates;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.source.RecordPack;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Converts the tuples of the journal query to images of one schema. Not thread-safe. */
public final class RecordDecoder {
    private final Definition definition;
    private final Schema schema;
    private final List<LeafRelation> relations;
    private final List<RecordLayouts> layouts;
    private final Long2IntMap leafOfRelationId;
    private final Int2ObjectOpenHashMap<RecordParser> parsers = new Int2ObjectOpenHashMap<>();
    /** For the old and the new image, by table. */
    private final Int2ObjectOpenHashMap<RowReader[]> readers = new Int2ObjectOpenHashMap<>();

    private final ByteWriter scratch = new ByteWriter();

    /**
     * The reliable images of a change record.
     *
     * @param leaf an index into {@link #getRelations}
     * @param freesKey whether the record deletes the row of {@code oldImage}, or gives it another key
     * @param isPartial whether a column that is NULL in both images has any value, which is the same in both
     */
    @SuppressWarnings("ArrayRecordComponent")
    record ChangeRecord(
            int leaf, byte @Nullable [] oldImage, byte @Nullable [] newImage, boolean freesKey, boolean isPartial) {
        ChangeRecord(int leaf, byte @Nullable [] oldImage, byte @Nullable [] newImage, boolean freesKey) {
            this(leaf, oldImage, newImage, freesKey, false);
        }
    }

    /** Creates a decoder that omits the records of all relations but the keys of {@code layouts}. */
    RecordDecoder(Definition definition, Map<LeafRelation, RecordLayouts> layouts) {
        this(definition, List.copyOf(layouts.keySet()), List.copyOf(layouts.values()), new Long2IntOpenHashMap());
        relations.forEach(relation -> leafOfRelationId.put(relation.id(), leafOfRelationId.size()));
    }

    private RecordDecoder(
            Definition definition,
            List<LeafRelation> relations,
            List<RecordLayouts> layouts,
            Long2IntMap leafOfRelationId) {
        this.definition = definition;
        schema = definition.schema();
        this.relations = relations;
        this.layouts = layouts;
        this.leafOfRelationId = leafOfRelationId;
    }

    /** Returns the decoder of the batches after {@code point} that have its catalog state. */
    public static RecordDecoder forState(FeedPoint point) {
        Map<LeafRelation, RecordLayouts> layouts = new LinkedHashMap<>();
        for (LeafRelation relation : point.listRelations(point.listTables())) {
            TableFingerprint table = point.state().tables().get(relation.table());
            TableFingerprint.Leaf leaf = requireNonNull(table.leaves().get(relation.id()));
            layouts.put(relation, new RecordLayouts(leaf, leaf, table.labels()));
        }
        return new RecordDecoder(point.definition(), layouts);
    }

    /** Returns a decoder for another thread. */
    RecordDecoder copyDecoder() {
        return new RecordDecoder(definition, relations, layouts, leafOfRelationId);
    }

    List<LeafRelation> getRelations() {
        return relations;
    }

    int countTriggers(int leaf) {
        return layouts.get(leaf).after().countTriggers();
    }

    /** Returns the table of each of {@link #getRelations}. */
    List<Table> listTables() {
        return relations.stream()
                .map(relation -> schema.getTable(relation.table()))
                .toList();
    }

    /** Adds to {@code reads} what must be read from the source in place of the images that are missing or in doubt. */
    List<ChangeRecord> decodeTuples(List<JournalTuple> tuples, RequiredReads reads, KeyUpdates keyUpdates) {
        List<ChangeRecord> records = new ArrayList<>(tuples.size());
        for (JournalTuple tuple : tuples) {
            int leaf = leafOfRelationId.getOrDefault(tuple.relation(), -1);
            if (leaf < 0) {
                continue;
            }
            if (relations.get(leaf).table() == definition.officesTable()) {
                reads.addOfficeRecord();
            }
            for (RecordPack.Images images : tuple.splitPack()) {
                if (images.oldRow() == null && images.newRow() == null) {
                    reads.requireCopy(relations.get(leaf), "one of its rows could not be journaled");
                } else if (images.kind() != RecordPack.Kind.DOUBTFUL) {
                    records.add(decodeRecord(leaf, images, tuple.xid(), reads, keyUpdates));
                } else {
                    requireRead(leaf, images.oldRow(), tuple.xid(), reads);
                    requireRead(leaf, images.newRow(), tuple.xid(), reads);
                }
            }
        }
        return records;
    }

    private ChangeRecord decodeRecord(
            int leaf, RecordPack.Images images, long xid, RequiredReads reads, KeyUpdates keyUpdates) {
        byte[] oldImage = decodeImage(leaf, images.oldRow(), xid, reads);
        byte[] newImage = decodeImage(leaf, images.newRow(), xid, reads);
        boolean freesKey = images.newRow() == null
                || (oldImage != null && newImage != null && addKeyUpdate(leaf, oldImage, newImage, keyUpdates));
        boolean isPartial = images.kind() == RecordPack.Kind.PARTIAL;
        if (isPartial
                && (freesKey || schema.getTable(relations.get(leaf).table()).hasSyntheticKey())) {
            // The trigger knew another key.
            requireRead(leaf, images.oldRow(), xid, reads);
            requireRead(leaf, images.newRow(), xid, reads);
            return new ChangeRecord(leaf, null, null, false);
        }
        if (isPartial && newImage != null && lacksKeyValue(leaf, newImage)) {
            reads.requireCopy(relations.get(leaf), "one of its records omits a column that has become part of its key");
            return new ChangeRecord(leaf, null, null, false);
        }
        return new ChangeRecord(leaf, oldImage, newImage, freesKey, isPartial);
    }

    private boolean lacksKeyValue(int leaf, byte[] image) {
        int tableIndex = relations.get(leaf).table();
        RowReader row = getReaders(tableIndex)[0].wrap(image);
        return schema.getTable(tableIndex).keyColumns().stream().anyMatch(row::isNull);
    }

    private RowReader[] getReaders(int tableIndex) {
        List<Column> columns = schema.getTable(tableIndex).columns();
        return readers.computeIfAbsent(
                tableIndex, (int _) -> new RowReader[] {new RowReader(columns), new RowReader(columns)});
    }

    /** Returns whether the update changes the key. */
    private boolean addKeyUpdate(int leaf, byte[] oldImage, byte[] newImage, KeyUpdates keyUpdates) {
        int tableIndex = relations.get(leaf).table();
        Table table = schema.getTable(tableIndex);
        RowReader[] rows = getReaders(tableIndex);
        return keyUpdates.addRecord(table, rows[0].wrap(oldImage), rows[1].wrap(newImage));
    }

    private byte @Nullable [] decodeImage(int leaf, @Nullable ByteBuffer text, long xid, RequiredReads reads) {
        if (text == null) {
            return null;
        }
        byte[] image = getParser(leaf).parseRecord(text, xid, scratch);
        if (image == null) {
            requireRead(leaf, text, xid, reads);
        }
        return image;
    }

    /** Requires a read of the row that has the key of {@code text}. */
    private void requireRead(int leaf, @Nullable ByteBuffer text, long xid, RequiredReads reads) {
        LeafRelation relation = relations.get(leaf);
        if (text == null || reads.requiresCopy(relation)) {
            return;
        }
        List<List<String>> keys = getParser(leaf).listCandidateKeys(text, xid);
        if (keys.isEmpty()) {
            reads.requireCopy(relation, "the key of one of its records is in doubt");
        } else {
            reads.requireKeys(relation, keys);
        }
    }

    private RecordParser getParser(int leaf) {
        RecordParser parser = parsers.get(leaf);
        if (parser == null) {
            parser = new RecordParser(schema, relations.get(leaf).table(), layouts.get(leaf));
            parsers.put(leaf, parser);
        }
        return parser;
    }
}
