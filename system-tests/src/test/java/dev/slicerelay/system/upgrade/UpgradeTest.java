package dev.slicerelay.system.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.OptionalPrograms;
import dev.slicerelay.system.OwnedSource;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.Launcher;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.NodeProcess;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.PostgresServer;
import dev.slicerelay.testkit.TcpProxy;
import dev.slicerelay.testkit.oracle.SliceOracle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Upgrades an installation that an earlier release, built from the repository's history, has created and used. */
class UpgradeTest {
    private static final long SLICE_BYTES = 1_000_000;
    private static final String SCHEMA = """
            CREATE TABLE branch (id integer PRIMARY KEY);
            CREATE TYPE tier AS ENUM ('silver', 'gold');
            CREATE TABLE account (
                id integer PRIMARY KEY, branch_id integer NOT NULL REFERENCES branch, name text, balance numeric, body text,
                tier tier DEFAULT 'gold');
            INSERT INTO branch VALUES (1), (2), (3);
            INSERT INTO account
            SELECT n, 1 + n % 3, 'Account ' || n, n * 1.50, (SELECT string_agg(md5(n || '.' || part), '') FROM generate_series(1, 64) part)
            FROM generate_series(0, 2999) n;
            CREATE EXTENSION citext;
            CREATE TABLE invoice (id integer PRIMARY KEY, account_id integer REFERENCES account, email citext, total money)
                PARTITION BY RANGE (id);
            CREATE TABLE first_invoice PARTITION OF invoice FOR VALUES FROM (0) TO (3);
            CREATE TABLE other_invoice PARTITION OF invoice DEFAULT;
            INSERT INTO invoice SELECT n, n, 'User' || n, n + 0.5 FROM generate_series(0, 59) n
            """;
    private static final String RULES = """
            offices: branch
            rules:
              - {table: account, office_column: branch_id}
              - {table: invoice, child_of: account}
            """;

    @ParameterizedTest
    // The reports of 0.2.0 and 0.3.0 are equal, so office 3, which is offline, is only known to be too old for 0.1.0.
    @CsvSource({"0a2237c, '1, 2, 3'", "6ec41ea4, '1, 2'", "e9e46175, ''"})
    void keepsRowsExceptionsLocalValuesTokensAndTheUnreadJournal(
            String commit, String refusedIds, @TempDir Path directory) throws IOException {
        Path current = Launcher.fromSystemProperty().script();
        Path script = Files.createSymbolicLink(directory.resolve("slicerelay"), Releases.buildRelease(commit));
        Database source = PostgresServer.getShared().createDatabase();
        source.execute(SCHEMA);
        try (LocalCluster cluster =
                LocalCluster.create(new Launcher(script).withJavaOption("-XX:TieredStopAtLevel=1"), source)) {
            List<TcpProxy> proxies = startOffices(cluster);
            List<OfficeProcess> offices = cluster.getOffices();
            for (OfficeProcess office : offices) {
                office.getDatabase().execute("ALTER TABLE account ADD note text CHECK (account.note <> '')");
                office.getDatabase().execute("UPDATE account SET note = 'Local' WHERE id < 3");
                office.getDatabase().execute("CREATE VIEW gold AS SELECT id FROM account WHERE tier = 'gold'");
                office.getDatabase().execute("CREATE UNIQUE INDEX local_name ON account (name)");
            }
            source.execute("UPDATE account SET name = 'Account ' || (id - 3), balance = 7.10 WHERE id BETWEEN 3 AND 5");
            cluster.waitForOffices(offices);
            offices.getLast().kill();
            cluster.getRelays().forEach(NodeProcess::stop);
            source.execute("UPDATE account SET branch_id = 1 + branch_id % 3 WHERE id BETWEEN 30 AND 38");
            long previousByteCount = countBytes(proxies);

            Files.delete(script);
            Files.createSymbolicLink(script, current);
            migrateSource(cluster);
            source.execute("UPDATE account SET balance = 9.50 WHERE id < 3");
            cluster.getRelays().forEach(NodeProcess::start);
            if (refusedIds.isEmpty()) {
                cluster.waitForOffices(offices.subList(0, 2));
            } else {
                awaitRefusal(cluster, refusedIds);
            }
            assertThat(cluster.findUnexpectedExits()).isEmpty();
            offices.forEach(NodeProcess::restart);
            cluster.waitForOffices(offices);

            checkOffices(cluster);
            assertThat(countBytes(proxies) - previousByteCount).isLessThan(SLICE_BYTES / 2);
        }
    }

