package dev.slicerelay.system.source;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.OwnedSource;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.PostgresServer;
import dev.slicerelay.testkit.RelayProcess;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A source that has no free connection. */
class ConnectionLimitTest {
    private final OwnedSource source = OwnedSource.create(PostgresServer.getShared());
    private final Database superuser = source.getSuperuserAccess();

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture(source.getOwnerAccess());

    @Test
    void startingRelayWaitsForAConnection() {
        fixture.allowWarning("Waiting for the source.*too many connections");
        fixture.installRules(OwnedSource.RULES);
        String setLimit = "ALTER DATABASE "
                + superuser.queryRows("SELECT current_database()").getFirst() + " CONNECTION LIMIT ";
        superuser.execute(setLimit + 0);

        RelayProcess relay = fixture.getCluster().startRelay();
        Polling.waitUntil(
                "a refused connection",
                ClusterFixture.TIMEOUT,
                () -> relay.readLog().contains("too many connections"));
        superuser.execute(setLimit + -1);

        fixture.getCluster().startOffice("1", DatabaseKind.SQLITE);
        fixture.awaitExactSlices();
    }
}
