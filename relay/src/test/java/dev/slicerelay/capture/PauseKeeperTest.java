package dev.slicerelay.capture;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.model.Position;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.PostgresServer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PauseKeeperTest {
    private static final String LOSE_PAUSES = """
            TRUNCATE slicerelay.office_pause, slicerelay.pause_command;
            UPDATE slicerelay.installation SET all_paused = false, pause_revision = 0""";

    private final Database database =
            TestFeed.createDatabase(PostgresServer.getShared(), "CREATE TABLE item (id integer PRIMARY KEY)");
    private Path file;

    @BeforeEach
    void installRules(@TempDir Path directory) throws SQLException {
        file = directory.resolve("pauses");
        TestFeed.installRules(database, TestFeed.formatRules("item"));
    }

    @Test
    void restoresPauseForRemoval() throws SQLException {
        try (Connection connection = database.connect()) {
            PauseStore.pauseForRemoval(connection, "1", new Position(1, 1, 1), 2, "would lose 9 rows");
        }
        synchronizePauses();

        database.execute(LOSE_PAUSES);

        assertThat(synchronizePauses().getPause("1").paused()).isTrue();
    }

    @Test
    void restoresPausesIntoBackupOfEarlierFormatVersion() throws SQLException {
        database.execute("""
                UPDATE slicerelay.installation SET all_paused = true, pause_revision = 2;
                INSERT INTO slicerelay.office_pause (office_id, paused) VALUES ('2', false)""");
        migrateFromVersion4();
        assertThat(synchronizePauses().getPause("2").paused()).isFalse();

        database.execute(LOSE_PAUSES);
        migrateFromVersion4();

        assertThat(synchronizePauses().getPause("1").paused()).isTrue();
    }

    private void migrateFromVersion4() throws SQLException {
        database.execute(
                "ALTER TABLE slicerelay.installation DROP pause_scope; UPDATE slicerelay.installation SET format_version = 4");
        TestFeed.installRules(database, TestFeed.formatRules("item"));
    }

    private DeliveryPolicy synchronizePauses() throws SQLException {
        try (Connection connection = database.connect()) {
            new PauseKeeper(file).synchronizeIfDue(connection);
            return PauseStore.readPolicy(connection);
        }
    }
}
