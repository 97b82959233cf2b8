package dev.slicerelay.office.apply.rows;

import dev.slicerelay.model.ExceptionEntry;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.office.apply.catalog.BoundSchema;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.catalog.BoundTable.ChildLink;
import dev.slicerelay.office.apply.catalog.BoundTable.ParentLink;
import dev.slicerelay.office.apply.catalog.Labels;
import dev.slicerelay.office.apply.catalog.Reference;
import dev.slicerelay.office.apply.catalog.RowBatch;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.rows.PendingChanges.Phase;
import dev.slicerelay.office.apply.sql.RejectedWriteException;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.strategy.ApplyStrategy;
import dev.slicerelay.office.apply.strategy.SqlAttempt;
import dev.slicerelay.protocol.ChunkCodec;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.protocol.RowStub;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Applies the row changes of one transaction, each by the cheapest of three paths that is correct for it.
 *
 * <ol>
 *   <li>A chunk is written in bulk if no exception or local definition can affect it.
 *   <li>Otherwise each row is checked and then written, so that no single write leaves an orphan.
 *   <li>A row that fails there, but might succeed together with others, is queued for a {@link GroupResolver}.
 * </ol>
 *
 * <p>Parents precede children, so the outcome of a parent is known when its children arrive. That does not hold inside a
 * foreign key cycle, whose checked inserts and updates are therefore resolved as a group after its last chunk.
 */
public final class ChangeApplier {
    private static final PendingCause UNTRIED = new PendingCause(ExceptionEntry.State.HELD, "", "", false);

    private final Dialect dialect;
    private final BoundSchema schema;
    private final PendingChanges pending;
    private final SqlAttempt attempt;
    private final ChangeWriter writer;
    private final ReferenceChecker checker;
    private final BitSet retriedIds = new BitSet();

    private final SqlSession.SqlAction indexNewTables;
    private @Nullable BulkLoad bulkLoad;
    private boolean trustsForeignKeys;
    private boolean isRetry;
    /** The cycle whose inserts and updates are arriving, or -1. */
    private int openCycle = -1;

    private boolean cycleHasDirectWrites;
    private boolean cycleHasQueuedChanges;

    /** {@code indexNewTables} creates the indexes that a migration has postponed. */
    public ChangeApplier(
            Dialect dialect,
            BoundSchema schema,
            PendingChanges pending,
            SqlAttempt attempt,
            SqlSession.SqlAction indexNewTables)
            throws SQLException {
        this.dialect = dialect;
        this.schema = schema;
        this.pending = pending;
        this.attempt = attempt;
        this.indexNewTables = indexNewTables;
        writer = new ChangeWriter(
                dialect,
                pending,
                hasImmediateConstraints(attempt)
                        ? dialect.getTransactions().makeLocalConstraintsImmediate(schema)
                        : () -> {});
        checker = new ReferenceChecker(dialect.getRowStatements(), writer, schema, pending);
        dialect.getRowStatements().guardActions(schema);
        if (schema.hasTriggersOrRules()) {
            dialect.getRowStatements().guardReplicatedValues(schema.getTables());
        }
    }

    private static boolean hasImmediateConstraints(SqlAttempt attempt) {
        return attempt.strategy() instanceof ApplyStrategy.Isolating isolating
                && isolating != ApplyStrategy.Isolating.SAVEPOINTS;
    }

    public ChangeWriter getWriter() {
        return writer;
    }

    /** Precedes {@link #applyChunks}, if the first {@code chunkCount} of {@code chunks} are an audit's repair. */
    public void saveOverwrittenValues(Iterable<Message.Chunk> chunks, int chunkCount) throws SQLException {
        new OverwrittenValues(dialect).saveValues(schema, pending, chunks, chunkCount);
    }

