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
import dev.slicerelay.testkit.TcpProxy;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The README's known issues in capture, access and delivery. Each test fails once its issue is fixed. */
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
    void idReusedInOneTransactionServesOldToken() {
        Database office = startOffice(DatabaseKind.SQLITE, relay.getAddress()).getDatabase();

        source.execute("BEGIN; DELETE FROM branch; INSERT INTO branch VALUES (1, 'York'); COMMIT");
        var _ = cluster.runHelperCommand("wait", "--timeout", "60s");

        KnownIssue.expectFailure(
                "An office id that is reused unseen",
                () -> assertThat(office.queryRows("SELECT city FROM branch")).doesNotContain("York"));
    }

    @Test
    void frozenBackendStopsItsOffice() {
        Database office =
                startOffice(DatabaseKind.POSTGRESQL, relay.getAddress()).getDatabase();
        String pid = office.queryRows("SELECT pid FROM pg_locks JOIN pg_database ON oid = database"
                        + " WHERE locktype = 'advisory' AND datname = current_database()")
                .getFirst();
        CommandResult.run(List.of("sh", "-c", "kill -STOP $0", pid)).requireSuccess();
        try {
            source.execute("DELETE FROM price");

            expectStall("A frozen process");
        } finally {
            CommandResult.run(List.of("sh", "-c", "kill -CONT $0", pid)).requireSuccess();
        }
        fixture.awaitExactSlices();
    }

    @Test
    void interruptedRowIsSentFromItsStart() {
        TcpProxy link = cluster.startProxy(relay.getPort());
        startOffice(DatabaseKind.SQLITE, link.getAddress());
        long startByteCount = link.getDownstreamByteCount();
        link.blackholeAfter(3_000_000);
        source.execute(
                "UPDATE price SET body = (SELECT string_agg(sha256(int4send(n)), '') FROM generate_series(1, 125000) n)");
        Polling.waitUntil("three quarters of the row", TIMEOUT, link::isBlackholed);
        link.dropConnections();
        link.heal();
        fixture.awaitExactSlices();

        KnownIssue.expectFailure(
                "A large row on a link that breaks",
                () -> assertThat(link.getDownstreamByteCount() - startByteCount).isLessThan(6_000_000));
    }

    @Test
    void officeNeverConnectsOverLongRoundTrip() {
        fixture.allowWarning("Cannot connect to relay");
        TcpProxy link = cluster.startProxy(relay.getPort());
        OfficeProcess office = startOffice(DatabaseKind.SQLITE, link.getAddress());
        office.stop();
        link.setDelay(Duration.ofMillis(3_500));
        source.execute("DELETE FROM price");
        office.start();

        expectStall("A round trip above 6 seconds");
    }

    @Test
    void untranslatableRowStaysParkedWithoutItsColumn() {
        PostgresServer server = PostgresServer.getShared();
        server.getDatabase("postgres").execute("CREATE DATABASE dropped_ascii TEMPLATE template0 ENCODING SQL_ASCII");
        Database encoded = server.getDatabase("dropped_ascii");
        encoded.execute("CREATE TABLE branch (id int PRIMARY KEY, memo text); INSERT INTO branch VALUES (1, E'\\x81')");
        try (LocalCluster other = new ClusterFixture(encoded).getCluster()) {
            other.installRules("{offices: branch, rules: [{table: branch, all_offices: true}]}");
            other.startRelay();
            OfficeProcess office = other.startOffice("1", DatabaseKind.SQLITE);
            other.waitForOffices(List.of(office));
            encoded.execute("ALTER TABLE branch DROP memo");
            other.waitForOffices(List.of(office));
            long rowCount = office.getDatabase().queryLong("SELECT count(*) FROM branch");

            KnownIssue.expectFailure(
                    "A row with no UTF-8 form stays parked without that column",
                    () -> assertThat(rowCount).isOne());
        }
    }

    @Test
    void paddedTextOfSqlAsciiSourceDiffersAtPostgresOffice() {
        PostgresServer server = PostgresServer.getShared();
        server.getDatabase("postgres").execute("CREATE DATABASE padded_ascii TEMPLATE template0 ENCODING SQL_ASCII");
        Database encoded = server.getDatabase("padded_ascii");
        encoded.execute(
                "CREATE TABLE branch (id int PRIMARY KEY, city char(9)); INSERT INTO branch VALUES (1, 'Köln')");
        try (LocalCluster other = new ClusterFixture(encoded).getCluster()) {
            other.installRules("{offices: branch, rules: [{table: branch, all_offices: true}]}");
            other.startRelay();
            other.waitForOffices(List.of(other.startOffice("1", DatabaseKind.POSTGRESQL)));

            String report = other.runHelperCommand("verify").stdout();

            assertThat(report).contains("Office 1: ");
            KnownIssue.expectFailure(
                    "char(n) in a SQL_ASCII source", () -> assertThat(report).contains("Office 1: exact"));
        }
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
        KnownIssue.expectFailure(title, () -> assertThat(result.exitStatus()).isZero());
    }
}
