package dev.slicerelay.writes;

import static dev.slicerelay.writes.WriteFixture.SHOP_RULES;
import static dev.slicerelay.writes.WriteFixture.SHOP_SCHEMA;
import static dev.slicerelay.writes.WriteFixture.SHOP_SELECTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.slicerelay.capture.horizon.Installation;
import dev.slicerelay.capture.install.Installer;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.ReceiptTable;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.rules.syntax.RulesFile;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class WriteRulesTest {
    private static final String REFUSALS = """
            {table: customer}                               | permits nothing
            {table: customer, update: true}                 | needs a list of columns
            {table: customer, inserts: true}                | the nearest valid name is "insert"
            {function: cancel_order, insert: true}          | cannot have another key
            {table: custmer, insert: true}                  | the nearest valid name is "customer"
            {table: slicerelay.receipt, insert: true}       | does not exist
            {table: customer, update: [fone]}               | has no column "fone"
            {table: customer, update: [credit]}             | it is excluded
            {table: customer, add: [phone]}                 | is no number
            {table: product, update: [name]}                | no rule selects its rows
            {table: till_event, delete: true}               | no rule selects its rows
            {table: till_event, insert: true, office_column: kind} | cannot hold an office id
            {table: branch, insert: true}                   | its rows are the offices
            {table: branch, update: [id]}                   | the office id, the identity_column or the region_column
            {table: branch, update: [code]}                 | the office id, the identity_column or the region_column
            {table: branch, update: [region]}               | the office id, the identity_column or the region_column
            {table: sales_order, delete: true}              | order_line_order_id_fkey would change table public.order_line
            {table: open_order, insert: true}               | is a view
            {function: missing}                             | does not exist
            {function: overloaded}                          | 2 functions are named
            {function: without_office}                      | must be the office id, of type integer
            {function: unnamed}                             | needs a name and a fixed type
            {function: many}                                | returns one row
            """;

    @RegisterExtension
    private final WriteFixture fixture = new WriteFixture();

    @Test
    void initRefusesWritesThatItCannotEnforce() {
        fixture.database.execute(SHOP_SCHEMA + """
                ALTER TABLE branch ADD code serial, ADD region integer;
                CREATE VIEW open_order AS TABLE sales_order;
                CREATE FUNCTION overloaded(office integer) RETURNS integer RETURN 1;
                CREATE FUNCTION overloaded(office bigint) RETURNS integer RETURN 1;
                CREATE FUNCTION without_office(day date) RETURNS integer RETURN 1;
                CREATE FUNCTION unnamed(integer, integer) RETURNS integer RETURN 1;
                CREATE FUNCTION many(office integer) RETURNS SETOF integer LANGUAGE sql AS 'SELECT 1'""");
        String selection = SHOP_SELECTION.replace(
                "offices: branch\nrules:",
                "offices: {table: branch, identity_column: code, region_column: region}\nrules:\n  - {table: branch, office_column: id}");

        REFUSALS.lines()
                .map(line -> line.split(" *\\| ", -1))
                .forEach(refusal -> assertThatExceptionOfType(ConfigurationException.class)
                        .as(refusal[0])
                        .isThrownBy(() -> new Installer(fixture.source)
                                .install(RulesFile.parse(selection + "writes: [" + refusal[0] + "]")))
                        .withMessageContainingAll("line 11", refusal[1]));
    }

    @Test
    void officesReceiveReceiptsAndTheWritableTablesOnlyOnceTheRulesHaveWrites() throws SQLException {
        fixture.install(SHOP_SCHEMA, SHOP_SELECTION);
        assertThat(ReceiptTable.findTable(readSchema())).isEmpty();

        fixture.installRules(SHOP_RULES);
        Schema schema = readSchema();
        assertThat(schema.tables()).map(Table::name).contains(ReceiptTable.NAME).doesNotContain("till_event");
        assertThat(ReceiptTable.listWritableTables(schema))
                .hasSize(4)
                .filteredOn(table -> table.officeColumnId() != null)
                .hasSize(2);

        fixture.installRules(SHOP_SELECTION);
        assertThat(ReceiptTable.findTable(readSchema())).isPresent();
        assertThat(ReceiptTable.listWritableTables(readSchema())).isEmpty();
        assertThat(new Installer(fixture.source).uninstall()).isTrue();
    }

    @Test
    void droppedObjectsEndTheirPermissionsAndNotTheCapture() throws SQLException {
        fixture.install(SHOP_SCHEMA, SHOP_RULES);

        fixture.database.execute(
                "DROP FUNCTION cancel_order; ALTER TABLE customer DROP email; ALTER TABLE till_event DROP branch_id");

        assertThat(ReceiptTable.listWritableTables(readSchema())).hasSize(4);
        assertThat(fixture.decideWrite("1", "[{'call': 'cancel_order', 'arguments': {'order_id': 1}}]"))
                .startsWith("rejected not_permitted");
        assertThat(fixture.decideWrite("1", "[{'insert': 'till_event', 'values': {}}]"))
                .startsWith("rejected not_permitted");
        assertThat(fixture.decideWrite("1", "[{'update': 'customer', 'key': {'id': 1}, 'set': {'phone': '1'}}]"))
                .startsWith("applied");
    }

    private Schema readSchema() throws SQLException {
        return Installation.readDefinition(fixture.source).getOfficeSchema();
    }
}
