package dev.slicerelay.benchmark.measure;

import com.sun.management.OperatingSystemMXBean;
import dev.slicerelay.finvale.Parallel;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;

/**
 * What one machine measured in a run. Times are converted to the source's clock.
 *
 * @param warnings the warnings and errors in the nodes' logs
 * @param verifiedRowCounts the row count of each office that was found equal to its slice
 * @param connectionMicros each time at which a relay welcomed an office
 */
public record MachineReport(
        String name,
        String hardware,
        long clockErrorMicros,
        List<UsageMonitor.Sample> usage,
        List<MachineCounters> counters,
        List<String> warnings,
        Map<Integer, DeliveryLog> deliveries,
        List<Long> verifiedRowCounts,
        List<LocalWrite> localWrites,
        List<OutboxWrite> outboxWrites,
        List<Long> connectionMicros) {
    public static MachineReport createReport(UsageMonitor monitor, ClockOffset offset, List<String> warnings) {
        String hardware = Parallel.CORE_COUNT + " cores, " + Math.round(getMemoryBytes() / 0x1p30) + " GiB";
        return new MachineReport(
                monitor.getMachineName(),
                hardware,
                offset.computeErrorMicros(),
                monitor.getSamples(offset.estimateMicros()),
                monitor.getCounters(offset.estimateMicros()),
                warnings,
                Map.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of());
    }

    public static long getMemoryBytes() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    }

    public MachineReport withOffices(
            Map<Integer, DeliveryLog> deliveryLogs,
            List<Long> rowCounts,
            List<LocalWrite> writes,
            List<OutboxWrite> sentWrites,
            List<Long> connections) {
        return new MachineReport(
                name,
                hardware,
                clockErrorMicros,
                usage,
                counters,
                warnings,
                deliveryLogs,
                rowCounts,
                writes,
                sentWrites,
                connections);
    }
}
