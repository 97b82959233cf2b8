package dev.slicerelay.office.apply.rows;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.office.apply.catalog.BoundSchema;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.catalog.RowBatch;
import dev.slicerelay.office.apply.changelog.ChangeRecorder;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.dialect.Dialect.ErrorClass;
import dev.slicerelay.office.apply.dialect.RowStatements;
import dev.slicerelay.office.apply.dialect.RowStatements.TableWrite;
import dev.slicerelay.office.apply.sql.RejectedWriteException;
import dev.slicerelay.office.apply.sql.SqlSession.SqlAction;
import dev.slicerelay.office.apply.sql.SqlSession.SqlConsumer;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.protocol.RowStub;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads and writes the rows of one transaction, and marks those that the database refuses. */
public final class ChangeWriter {

    private static final Logger LOG = LoggerFactory.getLogger(ChangeWriter.class);
    private static final int MAX_STORED_BYTES = 256 * 1024;
    private static final int MAX_PROBED_ROW_COUNT = 256;
    /** Foreign key and restrict violations. */
    private static final Set<String> CHILD_ERROR_STATES = Set.of("23503", "23001");

    private final Dialect dialect;
    private final RowStatements statements;
    private final LocalValues localValues;

    private final CaseFoldedSearch caseFoldedSearch;
    private final UnrestoredRows unrestoredRows;
    private final SqlAction checkAfterWrite;
    private ChangeRecorder recorder = ChangeRecorder.NONE;
    private long rowCountDelta;

    /** The changes of one statement. Only an update has {@code columns}. */
    private record Write(Operation operation, List<Integer> columns, List<Change> changes) {
        RowBatch createBatch(BoundTable table) {
            return operation == Operation.DELETE
                    ? table.createKeyBatch(changes, change -> change.key)
                    : table.createBatch(changes, Change::getImage);
        }
    }

    private record RefusedValue(String columnName, LocalValues.Entry entry, String reason) {}

    ChangeWriter(Dialect dialect, PendingChanges pending, SqlAction checkAfterWrite) {

        caseFoldedSearch = new CaseFoldedSearch(dialect, pending);
        unrestoredRows = new UnrestoredRows(pending);
        this.dialect = dialect;
        this.checkAfterWrite = checkAfterWrite;
        statements = dialect.getRowStatements();
        localValues = new LocalValues(dialect);
    }

    /** Makes {@code newRecorder} receive the later writes. */
    public void setRecorder(ChangeRecorder newRecorder) {
        recorder = newRecorder;
    }

    ChangeRecorder getRecorder() {
        return recorder;
    }

    /** Returns the search whose indexes this writer invalidates. */
    CaseFoldedSearch getCaseFoldedSearch() {
        return caseFoldedSearch;
    }

    /** Returns the number of rows inserted minus the number deleted. */
    public long getRowCountDelta() {
        return rowCountDelta;
    }

    /** Runs {@code action} as {@code Transactions.runInSavepoint} does, and throws any error that no row has caused. */
    @Nullable
    SQLException tryAction(SqlAction action) throws SQLException {
        long initialDelta = rowCountDelta;
        int initialIndexCount = caseFoldedSearch.getCreatedIndexCount();
        Runnable forgetWrites = recorder.createSavepoint();
        SQLException error = dialect.getTransactions().runInSavepoint(action, true);
        if (error != null) {
            forgetWrites.run();
            rowCountDelta = initialDelta;
            caseFoldedSearch.invalidateIndexesAfter(initialIndexCount);
            if (!dialect.classifyError(error).isCausedByRow()) {
                throw error;
            }
        }
        return error;
    }

    /** Writes a chunk with no checks. Returns false if some rows were not affected, as the relay had expected. */
    boolean writeChunk(BoundTable table, Message.Chunk chunk, RowBatch rows, boolean hasSecondaryIndexes)
            throws SQLException {
        caseFoldedSearch.invalidateTable(table);
        int count = switch (chunk.operation()) {
            case INSERT -> loadRows(table, rows, hasSecondaryIndexes);
            case DELETE -> deleteRows(table, rows);
            case UPDATE -> {
                BitSet changed = chunk.changedColumns();
                List<Integer> columns = new ArrayList<>(table.getWritableColumns());
                columns.removeIf(column ->
                        table.getTable().keyColumns().contains(column) || (changed != null && !changed.get(column)));
                yield columns.isEmpty() ? 0 : statements.updateRows(table, columns, rows);
            }
        };
        countRows(chunk.operation(), count);
        if (count == rows.size()) {
            recorder.addRows(table.getTable(), chunk.operation(), rows);
        } else if (count > 0 && recorder.needsKeys(table.getTable())) {
            throw new RejectedWriteException("it is unknown which rows of a logged table were written");
        }
        return count == rows.size();
    }

