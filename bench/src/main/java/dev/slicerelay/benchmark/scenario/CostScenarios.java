package dev.slicerelay.benchmark.scenario;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.slicerelay.benchmark.deploy.RelayHost;
import dev.slicerelay.benchmark.measure.DeliveryLog;
import dev.slicerelay.benchmark.measure.Figures;
import dev.slicerelay.benchmark.measure.Interval;
import dev.slicerelay.benchmark.measure.Observations;
import dev.slicerelay.finvale.PeakLoad;
import dev.slicerelay.finvale.PriceList;
import dev.slicerelay.finvale.Transaction;
import dev.slicerelay.finvale.Transaction.Commit;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.Polling;
import java.io.ByteArrayOutputStream;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.postgresql.PGConnection;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What replication costs the source, a relay and the network. */
final class CostScenarios {
    private static final Logger LOG = LoggerFactory.getLogger(CostScenarios.class);
    private static final int WRITER_COUNT = 192;
    private static final int REPETITION_COUNT = 3;

    /** With the default of 30 seconds, the backlog has 2 minutes of load. */
    private static final int BACKLOG_INTERVAL_COUNT = 4;

    private static final Duration BACKLOG_TIMEOUT = Duration.ofMinutes(10);

    private CostScenarios() {}

    /** Alternates durable single-row updates of captured prices with the same updates of an uncaptured copy. */
    static Scenario.Evaluation runCaptureCost(Workload workload) throws Exception {
        List<PriceList> lists = workload.createLists(workload.scaleSize(900_000), List.of());
        long firstId = lists.getFirst().firstPriceId();
        long endId = lists.getLast().firstPriceId() + lists.getLast().priceCount();
        Database source = workload.getSource();
        source.execute("CREATE TABLE uncaptured_price (LIKE price INCLUDING ALL);"
                + " INSERT INTO uncaptured_price SELECT * FROM price WHERE id >= " + firstId
                + "; ALTER TABLE uncaptured_price ADD FOREIGN KEY (price_list_id) REFERENCES price_list,"
                + " ADD FOREIGN KEY (product_id) REFERENCES product");
        workload.drainDeliveries();
        double[] uncapturedRates = new double[REPETITION_COUNT];
        double[] capturedRates = new double[REPETITION_COUNT];
        for (int index = 0; index < REPETITION_COUNT; index++) {
            uncapturedRates[index] = measureUpdateRate(workload, "uncaptured_price", firstId, endId);
            capturedRates[index] = measureUpdateRate(workload, "price", firstId, endId);
        }
        source.execute("DROP TABLE uncaptured_price");
        ObjectNode figures = Figures.createObject();
        figures.set("uncapturedUpdatesPerSecond", Figures.summarizeValues(Arrays.stream(uncapturedRates)));
        figures.set("capturedUpdatesPerSecond", Figures.summarizeValues(Arrays.stream(capturedRates)));
        figures.set(
                "throughputRatio",
                Figures.summarizeValues(IntStream.range(0, REPETITION_COUNT)
                        .mapToDouble(index -> capturedRates[index] / uncapturedRates[index])));
        return _ -> figures;
    }

    private static double measureUpdateRate(Workload workload, String table, long firstId, long endId)
            throws Exception {
        LongAdder commitCount = new LongAdder();
        AtomicBoolean stopped = new AtomicBoolean();
        Callable<Boolean> writer = () -> {
            try (Connection connection = PeakLoad.openClient(workload.getSource());
                    PreparedStatement update = connection.prepareStatement(
                            "UPDATE " + table + " SET amount = amount + 0.01, updated_at = now() WHERE id = ?")) {
                while (!stopped.get()) {
                    update.setLong(1, ThreadLocalRandom.current().nextLong(firstId, endId));
                    commitCount.add(update.executeUpdate());
                }
                return true;
            }
        };
        try (ExecutorService executor = Executors.newFixedThreadPool(WRITER_COUNT)) {
            List<Future<Boolean>> writers = Stream.generate(() -> executor.submit(writer))
                    .limit(WRITER_COUNT)
                    .toList();
            workload.sleepForFraction(0.1);
            commitCount.reset();
            double seconds = workload.sleepForFraction(1 / 3.0).toSeconds();
            double rate = Math.rint(commitCount.doubleValue() / seconds);
            stopped.set(true);
            for (Future<Boolean> future : writers) {
                future.get();
            }
            return rate;
        }
    }

