package dev.slicerelay.office.apply.merge;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.office.apply.catalog.LocalTable.LocalColumn;
import dev.slicerelay.sqlitefile.RecordBatch;
import dev.slicerelay.sqlitefile.RecordReader;
import dev.slicerelay.sqlitefile.RecordWriter;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The fields of a table that a delivery does not supply. A returned writer is unfinished, and valid until the next call. */
final class LocalFields {
    private final ColumnDefaults defaults;
    /** For each local field, a record with its default. Null for the other fields. */
    private final @Nullable RecordReader[] insertedValues;

    private final int[] localFields;
    /** The local fields that are not generated. {@link RowEvaluator} computes the others after the merge. */
    private final int[] savedFields;

    private final @Nullable SavedValues savedValues;
    private final RecordWriter writer = new RecordWriter();
    /** A row with all defaults, or null if one of them is not constant. */
    private final @Nullable RecordReader defaultRow;

    private @Nullable String insertDeclineReason;

    /** {@code savedValues} is null if the local values of a deleted row are not saved. */
    LocalFields(TableLayout layout, List<String> suppliedColumns, @Nullable SavedValues savedValues)
            throws IOException {
        this.savedValues = savedValues;
        defaults = new ColumnDefaults(layout);
        insertedValues = new RecordReader[layout.fields().size()];
        BitSet supplied = new BitSet();
        for (String name : suppliedColumns) {
            supplied.set(layout.findRecordField(name));
        }
        List<Integer> fields = new ArrayList<>();
        List<Integer> savedFields = new ArrayList<>();
        boolean hasConstantDefaults = true;
        for (int field = supplied.nextClearBit(0);
                field < insertedValues.length;
                field = supplied.nextClearBit(field + 1)) {
            LocalColumn column = layout.fields().get(field);
            if (column.generated()) {
                insertedValues[field] = Fields.createRecord(Collections.singletonList(null));
                fields.add(field);
                continue;
            }
            savedFields.add(field);
            RecordReader value = defaults.findInsertedValue(column);
            if (value == null || (column.notNull() && value.isNull(0))) {
                insertDeclineReason = "has the local column " + column.name() + " without a constant default";
                value = Fields.createRecord(Collections.singletonList(null));
            }
            insertedValues[field] = value;
            fields.add(field);
            hasConstantDefaults &= column.constantDefault() != null;
        }
        localFields = Fields.toArray(fields);
        this.savedFields = Fields.toArray(savedFields);
        defaultRow = savedValues != null && hasConstantDefaults ? createDefaultRow() : null;
    }

    private RecordReader createDefaultRow() throws IOException {
        RecordWriter row = new RecordWriter();
        for (RecordReader value : insertedValues) {
            if (value == null) {
                row.appendNull();
            } else {
                row.appendField(value, 0);
            }
        }
        return Fields.finishRecord(row, new RecordReader());
    }

    boolean isLocal(int field) {
        return insertedValues[field] != null;
    }

    boolean isAnyLocal(List<Integer> fields) {
        for (int field : localFields) {
            if (fields.contains(field)) {
                return true;
            }
        }
        return false;
    }

    @Nullable
    String getInsertDeclineReason() {
        return insertDeclineReason;
    }

    /** Sets each local field of each row to its default. */
    void setDefaults(RecordBatch batch) {
        for (int field : localFields) {
            RecordReader value = requireNonNull(insertedValues[field]);
            for (int row = 0; row < batch.getRowCount(); row++) {
                batch.setField(row, field, value);
            }
        }
    }

    /** Returns a stored record with all fields of the table. */
    RecordReader completeRecord(RecordReader row) throws IOException {
        return row.getFieldCount() >= insertedValues.length ? row : defaults.completeRecord(row);
    }

    /** Returns {@code newRow} with the local values of {@code oldRow}, or null if the table has no local field. */
    @Nullable
    RecordWriter preserveValues(RecordReader oldRow, RecordReader newRow) {
        if (localFields.length == 0) {
            return null;
        }
        writer.startRecord();
        for (int field = 0; field < insertedValues.length; field++) {
            writer.appendField(isLocal(field) ? oldRow : newRow, field);
        }
        return writer;
    }

    void saveValues(long rowid, RecordReader row) throws IOException {
        if (savedValues == null) {
            return;
        }
        for (int field : savedFields) {
            if (defaultRow == null || !Fields.isIdentical(row, defaultRow, field)) {
                savedValues.saveValue(rowid, row, field);
            }
        }
    }

    /** Replaces the values that {@link #saveValues} has saved for {@code previousRow} by those of {@code row}, which queries see. */
    void replaceSavedValues(long rowid, RecordReader previousRow, RecordReader row) throws IOException {
        for (int field : savedFields) {
            if (savedValues != null && !Fields.isIdentical(previousRow, row, field)) {
                savedValues.deleteValue(rowid, row, field);
                savedValues.saveValue(rowid, row, field);
            }
        }
    }

    /** Prepares {@link #restoreValues} in the merge's snapshot, and returns whether any row may have saved values. */
    boolean readSavedKeys() throws SQLException {
        return savedValues != null && savedValues.readKeys();
    }

    /** Returns a new row with its saved values, or null if it has none. */
    @Nullable
    RecordWriter restoreValues(long rowid, RecordReader row) throws IOException {
        Map<Integer, RecordReader> values = savedValues == null ? Map.of() : savedValues.takeValues(rowid, row);
        if (values.isEmpty()) {
            return null;
        }
        writer.startRecord();
        for (int field = 0; field < insertedValues.length; field++) {
            RecordReader value = values.get(field);
            writer.appendField(value == null ? row : value, value == null ? field : 0);
        }
        return writer;
    }
}
