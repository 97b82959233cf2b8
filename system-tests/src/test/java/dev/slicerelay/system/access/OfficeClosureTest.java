package dev.slicerelay.system.access;

import static dev.slicerelay.system.ClusterFixture.TIMEOUT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.model.Position;
import dev.slicerelay.protocol.Endpoint;
import dev.slicerelay.protocol.FrameSocket;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.OfficeReport;
import dev.slicerelay.protocol.TlsClient;
import dev.slicerelay.protocol.Token;
import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.ShopSchema;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.FaultWarnings;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.Queries;
import dev.slicerelay.testkit.RelayProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A closed office keeps no values, and its token gives no access to a later office with the same id. */
class OfficeClosureTest {
    private static final String NAME_PREFIX = "Confidential";
    private static final String OPEN_OFFICE = "INSERT INTO branch VALUES (3); INSERT INTO customer SELECT id, 3, '"
            + NAME_PREFIX + "' || id FROM generate_series(1001, 2000) id";
    private static final String CLOSE_OFFICE =
            "DELETE FROM customer WHERE branch_id = 3; DELETE FROM branch WHERE id = 3";
    private static final int TIMEOUT_MILLIS = Math.toIntExact(TIMEOUT.toMillis());

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final LocalCluster cluster = fixture.getCluster();
    private RelayProcess relay;
    private OfficeProcess office;

    @BeforeEach
    void startCluster() {
        ShopSchema.install(fixture);
        fixture.commitSql(CLOSE_OFFICE + ";" + OPEN_OFFICE);
        relay = cluster.startRelay();
        office = cluster.startOffice("3", DatabaseKind.SQLITE);
        fixture.awaitExactSlices();
        fixture.allowWarningFromNow(FaultWarnings.LOST_RELAY, office);
    }

    @Test
    void waitSucceedsOnlyAfterErasureEvenIfOfficeIsKilledBeforeIt() throws IOException, SQLException {
        fixture.allowWarningFromNow("Cannot update the office database", office);
        office.getDatabase()
                .execute("CREATE TABLE note (customer_id REFERENCES customer); INSERT INTO note VALUES (1001)");
        try (Connection reader = office.getDatabase().connect()) {
            reader.setAutoCommit(false);
            Queries.execute(reader, "SELECT count(*) FROM customer");
            fixture.commitSql(CLOSE_OFFICE);
            Polling.waitUntil("only the retained row", TIMEOUT, () -> countCustomers() == 1);
            office.kill();
            assertWaitFails();
        }

        office.start();
        cluster.waitForOffices(List.of(office));
        assertThat(readFiles()).contains(NAME_PREFIX + 1001).doesNotContain(NAME_PREFIX + 15, NAME_PREFIX + 1002);

        office.getDatabase().execute("DELETE FROM note");
        cluster.runHelperCommand("parked", "retry").requireSuccess();
        fixture.awaitExceptions();
        assertThat(readFiles()).doesNotContain(NAME_PREFIX);
    }

    @Test
    void tokenCanOnlyEmptyOfficeWhoseRowWasAbsentForOneDay() throws IOException {
        closeOfficeFor("23 hours");
        fixture.commitSql(OPEN_OFFICE);
        fixture.awaitExactSlices();

        office.stop();
        closeOfficeFor("25 hours");
        fixture.commitSql(OPEN_OFFICE);
        office.start();
        Polling.waitUntil("an empty office", TIMEOUT, () -> countCustomers() == 0);
        fixture.commitSql("INSERT INTO customer VALUES (3000, 3, '" + NAME_PREFIX + "')");
        assertSuspended();
        assertThat(cluster.runHelperCommand("token", "reinstate", "--office", "3")
                        .requireSuccess())
                .contains("Reinstated 1 token");
        fixture.awaitExactSlices();

        closeOfficeFor("25 hours");
        fixture.awaitExactSlices();
        fixture.commitSql(OPEN_OFFICE);
        assertSuspended();
        assertThat(readFiles()).doesNotContain(NAME_PREFIX);
        cluster.runHelperCommand("token", "reinstate", "--all").requireSuccess();
        fixture.awaitExactSlices();
        assertThat(cluster.runHelperCommand("status").stdout()).doesNotContain("suspended");
    }

