package dev.slicerelay.testkit.faults;

import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Samples memory and disk use into {@code resources.csv}, and checks that each series levels off. Needs Linux. */
final class ResourceSampler {
    static final Duration INTERVAL = Duration.ofSeconds(5);

    private static final double MAX_GROWTH_FACTOR = 1.25;
    private static final long NODE_TOLERANCE_BYTES = 2 << 20;
    private static final long SOURCE_TOLERANCE_BYTES = 64 << 10;
    private static final String SOURCE_NAME = "source";
    private static final String SOURCE_SIZES = """
        SELECT rtrim(relname, '_0123456789') || part, sum(size)
        FROM pg_class, LATERAL (VALUES (' heap', pg_table_size(oid)), (' indexes', pg_indexes_size(oid))) parts(part, size)
        WHERE relnamespace = 'slicerelay'::regnamespace AND relkind = 'r' GROUP BY 1""";

    private final LocalCluster cluster;
    private final RunReport report;
    private final long startNanos = System.nanoTime();
    private final SortedMap<String, List<Long>> samplesBySeries = new TreeMap<>();

    ResourceSampler(LocalCluster cluster, RunReport report) {
        this.cluster = cluster;
        this.report = report;
        appendLine("seconds,series,bytes");
    }

    void takeSamples() {
        cluster.getNodes()
                .forEach(node ->
                        node.readResidentBytes().ifPresent(bytes -> addSample(node.getName() + " memory", bytes)));
        cluster.getRelays()
                .forEach(relay -> addSample(relay.getName() + " disk", FileTrees.countBytes(relay.getDataDirectory())));
        for (OfficeProcess office : cluster.getOffices()) {
            if (office.getDatabase().isSqlite()) {
                addSample(office.getName() + " disk", FileTrees.countBytes(office.getDirectory()));
            } else {
                querySamples(
                        office.getName(), office.getDatabase(), "SELECT 'disk', pg_database_size(current_database())");
            }
        }
        querySamples(SOURCE_NAME, cluster.getSource(), SOURCE_SIZES);
    }

    private void querySamples(String ownerName, Database database, String query) {
        try (Connection connection = database.connect()) {
            Queries.forEachRow(
                    connection, query, result -> addSample(ownerName + " " + result.getString(1), result.getLong(2)));
        } catch (SQLException e) {
            if (!Queries.isTransient(e)) {
                throw new IllegalStateException("Cannot sample " + ownerName + ": " + e.getMessage(), e);
            }
        }
    }

    private void addSample(String series, long bytes) {
        samplesBySeries.computeIfAbsent(series, _ -> new ArrayList<>()).add(bytes);
        appendLine(TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos) + "," + series + "," + bytes);
    }

    private void appendLine(String line) {
        FileTrees.appendLine(report.getOutputDirectory().resolve("resources.csv"), line);
    }

    /** Fails a series whose median in the last quarter exceeds its maximum in the first half. Linear growth gives 1.75. */
    void checkGrowth() {
        samplesBySeries.forEach((series, samples) -> {
            long earlyMaximum = Collections.max(samples.subList(0, (samples.size() + 1) / 2));
            List<Long> lateSamples =
                    samples.stream().skip(samples.size() * 3L / 4).sorted().toList();
            long lateMedian = lateSamples.get(lateSamples.size() / 2);
            String summary = String.format(
                    Locale.ROOT,
                    "%s: first half maximum %,d bytes, last quarter median %,d and maximum %,d",
                    series,
                    earlyMaximum,
                    lateMedian,
                    lateSamples.getLast());
            report.logEvent(summary);
            long toleranceBytes = series.startsWith(SOURCE_NAME) ? SOURCE_TOLERANCE_BYTES : NODE_TOLERANCE_BYTES;
            if (lateMedian - toleranceBytes > earlyMaximum * MAX_GROWTH_FACTOR) {
                report.addFailure("Unbounded growth in " + summary);
            }
        });
    }
}
