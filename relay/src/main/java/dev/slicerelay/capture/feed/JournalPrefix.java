package dev.slicerelay.capture.feed;

import dev.slicerelay.capture.horizon.Horizon;
import dev.slicerelay.capture.horizon.Horizons;
import dev.slicerelay.source.Sql;
import dev.slicerelay.source.StatementPipeline;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The first batches after a horizon, read and checked in one round trip. Planning costs the source more than reading a usual
 * batch does, so the statements are prepared. The driver buffers their results, so {@link JournalStream} reads the batches
 * beyond a limit (journal/feed-pipelining.md).
 *
 * @param horizons those that were stored both before and after the read, so that the journal had all records between them
 * @param batchCount how many of the batches between {@code horizons} are complete in {@code tuples}
 * @param tuples in batch order. Tuples of later batches may follow the complete ones.
 */
record JournalPrefix(List<Horizon> horizons, int batchCount, List<JournalTuple> tuples) {
    /** More than a second of peak load, so that a distant relay does not fall back to several round trips. */
    static final int MAX_TUPLE_COUNT = 16_384;

    static final long MAX_BYTES = 4 << 20;
    private static final int MAX_BATCH_COUNT = 1024;

    private static final String STATEMENTS = String.format(
            Locale.ROOT,
            Sql.getResource(JournalPrefix.class, "read-journal-prefix.sql"),
            Sql.getResource(Horizons.class, "read-horizons.sql"),
            JournalStream.formatQuery("(TABLE earlier)", "(TABLE later)"));

    /** A tuple that has its images only if they are within {@link #MAX_BYTES}. */
    private record LimitedTuple(boolean fits, JournalTuple tuple) {}

    static JournalPrefix queryPrefix(Connection connection, long firstHorizon) throws SQLException {
        try (StatementPipeline pipeline = new StatementPipeline(connection)) {
            addStatements(pipeline, firstHorizon);
            return readResults(pipeline);
        }
    }

    static void addStatements(StatementPipeline pipeline, long first) {
        long last = first + MAX_BATCH_COUNT;
        pipeline.addStatements(STATEMENTS, first, last, first, last, MAX_BYTES, MAX_TUPLE_COUNT + 1, first, last);
    }

    static JournalPrefix readResults(StatementPipeline pipeline) throws SQLException {
        List<Horizon> before = pipeline.readRows(Horizon::mapRow);
        List<LimitedTuple> rows = pipeline.readRows(JournalPrefix::mapRow);
        var _ = pipeline.readRows(_ -> true);
        List<Horizon> after = pipeline.readRows(Horizon::mapRow);

        requireBatchOrder(rows);
        int horizonCount = 0;
        while (horizonCount < Math.min(before.size(), after.size())
                && before.get(horizonCount).equals(after.get(horizonCount))) {
            horizonCount++;
        }
        List<JournalTuple> tuples = rows.stream()
                .limit(MAX_TUPLE_COUNT)
                .takeWhile(LimitedTuple::fits)
                .map(LimitedTuple::tuple)
                .toList();
        long completeCount = tuples.size() == rows.size()
                ? MAX_BATCH_COUNT
                : rows.get(tuples.size()).tuple().batchIndex() - 1;
        return new JournalPrefix(
                before.subList(0, horizonCount), Math.clamp(horizonCount - 1L, 0, (int) completeCount), tuples);
    }

    private static void requireBatchOrder(List<LimitedTuple> rows) {
        for (int index = 1; index < rows.size(); index++) {
            if (rows.get(index).tuple().batchIndex()
                    < rows.get(index - 1).tuple().batchIndex()) {
                throw new IllegalStateException("the journal query returned records out of batch order");
            }
        }
    }

    private static LimitedTuple mapRow(ResultSet row) throws SQLException {
        return new LimitedTuple(
                row.getBoolean(1),
                new JournalTuple(
                        row.getLong(2),
                        row.getLong(3),
                        row.getLong(4),
                        wrapBytes(row.getBytes(5)),
                        wrapBytes(row.getBytes(6))));
    }

    private static @Nullable ByteBuffer wrapBytes(byte @Nullable [] bytes) {
        return bytes == null ? null : ByteBuffer.wrap(bytes);
    }
}
