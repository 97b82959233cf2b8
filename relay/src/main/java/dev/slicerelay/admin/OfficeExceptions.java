package dev.slicerelay.admin;

import dev.slicerelay.model.ExceptionEntry;
import dev.slicerelay.source.Source;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Reads the parked, held and retained rows that offices last reported. Needs no relay. */
public final class OfficeExceptions {
    private static final String READ_EXCEPTIONS = PublishedState.loadQuery("read-exceptions.sql");
    private static final int FETCH_PAGE_COUNT = 256;

    private OfficeExceptions() {}

    /** Passes the office id and each entry of {@code officeId}, or of every office if it is null, in bounded memory. */
    public static void scanEntries(
            Source source, @Nullable String officeId, BiConsumer<String, ExceptionEntry> consumer) throws SQLException {
        try (Connection connection = source.getConnection();
                PreparedStatement statement = connection.prepareStatement(READ_EXCEPTIONS)) {
            // The driver uses a cursor only inside a transaction.
            connection.setAutoCommit(false);
            statement.setFetchSize(FETCH_PAGE_COUNT);
            statement.setString(1, officeId);
            try (ResultSet pages = statement.executeQuery()) {
                while (pages.next()) {
                    String office = pages.getString("office_id");
                    for (ExceptionEntry entry : Json.parseValue(pages.getString("entries"), ExceptionEntry[].class)) {
                        consumer.accept(office, entry);
                    }
                }
            }
            connection.commit();
        }
    }

    /** Returns each office's reported number of exceptions. A long list reaches the source later than its count. */
    public static Map<String, Long> readReportedCounts(Source source, @Nullable String officeId) throws SQLException {
        Map<String, Long> counts = new LinkedHashMap<>();
        try (Connection connection = source.getConnection()) {
            for (PublishedState.OfficeRow office : PublishedState.readOffices(connection)) {
                if (officeId == null || officeId.equals(office.id())) {
                    counts.put(office.id(), office.report().countExceptions());
                }
            }
        }
        return counts;
    }
}
