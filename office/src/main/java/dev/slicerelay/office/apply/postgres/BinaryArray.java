package dev.slicerelay.office.apply.postgres;

import dev.slicerelay.model.Row;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.office.apply.catalog.Lookup;
import dev.slicerelay.office.apply.catalog.RowBatch;
import dev.slicerelay.office.apply.catalog.Surrogates;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PGBinaryObject;
import org.postgresql.util.PGobject;

/** A statement parameter with one value of each row of a batch. The driver has no binary form of most array types. */
final class BinaryArray extends PGobject implements PGBinaryObject {
    private static final int HEADER_BYTES = 5 * Integer.BYTES;

    private final transient ByteBuffer buffer;

    private BinaryArray(BinaryType elementType, ByteBuffer buffer) {
        this.buffer = buffer;
        setType(elementType.arrayName);
    }

    /** Returns an array whose elements can be cast to the type of {@code match}, or null if a value needs the codec. */
    static @Nullable BinaryArray tryEncode(Lookup.Match match, RowBatch rows) {
        BinaryType type = selectType(match);
        if (type == null || match.normalized()) {
            return null;
        }
        int column = match.valueIndex();
        ByteBuffer buffer = ByteBuffer.allocate(HEADER_BYTES + type.computeMaxBytes(rows, column));
        // One dimension, which may have NULLs and starts at index 1.
        buffer.putInt(1).putInt(1).putInt(type.oid).putInt(rows.size()).putInt(1);
        for (int index = 0; index < rows.size(); index++) {
            Row row = rows.getRow(index);
            if (!row.isNull(column) && Surrogates.matchesForm(row, column)) {
                return null;
            }
            type.writeField(match.valueColumn(), row, column, buffer);
        }
        return new BinaryArray(type, buffer);
    }

    private static @Nullable BinaryType selectType(Lookup.Match match) {
        ValueKind kind = match.valueColumn().kind();
        BinaryType type = BinaryType.isText(kind) ? BinaryType.TEXT : BinaryType.findType(kind, match.castType());
        return type != null && kind == ValueKind.INTEGER ? BinaryType.INT8 : type;
    }

    @Override
    public int lengthInBytes() {
        return buffer.position();
    }

    @Override
    public void toBytes(byte[] bytes, int offset) {
        buffer.get(0, bytes, offset, buffer.position());
    }

    @Override
    public void setByteValue(byte[] bytes, int offset) {
        throw new UnsupportedOperationException("a BinaryArray is only a parameter");
    }
}