    /** An office gains a second list with the products of one that it holds, so the delivery has only price rows. */
    static Scenario.Evaluation runPriceBytes(Workload workload) throws Exception {
        List<Integer> offices = List.of(1);
        PriceList original = workload.createLists(1, offices).getFirst();
        PriceList copy = new PriceList(
                original.id() + 1,
                original.firstPriceId() + original.priceCount(),
                original.priceCount(),
                original.productCount(),
                List.of());
        workload.getSource()
                .execute(
                        "INSERT INTO price_list SELECT id + 1, currency_id, name, valid_from FROM price_list WHERE id = "
                                + original.id()
                                + "; INSERT INTO price SELECT id + " + original.priceCount()
                                + ", price_list_id + 1, product_id, amount,"
                                + " minimum_quantity, discount_percent, valid_from, updated_at FROM price WHERE price_list_id = "
                                + original.id());
        ByteArrayOutputStream copyText = new ByteArrayOutputStream();
        try (Connection connection = workload.getSource().connect()) {
            connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyOut("COPY (SELECT * FROM price WHERE price_list_id = " + copy.id() + ") TO STDOUT", copyText);
        }
        workload.drainDeliveries();
        Commit commit =
                workload.commitTransaction(Transaction.createListReassignment(List.of(copy), offices, List.of()));
        return observations -> {
            DeliveryLog.Entry delivery =
                    observations.findDeliveries(commit, offices).getFirst();
            return Figures.createObject()
                    .put("rowCount", delivery.rowCount())
                    .put("wireByteCount", delivery.byteCount())
                    .put("copyTextByteCount", copyText.size())
                    .put("ratio", Figures.roundValue(delivery.byteCount() / (double) copyText.size()));
        };
    }

    /** Relays resume with 10 million records of one office in the journal; another office's delivery follows them. */
    static Scenario.Evaluation runRelayThroughput(Workload workload) throws Exception {
        List<PriceList> lists = workload.createLists(workload.scaleSize(2_000_000), List.of(1));
        workload.drainDeliveries();
        List<RelayHost> relays = workload.getDeployment().getRelays();
        relays.forEach(relay -> relay.getProcess().pause());
        int recordCount = workload.scaleSize(10_000_000);
        workload.updatePrices(lists, recordCount);
        Commit last = workload.commitTransaction(Transaction.createBroadcast());
        long startMicros = Transaction.readClockMicros();
        relays.forEach(relay -> relay.getProcess().resume());
        return observations -> {
            Interval interval = new Interval(
                    startMicros,
                    observations.findDeliveries(last, last.offices()).stream()
                            .mapToLong(DeliveryLog.Entry::commitMicros)
                            .min()
                            .orElseThrow());
            return describeThroughput(observations, recordCount, interval);
        };
    }

    /** One relay resumes with a backlog of the peak load, which another relay has divided into horizons. */
    static Scenario.Evaluation runRelayBacklog(Workload workload) throws Exception {
        List<RelayHost> relays = workload.getDeployment().getRelays();
        if (relays.size() < 2) {
            throw new IllegalArgumentException("relay-backlog needs --relays 2 or more, found " + relays.size());
        }
        RelayHost relay = relays.getFirst();
        long firstHorizon;
        try (PeakLoad _ = workload.startLoad(Workload.MAXIMUM_TRANSACTION_ROW_COUNT)) {
            firstHorizon = relay.readHorizon();
            relay.getProcess().pause();
            workload.sleepForFraction(BACKLOG_INTERVAL_COUNT);
        }
        long lastHorizon = relays.getLast().readHorizon();
        long recordCount = workload.getSource()
                .queryLong("SELECT count(*) FROM slicerelay.horizon earlier, slicerelay.horizon later,"
                        + " slicerelay.read_batch(earlier.snapshot, later.snapshot) WHERE earlier.number = "
                        + firstHorizon + " AND later.number = " + lastHorizon);
        long startMicros = Transaction.readClockMicros();
        relay.getProcess().resume();
        Polling.waitUntil(
                "the relay reaches horizon " + lastHorizon, BACKLOG_TIMEOUT, () -> relay.readHorizon() >= lastHorizon);
        Interval interval = Interval.since(startMicros);
        return observations ->
                describeThroughput(observations, recordCount, interval).put("horizonCount", lastHorizon - firstHorizon);
    }

    private static ObjectNode describeThroughput(Observations observations, long recordCount, Interval interval) {
        return Figures.createObject()
                .put("recordCount", recordCount)
                .put("seconds", interval.toSeconds())
                .put("recordsPerSecond", Math.round(recordCount / interval.toSeconds()))
                .set("usage", observations.describeUsage(interval));
    }

    /** Times one relay from process start to readiness: after a kill at peak load, which continues, and after a shutdown. */
    static Scenario.Evaluation runRelayRestart(Workload workload) throws Exception {
        RelayHost relay = workload.getDeployment().getRelays().getFirst();
        ObjectNode figures = Figures.createObject();
        figures.set("relayBeforeRestart", relay.describeSize());
        try (PeakLoad _ = workload.startLoad(Workload.MAXIMUM_TRANSACTION_ROW_COUNT)) {
            relay.getProcess().kill();
            figures.put("afterKillSeconds", Figures.measureSeconds(relay::startRelay));
        }
        workload.drainDeliveries();
        figures.put("shutdownSeconds", Figures.measureSeconds(relay.getProcess()::stop));
        figures.put("afterShutdownSeconds", Figures.measureSeconds(relay::startRelay));
        figures.set("relayAfterRestart", relay.describeSize());
        LOG.info("Restarted the relay: {}", figures);
        return _ -> figures;
    }
}
