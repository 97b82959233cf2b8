package dev.slicerelay.system.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.office.apply.jdbc.OfficeDatabases;
import dev.slicerelay.system.OwnedSource;
import dev.slicerelay.testkit.CommandResult;
import dev.slicerelay.testkit.PostgresServer;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands leave nothing in the sessions that a pooler shares with the application. */
@Tag("optional")
class SourcePoolerTest {
    private static final String SESSION_STATE = """
            SELECT name FROM pg_settings WHERE source = 'session'
                AND name NOT IN ('application_name', 'client_encoding', 'DateStyle', 'TimeZone')
            UNION ALL SELECT statement FROM pg_prepared_statements
            UNION ALL SELECT locktype FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid()""";

    private final OwnedSource source = OwnedSource.create(PostgresServer.getShared());

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"default_pool_size = 1", "min_pool_size = 3", "min_pool_size = 2\nserver_round_robin = 1"})
    void transactionModeServesStatusAndIsRefusedByOtherCommands(String settings) {
        source.runInit().requireSuccess();
        source.getOwnerAccess().execute("ALTER TABLE customer DROP branch_id");
        try (PgBouncer pooler = PgBouncer.start(source, directory, "pool_mode = transaction\n" + settings)) {
            assertThat(OwnedSource.runCommand(pooler.access(), "status").requireSuccess())
                    .contains("branch_id");
            assertSessionsUnchanged(pooler);

            for (String command : List.of("plan", "init")) {
                CommandResult refusal = OwnedSource.runWithRules(pooler.access(), command);
                assertThat(refusal.exitStatus()).isEqualTo(2);
                assertThat(refusal.stderr()).contains("session mode");
                assertSessionsUnchanged(pooler);
            }
        }
    }

    @Test
    void officeRefusesTransactionMode() {
        try (PgBouncer pooler = PgBouncer.start(source, directory, "pool_mode = transaction")) {
            assertThatThrownBy(() -> OfficeDatabases.open(pooler.access().jdbcUrl(), "1", "source")
                            .close())
                    .isInstanceOf(ConfigurationException.class)
                    .hasMessageContaining("session mode");
            assertSessionsUnchanged(pooler);
        }
    }

    @Test
    void sessionModeServesAllCommands() {
        try (PgBouncer pooler = PgBouncer.start(source, directory, "pool_mode = session")) {
            OwnedSource.runWithRules(pooler.access(), "init").requireSuccess();
            assertThat(OwnedSource.runWithRules(pooler.access(), "plan").requireSuccess())
                    .contains("customer");
            OfficeDatabases.open(pooler.access().jdbcUrl(), "1", "source").close();
            assertSessionsUnchanged(pooler);
        }
    }

    private static void assertSessionsUnchanged(PgBouncer pooler) {
        for (int backend = 0; backend < 4; backend++) {
            assertThat(pooler.access().queryRows(SESSION_STATE)).isEmpty();
        }
    }
}
