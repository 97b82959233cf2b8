package dev.slicerelay.office.apply.merge;

import dev.slicerelay.protocol.ChunkBuffers;
import dev.slicerelay.protocol.Operation;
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
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Collects the changes of one table, and then merges them into its b-tree and those of its indexes. Not thread-safe.
 *
 * <p>The caller supplies some fields of each row. The others are <em>local</em>: a stored row keeps them, and a new row gets
 * their defaults or saved values.
 *
 * <p>Index entries are <em>prepared</em>, which means added and sorted before the write lock is taken, if they depend only on
 * supplied fields. Under the lock, the merge of the table then adds only the changes that the stored rows imply. That is
 * exact because the last change of an entry wins, and because adding an existing entry has no effect. It would not be if a row
 * were superseded within the delivery, so the prepared entries are then discarded.
 */
final class TableMerge implements ChangeListener {
    /** An update seldom changes an entry, so preparing many would rewrite index pages needlessly. */
    private static final int MAX_PREPARED_UPDATE_COUNT = 4096;

    private final TableLayout layout;
    private final SortSpace space;
    private final RowChanges rows;
    private final LocalFields localFields;
    private final boolean hasRowid;
    private final @Nullable TableRemainder remainder;
    private final @Nullable RowEvaluator evaluator;
    private final RecordWriter entryBuffer = new RecordWriter();
    private final RecordReader newRow = new RecordReader();
    /** The changes of each index that is merged after the table. */
    private final Map<TreeLayout, EntryChanges> indexChanges = new LinkedHashMap<>();

    // These are arrays because the loops over them run for each row.
    private EntryChanges[] allProjections = {};
    private EntryChanges[] preparedProjections = {};
    private EntryChanges[] unpreparedProjections = {};
    private @Nullable ArrivingRows arrivingRows;
    private int[] notNullFields;
    private boolean isInsertPrepared;
    private boolean hasAnnouncedDelete;
    private long announcedRowCount;
    private long announcedUpdateCount;
    private long insertCount;
    private long updateCount;
    private long deleteCount;

    /** Without a {@code remainder}, a refused row declines the merge, and no trigger fires. */
    TableMerge(
            TableLayout layout,
            RowChanges rows,
            LocalFields localFields,
            @Nullable TableRemainder remainder,
            SortSpace space) {
        this.remainder = remainder;
        evaluator = RowEvaluator.createEvaluator(layout, space);
        this.layout = layout;
        this.rows = rows;
        this.localFields = localFields;
        this.space = space;
        hasRowid = layout.tree().isKeyedByRowid();
        List<Integer> required = new ArrayList<>();
        for (int field = 0; field < layout.fields().size(); field++) {
            if (field != layout.rowidField()
                    && !localFields.isLocal(field)
                    && (layout.fields().get(field).notNull()
                            || rows.getKeyFields().contains(field))) {
                required.add(field);
            }
        }
        notNullFields = Fields.toArray(required);
        for (TreeLayout index : layout.indexes()) {
            indexChanges.put(index, addProjection(index.fields(), index.order(), EntryChanges.Filter.ALL));
        }
    }

    /** Makes a table with a hidden rowid take its changes by key, from the result. Must precede {@link #trackValues} and all rows. */
    ArrivingRows resolveRowids(long maxRowid, Deque<ChunkBuffers> idleBuffers) {
        TreeLayout keyTree = rows.getKeyTree();
        EntryChanges replaced = indexChanges.remove(keyTree);
        allProjections = removeProjection(allProjections, replaced);
        preparedProjections = removeProjection(preparedProjections, replaced);
        KeyOrder order = keyTree.order().createPrefixOrder(keyTree.uniqueFieldCount());
        EntryChanges keys = new EntryChanges(keyTree.fields(), order, EntryChanges.Filter.ALL, space, entryBuffer);
        arrivingRows = new ArrivingRows(layout, rows, keys, maxRowid, space, idleBuffers);
        return arrivingRows;
    }