    /** Returns those of {@code changes} whose rows a local transaction has locked, and locks the others. */
    Set<Change> tryLockRows(BoundTable table, List<Change> changes) throws SQLException {
        Set<Change> locked = new HashSet<>();
        if (dialect.getTransactions().hasConcurrentWriters()) {
            isolateRefusals(
                    changes,
                    batch -> statements.tryLockRows(table, table.createKeyBatch(batch, change -> change.key)).stream()
                            .forEach(index -> locked.add(batch.get(index))),
                    (_, _) -> {});
        }
        return locked;
    }

    /** Sets {@link Change#storedByteCount}. */
    public void readStoredSizes(BoundTable table, List<Change> changes) throws SQLException {
        isolateRefusals(
                changes,
                batch -> statements.findMatches(
                        table.getSizeLookup(),
                        table.createKeyBatch(batch, change -> change.key),
                        (index, result) -> batch.get(index).storedByteCount = sumColumns(result)),
                (change, error) -> {
                    // A data exception means that the table cannot hold the key, so there is no row to delete.
                    if (!change.isDelete() || !isDataException(error)) {
                        markRefused(change, error);
                    }
                });
    }

    static boolean isDataException(SQLException error) {
        return String.valueOf(error.getSQLState()).startsWith("22");
    }

    private static long sumColumns(ResultSet result) throws SQLException {
        long sum = 0;
        for (int column = result.getMetaData().getColumnCount(); column > 0; column--) {
            sum += result.getLong(column);
        }
        return sum;
    }

    /** Passes {@code changes} to {@code consumer} in parts of bounded size. {@link Change#storedImage} is set during each call. */
    void readStoredImages(BoundTable table, List<Change> changes, SqlConsumer<List<Change>> consumer)
            throws SQLException {
        changes.forEach(change -> change.storedImage = null);
        readStoredSizes(table, changes);
        for (int end = 0; end < changes.size(); ) {
            int start = end;
            for (long byteCount = 0; end < changes.size() && byteCount < MAX_STORED_BYTES; end++) {
                byteCount += changes.get(end).storedByteCount;
            }
            List<Change> part = changes.subList(start, end);
            setStoredImages(table, Change.selectMatching(part, change -> change.storedByteCount > 0));
            consumer.accept(part);
            for (Change change : part) {
                change.storedImage = null;
                change.conflictingImage = null;
            }
        }
    }

    private void setStoredImages(BoundTable table, List<Change> changes) throws SQLException {
        statements.findMatches(
                table.getRowLookup(), table.createKeyBatch(changes, change -> change.key), (index, result) -> {
                    Change change = changes.get(index);
                    byte[] stored = table.getRowDecoder().mapRow(result);
                    // A key that is equal but not identical belongs to the row that has replaced the one to delete.
                    if ((!change.isDelete() && !table.mayEquateDistinctKeys())
                            || Arrays.equals(change.key, RowWriter.extractKey(table.getTable(), stored))) {
                        change.storedImage = table.alignAmounts(stored, change.image);
                    } else if (!change.isDelete()) {
                        change.conflictingImage = stored;
                    }
                });
    }

    /** Writes the changes that {@link Change#needsWrite}, and sets the cause of each refused one. */
    void writeChanges(BoundTable table, List<Change> changes) throws SQLException {
        RowReader row = new RowReader(table.getTable().columns());
        for (Change change : changes) {
            RowStub stub = change.isDelete() ? null : RowStub.findStub(row.wrap(change.getImage()));
            if (stub != null) {
                change.pendingCause = PendingCause.forRefusal(stub.formatReason(), true);
            }
        }
        List<Change> writes = Change.selectMatching(changes, Change::needsWrite);
        int partSize = Math.min(writes.size(), dialect.getTransactions().getMaxSavepointRowCount());
        for (int start = 0; start < writes.size(); start += partSize) {
            writeParts(table, writes.subList(start, Math.min(start + partSize, writes.size())));
        }
    }

