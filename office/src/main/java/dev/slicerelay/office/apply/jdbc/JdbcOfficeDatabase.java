package dev.slicerelay.office.apply.jdbc;

import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.ExceptionEntry.State;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Settlement;
import dev.slicerelay.office.apply.DeliveredKeys;
import dev.slicerelay.office.apply.FatalDatabaseException;
import dev.slicerelay.office.apply.OfficeDatabase;
import dev.slicerelay.office.apply.OfficeDatabaseException;
import dev.slicerelay.office.apply.OutboxReader;
import dev.slicerelay.office.apply.dialect.Backend;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.outbox.SqlOutboxReader;
import dev.slicerelay.office.apply.sqlite.SqliteBackend;
import dev.slicerelay.office.apply.strategy.SizeThresholds;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.OfficeReport;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An {@link OfficeDatabase} that replaces its {@link DatabaseWriter} whenever that becomes unusable. */
final class JdbcOfficeDatabase implements OfficeDatabase {
    private static final Logger LOG = LoggerFactory.getLogger(JdbcOfficeDatabase.class);

    /** A delivery of up to this many rows reads too few pages to gain from read-ahead. */
    private static final int MAX_SCATTERED_ROW_COUNT = 2000;

    private final Backend backend;
    private final String officeId;
    private final String sourceId;
    private final SizeThresholds thresholds;
    private final DriftMonitor drift = new DriftMonitor();
    private final List<JdbcComparisonSnapshot> comparisons = new ArrayList<>();
    private @Nullable ReleasableSnapshot releasableSnapshot;
    private @Nullable DatabaseWriter writer;
    private long exceptionVersion;
    private String deliveryError = "";

    private volatile DeliveredKeys deliveredKeys = new DeliveredKeys();
    private int repairChunkCount;
    private Message.RemovalLimits removalLimits = Message.RemovalLimits.NONE;
    private List<String> loggedTables = List.of();
    private boolean closed;
    private boolean requiresEmptyTables;
    /** Whether the database must stay unchanged until its tables are checked against a schema. */
    private boolean isWriterDeferred;

    private @Nullable FatalDatabaseException fatalFailure;

    @FunctionalInterface
    private interface WriterCall<T> {
        T apply(DatabaseWriter writer) throws SQLException;
    }

    JdbcOfficeDatabase(Backend backend, String officeId, String sourceId, SizeThresholds thresholds) {
        this.thresholds = thresholds;
        this.backend = backend;
        this.officeId = officeId;
        this.sourceId = sourceId;
    }

    /** Must precede every other call. */
    void forbidAdoption() {
        AdoptionCheck.Content content = AdoptionCheck.checkInstallation(backend, officeId, sourceId);
        requiresEmptyTables = content != AdoptionCheck.Content.DELIVERED;
        isWriterDeferred = content == AdoptionCheck.Content.UNCLAIMED;
    }

    private void checkAdoption(Schema schema) {
        if (requiresEmptyTables && getSchema() == null) {
            AdoptionCheck.requireEmptyTables(backend, schema);
            isWriterDeferred = false;
        }
    }

    @Override
    public OfficeReport getReport() {
        if (isWriterDeferred) {
            return new OfficeReport(Position.NONE, 0, 0, 0, 0, List.of(), false, deliveryError);
        }
        return callWriter(current -> {
            current.pollExternalWrites();
            return new OfficeReport(
                    current.getPosition(),
                    drift.getRowCount(),
                    current.getExceptionCount(State.PARKED),
                    current.getExceptionCount(State.HELD),
                    current.getExceptionCount(State.RETAINED),
                    current.listStubTableIds(),
                    drift.isAuditRequested(),
                    deliveryError,
                    current.listWarnings());
        });
    }

    @Override
    public @Nullable Schema getSchema() {
        return isWriterDeferred
                ? null
                : callWriter(current -> Optional.ofNullable(current.getSchema()))
                        .orElse(null);
    }

    @Override
    public void setDeliveredKeys(DeliveredKeys keys) {
        deliveredKeys = keys;
    }

    @Override
    public void expectDelivery(long rowCount) {
        Schema stored = writer == null ? null : writer.getSchema();
        if (stored != null && rowCount > MAX_SCATTERED_ROW_COUNT && rowCount >= thresholds.minMergedRowCount()) {
            backend.prepareLargeDelivery(stored.tables(), rowCount);
        }
    }

