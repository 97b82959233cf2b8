package dev.slicerelay.capture.horizon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.capture.TestFeed;
import dev.slicerelay.source.Source;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.PostgresServer;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class CatalogRecorderTest {
    @Test
    void exclusionFollowsRenameAndLaterSwapOfItsTable() throws SQLException {
        Database database =
                TestFeed.createDatabase(PostgresServer.getShared(), "CREATE TABLE vault (id int PRIMARY KEY)");
        TestFeed.installRules(database, TestFeed.formatRules("branch") + "tables: {vault: {exclude: true}}");
        try (Source source = Source.open(database.jdbcUrl())) {
            database.execute("ALTER TABLE vault RENAME TO card");
            Horizons.appendHorizon(source);
            database.execute("ALTER TABLE card RENAME TO card_old; CREATE TABLE card (LIKE card_old INCLUDING ALL)");

            assertThat(Installation.findRulesText(source, false).orElseThrow()).contains("{card: {exclude: true}}");
        }
    }
}