    /** Narrows a failure down to small parts, in which a probe finds most refusals without an attempt for each row. */
    private void writeParts(BoundTable table, List<Change> changes) throws SQLException {
        SQLException error = changes.isEmpty() ? null : tryAction(() -> writeBatch(table, changes));
        if (error == null) {
            return;
        }
        if (changes.size() == 1) {
            markRefused(changes.getFirst(), error);
        } else if (changes.size() > MAX_PROBED_ROW_COUNT) {
            for (int start = 0; start < changes.size(); start += MAX_PROBED_ROW_COUNT) {
                writeParts(table, changes.subList(start, Math.min(start + MAX_PROBED_ROW_COUNT, changes.size())));
            }
        } else {
            for (Write write : groupWrites(table, changes)) {
                // A probe would insert a row without its saved local values.
                if (write.operation() == Operation.INSERT && hasSavedValues(table, write.changes())) {
                    continue;
                }
                statements.probeRefusals(
                        table,
                        write.operation(),
                        write.columns(),
                        write.createBatch(table),
                        (index, message, isConflict) -> write.changes().get(index).pendingCause =
                                PendingCause.forRefusal(message, !isConflict));
            }
            isolateRefusals(
                    Change.selectMatching(changes, Change::needsWrite),
                    batch -> writeBatch(table, batch),
                    this::markRefused);
        }
    }

    void markRefused(Change change, SQLException error) {
        String message = dialect.describeError(error);
        boolean definite = dialect.classifyError(error) == ErrorClass.REFUSAL;
        boolean hasChild = message.startsWith(RowStatements.ACTION_MESSAGE)
                || (change.isDelete() && CHILD_ERROR_STATES.contains(String.valueOf(error.getSQLState())));
        change.pendingCause =
                hasChild ? PendingCause.forUnknownChild(message, definite) : PendingCause.forRefusal(message, definite);
    }

    /** Runs {@code action} on ever smaller parts of {@code changes}, until each has succeeded or was refused alone. */
    <T> void isolateRefusals(List<T> changes, SqlConsumer<List<T>> action, BiConsumer<T, SQLException> onRefusal)
            throws SQLException {
        SQLException error = changes.isEmpty() ? null : tryAction(() -> action.accept(changes));
        if (error == null) {
            return;
        }
        if (changes.size() == 1) {
            onRefusal.accept(changes.getFirst(), error);
            return;
        }
        int partSize = dialect.getRowStatements().getRetryPartSize(changes.size());
        for (int start = 0; start < changes.size(); start += partSize) {
            isolateRefusals(changes.subList(start, Math.min(start + partSize, changes.size())), action, onRefusal);
        }
    }

    private static List<Write> groupWrites(BoundTable table, List<Change> changes) {
        List<Change> deletes = new ArrayList<>();
        List<Change> inserts = new ArrayList<>();
        Map<BitSet, List<Change>> updates = new LinkedHashMap<>();
        for (Change change : changes) {
            if (change.isDelete()) {
                deletes.add(change);
            } else if (change.storedImage == null) {
                inserts.add(change);
            } else {
                updates.computeIfAbsent(change.findChangedColumns(table), columns -> new ArrayList<>())
                        .add(change);
            }
        }
        List<Write> writes = new ArrayList<>(List.of(
                new Write(Operation.DELETE, List.of(), deletes), new Write(Operation.INSERT, List.of(), inserts)));
        writes.removeIf(write -> write.changes().isEmpty());
        updates.forEach((changed, group) -> {
            List<Integer> columns =
                    table.getWritableColumns().stream().filter(changed::get).toList();
            if (!columns.isEmpty()) {
                writes.add(new Write(Operation.UPDATE, columns, group));
            }
        });
        return writes;
    }

    private void writeBatch(BoundTable table, List<Change> changes) throws SQLException {
        caseFoldedSearch.invalidateTable(table);
        List<Write> writes = groupWrites(table, changes);
        for (Write write : writes) {
            RowBatch rows = write.createBatch(table);
            int count = switch (write.operation()) {
                case INSERT -> insertRows(table, write.changes());
                case UPDATE -> statements.updateRows(table, write.columns(), rows);
                case DELETE -> deleteRows(table, rows);
            };
            if (count < rows.size()) {
                throw RejectedWriteException.forIgnoredChange();
            }
        }
        completeWrites(table, changes, writes);
    }

