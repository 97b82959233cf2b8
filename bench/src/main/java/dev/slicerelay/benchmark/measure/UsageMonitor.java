package dev.slicerelay.benchmark.measure;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.slicerelay.finvale.Transaction;
import dev.slicerelay.testkit.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/**
 * Samples the CPU time, memory and disk writes of each role's processes, and the {@link MachineCounters}, from Linux's
 * {@code /proc}. Thread-safe.
 */
public final class UsageMonitor implements AutoCloseable {
    private static final double TICKS_PER_SECOND = 100;
    private static final Duration COUNTER_INTERVAL = Duration.ofMillis(100);

    private final Map<String, Supplier<LongStream>> pidsByRole = new ConcurrentHashMap<>();
    private final Map<Long, Reading> previousReadings = new HashMap<>();
    private final Queue<Sample> samples = new ConcurrentLinkedQueue<>();
    private long previousMicros = Transaction.readClockMicros();
    private final PeriodicTask task = new PeriodicTask(this::takeSamples);
    private final Queue<MachineCounters> counters = new ConcurrentLinkedQueue<>();
    private final PeriodicTask counterTask = new PeriodicTask(this::sampleCounters, Duration.ZERO, COUNTER_INTERVAL);
    private final String machineName;

    /**
     * What the processes of one role used between two times.
     *
     * @param anonymousKib the resident memory of all processes, without file mappings and shared memory
     * @param peakResidentKib the highest resident size that any one of the processes has had
     */
    public record Sample(
            String role,
            long startMicros,
            long endMicros,
            double cpuSeconds,
            long writtenBytes,
            long anonymousKib,
            long peakResidentKib) {
        /** Returns the fraction of this sample that lies in {@code interval}. */
        double computeOverlap(Interval interval) {
            long overlap = Math.min(endMicros, interval.endMicros()) - Math.max(startMicros, interval.startMicros());
            return overlap <= 0 ? 0 : overlap / (double) (endMicros - startMicros);
        }
    }

    private record Reading(long cpuTicks, long writtenBytes, long anonymousKib, long peakResidentKib) {}

    /** Monitors the only machine of a run. */
    public UsageMonitor() {
        this("machine");
    }

    public UsageMonitor(String machineName) {
        this.machineName = machineName;
    }

    String getMachineName() {
        return machineName;
    }

    List<MachineCounters> getCounters(long clockOffsetMicros) {
        return counters.stream()
                .map(sample -> sample.addClockOffset(clockOffsetMicros))
                .toList();
    }

    private void sampleCounters() throws IOException {
        if (MachineCounters.isAvailable()) {
            counters.add(MachineCounters.readCounters(Transaction.readClockMicros()));
        }
    }

    public void addRole(String role, Supplier<LongStream> pids) {
        pidsByRole.put(role, pids);
    }

    public List<Sample> getSamples(long clockOffsetMicros) {
        return samples.stream()
                .map(sample -> new Sample(
                        sample.role(),
                        sample.startMicros() + clockOffsetMicros,
                        sample.endMicros() + clockOffsetMicros,
                        sample.cpuSeconds(),
                        sample.writtenBytes(),
                        sample.anonymousKib(),
                        sample.peakResidentKib()))
                .toList();
    }

    /** Returns the current memory of a process, or an empty object where {@code /proc} does not have it. */
    public static ObjectNode describeMemory(long pid) {
        Path statusFile = Path.of("/proc", Long.toString(pid), "status");
        if (!Files.exists(statusFile)) {
            return Figures.createObject();
        }
        String status = FileTrees.readText(statusFile);
        return Figures.createObject()
                .put("anonymousMib", parseField(status, "RssAnon") / 1024)
                .put("residentMib", parseField(status, "VmRSS") / 1024);
    }

    private void takeSamples() {
        Interval interval = Interval.since(previousMicros);
        previousMicros = interval.endMicros();
        pidsByRole.forEach((role, pids) -> {
            List<Reading> increments = pids.get()
                    .boxed()
                    .flatMap(pid -> readIncrement(pid).stream())
                    .toList();
            samples.add(new Sample(
                    role,
                    interval.startMicros(),
                    interval.endMicros(),
                    increments.stream().mapToLong(Reading::cpuTicks).sum() / TICKS_PER_SECOND,
                    increments.stream().mapToLong(Reading::writtenBytes).sum(),
                    increments.stream().mapToLong(Reading::anonymousKib).sum(),
                    increments.stream()
                            .mapToLong(Reading::peakResidentKib)
                            .max()
                            .orElse(0)));
        });
    }

    /** Returns the counters' growth since the previous call, or nothing if the process has exited. */
    private Optional<Reading> readIncrement(long pid) {
        Path directory = Path.of("/proc", Long.toString(pid));
        try {
            String stat = Files.readString(directory.resolve("stat"));
            String status = Files.readString(directory.resolve("status"));
            String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
            Path io = directory.resolve("io");
            Reading current = new Reading(
                    Long.parseLong(fields[11]) + Long.parseLong(fields[12]),
                    Files.isReadable(io) ? parseField(Files.readString(io), "write_bytes") : 0,
                    parseField(status, "RssAnon"),
                    parseField(status, "VmHWM"));
            Reading previous = Objects.requireNonNullElse(previousReadings.put(pid, current), new Reading(0, 0, 0, 0));
            return Optional.of(new Reading(
                    current.cpuTicks() - previous.cpuTicks(),
                    current.writtenBytes() - previous.writtenBytes(),
                    current.anonymousKib(),
                    current.peakResidentKib()));
        } catch (IOException e) {
            previousReadings.remove(pid);
            return Optional.empty();
        }
    }

    private static long parseField(String text, String name) {
        Matcher matcher = Pattern.compile("\n" + name + ":\\s*(\\d+)").matcher(text);
        return matcher.find() ? Long.parseLong(matcher.group(1)) : 0;
    }

    @Override
    public void close() {
        task.close();
        counterTask.close();
    }
}
