package dev.slicerelay.system.upgrade;

import static dev.slicerelay.system.upgrade.MixedFleet.Program.CURRENT;
import static dev.slicerelay.system.upgrade.MixedFleet.Program.PREVIOUS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.slicerelay.model.Release;
import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.upgrade.MixedFleet.Program;
import dev.slicerelay.testkit.CommandResult;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.RelayProcess;
import dev.slicerelay.testkit.oracle.SliceOracle;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Follows the manual's upgrade and rollback with the previous release's program, one node at a time. */
class RollingUpgradeTest {
    /** Less than the compressed size of an office's accounts. */
    private static final long SLICE_BYTES = 2_000_000;

    private static final String SCHEMA = """
            CREATE TABLE branch (id integer PRIMARY KEY);
            CREATE TYPE tier AS ENUM ('silver', 'gold');
            CREATE TABLE account (
                id integer PRIMARY KEY, branch_id integer NOT NULL REFERENCES branch, name text, body text, tier tier DEFAULT 'gold');
            CREATE TABLE unit (id integer PRIMARY KEY);
            CREATE TABLE sale (id serial PRIMARY KEY, branch_id integer REFERENCES branch, unit_id integer REFERENCES unit, amount numeric);
            INSERT INTO branch SELECT generate_series(1, 5);
            INSERT INTO unit VALUES (1), (2);
            INSERT INTO account
            SELECT n, 1 + n % 5, 'Account ' || n, (SELECT string_agg(md5(n || '.' || part), '') FROM generate_series(1, 64) part)
            FROM generate_series(0, 9999) n;
            INSERT INTO sale (branch_id, unit_id, amount) SELECT 1 + n % 5, 1 + n % 2, n FROM generate_series(1, 100) n
            """;
    private static final String RULES = """
            offices: branch
            rules:
              - {table: account, office_column: branch_id}
              - {table: sale, office_column: branch_id}
            tables: {account: {max_removal_percent: 50}, unit: {max_removal_percent: 50}}
            """;

    /** An insert, an update, and a move between offices. */
    private static final String WRITE_SALES = """
            INSERT INTO sale (branch_id, unit_id, amount) VALUES (1 + (SELECT max(id) FROM sale) % 5, 1, 2.50);
            UPDATE sale SET amount = amount + 1, branch_id = 1 + branch_id % 5 WHERE id = (SELECT max(id) - 7 FROM sale)
            """;

    @RegisterExtension
    @Order(1)
    final ClusterFixture fixture = new ClusterFixture();

    @RegisterExtension
    @Order(2)
    final MixedFleet fleet = new MixedFleet(fixture.getCluster());

    private final Database source = fixture.getSource();

    @BeforeEach
    void installPreviousRelease() {
        source.execute(SCHEMA);
        fleet.runInit(PREVIOUS, RULES).requireSuccess();
        fleet.runCommand(
                        PREVIOUS,
                        "token",
                        "create",
                        "--all",
                        "--output-dir",
                        getTokenDirectory().toString())
                .requireSuccess();
    }

    @Test
    void upgradesAndRollsBackOneRelayAtATimeUnderLoad() {
        fleet.allowWarning("[Pp]arked");
        RelayProcess first = fleet.startRelay(PREVIOUS);
        RelayProcess second = fleet.startRelay(PREVIOUS);
        List<OfficeProcess> offices = new ArrayList<>();
        for (String id : List.of("1", "2", "3", "4")) {
            offices.add(startOffice(PREVIOUS, id, id.equals("2") ? DatabaseKind.POSTGRESQL : DatabaseKind.SQLITE));
        }
        addLocalData(offices);
        List<OfficeProcess> online = offices.subList(0, 2);
        offices.get(2).kill();
        fleet.runCommand(PREVIOUS, "pause", "--office", "4").requireSuccess();
        long pausedSaleId = readLastSaleId(offices.get(3).getDatabase());
        Map<OfficeProcess, Long> initialBytes =
                offices.stream().collect(Collectors.toMap(office -> office, fleet::countReceivedBytes));

        try (ScheduledExecutorService writer = Executors.newSingleThreadScheduledExecutor()) {
            Future<?> load =
                    writer.scheduleWithFixedDelay(() -> source.execute(WRITE_SALES), 0, 50, TimeUnit.MILLISECONDS);
            upgradeAndRollBack(first, second, online);
            restartRelay(first, CURRENT, online);
            restartRelay(second, CURRENT, online);
            fleet.runInit(CURRENT, RULES).requireSuccess();
            waitForOffices(CURRENT, online);
            assertThat(load).isNotDone();
        }

        assertThat(readLastSaleId(offices.get(3).getDatabase())).isEqualTo(pausedSaleId);
        fleet.runCommand(CURRENT, "resume", "--office", "4").requireSuccess();
        offices.get(2).start();
        waitForOffices(CURRENT, offices);
        checkVersions(Release.VERSION, "0.3.0", "0.3.0", "0.3.0");
        offices.subList(1, 4).forEach(office -> fleet.restartNode(office, CURRENT));
        source.execute(WRITE_SALES);
        waitForOffices(CURRENT, offices);
        checkVersions(Release.VERSION, Release.VERSION, Release.VERSION, Release.VERSION);
        for (OfficeProcess office : offices) {
            assertThat(fleet.countReceivedBytes(office) - initialBytes.getOrDefault(office, 0L))
                    .isLessThan(SLICE_BYTES / 2);
        }
        checkLocalData(offices);
    }

