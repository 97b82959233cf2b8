package dev.slicerelay.system.access;

import static dev.slicerelay.system.ShopSchema.readNames;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.ShopSchema;
import dev.slicerelay.testkit.CommandResult;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.FaultWarnings;
import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.Queries;
import dev.slicerelay.testkit.RelayProcess;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** {@code pause}, {@code resume} and {@code max_removal_percent} on real processes. */
final class PauseTest {
    private static final String RULES = Queries.loadResource(ShopSchema.class, "shop.yaml");

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final LocalCluster cluster = fixture.getCluster();
    private RelayProcess relay;
    private OfficeProcess first;
    private OfficeProcess second;

    @BeforeEach
    void startCluster() {
        ShopSchema.install(fixture);
        relay = cluster.startRelay();
        first = cluster.startOffice("1", DatabaseKind.SQLITE);
        second = cluster.startOffice("2", DatabaseKind.SQLITE);
        fixture.awaitExactSlices();
    }

    @Test
    void officeThatReturnsAfterResumeNeverSeesUndoneRemoval() {
        String insert = ShopSchema.formatCustomerInsert(1, 10_000);
        fixture.commitSql(insert);
        fixture.awaitExactSlices();
        first.getDatabase().execute("CREATE TABLE deletion (id int)");
        first.getDatabase()
                .execute("CREATE TRIGGER log AFTER DELETE ON customer BEGIN INSERT INTO deletion VALUES (OLD.id); END");
        cluster.runHelperCommand("verify").requireSuccess();
        first.pause();
        fixture.commitSql("DELETE FROM customer WHERE id >= 1000");
        cluster.waitForOffices(List.of(second));
        runCommand("pause", "--office", "1");
        first.kill();
        fixture.commitSql(insert);
        runCommand("resume", "--office", "1");
        cluster.waitForOffices(List.of(second));

        first.start();

        fixture.awaitExactSlices();
        assertThat(first.getDatabase().queryLong("SELECT count(*) FROM deletion"))
                .isZero();
    }

    @Test
    void pauseHoldsOnSuspendedRelayAndThroughRestartsAndRuleChange() {
        fixture.allowWarning(FaultWarnings.LOST_RELAY + "|revoked");
        relay.pause();
        runCommand("pause", "--all");
        fixture.commitSql("UPDATE customer SET name = 'Changed'");
        relay.resume();
        fixture.installRules(
                RULES + "  - {table: product, all_offices: true}\ntables: {price: {exclude_columns: [amount]}}");
        cluster.runCommand("resume", "--office", "2").requireSuccess();
        fixture.awaitExactSlices(List.of(second));

        assertThat(readPausedOffices().findValuesAsText("office")).containsExactlyInAnyOrder("1", "3");
        for (String command : List.of("wait", "verify")) {
            CommandResult result = cluster.runHelperCommand(command, "--office", "1");
            assertThat(result.exitStatus()).isOne();
            assertThat(result.stdout()).contains("slicerelay resume");
        }
        relay.restart();
        first.restart();
        String token = FileTrees.readText(first.getTokenFile());
        runCommand("token", "rotate", "--office", "1");
        Polling.waitUntil(
                "the rotation", ClusterFixture.TIMEOUT, () -> !token.equals(FileTrees.readText(first.getTokenFile())));
        fixture.awaitExactSlices(List.of(second));
        Polling.waitUntil(
                "status shows the paused office as connected",
                ClusterFixture.TIMEOUT,
                () -> readPausedOffices().findValuesAsText("connected").contains("true"));
        assertThat(cluster.runHelperCommand("wait").stdout()).contains("Paused offices: 1");
        assertThat(readNames(first, "customer")).containsExactly("Ada", "Ben", "Gus");
        assertThat(first.getDatabase().queryLong("SELECT count(amount) FROM price"))
                .isZero();

        runCommand("resume", "--all");
        fixture.awaitExactSlices();

        assertThat(cluster.runHelperCommand("pause", "--office", "1", "99").exitStatus())
                .isEqualTo(2);
        assertThat(readPausedOffices()).isEmpty();
        runCommand("pause", "--office", "1");
        runCommand("token", "revoke", "--office", "1");
        assertThat(first.awaitExit()).isOne();
    }

