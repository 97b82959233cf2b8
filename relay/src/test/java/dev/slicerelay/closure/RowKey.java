package dev.slicerelay.closure;

import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import java.util.HexFormat;

/** Identifies a row by value. */
public record RowKey(int table, String hexKey) {
    public static RowKey fromKey(int table, byte[] key) {
        return new RowKey(table, HexFormat.of().formatHex(key));
    }

    public static RowKey fromImage(Schema schema, int table, byte[] image) {
        Table definition = schema.getTable(table);
        return fromKey(table, RowWriter.encodeKey(definition, new RowReader(definition.columns()).wrap(image)));
    }

    public byte[] getKey() {
        return HexFormat.of().parseHex(hexKey);
    }
}
