package dev.slicerelay.office.apply.merge;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.rows.ChangeApplier;
import dev.slicerelay.office.apply.rows.ExceptionOverlap;
import dev.slicerelay.office.apply.rows.KeyFilter;
import dev.slicerelay.office.apply.rows.PendingChanges;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import dev.slicerelay.office.apply.sqlite.PageAccess;
import dev.slicerelay.office.apply.sqlite.overlay.OverlayFile;
import dev.slicerelay.protocol.ChunkBuffers;
import dev.slicerelay.protocol.ChunkCodec;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.protocol.RowBlock;
import dev.slicerelay.protocol.RowStub;
import dev.slicerelay.sqlitefile.OverlayEdit;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Applies a {@link Remainder} in an overlay of the merged pages. It reverts the rows that the merge cannot decide about. One
 * transaction then goes through the delivery in order: it replays the triggers of merged rows, and passes all other rows to the SQL
 * path. If a replay refuses a row, or a merged row is left without its parent, that is reverted too and the transaction repeated.
 */
final class RemainderTransaction implements RemainderWriter.Work {
    private static final String LOGS = "merge_logs";
    private static final int MAX_ROUND_COUNT = 6;

    private final Remainder remainder;
    private final Schema schema;
    private final Iterable<Message.Chunk> chunks;
    private final Dialect dialect;
    private final RowReverter reverter;
    private final Map<Step, TriggerReplay> replays = new LinkedHashMap<>();

    /** The keys of the reverted rows in the current transaction, by table. */
    private final Map<Integer, Set<ByteBuffer>> revertedKeys = new HashMap<>();

    private final Map<Integer, KeyFilter> keyFilters = new HashMap<>();
    /** The keys of the merged rows that the current transaction should have held, by table. */
    private final Map<Integer, List<ByteBuffer>> heldKeys = new HashMap<>();

    private final ChunkBuffers buffers = new ChunkBuffers();

    private record Step(int table, Operation operation) {}

    private RemainderTransaction(Remainder remainder, Iterable<Message.Chunk> chunks, Dialect dialect, String baseUri) {
        this.remainder = remainder;
        this.chunks = chunks;
        this.dialect = dialect;
        schema = remainder.getSchema();
        reverter = new RowReverter(dialect, schema, remainder.getCatalog(), remainder.listMergedTables(), baseUri);
    }

    /** Returns the number of inserted minus deleted rows, of which the merge alone has {@code mergedRowCountDelta}. */
    static long applyRemainder(
            Remainder remainder, MergeRequest request, long mergedRowCountDelta, OverlayEdit edit, PageAccess access)
            throws IOException {
        Path directory = access.getDirectory();
        try (ScratchDatabase logs = new ScratchDatabase(directory);
                OverlayFile base = new OverlayFile(edit.getBase());
                OverlayFile version = new OverlayFile(edit.getVersion())) {
            try (Dialect dialect = access.openOverlay(version)) {
                return new RemainderTransaction(remainder, request.chunks(), dialect, base.getUri())
                        .runRounds(logs, request.remainderWriter(), mergedRowCountDelta);
            } finally {
                for (OverlayFile file : List.of(version, base, logs.getFile())) {
                    file.requireNoFailure();
                }
            }
        } catch (SQLException e) {
            List<TableName> triggeredTables = remainder.listMergedTables().stream()
                    .map(TableRemainder::getLayout)
                    .filter(layout -> !layout.triggerOperations().isEmpty())
                    .map(TableLayout::getName)
                    .toList();
            throw new MergeDeclinedException(triggeredTables, "SQL has failed on the merged pages: " + e.getMessage());
        }
    }

    private long runRounds(ScratchDatabase logs, RemainderWriter writer, long mergedRowCountDelta)
            throws IOException, SQLException {
        writeLogs(logs);
        dialect.getSession().executeUpdate("ATTACH ? AS " + LOGS, logs.getFile().getUri());
        dialect.getSession().executeSql("ATTACH '' AS " + RowReverter.WORK);
        reverter.revertRows(this::addMergeFindings);
        for (int round = 1; ; round++) {
            OptionalLong rowCountDelta =
                    writer.writeChanges(dialect, mergedRowCountDelta + reverter.getRowCountDelta(), this);
            if (rowCountDelta.isPresent()) {
                return rowCountDelta.getAsLong();
            }
            if (round == MAX_ROUND_COUNT) {
                throw new MergeDeclinedException(
                        listUnsettledTables(),
                        "SQL has refused or held further rows in each of " + round + " attempts");
            }
            reverter.revertRows(this::addTransactionFindings);
        }
    }

