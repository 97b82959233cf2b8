package dev.slicerelay.edge;

import dev.slicerelay.ledger.window.BatchWindow;
import dev.slicerelay.protocol.ChunkCodec;
import dev.slicerelay.store.sets.SlotEdits;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** The rows of an update that are chosen and not yet sent. It keeps their versions readable. One thread uses it at a time. */
final class RowQueue implements AutoCloseable {
    private final ParentStore parent;
    private final Deque<RowList> lists = new ArrayDeque<>();
    private boolean isDraining;
    private @Nullable Runnable imageRelease;

    RowQueue(ParentStore parent) {
        this.parent = parent;
    }

    /** Returns the last list, which is a new one unless it has {@code form}. */
    RowList openList(SlotEdits.Form form) {
        if (lists.isEmpty() || !lists.getLast().getEdits().getForm().equals(form)) {
            lists.add(new RowList(parent, form));
        }
        return lists.getLast();
    }

    void addList(RowList list) {
        lists.add(list);
    }

    /** Ends a group of rows whose order does not matter, and whose versions the active {@code pin} covers. */
    void finishGroup(BatchWindow.Pin pin) {
        lists.removeIf(list -> !list.hasRecords());
        lists.forEach(RowList::finishGroup);
        if (imageRelease == null && !lists.isEmpty()) {
            imageRelease = pin.retainImages();
        }
    }

    boolean isEmpty() {
        return lists.isEmpty();
    }

    /** Returns whether the queue should be emptied before more rows are added. */
    boolean isFull() {
        return isDraining || lists.stream().mapToInt(RowList::size).sum() >= ChunkCodec.MAX_ROW_COUNT / 2;
    }

    /** Removes the first rows, and returns them as an encoded {@link FeedRecord.Rows}. The queue must not be empty. */
    byte[] pollRecord() {
        isDraining = true;
        byte[] record = lists.element().pollRecord();
        if (!lists.element().hasRecords()) {
            lists.remove();
        }
        if (lists.isEmpty()) {
            close();
        }
        return record;
    }

    /** Empties the queue, which stays usable. */
    @Override
    public void close() {
        lists.clear();
        isDraining = false;
        if (imageRelease != null) {
            imageRelease.run();
            imageRelease = null;
        }
    }
}
