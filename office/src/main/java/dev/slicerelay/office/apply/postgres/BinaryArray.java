package dev.slicerelay.office.apply.postgres;

import dev.slicerelay.model.MoneyText;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.office.apply.catalog.Lookup;
import dev.slicerelay.office.apply.catalog.RowBatch;
import dev.slicerelay.office.apply.catalog.Surrogates;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PGBinaryObject;
import org.postgresql.util.PGobject;

/** A statement parameter with one value of each row of a batch. The driver has no binary form of most array types. */
final class BinaryArray extends PGobject implements PGBinaryObject {
    private static final int HEADER_BYTES = 5 * Integer.BYTES;

    private final BinaryType elementType;
    private final transient ByteBuffer buffer;

    private BinaryArray(BinaryType elementType, int elementCount, int maxElementBytes) {
        this.elementType = elementType;
        setType(elementType.arrayName);
        buffer = ByteBuffer.allocate(HEADER_BYTES + maxElementBytes);
        // One dimension, which may have NULLs and starts at index 1.
        buffer.putInt(1).putInt(1).putInt(elementType.oid).putInt(elementCount).putInt(1);
    }

    /** Returns for each of {@code values} an array that can be cast to its type, or null if an element needs the codec. */
    static @Nullable BinaryArray[] encodeArrays(List<Lookup.Match> values, RowBatch rows) {
        @Nullable BinaryType[] types = new BinaryType[values.size()];
        for (int index = 0; index < types.length; index++) {
            types[index] = values.get(index).normalized()
                            || MoneyText.isMoney(values.get(index).valueColumn())
                    ? null
                    : selectType(values.get(index));
        }
        int[] byteCounts = BinaryType.computeMaxBytes(types, values, rows);
        @Nullable BinaryArray[] arrays = new BinaryArray[types.length];
        for (int index = 0; index < types.length; index++) {
            BinaryType type = types[index];
            arrays[index] = type == null ? null : new BinaryArray(type, rows.size(), byteCounts[index]);
        }
        for (int rowIndex = 0; rowIndex < rows.size(); rowIndex++) {
            Row row = rows.getRow(rowIndex);
            for (int index = 0; index < arrays.length; index++) {
                BinaryArray array = arrays[index];
                if (array != null && !array.tryAddValue(values.get(index), row)) {
                    arrays[index] = null;
                }
            }
        }
        return arrays;
    }

    private boolean tryAddValue(Lookup.Match match, Row row) {
        if (!row.isNull(match.valueIndex()) && Surrogates.matchesForm(row, match.valueIndex())) {
            return false;
        }
        elementType.writeField(match.valueColumn(), row, match.valueIndex(), buffer);
        return true;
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
