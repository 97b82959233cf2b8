package dev.slicerelay.system.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.OwnedSource;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.PostgresServer;
import dev.slicerelay.testkit.RelayProcess;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Deliveries of partitions on which the relay's role has no privilege. */
class PartitionOwnerTest {
    private final OwnedSource source = OwnedSource.create(PostgresServer.getShared());
    private final Database superuser = source.getSuperuserAccess();

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture(source.getOwnerAccess());

    private final LocalCluster cluster = fixture.getCluster();

    @Test
    void deliversPartitionsThatAnotherRoleCreates() {
        fixture.commitSql("""
                DROP TABLE customer;
                CREATE TABLE customer (id integer PRIMARY KEY, branch_id integer) PARTITION BY RANGE (id);
                CREATE TABLE customer_0 PARTITION OF customer FOR VALUES FROM (0) TO (10);
                INSERT INTO customer VALUES (1, 1), (2, 2)""");
        fixture.installRules(OwnedSource.RULES);
        RelayProcess relay = cluster.startRelay();
        OfficeProcess office = cluster.startOffice("1", DatabaseKind.SQLITE);
        fixture.awaitExactSlices();

        applyMigration("""
                CREATE TABLE customer_1 PARTITION OF customer FOR VALUES FROM (10) TO (20);
                CREATE TABLE customer_rest PARTITION OF customer DEFAULT PARTITION BY HASH (id);
                CREATE TABLE customer_even PARTITION OF customer_rest FOR VALUES WITH (MODULUS 2, REMAINDER 0);
                CREATE TABLE customer_odd PARTITION OF customer_rest FOR VALUES WITH (MODULUS 2, REMAINDER 1);
                GRANT SELECT ON customer_1 TO PUBLIC;
                ALTER TABLE customer_1 ENABLE ROW LEVEL SECURITY;
                INSERT INTO customer VALUES (10, 1), (11, 1), (50, 1), (51, 1), (52, 1), (53, 1)""");
        applyMigration("""
                CREATE SCHEMA private;
                CREATE TABLE private.customer_2 (branch_id integer, id integer NOT NULL);
                INSERT INTO private.customer_2 VALUES (1, 20), (2, 21);
                ALTER TABLE customer ATTACH PARTITION private.customer_2 FOR VALUES FROM (20) TO (30)""");
        applyMigration("UPDATE customer SET id = 22 WHERE id = 10");
        applyMigration("VACUUM FULL private.customer_2");
        applyMigration("TRUNCATE private.customer_2; INSERT INTO customer VALUES (23, 1)");
        applyMigration("ALTER TABLE customer DETACH PARTITION customer_1; DROP TABLE customer_odd");
        fixture.installRules(OwnedSource.RULES.replace("branch_id", "branch_id, where: id <> 1"));
        OwnedSource.runWithRules(fixture.getSource(), "plan").requireSuccess();

        // The column needs another trigger function, which the relay cannot install.
        fixture.allowWarning("cannot replace the capture trigger");
        applyMigration("ALTER TABLE customer ADD photo bytea");
        applyMigration("SET bytea_output = escape; UPDATE customer SET photo = '\\x00ff'");
        cluster.runCommand("verify").requireSuccess();
        assertThat(source.runInit().stderr()).contains("OWNER TO " + source.name());

        office.stop();
        relay.stop();
        OwnedSource.runCommand(fixture.getSource(), "uninstall").requireSuccess();
        assertThat(superuser.queryRows("SELECT tgname FROM pg_trigger")).isEmpty();
    }

    private void applyMigration(String script) {
        superuser.execute(script);
        fixture.awaitExactSlices();
    }
}
