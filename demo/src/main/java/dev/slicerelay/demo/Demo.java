package dev.slicerelay.demo;

import dev.slicerelay.finvale.Dataset;
import dev.slicerelay.finvale.Generator;
import dev.slicerelay.finvale.Move;
import dev.slicerelay.finvale.OfficeWriteMix;
import dev.slicerelay.finvale.Parallel;
import dev.slicerelay.finvale.PeakLoad;
import dev.slicerelay.finvale.Scale;
import dev.slicerelay.finvale.TableDefinition;
import dev.slicerelay.finvale.Transaction;
import dev.slicerelay.finvale.TransactionMix;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.EdgeProcess;
import dev.slicerelay.testkit.Launcher;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.Ports;
import dev.slicerelay.testkit.PostgresServer;
import dev.slicerelay.testkit.RelayProcess;
import dev.slicerelay.testkit.TcpProxy;
import dev.slicerelay.testkit.oracle.SliceOracle;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** A scripted run of a whole cluster on this machine, under Finvale traffic. Each step checks what it reports. */
public final class Demo {
    private static final Scale SCALE = new Scale(1, 200_000, 12, 1, 10_000, 8, 2);
    private static final PeakLoad.Settings LOAD = new PeakLoad.Settings(500, 20, 8);
    private static final int RELAY_COUNT = 3;

    /** The offices from this id on are in region 1, behind an edge. */
    private static final int FIRST_REGIONAL_OFFICE = 9;

    private static final int STEP_COUNT = 9;
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private final Dataset dataset = new Dataset(SCALE);
    private final Move move = dataset.getMoves().getFirst();
    private final String consoleAddress = "127.0.0.1:" + Ports.allocatePort();
    private final LocalCluster cluster;
    private final Database source;
    private final PrintWriter output;
    private int stepNumber;

    /** The edge's link to a relay. */
    @SuppressWarnings("NullAway.Init")
    private TcpProxy uplink;

    private Demo(LocalCluster cluster, PrintWriter output) {
        this.cluster = cluster;
        this.source = cluster.getSource();
        this.output = output;
    }

    /** Returns the exit status. Every process and file is removed when the demo or this JVM ends. */
    public static int runDemo(Path launcher, boolean keepRunning, PrintWriter output) throws Exception {
        try (PostgresServer server = PostgresServer.start(Map.of());
                LocalCluster cluster = LocalCluster.create(new Launcher(launcher), server.createDatabase("finvale"))) {
            Demo demo = new Demo(cluster, output);
            demo.startCluster();
            try (PeakLoad _ = demo.startLoad()) {
                demo.showReassignment();
                demo.showLateCommit();
                demo.showRefusal();
                demo.showOfflineOrder();
                demo.showEdge();
                demo.showRelayFailure();
            }
            boolean exact = demo.verifyOffices();
            if (keepRunning) {
                demo.runUntilInterrupted(launcher);
            }
            return exact ? 0 : 1;
        }
    }

    private void startCluster() throws Exception {
        printStep("Head office");
        Generator.generateDatabase(dataset, source);
        source.execute("UPDATE office SET region_id = CASE WHEN id >= " + FIRST_REGIONAL_OFFICE + " THEN 1 ELSE 2 END");
        cluster.installRules(
                Dataset.readRules().replace("offices: office", "offices: {table: office, region_column: region_id}")
                        + OfficeWriteMix.prepareSource(source));
        printLine(
                "PostgreSQL holds %,d rows in %d tables, and capture is installed.",
                dataset.getTotalRowCount(), TableDefinition.ALL.size());
        printStep("Relays and offices");
        cluster.startRelay("--http", consoleAddress);
        while (cluster.getRelays().size() < RELAY_COUNT) {
            cluster.startRelay();
        }
        cluster.createAllTokens();
        uplink = cluster.startProxy(cluster.getRelays().getFirst().getPort());
        EdgeProcess edge = cluster.startRegionEdge("1", List.of(uplink.getAddress()));
        for (int office : dataset.getOffices()) {
            String id = Integer.toString(office);
            cluster.startOffice(
                    id,
                    cluster.createOfficeDatabase(id, DatabaseKind.SQLITE),
                    office < FIRST_REGIONAL_OFFICE ? cluster.getRelayAddresses() : List.of(edge.getAddress()));
        }
        cluster.waitForOffices(cluster.getOffices());
        printLine(
                "%d relay processes have loaded the slices of %d office processes into SQLite, over TLS.",
                RELAY_COUNT, SCALE.officeCount());
        printLine(
                "Offices %d to %d are in one region, and connect to its edge.",
                FIRST_REGIONAL_OFFICE, SCALE.officeCount());
        printLine("From now on, head office writes %d changes a second.", LOAD.changeRate());
    }

