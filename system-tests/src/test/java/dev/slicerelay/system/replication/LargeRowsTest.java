package dev.slicerelay.system.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.Launcher;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.RelayProcess;
import dev.slicerelay.testkit.TcpProxy;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An office's memory depends on its largest row, and not on the number of large rows. */
class LargeRowsTest {
    /** The small rows come first, so a batch size that adapts to the rows already read would be too large. */
    private static final String SCHEMA = """
            CREATE TABLE branch (id integer PRIMARY KEY);
            INSERT INTO branch VALUES (1);
            CREATE TABLE scan (id integer PRIMARY KEY, revision integer, body bytea);
            INSERT INTO scan SELECT n, 0, convert_to(repeat('x', CASE WHEN n > 400 THEN 1 << 20 ELSE 1 END), 'UTF8')
            FROM generate_series(1, 460) n
            """;

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @ParameterizedTest
    @EnumSource
    void loadsParksRetriesAndRepairsMoreBytesThanItsHeap(DatabaseKind kind) {
        fixture.allowWarning("differ");
        fixture.commitSql(SCHEMA);
        fixture.installRules("{offices: branch, rules: [{table: scan, all_offices: true}]}");
        List<String> relays = List.of(fixture.getCluster().startRelay().getAddress());
        try (LocalCluster offices =
                LocalCluster.create(Launcher.fromSystemProperty().withJavaOption("-Xmx56m"), fixture.getSource())) {
            Database database = offices.createOfficeDatabase("1", kind);
            OfficeProcess office = offices.startOffice("1", database, relays);
            offices.waitForOffices(List.of(office));

            database.execute("ALTER TABLE scan ADD CONSTRAINT unrevised CHECK (revision = 0)");
            fixture.commitSql("UPDATE scan SET revision = 1");
            offices.waitForOffices(List.of(office));
            assertThat(database.queryLong("SELECT count(*) FROM _slicerelay_exception"))
                    .isEqualTo(460);

            office.stop();
            database.execute("ALTER TABLE scan DROP CONSTRAINT unrevised");
            office.start();
            awaitRevision(database);

            database.execute("UPDATE scan SET revision = 5");
            fixture.getCluster().runCommand("verify", "--repair").requireSuccess();
            awaitRevision(database);
            assertThat(offices.findUnexpectedExits()).isEmpty();
        }
    }

    @ParameterizedTest
    @EnumSource
    void sendsUnchangedLargeValueOnlyToOfficeThatHasLostIt(DatabaseKind kind) {
        fixture.commitSql("""
                CREATE TABLE branch (id integer PRIMARY KEY);
                INSERT INTO branch VALUES (1);
                CREATE TABLE scan (id integer PRIMARY KEY, body bytea, revision integer, notes jsonb, fee numeric);
                INSERT INTO scan SELECT 1, string_agg(sha256(int4send(n)), ''), 0, jsonb_agg(md5(n::text)), 1.50
                FROM generate_series(1, 16384) n;
                INSERT INTO scan VALUES (0, 'small', 0, NULL, 2)
                """);
        fixture.installRules("{offices: branch, rules: [{table: scan, all_offices: true}]}");
        LocalCluster cluster = fixture.getCluster();
        TcpProxy proxy = cluster.startProxy(cluster.startRelay().getPort());
        Database database = cluster.createOfficeDatabase("1", kind);
        OfficeProcess office = cluster.startOffice("1", database, List.of(proxy.getAddress()));
        fixture.awaitExactSlices();
        assertThat(updateRevision(office, proxy, 1)).isLessThan(20_000);
        fixture.awaitExactSlices();

        database.execute("ALTER TABLE scan ADD CONSTRAINT approved CHECK (revision <> 2)");
        fixture.commitSql("UPDATE scan SET revision = 2, body = body || 'parked'::bytea WHERE id = 1");
        cluster.waitForOffices(List.of(office));
        assertThat(database.queryLong("SELECT count(*) FROM _slicerelay_exception"))
                .isOne();
        assertThat(updateRevision(office, proxy, 3)).isLessThan(20_000);
        fixture.awaitExactSlices();

        fixture.allowWarning("differ|changed or deleted locally");
        // The edit follows the update, so that no audit repairs it first.
        proxy.blackhole();
        fixture.commitSql("UPDATE scan SET revision = 4");
        database.execute("UPDATE scan SET body = substr(body, 2) WHERE id = 1");
        proxy.heal();
        Polling.waitUntil(
                "the repair",
                ClusterFixture.TIMEOUT,
                () -> fixture.getOracle().findDifferences(office).isEmpty());
    }

    @Test
    void slowOfficesWithLargeRowsDelayNoOtherOffice() {
        String insert = "INSERT INTO scan SELECT id, id, (SELECT string_agg(sha256(int4send(n + id)), '')"
                + " FROM generate_series(1, CASE id WHEN 1 THEN 10000 ELSE 320000 END) n) FROM branch WHERE ";
        fixture.commitSql("""
                CREATE TABLE branch (id integer PRIMARY KEY);
                INSERT INTO branch VALUES (1), (2), (3);
                CREATE TABLE scan (id integer PRIMARY KEY, branch_id integer REFERENCES branch, body bytea)
                """);
        fixture.installRules("{offices: branch, rules: [{table: scan, office_column: branch_id}]}");
        LocalCluster cluster = fixture.getCluster();
        try (LocalCluster relays =
                LocalCluster.create(Launcher.fromSystemProperty().withJavaOption("-Xmx256m"), fixture.getSource())) {
            RelayProcess relay = relays.startRelay();
            TcpProxy slowLink = cluster.startProxy(relay.getPort());
            OfficeProcess fastOffice = cluster.startOffice(
                    "1", cluster.createOfficeDatabase("1", DatabaseKind.SQLITE), List.of(relay.getAddress()));
            for (String id : List.of("2", "3")) {
                cluster.startOffice(
                        id, cluster.createOfficeDatabase(id, DatabaseKind.SQLITE), List.of(slowLink.getAddress()));
            }
            fixture.awaitExactSlices();
            slowLink.setBandwidth(20_000);
            long startByteCount = slowLink.getDownstreamByteCount();

            fixture.commitSql(insert + "id > 1");
            Polling.waitUntil(
                    "the slow transfers",
                    ClusterFixture.TIMEOUT,
                    () -> slowLink.getDownstreamByteCount() > startByteCount + 100_000);
            fixture.commitSql(insert + "id = 1");

            cluster.waitForOffices(List.of(fastOffice));
            slowLink.heal();
            fixture.awaitExactSlices();
            cluster.getOffices().forEach(OfficeProcess::stop);
        }
    }

    /** Returns the bytes that the office has received meanwhile. */
    private long updateRevision(OfficeProcess office, TcpProxy proxy, int revision) {
        long startByteCount = proxy.getDownstreamByteCount();
        fixture.commitSql("UPDATE scan SET revision = " + revision);
        fixture.getCluster().waitForOffices(List.of(office));
        return proxy.getDownstreamByteCount() - startByteCount;
    }

    private static void awaitRevision(Database database) {
        Polling.waitUntil(
                "every row has revision 1",
                ClusterFixture.TIMEOUT,
                () -> database.queryLong("SELECT count(*) FROM scan WHERE revision = 1") == 460);
    }
}
