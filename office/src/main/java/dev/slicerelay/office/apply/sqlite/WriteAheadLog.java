package dev.slicerelay.office.apply.sqlite;

import dev.slicerelay.office.apply.sql.SqlSession;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.function.BooleanSupplier;

/** What the write connection needs for as long as its database is in WAL mode. */
record WriteAheadLog(DatabaseFiles files, WalCheckpointer checkpointer, WriteLock writeLock) {
    static WriteAheadLog openLog(Path database, SqlSession writer, BooleanSupplier isMachineContended)
            throws SQLException {
        // The writer's first read creates the WAL and recovers it.
        writer.queryLong("PRAGMA schema_version");
        long pageSize = writer.queryLong("PRAGMA page_size");
        DatabaseFiles files = new DatabaseFiles(database);
        WalCheckpointer checkpointer = new WalCheckpointer(files, writer, pageSize, isMachineContended);
        return new WriteAheadLog(files, checkpointer, new WriteLock(writer, files.getWalIndex(), checkpointer));
    }
}
