package dev.slicerelay.office.apply.jdbc;

import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.PostgresUrl;
import dev.slicerelay.model.Secrets;
import dev.slicerelay.office.apply.OfficeDatabase;
import dev.slicerelay.office.apply.dialect.Backend;
import dev.slicerelay.office.apply.postgres.PostgresBackend;
import dev.slicerelay.office.apply.sqlite.SqliteBackend;
import dev.slicerelay.office.apply.strategy.SizeThresholds;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** Opens office databases. */
public final class OfficeDatabases {
    /** The size from which a delivery to SQLite is a page merge. */
    public static final long DEFAULT_MIN_MERGED_ROW_COUNT = SizeThresholds.DEFAULT.minMergedRowCount();

    public static final long NO_PAGE_MERGE = Long.MAX_VALUE;

    private static final Pattern LIBPQ_KEYWORD = Pattern.compile("\\s*(host|hostaddr|port|dbname|user|service)\\s*=");

    private OfficeDatabases() {}

    /** Opens or creates the database of an office, and refuses to take over rows that its source did not deliver. */
    public static OfficeDatabase open(String target, String officeId, String sourceId) {
        return open(target, officeId, sourceId, false);
    }

    /** Opens or creates the database of an office, with the default size of a page merge. */
    public static OfficeDatabase open(String target, String officeId, String sourceId, boolean adopt) {
        return open(target, officeId, sourceId, adopt, DEFAULT_MIN_MERGED_ROW_COUNT);
    }

    /**
     * Opens or creates the database of an office.
     *
     * @param target a SQLite file or a PostgreSQL URL
     * @param adopt whether rows that predate the first delivery, or came from another {@code sourceId}, may be reconciled
     * @param minMergedRowCount the size from which a delivery to SQLite is a page merge, or {@link #NO_PAGE_MERGE}
     * @throws ConfigurationException if the database belongs to another office or installation, is in use, or has a newer format
     * @throws OfficeDatabaseException if a later attempt may succeed
     */
    public static OfficeDatabase open(
            String target, String officeId, String sourceId, boolean adopt, long minMergedRowCount) {
        return open(
                target,
                officeId,
                sourceId,
                adopt,
                new SizeThresholds(minMergedRowCount, SizeThresholds.DEFAULT.minArrivalOrderRowCount()));
    }

    static OfficeDatabase open(
            String target, String officeId, String sourceId, boolean adopt, SizeThresholds thresholds) {
        SqliteBackend.requireSafeDriver();
        Backend backend = createBackend(target, thresholds.minMergedRowCount() != NO_PAGE_MERGE);
        JdbcOfficeDatabase database = new JdbcOfficeDatabase(
                backend,
                officeId,
                sourceId,
                backend instanceof SqliteBackend ? thresholds : SizeThresholds.UNREACHABLE);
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

    private static Backend createBackend(String target, boolean allowsMerges) {
        if (PostgresUrl.hasScheme(target)) {
            return new PostgresBackend(PostgresUrl.parse(target));
        }
        if (target.isBlank() || target.contains("://") || target.startsWith("jdbc:") || isConnectionString(target)) {
            throw new ConfigurationException(
                    "the office database must be the path of a SQLite file or a postgresql:// URL");
        }
        return new SqliteBackend(Path.of(target), allowsMerges);
    }

    private static boolean isConnectionString(String target) {
        Path path = Path.of(target);
        return Secrets.isMisplacedSecret(path) || (LIBPQ_KEYWORD.matcher(target).lookingAt() && !Files.exists(path));
    }
}