    private List<TableName> listUnsettledTables() {
        List<Integer> tables = new ArrayList<>(heldKeys.keySet());
        replays.forEach((step, replay) -> tables.addAll(replay.hasRefusedRows() ? List.of(step.table()) : List.of()));
        return tables.stream()
                .map(table -> LayoutCatalog.getTableName(schema.getTable(table)))
                .toList();
    }

    private static String formatLogName(TableRemainder table, Object content) {
        return SqlText.OWN_PREFIX + content + "_" + table.getTableIndex();
    }

    private static String formatViolationLogName(int index) {
        return SqlText.OWN_PREFIX + "violations_" + index;
    }

    private void writeLogs(ScratchDatabase logs) throws IOException, SQLException {
        for (TableRemainder table : remainder.listMergedTables()) {
            if (table.getRefusedKeys().getRecordCount() > 0) {
                logs.addTable(formatLogName(table, "refused"), table.getRefusedKeys());
            }
            for (Operation operation : Operation.values()) {
                RecordLog rows = table.findReplayedRows(operation);
                if (rows != null) {
                    logs.addTable(formatLogName(table, operation), rows);
                }
            }
        }
        int index = 0;
        for (RecordLog values : remainder.getViolations().values()) {
            logs.addTable(formatViolationLogName(index++), values);
        }
    }

    private void addMergeFindings() throws SQLException {
        for (TableRemainder table : remainder.listMergedTables()) {
            RevertedKeys keys = table.isEmpty() ? null : reverter.getKeys(table);
            if (keys != null && table.getRefusedKeys().getRecordCount() > 0) {
                addRefusedKeys(keys);
            }
        }
        int index = 0;
        for (Map.Entry<KeyReference, RecordLog> values :
                remainder.getViolations().entrySet()) {
            reverter.getSuspects(values.getKey())
                    .addValues(
                            IntStream.range(0, values.getValue().getFieldCount())
                                    .mapToObj(RecordLog::formatColumn)
                                    .toList(),
                            " FROM " + LOGS + "." + formatViolationLogName(index++),
                            remainder.hasSqlTable(values.getKey()));
        }
    }

    /** The log has keys in the table's b-tree. A deleted row is only in the committed version. */
    private void addRefusedKeys(RevertedKeys keys) throws SQLException {
        TableLayout layout = keys.getTable().getLayout();
        List<String> columns = layout.listTreeKeyColumns();
        for (String database :
                reverter.hasBaseTable(layout.getName()) ? List.of("main", RowReverter.BASE) : List.of("main")) {
            keys.addKeys("SELECT " + String.join(", ", keys.qualifyColumns("p")) + " FROM " + LOGS + "."
                    + formatLogName(keys.getTable(), "refused") + " r CROSS JOIN " + database + "."
                    + layout.getName().toSql() + " p ON "
                    + SqlText.joinRange(
                            columns.size(),
                            " AND ",
                            field -> "p." + columns.get(field) + " = +r." + RecordLog.formatColumn(field)));
        }
    }

    private void addTransactionFindings() throws SQLException {
        for (Map.Entry<Step, TriggerReplay> replay : replays.entrySet()) {
            replay.getValue()
                    .revertRefusedRows(reverter.getKeys(
                            remainder.getMergedTable(replay.getKey().table())));
        }
        for (SuspectValues values : reverter.listSuspects()) {
            values.reopenViolations();
        }
        for (Map.Entry<Integer, List<ByteBuffer>> keys : heldKeys.entrySet()) {
            for (ByteBuffer key : keys.getValue()) {
                reverter.getKeys(remainder.getMergedTable(keys.getKey())).addDeliveredKey(key);
            }
        }
    }

    @Override
    public boolean isValid(PendingChanges pending) throws SQLException {
        boolean hasViolations = false;
        for (SuspectValues values : reverter.listSuspects()) {
            hasViolations |= values.findViolations();
        }
        findHeldRows(new ExceptionOverlap(schema, pending));
        return !hasViolations
                && heldKeys.isEmpty()
                && replays.values().stream().noneMatch(TriggerReplay::hasRefusedRows);
    }

