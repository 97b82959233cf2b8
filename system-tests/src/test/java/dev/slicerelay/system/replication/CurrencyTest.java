package dev.slicerelay.system.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.testkit.CommandResult;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.FaultWarnings;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.PostgresServer;
import java.util.List;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Money keeps its amount in a currency without fractional digits, whatever an office's own locale is. */
@Tag("optional")
class CurrencyTest {
    private static final String RULES = "{offices: branch, rules: [{table: fee, all_offices: true}]}";

    @AutoClose
    private static final PostgresServer SERVER = PostgresServer.start();

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture(createYenDatabase("central"));

    @BeforeAll
    static void addLocale() {
        Assumptions.assumeTrue(SERVER.addLocale("ja_JP"), "localedef cannot compile ja_JP");
    }

    private static Database createYenDatabase(String name) {
        Database database = SERVER.createDatabase(name);
        database.execute("ALTER DATABASE " + name + " SET lc_monetary = 'ja_JP.UTF-8'");
        return database;
    }

    @Test
    void officesHoldTheSourcesAmounts() {
        fixture.commitSql("""
        CREATE TABLE branch (id integer PRIMARY KEY);
        INSERT INTO branch VALUES (1), (2), (3);
        CREATE TABLE fee (threshold money PRIMARY KEY, amount money, steps money[]);
        INSERT INTO fee VALUES (100, 1500, '{5,NULL,-123456}'), (200, 1, NULL), (300, 1, NULL)""");
        fixture.installRules(RULES);
        LocalCluster cluster = fixture.getCluster();
        cluster.startRelay();
        Database sqlite = cluster.startOffice("1", DatabaseKind.SQLITE).getDatabase();
        Database dollars = cluster.startOffice("2", DatabaseKind.POSTGRESQL).getDatabase();
        Database yen = cluster.startOffice("3", createYenDatabase("branch"), cluster.getRelayAddresses())
                .getDatabase();
        cluster.waitForOffices(cluster.getOffices());
        fixture.commitSql(
                "UPDATE fee SET amount = -1234567 WHERE threshold = 200::money; DELETE FROM fee WHERE threshold = 300::money");
        cluster.waitForOffices(cluster.getOffices());
        fixture.commitSql("ALTER TABLE fee ADD minimum money DEFAULT 100");
        cluster.waitForOffices(cluster.getOffices());

        List<String> expected = List.of("100|1500|{5,NULL,-123456}|100", "200|-1234567|null|100");
        assertThat(sqlite.queryRows("SELECT * FROM fee ORDER BY amount DESC")).isEqualTo(expected);
        for (Database database : List.of(fixture.getSource(), dollars, yen)) {
            assertThat(
                            database.queryRows(
                                    "SELECT threshold::numeric(9), amount::numeric(9), steps::numeric(9)[], minimum::numeric(9) FROM fee ORDER BY 1"))
                    .isEqualTo(expected);
        }
        cluster.runHelperCommand("verify").requireSuccess();

        fixture.commitSql("ALTER DATABASE central SET lc_monetary = 'C'");
        awaitAmounts(sqlite, "$1.00|15", "$2.00|-12345.67");
        cluster.waitForOffices(cluster.getOffices());
        cluster.runHelperCommand("verify").requireSuccess();

        fixture.commitSql("ALTER DATABASE central RESET lc_monetary");
        fixture.getSource().execute("ALTER SYSTEM SET lc_monetary = 'ja_JP.UTF-8'");
        fixture.getSource().execute("SELECT pg_reload_conf()");
        awaitAmounts(sqlite, "100|1500", "200|-1234567");

        fixture.allowWarning(FaultWarnings.LOST_RELAY);
        cluster.getRelays().getFirst().stop();
        fixture.commitSql("ALTER ROLE CURRENT_USER IN DATABASE central SET lc_monetary = 'C'");
        cluster.getRelays().getFirst().start();
        awaitAmounts(sqlite, "$1.00|15", "$2.00|-12345.67");
        cluster.waitForOffices(cluster.getOffices());
        cluster.runHelperCommand("verify").requireSuccess();

        // Relays cannot follow a value from the connection options of init.
        String url = fixture.getSource().jdbcUrl();
        String yenUrl = url + (url.contains("?") ? "&" : "?") + "options=-c%20lc_monetary%3Dja_JP.UTF-8";
        String rulesFile = cluster.getDirectory().resolve("rules.yaml").toString();
        ClusterFixture.runInProcess(List.of("init", "--rules", rulesFile, "--source", yenUrl))
                .requireSuccess();
        awaitAmounts(sqlite, "100|1500", "200|-1234567");
        CommandResult verification = cluster.runHelperCommand("verify");
        assertThat(verification.exitStatus()).isOne();
        assertThat(verification.stdout() + verification.stderr()).contains("lc_monetary", "run init");
        fixture.installRules(RULES);
        cluster.waitForOffices(cluster.getOffices());
        assertThat(sqlite.queryRows("SELECT threshold, amount FROM fee ORDER BY 1"))
                .containsExactly("$1.00|15", "$2.00|-12345.67");
        cluster.runHelperCommand("verify").requireSuccess();
    }

    private static void awaitAmounts(Database office, String... expectedRows) {
        await().atMost(ClusterFixture.TIMEOUT)
                .untilAsserted(() -> assertThat(office.queryRows("SELECT threshold, amount FROM fee ORDER BY 1"))
                        .containsExactly(expectedRows));
    }
}
