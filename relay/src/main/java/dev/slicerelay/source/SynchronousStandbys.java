package dev.slicerelay.source;

import dev.slicerelay.model.Warning;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** Reports that the source cannot complete commits, because it lacks a synchronous standby. */
public final class SynchronousStandbys {
    private SynchronousStandbys() {}

    public static List<Warning> readWarnings(Connection connection) throws SQLException {
        return Sql.queryRows(
                connection,
                Sql.getResource(SynchronousStandbys.class, "read-standby-wait.sql"),
                row -> new Warning(
                        Warning.Kind.SYNCHRONOUS_STANDBY_WAIT,
                        "Commits at the source wait for a synchronous standby, so offices receive no changes. Start the standby, or change"
                                + " synchronous_standby_names, which is: " + row.getString(1)));
    }
}
