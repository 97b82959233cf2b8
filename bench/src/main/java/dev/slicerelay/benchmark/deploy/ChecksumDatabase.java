package dev.slicerelay.benchmark.deploy;

import dev.slicerelay.model.OfficeWrite;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.OfficeDatabase;
import dev.slicerelay.office.apply.OutboxReader;
import dev.slicerelay.protocol.AppliedWrite;
import dev.slicerelay.protocol.ChunkCodec;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.OfficeReport;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.protocol.RowBlock;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps the sum of key hashes of each table instead of its rows. It requires Finvale's single integer keys. */
final class ChecksumDatabase implements OfficeDatabase {
    private static final long MODULUS = 1_000_000_007;
    private static final long OFFSET = 123_456_789;

    /** This database cannot answer an audit. A relay starts one after a millisecond for each reported row. */
    private static final long REPORTED_ROW_COUNT = 1_000_000_000;

    /** The hash of a key, as {@link #addChunk} computes it. */
    static final String KEY_HASH_SQL = "(id + " + OFFSET + ") * (id + " + OFFSET + ") % " + MODULUS;

    private Map<String, Long> checksums = Map.of();
    private volatile Position position = Position.NONE;
    private volatile @Nullable Schema schema;
    private volatile long rowCount;

    /**
     * Returns a database that reports this one's position, schema and row count, and whose checksums cover only later
     * deliveries. A relay stores nothing per office, so it serves that database like one that had a first load.
     */
    ChecksumDatabase copyPosition() {
        ChecksumDatabase copy = new ChecksumDatabase();
        copy.position = position;
        copy.schema = schema;
        copy.rowCount = rowCount;
        return copy;
    }

    long getRowCount() {
        return rowCount;
    }

    long getChecksum(String table) {
        return checksums.getOrDefault(table, 0L);
    }

    @Override
    public OfficeReport getReport() {
        return new OfficeReport(position, REPORTED_ROW_COUNT, 0, 0, 0, List.of(), false, "");
    }

    @Override
    public @Nullable Schema getSchema() {
        return schema;
    }

    @Override
    public void applyDelivery(
            Schema newSchema,
            Position from,
            Supplier<Position> to,
            Iterable<Message.Chunk> chunks,
            long expectedRowCount) {
        if (!from.equals(position)) {
            throw new IllegalStateException("a delivery starts at " + from + ", but the client is at " + position);
        }
        Map<String, Long> newChecksums = new HashMap<>(checksums);
        long newRowCount = rowCount;
        for (Message.Chunk chunk : chunks) {
            newRowCount += addChunk(newSchema, chunk, newChecksums);
        }
        position = to.get();
        schema = newSchema;
        checksums = newChecksums;
        rowCount = newRowCount;
    }

    /** Returns the change of the row count. */
    private static long addChunk(Schema schema, Message.Chunk chunk, Map<String, Long> checksums) {
        RowBlock rows = ChunkCodec.decodeChunk(schema, chunk);
        if (chunk.operation() == Operation.UPDATE) {
            return 0;
        }
        Table table = schema.getTable(chunk.table());
        long sign = chunk.operation() == Operation.INSERT ? 1 : -1;
        int keyColumn =
                chunk.operation() == Operation.INSERT ? table.keyColumns().getFirst() : 0;
        long sum = 0;
        for (int row = 0; row < rows.getRowCount(); row++) {
            long shiftedKey = rows.moveTo(row).getLong(keyColumn) + OFFSET;
            sum += shiftedKey * shiftedKey % MODULUS;
        }
        checksums.merge(table.name(), sign * sum, Long::sum);
        return sign * rows.getRowCount();
    }

    @Override
    public boolean retryExceptions() {
        return false;
    }

    @Override
    public long getExceptionVersion() {
        return 0;
    }

    @Override
    public ExceptionPage readExceptions(long cursor, int limit) {
        return new ExceptionPage(List.of(), 0, true);
    }

    @Override
    public ComparisonSnapshot openComparison(Schema comparedSchema) {
        return new EmptySnapshot(comparedSchema, checksums.keySet());
    }

    /** The first load of a table starts with a comparison. */
    private record EmptySnapshot(Schema schema, Set<String> loadedTables) implements ComparisonSnapshot {
        @Override
        public void scanTable(int table, Consumer<Row> consumer) {
            if (loadedTables.contains(schema.getTable(table).name())) {
                throw new UnsupportedOperationException("a checksum-only client has no rows to audit or reconcile");
            }
        }

        @Override
        public void close() {}
    }

    @Override
    public OutboxReader openOutbox() {
        return new EmptyOutbox();
    }

    private final class EmptyOutbox implements OutboxReader {
        /** Sleeps, because the polls of hundreds of clients would take a core from the machine's real offices. */
        @Override
        public long readVersion() {
            LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(5));
            return 0;
        }

        @Override
        public List<Long> listPendingNonces(int limit) {
            return List.of();
        }

        @Override
        public long countPendingWrites() {
            return 0;
        }

        @Override
        public Position readPosition() {
            return position;
        }

        @Override
        public Optional<OfficeWrite> findWrite(long nonce) {
            return Optional.empty();
        }

        @Override
        public List<AppliedWrite> listLostWrites(List<Position> epochEnds) {
            return List.of();
        }

        @Override
        public void close() {}
    }

    @Override
    public void close() {}
}
