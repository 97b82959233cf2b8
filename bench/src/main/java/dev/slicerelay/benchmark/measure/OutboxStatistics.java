package dev.slicerelay.benchmark.measure;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;

/** The writes that offices committed to their outboxes in one interval. */
public record OutboxStatistics(List<OutboxWrite> writes, Interval interval) {
    /** Throws unless the source has gained exactly the orders that the offices saw applied. */
    public void requireOrderCount(long sourceOrderCount) {
        long appliedCount = writes.stream()
                .filter(write -> write.isOrder() && write.rejectionReason() == null)
                .count();
        if (appliedCount != sourceOrderCount) {
            throw new IllegalStateException(
                    "the offices saw " + appliedCount + " orders applied, but the source gained " + sourceOrderCount);
        }
    }

    public ObjectNode toJson() {
        ObjectNode figures = Figures.createObject().put("count", writes.size());
        if (writes.isEmpty()) {
            return figures;
        }
        long[] sortedMicros =
                writes.stream().mapToLong(OutboxWrite::decisionMicros).sorted().toArray();
        return figures.put(
                        "rowsPerSecond",
                        Math.round(
                                writes.stream().mapToLong(OutboxWrite::rowCount).sum() / interval.toSeconds()))
                .put("medianSeconds", Figures.toSeconds(sortedMicros[sortedMicros.length / 2]))
                .put("p99Seconds", Figures.toSeconds(sortedMicros[(int) (sortedMicros.length * 0.99)]))
                .put("maxSeconds", Figures.toSeconds(sortedMicros[sortedMicros.length - 1]))
                .putPOJO(
                        "rejectedCounts",
                        writes.stream()
                                .map(OutboxWrite::rejectionReason)
                                .filter(Objects::nonNull)
                                .collect(Collectors.groupingBy(reason -> reason, Collectors.counting())));
    }
}