    @Test
    void tokenOutlivesOnlyDeletionOfRowThatReturnsUnchanged() {
        String openOffice = OPEN_OFFICE.replace("VALUES (3)", "VALUES (3, 'Leeds')");
        fixture.commitSql("ALTER TABLE branch ADD city text; UPDATE branch SET city = 'Leeds' WHERE id = 3");
        fixture.awaitExactSlices();
        closeOfficeFor("1 minute");
        relay.stop();
        relay.start();
        fixture.commitSql(openOffice);
        fixture.awaitExactSlices();

        closeOfficeFor("1 minute");
        fixture.awaitExactSlices();
        fixture.commitSql(openOffice.replace("Leeds", "York"));
        assertSuspended();

        cluster.runHelperCommand("token", "reinstate", "--office", "3").requireSuccess();
        fixture.awaitExactSlices();
    }

    @Test
    void newTokenReplacesOnlySuspendedOne() throws IOException {
        closeOfficeFor("25 hours");
        fixture.awaitExactSlices();
        assertThat(fixture.readJson("token", "list").findValuesAsText("officeExists"))
                .containsExactly("true", "true", "false");
        fixture.commitSql(OPEN_OFFICE);

        cluster.createAllTokens();
        assertThat(fixture.readJson("token", "list"))
                .map(token -> token.path("office").asText() + " " + token.path("suspended") + " "
                        + token.hasNonNull("lastConnectedAt"))
                .containsExactly("1 false false", "2 false false", "3 true true", "3 false false");
        assertWaitFails();
        assertThat(countCustomers()).isZero();

        Token.readFile(cluster.getDirectory().resolve("tokens/3.token")).writeFile(office.getTokenFile());
        office.restart();
        fixture.awaitExactSlices();
    }

    @Test
    void positionFromBeforeTokenIsReconciled() throws IOException {
        office.stop();
        long[] fields = Stream.of(fixture.getSource()
                        .queryRows(
                                "SELECT epoch, number, slicerelay.to_micros(created_at) FROM slicerelay.horizon ORDER BY number")
                        .getLast()
                        .split("\\|", -1))
                .mapToLong(Long::parseLong)
                .toArray();
        Position position = new Position(fields[0], fields[1], fields[2]);
        fixture.commitSql("DELETE FROM customer WHERE id > 1500");
        Token newToken = Token.parse(
                cluster.runHelperCommand("token", "create", "--office", "3").requireSuccess());

        assertThat(readFirstStep(Token.readFile(office.getTokenFile()), position))
                .isInstanceOf(Message.Begin.class);
        assertThat(readFirstStep(newToken, position)).isInstanceOf(Message.ComparisonRequest.class);
    }

    /** Returns the message with which the relay starts to bring an office forward from {@code position}. */
    private Message readFirstStep(Token token, Position position) throws IOException {
        OfficeReport report = new OfficeReport(position, 0, 0, 0, 0, List.of(), false, "");
        try (FrameSocket socket =
                new TlsClient(token.fingerprint()).connect(Endpoint.parse(relay.getAddress()), TIMEOUT_MILLIS)) {
            socket.writeMessage(new Message.Hello("3", token.getSecretBytes(), report, 0, 0, 0));
            Message message;
            do {
                message = socket.readMessage(TIMEOUT_MILLIS);
            } while (message instanceof Message.Welcome
                    || message instanceof Message.Heartbeat
                    || message instanceof Message.Ping);
            return message;
        }
    }

    private void closeOfficeFor(String interval) {
        fixture.commitSql(CLOSE_OFFICE);
        String sql = "UPDATE slicerelay.control_entry SET value = jsonb_set(value, '{absentSinceMicros}',"
                + " to_jsonb(slicerelay.to_micros(now() - interval '" + interval + "')))"
                + " WHERE kind = 'office' AND value -> 'absentSinceMicros' <> '0' RETURNING office_id";
        Polling.waitUntil(
                "the recorded absence",
                TIMEOUT,
                () -> fixture.getSource().queryRows(sql).equals(List.of("3")));
    }

    private void assertSuspended() {
        Polling.waitUntil(
                "status names the suspension",
                TIMEOUT,
                () -> cluster.runHelperCommand("status").stdout().contains("token reinstate --office 3"));
        assertWaitFails();
        assertThat(countCustomers()).isZero();
    }

    private void assertWaitFails() {
        assertThat(cluster.runHelperCommand("wait", "--office", "3", "--timeout", "1s")
                        .exitStatus())
                .isOne();
    }

    private long countCustomers() {
        return office.getDatabase().queryLong("SELECT count(*) FROM customer");
    }

    private String readFiles() throws IOException {
        String file = office.getDatabase().getTarget();
        return Files.readString(Path.of(file), ISO_8859_1) + Files.readString(Path.of(file + "-wal"), ISO_8859_1);
    }
}
