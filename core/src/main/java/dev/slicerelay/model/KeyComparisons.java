package dev.slicerelay.model;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Whether each replaced key column was copied or renumbered, in the form that an office of release 0.3.0 needs. */
public record KeyComparisons(List<Entry> entries) {
    public static final KeyComparisons NONE = new KeyComparisons(List.of());

    /** Unless {@code isCopy}, the column renumbers some row. */
    public record Entry(long tableId, int previousColumnId, int columnId, boolean isCopy) {}

    public KeyComparisons {
        entries = List.copyOf(entries);
    }

    /** Adds a change of a table's key, for which {@code isCopy} is empty if it is unknown. That release compares only equal types. */
    public KeyComparisons withMigration(long tableId, KeyFormat previous, KeyFormat next, Optional<Boolean> isCopy) {
        KeyComparisons result = this;
        for (int index = 0; index < next.columns().size(); index++) {
            Column column = next.columns().get(index);
            if (previous.columns().stream().anyMatch(other -> other.id() == column.id())) {
                continue;
            }
            result = result.withoutColumn(tableId, column.id());
            if (isCopy.isPresent()
                    && previous.columns().size() == next.columns().size()
                    && previous.columns().get(index).kind() == column.kind()) {
                result = result.withEntry(
                        new Entry(tableId, previous.columns().get(index).id(), column.id(), isCopy.get()));
            }
        }
        return result;
    }

    /** Removes the entries about a column that enters the key, because its values may have changed since it last did. */
    private KeyComparisons withoutColumn(long tableId, int columnId) {
        return new KeyComparisons(entries.stream()
                .filter(entry -> entry.tableId() != tableId || entry.columnId() != columnId)
                .toList());
    }

    /** Adds {@code added}, and what it implies for earlier keys, which an offline office may still have. */
    private KeyComparisons withEntry(Entry added) {
        List<Entry> result = new ArrayList<>(entries);
        result.add(added);
        for (Entry entry : entries) {
            if (entry.tableId() == added.tableId()
                    && entry.columnId() == added.previousColumnId()
                    && entry.previousColumnId() != added.columnId()) {
                result.add(new Entry(
                        added.tableId(), entry.previousColumnId(), added.columnId(), entry.isCopy() && added.isCopy()));
            }
        }
        return new KeyComparisons(result);
    }

    public void writeEntries(ByteWriter output) {
        output.writeList(entries, entry -> {
            output.writeVarint(entry.tableId());
            output.writeVarint(entry.previousColumnId());
            output.writeVarint(entry.columnId());
            output.writeBoolean(entry.isCopy());
        });
    }

    public static KeyComparisons readEntries(ByteReader input) {
        return new KeyComparisons(input.readList(() -> new Entry(
                input.readVarint(),
                input.readInt(Integer.MAX_VALUE),
                input.readInt(Integer.MAX_VALUE),
                input.readBoolean())));
    }
}
