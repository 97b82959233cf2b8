package dev.slicerelay.capture.status;

import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.Warning;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** Finds the logical replication publications that include the tables of the schema {@code slicerelay}. */
public final class Publications {
    private Publications() {}

    public static List<Warning> readWarnings(Connection connection) throws SQLException {
        return describePublications(connection).stream()
                .map(text -> new Warning(
                        Warning.Kind.TABLES_PUBLISHED,
                        text + " Then rotate the certificate, all tokens and the console password."))
                .toList();
    }

    public static void requireUnpublished(Connection connection) throws SQLException {
        List<String> descriptions = describePublications(connection);
        if (!descriptions.isEmpty()) {
            throw new ConfigurationException("nothing was changed. " + String.join("\n", descriptions));
        }
    }

    private static List<String> describePublications(Connection connection) throws SQLException {
        return Sql.queryRows(
                connection,
                Sql.getResource(Publications.class, "read-publications.sql"),
                row -> "The publication " + row.getString(1)
                        + " covers the schema slicerelay, which exposes the relays' key and the journal, and stops each subscriber that lacks those tables."
                        + " Replace it with one that names your schemas (FOR TABLES IN SCHEMA) or tables (FOR TABLE) instead of FOR ALL TABLES.");
    }
}
