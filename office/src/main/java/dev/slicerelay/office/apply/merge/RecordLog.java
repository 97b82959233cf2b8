package dev.slicerelay.office.apply.merge;

import dev.slicerelay.sqlitefile.ChangeSorter;
import dev.slicerelay.sqlitefile.KeyOrder;
import dev.slicerelay.sqlitefile.RecordReader;
import dev.slicerelay.sqlitefile.SortSpace;
import java.io.IOException;

/** Records of {@code fieldCount} fields, which {@link ScratchDatabase#addTable} makes accessible to SQL. */
final class RecordLog {
    private final int fieldCount;
    private final ChangeSorter records;
    private long recordCount;

    RecordLog(int fieldCount, SortSpace space) {
        this.fieldCount = fieldCount;
        records = new ChangeSorter(space, KeyOrder.ROWID);
    }

    /** Returns the name of the column for {@code field}. */
    static String formatColumn(int field) {
        return "f" + field;
    }

    /** Adds {@code record} under the next rowid. */
    void addRecord(RecordReader record) throws IOException {
        addRecord(recordCount + 1, record);
    }

    void addRecord(long rowid, RecordReader record) throws IOException {
        recordCount++;
        records.addRow(rowid, record.getBytes(), record.getOffset(), record.getLength());
    }

    int getFieldCount() {
        return fieldCount;
    }

    long getRecordCount() {
        return recordCount;
    }

    ChangeSorter getRecords() {
        return records;
    }
}
