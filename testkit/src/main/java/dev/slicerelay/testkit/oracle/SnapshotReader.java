package dev.slicerelay.testkit.oracle;

import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs queries under the snapshot of one PostgreSQL transaction, and long lists of them on several connections. */
record SnapshotReader(Database database, Connection connection) {
    private static final int THREAD_COUNT = 4;
    /** About 150,000 tuple ids. Less work does not repay the connections. */
    private static final long PARALLEL_TEXT_LENGTH = 2_000_000;

    /** Runs one query, and returns its result. */
    @FunctionalInterface
    interface QueryReader<R> {
        R readQuery(Connection connection, String query) throws SQLException;
    }

    /** Returns the result of each of {@code queries}, in any order. */
    <R> List<R> readQueries(List<String> queries, QueryReader<R> reader) throws SQLException {
        List<R> results = Collections.synchronizedList(new ArrayList<>());
        if (queries.stream().mapToLong(String::length).sum() < PARALLEL_TEXT_LENGTH) {
            for (String query : queries) {
                results.add(reader.readQuery(connection, query));
            }
            return results;
        }
        String snapshotId =
                Queries.queryStrings(connection, "SELECT pg_export_snapshot()").getFirst();
        Queue<String> remaining = new ConcurrentLinkedQueue<>(queries);
        Callable<Boolean> worker = () -> {
            try (Connection workerConnection = SliceOracle.openSnapshot(database)) {
                Queries.execute(workerConnection, "SET TRANSACTION SNAPSHOT " + Queries.quoteLiteral(snapshotId));
                for (String query; (query = remaining.poll()) != null; ) {
                    results.add(reader.readQuery(workerConnection, query));
                }
                return true;
            }
        };
        try (ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
            for (Future<Boolean> completion : executor.invokeAll(Collections.nCopies(THREAD_COUNT, worker))) {
                completion.get();
            }
        } catch (ExecutionException e) {
            throw new SQLException("A parallel query failed: " + e.getCause(), e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new SQLException("Interrupted during parallel queries", e);
        }
        return results;
    }
}
