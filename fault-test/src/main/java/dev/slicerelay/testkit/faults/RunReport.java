package dev.slicerelay.testkit.faults;

import dev.slicerelay.testkit.FileTrees;
import java.nio.file.Path;
import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.Locale;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The events, counters and failures of one run. Thread-safe. */
final class RunReport {
    private static final Logger LOG = LoggerFactory.getLogger("fault-test");

    private final Path outputDirectory;
    private final SortedMap<String, Long> counters = new TreeMap<>();
    private final Set<String> failures = new LinkedHashSet<>();

    RunReport(Path outputDirectory) {
        this.outputDirectory = FileTrees.createDirectory(outputDirectory);
    }

    Path getOutputDirectory() {
        return outputDirectory;
    }

    void logEvent(String event) {
        LOG.info(event);
        FileTrees.appendLine(outputDirectory.resolve("events.log"), Instant.now() + " " + event);
    }

    synchronized void addCount(String counterName, long amount) {
        counters.merge(counterName, amount, Long::sum);
    }

    synchronized void recordMaximum(String counterName, long value) {
        counters.merge(counterName, value, Math::max);
    }

    synchronized long getCount(String counterName) {
        return counters.getOrDefault(counterName, 0L);
    }

    synchronized void addFailure(String failure) {
        if (failures.add(failure)) {
            logEvent("FAILURE: " + failure.lines().findFirst().orElse(""));
        }
    }

    synchronized boolean hasFailed() {
        return !failures.isEmpty();
    }

    /** Prints the result, stores it as {@code result.txt} and returns the exit status. */
    synchronized int writeResult() {
        StringBuilder text = new StringBuilder();
        counters.forEach((name, count) -> text.append(String.format(Locale.ROOT, "%,12d  %s%n", count, name)));
        failures.forEach(failure -> text.append(failure).append('\n'));
        text.append(hasFailed() ? "FAILED" : "PASSED")
                .append(": logs are in ")
                .append(outputDirectory)
                .append('\n');
        FileTrees.writeText(outputDirectory.resolve("result.txt"), text.toString());
        System.out.print(text);
        return hasFailed() ? 1 : 0;
    }
}
