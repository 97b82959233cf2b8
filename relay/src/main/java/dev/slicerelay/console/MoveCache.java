package dev.slicerelay.console;

import dev.slicerelay.admin.FleetStatus;
import dev.slicerelay.admin.Move;
import dev.slicerelay.admin.MoveHistory;
import dev.slicerelay.source.Source;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The recent moves, read only while a page shows them, and at a rate that does not depend on the number of requests. Thread-safe. */
final class MoveCache {
    private static final int MOVE_COUNT = 10;
    private static final int MAX_DEVICE_COUNT = 10;
    private static final long MIN_IDLE_NANOS = Duration.ofSeconds(1).toNanos();
    private static final int IDLE_FACTOR = 5;

    private final Source source;
    private List<Move> moves = List.of();
    private long nextReadNanos = System.nanoTime();

    /** A {@link Move} of bounded size, with the slowest of its {@code deviceCount} devices. */
    record Summary(
            long horizon,
            String committedAt,
            long relayMillis,
            @Nullable Long totalMillis,
            List<Move.TableRows> tables,
            int gainedCount,
            int lostCount,
            int waitingCount,
            int deviceCount,
            List<Move.Office> offices) {}

    MoveCache(Source source) {
        this.source = source;
    }

    /** Returns the moves of {@code officeIds}, or all if that is empty. Table names and details are only for one who {@code isSignedIn}. */
    List<Summary> listMoves(FleetStatus fleet, Set<String> officeIds, boolean isSignedIn) throws SQLException {
        return readMoves(fleet).stream()
                .map(move -> new Summary(
                        move.horizon(),
                        move.committedAt(),
                        move.relayMillis(),
                        move.totalMillis(),
                        isSignedIn ? move.tables() : List.of(),
                        move.gained().size(),
                        move.lost().size(),
                        move.waiting().size(),
                        move.offices().size(),
                        move.offices().stream()
                                .filter(office -> officeIds.isEmpty() || officeIds.contains(office.office()))
                                .limit(MAX_DEVICE_COUNT)
                                .map(office -> isSignedIn ? office : office.withoutDetail())
                                .toList()))
                .filter(summary -> !summary.offices.isEmpty())
                .toList();
    }

    private synchronized List<Move> readMoves(FleetStatus fleet) throws SQLException {
        long startNanos = System.nanoTime();
        if (startNanos - nextReadNanos >= 0) {
            moves = MoveHistory.isRecorded(source) ? MoveHistory.readMoves(source, fleet, null, MOVE_COUNT) : List.of();
            long endNanos = System.nanoTime();
            nextReadNanos = endNanos + Math.max(MIN_IDLE_NANOS, IDLE_FACTOR * (endNanos - startNanos));
        }
        return moves;
    }
}
