package dev.slicerelay.writes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.model.OfficeWrite;
import dev.slicerelay.testkit.Database;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** References that only the past permits, to keys that may have passed to other rows. */
class KeyReuseTest {
    private static final String RULES = """
            offices: branch
            rules:
              - {table: customer, office_column: branch_id}
              - {table: visit, office_column: branch_id}
              - {table: sale, child_of: customer}
              - {table: invoice, child_of: customer}
              - {table: invoice, office_column: branch_id}
            writes:
              - {table: address, insert: true}
              - {table: visit, insert: true, update: [address_id]}
              - {table: sale, insert: true}
              - {table: invoice, insert: true}
            """;

    @RegisterExtension
    private final WriteFixture fixture = new WriteFixture();

    private final Database source = fixture.database;

    @BeforeEach
    void installRules() throws SQLException {
        fixture.install("""
                CREATE TABLE branch (id integer PRIMARY KEY, name text);
                CREATE TABLE customer (id integer PRIMARY KEY, branch_id integer, name text);
                CREATE TABLE address (id integer PRIMARY KEY, street text) PARTITION BY RANGE (id);
                CREATE TABLE address_default PARTITION OF address DEFAULT;
                CREATE TABLE visit (id serial PRIMARY KEY, branch_id integer, customer_id integer REFERENCES customer,
                    address_id integer REFERENCES address);
                CREATE TABLE sale (id serial PRIMARY KEY, customer_id integer REFERENCES customer, visit_id integer REFERENCES visit);
                CREATE TABLE invoice (id serial PRIMARY KEY, branch_id integer, customer_id integer REFERENCES customer);
                INSERT INTO branch VALUES (1, 'Leeds'), (2, 'York');
                INSERT INTO customer VALUES (1, 1, 'first'), (2, 1, 'second');
                INSERT INTO visit VALUES (100, 1)""", RULES);
    }

    private static String formatInsert(String table, String values) {
        return "[{'insert': '" + table + "', 'values': {" + values + "}}]";
    }

    private void insertAddress(int id) {
        assertThat(fixture.decideWrite("1", formatInsert("address", "'id': " + id)))
                .startsWith("applied");
    }

    @Test
    void ownRowEntersTheSliceOnlyInTheInsertedVersion() throws Exception {
        insertAddress(1);
        insertAddress(2);
        source.execute("DELETE FROM address WHERE id = 2; INSERT INTO address VALUES (2, 'foreign')");
        source.execute("VACUUM (FULL, FREEZE) address");

        assertThat(fixture.decideWrite("1", formatInsert("visit", "'address_id': 1")))
                .startsWith("applied");
        assertThat(fixture.decideWrite("1", "[{'update': 'visit', 'key': {'id': 100}, 'set': {'address_id': 2}}]"))
                .startsWith("rejected unproven_reference");
        OfficeWrite write = fixture.createWrite(formatInsert("visit", "'address_id': 2"));
        assertThat(fixture.decideWrites("1", write).getFirst()).startsWith("rejected unproven_reference");
        assertThat(fixture.retryWrite(write)).startsWith("applied");
        // The row is now in the slice.
        assertThat(fixture.decideWrite("1", formatInsert("visit", "'address_id': 2")))
                .startsWith("applied");
    }

    @Test
    void restoreInOneTransactionDoesNotMakeAForeignRowTheInsertedVersion() {
        insertAddress(1);
        source.execute("DELETE FROM address; INSERT INTO address VALUES (1, 'foreign')");
        source.execute(
                "DO $$ BEGIN UPDATE address SET id = id; UPDATE slicerelay.inserted_row SET row_key = row_key; END $$");

        assertThat(fixture.decideWrite("1", formatInsert("visit", "'address_id': 1")))
                .startsWith("rejected unproven_reference");
    }

    @Test
    void reusedKeyIsNotTheOfficesOwnInATableThatOnlyGoesUp() throws SQLException {
        source.execute("""
                CREATE TABLE shift (id integer PRIMARY KEY, branch_id integer REFERENCES branch, is_approved boolean);
                CREATE TABLE entry (shift_id integer REFERENCES shift)""");
        fixture.installRules(RULES + "  - {table: shift, insert: true}\n  - {table: entry, insert: true}");
        for (String values : List.of("'id': 1", "'id': 2", "'id': 3, 'branch_id': 1", "'id': 4, 'branch_id': 1")) {
            assertThat(fixture.decideWrite("1", formatInsert("shift", values))).startsWith("applied");
        }
        source.execute("""
                DELETE FROM shift WHERE id IN (2, 4);
                INSERT INTO shift VALUES (2, NULL), (4, 2);
                UPDATE shift SET is_approved = true WHERE id = 3""");

        assertThat(IntStream.rangeClosed(1, 4)
                        .mapToObj(id -> fixture.decideWrite("1", formatInsert("entry", "'shift_id': " + id))
                                .replaceFirst("( \\[|:).*", "")))
                .containsExactly("applied", "rejected unproven_reference", "applied", "rejected unproven_reference");
    }

    @Test
    void reusedKeyIsNotTheOfficesOwnIfNoRelaySeesTheDelete() throws SQLException {
        fixture.installRules(RULES + "  - {table: customer, insert: true}");
        assertThat(fixture.decideWrite("1", formatInsert("customer", "'id': 3")))
                .startsWith("applied");
        source.execute("DELETE FROM customer WHERE id = 3; INSERT INTO customer VALUES (3, 2, 'foreign')");

        assertThat(fixture.decideWrite("1", formatInsert("sale", "'customer_id': 3")))
                .startsWith("rejected unproven_reference");
    }

    @Test
    void newBranchDoesNotInheritTheOwnRowsOfItsOfficeId() throws SQLException {
        insertAddress(1);
        source.execute("DELETE FROM branch WHERE id = 1; INSERT INTO branch VALUES (1, 'Hull')");
        // Without a relay, only a new catalog state updates the identities.
        source.execute("ALTER TABLE branch ADD phone text");
        fixture.installRules(RULES);
        insertAddress(2);

        assertThat(fixture.decideWrite("1", formatInsert("visit", "'address_id': 1")))
                .startsWith("rejected forbidden_reference");
        assertThat(fixture.decideWrite("1", formatInsert("visit", "'address_id': 2")))
                .startsWith("applied");
    }
}