    /** Applies a delivery to an office that has {@code storedRowCount} rows. */
    public void applyChunks(Iterable<Message.Chunk> chunks, long expectedRowCount, long storedRowCount)
            throws SQLException {
        if (attempt.strategy() instanceof ApplyStrategy.Bulk) {
            bulkLoad = new BulkLoad(dialect, schema, chunks, expectedRowCount, storedRowCount);
        }
        // A write to a local table can leave an orphan that no audit looks for, and whose repair would hide a new one.
        trustsForeignKeys = attempt.trustsForeignKeys()
                && !(storedRowCount > 0
                        && schema.hasLocalForeignKeys()
                        && dialect.getTransactions().canMaskViolations());
        ChunkWindow window = new ChunkWindow(schema.getSchema());
        boolean usesWindows = dialect.getRowStatements().prefersLargeBatches()
                && !(attempt.strategy() instanceof ApplyStrategy.Isolating);
        long firstRow = 0;
        for (Message.Chunk chunk : chunks) {
            if (!window.canAdd(chunk)) {
                applyWindow(window);
            }
            if (usesWindows && window.canAdd(chunk)) {
                window.addChunk(chunk);
            } else {
                applyChunk(chunk, firstRow);
            }
            firstRow += chunk.rowCount();
        }
        applyWindow(window);
    }

    /** Applies and clears {@code window}. If it has a refused row, only the chunk with that row is checked. */
    private void applyWindow(ChunkWindow window) throws SQLException {
        if (window.getChunks().isEmpty()) {
            return;
        }
        Message.Chunk first = window.getChunks().getFirst();
        BoundTable table = schema.getTable(first.table());
        boolean maySort =
                schema.getCycle(first.table()) < 0 && !table.getLocal().hasTriggers();
        if (!tryWriteDirect(table, first, window.createBatch(table, maySort), 0)) {
            for (Message.Chunk chunk : window.getChunks()) {
                applyChunk(chunk, 0);
            }
        }
        window.clear();
    }

    /** Applies changes that precede a delivery, and checks each row under any strategy. */
    public void applyCheckedChunk(Message.Chunk chunk) throws SQLException {
        applyChunk(chunk, 0);
    }

    private void applyChunk(Message.Chunk chunk, long firstRow) throws SQLException {
        if (chunk.rowCount() == 0) {
            return;
        }
        BoundTable table = schema.getTable(chunk.table());
        if (bulkLoad != null && table.getLocal().hasTriggers()) {
            throw new RejectedWriteException("a trigger was created after bulk mode had been selected");
        }
        boolean isDelete = chunk.operation() == Operation.DELETE;
        enterCycle(isDelete ? -1 : schema.getCycle(chunk.table()));
        byte[] stub = RowStub.findImage(chunk);
        if (stub != null) {
            Change change = new Change(chunk.table(), RowWriter.extractKey(table.getTable(), stub), stub);
            supersedePendingChange(table, change);
            applyChanges(table, List.of(change));
            return;
        }
        RowBatch rows = RowBatch.fromBlock(ChunkCodec.decodeChunk(schema.getSchema(), chunk));
        if (tryWriteDirect(table, chunk, rows, firstRow)) {
            return;
        }
        if (bulkLoad != null) {
            bulkLoad.prepareCheckedChunk(chunk);
        }
        List<Change> changes = new ArrayList<>(rows.size());
        for (int index = 0; index < rows.size(); index++) {
            Row row = rows.getRow(index);
            Change change = isDelete
                    ? new Change(chunk.table(), RowWriter.encodeRow(row), null)
                    : new Change(chunk.table(), RowWriter.encodeKey(table.getTable(), row), RowWriter.encodeRow(row));
            supersedePendingChange(table, change);
            changes.add(change);
        }
        applyChanges(table, changes);
    }

    /** Writes {@code rows}, which are like those of {@code chunk}, without checks. Returns false if some or all of them remain. */
    private boolean tryWriteDirect(BoundTable table, Message.Chunk chunk, RowBatch rows, long firstRow)
            throws SQLException {
        boolean isDelete = chunk.operation() == Operation.DELETE;
        enterCycle(isDelete ? -1 : schema.getCycle(chunk.table()));
        if (!isDelete) {
            queueCaseFoldedChildren(table, rows);
        }
        if (!table.allowsDirect(chunk.operation())
                || isNearPendingChanges(table, isDelete, rows)
                || !(bulkLoad == null ? isDirect(table, chunk) : bulkLoad.prepareChunk(table, chunk, firstRow))) {
            return false;
        }
        cycleHasDirectWrites = true;
        if (bulkLoad == null) {
            return writer.writeChunk(table, chunk, rows, table.hasSecondaryIndexes());
        }
        boolean isComplete = writer.writeChunk(table, chunk, rows, bulkLoad.hasSecondaryIndexes(table));
        bulkLoad.finishWrite(table, chunk, rows, isComplete);
        return isComplete;
    }

