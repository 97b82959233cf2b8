package dev.slicerelay.capture.feed;

import dev.slicerelay.capture.ChangeSink;
import dev.slicerelay.control.OfficeTracker;
import dev.slicerelay.source.Source;
import java.sql.Connection;
import java.sql.SQLException;

/** Runs the {@link OfficeTracker} before a batch, and has the sink end the sessions whose grant that changes. Not thread-safe. */
public final class OfficeRowTracker {
    /** Bounds the number of horizons whose records a rebuild must search. */
    private static final int MAX_UNTRACKED_HORIZON_COUNT = 1024;

    private static final int MIN_TIMEOUT_MILLIS = 30_000;
    private static final int MAX_TIMEOUT_MILLIS = 3_600_000;

    private final Source source;
    private final ChangeSink sink;

    /** Doubles after each failure, because the source may need longer to search a very large batch. */
    private int timeoutMillis = MIN_TIMEOUT_MILLIS;

    private String appliedStamp = "";

    public OfficeRowTracker(Source source, ChangeSink sink) {
        this.source = source;
        this.sink = sink;
    }

    /** Must precede the commit of {@code batch}, which spans one horizon. */
    void trackBatch(Connection feedConnection, JournalBatch batch) throws SQLException {
        long horizon = batch.horizon().getNumber();
        if (batch.reads().hasOfficeRecord() || horizon % MAX_UNTRACKED_HORIZON_COUNT == 0) {
            trackHorizons(feedConnection, horizon - 1, horizon);
        }
    }

    /** Must precede the commit of any other batch. {@code feedConnection} only selects the server, so it may be in use. */
    void trackHorizons(Connection feedConnection, long startHorizon, long endHorizon) throws SQLException {
        String stamp;
        try (Connection connection = source.getPeerConnection(feedConnection)) {
            connection.setNetworkTimeout(Runnable::run, timeoutMillis);
            timeoutMillis = Math.min(2 * timeoutMillis, MAX_TIMEOUT_MILLIS);
            stamp = OfficeTracker.trackRecords(connection, startHorizon, endHorizon);
        }
        timeoutMillis = MIN_TIMEOUT_MILLIS;
        if (!stamp.equals(appliedStamp)) {
            sink.refreshAccess();
            appliedStamp = stamp;
        }
    }
}
