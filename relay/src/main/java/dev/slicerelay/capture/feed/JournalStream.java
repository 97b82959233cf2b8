package dev.slicerelay.capture.feed;

import dev.slicerelay.capture.horizon.Horizon;
import dev.slicerelay.source.Sql;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/** Streams the records between consecutive horizons, in batch order. Its connection is in use until the end has been read. */
final class JournalStream {

    /** The signature, flags and extension length of binary COPY. */
    private static final int COPY_HEADER_BYTES = 19;

    private final CopyOut copy;
    private int headerBytes = COPY_HEADER_BYTES;

    JournalStream(Connection connection, List<Horizon> horizons) throws SQLException {
        this(connection, formatQuery(horizons));
    }

    /** {@code query} has the columns of a {@link JournalTuple}. */
    JournalStream(Connection connection, String query) throws SQLException {
        copy = connection
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyOut("COPY (" + query + ") TO STDOUT (FORMAT binary)");
    }

    static String formatQuery(List<Horizon> horizons) {
        return formatQuery(
                formatSnapshots(horizons.subList(0, horizons.size() - 1)),
                formatSnapshots(horizons.subList(1, horizons.size())));
    }

    /** Returns the query of the records, given SQL expressions for the arrays of the snapshots before and after each batch. */
    static String formatQuery(String earlierSnapshots, String laterSnapshots) {
        return String.format(
                Locale.ROOT,
                Sql.getResource(JournalStream.class, "read-records.sql"),
                earlierSnapshots,
                laterSnapshots);
    }

    private static String formatSnapshots(List<Horizon> horizons) {
        return horizons.stream().map(Horizon::snapshot).collect(Collectors.joining("\",\"", "'{\"", "\"}'"));
    }

    boolean isActive() {
        return copy.isActive();
    }

    /** Returns null at the end. The server sends one tuple of binary COPY per message. */
    @Nullable
    JournalTuple readTuple() throws SQLException {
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