    @Test
    void officeThatIsBusyThroughoutPauseGetsNoUndoneChange() {
        fixture.allowWarning(FaultWarnings.LOST_RELAY + "|the office sent nothing");
        fixture.commitSql(ShopSchema.formatCustomerInsert(1, 6000) + "; CREATE TABLE backup AS TABLE customer");
        fixture.awaitExactSlices();
        first.getDatabase().execute("CREATE TABLE deleted_customer (id integer)");
        first.getDatabase()
                .execute(
                        "CREATE TRIGGER record_delete AFTER DELETE ON customer BEGIN INSERT INTO deleted_customer VALUES (OLD.id); END");
        // The session awaits the acknowledgement of this change from before the pause until after the resume.
        first.pause();
        fixture.commitSql("UPDATE customer SET name = 'Changed' WHERE id < 1000");
        cluster.waitForOffices(List.of(second));

        runCommand("pause", "--office", "1");
        fixture.commitSql("DELETE FROM customer WHERE id >= 1000");
        cluster.waitForOffices(List.of(second));
        // A live delivery ends at its last large batch, so the correction has two small ones.
        fixture.commitSql("INSERT INTO customer SELECT * FROM backup WHERE id BETWEEN 1000 AND 3999");
        cluster.waitForOffices(List.of(second));
        fixture.commitSql("INSERT INTO customer SELECT * FROM backup WHERE id >= 4000");
        runCommand("resume", "--office", "1");
        cluster.waitForOffices(List.of(second));
        first.resume();
        fixture.awaitExactSlices();

        assertThat(first.getDatabase().queryLong("SELECT count(*) FROM deleted_customer"))
                .isZero();
    }

    @Test
    void removalAboveLimitPausesOfficeUntilResume() {
        fixture.installRules(RULES + "tables: {customer: {max_removal_percent: 50}}");
        fixture.commitSql(ShopSchema.formatCustomerInsert(1, 19_997));
        fixture.awaitExactSlices();
        // Replaced rows are no net removal, and exactly the limit is allowed.
        fixture.commitSql("UPDATE customer SET id = id + 100000 WHERE id >= 1000");
        fixture.commitSql("DELETE FROM customer WHERE id BETWEEN 101000 AND 110999");
        fixture.awaitExactSlices();

        fixture.commitSql("DELETE FROM customer WHERE id >= 1000; UPDATE customer SET name = 'Changed'");
        awaitPause("9997 of 10000 rows from table customer");
        fixture.awaitExactSlices(List.of(second));
        assertThat(readNames(first, "customer")).hasSize(10_000).doesNotContain("Changed");
        runCommand("resume", "--office", "1");
        fixture.awaitExactSlices();

        // The limit applies again, to a small delivery after a disconnection too.
        first.stop();
        fixture.commitSql("DELETE FROM customer WHERE id IN (1, 2)");
        first.start();
        awaitPause("2 of 3 rows from table customer");
        assertThat(readNames(first, "customer")).hasSize(3);
        fixture.commitSql("INSERT INTO customer VALUES (1, 1, 'Changed'), (2, 1, 'Changed')");
        runCommand("resume", "--all");
        fixture.awaitExactSlices();

        fixture.commitSql("DELETE FROM customer WHERE branch_id = 1; DELETE FROM branch WHERE id = 1");
        awaitPause("3 of 3 rows from table customer");
        runCommand("resume", "--all");
        fixture.awaitExactSlices();
    }

    private void awaitPause(String reason) {
        Polling.waitUntil(
                "a paused office",
                ClusterFixture.TIMEOUT,
                () -> !readPausedOffices().isEmpty());
        assertThat(readPausedOffices().findValuesAsText("pauseReason"))
                .singleElement()
                .asString()
                .contains(reason);
    }

    private JsonNode readPausedOffices() {
        return fixture.readJson("status", "--state", "paused").path("offices");
    }

    private void runCommand(String... arguments) {
        cluster.runHelperCommand(arguments).requireSuccess();
    }
}