    @Override
    public String pollSlowPath() {
        String slowPath = writer == null ? "" : writer.pollSlowPath();
        return blocksLocalWriters() && thresholds.minMergedRowCount() == OfficeDatabases.NO_PAGE_MERGE
                ? "applied through SQL: the office runs with --no-page-merge"
                : slowPath;
    }

    @Override
    public boolean expectsPageMerge(long rowCount) {
        return writer != null
                && writer.getSchema() != null
                && rowCount >= thresholds.minMergedRowCount()
                && !writer.wasMergeDeclined();
    }

    @Override
    public void setRemovalLimits(Message.RemovalLimits limits) {
        removalLimits = limits;
    }

    @Override
    public void setRepairChunkCount(int chunkCount) {
        repairChunkCount = chunkCount;
    }

    @Override
    public void setLoggedTables(List<String> tableNames) {
        loggedTables = tableNames;
        if (writer != null) {
            writer.setLoggedTables(tableNames);
        }
    }

    @Override
    public void applyDelivery(
            Schema schema,
            Position from,
            Supplier<Position> to,
            Iterable<Message.Chunk> chunks,
            long expectedRowCount) {
        try {
            checkAdoption(schema);
            deliveryError = callWriter(current -> {
                if (!current.getPosition().equals(from)) {
                    throw new OfficeDatabaseException(
                            "the delivery starts at " + from + ", but the office is at " + current.getPosition());
                }
                current.setRemovalLimits(removalLimits);
                current.setRepairChunkCount(repairChunkCount);
                Schema stored = current.getSchema();
                boolean isMigration = stored != null && !stored.equals(schema);
                if (isMigration) {
                    // In PostgreSQL, DDL would wait for their table locks.
                    comparisons.forEach(JdbcComparisonSnapshot::close);
                    backend.invalidateFunctions();
                }
                boolean readsSinglePages = schema.equals(stored) && expectedRowCount <= MAX_SCATTERED_ROW_COUNT;
                try {
                    if (readsSinglePages) {
                        // The check may read the whole file, which takes minutes from a cold cache without read-ahead.
                        current.checkStorage();
                        backend.setReadAhead(false);
                    }
                    current.applyDelivery(schema, to, chunks, deliveredKeys, expectedRowCount);
                } finally {
                    if (readsSinglePages) {
                        backend.setReadAhead(true);
                    }
                    if (isMigration) {
                        // A trigger may have fired before the DDL, or after DDL that was rolled back.
                        backend.invalidateFunctions();
                    }
                }
                if (!schema.equals(stored)) {
                    convertColumns(current);
                }
                return "";
            });
        } catch (OfficeDatabaseException e) {
            deliveryError = String.valueOf(e.getMessage());
            throw e;
        }
    }

    @Override
    public boolean retryExceptions() {
        return !isWriterDeferred && callWriter(DatabaseWriter::retryExceptions);
    }

    @Override
    public void readDeliveredRows(int table, List<byte[]> keys, ObjIntConsumer<byte[]> consumer) {
        callWriter(current -> {
            current.readDeliveredRows(table, keys, consumer);
            return current;
        });
    }

    @Override
    public Map<String, Long> pollResolvedCounts() {
        return writer == null ? Map.of() : writer.pollResolvedCounts();
    }

    @Override
    public long getExceptionVersion() {
        return exceptionVersion + (writer == null ? 0 : writer.getExceptionWriteCount());
    }

    @Override
    public ExceptionPage readExceptions(long cursor, int limit) {
        return isWriterDeferred
                ? new ExceptionPage(List.of(), cursor, true)
                : callWriter(current -> current.readExceptions(cursor, limit));
    }

    @Override
    public ComparisonSnapshot openComparison(Schema schema) {
        checkAdoption(schema);
        JdbcComparisonSnapshot snapshot = callWriter(current -> {
            current.pollExternalWrites();
            return new JdbcComparisonSnapshot(backend, current.getSchema(), schema, drift);
        });
        comparisons.removeIf(JdbcComparisonSnapshot::isClosed);
        comparisons.add(snapshot);
        // A repeated audit keeps its snapshot, so that frequent checkpoints cannot prevent a repair.
        boolean isRepeated = releasableSnapshot != null && releasableSnapshot.wasReleasedEarly();
        releasableSnapshot = isRepeated
                ? null
                : new ReleasableSnapshot(snapshot, schema.tables().size());
        return releasableSnapshot == null ? snapshot : releasableSnapshot;
    }

