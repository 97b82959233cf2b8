package dev.slicerelay.system.edge;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.office.Office;
import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.RegionSchema;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.EdgeProcess;
import dev.slicerelay.testkit.FaultWarnings;
import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.RelayProcess;
import dev.slicerelay.testkit.TcpProxy;
import dev.slicerelay.testkit.oracle.SliceOracle;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What edges hold and pass on, while rows, offices, the schema and their own disks change. */
final class EdgeFeedTest {
    private static final String TURNED_AWAY = "rejected the session \\(OUTSIDE_SCOPE\\)";

    /** Far less than the slice that {@link #addCustomers} creates. */
    private static final long MAX_CATCH_UP_BYTES = 150_000;

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final EdgeFixture edges = new EdgeFixture(fixture);
    private final LocalCluster cluster = edges.cluster;

    /** Adds 1.5 MB that do not compress. */
    private void addCustomers(int officeId) {
        fixture.commitSql(
                "INSERT INTO customer SELECT 1000 + n, " + officeId
                        + ", (SELECT string_agg(md5(n || '.' || part), '') FROM generate_series(1, 300) part) FROM generate_series(1, 300) n");
    }

    @Test
    void rowsThatChangeWhileTheyChangeRegionReachOnlyTheirOwnEdges() {
        fixture.allowWarning(TURNED_AWAY + "|" + FaultWarnings.LOST_RELAY);
        String northName = createLongName("north");
        String southName = createLongName("south");
        String movedName = createLongName("moved");
        String laterName = createLongName("later");
        fixture.commitSql(String.format(
                Locale.ROOT,
                "INSERT INTO customer VALUES (8, 1, '%s'), (9, 3, '%s'), (10, 2, '%s')",
                northName,
                southName,
                movedName));
        EdgeProcess north = edges.startEdge(RegionSchema.NORTH);
        EdgeProcess south = edges.startEdge(RegionSchema.SOUTH);
        for (String officeId : List.of("1", "2", "3")) {
            fixture.observeOffice(edges.startOffice(officeId, north.getAddress(), south.getAddress()));
        }
        fixture.awaitExactSlices();

        for (int step = 0; step < 12; step++) {
            fixture.commitSql(String.format(
                    Locale.ROOT,
                    "UPDATE customer SET branch_id = %d, name = 'Gus %d' WHERE id = 7; UPDATE sale SET product_id = %d; DELETE FROM branch_list; INSERT INTO branch_list VALUES (%d, 1), (2, 2)",
                    1 + step % 3,
                    step,
                    1 + step % 6,
                    1 + 2 * (step % 2)));
        }
        fixture.awaitExactSlices();
        assertThat(readFiles(north)).contains(northName, movedName).doesNotContain(southName);
        assertThat(readFiles(south)).contains(southName).doesNotContain(northName, movedName);

        fixture.commitSql(String.format(
                Locale.ROOT,
                "UPDATE branch SET region = 'south east' WHERE id = 2; INSERT INTO customer VALUES (11, 2, '%s')",
                laterName));
        fixture.awaitExactSlices();
        assertThat(readFiles(north)).doesNotContain(laterName);
        EdgeFixture.awaitLog(north, "Erased the rows");
        assertThat(readFiles(north)).contains(northName).doesNotContain(movedName, laterName);
        assertThat(readFiles(south)).contains(movedName, laterName);
    }

    /** To its relay, the edge is like one that claims a position from before office 2 joined. */
    @Test
    void edgeWithAnOldPositionLearnsNothingFromBeforeAnOfficeJoined() {
        fixture.allowWarning(FaultWarnings.LOST_RELAY);
        String foreignName = createLongName("foreign");
        String laterName = createLongName("later");
        edges.startOffice("2", edges.relay.getAddress());
        EdgeProcess north = edges.startEdge(RegionSchema.NORTH);
        edges.awaitEdge(north, "state", "ready");
        north.stop();

        fixture.commitSql("UPDATE branch SET region = 'south east' WHERE id = 2");
        fixture.commitSql("INSERT INTO customer VALUES (8, 2, '" + foreignName + "')");
        fixture.awaitExactSlices();
        fixture.commitSql("DELETE FROM customer WHERE id = 8");
        fixture.commitSql("UPDATE branch SET region = '" + RegionSchema.NORTH
                + "' WHERE id = 2; INSERT INTO customer VALUES (9, 2, '" + laterName + "')");
        fixture.awaitExactSlices();
        north.start();
        edges.startOffice("1", north.getAddress());
        fixture.awaitExactSlices();

        assertThat(readFiles(north)).contains(laterName).doesNotContain(foreignName);
    }

    /** The store keeps a row above 1 KiB as it is. */
    private static String createLongName(String word) {
        return (word + "-customer-").repeat(150);
    }

