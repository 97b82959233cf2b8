package dev.slicerelay.office.apply.outbox;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.ReceiptTable;
import dev.slicerelay.model.ReceiptTable.WritableTable;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.dialect.OutboxStatements;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import dev.slicerelay.protocol.SchemaCodec;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates the outbox's tables and views, and takes the views through one migration. They exist from the first schema with a {@link
 * ReceiptTable} on. The caller provides the transaction.
 */
public final class OutboxObjects {
    private static final Logger LOG = LoggerFactory.getLogger(OutboxObjects.class);
    private static final String RECEIPT_VIEW = SqlText.OWN_PREFIX + "outbox_receipt";
    private static final List<String> RECEIPT_COLUMNS = List.of("nonce", "number", "state", "reason", "result");

    private final Dialect dialect;
    private final SqlSession session;
    private final OutboxStatements statements;
    private final Schema previous;
    private final Schema next;

    /** {@code previous} is null before the first delivery. */
    public OutboxObjects(Dialect dialect, @Nullable Schema previous, Schema next) {
        this.dialect = dialect;
        session = dialect.getSession();
        statements = dialect.createOutboxStatements();
        this.previous = previous == null ? new Schema(0, List.of(), List.of()) : previous;
        this.next = next;
    }

    /** Precedes the migration, so that no view of the outbox reads a table that it alters or removes. */
    public void detachViews() throws SQLException {
        if (ReceiptTable.findTable(previous).isEmpty() || previous.equals(next)) {
            return;
        }
        List<TableName> views = statements.listViews();
        Map<Long, TableName> previousNames = assignViewNames(previous);
        Map<Long, TableName> nextNames = assignViewNames(next);
        for (Table table : previous.tables()) {
            Table nextTable = findTable(next, table.id()).orElse(null);
            TableName view = previousNames.get(table.id());
            if (view != null
                    && views.contains(view)
                    && (nextTable == null
                            || statements.resolvesViewsInDdl()
                            || !hasSameView(table, nextTable)
                            || !view.equals(nextNames.get(table.id())))) {
                statements.detachView(
                        view,
                        nextNames.getOrDefault(table.id(), view),
                        nextTable == null ? Map.of() : listRenamedColumns(table, nextTable));
            }
        }
    }

    /** Follows the migration, and creates whatever is missing or outdated. */
    public void updateObjects() throws SQLException {
        if (ReceiptTable.findTable(next).isEmpty()
                && ReceiptTable.findTable(previous).isEmpty()) {
            return;
        }
        createTables();
        List<TableName> staleViews = new ArrayList<>(statements.listViews());
        TableName receiptView = statements.getStateName(RECEIPT_VIEW);
        staleViews.remove(receiptView);
        Optional<Table> receipts = ReceiptTable.findTable(next);
        if (receipts.isPresent()) {
            statements.putView(
                    receiptView,
                    RECEIPT_COLUMNS,
                    "SELECT " + SqlText.quoteNames(RECEIPT_COLUMNS) + " FROM "
                            + dialect.getTableName(receipts.get()).toSql());
            statements.createFixedViews();
            putMergedViews(staleViews);
        }
        for (TableName view : staleViews) {
            statements.removeView(view);
        }
    }

    /** Creates the outbox of a database in which release 0.3.0, which has none, has stored {@code stored}. */
    public static void createIfMissing(Dialect dialect, @Nullable Schema stored) throws SQLException {
        if (stored != null && ReceiptTable.findTable(stored).isPresent()) {
            OutboxObjects objects = new OutboxObjects(dialect, stored, stored);
            if (!objects.statements.listViews().contains(objects.statements.getStateName(RECEIPT_VIEW))) {
                objects.updateObjects();
            }
        }
    }

