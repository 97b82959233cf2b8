package dev.slicerelay.office.apply.sqlite;

import dev.slicerelay.sqlitefile.wal.WalPosition;
import java.nio.ByteBuffer;

/**
 * The point up to which a {@link SqliteWriteMonitor} has examined a database's commits.
 *
 * @param definitionHash covers the names, root pages and definitions of the monitored tables
 * @param fileHash covers the identity, size and modification time of the database file if the WAL is empty, and is otherwise 0
 */
record WalMark(WalPosition position, long definitionHash, long fileHash) {
    static final int ENCODED_BYTES = 4 * Long.BYTES + Integer.BYTES;

    byte[] encodeMark() {
        return ByteBuffer.allocate(ENCODED_BYTES)
                .putLong(position.salt())
                .putInt(position.frameCount())
                .putLong(position.frameChecksum())
                .putLong(definitionHash)
                .putLong(fileHash)
                .array();
    }

    static WalMark decodeMark(byte[] bytes) {
        ByteBuffer input = ByteBuffer.wrap(bytes);
        return new WalMark(
                new WalPosition(input.getLong(), input.getInt(), input.getLong()), input.getLong(), input.getLong());
    }
}
