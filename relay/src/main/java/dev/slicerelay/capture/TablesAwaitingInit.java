package dev.slicerelay.capture;

import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.Warning;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** Reports the tables that a new foreign key references, and that offices do not receive until init reaches them. */
public final class TablesAwaitingInit {
    private TablesAwaitingInit() {}

    /** {@code connection} is in autocommit mode. */
    public static List<Warning> readWarnings(Connection connection) throws SQLException {
        List<String> names = Horizons.readCandidate(connection).isPresent()
                ? CatalogState.findLatestState(connection).orElseThrow().tablesAwaitingInit()
                : compileNames(connection);
        return names.stream()
                .map(name -> new Warning(
                        Warning.Kind.TABLE_AWAITS_INIT,
                        "Table " + name
                                + " awaits init: a new foreign key references it, and offices do not receive it."
                                + " Run \"slicerelay init\" with the same rules file to send it, or with \"" + name
                                + ": {exclude: true}\" under \"tables\"."))
                .toList();
    }

    private static List<String> compileNames(Connection connection) throws SQLException {
        Sql.executeScript(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ");
        try {
            return Installation.readRules(connection).compileRules(connection).tablesAwaitingInit();
        } catch (ConfigurationException e) {
            // SourceStatus reports rules that do not compile.
            return List.of();
        } finally {
            Sql.executeScript(connection, "ROLLBACK");
        }
    }
}
