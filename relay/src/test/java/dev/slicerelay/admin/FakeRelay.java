package dev.slicerelay.admin;

import dev.slicerelay.capture.install.Installer;
import dev.slicerelay.delivery.ConfirmedPosition;
import dev.slicerelay.delivery.SessionStatus;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.TableIds;
import dev.slicerelay.model.Warning;
import dev.slicerelay.protocol.DeviceId;
import dev.slicerelay.protocol.OfficeReport;
import dev.slicerelay.protocol.Peer;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.syntax.RulesFile;
import dev.slicerelay.security.SecurityStore;
import dev.slicerelay.security.TokenStore;
import dev.slicerelay.source.Source;
import dev.slicerelay.testkit.Database;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A relay whose state and sessions a test sets. Every office's slice is the row {@code branch(1)}. */
public final class FakeRelay implements RelayOperations {
    private volatile boolean ready = true;
    private volatile List<SessionStatus> sessions = List.of();

    /** Installs slicerelay in a new database, with a token for office 1. */
    public static Source installSource(Database database) throws SQLException {
        database.execute("CREATE TABLE branch (id integer PRIMARY KEY); INSERT INTO branch VALUES (1)");
        Source source = Source.open(database.jdbcUrl());
        Definition definition = new Installer(source)
                .install(RulesFile.parse("{offices: branch, rules: [{table: branch, all_offices: true}]}"));
        new SecurityStore(source).initialize();
        new TokenStore(source).createAllTokens(definition.schema().getTable(0));
        return source;
    }

    public void setReady(boolean newReady) {
        ready = newReady;
    }

    /** Sets the session of office 1. */
    public void setSession(Position position, long rowCount, String error, Warning... warnings) {
        setSession(new OfficeReport(position, rowCount, 0, 0, 0, List.of(), false, error, List.of(warnings)));
    }

    public void setSession(OfficeReport report) {
        sessions = List.of(new SessionStatus(
                "1", "", 1, Peer.LOCAL, SessionStatus.Phase.LIVE, report, report.position(), 0, 0, 0, 0, 0));
    }

    public void setSessions(SessionStatus... statuses) {
        sessions = List.of(statuses);
    }

    public void removeSession() {
        sessions = List.of();
    }

    @Override
    public RelayState getState() {
        return new RelayState(ready, "", Position.NONE, 1, 0, 0);
    }

    @Override
    public List<SessionStatus> listSessions() {
        return sessions;
    }

    @Override
    public Optional<ConfirmedPosition> findConfirmedPosition() {
        return Optional.of(new ConfirmedPosition(Position.NONE, System.nanoTime()))
                .filter(_ -> ready);
    }

    @Override
    public Position skipUnrelatedHorizons(String officeId, Position position) {
        return position;
    }

    @Override
    public List<String> retryParked(@Nullable String key) {
        return sessions.stream().map(SessionStatus::getKey).toList();
    }

    @Override
    public TableIds listTables() {
        return new TableIds(0, List.of(new TableIds.Entry(1, "branch")));
    }

    @Override
    public Map<String, Long> countLedgerRows(DeviceId device, Position position) {
        return Map.of("branch", 1L);
    }

    @Override
    public void listLedgerKeys(DeviceId device, Position position, String table, Consumer<List<String>> consumer) {
        consumer.accept(List.of("1"));
    }

    @Override
    public RowStatus explainRow(DeviceId device, String table, List<String> key) {
        return new RowStatus(key.equals(List.of("1")), List.of(table + key), RowStatus.State.UNKNOWN, "");
    }

    @Override
    public void findLostRows(String officeId, Consumer<List<Difference>> parts) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Verification verifyOffice(String officeId, boolean repair) {
        return new Verification(1, 0, List.of(), false);
    }
}
