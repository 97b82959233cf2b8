package dev.slicerelay.admin;

import dev.slicerelay.capture.status.JournalPins;
import dev.slicerelay.capture.status.JournalRotation;
import dev.slicerelay.capture.status.Publications;
import dev.slicerelay.capture.status.TablesAwaitingInit;
import dev.slicerelay.model.Warning;
import dev.slicerelay.source.SynchronousStandbys;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** The warnings that follow from the source alone. Each console reads them every two seconds, so readers must be cheap. */
final class SourceWarnings {
    private static final List<WarningReader> READERS = List.of(
            TablesAwaitingInit::readWarnings,
            SynchronousStandbys::readWarnings,
            Publications::readWarnings,
            JournalRotation::readWarnings,
            JournalPins::readWarnings);

    private interface WarningReader {
        List<Warning> readWarnings(Connection connection) throws SQLException;
    }

    private SourceWarnings() {}

    static List<Warning> readWarnings(Connection connection) throws SQLException {
        List<Warning> warnings = new ArrayList<>();
        for (WarningReader reader : READERS) {
            warnings.addAll(reader.readWarnings(connection));
        }
        return warnings;
    }
}
