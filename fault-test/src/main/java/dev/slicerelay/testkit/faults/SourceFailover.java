package dev.slicerelay.testkit.faults;

import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.PostgresServer;
import dev.slicerelay.testkit.TcpProxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;

/** Replaces the source's primary by a standby, while writers run. Writers and each relay reach the source through a proxy. */
final class SourceFailover {
    private static final int MAX_PHASE_MILLIS = 2_000;
    private static final int REWRITE_COUNT = 4;

    private final SourceServers servers;
    private final LocalCluster cluster;
    private final ScenarioWorkload workload;
    private final TcpProxy writerProxy;
    private final List<TcpProxy> relayProxies;
    private final SplittableRandom random;

    /** What becomes of the former primary. */
    enum Kind {
        /** It has writers, and relays if there are more than two, until all offices have followed {@code accept-history}. */
        SPLIT_BRAIN("source failover with split brain"),
        /** As {@link #SPLIT_BRAIN}, but it crashes before {@code accept-history}. */
        LOST_COMMITS("source failover with lost commits"),
        /** It stops cleanly before the promotion, so that no operator is needed. */
        SWITCHOVER("source failover without loss");

        final String label;

        Kind(String label) {
            this.label = label;
        }
    }

    SourceFailover(
            SourceServers servers,
            LocalCluster cluster,
            ScenarioWorkload workload,
            TcpProxy writerProxy,
            List<TcpProxy> relayProxies,
            SplittableRandom random) {
        this.servers = servers;
        this.cluster = cluster;
        this.workload = workload;
        this.writerProxy = writerProxy;
        this.relayProxies = new ArrayList<>(relayProxies);
        this.random = random;
    }

    /** Runs one failover. The faults of {@code startOtherFaults} last while both servers are writable. */
    void runFailover(Kind kind, Supplier<FaultInjector> startOtherFaults, Runnable checkConvergence) {
        PostgresServer former = servers.getNewest();
        PostgresServer standby = servers.addStandby();
        workload.switchSource(() -> promoteStandby(kind, former, standby), () -> {
            writerProxy.setTargetPort(standby.getPort());
            writerProxy.dropConnections();
        });
        if (kind != Kind.SWITCHOVER) {
            try (BackgroundTasks _ = workload.startExtraWriter(SourceServers.getDatabase(former), random.split())) {
                try (FaultInjector _ = startOtherFaults.get()) {
                    moveSomeRelays(former, standby);
                }
                if (kind == Kind.LOST_COMMITS) {
                    former.crash();
                }
                servers.recordAcceptance();
                cluster.runCommand("accept-history").requireSuccess();
                checkConvergence.run();
            }
        }
        relayProxies.forEach(proxy -> proxy.setTargetPort(standby.getPort()));
        former.stop();
        checkConvergence.run();
    }

    private void promoteStandby(Kind kind, PostgresServer former, PostgresServer standby) {
        standby.awaitReplay(former);
        if (kind == Kind.SWITCHOVER) {
            former.stop();
        } else {
            standby.stopReplication();
            sleepRandomly();
        }
        standby.promote();
    }

    /** Moves one relay with its connections, and only the new connections of a second. Rewrites then make relays copy a table. */
    private void moveSomeRelays(PostgresServer former, PostgresServer promoted) {
        Collections.shuffle(relayProxies, random);
        relayProxies.getFirst().setTargetPort(promoted.getPort());
        relayProxies.getFirst().dropConnections();
        int moveIndex = random.nextInt(1, REWRITE_COUNT);
        for (int index = 0; index < REWRITE_COUNT; index++) {
            sleepRandomly();
            LoadTable.rewriteTable(SourceServers.getDatabase(promoted));
            sleepRandomly();
            if (index == moveIndex) {
                relayProxies.getLast().setTargetPort(promoted.getPort());
            }
            LoadTable.rewriteTable(SourceServers.getDatabase(former));
        }
        sleepRandomly();
    }

    private void sleepRandomly() {
        Polling.sleep(Duration.ofMillis(random.nextInt(MAX_PHASE_MILLIS)));
    }
}
