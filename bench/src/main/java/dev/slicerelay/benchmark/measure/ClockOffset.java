package dev.slicerelay.benchmark.measure;

import dev.slicerelay.finvale.Transaction;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.Queries;
import java.sql.Connection;
import java.sql.SQLException;

/** Bounds on the source's clock minus this machine's clock. */
public record ClockOffset(long lowerMicros, long upperMicros) {
    public static final ClockOffset SAME_MACHINE = new ClockOffset(0, 0);

    private static final int PROBE_COUNT = 50;

    /** The source reads its clock between each request and its response, so every probe bounds the offset. */
    public static ClockOffset measureOffset(Database source) throws SQLException {
        long lowerMicros = Long.MIN_VALUE;
        long upperMicros = Long.MAX_VALUE;
        try (Connection connection = source.connect()) {
            for (int probe = 0; probe < PROBE_COUNT; probe++) {
                long requestMicros = Transaction.readClockMicros();
                long sourceMicros = Queries.queryRows(
                                connection,
                                "SELECT (extract(epoch FROM clock_timestamp()) * 1e6)::bigint",
                                row -> row.getLong(1))
                        .getFirst();
                lowerMicros = Math.max(lowerMicros, sourceMicros - Transaction.readClockMicros());
                upperMicros = Math.min(upperMicros, sourceMicros - requestMicros);
            }
        }
        return new ClockOffset(lowerMicros, upperMicros);
    }

    /** Returns bounds that hold between this measurement and {@code later}, if the clocks drift monotonically. */
    public ClockOffset mergeBounds(ClockOffset later) {
        return new ClockOffset(Math.min(lowerMicros, later.lowerMicros), Math.max(upperMicros, later.upperMicros));
    }

    public long estimateMicros() {
        return (lowerMicros + upperMicros) / 2;
    }

    long computeErrorMicros() {
        return (upperMicros - lowerMicros + 1) / 2;
    }
}
