package dev.slicerelay.capture.policy;

import dev.slicerelay.capture.horizon.Horizons;
import dev.slicerelay.control.ControlLog;
import dev.slicerelay.control.OfficeTracker;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.source.Source;
import java.sql.Connection;
import java.sql.SQLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lets a command bring the identities of offices up to date, which needs no relay. */
public final class OfficeTracking {
    private static final Logger LOG = LoggerFactory.getLogger(OfficeTracking.class);

    private OfficeTracking() {}

    /** Tracks every change of the offices table that committed before the call. A token of format 6 needs no identity, so it skips that. */
    public static void trackPresent(Source source) throws SQLException {
        try (Connection connection = source.getConnection()) {
            if (ControlLog.open(connection).isFormat6()) {
                return;
            }
        }
        trackRecords(source, Horizons.appendHorizon(source).horizon());
    }

    /** Tracks the changes up to the present or, while capture is blocked, up to the latest horizon. */
    public static void tryTrackPresent(Source source) throws SQLException {
        try {
            Horizons.appendHorizon(source);
        } catch (ConfigurationException e) {
            LOG.debug("Capture is blocked", e);
        }
        trackRecords(source, Long.MAX_VALUE);
    }

    private static void trackRecords(Source source, long endHorizon) throws SQLException {
        try (Connection connection = source.getConnection()) {
            // Without a relay, the journal may have any length.
            connection.setNetworkTimeout(Runnable::run, 0);
            String _ = OfficeTracker.trackRecords(connection, 0, endHorizon);
        }
    }
}
