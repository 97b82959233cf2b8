package dev.slicerelay.admin;

import dev.slicerelay.io.FileOperations;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.protocol.Message;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Exception pages on their way to the source. Any thread adds pages, and the publisher's thread stores them. */
final class ExceptionQueue {
    private static final String STORE_PAGE =
            FileOperations.readResource(ExceptionQueue.class, "store-exception-page.sql");
    private static final int BATCH_PAGE_COUNT = 128;

    /** Limits the space that one office can occupy in the source. */
    private static final long MAX_LIST_BYTES = 1L << 30;

    private final String relay;
    private final Queue<QueuedPage> pages = new ConcurrentLinkedQueue<>();

    /** The extent of each office's latest list, including queued pages. Guarded by this. */
    private final Map<String, ListExtent> extents = new HashMap<>();

    private final Map<String, Long> storedCounts = new HashMap<>();

    private record ListExtent(UUID id, int pageCount, long entryCount, long byteCount) {}

    private record QueuedPage(
            String officeId, ListExtent extent, boolean last, String json, CompletableFuture<Void> stored) {}

    ExceptionQueue(String relay) {
        this.relay = relay;
    }

    CompletableFuture<Void> addPage(String officeId, Message.ExceptionPage page) {
        String json = Json.formatValue(page.entries());
        synchronized (this) {
            ListExtent previous = page.first() ? new ListExtent(UUID.randomUUID(), 0, 0, 0) : extents.get(officeId);
            if (previous == null) {
                throw new MalformedDataException("an exception list does not start with its first page");
            }
            ListExtent extent = new ListExtent(
                    previous.id(),
                    previous.pageCount() + 1,
                    previous.entryCount() + page.entries().size(),
                    previous.byteCount() + json.length());
            extents.compute(officeId, (_, _) -> page.last() ? null : extent);
            boolean overLimit = extent.byteCount() > MAX_LIST_BYTES;
            if (!page.last() && (overLimit || page.entries().isEmpty())) {
                return CompletableFuture.allOf();
            }
            QueuedPage queued =
                    new QueuedPage(officeId, extent, page.last(), overLimit ? "[]" : json, new CompletableFuture<>());
            pages.add(queued);
            return queued.stored();
        }
    }

    boolean isEmpty() {
        return pages.isEmpty();
    }

    /** Returns the length of the office's last completely stored list, or -1. */
    long getStoredCount(String officeId) {
        return storedCounts.getOrDefault(officeId, -1L);
    }

    /** Stores the oldest pages. After a failure they stay queued, and storing one again has no effect. */
    void storeBatch(Connection connection) throws SQLException {
        List<QueuedPage> batch = pages.stream().limit(BATCH_PAGE_COUNT).toList();
        try (PreparedStatement statement = connection.prepareStatement(STORE_PAGE)) {
            for (QueuedPage page : batch) {
                statement.setString(1, page.officeId());
                statement.setString(2, relay);
                statement.setObject(3, page.extent().id());
                statement.setInt(4, page.extent().pageCount() - 1);
                statement.setBoolean(5, page.last());
                statement.setString(6, page.json());
                statement.addBatch();
            }
            statement.executeBatch();
        }
        for (QueuedPage page : batch) {
            pages.remove();
            if (page.last()) {
                storedCounts.put(page.officeId(), page.extent().entryCount());
            }
            page.stored().complete(null);
        }
    }
}
