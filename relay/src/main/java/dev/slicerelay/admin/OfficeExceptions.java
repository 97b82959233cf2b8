package dev.slicerelay.admin;

import dev.slicerelay.model.ExceptionEntry;
import dev.slicerelay.model.TableIds;
import dev.slicerelay.protocol.DeviceId;
import dev.slicerelay.security.TokenSummary;
import dev.slicerelay.source.Source;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the parked, held and retained rows that offices last reported. Needs no relay. */
public final class OfficeExceptions {
    private static final String READ_EXCEPTIONS = PublishedState.loadQuery("read-exceptions.sql");
    private static final int FETCH_PAGE_COUNT = 256;

    private OfficeExceptions() {}

    /** Passes the {@link DeviceId#formatKey} and each entry of {@code key}, or of every office if it is null, in bounded memory. */
    public static void scanEntries(Source source, @Nullable String key, BiConsumer<String, ExceptionEntry> consumer)
            throws SQLException {
        scanPages(source, key, page -> page.entries().forEach(entry -> consumer.accept(page.key(), entry)));
    }

    /**
     * Passes each entry of {@code key} whose table is in {@code tables}, with its name there. The office may have an earlier
     * schema. Returns why entries are missing, if any are.
     *
     * @param requiresCurrentList whether the list must match the office's latest report
     */
    public static Optional<String> scanRenamedEntries(
            Source source,
            String key,
            boolean requiresCurrentList,
            TableIds tables,
            BiConsumer<String, ExceptionEntry> consumer)
            throws SQLException {
        ReportedList reported =
                requiresCurrentList ? readReportedLists(source, key).get(key) : null;
        AtomicLong listedCount = new AtomicLong();
        AtomicBoolean hasUnknownTable = new AtomicBoolean();
        Map<String, Optional<String>> currentNames = tables.mapNamesTo(tables);
        Map<String, Map<String, Optional<String>>> namesByTableIds = new HashMap<>();
        scanPages(source, key, page -> {
            Map<String, Optional<String>> names = page.hasSchema() ? Map.of() : currentNames;
            if (page.tableIds() != null) {
                names = namesByTableIds.computeIfAbsent(
                        page.tableIds(),
                        json -> Json.parseValue(json, TableIds.class).mapNamesTo(tables));
            }
            listedCount.addAndGet(page.entries().size());
            for (ExceptionEntry entry : page.entries()) {
                if (names.containsKey(entry.table())) {
                    names.get(entry.table()).ifPresent(name -> consumer.accept(name, entry));
                } else {
                    hasUnknownTable.set(true);
                }
            }
        });
        if (hasUnknownTable.get()) {
            return Optional.of("office " + DeviceId.parseKey(key)
                    + " has parked, held or retained rows under a schema that no relay has recorded");
        }
        return reported == null || reported.matchesStoredList(listedCount.get())
                ? Optional.empty()
                : Optional.of("office " + DeviceId.parseKey(key) + " has not reported all of its "
                        + reported.entryCount() + " parked, held and retained rows");
    }

    /** {@code tableIds} is the JSON of the {@link TableIds} of the office's schema, if a relay has stored it. */
    private record Page(
            String key,
            List<ExceptionEntry> entries,
            boolean hasSchema,
            @Nullable String tableIds) {}

    private static void scanPages(Source source, @Nullable String key, Consumer<Page> consumer) throws SQLException {
        try (Connection connection = source.getConnection();
                PreparedStatement statement = connection.prepareStatement(READ_EXCEPTIONS)) {
            // The driver uses a cursor only inside a transaction.
            connection.setAutoCommit(false);
            statement.setFetchSize(FETCH_PAGE_COUNT);
            statement.setString(1, key);
            try (ResultSet pages = statement.executeQuery()) {
                while (pages.next()) {
                    consumer.accept(new Page(
                            pages.getString("office_id"),
                            List.of(Json.parseValue(pages.getString("entries"), ExceptionEntry[].class)),
                            pages.getBoolean("has_schema"),
                            pages.getString("table_ids")));
                }
            }
            connection.commit();
        }
    }

    /** An office's number of exceptions, and whether they are known to have changed since its stored list. */
    public record ReportedList(long entryCount, boolean hasChanged) {
        public boolean matchesStoredList(long storedCount) {
            return storedCount == entryCount && (entryCount == 0 || !hasChanged);
        }
    }

    /** Returns what each office has reported of its exceptions. A long list reaches the source later than its count. */
    public static Map<String, ReportedList> readReportedLists(Source source, @Nullable String key) throws SQLException {
        Map<String, ReportedList> lists = new LinkedHashMap<>();
        try (Connection connection = source.getConnection()) {
            for (PublishedState.OfficeRow office : key == null
                    ? PublishedState.readOffices(connection, TokenSummary.NONE)
                    : PublishedState.readSessions(connection, Set.of(key))) {
                lists.put(
                        office.id(),
                        new ReportedList(
                                office.report().countExceptions(),
                                office.report().listedCount() == ExceptionQueue.StoredList.OUTDATED_COUNT));
            }
        }
        return lists;
    }
}