    /** Ends with both relays on the previous release, and office 1 on this one. */
    private void upgradeAndRollBack(RelayProcess first, RelayProcess second, List<OfficeProcess> online) {
        restartRelay(first, CURRENT, online);
        CommandResult earlyInit = fleet.runInit(CURRENT, RULES);
        assertThat(earlyInit.exitStatus()).isEqualTo(2);
        assertThat(earlyInit.stderr()).contains(second.getAddress());
        CommandResult allOfInit = fleet.runInit(
                CURRENT, RULES.replace("sale, office_column: branch_id", "sale, all_of: [{office_column: branch_id}]"));
        assertThat(allOfInit.exitStatus()).isEqualTo(2);
        assertThat(allOfInit.stderr()).contains(second.getAddress());
        fleet.restartNode(online.getFirst(), CURRENT);
        source.execute("ALTER TABLE sale ADD channel text DEFAULT 'till'");
        waitForOffices(CURRENT, online);

        // Each relay then serves the offices of both releases alone, and each release's commands read both relays'
        // reports.
        second.stop();
        waitForOffices(PREVIOUS, online);
        restartRelay(second, PREVIOUS, online);
        first.stop();
        waitForOffices(CURRENT, online);
        fleet.runCommand(CURRENT, "ledger", "--office", "1").requireSuccess();

        restartRelay(first, PREVIOUS, online);
        second.stop();
        waitForOffices(PREVIOUS, online);
        restartRelay(second, PREVIOUS, online);
    }

    @Test
    void loadsAndLimitsAnOfficeOfThePreviousRelease() {
        fleet.runInit(CURRENT, RULES).requireSuccess();
        source.execute("INSERT INTO account SELECT n, 1, 'Account ' || n FROM generate_series(10000, 107999) n");
        fleet.startRelay(CURRENT);
        OfficeProcess office = startOffice(PREVIOUS, "1", DatabaseKind.SQLITE);
        checkExactSlice(office);

        checkRemovalPause(office, "DELETE FROM account WHERE id >= 48000", "60000 of 100000 rows from table account");
        checkRemovalPause(office, "DROP TABLE unit CASCADE", "2 of 2 rows from table unit");
    }

    @ParameterizedTest
    @EnumSource(DatabaseKind.class)
    void officeOfThePreviousReleaseGetsItsOutboxWhenItIsUpgraded(DatabaseKind kind) {
        fleet.runInit(CURRENT, RULES + "writes: [{table: sale, insert: true}]").requireSuccess();
        RelayProcess relay = fleet.startRelay(CURRENT);
        OfficeProcess office = startOffice(PREVIOUS, "1", kind);
        waitForOffices(CURRENT, List.of(office));
        relay.stop();
        fleet.restartNode(office, CURRENT);
        await().atMost(ClusterFixture.TIMEOUT)
                .ignoreExceptions()
                .until(() -> office.getDatabase().queryLong("SELECT count(*) FROM sale_merged") > 0);

        office.getDatabase().execute("""
                INSERT INTO slicerelay_outbox (operations) VALUES ('[{"insert": "sale", "values": {"amount": 777}}]')""");
        relay.start();

        await().atMost(ClusterFixture.TIMEOUT)
                .untilAsserted(() -> assertThat(office.getDatabase().queryRows("SELECT state FROM slicerelay_outbox"))
                        .containsExactly("applied"));
        assertThat(source.queryRows("SELECT branch_id FROM sale WHERE amount = 777"))
                .containsExactly("1");
    }

    @Test
    void previousReleaseRefusesWhatItCannotUse() {
        fleet.allowWarning("newer|version");
        fleet.runInit(CURRENT, RULES).requireSuccess();
        RelayProcess relay = fleet.startRelay(PREVIOUS);
        assertThat(relay.awaitExit()).isEqualTo(2);
        assertThat(relay.readLog()).containsPattern("version 7.*6");

        fleet.restartNode(relay, CURRENT);
        OfficeProcess office = startOffice(CURRENT, "1", DatabaseKind.SQLITE);
        checkExactSlice(office);
        office.stop();
        long previousSaleId = readLastSaleId(office.getDatabase());
        source.execute("INSERT INTO sale (branch_id) VALUES (1)");
        fleet.restartNode(office, PREVIOUS);

        // The previous release either continues on the file, or exits and leaves it to this one.
        await().atMost(ClusterFixture.TIMEOUT)
                .until(() -> !office.isAlive() || readLastSaleId(office.getDatabase()) > previousSaleId);
        if (!office.isAlive()) {
            assertThat(office.awaitExit()).isNotZero();
            assertThat(office.readLog()).containsPattern("newer|version");
            fleet.restartNode(office, CURRENT);
        }
        checkExactSlice(office);
    }