    private void releaseSnapshot() {
        if (releasableSnapshot != null) {
            releasableSnapshot.releaseIfScanned();
        }
    }

    @Override
    public void confirmRepair() {
        drift.recordRepair();
    }

    @Override
    public void storeFreshness(Instant time) {
        callWriter(current -> {
            Schema schema = current.getSchema();
            if (schema != null) {
                current.prepareChangeLog(schema);
            }
            current.storeFreshness(time);
            if (current.isUsable()) {
                current.reviseTableOrders(!comparisons.stream().allMatch(JdbcComparisonSnapshot::isClosed));
            }
            convertColumns(current);
            return current;
        });
    }

    @Override
    public OutboxReader openOutbox() {
        return SqlOutboxReader.openReader(backend);
    }

    @Override
    public Settlement settleWrites() {
        return callWriter(current -> new Settlement(current.getOutbox().settleWrites(), current.getPosition()));
    }

    @Override
    public void markLostWrites(List<Position> epochEnds) {
        callWriter(current -> {
            current.getOutbox().markLostWrites(epochEnds);
            return current;
        });
    }

    @Override
    public void eraseRemovedValues() {
        comparisons.forEach(JdbcComparisonSnapshot::close);
        callWriter(current -> {
            current.pollExternalWrites();
            backend.eraseRemovedValues();
            return current;
        });
    }

    @Override
    public boolean blocksLocalWriters() {
        return backend instanceof SqliteBackend;
    }

    @Override
    public void close() {
        closed = true;
        comparisons.forEach(JdbcComparisonSnapshot::close);
        closeWriter();
        backend.close();
    }

    /** DDL would wait for the table locks of a comparison, so the next {@link #storeFreshness} makes the attempt instead. */
    private void convertColumns(DatabaseWriter current) {
        if (current.isUsable() && comparisons.stream().allMatch(JdbcComparisonSnapshot::isClosed)) {
            current.convertColumns();
        }
    }

    private <T> T callWriter(WriterCall<T> call) {
        DatabaseWriter current = writer == null ? openWriter() : writer;
        writer = current;
        try {
            return call.apply(current);
        } catch (SQLException e) {
            throw new OfficeDatabaseException("office database error: " + current.describeError(e), e);
        } catch (FatalDatabaseException e) {
            fatalFailure = e;
            // A reader that closed after the writer would checkpoint.
            comparisons.forEach(JdbcComparisonSnapshot::close);
            throw e;
        } finally {
            backend.recordProgress();
            if (!current.isUsable()) {
                closeWriter();
            }
        }
    }

    private DatabaseWriter openWriter() {
        if (fatalFailure != null) {
            throw fatalFailure;
        }
        if (closed) {
            throw new OfficeDatabaseException("the office database is closed");
        }
        try {
            Dialect dialect = backend.openWriter();
            dialect.getTransactions().setLockWaitListener(this::releaseSnapshot);
            try {
                DatabaseWriter opened = new DatabaseWriter(dialect, officeId, sourceId, drift, thresholds);
                opened.setLoggedTables(loggedTables);
                return opened;
            } catch (SQLException | RuntimeException e) {
                dialect.close();
                throw e;
            }
        } catch (SQLException e) {
            throw new OfficeDatabaseException("cannot open the office database: " + e.getMessage(), e);
        } catch (ConfigurationException e) {
            // After a lost connection, this process's own previous session may still hold the lock.
            boolean isReconnect = exceptionVersion > 0;
            throw isReconnect ? new OfficeDatabaseException(String.valueOf(e.getMessage()), e) : e;
        }
    }

    private void closeWriter() {
        DatabaseWriter current = writer;
        if (current == null) {
            return;
        }
        exceptionVersion = getExceptionVersion() + 1;
        writer = null;
        try {
            current.close();
        } catch (SQLException e) {
            LOG.warn("Cannot close the office database: {}", current.describeError(e));
        }
    }
}
