package dev.slicerelay.system.writes;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.RelayProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A customer is in a slice either because it is selected, or because one of the office's deliveries references it. */
class WriteCommandsTest {
    private static final String SELECTION = """
            offices: branch
            rules:
              - {table: customer, office_column: branch_id}
              - {table: delivery, office_column: branch_id}
              - {table: sale, child_of: customer}
            """;
    private static final String RULES =
            SELECTION + "writes: [{table: sale, insert: true}, {table: delivery, insert: true}]";

    @RegisterExtension
    private final ClusterFixture fixture = new ClusterFixture();

    private final LocalCluster cluster = fixture.getCluster();
    private final Database source = fixture.getSource();

    @BeforeEach
    void createTables() {
        source.execute("""
                CREATE TABLE branch (id int PRIMARY KEY);
                CREATE TABLE customer (id int PRIMARY KEY, branch_id int REFERENCES branch, phone text);
                CREATE TABLE delivery (id serial PRIMARY KEY, branch_id int REFERENCES branch, customer_id int REFERENCES customer);
                CREATE TABLE sale (id serial PRIMARY KEY, customer_id int REFERENCES customer, amount int CONSTRAINT positive CHECK (amount > 0));
                INSERT INTO branch VALUES (1), (2);
                INSERT INTO customer VALUES (1, 1), (2, 1), (3, 2), (4, 2), (5, 1), (6, 1);
                INSERT INTO delivery (branch_id, customer_id) VALUES (1, 2), (1, 3)""");
    }

    @Test
    void restartedRelayProvesSlicesAndSelectionsFromItsLogs() {
        fixture.installRules(RULES);
        RelayProcess relay = cluster.startRelay();
        OfficeProcess office = cluster.startOffice("1", DatabaseKind.SQLITE);
        fixture.awaitExactSlices();
        office.stop();
        Database till = office.getDatabase();
        insertWrite(till, "delivery", "delivery", 1);
        insertWrite(till, "sale", "sale", 5);
        insertWrite(till, "foreign", "delivery", 4);
        insertWrite(till, "reused-key", "delivery", 6);
        source.execute("UPDATE customer SET branch_id = 2 WHERE id IN (1, 5); DELETE FROM customer WHERE id = 6");
        OfficeProcess gainer = cluster.startOffice("2", DatabaseKind.SQLITE);
        fixture.awaitExactSlices();
        source.execute("INSERT INTO customer VALUES (6, 2)");
        fixture.awaitExactSlices();
        gainer.stop();
        relay.stop();
        relay.start();
        office.start();

        assertThat(awaitOutcomes(till))
                .containsExactly(
                        "delivery applied",
                        "sale applied",
                        "foreign forbidden_reference",
                        "reused-key unproven_reference");
        cluster.runHelperCommand("writes", "retry", "reused-key").requireSuccess();
        assertThat(source.queryLong("SELECT count(*) FROM delivery WHERE customer_id = 6"))
                .isOne();
        assertThat(source.queryRows("SELECT customer_id FROM sale")).containsExactly("5");
    }

