package dev.slicerelay.office.apply.jdbc;

import dev.slicerelay.io.FileOperations;
import dev.slicerelay.protocol.Message;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.sqlite.SQLiteErrorCode;

/**
 * Runs an application's statements within one delivery: the first batch when the rows have been merged, and another whenever the
 * merge has synced the database file. A batch is skipped if the office holds the write lock.
 */
final class ConcurrentWriter {
    private final TestOffice office;
    private final Queue<List<String>> batches;
    private final List<String> executedStatements = new ArrayList<>();
    private int attemptCount;

    private ConcurrentWriter(TestOffice office, List<List<String>> batches) {
        this.office = office;
        this.batches = new ArrayDeque<>(batches);
    }

    static ConcurrentWriter deliverChunks(TestOffice office, List<Message.Chunk> chunks, List<List<String>> batches)
            throws SQLException {
        return runBeside(
                office,
                batches,
                writer -> office.deliverChunks(chunks, () -> {
                    writer.attemptCount++;
                    writer.runBatch();
                }));
    }

    /** Runs a batch whenever {@code action} has synced the database file. */
    static ConcurrentWriter runBeside(TestOffice office, List<List<String>> batches, Consumer<ConcurrentWriter> action)
            throws SQLException {
        ConcurrentWriter writer = new ConcurrentWriter(office, batches);
        office.executeSql("PRAGMA busy_timeout = 0");
        Path file = Path.of(office.getTarget()).getFileName();
        FileOperations.setSyncListener(path -> {
            if (path.endsWith(file)) {
                writer.runBatch();
            }
        });
        try {
            action.accept(writer);
        } finally {
            FileOperations.setSyncListener(_ -> {});
            office.executeSql("PRAGMA busy_timeout = 5000");
        }
        return writer;
    }

    private void runBatch() {
        try {
            if (!batches.isEmpty() && isWritable()) {
                List<String> batch = batches.remove();
                office.executeSql(batch.toArray(String[]::new));
                executedStatements.addAll(batch);
            }
        } catch (SQLException e) {
            throw new AssertionError(e);
        }
    }

    private boolean isWritable() throws SQLException {
        try {
            office.executeSql("BEGIN IMMEDIATE", "ROLLBACK");
            return true;
        } catch (SQLException e) {
            if (e.getErrorCode() != SQLiteErrorCode.SQLITE_BUSY.code) {
                throw e;
            }
            return false;
        }
    }

    List<String> listExecutedStatements() {
        return executedStatements;
    }

    /** Returns how often the office has applied all rows. */
    int getAttemptCount() {
        return attemptCount;
    }
}
