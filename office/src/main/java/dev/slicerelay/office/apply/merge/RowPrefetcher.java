package dev.slicerelay.office.apply.merge;

import dev.slicerelay.model.Schema;
import dev.slicerelay.office.apply.MachineQueue;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.sqlite.PageAccess;
import dev.slicerelay.protocol.ChunkBuffers;
import dev.slicerelay.protocol.ChunkCodec;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.protocol.RowBlock;
import dev.slicerelay.protocol.RowStub;
import dev.slicerelay.sqlitefile.PathPrefetcher;
import dev.slicerelay.sqlitefile.RecordBatch;
import java.io.IOException;
import java.sql.SQLException;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the pages of a small delivery from the disk together, before SQL takes the write lock and would read them one by one: the stored rows,
 * and for inserts and deletes the index entries and the parents. It repeats SQL's searches, so it runs only for a delivery of many rows, or
 * while the process has to read from a slow or busy disk.
 * It affects only speed, so it ignores its failures. Not thread-safe.
 */
public final class RowPrefetcher {
    private static final Logger LOG = LoggerFactory.getLogger(RowPrefetcher.class);

    private static final int MIN_ROW_COUNT = 4;
    private static final int MAX_ROW_COUNT = 20_000;

    /** If the process has read less since the start of the last delivery, the next one probably misses too few pages to repay a second search. */
    private static final long MIN_READ_BYTES = 64 * 1024;

    /** A fast disk serves the reads of a live delivery one by one in less time. */
    private static final long SLOW_DELIVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

    /** More rows would hold the write lock for long on any disk. */
    private static final int MAX_SERIAL_ROW_COUNT = 500;

    private static final long SLOW_DISK_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final MachineQueue queue = MachineQueue.forCurrentUser();
    private final Dialect dialect;
    private final LongFunction<@Nullable LocalCatalog> cachedCatalogs;
    private @Nullable LayoutCatalog catalog;
    private long catalogVersion;
    private long previousReadBytes;
    private OptionalLong coldStartNanos = OptionalLong.empty();
    private long slowEndNanos = System.nanoTime();

    /** {@code cachedCatalogs} returns the catalog of a schema version, or null if it is not known. */
    public RowPrefetcher(Dialect dialect, LongFunction<@Nullable LocalCatalog> cachedCatalogs) {
        this.dialect = dialect;
        this.cachedCatalogs = cachedCatalogs;
    }

    /** Precedes a delivery of {@code rowCount} rows that keeps the stored {@code schema}. No transaction may be open. */
    public void prefetchRowsIfCold(Schema schema, Iterable<Message.Chunk> chunks, long rowCount) {
        PageAccess access = PageAccess.findAccess(dialect);
        if (rowCount < MIN_ROW_COUNT
                || rowCount > MAX_ROW_COUNT
                || access == null
                || access.findUnsupportedReason() != null) {
            return;
        }
        try {
            long readBytes = access.countDiskReadBytes();
            boolean isCold = readBytes - previousReadBytes >= MIN_READ_BYTES;
            previousReadBytes = readBytes;
            if (isCold) {
                coldStartNanos = OptionalLong.of(System.nanoTime());
            }
            // Earlier deliveries tell nothing about the leaves of indexes, which a merge leaves uncached and an update
            // does not read.
            if (rowCount > MAX_SERIAL_ROW_COUNT
                    || (isCold && (System.nanoTime() - slowEndNanos < 0 || queue.isContended()))) {
                prefetchRows(schema, chunks, access);
            }
        } catch (IOException | SQLException | RuntimeException e) {
            // Without a snapshot, the reads of the catalog may contradict each other after concurrent DDL.
            LOG.debug("Cannot prefetch the rows of a delivery", e);
        }
    }

    /** Follows each delivery. */
    public void recordDeliveryEnd() {
        long nowNanos = System.nanoTime();
        if (nowNanos - coldStartNanos.orElse(nowNanos) > SLOW_DELIVERY_NANOS) {
            slowEndNanos = nowNanos + SLOW_DISK_NANOS;
        }
        coldStartNanos = OptionalLong.empty();
    }

    private void prefetchRows(Schema schema, Iterable<Message.Chunk> chunks, PageAccess access)
            throws IOException, SQLException {
        long version = dialect.readCatalogVersion();
        if (catalog == null || version != catalogVersion) {
            LocalCatalog local = cachedCatalogs.apply(version);
            catalog = local == null ? null : new LayoutCatalog(dialect.getSession(), local);
            catalogVersion = version;
        }
        if (catalog == null) {
            return;
        }
        PathPrefetcher paths = access.createPrefetcher();
        PrefetchPlanner planner = new PrefetchPlanner(dialect, schema, catalog);
        ChunkBuffers buffers = new ChunkBuffers();
        RecordBatch batch = new RecordBatch();
        // A delete also reads index entries, so the cached rows of an update tell nothing about it.
        Map<Operation, Set<Integer>> cachedRootsByOperation = new EnumMap<>(Operation.class);
        for (Message.Chunk chunk : chunks) {
            if (chunk.rowCount() == 0 || RowStub.findImage(chunk) != null) {
                continue;
            }
            Set<Integer> cachedRoots = cachedRootsByOperation.computeIfAbsent(chunk.operation(), _ -> new HashSet<>());
            RowBlock rows = ChunkCodec.openChunk(schema, chunk, buffers);
            for (PrefetchPlanner.Lookup lookup : planner.planLookups(chunk.table(), chunk.operation())) {
                for (int firstRow = 0;
                        firstRow < rows.getRowCount() && !cachedRoots.contains(lookup.rootPageNumber());
                        firstRow += batch.getRowCount()) {
                    lookup.encoder().encodeBatch(rows, firstRow, batch);
                    if (!addBatch(access, paths, batch, lookup)) {
                        cachedRoots.add(lookup.rootPageNumber());
                    }
                }
            }
        }
        paths.readPaths();
    }

    /** Returns false if a large batch has found all its pages in the page cache. */
    private static boolean addBatch(
            PageAccess access, PathPrefetcher paths, RecordBatch batch, PrefetchPlanner.Lookup lookup)
            throws IOException, SQLException {
        boolean isLarge = batch.getRowCount() > MAX_SERIAL_ROW_COUNT;
        long readBytes = isLarge ? access.countDiskReadBytes() : 0;
        paths.addKeys(batch, lookup.rootPageNumber(), lookup.continuation());
        return !isLarge || access.countDiskReadBytes() > readBytes;
    }
}
