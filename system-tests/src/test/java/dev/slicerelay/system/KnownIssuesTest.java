package dev.slicerelay.system;

import static dev.slicerelay.system.ClusterFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.testkit.CommandResult;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.FaultWarnings;
import dev.slicerelay.testkit.KnownIssue;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.PostgresServer;
import dev.slicerelay.testkit.Queries;
import dev.slicerelay.testkit.RelayProcess;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The known issues in capture, access and delivery. Each test fails once its issue is fixed. */
class KnownIssuesTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final LocalCluster cluster = fixture.getCluster();
    private final Database source = fixture.getSource();
    private RelayProcess relay;

    @BeforeEach
    void startRelay() {
        fixture.allowWarning(FaultWarnings.LOST_RELAY);
        source.execute("""
                CREATE TABLE branch (id int PRIMARY KEY, city text);
                CREATE TABLE price (id int PRIMARY KEY, branch_id int, body bytea);
                CREATE TABLE staging (id int PRIMARY KEY);
                INSERT INTO branch VALUES (1, 'Leeds');
                INSERT INTO price VALUES (1, 1, '')""");
        fixture.installRules("""
                offices: branch
                rules:
                  - {table: branch, office_column: id}
                  - {table: price, office_column: branch_id}
                  - {table: staging, all_offices: true}
                """);
        relay = cluster.startRelay();
    }

    @Test
    void lockAfterTruncateStopsDeliveries() throws SQLException {
        fixture.allowWarning("Capture is blocked");
        startOffice(DatabaseKind.SQLITE, relay.getAddress());
        relay.stop();
        source.execute("TRUNCATE staging");
        try (Connection locker = source.connect()) {
            Queries.execute(locker, "BEGIN; LOCK staging");
            relay.start();
            source.execute("DELETE FROM price");

            expectStall("A lock after a rewrite");
        }
        fixture.awaitExactSlices();
    }

    @Test
    void frozenBackendStopsItsOffice() {
        // A backend that is suspended while it holds a lightweight lock blocks its whole server, so none is shared.
        try (PostgresServer server = PostgresServer.start(Map.of("fsync", "off"))) {
            Database database = server.createDatabase();
            OfficeProcess office = cluster.startOffice("1", database, List.of(relay.getAddress()));
            fixture.awaitExactSlices();
            String pid = database.queryRows("SELECT pid FROM pg_locks WHERE locktype = 'advisory'")
                    .getFirst();
            CommandResult.run(List.of("sh", "-c", "kill -STOP $0", pid)).requireSuccess();
            try {
                source.execute("DELETE FROM price");

                expectStall("A frozen process");
            } finally {
                CommandResult.run(List.of("sh", "-c", "kill -CONT $0", pid)).requireSuccess();
            }
            fixture.awaitExactSlices();
            office.stop();
        }
    }

    @Test
    void localTriggerDelaysLargeChange() {
        Database office =
                startOffice(DatabaseKind.POSTGRESQL, relay.getAddress()).getDatabase();
        office.execute("""
                CREATE FUNCTION process_price() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(0.01); RETURN NEW; END';
                CREATE TRIGGER process_price BEFORE INSERT ON price FOR EACH ROW EXECUTE FUNCTION process_price()""");
        long startNanos = System.nanoTime();
        source.execute("INSERT INTO price SELECT n, 1, '' FROM generate_series(2, 6100) n");
        Polling.waitUntil(
                "the rows", TIMEOUT.multipliedBy(3), () -> office.queryLong("SELECT count(*) FROM price") == 6100);

        KnownIssue.expectFailure(
                "Some large changes exceed 60 seconds",
                "to be less than: 1M",
                () -> assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                        .isLessThan(Duration.ofSeconds(60)));
    }

    private OfficeProcess startOffice(DatabaseKind kind, String address) {
        OfficeProcess office = cluster.startOffice("1", cluster.createOfficeDatabase("1", kind), List.of(address));
        fixture.awaitExactSlices();
        return office;
    }

    private void expectStall(String title) {
        CommandResult result = cluster.runHelperCommand("wait", "--office", "1", "--timeout", "60s");
        if (result.exitStatus() != 0) {
            assertThat(result.stdout() + result.stderr()).contains("Timed out");
        }
        KnownIssue.expectFailure(
                title,
                "expected: 0 but was: 1",
                () -> assertThat(result.exitStatus()).isZero());
    }
}
