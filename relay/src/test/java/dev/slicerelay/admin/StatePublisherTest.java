package dev.slicerelay.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.slicerelay.capture.horizon.Horizons;
import dev.slicerelay.delivery.Grant;
import dev.slicerelay.delivery.Link;
import dev.slicerelay.delivery.SessionAcceptor;
import dev.slicerelay.delivery.SessionStatus;
import dev.slicerelay.model.ExceptionEntry;
import dev.slicerelay.model.Position;
import dev.slicerelay.protocol.Endpoint;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.OfficeReport;
import dev.slicerelay.protocol.Peer;
import dev.slicerelay.security.Authenticator;
import dev.slicerelay.security.RelayControl;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.Sql;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.PostgresServer;
import dev.slicerelay.transport.RelayServer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class StatePublisherTest {
    @TempDir
    private static Path credentialDirectory;

    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final Database database = PostgresServer.getShared().createDatabase();
    private final FakeRelay relay = new FakeRelay();

    @AutoClose
    private final Source source;

    @AutoClose
    private final StatePublisher publisher;

    StatePublisherTest() throws SQLException {
        source = FakeRelay.installSource(database);
        relay.setSession(Position.NONE, 1, "");
        publisher = startPublisher("first", relay);
        waitForOffice(OfficeStatus::connected);
    }

    @Test
    void staleRelayDoesNotReplaceANewerSession() throws SQLException {
        FakeRelay newerRelay = new FakeRelay();
        newerRelay.setSession(Position.NONE, 2, "");
        try (StatePublisher newer = startPublisher("second", newerRelay)) {
            storePage(newer, true, true, "new");
            waitForOffice(office -> office.rowCount() == 2);

            relay.setSession(Position.NONE, 3, "stale");
            storePage(publisher, true, true, "stale");
            await().atMost(TIMEOUT)
                    .until(() -> database.queryLong(
                                    "SELECT count(*) FROM slicerelay.office_state WHERE report LIKE '%stale%'")
                            == 1);

            assertThat(readOffice().rowCount()).isEqualTo(2);
            assertThat(readReasons()).containsExactly("new");
        }
        publisher.close();
        assertThat(readOffice())
                .extracting(OfficeStatus::state, OfficeStatus::rowCount)
                .containsExactly(OfficeStatus.State.DISCONNECTED, 2L);
        assertThat(readReasons()).containsExactly("new");
    }

    @Test
    void sessionThatOutlastsADuplicateHasTheLatestPosition() throws SQLException {
        FakeRelay duplicateRelay = new FakeRelay();
        duplicateRelay.setSession(Horizons.appendHorizon(source), 2, "");
        try (var _ = startPublisher("second", duplicateRelay)) {
            waitForOffice(office -> office.rowCount() == 2);
            duplicateRelay.removeSession();
            waitForOffice(office -> office.rowCount() == 1);
        }
        Position latest = Horizons.appendHorizon(source);
        relay.setSession(latest, 3, "");
        waitForOffice(office -> office.rowCount() == 3);

        relay.removeSession();
        waitForOffice(office -> !office.connected());

        assertThat(readOffice())
                .extracting(OfficeStatus::position, OfficeStatus::rowCount)
                .containsExactly(latest, 3L);
    }

    @Test
    void idleRelayPollsWithoutWriting() {
        String query =
                "SELECT xmin::text FROM slicerelay.office_state UNION ALL SELECT xmin::text FROM slicerelay.relay_state";
        List<String> versions = database.queryRows(query);
        Polling.sleep(Duration.ofSeconds(3));
        assertThat(database.queryRows(query)).hasSize(2).isEqualTo(versions);
    }

    @Test
    void relayStaysUpWhenItsRowPredatesItsConnection() throws SQLException {
        // This is how the row looks once the source's clock has stepped back.
        database.execute("UPDATE slicerelay.relay_state SET updated_at = updated_at - interval '10 minutes'");

        assertThat(FleetStatus.read(source).relays())
                .extracting(RelayStatus::state)
                .containsExactly(RelayStatus.State.READY);
        assertThat(readOffice().connected()).isTrue();
    }

    @Test
    void laterSessionWinsAfterTheClockHasSteppedBack() throws SQLException {
        publisher.close();
        waitForOffice(office -> !office.connected());
        database.execute("UPDATE slicerelay.office_state SET connected_at = connected_at + interval '10 minutes'");
        FakeRelay laterRelay = new FakeRelay();
        laterRelay.setSession(Position.NONE, 2, "");
        try (var _ = startPublisher("second", laterRelay)) {
            waitForOffice(OfficeStatus::connected);
            laterRelay.removeSession();
            waitForOffice(office -> !office.connected());

            assertThat(readOffice().rowCount()).isEqualTo(2);
        }
    }

    @Test
    void onlyACompleteListReplacesThePreviousOne() throws SQLException {
        storePage(publisher, true, true, "old");
        storePage(publisher, true, false, "abandoned");
        storePage(publisher, true, false, "with \0 and é");
        assertThat(readReasons()).containsExactly("old");

        database.execute("SELECT pg_terminate_backend(backend_pid) FROM slicerelay.relay_state");
        storePage(publisher, false, true, "last");

        assertThat(readReasons()).containsExactly("with \0 and é", "last");
        assertThat(database.queryLong("SELECT count(*) FROM slicerelay.exception_page"))
                .isEqualTo(2);
        waitForOffice(OfficeStatus::connected);
    }

    @Test
    void keepsLargePageOutOfToast() throws SQLException {
        List<String> reasons =
                Stream.generate(() -> UUID.randomUUID().toString()).limit(1000).toList();

        storePage(publisher, true, false, reasons.toArray(String[]::new));
        storePage(publisher, false, true, reasons.toArray(String[]::new));

        assertThat(readReasons())
                .isEqualTo(Stream.concat(reasons.stream(), reasons.stream()).toList());
        assertThat(database.queryLong(
                        "SELECT pg_relation_size(reltoastrelid) FROM pg_class WHERE relname = 'exception_page'"))
                .isZero();
    }

    @Test
    void waitIgnoresAHigherHorizonOfAnotherHistory() throws Exception {
        relay.setSession(new Position(Horizons.appendHorizon(source).epoch() + 1, 1_000, 1), 2, "");
        waitForOffice(office -> office.rowCount() == 2);

        assertThat(OfficeWaiter.waitForOffices(source, List.of(), Duration.ofMillis(500), _ -> {})
                        .pending())
                .containsExactly("1");
    }

    @Test
    void waitEndsAlthoughTheOfficesAreNeverCurrentTogether() throws Exception {
        Position later = new Position(Horizons.appendHorizon(source).epoch(), 1_000, 1);
        relay.setSessions(createSession("1", later, true), createSession("2", later, false));
        for (String officeId : List.of("1", "2")) {
            assertThat(publisher.storeExceptions(officeId, new Message.ExceptionPage(true, true, List.of())))
                    .succeedsWithin(TIMEOUT);
        }
        await().atMost(TIMEOUT).until(() -> FleetStatus.read(source).offices().size() == 2);

        OfficeWaiter.Outcome outcome = OfficeWaiter.waitForOffices(source, List.of(), TIMEOUT, progress -> {
            if (progress.applied().equals(List.of("1"))) {
                relay.setSessions(createSession("1", later, false), createSession("2", later, true));
            }
        });

        assertThat(outcome.applied()).containsExactlyInAnyOrder("1", "2");
    }

    private static SessionStatus createSession(String officeId, Position position, boolean isLive) {
        OfficeReport report = new OfficeReport(position, 1, 0, 0, 0, List.of(), false, "", List.of());
        SessionStatus.Phase phase = isLive ? SessionStatus.Phase.LIVE : SessionStatus.Phase.CATCHING_UP;
        return new SessionStatus(
                officeId, "", 1, Peer.LOCAL, phase, report, isLive ? position : Position.NONE, 0, 0, 0, 0, 0);
    }

    @Test
    void waitIncludesASlowExceptionList() throws Exception {
        reportParkedRows(2);
        long listNanos = System.nanoTime() + Duration.ofSeconds(12).toNanos();

        OfficeWaiter.Outcome outcome = OfficeWaiter.waitForOffices(source, List.of(), TIMEOUT, _ -> {
            if (System.nanoTime() - listNanos > 0) {
                storePage(publisher, true, true, "first", "second");
            }
        });

        assertThat(outcome.complete()).isTrue();
        assertThat(readReasons()).containsExactly("first", "second");
    }

    @Test
    void waitIncludesAnAnnouncedListOfTheSameLength() throws Exception {
        storePage(publisher, true, true, "old");
        storePage(publisher, true, false);
        reportParkedRows(1);

        OfficeWaiter.Outcome outcome =
                OfficeWaiter.waitForOffices(source, List.of(), TIMEOUT, _ -> storePage(publisher, true, true, "new"));

        assertThat(outcome.complete()).isTrue();
        assertThat(readReasons()).containsExactly("new");
    }

    @Test
    void waitEndsWhileExceptionsKeepChanging() throws Exception {
        reportParkedRows(2);
        long startNanos = System.nanoTime();

        OfficeWaiter.Outcome outcome =
                OfficeWaiter.waitForOffices(source, List.of(), TIMEOUT, _ -> storePage(publisher, true, true, "first"));

        assertThat(outcome.complete()).isTrue();
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(TIMEOUT);
    }

    @Test
    void waitIncludesAnOfficeWhoseRelayIsRebuilding() throws Exception {
        relay.setReady(false);
        relay.removeSession();
        waitForOffice(office -> !office.connected());

        assertThat(OfficeWaiter.waitForOffices(source, List.of(), Duration.ofMillis(500), _ -> {})
                        .pending())
                .containsExactly("1");
    }

    @Test
    void waitIncludesAnOfficeWhoseRelayHasJustEndedLongOutage() throws Exception {
        try (Connection backend = database.connect()) {
            simulateRelay(backend);
            database.execute("""
                    UPDATE slicerelay.relay_state SET report = (report::jsonb || '{"recentlyReady": true}')::text;
                    UPDATE slicerelay.office_state SET connected = false, interrupted = true, updated_at = now() - interval '5 minutes'""");

            assertThat(OfficeWaiter.waitForOffices(source, List.of(), Duration.ZERO, _ -> {})
                            .pending())
                    .containsExactly("1");
        }
    }

    @Test
    void frozenRelayWhoseActivityIsHiddenIsDownOnceItMissesItsUpdates() throws Exception {
        try (Connection backend = database.connect()) {
            simulateRelay(backend);
            database.execute("UPDATE slicerelay.relay_state SET updated_at = now() - interval '30 seconds'");

            assertThat(FleetStatus.read(source).relays())
                    .extracting(RelayStatus::state)
                    .containsExactly(RelayStatus.State.DOWN);
        }
    }

    /** Replaces the publisher with {@code backend}, as a relay whose role cannot see its own activity. */
    private void simulateRelay(Connection backend) throws SQLException {
        publisher.close();
        await().atMost(TIMEOUT)
                .until(() ->
                        !FleetStatus.read(source).relays().getFirst().state().equals(RelayStatus.State.READY));
        Sql.executeUpdate(
                backend,
                "UPDATE slicerelay.relay_state SET backend_pid = pg_backend_pid(), backend_start = NULL, updated_at = now()");
    }

    @Test
    void commandFollowsAnOfficeThatMovesToAnotherRelay() throws Exception {
        publisher.close();
        FakeRelay nextRelay = new FakeRelay();
        try (RelayControl control = RelayControl.start(source, credentialDirectory);
                RelayServer server = startServer(control.authenticator(), relay);
                RelayServer nextServer = startServer(control.authenticator(), nextRelay);
                StatePublisher previous = new StatePublisher(source, new Endpoint("127.0.0.1", server.getPort()));
                StatePublisher next = new StatePublisher(source, new Endpoint("127.0.0.1", nextServer.getPort()))) {
            previous.start(relay);
            next.start(nextRelay);
            waitForOffice(OfficeStatus::connected);
            RelayCommands commands = new RelayCommands(source, FleetStatus.read(source));

            relay.removeSession();
            nextRelay.setSession(Position.NONE, 2, "");

            assertThat(commands.retryParked("1")).containsExactly("1");
        }
    }

    private static RelayServer startServer(Authenticator authenticator, FakeRelay operations) {
        return RelayServer.start(
                new Endpoint("127.0.0.1", 0),
                authenticator,
                new SessionAcceptor() {
                    @Override
                    public long getRelayId() {
                        return 1;
                    }

                    @Override
                    public Link.Listener openSession(Message.Hello hello, Grant grant, Link link) {
                        throw new AssertionError("unexpected office connection");
                    }

                    @Override
                    public long getAcceptedMicros() {
                        return 0;
                    }

                    @Override
                    public boolean hasBeenReady(Duration duration) {
                        return true;
                    }
                },
                (_, _, _) -> {
                    throw new UnsupportedOperationException();
                },
                new CommandHandler(operations),
                credentialDirectory);
    }

    private StatePublisher startPublisher(String host, FakeRelay operations) {
        StatePublisher started = new StatePublisher(source, new Endpoint(host, 7400));
        started.start(operations);
        return started;
    }

    private static void storePage(StatePublisher target, boolean first, boolean last, String... reasons) {
        List<ExceptionEntry> entries = Stream.of(reasons)
                .map(reason -> new ExceptionEntry(
                        "branch", List.of("1"), ExceptionEntry.State.PARKED, reason, "", ExceptionEntry.Effect.MISSING))
                .toList();
        assertThat(target.storeExceptions("1", new Message.ExceptionPage(first, last, entries)))
                .succeedsWithin(TIMEOUT);
    }

    private List<String> readReasons() throws SQLException {
        List<String> reasons = new ArrayList<>();
        OfficeExceptions.scanEntries(source, null, (_, entry) -> reasons.add(entry.reason()));
        return reasons;
    }

    private OfficeStatus readOffice() throws SQLException {
        return FleetStatus.read(source).offices().getFirst();
    }

    private void waitForOffice(Predicate<OfficeStatus> condition) {
        await().atMost(TIMEOUT).until(this::readOffice, condition);
    }

    private void reportParkedRows(long parkedCount) throws SQLException {
        Position position = Horizons.appendHorizon(source);
        // The reported horizon exceeds the one that a wait appends.
        relay.setSession(new OfficeReport(
                new Position(position.epoch(), 1_000, position.createdMicros()),
                2,
                parkedCount,
                0,
                0,
                List.of(),
                false,
                "",
                List.of()));
        waitForOffice(office -> office.rowCount() == 2);
    }
}
