package dev.slicerelay.office.apply.jdbc;

import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.PostgresUrl;
import dev.slicerelay.office.apply.OfficeDatabase;
import dev.slicerelay.office.apply.dialect.Backend;
import dev.slicerelay.office.apply.postgres.PostgresBackend;
import dev.slicerelay.office.apply.sqlite.SqliteBackend;
import java.nio.file.Path;

/** Opens office databases. */
public final class OfficeDatabases {
    private OfficeDatabases() {}

    /** Opens or creates the database of an office, and refuses to take over rows that its source did not deliver. */
    public static OfficeDatabase open(String target, String officeId, String sourceId) {
        return open(target, officeId, sourceId, false);
    }

    /**
     * Opens or creates the database of an office.
     *
     * @param target a SQLite file or a PostgreSQL URL
     * @param adopt whether rows that predate the first delivery, or came from another {@code sourceId}, may be reconciled
     * @throws ConfigurationException if the database belongs to another office or installation, is in use, or has a newer format
     * @throws OfficeDatabaseException if a later attempt may succeed
     */
    public static OfficeDatabase open(String target, String officeId, String sourceId, boolean adopt) {
        SqliteBackend.requireSafeDriver();
        JdbcOfficeDatabase database = new JdbcOfficeDatabase(createBackend(target), officeId, sourceId);
        try {
            if (!adopt) {
                database.forbidAdoption();
            }
            database.getReport();
            return database;
        } catch (RuntimeException e) {
            database.close();
            throw e;
        }
    }

    private static Backend createBackend(String target) {
        if (PostgresUrl.hasScheme(target)) {
            return new PostgresBackend(PostgresUrl.parse(target));
        }
        if (target.isBlank() || target.contains("://") || target.startsWith("jdbc:")) {
            throw new ConfigurationException(
                    "the office database must be the path of a SQLite file or a postgresql:// URL");
        }
        return new SqliteBackend(Path.of(target));
    }
}
