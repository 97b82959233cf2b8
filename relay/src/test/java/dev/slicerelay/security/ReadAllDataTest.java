package dev.slicerelay.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.capture.horizon.Installation;
import dev.slicerelay.capture.install.DumpRole;
import dev.slicerelay.capture.install.Installer;
import dev.slicerelay.rules.syntax.RulesFile;
import dev.slicerelay.source.Source;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.PostgresServer;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a member of {@code pg_read_all_data} can read from the schema {@code slicerelay}. */
class ReadAllDataTest {
    private static final List<String> HIDDEN_RELATIONS =
            List.of("control_entry", "office_values", "journal_0", "journal", "exception_page");

    @Test
    void seesNoSecretAndNoSourceRow() throws SQLException {
        PostgresServer server = PostgresServer.getShared();
        server.createDatabase("read_all").execute("""
                CREATE ROLE read_all_owner LOGIN; ALTER DATABASE read_all OWNER TO read_all_owner;
                CREATE ROLE read_all_analyst LOGIN IN ROLE pg_read_all_data;
                CREATE ROLE read_all_backup LOGIN BYPASSRLS IN ROLE pg_read_all_data""");
        Database owner = server.getDatabase("read_all", "read_all_owner");
        Database analyst = server.getDatabase("read_all", "read_all_analyst");
        Database backup = server.getDatabase("read_all", "read_all_backup");
        owner.execute("CREATE TABLE branch (id integer PRIMARY KEY); ALTER TABLE branch ENABLE ROW LEVEL SECURITY");
        try (Source source = Source.open(owner.jdbcUrl())) {
            new Installer(source)
                    .install(RulesFile.parse("{offices: branch, rules: [{table: branch, all_offices: true}]}"));
            SecurityStore store = new SecurityStore(source);
            store.initialize();
            store.rotateCertificate();
            owner.execute("""
                    INSERT INTO branch VALUES (1), (2);
                    INSERT INTO slicerelay.exception_page SELECT id, 'r', gen_random_uuid(), 0, true, '[]' FROM branch""");
            new TokenStore(source)
                    .createAllTokens(
                            Installation.readDefinition(source).schema().getTable(0));
            assertThat(new Installer(source).listAffectedDumpRoles())
                    .containsExactly(new DumpRole("read_all_analyst", false, true));
        }
        owner.execute("ANALYZE");

        for (String relation : HIDDEN_RELATIONS) {
            assertThat(analyst.queryRows("TABLE slicerelay." + relation))
                    .as(relation)
                    .isEmpty();
            assertThat(backup.queryRows("TABLE slicerelay." + relation))
                    .as(relation)
                    .isNotEmpty();
        }
        assertThat(
                        analyst.queryRows(
                                "SELECT attname FROM pg_statistic JOIN pg_attribute ON attrelid = starelid AND attnum = staattnum"))
                .contains("stripe")
                .doesNotContain("value", "hashes", "new_row", "old_row", "entries");
    }
}
