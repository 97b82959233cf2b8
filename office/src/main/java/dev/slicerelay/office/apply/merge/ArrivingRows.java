package dev.slicerelay.office.apply.merge;

import dev.slicerelay.protocol.ChunkBuffers;
import dev.slicerelay.protocol.RowBlock;
import dev.slicerelay.sqlitefile.BatchSorter;
import dev.slicerelay.sqlitefile.ChangeCursor;
import dev.slicerelay.sqlitefile.ChangeListener;
import dev.slicerelay.sqlitefile.ChangeSorter;
import dev.slicerelay.sqlitefile.Collation;
import dev.slicerelay.sqlitefile.DatabaseEditor;
import dev.slicerelay.sqlitefile.KeyOrder;
import dev.slicerelay.sqlitefile.RecordBatch;
import dev.slicerelay.sqlitefile.RecordReader;
import dev.slicerelay.sqlitefile.RecordWriter;
import dev.slicerelay.sqlitefile.SortSpace;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rowids of the delivered rows of a table with a hidden rowid. Not thread-safe.
 *
 * <p>Each row gets a <em>provisional</em> rowid, which counts up from the table's largest in the order of arrival. So index entries
 * can be prepared, and new rows need no sort. The key's index is merged first, which shows what each row is:
 *
 * <ul>
 *   <li><em>appended</em>, if its key is new. It keeps its provisional rowid.
 *   <li><em>replacing</em>, if its key is stored. It takes the stored row's rowid.
 *   <li>superseded by a later change of its key, and then skipped.
 * </ul>
 *
 * A chunk with only appended rows goes from the spool to the end of the b-tree. The rows of any other are sorted by rowid, and the
 * prepared entries of those that are not appended are cancelled.
 */
final class ArrivingRows implements ChangeListener {
    private static final KeyOrder ORDINAL_ORDER =
            KeyOrder.createIndexOrder(new Collation[] {Collation.BINARY, Collation.BINARY}, new boolean[2]);

    private final TableLayout layout;
    private final RowChanges rows;
    private final EntryChanges keys;
    private final int keyFieldCount;
    private final long firstRowid;
    private final Deque<ChunkBuffers> idleBuffers;
    private final List<Part> parts = new ArrayList<>();
    private final RowidSource.Buffer rowidBuffer = new RowidSource.Buffer();
    private final BatchSorter batchSorter = new BatchSorter();
    private final RecordReader reader = new RecordReader();
    private final RecordWriter writer = new RecordWriter();

    // A row's ordinal is its provisional rowid minus firstRowid.
    private final BitSet appendedOrdinals = new BitSet();

    /** Entries of the ordinal of a replacing row, and the rowid that it takes. */
    private final ChangeSorter replacements;

    /** The rows that came from no chunk, under their provisional rowids. */
    private final ChangeSorter records;

    private int rowCount;

    /** A chunk of inserts or updates. */
    private record Part(ChunkRun.ChunkSource source, RecordEncoder encoder, int firstOrdinal, int endOrdinal) {}

    /** {@code keys} are the changes of the key's index, and {@code maxRowid} is the largest rowid of the table. */
    ArrivingRows(
            TableLayout layout,
            RowChanges rows,
            EntryChanges keys,
            long maxRowid,
            SortSpace space,
            Deque<ChunkBuffers> idleBuffers) {
        if (maxRowid > Long.MAX_VALUE - Integer.MAX_VALUE) {
            throw new MergeDeclinedException(layout.getName(), "has nearly the largest possible rowid");
        }
        this.layout = layout;
        this.rows = rows;
        this.keys = keys;
        this.idleBuffers = idleBuffers;
        keyFieldCount = rows.getKeyFields().size();
        firstRowid = maxRowid + 1;
        replacements = new ChangeSorter(space, ORDINAL_ORDER);
        records = new ChangeSorter(space, KeyOrder.ROWID);
    }

    EntryChanges getKeys() {
        return keys;
    }

    /** Returns the last field for the deleted entries of the key's index, which the merge ignores. */
    RowidSource getUnusedRowids() {
        return new RowidSource.Sequence(2, rowidBuffer);
    }

    boolean isTableEmpty() {
        return firstRowid == 1;
    }

    /** Adds a chunk of inserts or updates, and returns its provisional rowids. They follow any {@link RowClustering} {@code groups}. */
    RowidSource addChunk(
            ChunkRun.ChunkSource source,
            int chunkRowCount,
            byte @Nullable [] groups,
            Function<RowidSource, RecordEncoder> encoders) {
        if (chunkRowCount > Integer.MAX_VALUE - rowCount) {
            throw new MergeDeclinedException(layout.getName(), "has more than " + rowCount + " changes");
        }
        RowidSource rowids = groups == null
                ? new RowidSource.Sequence(firstRowid + rowCount, rowidBuffer)
                : new RowidSource.Permutation(firstRowid + rowCount, groups, rowidBuffer);
        RecordEncoder encoder = encoders.apply(rowids);
        parts.add(new Part(
                source,
                groups == null ? encoder : new RecordEncoder.Sorted(encoder, batchSorter),
                rowCount,
                rowCount + chunkRowCount));
        rowCount += chunkRowCount;
        return rowids;
    }