    /** Writes {@code changes}, which may belong to any tables of {@code schema}, as {@link RowStatements#writeTogether} does. */
    void writeTogether(BoundSchema schema, List<Change> changes) throws SQLException {
        Map<Integer, List<Change>> changesByTable = changes.stream()
                .collect(Collectors.groupingBy(change -> change.table, TreeMap::new, Collectors.toList()));
        List<TableWrite> writes = new ArrayList<>();
        for (List<Change> group : changesByTable.values()) {
            BoundTable table = schema.getTable(group.getFirst().table);
            caseFoldedSearch.invalidateTable(table);
            for (Write write : groupWrites(table, group)) {
                if (write.operation() == Operation.DELETE) {
                    localValues.saveRows(table, write.createBatch(table));
                }
                writes.add(new TableWrite(table, write.operation(), write.columns(), write.createBatch(table)));
            }
        }
        // Deletes and updates free unique values.
        writes.sort(Comparator.comparing(TableWrite::operation).reversed());
        if (statements.writeTogether(writes)
                < writes.stream().mapToInt(write -> write.rows().size()).sum()) {
            throw RejectedWriteException.forIgnoredChange();
        }
        for (List<Change> group : changesByTable.values()) {
            BoundTable table = schema.getTable(group.getFirst().table);
            completeWrites(table, group, groupWrites(table, group));
        }
    }

    /** Returns whether any of {@code inserts} has an entry in {@code _slicerelay_local_value}. */
    boolean hasSavedValues(BoundTable table, List<Change> inserts) throws SQLException {
        return !localValues
                .findEntries(table, table.createBatch(inserts, Change::getImage))
                .isEmpty();
    }

    private void completeWrites(BoundTable table, List<Change> changes, List<Write> writes) throws SQLException {
        checkWrites(table, changes);
        for (Write write : writes) {
            countRows(write.operation(), write.changes().size());
            recorder.addRows(table.getTable(), write.operation(), write.createBatch(table));
            if (write.operation() == Operation.INSERT) {
                restoreLocalValues(table, write.createBatch(table), createCheck(table, write.changes()));
            }
        }
    }

    private int deleteRows(BoundTable table, RowBatch keys) throws SQLException {
        localValues.saveRows(table, keys);
        return statements.deleteRows(table, keys);
    }

    private int loadRows(BoundTable table, RowBatch rows, boolean hasSecondaryIndexes) throws SQLException {
        if (localValues.findEntries(table, rows).isEmpty()) {
            return statements.loadRows(table, rows, hasSecondaryIndexes);
        }
        // Only insertRows can give an identity column its saved value.
        if (table.getLocalColumns().stream().anyMatch(column -> column.constantDefault() == null)) {
            return 0;
        }
        int rowCount = statements.loadRows(table, rows, hasSecondaryIndexes);
        if (rowCount == rows.size()) {
            restoreLocalValues(table, rows, _ -> {});
        } else if (rowCount > 0) {
            throw new RejectedWriteException("it is unknown which of the rows with saved local values were inserted");
        }
        return rowCount;
    }

    /** Inserts each row with its saved local values, so that triggers and constraints see them, or else without them. */
    private int insertRows(BoundTable table, List<Change> changes) throws SQLException {
        Map<Change, List<LocalValues.SavedColumn>> savedColumns = new LinkedHashMap<>();
        localValues
                .findEntries(table, table.createBatch(changes, Change::getImage))
                .forEach((column, entries) -> entries.forEach(entry -> savedColumns
                        .computeIfAbsent(changes.get(entry.rowIndex()), _ -> new ArrayList<>())
                        .add(column)));
        Map<List<LocalValues.SavedColumn>, List<Change>> groups = new LinkedHashMap<>();
        savedColumns.forEach((change, columns) ->
                groups.computeIfAbsent(columns, _ -> new ArrayList<>()).add(change));
        for (Map.Entry<List<LocalValues.SavedColumn>, List<Change>> group : groups.entrySet()) {
            isolateRefusals(
                    group.getValue(),
                    part -> {
                        if (localValues.insertRows(table, group.getKey(), table.createBatch(part, Change::getImage))
                                < part.size()) {
                            throw RejectedWriteException.forIgnoredChange();
                        }
                        checkAfterWrite.run();
                    },
                    (change, _) -> savedColumns.remove(change));
        }
        List<Change> remaining = Change.selectMatching(changes, change -> !savedColumns.containsKey(change));
        return savedColumns.size()
                + (remaining.isEmpty()
                        ? 0
                        : statements.insertRows(table, table.createBatch(remaining, Change::getImage)));
    }

