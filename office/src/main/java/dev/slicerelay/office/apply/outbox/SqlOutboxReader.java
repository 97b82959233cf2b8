package dev.slicerelay.office.apply.outbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.slicerelay.model.OfficeWrite;
import dev.slicerelay.model.Position;
import dev.slicerelay.office.apply.OfficeDatabaseException;
import dev.slicerelay.office.apply.OutboxReader;
import dev.slicerelay.office.apply.dialect.Backend;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.dialect.OutboxStatements;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.protocol.AppliedWrite;
import dev.slicerelay.protocol.Message.WriteBatch;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link OutboxReader} of a SQLite or PostgreSQL office. */
public final class SqlOutboxReader implements OutboxReader {
    private static final Logger LOG = LoggerFactory.getLogger(SqlOutboxReader.class);

    /** A text of more stored bytes is oversized in any encoding, and is not read whole. */
    private static final int MAX_READ_BYTES = 2 * OfficeWrite.MAX_OPERATIONS_BYTES;

    /** Leaves a frame room for its other fields. */
    private static final int MAX_WEIGHT = OfficeWrite.MAX_OPERATIONS_BYTES + 16 * 1024;

    private static final String WRITE_QUERY =
            "SELECT write_id, epoch, horizon, created_micros, names_id, octet_length(operations),"
                    + " CASE WHEN octet_length(operations) > " + MAX_READ_BYTES + " THEN substr(operations, 1, "
                    + OfficeWrite.OVERSIZED_PREFIX_LENGTH + ") ELSE operations END,"
                    + " CASE WHEN lost_micros IS NOT NULL AND state = 'applied' THEN result END"
                    + " FROM slicerelay_outbox_entry WHERE nonce = ?";

    private final Dialect dialect;
    private final SqlSession session;
    private final String versionQuery;

    private SqlOutboxReader(Dialect dialect, String versionQuery) {
        this.dialect = dialect;
        session = dialect.getSession();
        this.versionQuery = versionQuery;
    }

    public static OutboxReader openReader(Backend backend) {
        try {
            Dialect dialect = backend.openReader();
            OutboxStatements statements = dialect.createOutboxStatements();
            SqlOutboxReader reader = new SqlOutboxReader(dialect, statements.formatVersionQuery());
            try {
                statements.endSnapshot();
            } catch (SQLException e) {
                reader.close();
                throw e;
            }
            return reader;
        } catch (SQLException e) {
            throw new OfficeDatabaseException("cannot open the outbox: " + e.getMessage(), e);
        }
    }

    @Override
    public long readVersion() {
        try {
            return session.queryLong(versionQuery);
        } catch (SQLException e) {
            throw convertError(e);
        }
    }

    @Override
    public List<Long> listPendingNonces(int limit) {
        try {
            return session.queryList(
                    "SELECT nonce FROM _slicerelay_outbox_pending WHERE NOT EXISTS (SELECT 1 FROM slicerelay_outbox_entry"
                            + " WHERE lost_micros = (SELECT created_micros FROM _slicerelay_state)) ORDER BY sequence LIMIT ?",
                    result -> result.getLong(1),
                    limit);
        } catch (SQLException e) {
            throw convertError(e);
        }
    }

    @Override
    public long countPendingWrites() {
        try {
            return session.queryLong("SELECT count(*) FROM _slicerelay_outbox_pending");
        } catch (SQLException e) {
            throw convertError(e);
        }
    }

    @Override
    public Position readPosition() {
        try {
            return session
                    .queryList(
                            "SELECT epoch, horizon, created_micros FROM _slicerelay_state",
                            result -> new Position(result.getLong(1), result.getLong(2), result.getLong(3)))
                    .stream()
                    .findAny()
                    .orElse(Position.NONE);
        } catch (SQLException e) {
            throw convertError(e);
        }
    }

    @Override
    public Optional<OfficeWrite> findWrite(long nonce) {
        try {
            return session.queryList(WRITE_QUERY, result -> readWrite(nonce, result), nonce).stream()
                    .findAny();
        } catch (SQLException e) {
            throw convertError(e);
        }
    }

    @Override
    public List<AppliedWrite> listLostWrites(List<Position> epochEnds) {
        String lastHorizon = epochEnds.stream()
                .map(end -> " WHEN e.settled_epoch = " + end.epoch() + " THEN " + end.horizon())
                .collect(Collectors.joining("", "CASE WHEN e.receipt_number IS NULL THEN -1", " ELSE -1 END"));
        try {
            return session.queryList(
                    "SELECT o.write_id, o.operations, coalesce(o.result, '') FROM slicerelay_outbox_entry e"
                            + " JOIN slicerelay_outbox o ON o.sequence = e.sequence WHERE o.state = 'applied'"
                            + " AND coalesce(e.settled_horizon, 0) > " + lastHorizon + " ORDER BY e.sequence",
                    result -> new AppliedWrite(result.getString(1), result.getString(2), result.getString(3)));
        } catch (SQLException e) {
            throw convertError(e);
        }
    }

    private static OfficeWrite readWrite(long nonce, ResultSet result) throws SQLException {
        long storedByteCount = result.getLong(6);
        String operations = result.getString(7);
        long byteCount = storedByteCount > MAX_READ_BYTES ? storedByteCount : operations.getBytes(UTF_8).length;
        if (byteCount > OfficeWrite.MAX_OPERATIONS_BYTES) {
            operations = operations.substring(0, Math.min(operations.length(), OfficeWrite.OVERSIZED_PREFIX_LENGTH));
        } else if (byteCount > storedByteCount) {
            // The driver has replaced invalid UTF-8. A control character makes the JSON malformed, so that the write is
            // rejected.
            operations = operations.replace('\uFFFD', '\u0001');
        }
        OfficeWrite write = new OfficeWrite(
                result.getString(1),
                nonce,
                new Position(result.getLong(2), result.getLong(3), result.getLong(4)),
                result.getLong(5),
                operations,
                byteCount,
                result.getString(8));
        // Without its lost result, the source rejects the later writes that need it.
        return WriteBatch.computeWeight(write) <= MAX_WEIGHT
                ? write
                : new OfficeWrite(
                        write.writeId(), nonce, write.position(), write.namesId(), operations, byteCount, null);
    }

    private OfficeDatabaseException convertError(SQLException error) {
        return new OfficeDatabaseException("cannot read the outbox: " + dialect.describeError(error), error);
    }

    @Override
    public void close() {
        try {
            dialect.close();
        } catch (SQLException e) {
            LOG.debug("Cannot close the outbox's connection", e);
        }
    }
}
