package dev.slicerelay.capture;

import dev.slicerelay.source.Sql;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/**
 * Queries the records between consecutive horizons. Planning costs the source more than reading a usual batch does, so a
 * prepared statement is tried first. The driver buffers its result, so a large one is streamed by COPY instead.
 */
final class JournalQuery {
    static final int MAX_BUFFERED_TUPLE_COUNT = 4096;
    static final long MAX_BUFFERED_BYTES = 2 << 20;

    private static final String READ_RECORDS = Sql.getResource(JournalQuery.class, "read-records.sql");
    private static final String READ_FEW_RECORDS = String.format(
            Locale.ROOT,
            Sql.getResource(JournalQuery.class, "read-few-records.sql"),
            String.format(Locale.ROOT, READ_RECORDS, "?", "?"));

    /** The signature, flags and extension length of binary COPY. */
    private static final int COPY_HEADER_BYTES = 19;

    private JournalQuery() {}

    /** The result of a query, in batch order. Its connection may be in use until the end has been read. */
    @FunctionalInterface
    interface TupleStream {
        /** Returns null at the end. */
        @Nullable
        JournalTuple readTuple() throws SQLException;
    }

    static TupleStream queryTuples(Connection connection, List<Horizon> horizons) throws SQLException {
        String earlier = formatSnapshots(horizons.subList(0, horizons.size() - 1));
        String later = formatSnapshots(horizons.subList(1, horizons.size()));
        List<Optional<JournalTuple>> rows = Sql.queryRows(
                connection,
                READ_FEW_RECORDS,
                JournalQuery::mapRow,
                earlier,
                later,
                MAX_BUFFERED_BYTES,
                MAX_BUFFERED_TUPLE_COUNT + 1);
        if (rows.size() <= MAX_BUFFERED_TUPLE_COUNT && rows.stream().allMatch(Optional::isPresent)) {
            Iterator<Optional<JournalTuple>> iterator = rows.iterator();
            return () -> iterator.hasNext() ? iterator.next().orElseThrow() : null;
        }
        String query = String.format(Locale.ROOT, READ_RECORDS, "'" + earlier + "'", "'" + later + "'");
        return new CopyStream(connection
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyOut("COPY (" + query + ") TO STDOUT (FORMAT binary)"));
    }

    private static String formatSnapshots(List<Horizon> horizons) {
        return horizons.stream().map(Horizon::snapshot).collect(Collectors.joining("\",\"", "{\"", "\"}"));
    }

    /** Returns nothing for a record beyond {@link #MAX_BUFFERED_BYTES}. */
    private static Optional<JournalTuple> mapRow(ResultSet row) throws SQLException {
        return row.getBoolean(1)
                ? Optional.of(new JournalTuple(
                        row.getLong(2),
                        row.getLong(3),
                        row.getLong(4),
                        wrapBytes(row.getBytes(5)),
                        wrapBytes(row.getBytes(6))))
                : Optional.empty();
    }

    private static @Nullable ByteBuffer wrapBytes(byte @Nullable [] bytes) {
        return bytes == null ? null : ByteBuffer.wrap(bytes);
    }

    /** Parses binary COPY, for which the server sends one tuple per message. */
    private static final class CopyStream implements TupleStream {
        private final CopyOut copy;
        private int headerBytes = COPY_HEADER_BYTES;

        CopyStream(CopyOut copy) {
            this.copy = copy;
        }

        @Override
        public @Nullable JournalTuple readTuple() throws SQLException {
            byte[] bytes = copy.readFromCopy();
            if (bytes == null) {
                return null;
            }
            ByteBuffer message = ByteBuffer.wrap(bytes).position(headerBytes);
            headerBytes = 0;
            boolean isTrailer = message.getShort() < 0;
            return isTrailer
                    ? readTuple()
                    : new JournalTuple(
                            skipLength(message).getLong(),
                            skipLength(message).getLong(),
                            Integer.toUnsignedLong(skipLength(message).getInt()),
                            readField(message),
                            readField(message));
        }

        private static ByteBuffer skipLength(ByteBuffer message) {
            return message.position(message.position() + Integer.BYTES);
        }

        private static @Nullable ByteBuffer readField(ByteBuffer message) {
            int length = message.getInt();
            if (length < 0) {
                return null;
            }
            ByteBuffer field = message.slice(message.position(), length);
            message.position(message.position() + length);
            return field;
        }
    }
}
