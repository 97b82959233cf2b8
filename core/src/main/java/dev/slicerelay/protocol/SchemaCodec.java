package dev.slicerelay.protocol;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import java.util.List;

/** The binary form of a {@link Schema}, on the wire and in an office database. */
public final class SchemaCodec {
    private static final int NOT_NULL_FLAG = 1;
    private static final int INITIAL_VALUE_FLAG = 2;

    private SchemaCodec() {}

    public static long hashSchema(Schema schema) {
        return Hashing.hashBytes(encodeSchema(schema));
    }

    public static byte[] encodeSchema(Schema schema) {
        ByteWriter output = new ByteWriter();
        output.writeFixedLong(schema.catalogId());
        output.writeList(schema.tables(), table -> writeTable(output, table));
        output.writeList(schema.foreignKeys(), key -> {
            output.writeVarint(key.childTable());
            output.writeVarint(key.parentTable());
            output.writeString(key.name());
            writeIndexes(output, key.childColumns());
            writeIndexes(output, key.parentColumns());
        });
        return output.toByteArray();
    }

    public static Schema decodeSchema(byte[] bytes) {
        ByteReader input = new ByteReader(bytes);
        long catalogId = input.readFixedLong();
        List<Table> tables = input.readList(() -> readTable(input));
        List<ForeignKey> foreignKeys = input.readList(() -> {
            int child = input.readInt(tables.size() - 1);
            int parent = input.readInt(tables.size() - 1);
            return new ForeignKey(
                    input.readString(),
                    child,
                    readIndexes(input, tables.get(child).columns()),
                    parent,
                    readIndexes(input, tables.get(parent).columns()));
        });
        if (input.hasRemaining()) {
            throw new MalformedDataException("trailing bytes after a schema of " + tables.size() + " tables");
        }
        return new Schema(catalogId, tables, foreignKeys);
    }

    private static void writeTable(ByteWriter output, Table table) {
        output.writeList(table.columns(), column -> {
            output.writeVarint(column.id());
            output.writeString(column.name());
            output.writeVarint(column.kind().ordinal());
            output.writeSigned(column.scale());
            output.writeString(column.sqlType());
            output.writeVarint(
                    (column.notNull() ? NOT_NULL_FLAG : 0) | (column.initialValue() == null ? 0 : INITIAL_VALUE_FLAG));
            if (column.initialValue() != null) {
                output.writeString(column.initialValue());
            }
        });
        output.writeVarint(table.id());
        output.writeString(table.namespace());
        output.writeString(table.name());
        writeIndexes(output, table.keyColumns());
        output.writeList(table.uniqueKeys(), key -> writeIndexes(output, key));
        output.writeList(table.indexes(), index -> writeIndexes(output, index));
    }

    private static Column readColumn(ByteReader input) {
        int id = input.readInt(Integer.MAX_VALUE);
        String name = input.readString();
        ValueKind kind = input.readEnum(ValueKind.values());
        int scale = (int) input.readSigned();
        String sqlType = input.readString();
        int flags = input.readInt(NOT_NULL_FLAG | INITIAL_VALUE_FLAG);
        return new Column(
                id,
                name,
                kind,
                scale,
                sqlType,
                (flags & NOT_NULL_FLAG) != 0,
                (flags & INITIAL_VALUE_FLAG) == 0 ? null : input.readString());
    }

    private static Table readTable(ByteReader input) {
        List<Column> columns = input.readList(() -> readColumn(input));
        return new Table(
                input.readVarint(),
                input.readString(),
                input.readString(),
                columns,
                readIndexes(input, columns),
                input.readList(() -> readIndexes(input, columns)),
                input.readList(() -> readIndexes(input, columns)));
    }

    private static void writeIndexes(ByteWriter output, List<Integer> indexes) {
        output.writeList(indexes, index -> output.writeVarint(index));
    }

    private static List<Integer> readIndexes(ByteReader input, List<Column> columns) {
        return input.readList(() -> input.readInt(columns.size() - 1));
    }
}
