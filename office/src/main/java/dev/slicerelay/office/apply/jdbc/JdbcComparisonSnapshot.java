package dev.slicerelay.office.apply.jdbc;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.office.apply.MachineQueue;
import dev.slicerelay.office.apply.OfficeDatabase;
import dev.slicerelay.office.apply.OfficeDatabaseException;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.catalog.ValueCodec;
import dev.slicerelay.office.apply.dialect.Backend;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.dialect.Dialect.IndexCheck;
import dev.slicerelay.office.apply.merge.PageAudit;
import dev.slicerelay.office.apply.migration.KeyLabels;
import dev.slicerelay.office.apply.migration.SchemaMapping;
import dev.slicerelay.office.apply.migration.SchemaMapping.ColumnMapping;
import dev.slicerelay.office.apply.migration.SchemaMapping.TableMapping;
import dev.slicerelay.office.apply.rows.ExceptionMigration;
import dev.slicerelay.office.apply.rows.StateTables;
import dev.slicerelay.office.apply.rows.UnkeyedRows;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import dev.slicerelay.protocol.DiscardedRows;
import dev.slicerelay.protocol.RowStub;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An office's rows, read in one snapshot on its own connection. */
final class JdbcComparisonSnapshot implements OfficeDatabase.ComparisonSnapshot {
    private static final Logger LOG = LoggerFactory.getLogger(JdbcComparisonSnapshot.class);

    /** Looking up each row in each index takes several times as long as the scan, which a reconciliation waits for. */
    private static final long MAX_INDEX_CHECK_ROW_COUNT = 500_000;

    /** SQLite checks a smaller table in the time that a {@link PageAudit} needs to start. */
    private static final long MIN_PAGE_AUDIT_ROW_COUNT = 10_000;

    private final Dialect reader;
    private final @Nullable Schema stored;
    private final Schema schema;
    private final @Nullable ExceptionMigration exceptions;

    private final DriftMonitor drift;
    private final DriftMonitor.Mark mark;
    private final BitSet scannedTables = new BitSet();
    private final AtomicBoolean closed = new AtomicBoolean();
    private @Nullable LocalCatalog catalog;
    private @Nullable SchemaMapping schemaMapping;
    private @Nullable KeyLabels keyLabels;
    private @Nullable List<DiscardedRows> discardedRows;
    private final BinaryOperator<String> renamedValues;
    private volatile IndexCheck largeSliceCheck = IndexCheck.CHECKSUMS;
    private final MachineQueue queue = MachineQueue.forCurrentUser();
    private final AuditThrottle throttle =
            new AuditThrottle(() -> largeSliceCheck == IndexCheck.CHECKSUMS && !isClosed() && queue.isContended());
    private long storedRowCount;
    /** Whether the scan is looking for orphans and has found none. */
    private boolean orphanFree;

    /** Takes the snapshot. No delivery may commit during the call. */
    JdbcComparisonSnapshot(Backend backend, @Nullable Schema stored, Schema schema, DriftMonitor drift)
            throws SQLException {
        this.schema = schema;
        this.drift = drift;
        boolean sameSchema = schema.equals(stored);
        orphanFree = sameSchema && drift.mayHaveOrphans();
        reader = backend.openReader();
        try {
            StateTables stateTables = new StateTables(reader);
            stateTables.readState();
            this.stored = stored == null || sameSchema ? stored : stateTables.readLocalSchema();
            exceptions = stored == null
                    ? null
                    : new ExceptionMigration(
                            stateTables,
                            stateTables.readLocalSchema(),
                            stored.tables().size(),
                            schema);
            renamedValues = reader.getUserTypes().predictRenames(this.stored == null ? schema : this.stored, schema);
            storedRowCount = sameSchema ? stateTables.countRetiredRows(schema) : 0;
        } catch (SQLException e) {
            reader.close();
            throw e;
        }
        mark = drift.startComparison();
    }

    @Override
    public void markAsReconciliation() {
        largeSliceCheck = IndexCheck.PAGES;
    }

    boolean isClosed() {
        return closed.get();
    }

    @Override
    public synchronized void scanTable(int table, Consumer<Row> consumer) {
        try {
            requireOpen();
            TableMapping mapping = getSchemaMapping().mapTable(table);
            long[] pendingKeyHashes = exceptions == null ? new long[0] : scanPendingImages(exceptions, table, consumer);
            long rowCount = mapping == null || mapping.reloaded()
                    ? 0
                    : scanStoredRows(table, mapping, pendingKeyHashes, consumer);
            if (!scannedTables.get(table)) {
                if (mapping != null && schema.equals(stored)) {
                    checkStorage(mapping.local().name(), rowCount);
                }
                orphanFree = orphanFree
                        && mapping != null
                        && isOrphanFree(mapping.local().name());
                scannedTables.set(table);
                storedRowCount += rowCount;
                if (isComplete()) {
                    drift.completeComparison(mark, storedRowCount, orphanFree);
                }
            }
        } catch (SQLException e) {
            throw new OfficeDatabaseException(
                    "cannot read table " + schema.getTable(table).getDisplayName() + ": " + reader.describeError(e), e);
        }
    }