    /** Gives inserted {@code rows} their saved local values. One that the database or {@code check} refuses is tried again later. */
    void restoreLocalValues(BoundTable table, RowBatch rows, SqlConsumer<List<LocalValues.Entry>> check)
            throws SQLException {
        for (RefusedValue value : tryRestoreValues(table, rows, check)) {
            unrestoredRows.addRow(
                    table.getIndex(),
                    RowWriter.encodeKey(
                            table.getTable(), rows.getRow(value.entry().rowIndex())));
        }
    }

    /** Follows the last row change, which may have been the parent of a refused local value. One that is refused again stays saved. */
    void retryLocalValues(BoundSchema schema) throws SQLException {
        for (List<Change> keys = unrestoredRows.pollKeys(); !keys.isEmpty(); keys = unrestoredRows.pollKeys()) {
            BoundTable table = schema.getTable(keys.getFirst().table);
            readStoredImages(table, keys, batch -> {
                // An insert may have been undone since.
                List<Change> rows = batch.stream()
                        .filter(row -> row.storedImage != null)
                        .map(row -> new Change(row.table, row.key, row.storedImage))
                        .toList();
                for (RefusedValue value :
                        tryRestoreValues(table, table.createBatch(rows, Change::getImage), createCheck(table, rows))) {
                    LOG.warn(
                            "The value of column {} for key {} of table {} stays in _slicerelay_local_value: {}",
                            value.columnName(),
                            value.entry().rowKey(),
                            table.getLocal().name(),
                            value.reason());
                }
            });
        }
    }

    private SqlConsumer<List<LocalValues.Entry>> createCheck(BoundTable table, List<Change> rows) {
        return entries -> checkWrites(
                table, entries.stream().map(entry -> rows.get(entry.rowIndex())).toList());
    }

    private List<RefusedValue> tryRestoreValues(
            BoundTable table, RowBatch rows, SqlConsumer<List<LocalValues.Entry>> check) throws SQLException {
        List<RefusedValue> refused = new ArrayList<>();
        for (Map.Entry<LocalValues.SavedColumn, List<LocalValues.Entry>> found :
                localValues.findEntries(table, rows).entrySet()) {
            isolateRefusals(
                    found.getValue(),
                    entries -> {
                        localValues.restoreEntries(table, found.getKey(), entries, rows);
                        check.accept(entries);
                    },
                    (entry, error) -> refused.add(
                            new RefusedValue(found.getKey().column().name(), entry, dialect.describeError(error))));
        }
        return refused;
    }

    /** Fails if {@code changes} were stored with other values, or have violated a local constraint. */
    void checkWrites(BoundTable table, List<Change> changes) throws SQLException {
        if (table.mayAlterValues()) {
            requireStoredIntact(table, Change.selectMatching(changes, change -> !change.isDelete()));
        }
        if (table.getLocal().hasRules()) {
            // The row count may be that of an INSTEAD rule's statement.
            statements.findMatches(
                    table.getSizeLookup(),
                    table.createKeyBatch(Change.selectMatching(changes, Change::isDelete), change -> change.key),
                    (_, _) -> {
                        throw RejectedWriteException.forIgnoredChange();
                    });
        }
        checkAfterWrite.run();
    }

    private void countRows(Operation operation, int count) {
        if (operation != Operation.UPDATE) {
            rowCountDelta += operation == Operation.INSERT ? count : -count;
        }
    }

    private void requireStoredIntact(BoundTable table, List<Change> written) throws SQLException {
        BitSet found = new BitSet();
        statements.findMatches(
                table.getRowLookup(), table.createKeyBatch(written, change -> change.key), (index, result) -> {
                    Change readBack = new Change(table.getIndex(), written.get(index).key, written.get(index).image);
                    readBack.storedImage =
                            table.alignAmounts(table.getRowDecoder().mapRow(result), readBack.image);
                    if (readBack.needsWrite()) {
                        for (int column :
                                readBack.findChangedColumns(table).stream().toArray()) {
                            if (!written.get(index).isTemporary
                                    || table.getWritableColumns().contains(column)) {
                                throw createTypeError(table, column);
                            }
                        }
                    }
                    found.set(index);
                });
        if (found.cardinality() < written.size()) {
            throw createTypeError(table, table.getTable().keyColumns().getFirst());
        }
    }

    private static SQLException createTypeError(BoundTable table, int columnIndex) {
        Column column = table.getTable().columns().get(columnIndex);
        return new RejectedWriteException("column " + column.name() + " of type "
                + table.getLocal().getColumn(column.name()).type() + " cannot store this " + column.sqlType()
                + " value exactly" + (table.getLocal().hasTriggers() ? ", or a local trigger changes it" : ""));
    }
}