    /** Returns the sorter of the changes by key. */
    ChangeSorter getKeySorter() {
        return arrivingRows == null ? rows.getSorter() : arrivingRows.getKeys().getSorter();
    }

    TableLayout getLayout() {
        return layout;
    }

    RowChanges getRows() {
        return rows;
    }

    LocalFields getLocalFields() {
        return localFields;
    }

    /** Returns entries that start with the values of {@code fields} that the merge adds or removes. Must precede all rows. */
    EntryChanges trackValues(List<Integer> fields, EntryChanges.Filter filter) {
        // Under NOCASE, the added entry of 'A' supersedes the removed entry of 'a'.
        boolean isAdded = filter == EntryChanges.Filter.ADDED;
        if (arrivingRows != null
                && arrivingRows.getKeys().providesValues(fields, filter)
                && (isAdded || rows.getKeyTree().hasBinaryPrefix(fields.size()))) {
            return arrivingRows.getKeys();
        }
        for (Map.Entry<TreeLayout, EntryChanges> index : indexChanges.entrySet()) {
            // A cancelled entry would count as a removed value.
            if (index.getValue().providesValues(fields, filter)
                    && (isAdded || (arrivingRows == null && index.getKey().hasBinaryPrefix(fields.size())))) {
                return index.getValue();
            }
        }
        for (int position = indexChanges.size(); position < allProjections.length; position++) {
            if (allProjections[position].providesValues(fields, filter)) {
                return allProjections[position];
            }
        }
        List<Integer> entryFields = new ArrayList<>(fields);
        if (hasRowid) {
            // The sorter is fastest with an integer followed by a rowid.
            entryFields.add(TableLayout.ROWID);
        }
        Collation[] collations = new Collation[entryFields.size()];
        Arrays.fill(collations, Collation.BINARY);
        return addProjection(
                entryFields, KeyOrder.createIndexOrder(collations, new boolean[collations.length]), filter);
    }

    /** Returns false if {@code projection} is certain to have no removed entry. Must follow {@link #mergeChanges}. */
    boolean mayHaveRemovedValues(EntryChanges projection) {
        return arrivingRows == null || projection != arrivingRows.getKeys() || hasAnnouncedDelete;
    }

    /** Returns whether {@code projection} has all its added entries before the merge. Must follow {@link #sortChanges}. */
    boolean isPrepared(EntryChanges projection) {
        return Arrays.asList(preparedProjections).contains(projection)
                || (arrivingRows != null && projection == arrivingRows.getKeys());
    }

    private EntryChanges addProjection(List<Integer> fields, KeyOrder order, EntryChanges.Filter filter) {
        EntryChanges projection = new EntryChanges(fields, order, filter, space, entryBuffer);
        allProjections = appendProjection(allProjections, projection);
        if (filter == EntryChanges.Filter.REMOVED) {
            return projection;
        }
        if (localFields.isAnyLocal(fields)) {
            unpreparedProjections = appendProjection(unpreparedProjections, projection);
        } else {
            preparedProjections = appendProjection(preparedProjections, projection);
        }
        return projection;
    }

    private static EntryChanges[] removeProjection(EntryChanges[] array, @Nullable EntryChanges projection) {
        return Arrays.stream(array).filter(element -> element != projection).toArray(EntryChanges[]::new);
    }

    private static EntryChanges[] appendProjection(EntryChanges[] array, EntryChanges projection) {
        EntryChanges[] result = Arrays.copyOf(array, array.length + 1);
        result[array.length] = projection;
        return result;
    }

    /** Precedes the rows of a chunk, so that an ineligible delivery is declined before it takes the write lock. */
    void announceRows(Operation operation, int rowCount) {
        requireOperation(operation, rowCount);
        announcedRowCount += rowCount;
        hasAnnouncedDelete |= operation == Operation.DELETE;
        announcedUpdateCount += operation == Operation.UPDATE ? rowCount : 0;
        if (announcedUpdateCount > MAX_PREPARED_UPDATE_COUNT) {
            discardPreparedEntries();
        }
    }

