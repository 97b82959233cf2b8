package dev.slicerelay.benchmark.measure;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.slicerelay.finvale.Transaction.Commit;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Where the time of one move went: when offices and machines passed each phase, and what the machines did meanwhile. */
public final class MoveBreakdown {
    private static final int LAST_MACHINE_COUNT = 3;

    private final Observations observations;
    private final long originMicros;
    /** The machines with a gainer or loser, the last to commit first. */
    private final List<OfficeMachine> officeMachines;

    private record OfficeMachine(MachineReport report, List<DeliveryLog.Entry> deliveries) {
        long findLastMicros(ToLongFunction<DeliveryLog.Entry> phase) {
            return deliveries.stream().mapToLong(phase).max().orElseThrow();
        }
    }

    public MoveBreakdown(Observations observations, Commit commit) {
        this.observations = observations;
        originMicros = observations.getRecording().findCommitMicros(commit);
        officeMachines = observations.getMachines().stream()
                .map(report -> new OfficeMachine(
                        report,
                        observations.findDeliveries(
                                commit,
                                commit.offices().stream()
                                        .filter(report.deliveries()::containsKey)
                                        .toList())))
                .filter(machine -> !machine.deliveries().isEmpty())
                .sorted(Comparator.comparingLong(machine -> -machine.findLastMicros(DeliveryLog.Entry::commitMicros)))
                .toList();
    }

    public ObjectNode toJson() {
        ObjectNode breakdown = Figures.createObject();
        ObjectNode phases = breakdown.putObject("phases");
        phases.set("first message", describePhase(DeliveryLog.Entry::beginMicros));
        phases.set("last chunk", describePhase(MoveBreakdown::getReceivedMicros));
        phases.set("committed", describePhase(DeliveryLog.Entry::commitMicros));

        Interval untilNinetyPercent =
                new Interval(originMicros, findQuantile(streamOfficeMicros(DeliveryLog.Entry::commitMicros), 0.9));
        ObjectNode usage = breakdown.putObject("usageUntil90Percent");
        usage.set(
                "office machines",
                MachineCounters.describeUsage(
                        officeMachines.stream().map(OfficeMachine::report).toList(), untilNinetyPercent));
        observations.getMachines().stream()
                .filter(report -> report.deliveries().isEmpty())
                .collect(Collectors.groupingBy(
                        report -> report.name().startsWith("edge-") ? "edge machines" : report.name(),
                        TreeMap::new,
                        Collectors.toList()))
                .forEach(
                        (name, reports) -> usage.set(name, MachineCounters.describeUsage(reports, untilNinetyPercent)));
        officeMachines.stream()
                .limit(LAST_MACHINE_COUNT)
                .map(this::describeMachine)
                .forEach(breakdown.putArray("lastMachines")::add);
        return breakdown;
    }

    private ObjectNode describePhase(ToLongFunction<DeliveryLog.Entry> phase) {
        ObjectNode figures = Figures.createObject();
        figures.set("offices", describeQuantiles(streamOfficeMicros(phase)));
        return figures.set(
                "machines",
                describeQuantiles(officeMachines.stream().mapToLong(machine -> machine.findLastMicros(phase))));
    }

    private LongStream streamOfficeMicros(ToLongFunction<DeliveryLog.Entry> phase) {
        return officeMachines.stream()
                .flatMap(machine -> machine.deliveries().stream())
                .mapToLong(phase);
    }

    private ObjectNode describeQuantiles(LongStream micros) {
        long[] values = micros.toArray();
        return Figures.createObject()
                .put("halfSeconds", toElapsedSeconds(findQuantile(LongStream.of(values), 0.5)))
                .put("ninetyPercentSeconds", toElapsedSeconds(findQuantile(LongStream.of(values), 0.9)))
                .put("lastSeconds", toElapsedSeconds(findQuantile(LongStream.of(values), 1)));
    }

    /** Returns the least value that {@code fraction} of {@code values} do not exceed. */
    private static long findQuantile(LongStream values, double fraction) {
        long[] sorted = values.sorted().toArray();
        return sorted[(int) Math.ceil(fraction * sorted.length) - 1];
    }

    private ObjectNode describeMachine(OfficeMachine machine) {
        long endMicros = machine.findLastMicros(DeliveryLog.Entry::commitMicros);
        return Figures.createObject()
                .put("name", machine.report().name())
                .put("officeCount", machine.deliveries().size())
                .put("receivedSeconds", toElapsedSeconds(machine.findLastMicros(MoveBreakdown::getReceivedMicros)))
                .put("committedSeconds", toElapsedSeconds(endMicros))
                .set(
                        "usage",
                        MachineCounters.describeUsage(
                                List.of(machine.report()), new Interval(originMicros, endMicros)));
    }

    private double toElapsedSeconds(long micros) {
        return Figures.toSeconds(micros - originMicros);
    }

    private static long getReceivedMicros(DeliveryLog.Entry delivery) {
        return Objects.requireNonNullElse(delivery.receivedMicros(), delivery.beginMicros());
    }
}
