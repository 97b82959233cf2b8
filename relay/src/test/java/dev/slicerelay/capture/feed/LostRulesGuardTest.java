package dev.slicerelay.capture.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.slicerelay.capture.TestFeed;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.source.Source;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.KnownIssue;
import dev.slicerelay.testkit.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class LostRulesGuardTest {
    @Test
    void rollbackAfterMissedRestoreIsTakenForThatRestore() throws SQLException {
        Database database =
                TestFeed.createDatabase(PostgresServer.getShared(), "CREATE TABLE item (id int PRIMARY KEY, cost int)");
        String wideRules = TestFeed.formatRules("item");
        String narrowRules = wideRules + "\ntables: {item: {exclude_columns: [cost]}}\n";
        TestFeed.installRules(database, wideRules);
        TestFeed.installRules(database, narrowRules);
        try (Source source = Source.open(database.jdbcUrl());
                Connection connection = source.getConnection()) {
            LostRulesGuard guard = new LostRulesGuard(source, null);
            guard.checkRules(connection);
            // As after a restore and a repeated init, the source has these rules but not the saved position.
            database.execute(
                    "UPDATE slicerelay.epoch SET id = id # 1; UPDATE slicerelay.horizon SET epoch = epoch # 1");
            TestFeed.installRules(database, wideRules);

            ConfigurationException refusal =
                    catchThrowableOfType(ConfigurationException.class, () -> guard.checkRules(connection));

            KnownIssue.expectFailure(
                    "A relay that missed a restore can refuse a rollback of the rules",
                    () -> assertThat(refusal).isNull());
        }
    }
}
