package dev.slicerelay.benchmark.measure;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.stream.DoubleStream;

/** Builds the JSON objects of a result. */
public final class Figures {
    public static final ObjectMapper JSON = new ObjectMapper();

    /** A step whose duration is measured. */
    @FunctionalInterface
    public interface Step {
        void run() throws Exception;
    }

    private Figures() {}

    public static ObjectNode createObject() {
        return JSON.createObjectNode();
    }

    public static double toSeconds(long micros) {
        return roundValue(micros / 1e6);
    }

    public static double roundValue(double value) {
        return Math.round(value * 1000) / 1000.0;
    }

    public static double measureSeconds(Step step) throws Exception {
        long startNanos = System.nanoTime();
        step.run();
        return toSeconds((System.nanoTime() - startNanos) / 1000);
    }

    /** Returns the minimum, median and maximum of {@code values}, or an empty object if there are none. */
    public static ObjectNode summarizeValues(DoubleStream values) {
        double[] sorted = values.sorted().toArray();
        return sorted.length == 0
                ? createObject()
                : createObject()
                        .put("min", roundValue(sorted[0]))
                        .put("median", roundValue((sorted[(sorted.length - 1) / 2] + sorted[sorted.length / 2]) / 2))
                        .put("max", roundValue(sorted[sorted.length - 1]));
    }
}
