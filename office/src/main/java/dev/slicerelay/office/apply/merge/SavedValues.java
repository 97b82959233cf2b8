package dev.slicerelay.office.apply.merge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.office.apply.catalog.LocalTable.LocalColumn;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.rows.LocalValues;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import dev.slicerelay.office.apply.sqlite.syntax.SqliteAffinity;
import dev.slicerelay.office.apply.sqlite.values.FieldEncoder;
import dev.slicerelay.sqlitefile.RecordReader;
import dev.slicerelay.sqlitefile.RecordWriter;
import java.io.IOException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Moves one table's local values to and from {@code _slicerelay_local_value}. The queries of {@link LocalValues} find or
 * compute the key of each entry, and the entries are written as a merge of that table.
 */
final class SavedValues {
    static final TableName ENTRY_TABLE = new TableName("", "_slicerelay_local_value");
    static final List<String> KEY_COLUMNS = List.of("table_name", "key_columns", "row_key", "column_name");
    static final List<String> COLUMNS = List.of("table_name", "key_columns", "row_key", "column_name", "value");

    private static final String SELECT_KEY_PARTS = SqlText.loadResource("sqlite/saved-key-parts");
    private static final Pattern NUMBER = Pattern.compile("\\s*[+-]?(\\d+\\.?\\d*|\\.\\d+)([eE][+-]?\\d+)?\\s*");
    private static final int FILTER_MASK = (1 << 23) - 1;

    private final SqlSession session;
    private final LocalValues localValues;
    private final Table table;
    private final TableLayout layout;
    private final TableMerge entries;
    private final Map<Integer, BoundQuery> saveQueries = new HashMap<>();
    private final Map<Integer, BoundQuery> entryKeyQueries = new HashMap<>();
    private final List<BoundQuery> restoreQueries = new ArrayList<>();
    /** The hashes of the key values of all entries, as text. They spare the query for nearly every row without an entry. */
    private final BitSet keyFilter = new BitSet();

    private record BoundQuery(String sql, int field, List<Column> key, List<Integer> keyFields) {}

    /** {@code value} is the text's bytes if {@code isText}, since a stored text need not be valid UTF-8. */
    private record Entry(List<Object> key, @Nullable Object value, boolean isText) {}

    /** {@code entries} is the merge of {@link #ENTRY_TABLE}, which must run after that of {@code table}. */
    SavedValues(Dialect dialect, Table table, TableLayout layout, TableMerge entries) {
        session = dialect.getSession();
        localValues = new LocalValues(dialect);
        this.table = table;
        this.layout = layout;
        this.entries = entries;
        for (boolean includesDefaults : new boolean[] {false, true}) {
            for (LocalValues.EntryQuery query : localValues.listSaveQueries(table, layout.local(), includesDefaults)) {
                BoundQuery bound = bindQuery(query);
                (includesDefaults ? entryKeyQueries : saveQueries).put(bound.field(), bound);
            }
        }
    }

    private BoundQuery bindQuery(LocalValues.EntryQuery query) {
        return new BoundQuery(
                query.sql(),
                layout.findRecordField(query.columnName()),
                query.key(),
                layout.findFields(query.key().stream().map(Column::name).toList()));
    }

    /** Returns whether the table has entries that a row can match. */
    boolean readKeys() throws SQLException {
        for (LocalValues.EntryQuery query : localValues.listRestoreQueries(table, layout.local())) {
            restoreQueries.add(bindQuery(query));
        }
        return !restoreQueries.isEmpty();
    }

    private void fillKeyFilter() throws SQLException {
        // This bit marks the filter as filled.
        keyFilter.set(0);
        try (ResultSet result =
                session.bindParameters(SELECT_KEY_PARTS, table.getDisplayName()).executeQuery()) {
            while (result.next()) {
                keyFilter.set(hashText(result.getString(1)));
            }
        }
    }

    private static int hashText(String text) {
        return (int) Hashing.hashBytes(text.getBytes(UTF_8)) & FILTER_MASK;
    }

    /** Saves a field of a row that is being deleted, unless it equals its constant default. */
    void saveValue(long rowid, RecordReader row, int field) throws IOException {
        for (Entry entry : queryEntries(requireNonNull(saveQueries.get(field)), rowid, row)) {
            RecordWriter writer = new RecordWriter();
            writer.startRecord();
            for (Object part : entry.key()) {
                FieldEncoder.appendObject(writer, part, SqliteAffinity.TEXT);
            }
            if (row.isText(field)) {
                writer.appendField(row, field);
            } else {
                // A record may hold a REAL as an integer.
                FieldEncoder.appendObject(writer, entry.value(), SqliteAffinity.BLOB);
            }
            entries.putRow(0, Fields.finishRecord(writer, new RecordReader()));
        }
    }