    private PeakLoad startLoad() {
        return new PeakLoad(source, new TransactionMix(dataset, source), LOAD, _ -> {});
    }

    private void showReassignment() throws SQLException {
        printStep("A reassignment");
        printLine(
                "One transaction moves a list of %,d prices into %d offices and out of %d.",
                SCALE.movedPriceCount(), SCALE.gainerCount(), SCALE.loserCount());
        List<Integer> examples =
                List.of(move.gainers().getFirst(), move.losers().getFirst());
        List<String> before = examples.stream().map(this::describeCatalog).toList();
        try (Connection connection = source.connect()) {
            Transaction.createMove(move).executeOn(connection);
        }
        String listQuery =
                "SELECT count(*) FROM price_list WHERE id = " + move.list().id();
        double seconds = measureSeconds(() -> {
            move.gainers().forEach(office -> waitForValue(office, listQuery, 1));
            move.losers().forEach(office -> waitForValue(office, listQuery, 0));
        });
        printLine("All have applied it after %.2f s, with the products that the prices reference:", seconds);
        for (int index = 0; index < examples.size(); index++) {
            printLine(
                    "  office %2d: %s -> %s",
                    examples.get(index), before.get(index), describeCatalog(examples.get(index)));
        }
    }

    private String describeCatalog(int office) {
        Database database = getOffice(office).getDatabase();
        return String.format(
                Locale.ROOT,
                "%,d prices, %,d products",
                database.queryLong("SELECT count(*) FROM price"),
                database.queryLong("SELECT count(*) FROM product"));
    }

    private void showLateCommit() throws SQLException {
        printStep("A transaction that commits late");
        try (Connection connection = source.connect();
                Statement statement = connection.createStatement()) {
            connection.setAutoCommit(false);
            statement.execute(formatCarrierInsert(1001));
            source.execute(formatCarrierInsert(1002));
            printLine("The insert of carrier 1001 stays open, while the later insert of carrier 1002 commits.");
            waitForCarrier(1002);
            printLine("Office 1 has the new carriers %s.", readNewCarriers());
            connection.commit();
        }
        waitForCarrier(1001);
        printLine("After the first transaction commits, office 1 has %s.", readNewCarriers());
    }

    private void showRefusal() {
        printStep("A refused row");
        Database office = getOffice(1).getDatabase();
        office.execute(
                "CREATE TRIGGER refuse_carrier BEFORE INSERT ON carrier BEGIN SELECT RAISE(ABORT, 'carrier is not approved here'); END");
        source.execute(
                formatCarrierInsert(1003) + "; INSERT INTO shipping_method VALUES (2001, 1003, 'Overnight', 24.50)");
        printLine("A local trigger at office 1 rejects carrier 1003, which shipping method 2001 references.");
        Polling.waitUntil(
                "the refusal is reported",
                TIMEOUT,
                () -> cluster.runCommand("parked", "list").stdout().contains("2001"));
        printCommand("parked", "list");
        office.execute("DROP TRIGGER refuse_carrier");
        printLine("The office drops its trigger.");
        printCommand("parked", "retry");
        waitForValue(1, "SELECT count(*) FROM shipping_method WHERE id = 2001", 1);
        printLine("Both rows have arrived.");
    }

    private void showOfflineOrder() {
        printStep("An order at an offline office");
        OfficeProcess office = getOffice(2);
        Database database = office.getDatabase();
        office.stop();
        String operations = String.format(
                Locale.ROOT,
                """
                [{"insert": "sales_order", "values": {"customer_id": %d, "reference": "OFFLINE-1", "status": "open",
                   "total": "59.80", "ordered_on": "%3$tF", "updated_at": "%3$s"}},
                 {"insert": "order_line", "values": {"sales_order_id": {"from": 0, "column": "id"}, "product_id": %2$d,
                   "quantity": 2, "unit_price": "29.90", "updated_at": "%3$s"}}]""",
                database.queryLong("SELECT min(id) FROM customer"),
                database.queryLong("SELECT min(product_id) FROM price"),
                OffsetDateTime.now(ZoneOffset.UTC).truncatedTo(ChronoUnit.MILLIS));
        String insert = "INSERT INTO slicerelay_outbox (operations) VALUES ('" + operations + "');";
        printLine("Office 2 goes offline, and its till takes an order:");
        insert.lines().forEach(line -> printLine("  %s", line));
        database.execute(insert);
        printOrder(database);
        office.start();
        printLine("The office returns.");
        waitForValue(2, "SELECT count(*) FROM slicerelay_outbox WHERE state = 'pending'", 0);
        printOrder(database);
    }

    private void printOrder(Database office) {
        String query = "SELECT reference, total FROM %s WHERE reference = 'OFFLINE-1'";
        printLine(
                "The write is %s. The till sees %s in sales_order_merged, and head office has %s.",
                office.queryRows("SELECT state FROM slicerelay_outbox").getFirst(),
                office.queryRows(query.replace("%s", "sales_order_merged")),
                source.queryRows(query.replace("%s", "sales_order")));
    }