    private static String readFiles(EdgeProcess edge) {
        StringBuilder text = new StringBuilder();
        appendFiles(edge.getDataDirectory().toFile(), text);
        return text.toString();
    }

    private static void appendFiles(File file, StringBuilder text) {
        if (file.isDirectory()) {
            Stream.of(requireNonNull(file.listFiles())).forEach(child -> appendFiles(child, text));
            return;
        }
        try {
            text.append(Files.readString(file.toPath(), StandardCharsets.ISO_8859_1));
        } catch (NoSuchFileException _) {
            // The running edge has deleted it.
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Test
    void changeOfParentAndRestartCopyNothingAgain() {
        fixture.allowWarning(FaultWarnings.LOST_RELAY + "|Cannot follow relay");
        addCustomers(1);
        RelayProcess second = cluster.startRelay();
        TcpProxy uplink = cluster.startProxy(edges.relay.getPort());
        EdgeProcess edge = cluster.startRegionEdge(RegionSchema.NORTH, List.of(uplink.getAddress()));
        TcpProxy branchLink = cluster.startProxy(edges.relay.getPort());
        OfficeProcess office = edges.startOffice("1", branchLink.getAddress());
        cluster.startOffice("3", cluster.createOfficeDatabase("3", DatabaseKind.SQLITE), List.of(second.getAddress()));
        fixture.awaitExactSlices();
        edges.awaitEdge(edge, "state", "ready");
        assertThat(branchLink.getDownstreamByteCount()).isGreaterThan(5 * MAX_CATCH_UP_BYTES);
        long branchBytes = branchLink.getDownstreamByteCount();
        long uplinkBytes = uplink.getDownstreamByteCount();

        branchLink.setTargetPort(edge.getPort());
        branchLink.dropConnections();
        edges.awaitOffice("1", "relay", edge.getAddress());
        edge.stop();
        fixture.commitSql(
                "UPDATE customer SET branch_id = 3 WHERE id = 7; UPDATE customer SET name = 'Changed' WHERE id = 1");
        // The edge's position is then only in the new parent's membership log.
        cluster.waitForOffices(cluster.getOffices().stream()
                .filter(other -> !other.equals(office))
                .toList());
        second.stop();
        second.start();
        uplink.setTargetPort(second.getPort());
        edge.start();

        fixture.awaitExactSlices();
        assertThat(uplink.getDownstreamByteCount() - uplinkBytes).isLessThan(MAX_CATCH_UP_BYTES);
        assertThat(branchLink.getDownstreamByteCount() - branchBytes).isLessThan(MAX_CATCH_UP_BYTES);
    }

    @Test
    void oldOrEmptyDiskMovesNoOfficeBack() {
        fixture.allowWarning(FaultWarnings.LOST_RELAY + "|Cannot follow relay");
        TcpProxy uplink = cluster.startProxy(edges.relay.getPort());
        EdgeProcess edge = cluster.startRegionEdge(RegionSchema.NORTH, List.of(uplink.getAddress()));
        fixture.observeOffice(edges.startOffice("1", edge.getAddress()));
        fixture.awaitExactSlices();
        edge.stop();
        Path backup = cluster.getDirectory().resolve("backup");
        FileTrees.copyTree(edge.getDataDirectory(), backup);
        edge.start();
        fixture.commitSql(
                "UPDATE customer SET branch_id = 3 WHERE id = 7; UPDATE customer SET branch_id = 3 WHERE id = 3");
        fixture.awaitExactSlices();

        edge.kill();
        FileTrees.copyTree(backup, edge.getDataDirectory());
        // Served from that disk, its first load would have a customer that has left.
        fixture.observeOffice(edges.startOffice("2", edge.getAddress()));
        edge.start();
        fixture.commitSql("INSERT INTO branch_list VALUES (1, 1), (2, 2)");
        fixture.awaitExactSlices();

        edge.kill();
        FileTrees.deleteTree(edge.getDataDirectory());
        fixture.commitSql("UPDATE branch_list SET branch_id = 3 - branch_id");
        edge.start();
        fixture.awaitExactSlices();
    }

    @Test
    void changesOfSchemaRulesAndKeysReachTheThirdTier() {
        fixture.allowWarning("is no longer replicated");
        EdgeProcess regionEdge = edges.startEdge(RegionSchema.NORTH);
        EdgeProcess storeEdge = cluster.startOfficeEdge("1", List.of(regionEdge.getAddress()));
        OfficeProcess online = edges.startOffice("1", storeEdge.getAddress());
        OfficeProcess offline = cluster.startDevice("1", "till-2", List.of(storeEdge.getAddress()));
        fixture.awaitExactSlices();
        String rules = RegionSchema.formatRules("region") + "  - {table: visit, office_column: branch_id}\n";
        fixture.commitSql(
                "CREATE TABLE visit (branch_id int, day int); INSERT INTO visit VALUES (1, 1), (1, 1), (1, 2), (3, 3)");
        fixture.installRules(rules);
        awaitTable(online, "visit");
        awaitTable(offline, "visit");
        for (OfficeProcess till : List.of(online, offline)) {
            till.getDatabase()
                    .execute("ALTER TABLE customer ADD note text; UPDATE customer SET note = name;"
                            + " ALTER TABLE visit ADD note text; UPDATE visit SET note = 'day ' || day");
        }
        offline.stop();

        fixture.commitSql("UPDATE customer SET id = 70 WHERE id = 7; UPDATE visit SET day = 5 WHERE day = 2");
        fixture.commitSql("ALTER TABLE customer ADD level int DEFAULT 3; ALTER TABLE product RENAME name TO title");
        awaitRows(online, "SELECT id FROM customer WHERE id = 70", "70");
        fixture.commitSql(
                "ALTER TABLE sale DROP CONSTRAINT sale_pkey; ALTER TABLE sale ALTER id TYPE text; ALTER TABLE sale ADD PRIMARY KEY (id)");
        fixture.installRules(rules + "  - {table: product, all_offices: true}\n");
        awaitRows(online, "SELECT count(*) FROM product", "6");
        offline.start();

        for (OfficeProcess till : List.of(online, offline)) {
            awaitRows(till, "SELECT count(*) FROM product", "6");
            assertThat(till.getDatabase().queryRows("SELECT id, note FROM customer ORDER BY id"))
                    .containsExactly("1|Ada", "2|Ben", "70|Gus");
            assertThat(till.getDatabase().queryRows("SELECT day, note FROM visit ORDER BY day"))
                    .containsExactly("1|day 1", "1|day 1", "5|day 2");
        }
        fixture.awaitExactSlices();
        assertThat(List.of(regionEdge, storeEdge))
                .allSatisfy(edge -> assertThat(edge.readLog()).containsOnlyOnce("Copying the rows"));
    }

    @Test
    void hundredsOfFirstLoadsCrossTheUplinkOnce() {
        int officeCount = 200;
        fixture.commitSql(
                String.format(
                                Locale.ROOT,
                                "INSERT INTO branch SELECT n, 'north' FROM generate_series(100, %d) n;",
                                99 + officeCount)
                        + " INSERT INTO branch_list SELECT id, 1 FROM branch WHERE id >= 100;"
                        + " UPDATE product SET name = (SELECT string_agg(md5(id || '.' || part), '') FROM generate_series(1, 1000) part)");
        cluster.createAllTokens();
        TcpProxy uplink = cluster.startProxy(edges.relay.getPort());
        EdgeProcess edge = cluster.startRegionEdge(RegionSchema.NORTH, List.of(uplink.getAddress()));
        edges.awaitEdge(edge, "state", "ready");
        TcpProxy regionNetwork = cluster.startProxy(edge.getPort());

        Set<String> loadedIds = ConcurrentHashMap.newKeySet();
        List<Office> offices = new ArrayList<>();
        try {
            IntStream.range(100, 100 + officeCount)
                    .mapToObj(Integer::toString)
                    .forEach(id -> offices.add(Office.builder()
                            .relays(regionNetwork.getAddress())
                            .tokenFile(cluster.getDirectory().resolve("tokens").resolve(id + ".token"))
                            .database(cluster.createOfficeDatabase(id, DatabaseKind.SQLITE)
                                    .getTarget())
                            .listener(_ -> loadedIds.add(id))
                            .start()));
            Polling.waitUntil("every load", ClusterFixture.TIMEOUT, () -> loadedIds.size() == officeCount);
        } finally {
            try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
                offices.forEach(office -> executor.execute(office::close));
            }
        }

        SliceOracle oracle = fixture.getOracle();
        for (String id : loadedIds) {
            assertThat(oracle.compareOffice(id, cluster.createOfficeDatabase(id, DatabaseKind.SQLITE))
                            .differences())
                    .isEmpty();
        }
        assertThat(uplink.getDownstreamByteCount()).isLessThan(regionNetwork.getDownstreamByteCount() / 10);
    }

    private void awaitTable(OfficeProcess office, String table) {
        awaitRows(office, "SELECT name FROM sqlite_schema WHERE name = '" + table + "'", table);
    }

    private void awaitRows(OfficeProcess office, String query, String expectedRow) {
        Polling.waitUntil(
                office.getName() + " returns " + expectedRow + " for " + query,
                ClusterFixture.TIMEOUT,
                () -> office.getDatabase().queryRows(query).equals(List.of(expectedRow)));
    }
}