    /** Queues the changes that are held because one of {@code rows} was missing, in whatever case they reference it. */
    private void queueCaseFoldedChildren(BoundTable table, RowBatch rows) throws SQLException {
        for (ChildLink link : table.getChildLinks()) {
            Reference reference = link.reference();
            if (reference == null
                    || !reference.needsCaseFoldedSearch()
                    || !pending.mayHaveUpserts(reference.getForeignKey().childTable())) {
                continue;
            }
            for (int index = 0; index < rows.size(); index++) {
                byte[] value = reference.encodeParent(RowWriter.encodeRow(rows.getRow(index)));
                if (value != null) {
                    pending.queueDependents(reference.formatLabel(value));
                }
            }
        }
    }

    private boolean isDirect(BoundTable table, Message.Chunk chunk) {
        BitSet changedColumns = chunk.changedColumns();
        return attempt.strategy() instanceof ApplyStrategy.Direct
                && (trustsForeignKeys || (changedColumns != null && !table.hasLinkedColumn(changedColumns)));
    }

    /** Also adds the updates under an exclusion constraint, whose conflicts no hash predicts, to {@code unpredictedIds}. */
    void recordUniqueValues(int tableIndex, List<Change> changes, UniqueValues values, BitSet unpredictedIds)
            throws SQLException {
        BoundTable table = schema.getTable(tableIndex);
        boolean hasExclusion =
                schema.getCatalog().hasExclusionConstraint(table.getLocal().name());
        writer.readStoredImages(
                table,
                changes,
                batch -> batch.forEach(change -> {
                    values.addChange(table, change);
                    unpredictedIds.set(change.id, hasExclusion && !change.isDelete() && change.storedImage != null);
                }));
    }

    /** Marks this transaction as a retry, which skips the rows that are locked. */
    public void beginRetry() {
        isRetry = true;
    }

    /** Tries blocked changes again. Only one that fails for a new cause is queued, with all that it blocks. */
    public void retryChanges(List<Change> candidates) throws SQLException {
        List<Change> changes = selectUnlocked(candidates);
        for (Change change : changes) {
            retriedIds.set(change.id);
            change.savedPendingCause = change.pendingCause;
            change.pendingCause = null;
        }
        List<Integer> tables =
                changes.stream().map(change -> change.table).distinct().sorted().toList();
        for (int table : tables) {
            enterCycle(schema.getCycle(table));
            applyChanges(
                    schema.getTable(table),
                    Change.selectMatching(changes, change -> change.table == table && !change.isDelete()));
        }
        enterCycle(-1);
        for (int table : tables.reversed()) {
            applyChanges(
                    schema.getTable(table),
                    Change.selectMatching(changes, change -> change.table == table && change.isDelete()));
        }
        for (Change change : changes) {
            if (schema.getCycle(change.table) >= 0 && change.savedPendingCause != null) {
                pending.dequeueChange(change, change.savedPendingCause.reason());
            }
        }
    }

    /** Omits the changes whose rows a local transaction has locked. They wait for the next retry, so that the others need not. */
    List<Change> selectUnlocked(List<Change> changes) throws SQLException {
        Set<Change> locked = new HashSet<>();
        for (int table :
                changes.stream().mapToInt(change -> change.table).distinct().toArray()) {
            locked.addAll(writer.tryLockRows(
                    schema.getTable(table), Change.selectMatching(changes, change -> change.table == table)));
        }
        return Change.selectMatching(changes, change -> !locked.contains(change));
    }

    /** Takes the changes whose rows a local transaction has locked out of the queue of a retry. */
    private void dequeueLockedChanges() throws SQLException {
        if (!dialect.getTransactions().hasConcurrentWriters()) {
            return;
        }
        for (int table : pending.listTables()) {
            pending.forEachInPhase(table, Phase.QUEUED, batch -> {
                for (Change change : writer.tryLockRows(schema.getTable(table), batch)) {
                    pending.putChange(change, Phase.BLOCKED);
                }
            });
        }
    }

