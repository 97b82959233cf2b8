package dev.slicerelay.model;

import java.util.ArrayList;
import java.util.List;

/**
 * What a relay found when it compared new keys with the ones that they replaced, in all rows of their tables. An office cannot know
 * that for a row which it does not hold. Two columns have no entry if the relay has not seen the change, or could not decide.
 */
public record KeyComparisons(List<Entry> entries) {
    public static final KeyComparisons NONE = new KeyComparisons(List.of());

    /** Unless {@code isCopy}, the column renumbers some row. */
    public record Entry(long tableId, int previousColumnId, int columnId, boolean isCopy) {}

    public KeyComparisons {
        entries = List.copyOf(entries);
    }

    /** Returns whether equal values of the two columns have equal encodings. */
    public static boolean mayBeCopy(Column copy, Column original) {
        return copy.kind() == original.kind()
                && (copy.kind() == ValueKind.INTEGER || copy.sqlType().equals(original.sqlType()));
    }

    public boolean isCopy(Table table, Column previous, Column column) {
        return entries.contains(new Entry(table.id(), previous.id(), column.id(), true));
    }

    /** Returns whether a key column of {@code table} differs from one of {@code previousColumns} that it has replaced. */
    public boolean isRenumbered(Table table, List<Column> previousColumns) {
        return table.getColumns(table.keyColumns()).stream()
                .anyMatch(column -> previousColumns.stream()
                        .anyMatch(previous ->
                                entries.contains(new Entry(table.id(), previous.id(), column.id(), false))));
    }

    /** Removes the entries about a column that enters the key, because its values may have changed since it last did. */
    public KeyComparisons withoutColumn(long tableId, int columnId) {
        return new KeyComparisons(entries.stream()
                .filter(entry -> entry.tableId() != tableId || entry.columnId() != columnId)
                .toList());
    }

    /** Adds {@code added}, and what it implies for earlier keys, which an offline office may still have. */
    public KeyComparisons withEntry(Entry added) {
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
