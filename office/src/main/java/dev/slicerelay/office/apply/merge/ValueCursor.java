package dev.slicerelay.office.apply.merge;

import dev.slicerelay.sqlitefile.ChangeCursor;
import dev.slicerelay.sqlitefile.RecordReader;
import dev.slicerelay.sqlitefile.RecordWriter;
import java.io.IOException;
import java.util.List;

/** Visits the leading fields of the added or of the removed entries. It skips values with a NULL, and most repeated values. */
final class ValueCursor {
    private final ChangeCursor changes;
    private final int fieldCount;
    private final boolean isRemoval;
    private final RecordReader entry = new RecordReader();
    private final RecordReader key = new RecordReader();

    private boolean isInteger;
    private long integerValue;
    private int lastComparison;

    ValueCursor(ChangeCursor changes, int fieldCount, boolean isRemoval) {
        this.changes = changes;
        this.fieldCount = fieldCount;
        this.isRemoval = isRemoval;
    }

    boolean advanceValue() throws IOException {
        while (changes.advanceChange()) {
            if (changes.isDelete() != isRemoval) {
                continue;
            }
            changes.skipRepeatedValues(fieldCount);
            if (fieldCount == 1 && changes.isIntegerEntry()) {

                long value = changes.getIntegerValue();
                if (!isInteger || value != integerValue) {
                    isInteger = true;
                    integerValue = value;
                    return true;
                }
            } else if (!Fields.hasNullInPrefix(Fields.readChange(changes, entry), fieldCount)) {
                isInteger = false;
                return true;
            }
        }
        return false;
    }

    private RecordReader readEntry() throws IOException {
        return isInteger ? Fields.readChange(changes, entry) : entry;
    }

    /** Moves {@code keys}, the changes to the table {@code tree}, past those that precede the value. Returns false at their end. */
    boolean seekKey(ChangeCursor keys, TreeLayout tree) throws IOException {
        if (tree.isKeyedByRowid()) {
            return !isInteger || keys.seekRowid(integerValue);
        }
        boolean hasSameOrder = changes.hasSameOrder(keys, fieldCount);
        while ((lastComparison = hasSameOrder
                        ? changes.comparePrefixes(keys, fieldCount)
                        : tree.order().compareRecords(readEntry(), Fields.readChange(keys, key), fieldCount))
                > 0) {
            if (!keys.advanceChange()) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether the value is the key at which {@link #seekKey} has stopped. Only an integer can equal a rowid. */
    boolean equalsKey(ChangeCursor keys, TreeLayout tree) throws IOException {
        return tree.isKeyedByRowid() ? isInteger && keys.getRowid() == integerValue : lastComparison == 0;
    }

    /** Returns the value, which consists of {@code fields}, as a record in the order of {@code targetFields}. */
    RecordReader reorderFields(List<Integer> fields, List<Integer> targetFields) throws IOException {
        RecordWriter writer = new RecordWriter();
        writer.startRecord();
        for (Integer field : targetFields) {
            writer.appendField(readEntry(), fields.indexOf(field));
        }
        return Fields.finishRecord(writer, key);
    }

    boolean isContainedIn(TreeProbe tree) throws IOException {
        return isInteger ? tree.containsInteger(integerValue) : tree.containsPrefix(entry, fieldCount);
    }
}
