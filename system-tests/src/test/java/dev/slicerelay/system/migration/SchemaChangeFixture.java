package dev.slicerelay.system.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.testkit.CommandResult;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.PostgresServer;
import dev.slicerelay.testkit.oracle.SliceOracle;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** A source that a role without superuser rights owns, with two live and two offline offices, one of each kind. */
final class SchemaChangeFixture implements AfterEachCallback {
    static final String RULES = """
            offices: branch
            tables:
              product: {exclude_columns: [cost]}
            rules:
              - {table: account, office_column: branch_id, where: "closed_on IS NULL"}
              - {table: price, child_of: account}
              - {table: counter, all_offices: true}
            """;

    private static final String SCHEMA = """
            CREATE TABLE branch (id int PRIMARY KEY);
            CREATE TABLE counter (id int PRIMARY KEY, write_count int);
            CREATE TABLE region (id int PRIMARY KEY, name text);
            CREATE TABLE account (id int PRIMARY KEY, remark text, name text, branch_id int, region_id int, closed_on date);
            CREATE TABLE product (id int PRIMARY KEY, code text NOT NULL UNIQUE, cost text, weight int);
            CREATE TABLE price (id int PRIMARY KEY, account_id int REFERENCES account, product_id int REFERENCES product, amount numeric(8, 2));
            INSERT INTO branch VALUES (1), (2), (3), (4);
            INSERT INTO counter VALUES (1, 0);
            INSERT INTO region SELECT n, 'region ' || n FROM generate_series(0, 29) n;
            INSERT INTO account SELECT n, 'remark ' || n, 'account ' || n, 1 + n % 4, n % 30, CASE WHEN n > 32 THEN date '2024-01-01' END
              FROM generate_series(1, 40) n;
            INSERT INTO product SELECT n, 'P' || n, 'confidential ' || n, n FROM generate_series(1, 101) n;
            INSERT INTO price SELECT n, 1 + n % 40, 1 + n % 101, n / 4.0 FROM generate_series(1, 300) n;
            """;
    private static final AtomicInteger OWNER_COUNT = new AtomicInteger();

    private final ClusterFixture base = new ClusterFixture(createOwnedDatabase());
    private final LocalCluster cluster = base.getCluster();
    private String oracleRules = RULES;

    private static Database createOwnedDatabase() {
        String name = "schema_owner_" + OWNER_COUNT.incrementAndGet();
        PostgresServer server = PostgresServer.getShared();
        server.getDatabase("postgres").execute("CREATE ROLE " + name + " LOGIN");
        server.getDatabase("postgres").execute("CREATE DATABASE " + name + " OWNER " + name);
        Database source = server.getDatabase(name, name);
        source.execute(SCHEMA);
        return source;
    }

    ClusterFixture getBase() {
        return base;
    }

    List<OfficeProcess> getOffices() {
        return cluster.getOffices();
    }

    /** Installs {@code rules}, starts the nodes and waits for the first loads. */
    void startCluster(String rules, int relayCount) {
        installRules(rules);
        startNodes(relayCount);
    }

    private void startNodes(int relayCount) {
        // A relay ends its sessions while it rebuilds.
        base.allowWarning("will retry: the relay is rebuilding its store");
        for (int index = 0; index < relayCount; index++) {
            cluster.startRelay();
        }
        cluster.createAllTokens();
        for (int id = 1; id <= 4; id++) {
            String officeId = Integer.toString(id);
            cluster.startOffice(
                    officeId,
                    id % 2 == 1 ? DatabaseKind.SQLITE : DatabaseKind.POSTGRESQL,
                    "--delivery-log",
                    getDeliveryLog(officeId).toString());
        }
        awaitExactSlices("the first load");
    }

    /** Starts with rules that have reached the table region, so that a migration's foreign key to it is followed. */
    void startClusterWithApprovedRegion(int relayCount) {
        base.getSource()
                .execute("ALTER TABLE account ADD CONSTRAINT approval FOREIGN KEY (region_id) REFERENCES region");
        installRules(RULES);
        base.getSource().execute("ALTER TABLE account DROP CONSTRAINT approval");
        startNodes(relayCount);
    }

    void installRules(String rules, String... options) {
        base.installRules(rules, options);
        oracleRules = rules;
    }

    CommandResult runWithRules(String rules, String... arguments) {
        Path file = FileTrees.writeText(cluster.getDirectory().resolve("proposed.yaml"), rules);
        return cluster.runCommand(Stream.concat(Stream.of(arguments), Stream.of("--rules", file.toString()))
                .toArray(String[]::new));
    }

    /** Applies a rename to the rules of the oracle, which resolves current names. The installed rules do not change. */
    void renameInOracle(String oldName, String newName) {
        oracleRules = oracleRules.replace(oldName, newName);
    }

    void stopOfflineOffices() {
        getOffices().subList(2, 4).forEach(OfficeProcess::kill);
    }

    void catchUpOfflineOffices() {
        getOffices().forEach(OfficeProcess::start);
        awaitExactSlices("the return of the offline offices");
        assertThat(base.readJson("parked", "list")).isEmpty();
    }

    /** Commits each script during other writes, none of which may fail, and checks the running offices after each. */
    void applyChanges(String... scripts) {
        for (String script : scripts) {
            CompletableFuture<Void> change =
                    CompletableFuture.runAsync(() -> base.getSource().execute(script));
            do {
                commitWrites();
            } while (!change.isDone());
            change.join();
            commitWrites();
            awaitExactSlices(script);
        }
    }

    void commitWrites() {
        base.getSource().execute("UPDATE counter SET write_count = write_count + 1");
        base.getSource().execute("UPDATE product SET weight = weight + 1 WHERE code = 'P50'");
    }

    void awaitExactSlices(String step) {
        List<OfficeProcess> running = getOffices().stream()
                .filter(office -> office.isAlive() || office.hasExitedUnexpectedly())
                .toList();
        assertThatCode(() -> {
                    cluster.waitForOffices(running);
                    SliceOracle oracle = new SliceOracle(base.getSource(), oracleRules);
                    running.forEach(office -> assertThat(oracle.findDifferences(office))
                            .as(office.getName())
                            .isEmpty());
                })
                .as("after %s", step)
                .doesNotThrowAnyException();
    }

    static List<String> readColumnNames(OfficeProcess office, String table) {
        return office.getDatabase()
                .queryRows(
                        office.getDatabase().isSqlite()
                                ? "SELECT name FROM pragma_table_info('" + table + "')"
                                : "SELECT column_name FROM information_schema.columns WHERE table_name = '" + table
                                        + "'");
    }

    /** Returns the row count of each non-empty delivery that {@code office} has committed. */
    List<Long> readDeliverySizes(OfficeProcess office) {
        return FileTrees.readText(getDeliveryLog(office.getOfficeId()))
                .lines()
                .map(line -> Long.valueOf(line.split(" ", -1)[2]))
                .filter(rowCount -> rowCount > 0)
                .toList();
    }

    private Path getDeliveryLog(String officeId) {
        return cluster.getDirectory().resolve(officeId + ".deliveries");
    }

    @Override
    public void afterEach(ExtensionContext context) {
        base.afterEach(context);
    }
}
