package dev.slicerelay.benchmark.measure;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.slicerelay.benchmark.measure.UsageMonitor.Sample;
import dev.slicerelay.finvale.Transaction.Commit;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Joins the committed transactions of a run with the reports of its machines. */
public final class Observations {
    private final Recording recording;
    private final List<MachineReport> machines;
    private final Map<Integer, DeliveryLog> deliveries = new HashMap<>();

    private final Set<Integer> runningOffices;

    /** Each of {@code runningOffices} must be in a report. Other offices are left out of every figure. */
    public Observations(Recording recording, List<Integer> runningOffices, List<MachineReport> machines) {
        this.runningOffices = Set.copyOf(runningOffices);
        this.recording = recording;
        this.machines = machines;
        machines.forEach(machine -> deliveries.putAll(machine.deliveries()));
    }

    public Recording getRecording() {
        return recording;
    }

    List<MachineReport> getMachines() {
        return machines;
    }

    /** Describes the local writes that began in {@code interval}. */
    public ObjectNode describeLocalWrites(Interval interval) {
        List<LocalWrite> writes = machines.stream()
                .flatMap(machine -> machine.localWrites().stream())
                .filter(write -> interval.contains(write.startMicros()))
                .toList();
        return Figures.createObject()
                .put("count", writes.size())
                .put("failedCount", writes.stream().filter(LocalWrite::failed).count())
                .put(
                        "longestWaitSeconds",
                        Figures.toSeconds(writes.stream()
                                .mapToLong(LocalWrite::waitMicros)
                                .max()
                                .orElse(0)))
                .put(
                        "longestWriteSeconds",
                        Figures.toSeconds(writes.stream()
                                .mapToLong(LocalWrite::durationMicros)
                                .max()
                                .orElse(0)));
    }

    /** Returns the writes that offices committed to their outboxes in {@code interval}. */
    public OutboxStatistics measureOutboxWrites(Interval interval) {
        return new OutboxStatistics(
                machines.stream()
                        .flatMap(machine -> machine.outboxWrites().stream())
                        .filter(write -> interval.contains(write.commitMicros()))
                        .toList(),
                interval);
    }

    /** Returns those of {@code offices} that ran, in one list for each machine that had any. */
    public List<List<Integer>> groupByMachine(List<Integer> offices) {
        return machines.stream()
                .map(machine -> offices.stream()
                        .filter(machine.deliveries()::containsKey)
                        .toList())
                .filter(group -> !group.isEmpty())
                .toList();
    }

    public DeliveryLog getDeliveryLog(int office) {
        return requireNonNull(deliveries.get(office), () -> "no machine reported office " + office);
    }

    /** Returns the deliveries that brought {@code commit} to {@code offices}, and throws if one is missing. */
    public List<DeliveryLog.Entry> findDeliveries(Commit commit, List<Integer> offices) {
        long horizon = recording.findHorizon(commit).number();
        return offices.stream()
                .filter(runningOffices::contains)
                .map(office -> getDeliveryLog(office)
                        .findDelivery(horizon)
                        .orElseThrow(() ->
                                new IllegalStateException("office " + office + " never applied horizon " + horizon)))
                .toList();
    }

    /** Returns the interval from {@code commit} until the last of {@code offices} has durably applied it. */
    public Interval findPropagation(Commit commit, List<Integer> offices) {
        return new Interval(
                recording.findCommitMicros(commit),
                findDeliveries(commit, offices).stream()
                        .mapToLong(DeliveryLog.Entry::commitMicros)
                        .max()
                        .orElseThrow());
    }

    /** Measures the lag of the transactions that committed in {@code interval}. */
    public LagStatistics measureLag(Interval interval, IntPredicate officeFilter) {
        LagStatistics statistics = new LagStatistics();
        List<Integer> measuredOffices =
                runningOffices.stream().filter(officeFilter::test).toList();
        Map<Long, List<Commit>> commitsByHorizon = recording.findCommits(interval).stream()
                .collect(Collectors.groupingBy(
                        commit -> recording.findHorizon(commit).number()));
        // A large fleet has 10^9 pairs of transaction and office, so each delivery is found once for a whole horizon.
        commitsByHorizon.forEach((horizon, commits) -> {
            long[] commitMicros =
                    commits.stream().mapToLong(recording::findCommitMicros).toArray();
            BitSet[] affected = commits.stream()
                    .map(commit -> recording.findAffectedOffices(commit, horizon))
                    .toArray(BitSet[]::new);
            for (int office : measuredOffices) {
                long[] samples = IntStream.range(0, affected.length)
                        .filter(index -> affected[index].get(office))
                        .mapToLong(index -> commitMicros[index])
                        .toArray();
                if (samples.length > 0) {
                    statistics.recordDelivery(
                            office, samples, getDeliveryLog(office).findDelivery(horizon));
                }
            }
        });
        return statistics;
    }

