package dev.slicerelay.office.outbox;

import dev.slicerelay.io.RowMapper;
import dev.slicerelay.io.Statements;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;

/**
 * The view {@code slicerelay_outbox} of an office database, through an application's own connection and within its transaction. It
 * works with or without a running office.
 *
 * {@snippet :
 * Write write = new Write();
 * write.updateRow("stock").setKey("product_id", 42).addAmount("quantity", -2);
 * new Outbox(connection).insertWrite(write);
 * }
 */
public final class Outbox {
    private static final String SELECT_OUTCOMES = "SELECT write_id, state, reason, result FROM slicerelay_outbox";
    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    private final Connection connection;

    /** Whether the source has decided a write, as far as the office knows. */
    public enum State {
        PENDING,
        APPLIED,
        REJECTED
    }

    /**
     * The state of a write.
     *
     * @param reason why it was rejected
     * @param result if it was applied, a JSON array with the values that each operation produced
     */
    public record Outcome(
            String writeId,
            State state,
            @Nullable String reason,
            @Nullable String result) {}

    /** The caller keeps the ownership of {@code connection}. */
    public Outbox(Connection connection) {
        this.connection = connection;
    }

    /** Inserts {@code write}, which the office sends once the connection's transaction has committed. */
    public void insertWrite(Write write) throws SQLException {
        try (PreparedStatement statement =
                connection.prepareStatement("INSERT INTO slicerelay_outbox (write_id, operations) VALUES (?, ?)")) {
            Statements.bindParameters(statement, write.getId(), write.formatOperations());
            statement.executeUpdate();
        }
    }

    /** Returns nothing for a write that was never inserted, was discarded, or was applied so long ago that it is pruned. */
    public Optional<Outcome> findOutcome(String writeId) throws SQLException {
        return queryRows(SELECT_OUTCOMES + " WHERE write_id = ?", Outbox::readOutcome, writeId).stream()
                .findAny();
    }

    /** Returns the writes in {@code state}, oldest first. */
    public List<Outcome> listOutcomes(State state) throws SQLException {
        return queryRows(
                SELECT_OUTCOMES + " WHERE state = ? ORDER BY sequence",
                Outbox::readOutcome,
                state.name().toLowerCase(Locale.ROOT));
    }

    /**
     * Waits until the write is decided, and returns its outcome. That is still pending if {@code timeout} has passed.
     *
     * @throws IllegalStateException if the connection is not in auto-commit mode, so that it might never see the outcome
     * @throws IllegalArgumentException if the outbox does not have the write
     */
    public Outcome awaitOutcome(String writeId, Duration timeout) throws SQLException, InterruptedException {
        if (!connection.getAutoCommit()) {
            throw new IllegalStateException("awaitOutcome needs a connection in auto-commit mode");
        }
        for (long startNanos = System.nanoTime(); ; Thread.sleep(POLL_INTERVAL)) {
            Outcome outcome = findOutcome(writeId)
                    .orElseThrow(() -> new IllegalArgumentException("the outbox has no write with the id " + writeId));
            if (outcome.state() != State.PENDING
                    || Duration.ofNanos(System.nanoTime() - startNanos).compareTo(timeout) >= 0) {
                return outcome;
            }
        }
    }

    /** Returns the text of a value, such as a generated key, that an applied write has produced. */
    public Optional<String> findValue(Write.Reference reference) throws SQLException {
        String result = connection.isWrapperFor(PGConnection.class) ? "result::jsonb" : "result";
        String members = connection.isWrapperFor(PGConnection.class) ? "jsonb_each_text" : "json_each";
        return queryRows(
                        "SELECT value FROM slicerelay_outbox, " + members + "(" + result
                                + " -> ?) WHERE write_id = ? AND key = ? AND value IS NOT NULL",
                        row -> row.getString(1),
                        reference.operationIndex(),
                        reference.writeId(),
                        reference.column())
                .stream()
                .findAny();
    }

    private static Outcome readOutcome(ResultSet row) throws SQLException {
        return new Outcome(
                row.getString(1),
                State.valueOf(row.getString(2).toUpperCase(Locale.ROOT)),
                row.getString(3),
                row.getString(4));
    }

    private <T> List<T> queryRows(String sql, RowMapper<T> mapper, Object... parameters) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            return Statements.queryRows(statement, mapper, parameters);
        }
    }
}
