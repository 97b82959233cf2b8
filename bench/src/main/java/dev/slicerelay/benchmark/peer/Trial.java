package dev.slicerelay.benchmark.peer;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.slicerelay.benchmark.deploy.Options;
import dev.slicerelay.benchmark.measure.ClockOffset;
import dev.slicerelay.benchmark.measure.Figures;
import dev.slicerelay.benchmark.measure.Interval;
import dev.slicerelay.benchmark.measure.MachineReport;
import dev.slicerelay.benchmark.measure.Observations;
import dev.slicerelay.benchmark.measure.Recording;
import dev.slicerelay.benchmark.measure.UsageMonitor;
import dev.slicerelay.benchmark.scenario.Workload;
import dev.slicerelay.finvale.Dataset;
import dev.slicerelay.finvale.Move;
import dev.slicerelay.finvale.Parallel;
import dev.slicerelay.finvale.PeakLoad;
import dev.slicerelay.finvale.Transaction;
import dev.slicerelay.finvale.TransactionMix;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.oracle.SliceOracle;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The measurements of one running system. Every candidate runs this same code. */
final class Trial {
    private static final Logger LOG = LoggerFactory.getLogger(Trial.class);
    private static final int CLIENT_COUNT = 64;
    private static final double MINIMUM_ACHIEVED_FRACTION = 0.95;
    private static final int MAXIMUM_P99_MILLIS = 1000;

    private final Options options;
    private final Dataset dataset;
    private final Database source;
    private final Replication replication;
    private final UsageMonitor monitor;
    private final TransactionMix mix;
    private final Recording recording;
    private final Duration duration;
    private final Map<Integer, ObjectNode> figuresByRate = new LinkedHashMap<>();

    Trial(Options options, Dataset dataset, Database source, Replication replication, UsageMonitor monitor) {
        this.options = options;
        this.dataset = dataset;
        this.source = source;
        this.replication = replication;
        this.monitor = monitor;
        mix = new TransactionMix(dataset, source);
        recording = new Recording(dataset, replication::findHorizon);
        duration = Duration.ofSeconds(options.getSeconds());
    }

    /**
     * Returns the figures, or throws if an office differs from its slice.
     *
     * @param peerRate the highest rate of logical replication, or empty if this trial determines it
     */
    ObjectNode runMeasurements(int initialRate, OptionalInt peerRate) throws Exception {
        drainDeliveries();
        try (PeakLoad _ = startLoad(peerRate.orElse(initialRate / 2))) {
            Thread.sleep(duration);
        }
        drainDeliveries();
        if (peerRate.isPresent()) {
            measureRate(peerRate.getAsInt());
        }
        int highestRate = RateSearch.findHighestRate(
                initialRate, rate -> measureRate(rate).get("sustained").asBoolean());
        int comparedRate = peerRate.orElse(highestRate);
        ObjectNode figures = Figures.createObject().put("sustainableChangesPerSecond", highestRate);
        figures.set("atPeerRate", measureRate(comparedRate));
        figures.set("move", measureMove(comparedRate / 2));
        figures.putArray("rates").addAll(figuresByRate.values());
        return figures.put("verifiedOfficeCount", verifyOffices());
    }

    /** Measures each rate once. */
    private ObjectNode measureRate(int rate) throws Exception {
        ObjectNode previous = figuresByRate.get(rate);
        if (previous != null) {
            return previous;
        }
        Interval interval;
        try (PeakLoad _ = startLoad(rate)) {
            long startMicros = Transaction.readClockMicros();
            Thread.sleep(duration);
            interval = Interval.since(startMicros);
            // The last measured transactions must propagate under load too.
            Thread.sleep(MAXIMUM_P99_MILLIS);
        }
        Observations observations = collectObservations();
        ObjectNode lag = observations.measureLag(interval, _ -> true).toJson();
        ObjectNode usage = observations.describeUsage(interval);
        long achievedRate = observations
                .describeTraffic(interval)
                .get("achievedChangesPerSecond")
                .asLong();
        double centralCores = usage.propertyStream()
                .filter(role -> role.getKey().equals("source") || role.getKey().startsWith("relay"))
                .mapToDouble(role -> role.getValue().get("cores").asDouble())
                .sum();
        ObjectNode figures = Figures.createObject()
                .put("offeredChangesPerSecond", rate)
                .put("achievedChangesPerSecond", achievedRate)
                .put(
                        "sustained",
                        achievedRate >= MINIMUM_ACHIEVED_FRACTION * rate
                                && lag.get("p99Millis").asLong() <= MAXIMUM_P99_MILLIS)
                .put("centralCores", Figures.roundValue(centralCores));
        figures.set("lag", lag);
        figures.set("usage", usage);
        LOG.info("Rate: {}", figures);
        figuresByRate.put(rate, figures);
        return figures;
    }

