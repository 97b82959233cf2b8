package dev.slicerelay.system.network;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.office.Office;
import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.DocumentSchema;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.RelayProcess;
import dev.slicerelay.testkit.TcpProxy;
import dev.slicerelay.testkit.oracle.SliceOracle;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Every relay restarts under two current office processes and 200 embedded offices that need their first load. */
@Order(1)
class MassReconnectTest {
    private static final int EMPTY_OFFICE_COUNT = 200;
    private static final int DOCUMENT_COUNT = 300;
    private static final String RULES = """
            offices: branch
            rules:
              - {table: document, all_offices: true, where: "id < 300"}
            """;

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final LocalCluster cluster = fixture.getCluster();
    private final List<Office> embeddedOffices = new ArrayList<>();
    private final Set<String> loadedOfficeIds = ConcurrentHashMap.newKeySet();

    @AfterEach
    void closeOffices() {
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            embeddedOffices.forEach(office -> executor.execute(office::close));
        }
    }

    @Test
    void currentOfficesKeepReceivingWhileLoadsAreOutstanding() {
        DocumentSchema.installSchema(fixture, RULES);
        fixture.commitSql("INSERT INTO branch SELECT generate_series(3, " + (2 + EMPTY_OFFICE_COUNT) + ")");
        cluster.createAllTokens();
        List<RelayProcess> relays = List.of(cluster.startRelay(), cluster.startRelay());
        cluster.startOffice("1", DatabaseKind.SQLITE);
        cluster.startOffice("2", DatabaseKind.POSTGRESQL);
        fixture.awaitExactSlices();

        relays.forEach(RelayProcess::kill);
        List<TcpProxy> proxies = relays.stream()
                .map(relay -> cluster.startProxy(relay.getPort()))
                .toList();
        // Each proxy stalls after a twentieth of the bytes that all loads need.
        proxies.forEach(proxy -> proxy.setBandwidth(50_000));
        proxies.forEach(proxy -> proxy.blackholeAfter(EMPTY_OFFICE_COUNT * DOCUMENT_COUNT * 1024L / 20));
        IntStream.range(0, EMPTY_OFFICE_COUNT)
                .forEach(index -> startEmbeddedOffice(Integer.toString(3 + index), proxies));
        relays.forEach(RelayProcess::start);
        Polling.waitUntil(
                "stalled loads", ClusterFixture.TIMEOUT, () -> proxies.stream().allMatch(TcpProxy::isBlackholed));

        fixture.commitSql(DocumentSchema.UPDATE_BOTH_OFFICES);
        fixture.awaitExactSlices();
        assertThat(loadedOfficeIds).hasSizeLessThan(EMPTY_OFFICE_COUNT / 2);

        proxies.forEach(TcpProxy::heal);
        Polling.waitUntil("every load", ClusterFixture.TIMEOUT, () -> loadedOfficeIds.size() == EMPTY_OFFICE_COUNT);
        Stream<String> officeOptions = loadedOfficeIds.stream().map(officeId -> "--office=" + officeId);
        cluster.runCommand(Stream.concat(Stream.of("wait"), officeOptions).toArray(String[]::new))
                .requireSuccess();
        SliceOracle oracle = fixture.getOracle();
        for (String officeId : loadedOfficeIds) {
            Database database = cluster.createOfficeDatabase(officeId, DatabaseKind.SQLITE);
            assertThat(oracle.compareOffice(officeId, database).differences()).isEmpty();
        }
    }

    private void startEmbeddedOffice(String officeId, List<TcpProxy> proxies) {
        embeddedOffices.add(Office.builder()
                .relays(proxies.stream().map(TcpProxy::getAddress).collect(Collectors.joining(",")))
                .tokenFile(cluster.getDirectory().resolve("tokens").resolve(officeId + ".token"))
                .database(cluster.createOfficeDatabase(officeId, DatabaseKind.SQLITE)
                        .getTarget())
                .listener(_ -> loadedOfficeIds.add(officeId))
                .start());
    }
}
