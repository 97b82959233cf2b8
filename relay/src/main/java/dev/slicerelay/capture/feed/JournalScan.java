package dev.slicerelay.capture.feed;

import dev.slicerelay.capture.horizon.Horizon;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.Sql;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * Reads one large batch by ranges of the journal's pages, on several connections. The index cannot divide such a read, because
 * all records of a transaction have the same key (journal/feed-pipelining.md).
 */
final class JournalScan {
    private static final int PAGES_PER_RANGE = 256;
    private static final int BLOCK_BYTES = 256 << 10;

    /** Prevents a rewrite, which would move records between ranges. Relays never wait for a lock to truncate a segment. */
    private static final String LOCK_STATEMENT = "LOCK slicerelay.journal IN ACCESS SHARE MODE";

    private final Horizon earlier;
    private final Horizon later;
    private final BlockConsumer consumer;

    /** Called by several threads at once. */
    @FunctionalInterface
    interface BlockConsumer {
        /** {@code order} ascends with the position in the journal. */
        void acceptTuples(long order, List<JournalTuple> tuples) throws IOException;
    }

    private record PageRange(int segment, long firstPage) {}

    JournalScan(Horizon earlier, Horizon later, BlockConsumer consumer) {
        this.earlier = earlier;
        this.later = later;
        this.consumer = consumer;
    }

    /** Returns the index in {@code horizons} of the first batch that a scan would read faster than the index does. */
    static Optional<Integer> findLargeBatch(Connection connection, List<Horizon> horizons) throws SQLException {
        return Sql.queryRows(
                        connection,
                        Sql.getResource(JournalScan.class, "find-large-batch.sql"),
                        row -> row.getInt(1),
                        (Object) horizons.stream().map(Horizon::snapshot).toArray(String[]::new))
                .stream()
                .findFirst();
    }

    /** Passes on the batch's tuples, in any order. {@code connection} is in autocommit mode. */
    void scanTuples(Source source, Connection connection) throws SQLException, IOException {
        connection.setAutoCommit(false);
        try {
            Sql.executeScript(connection, LOCK_STATEMENT);
            List<PageRange> ranges = Sql.queryRows(
                    connection,
                    Sql.getResource(JournalScan.class, "list-journal-ranges.sql"),
                    row -> new PageRange(row.getInt(1), row.getLong(2)),
                    PAGES_PER_RANGE);
            // A waiting request could queue behind a rewrite that waits for the first connection.
            new ParallelRead<>(source, ranges, this::scanRange)
                    .readRanges(
                            connection, ranges.size(), other -> Sql.executeScript(other, LOCK_STATEMENT + " NOWAIT"));
        } catch (UncheckedIOException e) {
            throw e.getCause();
        } finally {
            if (!connection.isClosed()) {
                connection.setAutoCommit(true);
            }
        }
    }

    private void scanRange(Connection connection, PageRange range) throws SQLException {
        JournalStream tuples = new JournalStream(
                connection,
                String.format(
                        Locale.ROOT,
                        Sql.getResource(JournalScan.class, "scan-records.sql"),
                        range.segment(),
                        range.firstPage(),
                        range.firstPage() + PAGES_PER_RANGE,
                        earlier.snapshot(),
                        later.snapshot()));
        try {
            consumeTuples(((long) range.segment() << Integer.SIZE) + range.firstPage(), tuples);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            // Any statement would wait without limit for the end of an abandoned COPY.
            if (tuples.isActive()) {
                connection.close();
            }
        }
    }

    private void consumeTuples(long order, JournalStream tuples) throws SQLException, IOException {
        JournalTuple tuple = tuples.readTuple();
        while (tuple != null) {
            List<JournalTuple> block = new ArrayList<>();
            for (long byteCount = 0; tuple != null && byteCount < BLOCK_BYTES; tuple = tuples.readTuple()) {
                block.add(tuple);
                byteCount += tuple.countBytes();
            }
            consumer.acceptTuples(order, block);
        }
    }
}
