package dev.slicerelay.office.apply.rows;

import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.sql.SqlText;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;

/**
 * The table {@code _slicerelay_placeholder}, which lists the {@link PlaceholderRows} until their exceptions clear. It is created with
 * its first entry.
 */
public final class PlaceholderTable {
    public static final int NOT_GENERATED = -1;

    private static final String NAME = "_slicerelay_placeholder";

    private final Dialect dialect;
    private boolean isCreated;

    /**
     * The encoded key of a stored row, and the ids of the columns that identify it at the source, if any do.
     *
     * @param generatedIndex the index in the key of a value that the office has generated, or {@link #NOT_GENERATED}
     */
    @SuppressWarnings("ArrayRecordComponent")
    public record Entry(byte[] key, List<Integer> columnIds, int generatedIndex) {}

    public PlaceholderTable(Dialect dialect) throws SQLException {
        this.dialect = dialect;
        isCreated = ExceptionDetails.hasEntries(dialect, NAME);
    }

    public List<Entry> listEntries(Table table) throws SQLException {
        return !isCreated
                ? List.of()
                : dialect.getSession()
                        .queryList(
                                "SELECT row_key, column_ids FROM " + NAME + " WHERE table_id = ?",
                                result -> parseEntry(
                                        result.getBytes(1), result.getString(2).split(":", -1)),
                                table.id());
    }

    private static Entry parseEntry(byte[] key, String[] parts) {
        return new Entry(
                key,
                Stream.of(parts[0].split(",", -1))
                        .filter(id -> !id.isEmpty())
                        .map(Integer::valueOf)
                        .toList(),
                parts.length > 1 ? Integer.parseInt(parts[1]) : NOT_GENERATED);
    }

    /** Keeps an entry that the row has already. */
    public void addEntry(Table table, Entry entry) throws SQLException {
        if (!isCreated) {
            dialect.getSession().executeSql(SqlText.loadResource("placeholder-table"));
            isCreated = true;
        }
        dialect.getSession()
                .executeUpdate(
                        "INSERT INTO " + NAME + " VALUES (?, ?, ?) ON CONFLICT DO NOTHING",
                        table.id(),
                        entry.key(),
                        SqlText.joinEach(entry.columnIds(), ",", String::valueOf)
                                + (entry.generatedIndex() == NOT_GENERATED ? "" : ":" + entry.generatedIndex()));
    }

    public void updateKey(Table table, byte[] key, byte[] newKey) throws SQLException {
        dialect.getSession()
                .executeUpdate(
                        "UPDATE " + NAME + " SET row_key = ? WHERE table_id = ? AND row_key = ?",
                        newKey,
                        table.id(),
                        key);
    }

    /** Deletes the entries of {@code table}, and returns them. */
    public List<Entry> removeEntries(Table table) throws SQLException {
        List<Entry> entries = listEntries(table);
        if (!entries.isEmpty()) {
            dialect.getSession().executeUpdate("DELETE FROM " + NAME + " WHERE table_id = ?", table.id());
        }
        return entries;
    }

    /** Deletes the entries whose rows have no saved exception, and returns whether there were any. */
    public boolean pruneEntries(Schema schema) throws SQLException {
        return isCreated && ExceptionDetails.pruneEntries(dialect, NAME, schema) > 0;
    }
}