    @Test
    @Tag("optional")
    void dryRunListsRowsLostByDumpOfFirstRelease(@TempDir Path directory) throws IOException {
        Launcher release = new Launcher(Releases.buildRelease("0a2237c"));
        OwnedSource owned = OwnedSource.create(PostgresServer.getShared());
        Database source = owned.getOwnerAccess();
        Path rulesFile = Files.writeString(directory.resolve("rules.yaml"), OwnedSource.RULES);
        Path dumpFile = directory.resolve("source.dump");
        release.runCommand(List.of("init", "--source", source.jdbcUrl(), "--rules", rulesFile.toString()))
                .requireSuccess();
        OptionalPrograms.runClientProgram(source, "pg_dump", "--format=custom", "--file=" + dumpFile)
                .requireSuccess();
        try (LocalCluster cluster = new ClusterFixture(source).getCluster()) {
            cluster.installRules(OwnedSource.RULES);
            source.execute("INSERT INTO customer VALUES (9, 1, 'lost')");
            NodeProcess relay = cluster.startRelay();
            cluster.waitForOffices(List.of(cluster.startOffice("1", DatabaseKind.SQLITE)));
            relay.stop();
            source.execute("DROP TABLE branch, customer; DROP SCHEMA slicerelay CASCADE");
            OptionalPrograms.runClientProgram(source, "pg_restore", dumpFile.toString())
                    .requireSuccess();

            assertThat(owned.runInit().stderr()).contains("slicerelay accept-history");
            relay.start();

            Awaitility.await()
                    .atMost(ClusterFixture.TIMEOUT)
                    .untilAsserted(
                            () -> assertThat(cluster.runHelperCommand("accept-history", "--dry-run", "--office", "1")
                                            .stdout())
                                    .containsIgnoringWhitespaces("customer 9 extra"));
        }
    }

    private static void awaitRefusal(LocalCluster cluster, String refusedIds) {
        List<OfficeProcess> offices = cluster.getOffices();
        Awaitility.await()
                .atMost(ClusterFixture.TIMEOUT)
                .until(() -> offices.getFirst().readLog().contains("protocol version"));
        assertThat(offices.getFirst().getDatabase().queryLong("SELECT count(*) FROM account"))
                .isEqualTo(1000);
        Awaitility.await()
                .atMost(ClusterFixture.TIMEOUT)
                .untilAsserted(() -> assertThat(cluster.runCommand("status").requireSuccess())
                        .contains(
                                "2 needs upgrade",
                                "Offices " + refusedIds + ": The office program that last connected is too old"));
    }

    private static void migrateSource(LocalCluster cluster) {
        String rules = cluster.runCommand("rules", "show").requireSuccess();
        assertThatThrownBy(() -> cluster.installRules("{offices: branch, rules: [{table: branch, all_offices: true}]}"))
                .hasMessageContaining("remove 2 tables from every office: account, invoice");
        cluster.installRules(rules);
    }

    private static List<TcpProxy> startOffices(LocalCluster cluster) {
        cluster.installRules(RULES);
        cluster.createAllTokens();
        List<TcpProxy> proxies = Stream.generate(
                        () -> cluster.startProxy(cluster.startRelay().getPort()))
                .limit(2)
                .toList();
        List<String> addresses = proxies.stream().map(TcpProxy::getAddress).toList();
        for (String id : List.of("1", "2", "3")) {
            cluster.startOffice(
                    id,
                    cluster.createOfficeDatabase(id, id.equals("2") ? DatabaseKind.POSTGRESQL : DatabaseKind.SQLITE),
                    addresses);
        }
        cluster.waitForOffices(cluster.getOffices());
        return proxies;
    }

    private static void checkOffices(LocalCluster cluster) {
        for (OfficeProcess office : cluster.getOffices()) {
            Database database = office.getDatabase();
            assertThat(database.queryRows("SELECT state FROM _slicerelay_exception"))
                    .containsExactly("PARKED");
            assertThat(database.queryRows("SELECT note FROM account WHERE balance = 9.5 AND balance < 10"))
                    .containsExactly("Local");
            assertThat(database.queryLong("SELECT count(*) FROM gold")).isEqualTo(1000);
            database.execute("DROP INDEX local_name");
        }
        assertThat(cluster.getOffices()
                        .get(1)
                        .getDatabase()
                        .queryLong("SELECT count(*) FROM account WHERE tier > 'silver'"))
                .isEqualTo(1000);
        cluster.runCommand("parked", "retry").requireSuccess();
        SliceOracle oracle = new SliceOracle(cluster.getSource(), RULES);
        for (OfficeProcess office : cluster.getOffices()) {
            Awaitility.await()
                    .atMost(ClusterFixture.TIMEOUT)
                    .until(() -> office.getDatabase().queryLong("SELECT count(*) FROM _slicerelay_exception") == 0);
            assertThat(oracle.findDifferences(office)).isEmpty();
        }
        cluster.runCommand("verify").requireSuccess();
    }

    private static long countBytes(List<TcpProxy> proxies) {
        return proxies.stream().mapToLong(TcpProxy::getDownstreamByteCount).sum();
    }
}
