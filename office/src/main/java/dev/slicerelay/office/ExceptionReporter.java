package dev.slicerelay.office;

import dev.slicerelay.model.ExceptionEntry;
import dev.slicerelay.office.apply.OfficeDatabase;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.MessageCodec;
import dev.slicerelay.protocol.OfficeReport;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Sends the exception list after each change, as fast as its {@link ExceptionWindow} allows.
 *
 * <p>A small list goes out at once. A large one goes out one page per call, between deliveries, so it may mix two states of
 * the list. The version has then changed, and a consistent list follows after the throttle interval.
 * A change that the counts do not show is announced at once, by an empty page that is not the last.
 */
final class ExceptionReporter {
    static final int PAGE_ENTRY_COUNT = 500;

    private static final int MAX_TEXT_LENGTH = ExceptionEntry.MAX_TEXT_LENGTH;
    private static final int MAX_MESSAGE_TEXT_LENGTH = 32 * 1024;
    private static final long MIN_THROTTLE_MILLIS = 1_000;
    private static final long ENTRIES_PER_THROTTLE_MILLI = 20;

    private final OfficeDatabase database;
    private final RelayLink link;
    private final ExceptionWindow window;
    private final Queue<Message.ExceptionPage> unsentMessages = new ArrayDeque<>();

    private @Nullable Long sentVersion;
    private boolean sending;
    private boolean isChangeAnnounced;
    private long sentEntryCount;
    private long cursor;
    private long throttledUntilMillis = Long.MIN_VALUE;

    ExceptionReporter(OfficeDatabase database, RelayLink link, ExceptionWindow window) {
        this.window = window;
        this.database = database;
        this.link = link;
    }

    ExceptionWindow getWindow() {
        return window;
    }

    /** Returns whether a list is partly sent. */
    boolean isSending() {
        return sending;
    }

    void sendChanges(OfficeReport report, long nowMillis) {
        long entryCount = report.countExceptions();
        long version = database.getExceptionVersion();
        boolean changed = sentVersion == null || sentVersion != version;
        boolean first = changed
                && unsentMessages.isEmpty()
                && window.isOpen(nowMillis)
                && (entryCount <= PAGE_ENTRY_COUNT || (!sending && nowMillis >= throttledUntilMillis));
        if (changed && !first && !isChangeAnnounced && (sending || entryCount == sentEntryCount)) {
            link.send(new Message.ExceptionPage(!sending, false, List.of()));
            isChangeAnnounced = true;
        }
        if (first) {
            isChangeAnnounced = false;
            sentEntryCount = 0;
            sentVersion = version;
            cursor = 0;
        } else if (!sending || !link.isWritable() || !window.isOpen(nowMillis)) {
            return;
        }
        if (unsentMessages.isEmpty()) {
            OfficeDatabase.ExceptionPage page = database.readExceptions(cursor, PAGE_ENTRY_COUNT + 1);
            queuePage(page, first);
            sentEntryCount += page.entries().size();
            cursor = page.nextCursor();
        }
        while (!unsentMessages.isEmpty() && window.isOpen(nowMillis)) {
            Message.ExceptionPage message = unsentMessages.remove();
            link.send(message);
            window.recordPage(MessageCodec.encodeMessage(message).length);
            sending = !message.last();
        }
        if (entryCount > PAGE_ENTRY_COUNT) {
            throttledUntilMillis = nowMillis + Math.max(MIN_THROTTLE_MILLIS, entryCount / ENTRIES_PER_THROTTLE_MILLI);
        }
    }

    /** Splits a page into messages that stay far below the relay's frame limit. */
    private void queuePage(OfficeDatabase.ExceptionPage page, boolean firstPage) {
        boolean first = firstPage;
        List<ExceptionEntry> entries = new ArrayList<>();
        int textLength = 0;
        for (ExceptionEntry entry : page.entries()) {
            if (textLength > MAX_MESSAGE_TEXT_LENGTH) {
                unsentMessages.add(new Message.ExceptionPage(first, false, entries));
                first = false;
                entries = new ArrayList<>();
                textLength = 0;
            }
            List<String> key =
                    entry.key().stream().map(ExceptionReporter::truncateText).toList();
            String reason = truncateText(entry.reason());
            String blocker = truncateText(entry.blocker());
            entries.add(new ExceptionEntry(entry.table(), key, entry.state(), reason, blocker, entry.effect()));
            textLength += key.stream().mapToInt(String::length).sum() + reason.length() + blocker.length();
        }
        unsentMessages.add(new Message.ExceptionPage(first, page.last(), entries));
    }

    static String truncateText(String text) {
        return text.length() <= MAX_TEXT_LENGTH ? text : text.substring(0, MAX_TEXT_LENGTH) + "...";
    }
}