    /** Deletes the entry of a field of a row that queries still see. */
    void deleteValue(long rowid, RecordReader row, int field) throws IOException {
        for (Entry entry : queryEntries(requireNonNull(entryKeyQueries.get(field)), rowid, row)) {
            entries.deleteRow(Fields.createRecord(entry.key()));
        }
    }

    /** Deletes the entries of a row that is being inserted, and returns each value as a record, by its field. */
    Map<Integer, RecordReader> takeValues(long rowid, RecordReader row) throws IOException {
        Map<Integer, RecordReader> values = new HashMap<>();
        for (BoundQuery query : restoreQueries) {
            for (Entry entry : mayHaveEntry(query, rowid, row) ? queryEntries(query, rowid, row) : List.<Entry>of()) {
                if (values.put(query.field(), convertValue(entry, query.field())) != null) {
                    throw new MergeDeclinedException(layout.getName(), "has saved values of one row under two keys");
                }
                entries.deleteRow(Fields.createRecord(entry.key()));
            }
        }
        return values;
    }

    private RecordReader convertValue(Entry entry, int field) throws IOException {
        LocalColumn column = layout.fields().get(field);
        SqliteAffinity affinity = layout.getAffinity(field);
        RecordWriter writer = new RecordWriter();
        writer.startRecord();
        boolean isStorable;
        if (entry.isText() && entry.value() instanceof byte[] text) {
            isStorable = affinity == SqliteAffinity.TEXT
                    || affinity == SqliteAffinity.BLOB
                    || !NUMBER.matcher(new String(text, UTF_8)).matches();
            writer.appendText(text, 0, text.length);
        } else {
            isStorable = entry.value() == null
                    ? !column.notNull()
                    : !(entry.value() instanceof Number && affinity == SqliteAffinity.TEXT);
            FieldEncoder.appendObject(writer, entry.value(), affinity);
        }
        if (!isStorable) {
            throw new MergeDeclinedException(
                    layout.getName(), "would convert or refuse a saved value of column " + column.name());
        }
        return Fields.finishRecord(writer, new RecordReader());
    }

    /** Tests the key values whose text in an entry is known to be their own. */
    private boolean mayHaveEntry(BoundQuery query, long rowid, RecordReader row) throws IOException {
        if (keyFilter.isEmpty()) {
            try {
                fillKeyFilter();
            } catch (SQLException e) {
                throw createReadFailure(e);
            }
        }
        for (int position = 0; position < query.key().size(); position++) {
            Object value = getKeyValue(query, position, rowid, row);
            boolean isOwnText = value instanceof Long
                    || (value instanceof String && query.key().get(position).kind() == ValueKind.TEXT);
            if (isOwnText && !keyFilter.get(hashText(String.valueOf(value)))) {
                return false;
            }
        }
        return true;
    }

    private static @Nullable Object getKeyValue(BoundQuery query, int position, long rowid, RecordReader row) {
        int field = query.keyFields().get(position);
        return field == TableLayout.ROWID ? Long.valueOf(rowid) : Fields.getValue(row, field);
    }

    private List<Entry> queryEntries(BoundQuery query, long rowid, RecordReader row) throws IOException {
        @Nullable Object[] key = new Object[query.key().size()];
        for (int position = 0; position < key.length; position++) {
            key[position] = getKeyValue(query, position, rowid, row);
        }
        try {
            return session.queryList(query.sql(), SavedValues::readEntry, key);
        } catch (SQLException e) {
            throw createReadFailure(e);
        }
    }

    private static Entry readEntry(ResultSet result) throws SQLException {
        List<Object> key = List.of(result.getString(1), result.getString(2), result.getString(3), result.getString(4));
        Object value = result.getObject(COLUMNS.size());
        return value instanceof String text && !text.isEmpty()
                ? new Entry(key, result.getBytes(COLUMNS.size()), true)
                : new Entry(key, value, false);
    }

    private IOException createReadFailure(SQLException cause) {
        return new IOException(
                "cannot read the local values of table " + layout.getName() + ": " + cause.getMessage(), cause);
    }
}