    @Test
    void provesEarlierReferencesAndLetsAnOperatorDecideTheRest() throws IOException {
        fixture.installRules(SELECTION);
        cluster.createAllTokens();
        cluster.startRelay();
        OfficeProcess office = cluster.startOffice("1", DatabaseKind.SQLITE);
        fixture.awaitExactSlices();
        fixture.installRules(RULES);
        fixture.awaitExactSlices();
        Database till = office.getDatabase();
        // Its rejection shows that the relay follows the selections of the new rules.
        insertWrite(till, "referenced", "sale", 3);
        awaitOutcomes(till);
        source.execute("UPDATE customer SET phone = 'before' WHERE id = 5");
        fixture.awaitExactSlices();
        office.stop();

        insertWrite(till, "left", "sale", 1);
        insertWrite(till, "stays-referenced", "sale", 2);
        insertWrite(till, "still-referenced", "sale", 3);
        insertWrite(till, "held-later", "delivery", 4);
        insertWrite(till, "was-in-slice", "delivery", 1);
        till.execute("INSERT INTO slicerelay_outbox (write_id, operations) VALUES ('negative', "
                + "'[{\"insert\": \"sale\", \"values\": {\"customer_id\": 5, \"amount\": -1}}]')");
        source.execute("UPDATE customer SET phone = 'after'");
        source.execute("UPDATE customer SET branch_id = 3 - branch_id WHERE id IN (1, 2, 4)");
        source.execute("UPDATE customer SET branch_id = 2 WHERE id = 4");
        office.start();

        assertThat(awaitOutcomes(till).subList(1, 7))
                .containsExactly(
                        "left applied",
                        "stays-referenced applied",
                        "still-referenced forbidden_reference",
                        "held-later forbidden_reference",
                        "was-in-slice applied",
                        "negative source_error");
        fixture.awaitExactSlices();
        assertReportsHaveOnlyTheSourcesTables();
        manageRejectedWrites(till);
    }

    private void manageRejectedWrites(Database till) {
        JsonNode status = fixture.readJson("status", "--office", "1");
        assertThat(status.at("/offices/0/rejectedWrites").asLong()).isEqualTo(4);
        assertThat(status.path("warnings"))
                .map(warning -> warning.path("kind").asText())
                .containsExactly("writes_rejected");
        assertThat(fixture.readJson("writes", "list", "--office", "1")
                        .get(3)
                        .path("serverMessage")
                        .asText())
                .contains("Failing row");
        assertThat(cluster.runHelperCommand("writes", "list", "--office", "2").stdout())
                .contains("No write is rejected");

        assertThat(cluster.runHelperCommand("writes", "discard").exitStatus()).isEqualTo(2);
        assertThat(cluster.runHelperCommand("writes", "retry", "unknown").exitStatus())
                .isEqualTo(2);
        assertThat(cluster.runHelperCommand("writes", "retry", "negative", "held-later")
                        .exitStatus())
                .isEqualTo(1);
        source.execute("ALTER TABLE sale DROP CONSTRAINT positive");
        assertThat(fixture.readJson("writes", "retry", "negative")
                        .path("applied")
                        .asInt())
                .isEqualTo(1);
        assertThat(fixture.readJson("writes", "discard", "--all")
                        .path("discarded")
                        .asInt())
                .isEqualTo(3);
        fixture.awaitExactSlices();
        assertThat(awaitOutcomes(till))
                .containsExactly(
                        "left applied", "stays-referenced applied", "was-in-slice applied", "negative applied");
    }

    private void assertReportsHaveOnlyTheSourcesTables() throws IOException {
        Path rules = Files.writeString(cluster.getDirectory().resolve("planned.yaml"), RULES);
        for (List<String> command : List.of(
                List.of("plan", "--rules", rules.toString()),
                List.of("init", "--rules", rules.toString()),
                List.of("ledger", "--office", "1"),
                List.of("verify"))) {
            assertThat(cluster.runHelperCommand(command.toArray(String[]::new)).requireSuccess())
                    .as(command.getFirst())
                    .doesNotContain("receipt");
        }
    }

    private static void insertWrite(Database till, String writeId, String table, int customerId) {
        till.execute("INSERT INTO slicerelay_outbox (write_id, operations) VALUES ('" + writeId + "', '[{\"insert\": \""
                + table + "\", \"values\": {\"customer_id\": " + customerId + "}}]')");
    }

    /** Returns each write's id, with its state or the cause of its rejection. */
    private static List<String> awaitOutcomes(Database till) {
        Polling.waitUntil(
                "the office has no pending write",
                ClusterFixture.TIMEOUT,
                () -> till.queryLong("SELECT count(*) FROM slicerelay_outbox WHERE state = 'pending'") == 0);
        return till
                .queryRows("SELECT write_id || ' ' || coalesce(reason, state) FROM slicerelay_outbox ORDER BY sequence")
                .stream()
                .map(outcome -> outcome.replaceFirst(":.*", ""))
                .toList();
    }
}
