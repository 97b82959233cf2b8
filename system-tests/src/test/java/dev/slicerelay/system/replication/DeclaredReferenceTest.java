package dev.slicerelay.system.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.office.RefusedRowsTest;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.LocalCluster;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** References that only the rules declare, on a running cluster. */
class DeclaredReferenceTest {
    private static final String RULES = """
            offices: branch
            rules:
              - {table: orders, office_column: branch_id}
              - {table: note, office_column: branch_id}
              - {table: note, child_of: orders}
            references:
              - {table: note, columns: [subject_id], parent: orders, where: "subject_type = 'Order'"}
              - {table: note, columns: [subject_id], parent: product, where: "subject_type = 'Product'"}
              - {table: orders, columns: [sku], parent: product, parent_columns: [sku]}
            """;
    private static final String UNFOLLOWED_KEY = "  - {table: orders, columns: [replaces_id], follow: false}\n";

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final LocalCluster cluster = fixture.getCluster();

    @Test
    void bothOfficeDatabasesFollowDeclaredReferences() {
        fixture.getSource().execute("""
                CREATE EXTENSION citext;
                CREATE TABLE branch (id citext PRIMARY KEY);
                CREATE TABLE customer (email citext PRIMARY KEY, name text);
                CREATE TABLE product (id int PRIMARY KEY, sku text UNIQUE, name text);
                CREATE TABLE orders (id int PRIMARY KEY, branch_id citext, sku text, email citext REFERENCES customer, replaces_id int REFERENCES orders, name text);
                CREATE TABLE note (id int PRIMARY KEY, branch_id citext, subject_type text, subject_id bigint, name text);
                INSERT INTO branch VALUES ('North'), ('South');
                INSERT INTO customer VALUES ('Ada@example.com'), ('Ben@example.com');
                INSERT INTO product VALUES (1, 'a'), (2, 'b'), (3, 'c');
                INSERT INTO orders VALUES (1, 'NORTH', 'a', 'ADA@example.com', 2), (2, 'south', 'later', 'ada@example.com', 1);
                INSERT INTO note VALUES (1, NULL, 'Order', 1), (2, NULL, 'Product', 1), (3, 'South', 'Product', 2), (4, 'North', 'Order', 99)""");
        fixture.installRules(RULES + UNFOLLOWED_KEY);
        cluster.startRelay();
        List<Database> offices = List.of(
                cluster.startOffice("North", DatabaseKind.SQLITE).getDatabase(),
                cluster.startOffice("South", DatabaseKind.POSTGRESQL).getDatabase());
        fixture.awaitExactSlices();
        assertThat(offices.getFirst().queryRows("SELECT id FROM note ORDER BY id"))
                .containsExactly("1", "4");
        assertThat(cluster.runCommand("explain", "--office", "SOUTH", "--table", "product", "--key", "2")
                        .requireSuccess())
                .contains("note (3) through declared reference (subject_id)");
        assertThat(cluster.runCommand("explain", "--office", "North", "--table", "customer", "--key", "aDA@EXAMPLE.com")
                        .requireSuccess())
                .contains("customer (Ada@example.com) is referenced by orders (1)");
        assertThat(cluster.runCommand("explain", "--office", "North", "--table", "note", "--key", "2")
                        .stdout())
                .contains("when \"subject_type\" = 'Order'; its subject_id is 1 and subject_type is Product");

        fixture.commitSql("""
                UPDATE note SET subject_type = CASE id WHEN 1 THEN 'Product' ELSE 'Order' END WHERE id <= 3;
                INSERT INTO orders (id) VALUES (99);
                UPDATE product SET sku = 'later' WHERE id = 3;
                DELETE FROM product WHERE id = 1;
                UPDATE customer SET email = upper(email)""");
        fixture.awaitExactSlices();
        fixture.awaitExceptions();
        assertThat(offices.getLast().queryRows("SELECT id FROM product")).containsExactly("3");

        for (String rules : List.of(
                RULES, RULES.replace("'Order'", "'Order' AND id > 2") + UNFOLLOWED_KEY, RULES + UNFOLLOWED_KEY)) {
            fixture.installRules(rules);
            fixture.awaitExactSlices();
        }
        cluster.runCommand("verify").requireSuccess();
        assertRefusalsPropagate(offices);
        assertCitextOrphansAreHeld();
    }

    private void assertCitextOrphansAreHeld() {
        fixture.commitSql("""
                ALTER TABLE orders DROP CONSTRAINT orders_email_fkey;
                INSERT INTO orders (id, branch_id, email) VALUES (10, 'North', 'CY@example.com'), (11, 'South', 'cy@EXAMPLE.com');
                ALTER TABLE orders ADD FOREIGN KEY (email) REFERENCES customer NOT VALID""");
        fixture.awaitExceptions("held orders 10", "held orders 11");

        fixture.commitSql("INSERT INTO customer VALUES ('Cy@example.com')");
        fixture.awaitExactSlices();
        fixture.awaitExceptions();
    }

    /** Note 6 has the id of the parked product, but references an order. Orders 1 and 2 cannot leave. */
    private void assertRefusalsPropagate(List<Database> offices) {
        fixture.commitSql("UPDATE orders SET name = 'blocked', sku = 'b' WHERE id <= 2");
        fixture.awaitExactSlices();
        for (Database office : offices) {
            office.execute("CREATE TABLE blocked (name text); INSERT INTO blocked VALUES ('blocked')");
            RefusedRowsTest.addBlockingTrigger(office, "product", "INSERT", "NEW");
            RefusedRowsTest.addBlockingTrigger(office, "orders", "DELETE", "OLD");
        }
        fixture.commitSql("""
                INSERT INTO product VALUES (7, 'g', 'blocked');
                INSERT INTO note VALUES (5, 'North', 'Product', 7), (6, 'North', 'Order', 7), (7, 'South', 'Product', 7), (8, 'South', 'Order', 7);
                DELETE FROM orders WHERE id <= 2""");
        List<String> common = List.of("parked product 7", "retained product 2", "retained customer ADA@EXAMPLE.COM");
        fixture.awaitExceptions(
                Stream.of(common, common, List.of("held note 5", "held note 7", "parked orders 1", "parked orders 2"))
                        .flatMap(List::stream)
                        .toArray(String[]::new));

        offices.forEach(office -> office.execute("DELETE FROM blocked"));
        cluster.runCommand("parked", "retry").requireSuccess();
        fixture.awaitExceptions();
        fixture.awaitExactSlices();
    }
}
