package dev.slicerelay.testkit.faults;

import dev.slicerelay.testkit.Diagnostics;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.tills.Till;
import dev.slicerelay.testkit.tills.WriteChecker;
import dev.slicerelay.testkit.tills.WriteRecord;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;

/** The tills of a run, each with a thread that writes and reads. A run without {@code --tills} has none. */
final class Tills implements AutoCloseable {
    private static final String VIOLATION_COUNTER = "office writes in violation";
    private static final int MAX_DESCRIBED_VIOLATIONS = 8;
    private static final int MAX_PAUSE_MILLIS = 400;
    private static final double BURST_PROBABILITY = 0.01;
    private static final int MAX_BURST_LENGTH = 60;
    private static final Duration DECISION_TIMEOUT = Duration.ofSeconds(60);

    private final LocalCluster cluster;
    private final RunReport report;
    private final WriteRecord record;
    private final SplittableRandom seeds;
    private final BackgroundTasks tasks;
    private final Map<OfficeProcess, Till> tills = new LinkedHashMap<>();

    Tills(LocalCluster cluster, RunReport report, SplittableRandom seeds) {
        this.cluster = cluster;
        this.report = report;
        this.seeds = seeds;
        tasks = new BackgroundTasks(report);
        record = new WriteRecord(report.getOutputDirectory().resolve("writes.log"), violation -> {
            report.addCount(VIOLATION_COUNTER, 1);
            if (report.getCount(VIOLATION_COUNTER) <= MAX_DESCRIBED_VIOLATIONS) {
                report.addFailure(violation);
            }
        });
    }

    void startTill(OfficeProcess office, List<String> officeIds) {
        Till till = new Till(
                office.getName(), office.getOfficeId(), officeIds, office.getDatabase(), record, seeds.split());
        tills.put(office, till);
        SplittableRandom random = seeds.split();
        tasks.startTask(() -> {
            while (tasks.sleepUnlessClosed(Duration.ofMillis(random.nextInt(MAX_PAUSE_MILLIS)))) {
                int writeCount = random.nextDouble() < BURST_PROBABILITY ? random.nextInt(MAX_BURST_LENGTH) : 1;
                for (int index = 0; index < writeCount; index++) {
                    till.commitWrite();
                }
                var _ = till.tryCheckSnapshot();
            }
        });
    }

    Optional<Till> findTill(OfficeProcess office) {
        return Optional.ofNullable(tills.get(office));
    }

    /** Runs {@code replaceFiles} while the till of {@code office}, if it has one, has no connection. */
    void replaceDatabase(OfficeProcess office, boolean isCopy, Runnable replaceFiles) {
        findTill(office).ifPresentOrElse(till -> till.replaceDatabase(isCopy, replaceFiles), replaceFiles);
    }

    void runLossOfHistory(Runnable failover) {
        record.runLossOfHistory(failover);
    }

    /** Checks that every write so far gets its outcome in time. Faults must have healed. */
    void checkProgress() {
        long lastSerial = record.getLastSerial();
        Instant start = Instant.now();
        List<OfficeProcess> waiting = new ArrayList<>(tills.keySet());
        while (!waiting.isEmpty()) {
            if (Instant.now().isAfter(start.plus(DECISION_TIMEOUT))) {
                report.addFailure("Writes up to " + lastSerial + " are pending after " + DECISION_TIMEOUT.toSeconds()
                        + " s at "
                        + waiting.stream().map(OfficeProcess::getName).toList() + Diagnostics.saveState(cluster));
                return;
            }
            Polling.sleep(Duration.ofMillis(100));
            waiting.removeIf(office -> findTill(office).orElseThrow().hasOutcomes(lastSerial));
            report.recordMaximum(
                    "milliseconds to decide writes, at most",
                    Duration.between(start, Instant.now()).toMillis());
        }
    }

    /** Stops the tills, waits for the last outcomes and checks all writes. Faults must have ended. */
    void checkWrites() {
        tasks.close();
        if (tills.isEmpty()) {
            return;
        }
        checkProgress();
        String rejectedWrites = cluster.runCommand("writes", "list", "--json").requireSuccess();
        WriteChecker.checkWrites(record, List.copyOf(tills.values()), cluster.getSource(), rejectedWrites)
                .forEach((name, count) -> {
                    report.addCount("write, " + name, count);
                    report.addCount("office writes checked", count);
                });
        tills.values().forEach(till -> report.addCount("till snapshots checked", till.getSnapshotCount()));
        if (report.getCount("write, sale: applied") == 0) {
            report.addFailure("The source has applied no sale");
        }
    }

    @Override
    public void close() {
        tasks.close();
        tills.values().forEach(Till::close);
    }
}
