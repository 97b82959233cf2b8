package dev.slicerelay.office.apply.merge;

import dev.slicerelay.sqlitefile.ChangeSorter;
import dev.slicerelay.sqlitefile.KeyOrder;
import dev.slicerelay.sqlitefile.RecordReader;
import dev.slicerelay.sqlitefile.RecordWriter;
import dev.slicerelay.sqlitefile.SortSpace;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/**
 * The sorted changes of a projection of a table's rows: the entries of an index, or the values that a foreign key check
 * needs and that no index provides.
 */
final class EntryChanges {
    /** Which changes are recorded. */
    enum Filter {
        ALL,
        ADDED,
        REMOVED
    }

    private final int[] fields;
    private final Filter filter;
    private final RecordWriter entry;
    private final ChangeSorter sorter;

    /** {@code entry} is a buffer that instances may share. */
    EntryChanges(List<Integer> fields, KeyOrder order, Filter filter, SortSpace space, RecordWriter entry) {
        this.fields = Fields.toArray(fields);
        this.filter = filter;
        this.entry = entry;
        sorter = new ChangeSorter(space, order);
    }

    /** The caller must not modify the result. */
    int[] getFields() {
        return fields;
    }

    ChangeSorter getSorter() {
        return sorter;
    }

    /** Returns whether the entries start with {@code prefix}, and include the changes that {@code required} selects. */
    boolean providesValues(List<Integer> prefix, Filter required) {
        return (filter == Filter.ALL || filter == required)
                && fields.length >= prefix.size()
                && Arrays.equals(fields, 0, prefix.size(), Fields.toArray(prefix), 0, prefix.size());
    }

    void addEntry(long rowid, RecordReader row) throws IOException {
        if (filter != Filter.REMOVED) {
            recordChange(rowid, row, false);
        }
    }

    void removeEntry(long rowid, RecordReader row) throws IOException {
        if (filter != Filter.ADDED) {
            recordChange(rowid, row, true);
        }
    }

    /** Supersedes an {@link #addEntry} for a row that will not be stored under {@code rowid}. */
    void cancelEntry(long rowid, RecordReader row) throws IOException {
        recordChange(rowid, row, true);
    }

    void replaceEntry(long rowid, RecordReader oldRow, RecordReader newRow) throws IOException {
        for (int field : fields) {
            if (field != TableLayout.ROWID && !Fields.isIdentical(oldRow, newRow, field)) {
                // If the two entries compare equal, the later change wins.
                removeEntry(rowid, oldRow);
                addEntry(rowid, newRow);
                return;
            }
        }
    }

    void discardChanges() {
        sorter.discardChanges();
    }

    private void recordChange(long rowid, RecordReader row, boolean isDelete) throws IOException {
        if (fields.length == 2 && fields[1] == TableLayout.ROWID) {
            int field = fields[0];
            if (field == TableLayout.ROWID || row.isInteger(field)) {
                sorter.addIntegerEntry(field == TableLayout.ROWID ? rowid : row.getInteger(field), rowid, isDelete);
                return;
            }
        }
        entry.startRecord();
        for (int field : fields) {
            if (field == TableLayout.ROWID) {
                entry.appendInteger(rowid);
            } else {
                entry.appendField(row, field);
            }
        }
        entry.finishRecord();
        sorter.addEntry(entry.getBytes(), entry.getOffset(), entry.getLength(), isDelete);
    }
}