    private void checkStorage(TableName table, long rowCount) throws SQLException {
        IndexCheck check =
                storedRowCount + rowCount <= MAX_INDEX_CHECK_ROW_COUNT ? IndexCheck.LOOKUPS : largeSliceCheck;
        if (check != IndexCheck.LOOKUPS
                && rowCount >= MIN_PAGE_AUDIT_ROW_COUNT
                && PageAudit.supportsDatabase(reader)
                && new PageAudit(reader, requireNonNull(catalog), this::recordRow).isProvedIntact(table)) {
            return;
        }
        reader.checkTableStorage(table, check, closed::get);
    }

    private void recordRow() {
        requireOpen();
        throttle.recordRow();
    }

    @Override
    public synchronized List<DiscardedRows> listDiscardedRows() {
        try {
            requireOpen();
            if (discardedRows == null) {
                discardedRows = stored == null || schema.equals(stored)
                        ? List.of()
                        : getSchemaMapping().countDiscardedRows();
            }
            return discardedRows;
        } catch (SQLException e) {
            throw new OfficeDatabaseException(
                    "cannot count the rows that the migration discards: " + reader.describeError(e), e);
        }
    }

    private SchemaMapping getSchemaMapping() throws SQLException {
        if (schemaMapping == null) {
            catalog = reader.readCatalog();
            keyLabels = new KeyLabels(reader, catalog, stored == null ? schema : stored, schema);
            schemaMapping = new SchemaMapping(reader, catalog, stored, schema);
        }
        return schemaMapping;
    }

    /** Returns the sorted key hashes of the table's exceptions. */
    private long[] scanPendingImages(ExceptionMigration source, int table, Consumer<Row> consumer) throws SQLException {
        RowReader row = new RowReader(schema.getTable(table).columns());
        LongStream.Builder keyHashes = LongStream.builder();
        source.scanExceptions(table, change -> {
            keyHashes.add(Hashing.hashBytes(change.key));
            if (!change.isDelete()) {
                RowStub stub = RowStub.findStub(row.wrap(change.getImage()));
                consumer.accept(stub == null ? row : stub.wrapValues(row));
            }
        });
        long[] sorted = keyHashes.build().toArray();
        Arrays.sort(sorted);
        return sorted;
    }

    private long scanStoredRows(int table, TableMapping mapping, long[] pendingKeyHashes, Consumer<Row> consumer)
            throws SQLException {
        RowReader row = new RowReader(mapping.table().columns());
        long[] rowCount = new long[1];
        ValueCodec codec = reader.getRowStatements().getCodec();
        String sql = "SELECT "
                + SqlText.joinEach(
                        mapping.columns(),
                        ", ",
                        column -> followRenamedLabels(mapping, column).formatOutput(codec))
                + UnkeyedRows.formatKeyedRows(mapping.local());
        if (UnkeyedRows.hasMarkColumn(mapping.local())) {
            rowCount[0] = reader.getSession()
                    .queryLong("SELECT count(" + UnkeyedRows.MARK_COLUMN + ") FROM "
                            + mapping.local().formatRowSource());
        }
        reader.getRowStatements().scanImages(schema, table, sql, image -> {
            recordRow();
            rowCount[0]++;
            row.wrap(image);
            if (pendingKeyHashes.length == 0
                    || Arrays.binarySearch(
                                    pendingKeyHashes, Hashing.hashBytes(RowWriter.encodeKey(mapping.table(), row)))
                            < 0) {
                consumer.accept(row);
            }
        });
        return rowCount[0];
    }

    private ColumnMapping followRenamedLabels(TableMapping mapping, ColumnMapping column) {
        Column previous = column.previous();
        if (previous == null || column.retyped() || !column.expression().equals(SqlText.quoteName(previous.name()))) {
            return column;
        }
        String localType = mapping.local().getColumn(previous.name()).type();
        String expression = requireNonNull(keyLabels)
                .findExpression(mapping.local(), previous.name())
                .orElseGet(() -> renamedValues.apply(previous.name(), localType));
        return new ColumnMapping(column.column(), previous, expression, false);
    }

    private boolean isOrphanFree(TableName table) throws SQLException {
        try {
            for (LocalCatalog.LocalForeignKey key : requireNonNull(catalog).getForeignKeysFrom(table)) {
                if (reader.getRowStatements().hasUndetectedOrphan(key)) {
                    return false;
                }
            }
            return true;
        } catch (SQLException e) {
            // SQLite cannot check a foreign key whose parent table has been dropped.
            return false;
        }
    }

    private boolean isComplete() {
        return scannedTables.cardinality() == schema.tables().size();
    }

    private void requireOpen() {
        if (closed.get()) {
            throw new OfficeDatabaseException("the comparison is closed");
        }
    }

    /** Stops a scan on another thread at its next row, and waits for that. */
    @Override
    public void close() {
        if (closed.getAndSet(true)) {
            return;
        }
        synchronized (this) {
            if (!isComplete()) {
                drift.abandonComparison();
            }
            try {
                reader.close();
            } catch (SQLException e) {
                LOG.warn("Cannot close the connection of a comparison: {}", reader.describeError(e));
            }
        }
    }
}
