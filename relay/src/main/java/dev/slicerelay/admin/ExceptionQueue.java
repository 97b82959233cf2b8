package dev.slicerelay.admin;

import dev.slicerelay.model.ExceptionEntry;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.TableIds;
import dev.slicerelay.protocol.Message;
import java.io.IOException;
import java.sql.SQLException;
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
    private static final int BATCH_PAGE_COUNT = 128;

    /** With one more page, and escaped twice, a batch still fits an edge's frame. */
    private static final int BATCH_BYTES = 1 << 20;

    /** Limits the space that one office can occupy in the source. */
    private static final long MAX_LIST_BYTES = 1L << 30;

    /** Keeps a stored page out of the TOAST table, to which row-level security does not apply. */
    private static final int MAX_PART_BYTES = 7000;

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
    Set<String> discardLostLists(Map<UUID, Integer> pageCounts) {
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
    void storeBatch(StateStore store) throws SQLException, IOException {
        List<QueuedPage> batch = new ArrayList<>();
        List<StateStore.PageRows> rows = new ArrayList<>();
        Set<Long> describedHashes = new HashSet<>();
        long byteCount = 0;
        for (QueuedPage page : pages) {
            if (batch.size() == BATCH_PAGE_COUNT || byteCount > BATCH_BYTES) {
                break;
            }
            OfficeSchema schema = page.schema();
            batch.add(page);
            rows.add(new StateStore.PageRows(
                    page.officeId(),
                    page.extent().id(),
                    page.extent().pageCount() - page.parts().size(),
                    page.last(),
                    page.parts(),
                    schema == null ? null : schema.hash(),
                    schema != null && schema.schema() != null && describedHashes.add(schema.hash())
                            ? TableIds.fromSchema(schema.schema())
                            : null));
            byteCount += page.parts().stream().mapToLong(String::length).sum();
        }
        if (!rows.isEmpty()) {
            store.storePages(rows);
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
