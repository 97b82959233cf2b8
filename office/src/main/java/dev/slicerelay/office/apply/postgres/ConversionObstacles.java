package dev.slicerelay.office.apply.postgres;

import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.sql.SqlText;
import java.sql.SQLException;
import java.time.Duration;

/** Detects that the cause of a failed conversion may have ended. An attempt blocks readers, so none is repeated without that. */
final class ConversionObstacles {
    /** Exceptions may change with every delivery. */
    private static final Duration MIN_EXCEPTION_INTERVAL = Duration.ofSeconds(30);

    private final Dialect dialect;
    private Versions recorded = new Versions("", "");
    private long nextExceptionNanos = System.nanoTime();

    private record Versions(String objects, String exceptions) {}

    ConversionObstacles(Dialect dialect) {
        this.dialect = dialect;
    }

    /** Follows a failed attempt. */
    void recordVersions() throws SQLException {
        recorded = readVersions();
    }

    boolean pollChange() throws SQLException {
        Versions current = readVersions();
        if (!current.exceptions().equals(recorded.exceptions()) && System.nanoTime() - nextExceptionNanos >= 0) {
            nextExceptionNanos = System.nanoTime() + MIN_EXCEPTION_INTERVAL.toNanos();
            return true;
        }
        return !current.objects().equals(recorded.objects());
    }

    private Versions readVersions() throws SQLException {
        return dialect.getSession()
                .queryList(
                        SqlText.loadResource("postgres/conversion-obstacles"),
                        result -> new Versions(result.getString(1), result.getString(2)))
                .getFirst();
    }
}
