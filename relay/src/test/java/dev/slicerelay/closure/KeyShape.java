package dev.slicerelay.closure;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.ValueKind;
import java.util.List;
import java.util.stream.IntStream;

/** The ways in which {@link SyntheticFinvale} can store an id. */
enum KeyShape {
    INTEGER,
    TEXT,
    COMPOSITE;

    /** Appends the columns of one key and returns their indexes. */
    List<Integer> addColumns(List<Column> columns, String name) {
        int start = columns.size();
        for (String suffix : this == COMPOSITE ? List.of("", "_region") : List.of("")) {
            columns.add(
                    this == TEXT
                            ? new Column(columns.size() + 1, name + suffix, ValueKind.TEXT, 0, "text", true)
                            : new Column(columns.size() + 1, name + suffix, ValueKind.INTEGER, 0, "bigint", true));
        }
        return IntStream.range(start, columns.size()).boxed().toList();
    }

    int getColumnCount() {
        return this == COMPOSITE ? 2 : 1;
    }

    void addValues(RowWriter writer, long id) {
        switch (this) {
            case INTEGER -> writer.addLong(id);
            case TEXT -> writer.addString("finvale-" + id);
            case COMPOSITE -> {
                writer.addLong(id);
                writer.addLong(id % 7);
            }
        }
    }
}
