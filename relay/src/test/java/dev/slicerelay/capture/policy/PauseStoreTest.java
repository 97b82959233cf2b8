package dev.slicerelay.capture.policy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.capture.DeliveryPolicy.OfficePause;
import dev.slicerelay.capture.TestFeed;
import dev.slicerelay.capture.horizon.PolicyReader;
import dev.slicerelay.model.Position;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class PauseStoreTest {
    @Test
    void exemptionAppliesToOneEpoch() throws SQLException {
        try (PostgresServer server = PostgresServer.start()) {
            Database database = TestFeed.createDatabase(server, "CREATE TABLE item (id integer PRIMARY KEY)");
            TestFeed.installRules(database, TestFeed.formatRules("item"));
            Position lost = new Position(7, 50, 0);
            Position reissued = new Position(8, 50, 0);
            try (Connection connection = database.connect()) {
                PauseStore.pauseForRemoval(connection, "1", lost, 51, "first removal");
                OfficePause pause = PolicyReader.readPolicy(connection).getPause("1");
                assertThat(pause.isExempt(lost)).isTrue();
                assertThat(pause.isExempt(reissued)).isFalse();

                PauseStore.pauseForRemoval(connection, "1", reissued, 51, "second removal");
                assertThat(PolicyReader.readPolicy(connection).getPause("1").removal())
                        .isEqualTo("second removal");
            }
        }
    }
}