    private ObjectNode measureMove(int rate) throws Exception {
        Move move = dataset.getMoves().getFirst();
        long startMicros;
        Transaction.Commit commit;
        try (PeakLoad _ = startLoad(rate);
                Connection connection = PeakLoad.openClient(source)) {
            startMicros = Transaction.readClockMicros();
            commit = replication.runTransaction(Transaction.createMove(move), connection);
            recording.addMove(move, commit);
            // Waiting uses CPU, so it starts late.
            Thread.sleep(duration.dividedBy(3));
            drainDeliveries();
        }
        Observations observations = collectObservations();
        Interval interval = new Interval(
                startMicros,
                observations.findPropagation(commit, commit.offices()).endMicros());
        ObjectNode figures = Figures.createObject()
                .put("offeredChangesPerSecond", rate)
                .put("seconds", interval.toSeconds())
                .put("transactionSeconds", Figures.toSeconds(commit.commitMicros() - startMicros))
                .put(
                        "losersSeconds",
                        Figures.toSeconds(observations
                                        .findPropagation(commit, move.losers())
                                        .endMicros()
                                - startMicros));
        figures.set(
                "uninvolvedLag",
                observations
                        .measureLag(interval, move.createOfficeFilter().negate())
                        .toJson());
        figures.set("usage", observations.describeUsage(interval));
        LOG.info("Move: {}", figures);
        return figures;
    }

    /** Compares a gainer, a loser and random other offices with their slices, and returns their number. */
    private int verifyOffices() throws Exception {
        Move move = dataset.getMoves().getFirst();
        List<Integer> candidates = new ArrayList<>(dataset.getOffices());
        Collections.shuffle(candidates);
        candidates.addAll(0, List.of(move.gainers().getFirst(), move.losers().getFirst()));
        List<Integer> offices = candidates.stream()
                .distinct()
                .limit(options.getVerifiedOfficeCount() + 2L)
                .toList();
        SliceOracle oracle = new SliceOracle(source, replication.getRules());
        Parallel.forEach(
                offices,
                Parallel.CORE_COUNT,
                office -> oracle.compareOffice(office.toString(), replication.getOfficeDatabase(office))
                        .requireExact(office.toString()));
        return offices.size();
    }

    /** Starts the load, and returns after the warm-up. */
    private PeakLoad startLoad(int rate) throws InterruptedException {
        PeakLoad.Settings settings = new PeakLoad.Settings(rate, Workload.MAXIMUM_TRANSACTION_ROW_COUNT, CLIENT_COUNT);
        PeakLoad load = new PeakLoad(source, mix, settings, replication, recording::addCommit);
        Thread.sleep(duration.dividedBy(3));
        return load;
    }

    private void drainDeliveries() throws SQLException {
        try (Connection connection = source.connect()) {
            replication.waitForOffices(replication.runTransaction(Transaction.createBroadcast(), connection));
        }
    }

    private Observations collectObservations() throws SQLException {
        drainDeliveries();
        return new Observations(
                recording,
                dataset.getOffices(),
                List.of(MachineReport.createReport(monitor, ClockOffset.SAME_MACHINE, List.of())
                        .withOffices(replication.readDeliveryLogs(), List.of(), List.of(), List.of(), List.of())));
    }
}
