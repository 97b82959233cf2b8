package dev.slicerelay.model;

import dev.slicerelay.io.Statements;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;

/** Computes {@link Schema#catalogId}. */
public final class CatalogIds {
    private CatalogIds() {}

    /** Returns the id of the PostgreSQL cluster and database of {@code connection}. */
    public static long readCatalogId(Connection connection) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(
                "SELECT system_identifier, oid FROM pg_control_system(), pg_database WHERE datname = current_database()")) {
            return Statements.queryRows(statement, row -> Hashing.addLong(row.getLong(1), row.getLong(2)))
                    .getFirst();
        }
    }
}
