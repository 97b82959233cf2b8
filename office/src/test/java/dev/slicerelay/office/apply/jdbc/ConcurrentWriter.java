package dev.slicerelay.office.apply.jdbc;

import dev.slicerelay.io.FileOperations;
import dev.slicerelay.protocol.Message;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.sqlite.SQLiteErrorCode;

/**
 * Runs an application's statements within one delivery: the first batch when the rows have been merged, and another whenever the
 * merge has synced a file. A batch is skipped if the office holds the write lock.
 */
public final class ConcurrentWriter {
    /** These make a merge start again, and change nothing. */
    public static final List<String> CONFLICTING_STATEMENTS =
            List.of("CREATE TABLE conflict (id)", "DROP TABLE conflict");

    private final TestOffice office;
    private final Queue<List<String>> batches;
    private final List<String> executedStatements = new ArrayList<>();
    private int attemptCount;

    private ConcurrentWriter(TestOffice office, List<List<String>> batches) {
        this.office = office;
        this.batches = new ArrayDeque<>(batches);
    }

    public static ConcurrentWriter deliverChunks(
            TestOffice office, Iterable<Message.Chunk> chunks, List<List<String>> batches) {
        return runBeside(
                office,
                batches,
                writer -> office.deliverChunks(chunks, () -> {
                    writer.attemptCount++;
                    writer.runBatch();
                }));
    }

    /** Runs a batch whenever {@code action} has synced a file. */
    static ConcurrentWriter runBeside(
            TestOffice office, List<List<String>> batches, Consumer<ConcurrentWriter> action) {
        ConcurrentWriter writer = new ConcurrentWriter(office, batches);
        FileOperations.setSyncListener(_ -> writer.runBatch());
        try {
            action.accept(writer);
        } finally {
            FileOperations.setSyncListener(_ -> {});
        }
        return writer;
    }

    private void runBatch() {
        if (!batches.isEmpty() && tryExecuteSql(office, batches.element())) {
            executedStatements.addAll(batches.remove());
        }
    }

    /** Returns false, and executes nothing, if the office holds the write lock. */
    public static boolean tryExecuteSql(TestOffice office, List<String> statements) {
        try {
            boolean isWritable = isWritable(office);
            if (isWritable) {
                office.executeSql(statements.toArray(String[]::new));
            }
            return isWritable;
        } catch (SQLException e) {
            throw new AssertionError(e);
        }
    }

    private static boolean isWritable(TestOffice office) throws SQLException {
        try {
            office.executeSql("PRAGMA busy_timeout = 0", "BEGIN IMMEDIATE", "ROLLBACK");
            return true;
        } catch (SQLException e) {
            if (e.getErrorCode() != SQLiteErrorCode.SQLITE_BUSY.code) {
                throw e;
            }
            return false;
        } finally {
            office.executeSql("PRAGMA busy_timeout = 5000");
        }
    }

    public List<String> listExecutedStatements() {
        return executedStatements;
    }

    /** Returns how often the office has applied all rows. */
    public int getAttemptCount() {
        return attemptCount;
    }
}