    /** Returns the longest {@link DeliveryLog#computeRelayDelayMicros} of the transactions that committed in {@code interval}. */
    public long measureRelayDelayMicros(Interval interval) {
        long maxMicros = 0;
        for (Commit commit : recording.findCommits(interval)) {
            long horizon = recording.findHorizon(commit).number();
            long commitMicros = recording.findCommitMicros(commit);
            for (int office :
                    recording.findAffectedOffices(commit, horizon).stream().toArray()) {
                if (runningOffices.contains(office)) {
                    maxMicros =
                            Math.max(maxMicros, getDeliveryLog(office).computeRelayDelayMicros(horizon, commitMicros));
                }
            }
        }
        return maxMicros;
    }

    public long countConnections(Interval interval) {
        return machines.stream()
                .flatMap(machine -> machine.connectionMicros().stream())
                .filter(interval::contains)
                .count();
    }

    /** Returns the achieved write rate and the delivery traffic in {@code interval}. */
    public ObjectNode describeTraffic(Interval interval) {
        List<Commit> commits = recording.findCommits(interval);
        double changeCount = commits.stream().mapToDouble(Commit::rowCount).sum();
        List<DeliveryLog.Entry> entries = deliveries.values().stream()
                .flatMap(log -> log.entries().stream())
                .filter(entry -> interval.contains(entry.commitMicros()))
                .toList();
        double seconds = interval.toSeconds();
        return Figures.createObject()
                .put("achievedChangesPerSecond", Math.round(changeCount / seconds))
                .put("transactionsPerSecond", Math.round(commits.size() / seconds))
                .put("deliveriesPerSecond", Math.round(entries.size() / seconds))
                .put(
                        "officeRowWritesPerChange",
                        Figures.roundValue(entries.stream()
                                        .mapToDouble(DeliveryLog.Entry::rowCount)
                                        .sum()
                                / Math.max(1, changeCount)))
                .put(
                        "largestDeliveryRowCount",
                        entries.stream()
                                .mapToLong(DeliveryLog.Entry::rowCount)
                                .max()
                                .orElse(0))
                .put(
                        "wireBytesPerSecond",
                        Math.round(entries.stream()
                                        .mapToDouble(DeliveryLog.Entry::byteCount)
                                        .sum()
                                / seconds));
    }

    /** Returns each role's CPU and disk use in {@code interval}, summed over machines, and its highest memory use. */
    public ObjectNode describeUsage(Interval interval) {
        ObjectNode roles = Figures.createObject();
        machines.stream()
                .flatMap(machine -> machine.usage().stream())
                .filter(sample -> sample.computeOverlap(interval) > 0)
                .collect(Collectors.groupingBy(Sample::role, TreeMap::new, Collectors.toList()))
                .forEach((role, samples) -> roles.putObject(role)
                        .put("cores", Figures.roundValue(computeRate(samples, interval, Sample::cpuSeconds)))
                        .put(
                                "writeMibPerSecond",
                                Math.round(computeRate(samples, interval, Sample::writtenBytes) / 0x1p20))
                        .put(
                                "anonymousMib",
                                samples.stream()
                                                .mapToLong(Sample::anonymousKib)
                                                .max()
                                                .orElseThrow()
                                        / 1024)
                        .put(
                                "processPeakMib",
                                samples.stream()
                                                .mapToLong(Sample::peakResidentKib)
                                                .max()
                                                .orElseThrow()
                                        / 1024));
        return roles;
    }

    private static double computeRate(List<Sample> samples, Interval interval, ToDoubleFunction<Sample> counter) {
        return samples.stream()
                        .mapToDouble(sample -> counter.applyAsDouble(sample) * sample.computeOverlap(interval))
                        .sum()
                / interval.toSeconds();
    }
}