    long getAnnouncedRowCount() {
        return announcedRowCount;
    }

    /** Inserts or updates a row, which has the defaults in its local fields. {@code rowid} is ignored in a table WITHOUT ROWID, and after {@link #resolveRowids}. */
    void putRow(long rowid, RecordReader row) throws IOException {
        for (int field : notNullFields) {
            if (row.isNull(field)) {
                throw createNullFailure(field);
            }
        }
        long entryRowid = rowid;
        if (arrivingRows == null) {
            rows.putRow(rowid, row);
        } else {
            entryRowid = arrivingRows.addRecord(row);
        }
        for (EntryChanges projection : preparedProjections) {
            projection.addEntry(entryRowid, row);
        }
    }

    /** Requires a table WITHOUT ROWID, or {@link #resolveRowids}. */
    void deleteRow(RecordReader key) throws IOException {
        if (Fields.hasNullInPrefix(key, rows.getKeyFields().size())) {
            throw new MergeDeclinedException(layout.getName(), "has a row with NULL in its key");
        }
        getKeySorter().addEntry(key.getBytes(), key.getOffset(), key.getLength(), true);
    }

    /** Declines the merge if a row of {@code batch} has NULL in a supplied field that refuses it. */
    void requireValues(RecordBatch batch) {
        for (int field : notNullFields) {
            if (batch.hasNulls(field)) {
                throw createNullFailure(field);
            }
        }
    }

    /** Declares that the remainder has each row with NULL in a field that refuses it. */
    void permitNulls() {
        notNullFields = new int[0];
    }

    /** Returns the projections to which the caller must add each row that it adds to {@link #getKeySorter}. */
    EntryChanges[] getPreparedProjections() {
        return preparedProjections;
    }

    private MergeDeclinedException createNullFailure(int field) {
        return new MergeDeclinedException(
                layout.getName(),
                "refuses NULL in column " + layout.fields().get(field).name());
    }

    /** Does the work that needs no page of the database. Must follow the last row. */
    void sortChanges() throws IOException {
        if (rows.sortKeys(getKeySorter())) {
            discardPreparedEntries();
        }
        for (EntryChanges projection : preparedProjections) {
            projection.getSorter().sortChanges();
        }
    }

    private void discardPreparedEntries() {
        for (EntryChanges projection : preparedProjections) {
            projection.discardChanges();
            unpreparedProjections = appendProjection(unpreparedProjections, projection);
        }
        preparedProjections = new EntryChanges[0];
    }

    /** Merges the table and its indexes, and returns the number of inserted minus deleted rows. */
    long mergeChanges(DatabaseEditor editor, LayoutCatalog catalog) throws IOException, SQLException {
        if (arrivingRows != null) {
            arrivingRows.mergeKeys(editor, catalog, preparedProjections);
        }
        isInsertPrepared = !localFields.readSavedKeys()
                && unpreparedProjections.length == 0
                && evaluator == null
                && !layout.triggerOperations().contains(Operation.INSERT);
        int rootPage = catalog.getRootPage(layout.tree());
        editor.mergeChanges(rootPage, layout.tree().order(), rows.getSorter().openCursor(), 0, this);
        rows.getSorter().discardChanges();
        // An update of a missing row has become an insert, and an insert of a stored row an update.
        requireOperation(Operation.INSERT, insertCount);
        requireOperation(Operation.UPDATE, updateCount);
        requireOperation(Operation.DELETE, deleteCount);
        for (Map.Entry<TreeLayout, EntryChanges> index : indexChanges.entrySet()) {
            mergeIndex(editor, catalog, index.getKey(), index.getValue().getSorter());
        }
        if (evaluator != null) {
            // An observer has seen the table's leaves, which get the generated values in a second merge.
            editor.clearObservers();
            for (Map.Entry<TreeLayout, ChangeSorter> index : evaluator
                    .evaluateRows(editor, rootPage, (_, key) -> refuseRow(key, "refuses a row"))
                    .entrySet()) {
                mergeIndex(editor, catalog, index.getKey(), index.getValue());
            }
        }
        return insertCount - deleteCount;
    }

