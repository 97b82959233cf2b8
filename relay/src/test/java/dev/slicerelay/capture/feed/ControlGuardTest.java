package dev.slicerelay.capture.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.capture.DeliveryPolicy;
import dev.slicerelay.capture.TestFeed;
import dev.slicerelay.capture.horizon.Installation;
import dev.slicerelay.capture.policy.PauseStore;
import dev.slicerelay.control.ControlReplica;
import dev.slicerelay.control.KnownPolicy;
import dev.slicerelay.control.SourceControlPlane;
import dev.slicerelay.source.Source;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.PostgresServer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ControlGuardTest {
    private static final String WIDE_RULES = TestFeed.formatRules("item");
    private static final String NARROW_RULES = WIDE_RULES + "\ntables: {item: {exclude_columns: [cost]}}\n";

    private final Database database =
            TestFeed.createDatabase(PostgresServer.getShared(), "CREATE TABLE item (id int PRIMARY KEY, cost int)");

    @AutoClose
    private final Source source = Source.open(database.jdbcUrl());

    @TempDir
    private Path directory;

    @Test
    void restoredRulesNeedInitWhichMayKeepThem() throws SQLException {
        loseNarrowRules();

        assertThatThrownBy(this::checkRules).hasMessageContaining("has lost the rules");

        TestFeed.installRules(database, WIDE_RULES);
        assertThatCode(this::checkRules).doesNotThrowAnyException();
    }

    @Test
    void relayThatMissedRestoreAcceptsRollback() throws SQLException {
        loseNarrowRules();
        TestFeed.installRules(database, NARROW_RULES);
        TestFeed.installRules(database, WIDE_RULES);

        assertThatCode(this::checkRules).doesNotThrowAnyException();
    }

    @Test
    void restoredRulesDoNotStayActiveWhileOthersArePending() throws SQLException {
        String filteredRules = "{offices: branch, rules: [{table: item, all_offices: true, where: cost > 0}]}";
        loseRules(filteredRules);
        assertThatThrownBy(this::checkRules).hasMessageContaining("has lost the rules");
        database.execute("INSERT INTO slicerelay.journal_lease VALUES ('relay', 1, now() + interval '1 hour')");

        TestFeed.installRules(database, filteredRules);

        assertThat(Installation.readDefinitions(source).pending()).isNull();
    }

    @Test
    void pauseOfTheLogAppliesToEarlierPolicyUntilItsResume() throws SQLException {
        TestFeed.installRules(database, WIDE_RULES);
        PauseStore.setPaused(source, List.of("1"), true);
        try (ControlReplica replica = createReplica()) {
            ControlGuard guard = new ControlGuard(source, KnownPolicy.follow(replica));
            replica.start();
            assertThat(guard.addKnownPauses(DeliveryPolicy.UNRESTRICTED).offices())
                    .containsOnlyKeys("1");

            PauseStore.setAllPaused(source, false);

            assertThat(guard.addKnownPauses(DeliveryPolicy.UNRESTRICTED)).isEqualTo(DeliveryPolicy.UNRESTRICTED);
        }
    }

    private void loseNarrowRules() throws SQLException {
        loseRules(NARROW_RULES);
    }

    /** A relay sees {@code rules}, and the source then returns to the wide ones. */
    private void loseRules(String rules) throws SQLException {
        TestFeed.installRules(database, WIDE_RULES);
        database.execute("CREATE TABLE backup AS TABLE slicerelay.control_entry");
        TestFeed.installRules(database, rules);
        checkRules();
        TestFeed.installRules(database, WIDE_RULES);
        database.execute("TRUNCATE slicerelay.control_entry; INSERT INTO slicerelay.control_entry TABLE backup");
    }

    private void checkRules() throws SQLException {
        try (ControlReplica replica = createReplica();
                Connection connection = source.getConnection()) {
            ControlGuard guard = new ControlGuard(source, KnownPolicy.follow(replica));
            replica.start();
            guard.checkRules(connection);
        }
    }

    private ControlReplica createReplica() {
        return new ControlReplica(new SourceControlPlane(source), directory, _ -> List.of());
    }
}