    /** Creates the tables and records the names of the next schema. Returns whether that has written anything. */
    public boolean createTables() throws SQLException {
        boolean hasCreated = statements.createTables();
        long namesId = ReceiptTable.hashNames(next);
        if (session.hasRows("SELECT 1 FROM slicerelay_outbox_schema WHERE is_current AND names_id = ?", namesId)) {
            return hasCreated;
        }
        // The current names stay in any case, because an uncommitted write may use them.
        session.executeUpdate(
                "DELETE FROM slicerelay_outbox_schema WHERE names_id = ? OR NOT is_current"
                        + " AND names_id NOT IN (SELECT names_id FROM slicerelay_outbox_entry WHERE receipt_number IS NULL)",
                namesId);
        session.executeUpdate("UPDATE slicerelay_outbox_schema SET is_current = false");
        session.executeUpdate(
                "INSERT INTO slicerelay_outbox_schema VALUES (?, true, ?)", namesId, SchemaCodec.encodeSchema(next));
        return true;
    }

    /** Removes the views that it puts from {@code ownViews}. No failure of a view stops deliveries. */
    private void putMergedViews(List<TableName> ownViews) throws SQLException {
        LocalCatalog catalog = dialect.readCatalog();
        List<Map.Entry<Long, Schema>> earlierSchemas = session.queryList(
                "SELECT names_id, definition FROM slicerelay_outbox_schema WHERE NOT is_current",
                result -> Map.entry(result.getLong(1), SchemaCodec.decodeSchema(result.getBytes(2))));
        Map<Long, TableName> viewNames = assignViewNames(next);
        for (WritableTable writable : ReceiptTable.listWritableTables(next)) {
            Table table = findTable(next, writable.tableId()).orElse(null);
            TableName view = viewNames.get(writable.tableId());
            if (table == null || view == null) {
                continue;
            }
            if (!ownViews.remove(view) && dialect.getSchemaStatements().hasRelation(view)) {
                LOG.warn("Cannot create the view {}, because another object has that name", view);
                continue;
            }
            Map<Long, @Nullable Table> earlierTables = new TreeMap<>();
            earlierSchemas.forEach(earlier -> earlierTables.put(
                    earlier.getKey(), findTable(earlier.getValue(), table.id()).orElse(null)));
            String query = new MergedViewQuery(
                            statements, table, catalog.getTable(dialect.getTableName(table)), writable, earlierTables)
                    .formatQuery();
            SQLException error = dialect.getTransactions()
                    .runInSavepoint(() -> statements.putView(
                            view, table.columns().stream().map(Column::name).toList(), query));
            if (error != null) {
                LOG.warn("Cannot create the view {}: {}", view, dialect.describeError(error));
            }
        }
    }

    /** Returns the name of each view by the id of the table that it reads. No name is that of a table of {@code schema}. */
    private Map<Long, TableName> assignViewNames(Schema schema) throws SQLException {
        Map<Long, TableName> names = new HashMap<>();
        Set<String> takenNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        for (Table table : schema.tables()) {
            takenNames.add(dialect.getTableName(table).toSql());
            if (ReceiptTable.isReceiptTable(table)) {
                names.put(table.id(), statements.getStateName(RECEIPT_VIEW));
            }
        }
        for (WritableTable writable : ReceiptTable.listWritableTables(schema)) {
            Table table = findTable(schema, writable.tableId()).orElse(null);
            for (int number = 1; table != null && !names.containsKey(table.id()); number++) {
                TableName view = statements.appendSuffix(
                        dialect.getTableName(table), number == 1 ? "_merged" : "_merged_" + number);
                if (takenNames.add(view.toSql())) {
                    names.put(table.id(), view);
                }
            }
        }
        return names;
    }

    private static boolean hasSameView(Table table, Table nextTable) {
        return table.getDisplayName().equals(nextTable.getDisplayName())
                && table.keyColumns().equals(nextTable.keyColumns())
                && listViewColumns(table).equals(listViewColumns(nextTable));
    }

    private static List<Column> listViewColumns(Table table) {
        return table.columns().stream()
                .map(column -> column.withInitialValue(null))
                .toList();
    }

    private static Map<String, String> listRenamedColumns(Table table, Table nextTable) {
        Map<String, String> nextNames = new HashMap<>();
        for (Column column : table.columns()) {
            nextTable.columns().stream()
                    .filter(other -> other.id() == column.id() && !other.name().equals(column.name()))
                    .forEach(other -> nextNames.put(column.name(), other.name()));
        }
        return nextNames;
    }

    private static Optional<Table> findTable(Schema schema, long tableId) {
        return schema.tables().stream().filter(table -> table.id() == tableId).findAny();
    }
}