    private void mergeIndex(DatabaseEditor editor, LayoutCatalog catalog, TreeLayout index, ChangeSorter entries)
            throws IOException {
        if (entries.isEmpty()) {
            return;
        }
        editor.mergeEntries(
                catalog.getRootPage(index),
                index.order(),
                entries.openCursor(),
                index.uniqueFieldCount(),
                (_, entry) -> refuseRow(
                        Fields.selectFields(
                                0, entry, index.findPositions(layout.tree().getUniqueFields())),
                        "would have a duplicate in the unique index " + index.name()));
    }

    private void refuseRow(RecordReader treeKey, String predicate) throws IOException {
        if (remainder == null) {
            throw new MergeDeclinedException(layout.getName(), predicate);
        }
        remainder.addRefusedKey(treeKey);
    }

    private void requireOperation(Operation operation, long rowCount) {
        String reason = layout.declineReasons().get(operation);
        if (reason == null && operation == Operation.INSERT) {
            reason = localFields.getInsertDeclineReason();
        }
        if (reason != null && rowCount > 0) {
            throw new MergeDeclinedException(layout.getName(), reason);
        }
    }

    @Override
    public boolean tryAcceptInserts(int count) {
        insertCount += isInsertPrepared ? count : 0;
        return isInsertPrepared;
    }

    @Override
    public @Nullable RecordWriter acceptChange(ChangeCursor change, @Nullable RecordReader oldRecord)
            throws IOException {
        if (oldRecord == null) {
            if (change.isDelete()) {
                return null;
            }
            insertCount++;
            return isInsertPrepared ? null : insertRow(change);
        }
        long rowid = hasRowid ? change.getRowid() : 0;
        RecordReader oldRow = localFields.completeRecord(oldRecord);
        if (!hasRowid) {
            rows.requireIdenticalKey(change, oldRow);
        }
        if (!change.isDelete()) {
            return updateRow(rowid, oldRow, change);
        }
        deleteCount++;
        localFields.saveValues(rowid, oldRow);
        if (evaluator != null) {
            evaluator.addOldRow(rowid, oldRow);
        }
        if (remainder != null) {
            remainder.recordChange(Operation.DELETE, rowid, oldRow);
        }
        for (EntryChanges projection : allProjections) {
            projection.removeEntry(rowid, oldRow);
        }
        return null;
    }

    private @Nullable RecordWriter insertRow(ChangeCursor change) throws IOException {
        long rowid = hasRowid ? change.getRowid() : 0;
        RecordWriter restored = localFields.restoreValues(rowid, Fields.readChange(change, newRow));
        if (restored != null) {
            Fields.finishRecord(restored, newRow);
        }
        if (evaluator != null) {
            evaluator.addNewRow(rowid, newRow);
        }
        if (remainder != null) {
            remainder.recordChange(Operation.INSERT, rowid, newRow);
        }
        for (EntryChanges projection : unpreparedProjections) {
            projection.addEntry(rowid, newRow);
        }
        return restored;
    }

    private @Nullable RecordWriter updateRow(long rowid, RecordReader oldRow, ChangeCursor change) throws IOException {
        updateCount++;
        RecordWriter combined = localFields.preserveValues(oldRow, Fields.readChange(change, newRow));
        if (combined != null) {
            Fields.finishRecord(combined, newRow);
        }
        if (evaluator != null) {
            evaluator.addOldRow(rowid, oldRow);
            evaluator.addNewRow(rowid, newRow);
        }
        if (remainder != null) {
            remainder.recordUpdate(rowid, oldRow, newRow);
        }
        for (EntryChanges projection : allProjections) {
            projection.replaceEntry(rowid, oldRow, newRow);
        }
        return combined;
    }
}
