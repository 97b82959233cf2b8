package dev.slicerelay.office.apply.jdbc;

import dev.slicerelay.model.Row;
import dev.slicerelay.office.apply.OfficeDatabase.ComparisonSnapshot;
import dev.slicerelay.office.apply.OfficeDatabaseException;
import dev.slicerelay.protocol.DiscardedRows;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot that the writer can end once every table has been scanned. An application's blocking checkpoint holds the write lock and
 * waits for the snapshot, while the message that ends the comparison waits behind a delivery. Only an audit that has found a
 * difference scans again; it is then cancelled, and repeated.
 */
final class ReleasableSnapshot implements ComparisonSnapshot {
    private final ComparisonSnapshot snapshot;
    private final int tableCount;
    private final AtomicInteger startedScanCount = new AtomicInteger();
    private final AtomicInteger finishedScanCount = new AtomicInteger();
    private volatile boolean released;
    private @Nullable List<DiscardedRows> discardedRows;

    ReleasableSnapshot(ComparisonSnapshot snapshot, int tableCount) {
        this.snapshot = snapshot;
        this.tableCount = tableCount;
    }

    void releaseIfScanned() {
        if (finishedScanCount.get() == tableCount && startedScanCount.get() == tableCount) {
            released = true;
            snapshot.close();
        }
    }

    boolean wasReleasedEarly() {
        return released && startedScanCount.get() > tableCount;
    }

    @Override
    public void scanTable(int table, Consumer<Row> consumer) {
        startedScanCount.incrementAndGet();
        try {
            snapshot.scanTable(table, consumer);
        } catch (OfficeDatabaseException e) {
            throw released ? new CancellationException("the comparison was closed for a blocking checkpoint") : e;
        }
        finishedScanCount.incrementAndGet();
    }

    @Override
    public synchronized List<DiscardedRows> listDiscardedRows() {
        if (discardedRows == null) {
            discardedRows = snapshot.listDiscardedRows();
        }
        return discardedRows;
    }

    @Override
    public void close() {
        snapshot.close();
    }
}
