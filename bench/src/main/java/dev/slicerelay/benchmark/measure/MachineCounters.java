package dev.slicerelay.benchmark.measure;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;

/** The cumulative CPU, disk and network counters of a whole machine, from Linux's {@code /proc}. */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record MachineCounters(
        long micros,
        long userTicks,
        long kernelTicks,
        long idleTicks,
        long diskWaitTicks,
        long stolenTicks,
        long readBytes,
        long writtenBytes,
        long receivedBytes,
        long sentBytes) {
    private static final Path STAT_FILE = Path.of("/proc/stat");
    private static final int SECTOR_SIZE = 512;

    static boolean isAvailable() {
        return Files.exists(STAT_FILE);
    }

    /** Omits loop and other stacked block devices. A tunnel repeats traffic, so only the busiest network interface counts. */
    static MachineCounters readCounters(long micros) throws IOException {
        long[] ticks = parseNumbers(Files.readAllLines(STAT_FILE).getFirst(), 1);
        List<long[]> disks = Files.readAllLines(Path.of("/proc/diskstats")).stream()
                .filter(line -> Files.exists(Path.of("/sys/block", splitFields(line)[2], "device")))
                .map(line -> parseNumbers(line, 3))
                .toList();
        List<long[]> interfaces = Files.readAllLines(Path.of("/proc/net/dev")).stream()
                .skip(2)
                .filter(line -> !splitFields(line)[0].equals("lo"))
                .map(line -> parseNumbers(line, 1))
                .toList();
        return new MachineCounters(
                micros,
                ticks[0] + ticks[1],
                ticks[2] + ticks[5] + ticks[6],
                ticks[3],
                ticks[4],
                ticks[7],
                SECTOR_SIZE * disks.stream().mapToLong(disk -> disk[2]).sum(),
                SECTOR_SIZE * disks.stream().mapToLong(disk -> disk[6]).sum(),
                interfaces.stream().mapToLong(counters -> counters[0]).max().orElse(0),
                interfaces.stream().mapToLong(counters -> counters[8]).max().orElse(0));
    }

    private static String[] splitFields(String line) {
        return line.strip().split("[ :]+", -1);
    }

    private static long[] parseNumbers(String line, int firstFieldIndex) {
        return Arrays.stream(splitFields(line))
                .skip(firstFieldIndex)
                .mapToLong(Long::parseLong)
                .toArray();
    }

    MachineCounters addClockOffset(long offsetMicros) {
        return new MachineCounters(
                micros + offsetMicros,
                userTicks,
                kernelTicks,
                idleTicks,
                diskWaitTicks,
                stolenTicks,
                readBytes,
                writtenBytes,
                receivedBytes,
                sentBytes);
    }

    /** Returns the shares of the CPU time of {@code machines} in {@code interval}, and the mean traffic of one machine. */
    static ObjectNode describeUsage(List<MachineReport> machines, Interval interval) {
        ToLongFunction<ToLongFunction<MachineCounters>> growth = counter -> machines.stream()
                .mapToLong(machine -> readCounter(machine, counter, interval.endMicros())
                        - readCounter(machine, counter, interval.startMicros()))
                .sum();
        double ticksPerPercent = Math.max(1, growth.applyAsLong(MachineCounters::sumTicks)) / 100.0;
        double bytesPerMb = 1e6 * machines.size();
        return Figures.createObject()
                .put("userPercent", Math.round(growth.applyAsLong(MachineCounters::userTicks) / ticksPerPercent))
                .put("kernelPercent", Math.round(growth.applyAsLong(MachineCounters::kernelTicks) / ticksPerPercent))
                .put(
                        "diskWaitPercent",
                        Math.round(growth.applyAsLong(MachineCounters::diskWaitTicks) / ticksPerPercent))
                .put("idlePercent", Math.round(growth.applyAsLong(MachineCounters::idleTicks) / ticksPerPercent))
                .put("stolenPercent", Math.round(growth.applyAsLong(MachineCounters::stolenTicks) / ticksPerPercent))
                .put("readMb", Math.round(growth.applyAsLong(MachineCounters::readBytes) / bytesPerMb))
                .put("writtenMb", Math.round(growth.applyAsLong(MachineCounters::writtenBytes) / bytesPerMb))
                .put("receivedMb", Math.round(growth.applyAsLong(MachineCounters::receivedBytes) / bytesPerMb))
                .put("sentMb", Math.round(growth.applyAsLong(MachineCounters::sentBytes) / bytesPerMb));
    }

    private long sumTicks() {
        return userTicks + kernelTicks + idleTicks + diskWaitTicks + stolenTicks;
    }

    /** Returns {@code counter} in the first sample at or after {@code micros}, or else in the last one. */
    private static long readCounter(MachineReport machine, ToLongFunction<MachineCounters> counter, long micros) {
        List<MachineCounters> samples = machine.counters();
        int index = SortedLists.findFirstIndex(samples, sample -> sample.micros() >= micros);
        return samples.isEmpty() ? 0 : counter.applyAsLong(samples.get(Math.min(index, samples.size() - 1)));
    }
}
