package dev.slicerelay.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.capture.install.Installer;
import dev.slicerelay.capture.policy.PauseStore;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.rules.syntax.RulesFile;
import dev.slicerelay.testkit.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A URL lists a former primary before its promoted standby. */
class HostRankingTest {
    @AutoClose
    private final PostgresServer former = PostgresServer.start();

    @AutoClose
    private final PostgresServer standby = former.startStandby();

    @AutoClose
    private final Source source = openSource(former, standby);

    @BeforeEach
    void installSource() throws SQLException {
        former.createDatabase("source").execute("CREATE TABLE branch (id int PRIMARY KEY)");
        new Installer(source)
                .install(RulesFile.parse("{offices: branch, rules: [{table: branch, all_offices: true}]}"));
        standby.awaitReplay(former);
    }

    @Test
    void staysWithPromotedServerWhenFormerPrimaryBoots() throws SQLException {
        former.crash();
        standby.promote();
        assertServer(source, standby);

        former.restart();

        assertServer(source, standby);
    }

    @Test
    void leavesWritableServerOnlyForLaterAcceptance() throws SQLException {
        standby.promote();
        assertServer(source, former);
        assertThatThrownBy(source::requireOnePrimary)
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining(standby.getPort() + " are writable");

        try (Source promoted = openSource(standby, standby)) {
            promoted.requireOnePrimary();
            new Installer(promoted).acceptHistory();
        }

        assertServer(source, standby);
        try (Source command = openSource(former, standby)) {
            command.requireOnePrimary();
            assertServer(command, standby);
        }
    }

    @Test
    void ignoresCopyThatHasBecomeAnotherInstallation() throws SQLException {
        standby.promote();
        try (Source copy = openSource(standby, standby)) {
            PauseStore.replaceScope(copy);
            new Installer(copy).acceptHistory();
        }
        assertServer(source, former);

        former.crash();
        source.checkServer();
        former.restart();

        assertServer(source, former);
    }

    private static Source openSource(PostgresServer first, PostgresServer second) {

        return Source.open("jdbc:postgresql://127.0.0.1:" + first.getPort() + ",127.0.0.1:" + second.getPort()
                + "/source?user=postgres");
    }

    private static void assertServer(Source source, PostgresServer expected) throws SQLException {
        source.checkServer();
        try (Connection connection = source.openConnection()) {
            assertThat(Sql.queryLong(connection, "SELECT inet_server_port()")).isEqualTo(expected.getPort());
        }
    }
}
