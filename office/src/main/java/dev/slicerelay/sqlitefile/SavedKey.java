package dev.slicerelay.sqlitefile;

import java.io.IOException;

/** A copy of one key, which outlives the page or block that it came from. Its cell index is 0. */
final class SavedKey extends CellList {
    private final RecordReader reader = new RecordReader();

    SavedKey(KeyOrder order) {
        super(order);
        resizeKeys(1);
    }

    boolean isPresent() {
        return count > 0;
    }

    void saveCell(CellList source, int index) throws IOException {
        source.loadKey(index);
        saveAbbreviation(source.highKeys[index], source.lowKeys[index]);
        if (order.isIndex()) {
            source.wrapKey(index, reader, order.getFieldCount());
            copyFields(reader, order.getFieldCount());
        }
    }

    void saveRecord(RecordReader record, int fieldCount) {
        long highKey = order.computeHighKey(record);
        saveAbbreviation(highKey, order.computeLowKey(record, fieldCount, highKey));
        copyFields(record, fieldCount);
    }

    /** Saves a key that its abbreviation identifies. */
    void saveAbbreviation(long highKey, long lowKey) {
        highKeys[0] = highKey;
        lowKeys[0] = lowKey;
        count = 1;
    }

    private void copyFields(RecordReader record, int fieldCount) {
        int length = record.getFieldOffset(fieldCount - 1) + record.getFieldLength(fieldCount - 1) - record.getOffset();
        if (bytes.length < length + Encoding.MAX_VARINT_SIZE) {
            bytes = new byte[length + Encoding.MAX_VARINT_SIZE];
        }
        int offset = Encoding.writeVarint(bytes, 0, length);
        System.arraycopy(record.getBytes(), record.getOffset(), bytes, offset, length);
        bounds[0] = offset + length;
    }
}
