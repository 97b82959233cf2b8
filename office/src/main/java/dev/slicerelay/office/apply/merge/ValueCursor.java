package dev.slicerelay.office.apply.merge;

import dev.slicerelay.sqlitefile.ChangeCursor;
import dev.slicerelay.sqlitefile.ChangeSorter;
import dev.slicerelay.sqlitefile.RecordReader;
import dev.slicerelay.sqlitefile.RecordWriter;
import dev.slicerelay.sqlitefile.WrittenLeaf;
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

    ValueCursor(ChangeCursor changes, int fieldCount, boolean isRemoval) {
        this.changes = changes;
        this.fieldCount = fieldCount;
        this.isRemoval = isRemoval;
    }

    /** Returns a cursor over {@code copies}, to which {@link #copyValue} has added values. */
    ValueCursor createSibling(ChangeCursor copies) {
        return new ValueCursor(copies, fieldCount, isRemoval);
    }

    boolean advanceValue() throws IOException {
        if (isInteger && changes.tryAdvanceInteger(integerValue, isRemoval)) {
            integerValue = changes.getFirstInteger();
            return true;
        }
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

    void copyValue(ChangeSorter target) throws IOException {
        if (isInteger && target.getOrder().getFieldCount() <= 2) {
            target.addIntegerEntry(integerValue, 0, isRemoval);
        } else {
            target.addEntry(changes.getBytes(), changes.getOffset(), changes.getLength(), isRemoval);
        }
    }

    WrittenLeaf.Lookup findIn(WrittenLeaf leaf) throws IOException {
        return isInteger ? leaf.findInteger(integerValue) : leaf.findPrefix(entry, fieldCount);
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
