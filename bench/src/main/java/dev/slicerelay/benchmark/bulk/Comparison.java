package dev.slicerelay.benchmark.bulk;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.slicerelay.benchmark.measure.Figures;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;

/** Compares writes to a captured table with the same writes to an uncaptured one. */
final class Comparison {
    private Comparison() {}

    /** Returns both results, and {@code NAMERatio} for each of {@code names}. */
    static ObjectNode compareFigures(ObjectNode captured, ObjectNode uncaptured, String... names) {
        ObjectNode figures = Figures.createObject();
        for (String name : names) {
            figures.put(
                    name + "Ratio",
                    Figures.roundValue(
                            captured.get(name).asDouble() / uncaptured.get(name).asDouble()));
        }
        figures.set("captured", captured);
        figures.set("uncaptured", uncaptured);
        return figures;
    }

    /** Has each client commit {@code sql}, with a random parameter from 1 to {@code maxId}, as often as it can during {@code duration}. */
    static ObjectNode measureThroughput(BulkCluster cluster, String sql, int maxId, int clientCount, Duration duration)
            throws Exception {
        LongAdder commitCount = new LongAdder();
        LongAdder countedCommitCount = new LongAdder();
        ObjectNode figures = cluster.measureStep(() -> {
            long startNanos = System.nanoTime() + Duration.ofSeconds(2).toNanos();
            long endNanos = startNanos + duration.toNanos();
            Callable<Boolean> client = () -> {
                try (Connection connection = cluster.getSource().connect();
                        PreparedStatement statement = connection.prepareStatement(sql)) {
                    for (long nowNanos = System.nanoTime(); nowNanos < endNanos; nowNanos = System.nanoTime()) {
                        statement.setInt(1, 1 + ThreadLocalRandom.current().nextInt(maxId));
                        statement.executeUpdate();
                        commitCount.increment();
                        countedCommitCount.add(nowNanos >= startNanos ? 1 : 0);
                    }
                    return true;
                }
            };
            try (ExecutorService executor = Executors.newFixedThreadPool(clientCount)) {
                for (Future<Boolean> result : executor.invokeAll(Collections.nCopies(clientCount, client))) {
                    result.get();
                }
            }
        });
        return figures.put("commitsPerSecond", countedCommitCount.sum() / duration.toSeconds())
                .put("walBytesPerCommit", figures.get("walBytes").asLong() / commitCount.sum());
    }
}
