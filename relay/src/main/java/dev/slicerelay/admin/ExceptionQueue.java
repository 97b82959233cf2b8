package dev.slicerelay.admin;

import dev.slicerelay.model.ExceptionEntry;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.TableIds;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Exception pages on their way to the source. Any thread adds pages, and the publisher's thread stores them. */
final class ExceptionQueue {
    private static final String STORE_PAGE = Sql.getResource(ExceptionQueue.class, "store-exception-page.sql");
    private static final int BATCH_PAGE_COUNT = 128;

    /** Limits the space that one office can occupy in the source. */
    private static final long MAX_LIST_BYTES = 1L << 30;

    /** Keeps a stored page out of the TOAST table, to which row-level security does not apply. */
    private static final int MAX_PART_BYTES = 7000;

    private final String relay;
    private final Queue<QueuedPage> pages = new ConcurrentLinkedQueue<>();

    /** The extent of each office's latest list, including queued pages. Guarded by this. */
    private final Map<String, ListExtent> extents = new HashMap<>();

    /** The id of each office's latest list, unless it has announced a later change. Guarded by this. */
    private final Map<String, UUID> currentListIds = new HashMap<>();

    private final Map<String, ListExtent> storedLists = new HashMap<>();
    private final Map<String, ListExtent> partlyStoredLists = new HashMap<>();

    private final Map<String, OfficeSchema> schemas = new ConcurrentHashMap<>();

    private record OfficeSchema(long hash, @Nullable Schema schema) {}

    /** A completely stored list. */
    record StoredList(int id, long entryCount) {
        static final StoredList NONE = new StoredList(0, -1);

        /** The {@code entryCount} once the office has begun or announced another list. */
        static final long OUTDATED_COUNT = -2;
    }

    private record ListExtent(UUID id, int pageCount, long entryCount, long byteCount) {}

    private record QueuedPage(
            String officeId,
            ListExtent extent,
            boolean last,
            List<String> parts,
            @Nullable OfficeSchema schema,
            CompletableFuture<Void> stored) {}

    ExceptionQueue(String relay) {
        this.relay = relay;
    }

    void setSchema(String officeId, long schemaHash, @Nullable Schema schema) {
        schemas.put(officeId, new OfficeSchema(schemaHash, schema));
    }

    CompletableFuture<Void> addPage(String officeId, Message.ExceptionPage page) {
        List<String> parts = formatParts(page.entries());
        synchronized (this) {
            ListExtent previous = page.first() ? new ListExtent(UUID.randomUUID(), 0, 0, 0) : extents.get(officeId);
            if (previous == null) {
                throw new MalformedDataException("an exception list does not start with its first page");
            }
            ListExtent extent = new ListExtent(
                    previous.id(),
                    previous.pageCount() + parts.size(),
                    previous.entryCount() + page.entries().size(),
                    previous.byteCount()
                            + parts.stream().mapToLong(String::length).sum());
            extents.compute(officeId, (_, _) -> page.last() ? null : extent);
            boolean announcesChange = !page.last() && page.entries().isEmpty();
            if (announcesChange) {
                currentListIds.remove(officeId);
            } else if (page.first()) {
                currentListIds.put(officeId, extent.id());
            }
            boolean overLimit = extent.byteCount() > MAX_LIST_BYTES;
            if (!page.last() && (overLimit || page.entries().isEmpty())) {
                return CompletableFuture.allOf();
            }
            QueuedPage queued = new QueuedPage(
                    officeId,
                    extent,
                    page.last(),
                    overLimit ? List.of("[]") : parts,
                    page.entries().isEmpty() ? null : schemas.get(officeId),
                    new CompletableFuture<>());
            pages.add(queued);
            return queued.stored();
        }
    }

    /** Returns one or more JSON arrays. Only one with a single entry can exceed {@link #MAX_PART_BYTES}. */
    private static List<String> formatParts(List<ExceptionEntry> entries) {
        List<String> parts = new ArrayList<>();
        StringBuilder part = new StringBuilder();
        for (ExceptionEntry entry : entries) {
            String json = Json.formatValue(entry);
            if (!part.isEmpty() && part.length() + json.length() > MAX_PART_BYTES) {
                parts.add("[" + part + "]");
                part.setLength(0);
            }
            part.append(part.isEmpty() ? "" : ",").append(json);
        }
        parts.add("[" + part + "]");
        return parts;
    }

    boolean isEmpty() {
        return pages.isEmpty();
    }

    /** Returns the office's last completely stored list, or {@link StoredList#NONE}. */
    synchronized StoredList getStoredList(String officeId) {
        ListExtent stored = storedLists.get(officeId);
        return stored == null
                ? StoredList.NONE
                : new StoredList(
                        stored.id().hashCode(),
                        stored.id().equals(currentListIds.get(officeId))
                                ? stored.entryCount()
                                : StoredList.OUTDATED_COUNT);
    }

    /** Returns the offices whose stored pages a crash, failover or restore of the source has lost. They must send their lists again. */
    Set<String> discardLostLists(Connection connection) throws SQLException {
        Map<UUID, Integer> pageCounts = new HashMap<>();
        Sql.queryRows(
                        connection,
                        Sql.getResource(ExceptionQueue.class, "count-exception-pages.sql"),
                        row -> Map.entry(row.getObject(1, UUID.class), row.getInt(2)),
                        relay)
                .forEach(count -> pageCounts.put(count.getKey(), count.getValue()));
        Set<String> officeIds = Stream.concat(storedLists.entrySet().stream(), partlyStoredLists.entrySet().stream())
                .filter(list -> pageCounts.getOrDefault(list.getValue().id(), 0)
                        < list.getValue().pageCount())
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
        storedLists.keySet().removeAll(officeIds);
        partlyStoredLists.keySet().removeAll(officeIds);
        synchronized (this) {
            currentListIds.keySet().removeAll(officeIds);
        }
        return officeIds;
    }

    /** Stores the oldest pages. After a failure they stay queued, and storing one again has no effect. */
    void storeBatch(Connection connection) throws SQLException {
        List<QueuedPage> batch = pages.stream().limit(BATCH_PAGE_COUNT).toList();
        Set<Long> describedHashes = new HashSet<>();
        try (PreparedStatement statement = connection.prepareStatement(STORE_PAGE)) {
            for (QueuedPage page : batch) {
                statement.setString(1, page.officeId());
                statement.setString(2, relay);
                statement.setObject(3, page.extent().id());
                statement.setInt(4, page.extent().pageCount() - page.parts().size());
                statement.setBoolean(5, page.last());
                statement.setObject(6, page.parts().toArray(String[]::new));
                OfficeSchema schema = page.schema();
                statement.setObject(7, schema == null ? null : schema.hash(), Types.BIGINT);
                statement.setString(
                        8,
                        schema != null && schema.schema() != null && describedHashes.add(schema.hash())
                                ? Json.formatValue(TableIds.fromSchema(schema.schema()))
                                : null);
                statement.addBatch();
            }
            statement.executeBatch();
        }
        for (QueuedPage page : batch) {
            pages.remove();
            if (page.last()) {
                storedLists.put(page.officeId(), page.extent());
                partlyStoredLists.remove(page.officeId());
            } else {
                partlyStoredLists.put(page.officeId(), page.extent());
            }
            page.stored().complete(null);
        }
    }
}
