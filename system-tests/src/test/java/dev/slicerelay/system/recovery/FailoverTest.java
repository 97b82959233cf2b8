package dev.slicerelay.system.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.office.RelaySelector;
import dev.slicerelay.protocol.Endpoint;
import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.DocumentSchema;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.PostgresServer;
import dev.slicerelay.testkit.Queries;
import dev.slicerelay.testkit.RelayProcess;
import dev.slicerelay.testkit.TcpProxy;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An office leaves a failed relay without a snapshot, and returns to it after its recovery. */
class FailoverTest {
    private static final Pattern CONNECTED = Pattern.compile("connected to relay (\\S+)");

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final LocalCluster cluster = fixture.getCluster();
    private final List<ProxiedRelay> relays = new ArrayList<>();

    private record ProxiedRelay(RelayProcess process, TcpProxy officeProxy, TcpProxy sourceProxy) {}

    enum Fault {
        KILL,
        GRACEFUL_STOP,
        PAUSE,
        PARTITION_FROM_OFFICES,
        PARTITION_FROM_SOURCE
    }

    @ParameterizedTest
    @EnumSource
    void officeMovesWithoutSnapshotAndReturns(Fault fault) {
        OfficeProcess office = startCluster(2);
        ProxiedRelay preferred = getConnectedRelay(office);
        long loadedByteCount = countDownstreamBytes();

        injectFault(fault, preferred);
        fixture.commitSql(DocumentSchema.UPDATE_BOTH_OFFICES + "; UPDATE customer SET branch_id = 2 WHERE id = 7");
        fixture.awaitExactSlices();
        assertThat(getConnectedRelay(office)).isNotEqualTo(preferred);

        preferred.officeProxy().heal();
        preferred.sourceProxy().heal();
        preferred.process().start();
        preferred.process().resume();
        Polling.waitUntil(
                "failback",
                ClusterFixture.TIMEOUT,
                () -> getConnectedRelay(office).equals(preferred));
        fixture.commitSql(DocumentSchema.UPDATE_BOTH_OFFICES);
        fixture.awaitExactSlices();
        assertThat(countDownstreamBytes() - loadedByteCount).isLessThan(DocumentSchema.SLICE_BYTES / 20);
    }

    @Test
    void officeWithIdleProbeConnectionsReachesTheLastOfThreeRelays() {
        OfficeProcess office = startCluster(3);
        Endpoint last = RelaySelector.rankRelays(
                        "1",
                        relays.stream()
                                .map(relay -> Endpoint.parse(relay.officeProxy().getAddress()))
                                .toList())
                .getLast();
        Polling.waitUntil(
                "a probe of each relay",
                ClusterFixture.TIMEOUT,
                () -> relays.stream().allMatch(relay -> relay.officeProxy().getDownstreamByteCount() > 0));

        relays.stream()
                .filter(relay -> relay.officeProxy().getPort() != last.port())
                .forEach(relay -> injectFault(Fault.PARTITION_FROM_OFFICES, relay));
        fixture.commitSql(DocumentSchema.UPDATE_BOTH_OFFICES);

        fixture.awaitExactSlices();
        assertThat(getConnectedAddress(office)).isEqualTo(last.toString());
    }

    @Test
    void officeLeavesRelayThatIsNotReadyBeforeWelcome() {
        OfficeProcess office = startCluster(2);
        ProxiedRelay preferred = getConnectedRelay(office);
        office.kill();
        injectFault(Fault.PARTITION_FROM_SOURCE, preferred);
        fixture.commitSql(DocumentSchema.UPDATE_BOTH_OFFICES);
        office.start();
        fixture.awaitExactSlices();
        assertThat(getConnectedRelay(office)).isNotEqualTo(preferred);
    }

    @Test
    void officeDoesNotAttributeItsOwnDelayToRelay() throws SQLException {
        OfficeProcess office = startCluster(2);
        int logLength = office.readLog().length();

        office.pause();
        Polling.sleep(Duration.ofSeconds(4));
        office.resume();
        try (Connection localWriter = office.getDatabase().connect()) {
            Queries.execute(localWriter, "BEGIN IMMEDIATE");
            fixture.commitSql(DocumentSchema.UPDATE_BOTH_OFFICES);
            Polling.sleep(Duration.ofSeconds(3));
        }
        fixture.awaitExactSlices();
        assertThat(office.readLog().substring(logLength)).doesNotContain("SILENT", "Lost the connection");
    }

    /** Returns a loaded office that is connected to its preferred relay. */
    private OfficeProcess startCluster(int relayCount) {
        DocumentSchema.installSchema(fixture);
        fixture.recordCommits("1");
        for (int index = 0; index < relayCount; index++) {
            TcpProxy sourceProxy = cluster.startProxy(PostgresServer.getShared().getPort());
            RelayProcess relay = cluster.startRelay(sourceProxy.routeDatabase(fixture.getSource()));
            relays.add(new ProxiedRelay(relay, cluster.startProxy(relay.getPort()), sourceProxy));
        }
        Polling.waitUntil(
                "all relays are ready",
                ClusterFixture.TIMEOUT,
                () -> fixture.readJson("status")
                        .path("relays")
                        .findValuesAsText("state")
                        .equals(Collections.nCopies(relayCount, "ready")));
        List<String> addresses =
                relays.stream().map(relay -> relay.officeProxy().getAddress()).toList();
        OfficeProcess office =
                cluster.startOffice("1", cluster.createOfficeDatabase("1", DatabaseKind.SQLITE), addresses);
        fixture.observeOffice(office);
        fixture.awaitExactSlices();
        awaitPreferredRelay(office, addresses);
        return office;
    }

    /** The first connection may reach another relay only if the attempt on the preferred one failed, as by a timeout. */
    private static void awaitPreferredRelay(OfficeProcess office, List<String> addresses) {
        String preferred = RelaySelector.rankRelays(
                        "1", addresses.stream().map(Endpoint::parse).toList())
                .getFirst()
                .toString();
        String log = office.readLog();
        MatchResult firstConnection =
                CONNECTED.matcher(log).results().findFirst().orElseThrow();
        if (!firstConnection.group(1).equals(preferred)) {
            assertThat(log.substring(0, firstConnection.start())).contains("Cannot connect to relay " + preferred);
        }
        Polling.waitUntil(
                "a connection to the preferred relay",
                ClusterFixture.TIMEOUT,
                () -> getConnectedAddress(office).equals(preferred));
    }

    private static String getConnectedAddress(OfficeProcess office) {
        return CONNECTED.matcher(office.readLog()).results().toList().getLast().group(1);
    }

    private void injectFault(Fault fault, ProxiedRelay relay) {
        fixture.allowWarning(DocumentSchema.SOURCE_OUTAGE_WARNINGS);
        switch (fault) {
            case KILL -> relay.process().kill();
            case GRACEFUL_STOP -> relay.process().stop();
            case PAUSE -> relay.process().pause();
            case PARTITION_FROM_OFFICES -> relay.officeProxy().blackhole();
            case PARTITION_FROM_SOURCE -> relay.sourceProxy().blackhole();
        }
    }

    private ProxiedRelay getConnectedRelay(OfficeProcess office) {
        String address = getConnectedAddress(office);
        return relays.stream()
                .filter(relay -> relay.officeProxy().getAddress().equals(address))
                .findFirst()
                .orElseThrow();
    }

    private long countDownstreamBytes() {
        return relays.stream()
                .mapToLong(relay -> relay.officeProxy().getDownstreamByteCount())
                .sum();
    }
}