    private void checkRemovalPause(OfficeProcess office, String sql, String expectedReason) {
        source.execute(sql);
        await().atMost(ClusterFixture.TIMEOUT)
                .untilAsserted(() ->
                        assertThat(fleet.runCommand(CURRENT, "status").stdout()).contains(expectedReason));
        fleet.runCommand(CURRENT, "resume", "--all").requireSuccess();
        waitForOffices(CURRENT, List.of(office));
        fleet.runCommand(CURRENT, "verify").requireSuccess();
    }

    private void addLocalData(List<OfficeProcess> offices) {
        waitForOffices(PREVIOUS, offices);
        for (OfficeProcess office : offices) {
            office.getDatabase().execute("ALTER TABLE account ADD note text");
            office.getDatabase().execute("UPDATE account SET note = 'Local' WHERE id < 5");
            office.getDatabase().execute("CREATE TABLE visit (account_id integer REFERENCES account)");
            office.getDatabase().execute("INSERT INTO visit SELECT min(id) FROM account");
            office.getDatabase().execute("CREATE UNIQUE INDEX local_name ON account (name)");
        }
        source.execute("UPDATE account SET name = 'Account ' || (id - 5) WHERE id BETWEEN 5 AND 9");
        waitForOffices(PREVIOUS, offices);
    }

    private void checkLocalData(List<OfficeProcess> offices) {
        for (OfficeProcess office : offices) {
            Database database = office.getDatabase();
            assertThat(database.queryRows("SELECT state FROM _slicerelay_exception"))
                    .containsExactly("PARKED");
            assertThat(database.queryRows("SELECT note FROM account JOIN visit ON account_id = id"))
                    .containsExactly("Local");
            database.execute("DROP INDEX local_name");
        }
        fleet.runCommand(CURRENT, "parked", "retry").requireSuccess();
        for (OfficeProcess office : offices) {
            await().atMost(ClusterFixture.TIMEOUT)
                    .until(() -> office.getDatabase().queryLong("SELECT count(*) FROM _slicerelay_exception") == 0);
            checkExactSlice(office);
        }
    }

    private void checkVersions(String... officeVersions) {
        await().atMost(ClusterFixture.TIMEOUT).untilAsserted(() -> {
            JsonNode status = fixture.readJson("status");
            assertThat(status.path("relays").findValuesAsText("version")).containsOnly(Release.VERSION);
            assertThat(status.path("relays").findValuesAsText("platform")).containsOnly(Release.PLATFORM);
            assertThat(status.path("offices"))
                    .filteredOn(office -> !office.path("relay").isNull())
                    .map(office -> office.path("version").asText())
                    .containsExactlyInAnyOrder(officeVersions);
        });
    }

    private void checkExactSlice(OfficeProcess office) {
        waitForOffices(CURRENT, List.of(office));
        assertThat(new SliceOracle(source, RULES).findDifferences(office)).isEmpty();
    }

    /** Waits until the relay is ready again, as the manual requires before the next one. */
    private void restartRelay(RelayProcess relay, Program program, List<OfficeProcess> online) {
        fleet.restartNode(relay, program);
        await().atMost(ClusterFixture.TIMEOUT)
                .untilAsserted(() -> assertThat(fixture.readJson("status").path("relays"))
                        .filteredOn(status -> status.path("address").asText().equals(relay.getAddress()))
                        .map(status -> status.path("state").asText())
                        .containsExactly("ready"));
        waitForOffices(CURRENT, online);
    }

    private void waitForOffices(Program program, List<OfficeProcess> offices) {
        List<String> arguments = new ArrayList<>(List.of("wait", "--timeout", "120s"));
        offices.forEach(office -> arguments.addAll(List.of("--office", office.getOfficeId())));
        fleet.runCommand(program, arguments.toArray(String[]::new)).requireSuccess();
    }

    private OfficeProcess startOffice(Program program, String officeId, DatabaseKind kind) {
        return fleet.startOffice(program, officeId, kind, getTokenDirectory().resolve(officeId + ".token"));
    }

    private Path getTokenDirectory() {
        return fixture.getCluster().getDirectory().resolve("tokens");
    }

    private static long readLastSaleId(Database database) {
        return database.queryLong("SELECT max(id) FROM sale");
    }
}