    /** The child of a row whose update is parked has a parent, and is held nevertheless. */
    private void findHeldRows(ExceptionOverlap exceptions) throws SQLException {
        heldKeys.clear();
        for (Message.Chunk chunk : exceptions.mayHoldRows() ? chunks : List.<Message.Chunk>of()) {
            if (chunk.rowCount() == 0
                    || remainder.getPlan().findSqlReason(chunk.table()) != null
                    || RowStub.findImage(chunk) != null) {
                continue;
            }
            BitSet heldRows = exceptions.findHeldRows(chunk, () -> ChunkCodec.openChunk(schema, chunk, buffers));
            if (heldRows.isEmpty()) {
                continue;
            }
            TableRemainder table = remainder.getMergedTable(chunk.table());
            RowBlock rows = ChunkCodec.openChunk(schema, chunk, buffers);
            for (int index : heldRows.stream().toArray()) {
                ByteBuffer key = table.encodeKey(chunk.operation(), rows.moveTo(index));
                if (!isAppliedBySql(chunk.table(), key.array())) {
                    List<ByteBuffer> keys = heldKeys.computeIfAbsent(chunk.table(), _ -> new ArrayList<>());
                    keys.add(key);
                    table.requireRevertibleCount(keys.size());
                }
            }
        }
    }

    @Override
    public long countTriggeredRows() {
        return remainder.countTriggeredSqlRows();
    }

    @Override
    public boolean isAppliedBySql(int table, byte[] key) {
        return remainder.getPlan().findSqlReason(table) != null
                || revertedKeys.getOrDefault(table, Set.of()).contains(ByteBuffer.wrap(key));
    }

    @Override
    public void applyChunks(ChangeApplier applier) throws SQLException {
        replays.clear();
        revertedKeys.clear();
        Map<Integer, Set<ByteBuffer>> unmatchedKeys = new HashMap<>();
        for (RevertedKeys keys : reverter.listKeys()) {
            if (!keys.isEmpty()) {
                Set<ByteBuffer> delivered = keys.readKeys();
                KeyFilter filter = new KeyFilter(keys.getTable().getTable());
                delivered.forEach(key -> filter.addKey(key.array()));
                keyFilters.put(keys.getTable().getTableIndex(), filter);
                revertedKeys.put(keys.getTable().getTableIndex(), delivered);
                unmatchedKeys.put(keys.getTable().getTableIndex(), new HashSet<>(delivered));
            }
        }
        for (Message.Chunk chunk : chunks) {
            if (chunk.rowCount() == 0) {
                continue;
            }
            if (remainder.getPlan().findSqlReason(chunk.table()) != null) {
                applier.applyCheckedChunk(chunk);
                continue;
            }
            TableRemainder table = remainder.getMergedTable(chunk.table());
            replayStep(table, chunk.operation());
            Set<ByteBuffer> keys = revertedKeys.get(chunk.table());
            Message.Chunk selection = keys == null
                    ? null
                    : selectRows(table, chunk, keys, unmatchedKeys.getOrDefault(chunk.table(), Set.of()));
            if (selection != null) {
                applier.applyCheckedChunk(selection);
            }
        }
        for (Map.Entry<Integer, Set<ByteBuffer>> keys : unmatchedKeys.entrySet()) {
            if (!keys.getValue().isEmpty()) {
                throw new MergeDeclinedException(
                        remainder.getMergedTable(keys.getKey()).getLayout().getName(),
                        "stores a key in another form than it is delivered");
            }
        }
    }

    /** Does nothing after the step's first chunk. */
    private void replayStep(TableRemainder table, Operation operation) throws SQLException {
        Step step = new Step(table.getTableIndex(), operation);
        if (table.findReplayedRows(operation) != null && !replays.containsKey(step)) {
            TriggerReplay replay = new TriggerReplay(
                    dialect, table, operation, LOGS + "." + formatLogName(table, operation), reverter.getKeys(table));
            replays.put(step, replay);
            replay.fireTriggers();
        }
    }

    /** Returns the rows of {@code chunk} with one of {@code keys}, or null if there is none, and removes those from {@code unmatchedKeys}. */
    private Message.@Nullable Chunk selectRows(
            TableRemainder table, Message.Chunk chunk, Set<ByteBuffer> keys, Set<ByteBuffer> unmatchedKeys) {
        byte[] stub = RowStub.findImage(chunk);
        if (stub != null) {
            unmatchedKeys.remove(ByteBuffer.wrap(RowWriter.extractKey(table.getTable(), stub)));
            return chunk;
        }
        RowBlock rows = ChunkCodec.openChunk(schema, chunk, buffers);
        List<byte[]> images = new ArrayList<>();
        for (int index : requireNonNull(keyFilters.get(chunk.table())).findCandidates(chunk.operation(), rows)) {
            Row row = rows.moveTo(index);
            ByteBuffer key = table.encodeKey(chunk.operation(), row);
            if (keys.contains(key)) {
                unmatchedKeys.remove(key);
                images.add(RowWriter.encodeRow(row));
            }
        }
        return images.isEmpty()
                ? null
                : ChunkCodec.encodeChunk(schema, chunk.table(), chunk.operation(), chunk.changedColumns(), images);
    }
}
