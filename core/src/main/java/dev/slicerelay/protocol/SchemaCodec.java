package dev.slicerelay.protocol;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.CaseFolding;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.UserType;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.model.condition.ConditionCodec;
import java.util.List;

/** The binary form of a {@link Schema}, on the wire and in an office database. */
public final class SchemaCodec {
    private static final int NOT_NULL_FLAG = 1;
    private static final int INITIAL_VALUE_FLAG = 2;
    private static final int CASE_FOLDING_FLAG = 4;
    private static final int USER_TYPE_FLAG = 8;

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
        // The options are an optional suffix, which office state version 1 does not have.
        if (schema.foreignKeys().stream().anyMatch(key -> !key.enforced() || key.where() != null)) {
            schema.foreignKeys().forEach(key -> writeKeyOptions(output, key));
        }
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
            foreignKeys.replaceAll(key -> readKeyOptions(input, key));
        }
        if (input.hasRemaining()) {
            throw new MalformedDataException("trailing bytes after a schema of " + tables.size() + " tables");
        }
        return new Schema(catalogId, tables, foreignKeys);
    }

    private static void writeKeyOptions(ByteWriter output, ForeignKey key) {
        output.writeBoolean(key.enforced());
        output.writeBoolean(key.where() != null);
        if (key.where() != null) {
            output.writeString(key.where().sql());
            ConditionCodec.writeCondition(output, key.where().condition());
        }
    }

    private static ForeignKey readKeyOptions(ByteReader input, ForeignKey key) {
        return new ForeignKey(
                key.name(),
                key.childTable(),
                key.childColumns(),
                key.parentTable(),
                key.parentColumns(),
                input.readBoolean(),
                input.readBoolean()
                        ? new ForeignKey.Where(input.readString(), ConditionCodec.readCondition(input))
                        : null);
    }

    private static void writeTable(ByteWriter output, Table table) {
        output.writeList(table.columns(), column -> {
            output.writeVarint(column.id());
            output.writeString(column.name());
            output.writeVarint(column.kind().ordinal());
            output.writeSigned(column.scale());
            output.writeString(column.sqlType());
            output.writeVarint((column.notNull() ? NOT_NULL_FLAG : 0)
                    | (column.initialValue() == null ? 0 : INITIAL_VALUE_FLAG)
                    | (column.caseFolding() == null ? 0 : CASE_FOLDING_FLAG)
                    | (column.userType() == null ? 0 : USER_TYPE_FLAG));
            if (column.initialValue() != null) {
                output.writeString(column.initialValue());
            }
            if (column.caseFolding() != null) {
                output.writeString(column.caseFolding().mappings());
                output.writeBoolean(column.caseFolding().hasFinalSigma());
            }
            if (column.userType() != null) {
                writeUserType(output, column.userType());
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
        int flags = input.readInt(NOT_NULL_FLAG | INITIAL_VALUE_FLAG | CASE_FOLDING_FLAG | USER_TYPE_FLAG);
        return new Column(
                id,
                name,
                kind,
                scale,
                sqlType,
                (flags & NOT_NULL_FLAG) != 0,
                (flags & INITIAL_VALUE_FLAG) == 0 ? null : input.readString(),
                (flags & CASE_FOLDING_FLAG) == 0 ? null : new CaseFolding(input.readString(), input.readBoolean()),
                (flags & USER_TYPE_FLAG) == 0 ? null : readUserType(input));
    }

    private static void writeUserType(ByteWriter output, UserType type) {
        output.writeString(type.namespace());
        output.writeString(type.name());
        output.writeBoolean(type.extension() != null);
        if (type.extension() != null) {
            output.writeString(type.extension());
        }
        output.writeString(type.modifier());
        output.writeBoolean(type.isArray());
        output.writeList(type.labels(), label -> {
            output.writeVarint(label.id());
            output.writeString(label.text());
        });
    }

    private static UserType readUserType(ByteReader input) {
        return new UserType(
                input.readString(),
                input.readString(),
                input.readBoolean() ? input.readString() : null,
                input.readString(),
                input.readBoolean(),
                input.readList(() -> new UserType.Label(input.readVarint(), input.readString())));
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
