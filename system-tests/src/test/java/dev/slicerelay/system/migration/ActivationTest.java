package dev.slicerelay.system.migration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.ShopSchema;
import dev.slicerelay.testkit.CommandResult;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.FaultWarnings;
import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.PostgresServer;
import dev.slicerelay.testkit.Queries;
import dev.slicerelay.testkit.RelayProcess;
import dev.slicerelay.testkit.TcpProxy;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Faults of relays while a definition is pending or being activated. */
public final class ActivationTest {
    private static final String RULES = Queries.loadResource(ShopSchema.class, "shop.yaml");
    private static final String NOTE_RULE = "  - {table: note, child_of: customer}\n";

    @RegisterExtension
    public final ClusterFixture fixture = new ClusterFixture();

    private final LocalCluster cluster = fixture.getCluster();
    private final Database source = fixture.getSource();
    private int writeCount;

    @BeforeEach
    void installSchema() {
        source.execute("CREATE TABLE note (id integer PRIMARY KEY, customer_id integer, product_id integer)");
        ShopSchema.install(fixture);
        fixture.commitSql(
                "ALTER TABLE note ADD FOREIGN KEY (customer_id) REFERENCES customer; INSERT INTO note VALUES (0, 1, 6)");
        fixture.allowWarning(FaultWarnings.LOST_RELAY + "|" + FaultWarnings.LOST_DATABASE);
    }

    @Test
    void officesFollowActiveRulesThroughRelayFaultsAndSecondChange() {
        TcpProxy sourceLink = cluster.startProxy(PostgresServer.getShared().getPort());
        RelayProcess first = cluster.startRelay(sourceLink.routeDatabase(source));
        RelayProcess second = cluster.startRelay();
        startOffices();
        suppressActivation(source);
        fixture.installRules(RULES + NOTE_RULE);

        assertWriteArrives();
        assertThat(fixture.readJson("status").path("pendingDefinition").path("relays"))
                .hasSize(2);
        for (CommandResult result :
                List.of(cluster.runHelperCommand("wait", "--timeout", "1s"), cluster.runHelperCommand("verify"))) {
            assertThat(result.exitStatus()).isOne();
            assertThat(result.stdout()).contains("is pending", first.getAddress() + ": prepared");
        }

        second.kill();
        FileTrees.deleteTree(second.getDataDirectory());
        assertWriteArrives();
        second.start();
        sourceLink.blackhole();
        fixture.commitSql(
                "ALTER TABLE note ADD FOREIGN KEY (product_id) REFERENCES product; ALTER TABLE customer ADD tier integer DEFAULT 1");
        assertWriteArrives();
        assertThat(cluster.getOffices()).allSatisfy(office -> {
            assertThat(SchemaChangeFixture.readColumnNames(office, "customer")).contains("tier");
            assertThat(SchemaChangeFixture.readColumnNames(office, "note")).isEmpty();
        });

        source.execute("DROP FUNCTION skip_update CASCADE");
        fixture.awaitExactSlices();
        assertWriteArrives();
        sourceLink.heal();
        second.kill();
        assertWriteArrives();
        fixture.awaitExactSlices();
        assertThat(first.readLog()).doesNotContain("Rebuilding");
    }

    @Test
    void relaysThatMissedActivationContinueFromTheirStores() {
        RelayProcess first = cluster.startRelay();
        RelayProcess second = cluster.startRelay();
        startOffices();
        Polling.waitUntil(
                "both relays are ready",
                ClusterFixture.TIMEOUT,
                () -> fixture.readJson("status")
                        .path("relays")
                        .findValuesAsText("state")
                        .equals(List.of("ready", "ready")));

        second.pause();
        fixture.installRules(RULES + NOTE_RULE);
        fixture.awaitExactSlices();
        first.stop();
        second.resume();
        assertWriteArrives();

        fixture.commitSql("ALTER TABLE note ADD FOREIGN KEY (product_id) REFERENCES product");
        fixture.awaitExactSlices();
        second.kill();
        first.start();
        assertWriteArrives();
        fixture.awaitExactSlices();
        cluster.runHelperCommand("verify").requireSuccess();
        assertThat(cluster.getRelays())
                .allSatisfy(relay -> assertThat(relay.readLog()).containsOnlyOnce("tables at horizon"));
    }

    private void startOffices() {
        fixture.startObservedOffice("1", DatabaseKind.SQLITE);
        fixture.startObservedOffice("2", DatabaseKind.POSTGRESQL);
        fixture.awaitExactSlices();
    }

    /** Keeps definitions pending, as a long preparation would. */
    public static void suppressActivation(Database source) {
        source.execute("""
                CREATE FUNCTION skip_update() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
                CREATE TRIGGER skip_activation BEFORE UPDATE ON slicerelay.installation FOR EACH ROW
                    WHEN (NEW.activated_definition IS NOT NULL) EXECUTE FUNCTION skip_update()""");
    }

    private void assertWriteArrives() {
        String name = "Name " + ++writeCount;
        fixture.commitSql(
                "UPDATE customer SET name = '" + name + "'; INSERT INTO note VALUES (" + writeCount + ", 3, 5)");
        Polling.waitUntil(
                name + " arrives",
                ClusterFixture.TIMEOUT,
                () -> cluster.getOffices().stream()
                        .allMatch(office ->
                                ShopSchema.readNames(office, "customer").contains(name)));
    }
}
