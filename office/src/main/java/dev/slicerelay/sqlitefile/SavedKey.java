package dev.slicerelay.sqlitefile;

import java.io.IOException;

/** A copy of one key, which outlives the page or block that it came from. Its cell index is 0. */
final class SavedKey extends CellList {
    /** A cell of up to this size has no overflow pages, and is copied without being parsed. */
    private static final int MAX_COPIED_SIZE = 32;

    private final RecordReader reader = new RecordReader();

    SavedKey(KeyOrder order) {
        super(order);
        resizeKeys(1);
        bytes = order.isIndex() ? new byte[MAX_COPIED_SIZE] : bytes;
    }

    boolean isPresent() {
        return count > 0;
    }

    void saveCell(CellList source, int index) throws IOException {
        source.loadKey(index);
        saveAbbreviation(source.highKeys[index], source.lowKeys[index]);
        if (order.isIndex() && source.getCellSize(index) <= MAX_COPIED_SIZE) {
            bounds[0] = source.getCellSize(index);
            System.arraycopy(source.bytes, source.getCellOffset(index), bytes, 0, bounds[0]);
        } else if (order.isIndex()) {
            source.wrapKey(index, reader, order.getFieldCount());
            copyFields(reader, order.getFieldCount());
        }
    }

    void saveRecord(RecordReader record, int fieldCount) {
        long highKey = order.computeHighKey(record);
        saveAbbreviation(highKey, order.computeLowKey(record, fieldCount, highKey));
        copyFields(record, fieldCount);
    }

    /** Saves a rowid, or the first field of an index's key. */
    void saveInteger(long value) throws DatabaseFormatException {
        long highKey = order.isIndex() ? order.computeHighKey(value) : value;
        if (!order.isIndex() || KeyOrder.isExact(highKey)) {
            saveAbbreviation(highKey, order.isIndex() ? KeyOrder.ABSENT_FIELD : value);
            return;
        }
        RecordWriter writer = new RecordWriter();
        writer.appendInteger(value);
        writer.finishRecord();
        reader.wrapRecord(writer.getBytes(), writer.getOffset(), writer.getLength());
        saveRecord(reader, 1);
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