    private void showEdge() {
        printStep("An edge");
        printLine(
                "The region's edge holds only the rows of its offices. Each has crossed its uplink once, in %,d kB so far.",
                uplink.getDownstreamByteCount() / 1000);
        uplink.blackhole();
        source.execute(formatCarrierInsert(1005));
        waitForValue(1, "SELECT count(*) FROM carrier WHERE id = 1005", 1);
        printLine(
                "The uplink fails, and the edge keeps its offices at the last position. Carrier 1005 reaches only the other offices.");
        uplink.heal();
        printLine(
                "The uplink returns, and every office has that row after %.2f s.",
                measureSeconds(() -> waitForCarrier(1005)));
    }

    private void showRelayFailure() {
        printStep("A relay failure");
        RelayProcess relay = cluster.getRelays().getLast();
        relay.kill();
        double seconds = measureSeconds(() -> {
            source.execute(formatCarrierInsert(1004));
            waitForCarrier(1004);
        });
        printLine(
                "Relay %s is killed. A row inserted afterwards reaches every office in %.2f s.",
                relay.getAddress(), seconds);
        cluster.waitForOffices(cluster.getOffices());
        printCommand("status");
    }

    private boolean verifyOffices() throws Exception {
        printStep("Verification");
        printLine("Writes stop, and each office is compared with its slice as plain SQL computes it at the source.");
        cluster.waitForOffices(cluster.getOffices());
        SliceOracle oracle = new SliceOracle(source, Dataset.readRules());
        List<SliceOracle.SliceComparison> comparisons = Parallel.map(
                cluster.getOffices(),
                Parallel.CORE_COUNT,
                office -> oracle.compareOffice(office.getOfficeId(), office.getDatabase()));
        for (int office : dataset.getOffices()) {
            comparisons
                    .get(office - 1)
                    .differences()
                    .forEach(difference -> printLine("office %d: %s", office, difference));
        }
        long exactCount = comparisons.stream()
                .filter(comparison -> comparison.differences().isEmpty())
                .count();
        printLine(
                "%d of %d offices are exact (%,d rows compared).",
                exactCount,
                comparisons.size(),
                comparisons.stream()
                        .mapToLong(SliceOracle.SliceComparison::expectedRowCount)
                        .sum());
        return exactCount == comparisons.size();
    }

    private void runUntilInterrupted(Path launcher) throws InterruptedException {
        cluster.getRelays().forEach(RelayProcess::start);
        try (PeakLoad _ = startLoad()) {
            output.println("\nThe cluster keeps running under load. Ctrl-C stops it and deletes its files.");
            printLine("Console:   http://%s/", consoleAddress);
            printLine("Office 1:  %s", getOffice(1).getDatabase().getTarget());
            printLine(
                    "Commands:  export SLICERELAY_SOURCE='%s'",
                    source.getTarget().replaceFirst("^jdbc:", ""));
            printLine("           %s status", launcher);
            Thread.currentThread().join();
        }
    }

    private static double measureSeconds(Runnable step) {
        long startNanos = System.nanoTime();
        step.run();
        return (System.nanoTime() - startNanos) / 1e9;
    }

    private static String formatCarrierInsert(int carrierId) {
        return "INSERT INTO carrier VALUES (" + carrierId + ", 'Carrier " + carrierId + "', '+358 95550100')";
    }

    private List<String> readNewCarriers() {
        return getOffice(1).getDatabase().queryRows("SELECT id FROM carrier WHERE id > 1000 ORDER BY id");
    }

    private void waitForCarrier(int carrierId) {
        dataset.getOffices()
                .forEach(office -> waitForValue(office, "SELECT count(*) FROM carrier WHERE id = " + carrierId, 1));
    }

    private void waitForValue(int office, String query, long expectedValue) {
        Polling.waitUntil(
                "office " + office + " returns " + expectedValue + " for " + query,
                TIMEOUT,
                () -> getOffice(office).getDatabase().queryLong(query) == expectedValue);
    }

    private OfficeProcess getOffice(int office) {
        return cluster.getOffices().get(office - 1);
    }

    private void printCommand(String... arguments) {
        printLine("$ slicerelay %s", String.join(" ", arguments));
        cluster.runCommand(arguments).requireSuccess().lines().forEach(line -> printLine("  %s", line));
    }

    private void printStep(String title) {
        stepNumber++;
        output.println((stepNumber == 1 ? "[" : "\n[") + stepNumber + "/" + STEP_COUNT + "] " + title);
        output.flush();
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private void printLine(String format, Object... arguments) {
        output.println("      " + String.format(Locale.ROOT, format, arguments));
        output.flush();
    }
}
