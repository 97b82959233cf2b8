package dev.slicerelay.system.office;

import static dev.slicerelay.system.ShopSchema.readIds;
import static dev.slicerelay.system.ShopSchema.readNames;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.ShopSchema;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.FaultWarnings;
import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.RelayProcess;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Refused rows are parked and reported, their dependents are held, and everything else is applied. */
public class RefusedRowsTest {
    private static final int BULK_REFUSAL_COUNT = 300_000;

    @RegisterExtension
    public final ClusterFixture fixture = new ClusterFixture();

    private final LocalCluster cluster = fixture.getCluster();

    @ParameterizedTest
    @EnumSource
    void refusedInsertUpdateAndDeleteSurviveRestartsAndClearByThemselves(DatabaseKind kind) {
        OfficeProcess office = startOffice(kind);
        Database database = office.getDatabase();
        database.execute(
                "CREATE TABLE blocked (name text); INSERT INTO blocked VALUES ('Product 1'), ('Adele'), ('Ben')");
        addBlockingTrigger(database, "product", "INSERT", "NEW");
        addBlockingTrigger(database, "customer", "UPDATE", "NEW");
        addBlockingTrigger(database, "customer", "DELETE", "OLD");

        fixture.commitSql("""
                INSERT INTO branch_list VALUES (1, 1);
                UPDATE customer SET name = 'Adele' WHERE id = 1;
                INSERT INTO sale (id, customer_id) VALUES (10, 1);
                UPDATE customer SET branch_id = 2 WHERE id IN (2, 7)""");
        String[] expected = {
            "parked product 1", "held price 11", "parked customer 1", "held sale 10", "parked customer 2"
        };
        fixture.awaitExceptions(expected);
        assertThat(fixture.readJson("parked", "list").findValuesAsText("reason"))
                .anyMatch(reason -> reason.contains("name is blocked"));
        assertThat(cluster.runCommand("verify").requireSuccess()).contains("except 5 parked, held or retained rows");

        RelayProcess relay = cluster.getRelays().getFirst();
        fixture.allowWarning(FaultWarnings.LOST_RELAY);
        relay.kill();
        FileTrees.deleteTree(relay.getDataDirectory());
        fixture.commitSql("UPDATE price SET amount = 9");
        relay.start();
        office.restart();
        cluster.waitForOffices(List.of(office));
        fixture.awaitExceptions(expected);
        assertThat(readNames(office, "customer")).containsExactly("Ada", "Ben");
        assertThat(readIds(office, "price")).containsExactly(12);
        assertThat(readIds(office, "sale")).isEmpty();

        database.execute("DELETE FROM blocked");
        fixture.awaitExceptions();
        fixture.awaitExactSlices();
    }

    @ParameterizedTest
    @EnumSource
    void deferredConstraintParksOnlyItsRowUntilTheRowLeaves(DatabaseKind kind) {
        Database database = cluster.createOfficeDatabase("1", kind);
        database.execute("""
                CREATE TABLE approved (name text PRIMARY KEY);
                INSERT INTO approved VALUES ('Product 2');
                CREATE TABLE product (id integer PRIMARY KEY, kind_id integer NOT NULL,
                    name text NOT NULL REFERENCES approved DEFERRABLE INITIALLY DEFERRED)""");
        OfficeProcess office = startOffice(database);

        fixture.commitSql("INSERT INTO branch_list VALUES (1, 1)");
        fixture.awaitExceptions("parked product 1", "held price 11");
        assertThat(readIds(office, "price")).containsExactly(12);

        fixture.commitSql("DELETE FROM price WHERE id = 11");
        fixture.awaitExceptions();
        fixture.awaitExactSlices();
    }

    /** The launcher caps the office's heap, so memory that grew with the refusals would end the process. */
    @Test
    void bulkRefusalDoesNotBlockUnrelatedRows() {
        OfficeProcess office = startOffice(DatabaseKind.SQLITE);
        office.getDatabase()
                .execute("CREATE TRIGGER closed BEFORE INSERT ON customer BEGIN SELECT RAISE(ABORT, 'closed'); END");

        fixture.getSource()
                .execute(
                        ShopSchema.formatCustomerInsert(1, BULK_REFUSAL_COUNT) + "; DELETE FROM customer WHERE id = 1");
        cluster.waitForOffices(List.of(office));
        fixture.getSource().execute("UPDATE customer SET branch_id = 2 WHERE id = 7");
        cluster.waitForOffices(List.of(office));
        assertThat(readIds(office, "customer")).containsExactly(2);
        assertThat(fixture.readJson("parked", "list").size()).isEqualTo(BULK_REFUSAL_COUNT);

        office.getDatabase().execute("DROP TRIGGER closed");
        cluster.runCommand("parked", "retry").requireSuccess();
        Polling.waitUntil(
                "the refused rows are applied",
                ClusterFixture.TIMEOUT,
                () -> office.getDatabase().queryLong("SELECT count(*) FROM customer") > BULK_REFUSAL_COUNT);
        fixture.awaitExceptions();
        fixture.awaitExactSlices();
    }

    private OfficeProcess startOffice(DatabaseKind kind) {
        return startOffice(cluster.createOfficeDatabase("1", kind));
    }

    private OfficeProcess startOffice(Database database) {
        ShopSchema.install(fixture);
        OfficeProcess office =
                cluster.startOffice("1", database, List.of(cluster.startRelay().getAddress()));
        fixture.awaitExactSlices();
        return office;
    }

    /** Refuses {@code event} if the name in {@code image}, NEW or OLD, is in the local table {@code blocked}. */
    public static void addBlockingTrigger(Database database, String tableName, String event, String image) {
        String name = "block_" + event;
        String header = "CREATE TRIGGER " + name + " AFTER " + event + " ON " + tableName + " FOR EACH ROW ";
        String condition = image + ".name IN (SELECT name FROM blocked)";
        database.execute(
                database.isSqlite()
                        ? header + "WHEN " + condition + " BEGIN SELECT RAISE(ABORT, 'name is blocked'); END"
                        : "CREATE FUNCTION " + name + "() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF " + condition
                                + " THEN RAISE 'name is blocked'; END IF; RETURN NULL; END $$; " + header
                                + "EXECUTE FUNCTION " + name + "()");
    }
}