    /** Resolves everything that is queued. Afterwards each pending change is blocked. */
    public void finishChanges() throws SQLException {
        enterCycle(-1);
        if (pending.isInTransaction()) {
            createPostponedIndexes();
            retryKeyConflicts();
            pending.queueAllDependents();
            if (isRetry) {
                dequeueLockedChanges();
            }
            new GroupResolver(dialect, schema, pending, writer, Phase.BLOCKED).resolveGroup(table -> true);
            if (hasImmediateConstraints(attempt) && dialect.getTransactions().canDeferLocalConstraints()) {
                new DeferredGroups(dialect, schema, pending, writer).resolveGroups(retriedIds);
            }
            writer.retryLocalValues(schema);
        }
        if (bulkLoad != null) {
            bulkLoad.finishLoad();
            bulkLoad = null;
        }
    }

    /**
     * Deletes the {@link UnkeyedRows} that nothing retains, with all that this unblocks, and returns their number.
     *
     * @param areValuesSaved tests whether this transaction has saved the local values of a table's rows
     */
    public int deleteUnkeyedRows(IntPredicate areValuesSaved) throws SQLException {
        List<UnkeyedRows> tables = UnkeyedRows.listTables(dialect, schema);
        int totalCount = 0;
        for (int previousCount = -1; !tables.isEmpty() && totalCount > previousCount; ) {
            finishChanges();
            previousCount = totalCount;
            for (UnkeyedRows rows : tables) {
                int count = rows.deleteRows(areValuesSaved.test(rows.getTable().getIndex()));
                if (count > 0) {
                    writer.getRecorder().addWholeTable(rows.getTable().getTable());
                }
                totalCount += count;
            }
            if (totalCount > previousCount && !pending.listTables().isEmpty()) {
                pending.queueWaitingChanges();
                pending.queueIndefiniteChanges();
            }
        }
        return totalCount;
    }

    /** Repeats the inserts that may have conflicted with a key whose delete arrived after them. */
    private void retryKeyConflicts() throws SQLException {
        for (int tableIndex : pending.listTables()) {
            BoundTable table = schema.getTable(tableIndex);
            if (table.mayEquateDistinctKeys()) {
                pending.forEachInPhase(tableIndex, Phase.QUEUED, batch -> {
                    List<Change> parked = Change.selectMatching(
                            batch,
                            change -> !change.isDelete()
                                    && change.getPendingCause().state() == ExceptionEntry.State.PARKED);
                    parked.forEach(change -> change.pendingCause = null);
                    writer.readStoredImages(
                            table,
                            parked,
                            rows -> applyBatch(
                                    table, Change.selectMatching(rows, row -> row.conflictingImage != null)));
                });
            }
        }
    }

    /** Lets one change overwrite each row with an equal key and a pending delete, so that its children keep a parent. */
    private void claimDeletedRows(BoundTable table, List<Change> changes) throws SQLException {
        BitSet claimedIds = new BitSet();
        for (Change change : changes) {
            byte[] image = change.conflictingImage;
            Change delete = image == null
                    ? null
                    : pending.findChange(change.table, RowWriter.extractKey(table.getTable(), image));
            if (delete != null && delete.isDelete() && !claimedIds.get(delete.id)) {
                claimedIds.set(delete.id);
                change.storedImage = image;
                pending.putChange(delete, Phase.QUEUED);
            }
        }
    }

    /** Must precede each lookup of children. */
    private void createPostponedIndexes() throws SQLException {
        indexNewTables.run();
        if (bulkLoad != null) {
            bulkLoad.restoreIndexes();
        }
    }

    /** Deletes and cycles are tested by table, since they also depend on references that only the stored rows have. */
    private boolean isNearPendingChanges(BoundTable table, boolean isDelete, RowBatch rows) {
        return isNearPendingTables(table)
                && (isDelete
                        || openCycle >= 0
                        || IntStream.range(0, rows.size())
                                .anyMatch(index -> isNearPendingRows(table, rows.getRow(index))));
    }

