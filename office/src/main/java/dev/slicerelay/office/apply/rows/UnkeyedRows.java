package dev.slicerelay.office.apply.rows;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.ExceptionEntry;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.catalog.BoundSchema;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.catalog.Labels;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.catalog.LocalCatalog.LocalForeignKey;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.dialect.RowStatements;
import dev.slicerelay.office.apply.dialect.SchemaStatements;
import dev.slicerelay.office.apply.sql.RejectedWriteException;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Operation;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one table that left the slice before the office had received their new key, and that a child or a trigger retains.
 *
 * <p>Such a row has NULL in its key, and {@link #MARK_COLUMN} names its previous key. That column exists only while the table has such
 * rows, and a unique index replaces the primary key meanwhile. They are no exceptions of {@link PendingChanges}, which needs a key.
 */
public final class UnkeyedRows {
    /** Has the ids of the previous key's columns, a colon, and the key's values. */
    public static final String MARK_COLUMN = SqlText.OWN_PREFIX + "previous_key";

    private static final String IS_MARKED = MARK_COLUMN + " IS NOT NULL";

    private final Dialect dialect;
    private final BoundSchema schema;
    private final BoundTable table;

    private UnkeyedRows(Dialect dialect, BoundSchema schema, BoundTable table) {
        this.dialect = dialect;
        this.schema = schema;
        this.table = table;
    }

    /** Returns those of each table that has the {@link #MARK_COLUMN}, children first. */
    public static List<UnkeyedRows> listTables(Dialect dialect, BoundSchema schema) {
        return schema.getTables().reversed().stream()
                .filter(table -> hasMarkColumn(table.getLocal()))
                .map(table -> new UnkeyedRows(dialect, schema, table))
                .toList();
    }

    public static boolean hasMarkColumn(LocalTable table) {
        return table.findColumn(MARK_COLUMN).isPresent();
    }

    /** Returns the FROM and WHERE clauses of a query for the other rows of {@code table}. */
    public static String formatKeyedRows(LocalTable table) {
        return " FROM " + table.formatRowSource() + (hasMarkColumn(table) ? " WHERE " + MARK_COLUMN + " IS NULL" : "");
    }

    public static String formatMark(Table previous, byte[] previousKey) {
        String ids = SqlText.joinEach(
                previous.getColumns(previous.keyColumns()), ",", column -> String.valueOf(column.id()));
        return ids + ":" + String.join(", ", Labels.formatKey(previous, previousKey));
    }

    /** Returns an entry for each such row of {@code schema}, which has its previous key. */
    public static List<ExceptionEntry> listEntries(Dialect dialect, LocalCatalog catalog, Schema schema)
            throws SQLException {
        List<ExceptionEntry> entries = new ArrayList<>();
        for (Table table : schema.tables()) {
            LocalTable local = catalog.findTable(dialect.getTableName(table));
            if (local != null && hasMarkColumn(local)) {
                dialect.getSession()
                        .scanRows(
                                "SELECT " + MARK_COLUMN + " FROM " + local.formatRowSource() + " WHERE " + IS_MARKED
                                        + " ORDER BY 1",
                                result -> entries.add(new ExceptionEntry(
                                        table.getDisplayName(),
                                        List.of("formerly "
                                                + result.getString(1).replaceFirst(".*?:", "")),
                                        ExceptionEntry.State.RETAINED,
                                        "it left before the table got its new key, and another row or a trigger retains it",
                                        "",
                                        ExceptionEntry.Effect.EXTRA)));
            }
        }
        return entries;
    }

    public BoundTable getTable() {
        return table;
    }

    /** Returns the rows by their marks. */
    Map<String, byte[]> readImages() throws SQLException {
        Map<String, byte[]> images = new LinkedHashMap<>();
        dialect.getSession()
                .scanRows(
                        "SELECT " + table.getRowLookup().outputs() + ", " + MARK_COLUMN + " FROM "
                                + table.getRowSource() + " WHERE " + IS_MARKED,
                        result -> images.put(
                                result.getString(MARK_COLUMN),
                                table.getRowDecoder().mapRow(result)));
        return images;
    }

    /** Returns the columns that still have the previous key of {@code mark}, or none unless all do. */
    private List<Integer> findIdentityColumns(String mark) {
        List<Integer> ids =
                table.getTable().getSourceColumns().stream().map(Column::id).toList();
        List<Integer> columns = Stream.of(mark.substring(0, mark.indexOf(':')).split(",", -1))
                .map(id -> ids.indexOf(Integer.valueOf(id)))
                .toList();
        return columns.contains(-1) ? List.of() : columns;
    }

    /** Gives each row its key if exactly one row of the delivery has its previous key. Precedes the delivery's writes, and returns whether it ran DDL. */
    public boolean restoreKeys(Iterable<Message.Chunk> chunks) throws SQLException {
        Map<List<Integer>, Map<ByteBuffer, String>> marksByIdentity = new HashMap<>();
        readImages().forEach((mark, image) -> {
            List<Integer> columns = findIdentityColumns(mark);
            Row row = table.parseImage(image);
            if (!columns.isEmpty() && columns.stream().noneMatch(row::isNull)) {
                marksByIdentity
                        .computeIfAbsent(columns, _ -> new HashMap<>())
                        .put(ByteBuffer.wrap(RowWriter.encodeColumns(row, columns)), mark);
            }
        });
        Map<String, Map<ByteBuffer, byte[]>> imagesByMark = new LinkedHashMap<>();
        DeliveredRows.scanRows(
                schema.getSchema(),
                table.getIndex(),
                marksByIdentity.isEmpty() ? List.of() : chunks,
                (operation, row) -> marksByIdentity.forEach((columns, marks) -> {
                    String mark = operation == Operation.DELETE
                            ? null
                            : marks.get(ByteBuffer.wrap(RowWriter.encodeColumns(row, columns)));
                    if (mark != null) {
                        imagesByMark
                                .computeIfAbsent(mark, _ -> new HashMap<>())
                                .put(
                                        ByteBuffer.wrap(RowWriter.encodeKey(table.getTable(), row)),
                                        RowWriter.encodeRow(row));
                    }
                }));
        for (Map.Entry<String, Map<ByteBuffer, byte[]>> entry : imagesByMark.entrySet()) {
            byte[] image = entry.getValue().values().iterator().next();
            if (entry.getValue().size() == 1
                    && tryUpdate(
                            entry.getKey(), table.getTable().keyColumns(), image, ", " + MARK_COLUMN + " = NULL")) {
                new LocalValues(dialect)
                        .deleteEntries(
                                table,
                                findIdentityColumns(entry.getKey()),
                                table.createKeyBatch(
                                        List.of(image), row -> RowWriter.extractKey(table.getTable(), row)));
            }
        }
        return !imagesByMark.isEmpty();
    }

    /** Gives the row with {@code mark} the values of {@code image} in {@code columns}, and fires no trigger. */
    boolean tryUpdate(String mark, List<Integer> columns, byte[] image, String otherAssignments) throws SQLException {
        List<@Nullable Object> parameters = new ArrayList<>();
        String assignments = SqlText.joinEach(table.matchColumns(columns), ", ", column -> {
            parameters.add(dialect.getRowStatements().getCodec().encodeMatch(column, table.parseImage(image)));
            return column.expression() + " = "
                    + dialect.getLocalValueSyntax().formatRestoredValue("?", column.localColumn());
        });
        parameters.add(mark);
        String sql = dialect.getLocalValueSyntax().formatUpdatePrefix(table.getLocal()) + " SET " + assignments
                + otherAssignments + " WHERE " + MARK_COLUMN + " = ?";
        return dialect.getTransactions()
                        .runInSavepoint(() -> dialect.getSchemaStatements()
                                .runUncheckedUpdate(
                                        table.getLocal().name(),
                                        () -> dialect.getSession().executeUpdate(sql, parameters.toArray())))
                == null;
    }

    /**
     * Deletes the rows that nothing retains, and returns their number.
     *
     * @param areValuesSaved whether this transaction has saved the local values of all rows
     */
    int deleteRows(boolean areValuesSaved) throws SQLException {
        String condition = "p." + IS_MARKED
                + SqlText.joinEach(
                        listReferences(),
                        "",
                        key -> " AND NOT EXISTS (SELECT 1 FROM " + key.child().toSql()
                                + " c WHERE " + key.formatJoin("c")
                                + (schema.getCatalog().isSameTable(key.child(), key.parent())
                                        ? " AND c." + MARK_COLUMN + " IS DISTINCT FROM p." + MARK_COLUMN
                                        : "")
                                + ")");
        int[] rowCount = new int[1];
        if (areValuesSaved
                && dialect.getTransactions().runInSavepoint(() -> rowCount[0] = deleteWhere(condition)) == null) {
            return rowCount[0];
        }
        for (String mark : dialect.getSession()
                .queryList(
                        "SELECT " + MARK_COLUMN + " FROM " + table.getRowSource() + " AS p WHERE " + condition,
                        result -> result.getString(1))) {
            String isRow =
                    "p." + MARK_COLUMN + " = " + dialect.getLocalValueSyntax().quoteLiteral(mark) + " AND " + condition;
            dialect.getTransactions().runInSavepoint(() -> {
                if (!areValuesSaved) {
                    new LocalValues(dialect).saveUnkeyedRow(table, findIdentityColumns(mark), isRow);
                }
                if (deleteWhere(isRow) == 0) {
                    throw RejectedWriteException.forIgnoredChange();
                }
                rowCount[0]++;
            });
        }
        return rowCount[0];
    }

    private int deleteWhere(String condition) throws SQLException {
        return dialect.getRowStatements()
                .executeTogether(List.of(new RowStatements.TableStatement(
                        table, "DELETE FROM " + table.getRowSource() + " AS p WHERE " + condition, List.of())));
    }

    /** Includes the foreign keys of the source that the office has not declared, except those to the key. */
    private List<LocalForeignKey> listReferences() {
        List<LocalForeignKey> keys = new ArrayList<>(
                schema.getCatalog().getForeignKeysTo(table.getLocal().name()));
        for (ForeignKey key : schema.getSchema().foreignKeys()) {
            if (key.parentTable() == table.getIndex()
                    && !Set.copyOf(key.parentColumns())
                            .containsAll(table.getTable().keyColumns())) {
                keys.add(LocalForeignKey.forSourceKey(schema.getSchema(), key, dialect::getTableName));
            }
        }
        return keys;
    }

    /** Gives the table its primary key back, if it has no such row left and is not in use. */
    public void restorePrimaryKeyIfEmpty() throws SQLException {
        SchemaStatements statements = dialect.getSchemaStatements();
        TableName name = table.getLocal().name();
        if (!dialect.getSession().hasRows("SELECT 1 FROM " + table.getRowSource() + " WHERE " + IS_MARKED)
                && statements.tryLockTable(name)) {
            dialect.getTransactions().runInSavepoint(() -> {
                statements.dropColumn(name, MARK_COLUMN);
                LocalTable local = dialect.readCatalog().getTable(name);
                if (local.managed() && local.getPrimaryKey().isEmpty()) {
                    statements.restorePrimaryKey(table.getTable(), local);
                }
            });
        }
    }
}
