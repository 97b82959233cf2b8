package dev.slicerelay.capture.status;

import dev.slicerelay.capture.catalog.CatalogState;
import dev.slicerelay.capture.horizon.Horizons;
import dev.slicerelay.capture.horizon.Installation;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.Warning;
import dev.slicerelay.rules.compile.Compilation;
import dev.slicerelay.source.RoutedConnection;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;

/** Reports the tables and columns that offices do not receive until init approves them. */
public final class TablesAwaitingInit {
    private TablesAwaitingInit() {}

    /** {@code connection} is in autocommit mode. */
    public static List<Warning> readWarnings(Connection connection) throws SQLException {
        if (!(connection instanceof RoutedConnection)
                && Horizons.readCandidate(connection).isEmpty()) {
            return compileWarnings(connection);
        }
        return CatalogState.findLatestState(connection)
                .map(state -> createWarnings(state.tablesAwaitingInit(), state.columnsAwaitingInit()))
                .orElse(List.of());
    }

    private static List<Warning> createWarnings(List<String> tables, List<String> columns) {
        return Stream.concat(
                        tables.stream()
                                .map(name -> "Table " + name
                                        + " awaits init: a new foreign key references it, and offices do not receive it."
                                        + " Run \"slicerelay init\" with the same rules file to send it, or with \""
                                        + name
                                        + ": {exclude: true}\" under \"tables\"."),
                        columns.stream()
                                .map(name -> "Column " + name
                                        + " awaits init: it is new in a table with excluded columns, and offices do not receive it."
                                        + " Run \"slicerelay init\" with the same rules file to send it, or with its name under"
                                        + " \"exclude_columns\"."))
                .map(text -> new Warning(Warning.Kind.TABLE_AWAITS_INIT, text))
                .toList();
    }

    private static List<Warning> compileWarnings(Connection connection) throws SQLException {
        Sql.executeScript(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ");
        try {
            Compilation compilation = Installation.readRules(connection).compileRules(connection);
            return createWarnings(compilation.tablesAwaitingInit(), compilation.columnsAwaitingInit());
        } catch (ConfigurationException e) {
            // SourceStatus reports rules that do not compile.
            return List.of();
        } finally {
            Sql.executeScript(connection, "ROLLBACK");
        }
    }
}
