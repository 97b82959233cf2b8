package dev.slicerelay.benchmark.measure;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;

/** The distribution of lag over (transaction, office) pairs: in total, by office and by commit time. */
public final class LagStatistics {
    private static final long BUCKET_MICROS = 500_000;
    /** The lag that an undelivered change counts as. */
    private static final long UNDELIVERED_MICROS = TimeUnit.HOURS.toMicros(1);

    private final Histogram total = new Histogram(3);
    private final Map<Integer, Histogram> byOffice = new HashMap<>();
    private final Map<Long, Histogram> byBucket = new TreeMap<>();
    private long undeliveredCount;

    /** Records the transactions that committed at {@code commitMicros} and that {@code delivery}, if any, brought to {@code office}. */
    void recordDelivery(int office, long[] commitMicros, Optional<DeliveryLog.Entry> delivery) {
        for (long micros : commitMicros) {
            if (delivery.isPresent()) {
                recordLag(office, micros, delivery.orElseThrow().commitMicros() - micros);
            } else {
                recordUndelivered(office, micros);
            }
        }
    }

    void recordLag(int office, long commitMicros, long lagMicros) {
        long value = Math.max(0, lagMicros);
        total.recordValue(value);
        byOffice.computeIfAbsent(office, _ -> new Histogram(2)).recordValue(value);
        byBucket.computeIfAbsent(commitMicros / BUCKET_MICROS, _ -> new Histogram(2))
                .recordValue(value);
    }

    void recordUndelivered(int office, long commitMicros) {
        undeliveredCount++;
        recordLag(office, commitMicros, UNDELIVERED_MICROS);
    }

    public ObjectNode toJson() {
        return Figures.createObject()
                .put("sampleCount", total.getTotalCount())
                .put("undeliveredCount", undeliveredCount)
                .put("p50Millis", getMillis(total, 50))
                .put("p99Millis", getMillis(total, 99))
                .put("maxMillis", getMillis(total, 100))
                .put(
                        "worstOfficeP99Millis",
                        byOffice.values().stream()
                                .mapToLong(office -> getMillis(office, 99))
                                .max()
                                .orElse(0));
    }

    /** Returns {@code percentile} for each half second of commit time, counted from {@code originMicros}. */
    public LagPlot.Series createSeries(String label, double percentile, long originMicros) {
        return new LagPlot.Series(
                label,
                byBucket.entrySet().stream()
                        .map(bucket -> new LagPlot.Point(
                                Figures.toSeconds(bucket.getKey() * BUCKET_MICROS + BUCKET_MICROS / 2 - originMicros),
                                getMillis(bucket.getValue(), percentile)))
                        .toList());
    }

    private static long getMillis(Histogram histogram, double percentile) {
        return Math.ceilDiv(histogram.getValueAtPercentile(percentile), 1000);
    }
}
