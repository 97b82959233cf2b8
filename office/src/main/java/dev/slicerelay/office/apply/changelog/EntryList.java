package dev.slicerelay.office.apply.changelog;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** The entries of one commit, with consecutive ids. Each is formatted when it is read, so that they need no heap. Not thread-safe. */
final class EntryList extends AbstractList<LoggedChange> {
    private final long firstId;

    /** By the index of the first entry. */
    private final NavigableMap<Integer, Part> parts = new TreeMap<>();

    private final List<LoggedChange> wholeTables = new ArrayList<>();
    private int size;

    /** The entries of one table. */
    @FunctionalInterface
    interface Part {
        LoggedChange createEntry(long id, int index);
    }

    EntryList(long firstId) {
        this.firstId = firstId;
    }

    void addPart(int entryCount, Part part) {
        parts.put(size, part);
        size += entryCount;
    }

    void addWholeTable(String tableName) {
        LoggedChange entry = LoggedChange.forWholeTable(firstId + size, tableName);
        wholeTables.add(entry);
        addPart(1, (_, _) -> entry);
    }

    List<LoggedChange> listWholeTables() {
        return wholeTables;
    }

    @Override
    public LoggedChange get(int index) {
        Map.Entry<Integer, Part> part = Objects.requireNonNull(parts.floorEntry(Objects.checkIndex(index, size)));
        return part.getValue().createEntry(firstId + index, index - part.getKey());
    }

    @Override
    public int size() {
        return size;
    }
}