    private boolean isNearPendingRows(BoundTable table, Row row) {
        for (ParentLink link : table.getParentLinks()) {
            byte[] value = link.reference() == null ? null : link.reference().encodeChild(row);
            if (value != null && pending.mayProvideValue(value)) {
                return true;
            }
        }
        return pending.mayInvolveRow(Labels.formatLabel(table.getTable(), RowWriter.encodeKey(table.getTable(), row)));
    }

    private boolean isNearPendingTables(BoundTable table) {
        for (ParentLink link : table.getParentLinks()) {
            if (link.reference() != null
                    && pending.mayHaveUpserts(link.reference().getForeignKey().parentTable())) {
                return true;
            }
        }
        return pending.mayHaveChanges(table.getIndex()) || hasPendingChildren(table);
    }

    private boolean hasPendingChildren(BoundTable table) {
        for (ChildLink link : table.getChildLinks()) {
            if (link.reference() != null
                    && pending.mayHaveChanges(link.reference().getForeignKey().childTable())) {
                return true;
            }
        }
        return false;
    }

    private void supersedePendingChange(BoundTable table, Change change) throws SQLException {
        Change previous = pending.mayHaveChanges(change.table) ? pending.findChange(change.table, change.key) : null;
        if (previous == null) {
            return;
        }
        change.id = previous.id;
        change.supersededCause = previous.pendingCause;
        // If the referenced values change, the rows held by this one have another parent now.
        if (change.isDelete() != previous.isDelete()
                || table.getChildLinks().stream().anyMatch(link -> link.successorLookup() != null)) {
            pending.queueDependents(change);
        }
    }

    private void applyChanges(BoundTable table, List<Change> changes) throws SQLException {
        if (openCycle >= 0) {
            for (Change change : changes) {
                change.pendingCause = UNTRIED;
                pending.putChange(change, Phase.QUEUED);
                cycleHasQueuedChanges = true;
            }
            return;
        }
        writer.readStoredImages(table, changes, batch -> applyBatch(table, batch));
    }

    private void applyBatch(BoundTable table, List<Change> changes) throws SQLException {
        claimDeletedRows(table, changes);
        if (changes.stream().anyMatch(change -> change.storedImage != null && change.needsWrite())) {
            createPostponedIndexes();
        }
        checker.checkPendingParents(table, changes);
        checker.checkParentsExist(table, table.getParentLinks(), changes);
        checker.checkChildren(table, changes, ReferenceChecker.Timing.BEFORE_SINGLE_WRITE);
        writer.writeChanges(table, changes);
        boolean mayBeMissingParent = hasPendingChildren(table);
        for (Change change : changes) {
            if (change.pendingCause != null) {
                if (!change.pendingCause.equals(change.savedPendingCause)) {
                    pending.putChange(change, needsGroup(change) ? Phase.QUEUED : Phase.BLOCKED);
                }
            } else if (change.id != 0 || (mayBeMissingParent && !change.isDelete())) {
                pending.queueDependents(change);
            }
        }
        pending.removeChanges(Change.selectMatching(changes, change -> change.pendingCause == null && change.id != 0));
    }

    /** Among many exceptions, the group of a row that fails as before may be large, and is left to the next retry. */
    private boolean needsGroup(Change change) {
        PendingCause cause = change.getPendingCause();
        return !cause.definite() && !(cause.equals(change.supersededCause) && pending.exceedsRetryBatch());
    }

    private void enterCycle(int cycle) throws SQLException {
        if (cycle == openCycle) {
            return;
        }
        if (cycleHasQueuedChanges) {
            createPostponedIndexes();
            GroupResolver resolver = new GroupResolver(dialect, schema, pending, writer, Phase.QUEUED);
            resolver.resolveGroup(table -> schema.getCycle(table) == openCycle);
            if (cycleHasDirectWrites && resolver.hasBlockedChanges()) {
                throw new RejectedWriteException("a row was blocked after rows that may reference it had been written");
            }
        }
        openCycle = cycle;
        cycleHasDirectWrites = false;
        cycleHasQueuedChanges = false;
    }
}