    /** Adds an insert or update with its entry in the key's index, and returns its provisional rowid. No chunk may follow it. */
    long addRecord(RecordReader row) throws IOException {
        long rowid = firstRowid + rowCount++;
        records.addRow(rowid, row.getBytes(), row.getOffset(), row.getLength());
        keys.addEntry(rowid, row);
        return rowid;
    }

    /** Merges the key's index, and adds the table's changes to its {@link RowChanges}. */
    void mergeKeys(DatabaseEditor editor, LayoutCatalog catalog, EntryChanges[] preparedProjections)
            throws IOException {
        if (editor.openCursor(catalog.getRootPage(layout.tree()), KeyOrder.ROWID)
                        .findMaxRowid()
                >= firstRowid) {
            throw new MergeDeclinedException(layout.getName(), "has a row that another program has just inserted");
        }
        ChangeSorter sorter = keys.getSorter();
        editor.mergeChanges(catalog.getRootPage(rows.getKeyTree()), sorter.getOrder(), sorter.openCursor(), 0, this);
        ChunkRun appendedChunks = new ChunkRun(idleBuffers);
        List<Part> mixedParts = new ArrayList<>();
        for (Part part : parts) {
            if (appendedOrdinals.get(part.firstOrdinal, part.endOrdinal).cardinality()
                    == part.endOrdinal - part.firstOrdinal) {
                appendedChunks.addChunk(part.source, part.encoder, part.encoder);
            } else {
                mixedParts.add(part);
            }
        }
        RowSorter rowSorter = new RowSorter(preparedProjections);
        rowSorter.addParts(mixedParts);
        for (ChangeCursor record = records.openCursor(); record.advanceChange(); ) {
            rowSorter.addRow((int) (record.getRowid() - firstRowid), Fields.readChange(record, reader));
        }
        replacements.discardChanges();
        records.discardChanges();
        rows.getSorter().addRun(appendedChunks);
    }

    @Override
    public @Nullable RecordWriter acceptChange(ChangeCursor change, @Nullable RecordReader oldRecord)
            throws IOException {
        if (oldRecord == null) {
            if (!change.isDelete()) {
                appendedOrdinals.set(readOrdinal(change));
            }
            return null;
        }
        if (oldRecord.getFieldCount() != keyFieldCount + 1 || !oldRecord.isInteger(keyFieldCount)) {
            throw new MergeDeclinedException("index " + rows.getKeyTree().name() + " has an entry without a rowid");
        }
        rows.requireIdenticalKey(change, oldRecord);
        long rowid = oldRecord.getInteger(keyFieldCount);
        if (change.isDelete()) {
            rows.getSorter().addRowDelete(rowid);
            return null;
        }
        replacements.addIntegerEntry(readOrdinal(change), rowid, false);
        writer.startRecord();
        for (int field = 0; field <= keyFieldCount; field++) {
            writer.appendField(oldRecord, field);
        }
        writer.finishRecord();
        return writer;
    }

    private int readOrdinal(ChangeCursor change) throws IOException {
        long rowid = change.isIntegerEntry()
                ? change.getRowid()
                : Fields.readChange(change, reader).getInteger(keyFieldCount);
        return (int) (rowid - firstRowid);
    }

    /** Adds rows, in ascending order of their ordinals, to the table's sorter under their final rowids. */
    private final class RowSorter {
        private final EntryChanges[] preparedProjections;
        private final ChangeCursor replacement = replacements.openCursor();
        private boolean hasReplacement = replacement.advanceChange();

        RowSorter(EntryChanges[] preparedProjections) throws IOException {
            this.preparedProjections = preparedProjections;
        }

        void addParts(List<Part> mixedParts) throws IOException {
            ChunkBuffers buffers = idleBuffers.isEmpty() ? new ChunkBuffers() : idleBuffers.pop();
            RecordBatch batch = new RecordBatch();
            for (Part part : mixedParts) {
                RowBlock block = part.source.openRows(buffers);
                for (int firstRow = 0; firstRow < block.getRowCount(); firstRow += batch.getRowCount()) {
                    part.encoder.encodeBatch(block, firstRow, batch);
                    for (int row = 0; row < batch.getRowCount(); row++) {
                        addRow(part.firstOrdinal + firstRow + row, batch.readRecord(row));
                    }
                }
            }
            idleBuffers.push(buffers);
        }

        void addRow(int ordinal, RecordReader row) throws IOException {
            if (appendedOrdinals.get(ordinal)) {
                rows.putRow(firstRowid + ordinal, row);
                return;
            }
            for (EntryChanges projection : preparedProjections) {
                projection.cancelEntry(firstRowid + ordinal, row);
            }
            if (hasReplacement && replacement.getIntegerValue() == ordinal) {
                rows.putRow(replacement.getRowid(), row);
                hasReplacement = replacement.advanceChange();
            }
        }
    }
}
