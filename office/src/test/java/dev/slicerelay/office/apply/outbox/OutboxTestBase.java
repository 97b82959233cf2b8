package dev.slicerelay.office.apply.outbox;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.ReceiptTable;
import dev.slicerelay.model.ReceiptTable.WritableTable;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.jdbc.OfficeTestBase;
import dev.slicerelay.office.apply.jdbc.TestOffice.Engine;
import dev.slicerelay.office.apply.jdbc.TestSchemas;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** An office whose tables are all writable, with the test in the role of the source. JSON is written with single quotes. */
abstract class OutboxTestBase extends OfficeTestBase {
    static final String CUSTOMER = "customer: id bigint; name text; phone text";
    static final String STOCK = "stock: branch text key; product_id integer key; quantity integer; price numeric(10,2)";
    static final String SALE = "sale: id bigint; customer_id bigint > customer.id; note text";
    static final String LINE = "line: sale_id bigint key > sale.id; number integer key; quantity integer";

    private static final String RECEIPT = ReceiptTable.NAME
            + "#99: nonce bigint key; office_id text key; device text; number bigint; state text; reason text; result text";

    Schema schema = createSchema(CUSTOMER, STOCK, SALE, LINE);
    long sourceMicros = 1_800_000_000_000_000L;
    private long receiptNumber;

    /** A column named {@code branch} is its table's office column, and only the key of {@code line} is writable. */
    static Schema createSchema(String... tables) {
        Schema parsed = TestSchemas.parseSchema(
                Stream.concat(Stream.of(tables), Stream.of(RECEIPT)).toArray(String[]::new));
        List<Table> all = new ArrayList<>(parsed.tables());
        Table receipts = all.removeLast();
        String writable = ReceiptTable.formatWritableTables(all.stream()
                .map(table -> new WritableTable(
                        table.id(),
                        table.columns().stream()
                                .filter(column -> column.name().equals("branch"))
                                .map(Column::id)
                                .findAny()
                                .orElse(null),
                        table.name().equals("line")))
                .toList());
        List<Column> columns = receipts.columns().stream()
                .map(column ->
                        column.name().equals(ReceiptTable.STATE_COLUMN) ? column.withInitialValue(writable) : column)
                .toList();
        all.add(new Table(
                receipts.id(),
                receipts.namespace(),
                receipts.name(),
                columns,
                receipts.keyColumns(),
                List.of(),
                List.of()));
        return new Schema(parsed.catalogId(), all, parsed.foreignKeys());
    }

    void deliverChanges(String... changes) {
        deliverChanges(7, 0, List.of(changes));
    }

    void deliverChanges(long epoch, long expectedRowCount, List<String> changes) {
        office.setSchema(schema);
        Position from = office.getDatabase().getReport().position();
        Position to = new Position(epoch, from.horizon() + 1, ++sourceMicros);
        office.getDatabase().applyDelivery(schema, from, () -> to, office.encodeChanges(changes), expectedRowCount);
    }

    Connection openConnection() throws SQLException {
        return DriverManager.getConnection((engine == Engine.SQLITE ? "jdbc:sqlite:" : "") + office.getTarget());
    }

    void insertWrite(String writeId, String operations) throws SQLException {
        office.executeSql(formatInsert(writeId, operations));
    }

    static String formatInsert(String writeId, String operations) {
        return "INSERT INTO slicerelay_outbox (write_id, operations) VALUES ('" + writeId + "', '"
                + operations.replace('\'', '"') + "')";
    }

    long readNonce(String writeId) throws SQLException {
        return Long.parseLong(
                office.queryRows("SELECT nonce FROM slicerelay_outbox_entry WHERE write_id = '" + writeId + "'")
                        .getFirst());
    }

    String formatReceipt(String writeId, String state, String reason, String result) throws SQLException {
        return "+" + formatReceiptKey(writeId) + "||" + ++receiptNumber + "|" + state + "|" + reason + "|"
                + result.replace('\'', '"');
    }

    String formatReceiptKey(String writeId) throws SQLException {
        return ReceiptTable.NAME + "|" + readNonce(writeId) + "|A";
    }

    List<String> listStates() throws SQLException {
        return office.queryRows("SELECT write_id, state, reason, result FROM slicerelay_outbox ORDER BY sequence");
    }
}
