package dev.slicerelay.capture.status;

import dev.slicerelay.model.Warning;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** Reports that {@code JournalMaintainer} fails to direct writers to another segment. */
public final class JournalRotation {
    private JournalRotation() {}

    public static List<Warning> readWarnings(Connection connection) throws SQLException {
        return Sql.queryRows(
                connection,
                Sql.getResource(JournalRotation.class, "read-overdue-rotation.sql"),
                row -> new Warning(
                        Warning.Kind.ROTATION_OVERDUE,
                        "Journal rotation is overdue, so the journal grows: the last one was " + row.getLong(1)
                                + " minutes ago. The relays' logs give the cause."));
    }
}
