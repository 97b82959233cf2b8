package dev.slicerelay.system.recovery;

import static dev.slicerelay.system.OptionalPrograms.runClientProgram;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.capture.horizon.Activation;
import dev.slicerelay.capture.horizon.Horizons;
import dev.slicerelay.capture.status.PendingDefinition;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.source.Source;
import dev.slicerelay.system.OwnedSource;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.KnownIssue;
import dev.slicerelay.testkit.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Which changes of the catalog wait for an operator, because a restore whose dump lacks the schema {@code slicerelay} makes them too. No relay
 * runs, so each test decides when the catalog is read.
 */
@Tag("optional")
class RestoreDetectionTest {
    private static final String DROP_KEY = "ALTER TABLE customer DROP CONSTRAINT list_key;";
    private static final String DECLARATION = "run \"slicerelay declare migration\"";
    private static final String RECREATE_TABLES = """
            CREATE TEMPORARY TABLE saved AS TABLE branch; DROP TABLE customer, branch;
            CREATE TABLE branch (id int PRIMARY KEY); INSERT INTO branch SELECT id FROM saved;
            CREATE TABLE customer (id int PRIMARY KEY, branch_id int REFERENCES branch, list_id int REFERENCES price_list);""";

    private final OwnedSource source = OwnedSource.create(PostgresServer.getShared());
    private final Database owner = source.getOwnerAccess();
    private final Database superuser = source.getSuperuserAccess();
    private Path dumpFile;

    @BeforeEach
    void installRules(@TempDir Path directory) throws SQLException {
        dumpFile = directory.resolve("source.dump");
        owner.execute("""
                CREATE TABLE price_list (id int PRIMARY KEY);
                ALTER TABLE customer ADD list_id int CONSTRAINT list_key REFERENCES price_list,
                    ADD other_list_id int CONSTRAINT other_key REFERENCES price_list""");
        source.runInit().requireSuccess();
        owner.execute("ALTER TABLE customer DROP CONSTRAINT other_key");
        assertThat(activateChanges())
                .as("a key whose table stays needs no command")
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"declare", "init", "keys"})
    void scriptThatEndsAfterForeignKeysRemovesNoTable(String ending) throws SQLException, IOException {
        createDump("--clean", "--schema=public");
        String script = Files.readString(dumpFile);
        Files.writeString(dumpFile, script.substring(0, script.indexOf("DROP TRIGGER")));
        runClientProgram(owner, "psql", "--no-psqlrc", "--file=" + dumpFile).requireSuccess();

        assertThat(activateChanges()).contains("takes table price_list from every office", DECLARATION);
        assertThat(OwnedSource.runCommand(owner, "status").stdout()).contains(DECLARATION);

        switch (ending) {
            case "declare" ->
                OwnedSource.runCommand(owner, "declare", "migration").requireSuccess();
            case "init" -> source.runInit().requireSuccess();
            default -> owner.execute("ALTER TABLE customer ADD FOREIGN KEY (list_id) REFERENCES price_list");
        }
        assertThat(activateChanges()).isEmpty();
    }

    /** The order of the script is the evidence by which other removals need no command. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4})
    void scriptThatEndsAmongForeignKeysRemovesNoTable(int droppedCount) throws SQLException, IOException {
        owner.execute("""
                ALTER TABLE branch ADD parent_id int CONSTRAINT z_key REFERENCES branch;
                ALTER TABLE price_list ADD base_id int CONSTRAINT "M_key" REFERENCES price_list;
                ALTER TABLE customer ADD CONSTRAINT a_key FOREIGN KEY (branch_id) REFERENCES branch""");
        source.runInit().requireSuccess();
        createDump("--clean", "--schema=public");

        Files.readAllLines(dumpFile).stream()
                .filter(line -> line.contains("DROP CONSTRAINT"))
                .limit(droppedCount)
                .forEach(owner::execute);

        assertThat(activateChanges()).contains("price_list from every office");
    }

    @Test
    void keyThatNoRestoreDropsFirstNeedsNoCommand() throws SQLException {
        owner.execute("ALTER TABLE customer ADD CONSTRAINT z_key FOREIGN KEY (branch_id) REFERENCES branch");
        assertThat(activateChanges()).isEmpty();

        owner.execute(DROP_KEY);

        assertThat(activateChanges()).isEmpty();
    }

    @Test
    void restoreThatFailsAtPrimaryKeyRemovesNoTable() throws SQLException {
        createDump("--format=custom", "--schema=public");
        owner.execute("CREATE TABLE later (customer_id int REFERENCES customer)");

        assertThat(runClientProgram(superuser, "pg_restore", "--clean", "--exit-on-error", dumpFile.toString())
                        .stderr())
                .contains("customer_pkey");

        assertThat(activateChanges()).contains(DECLARATION);
        assertThat(OwnedSource.runCommand(owner, "status").stdout()).contains(DECLARATION);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE customer DROP list_id",
                "DROP TABLE price_list CASCADE",
                DROP_KEY + "ALTER TABLE customer ALTER list_id TYPE text",
                DROP_KEY + "ALTER TABLE customer ADD FOREIGN KEY (list_id) REFERENCES price_list ON DELETE CASCADE",
                "CREATE TABLE saved AS TABLE customer; DROP TABLE customer;"
                        + " CREATE TABLE customer (LIKE saved, PRIMARY KEY (id), FOREIGN KEY (list_id) REFERENCES price_list)",
                "SELECT slicerelay.declare_migration();" + DROP_KEY,
                "SELECT slicerelay.declare_migration();" + RECREATE_TABLES
            })
    void migrationNeedsNoCommand(String migration) throws SQLException {
        owner.execute("BEGIN;" + migration + "; COMMIT");

        assertThat(activateChanges()).isEmpty();
    }

    @Test
    void declarationCoversNoLaterChange() throws SQLException {
        OwnedSource.runCommand(owner, "declare", "migration").requireSuccess();

        owner.execute(DROP_KEY);
        assertThat(activateChanges()).contains(DECLARATION);
        owner.execute(RECREATE_TABLES);
        assertThat(activateChanges()).contains("accept-history");
    }

    @ParameterizedTest
    @ValueSource(strings = {"--exit-on-error", "--single-transaction"})
    void completedRestoreThatLeavesNewerTableNeedsAcceptance(String option) throws SQLException, IOException {
        captureTableAfterDump();

        runClientProgram(owner, "pg_restore", "--clean", option, dumpFile.toString())
                .requireSuccess();

        assertThat(activateChanges()).contains("accept-history");
        OwnedSource.runCommand(owner, "accept-history").requireSuccess();
        assertThat(activateChanges()).isEmpty();
    }

    @Test
    void singleTransactionRestoreThatChangesOwnersNeedsAcceptance() throws SQLException, IOException {
        captureTableAfterDump();
        runClientProgram(superuser, "pg_restore", "--clean", "--single-transaction", dumpFile.toString())
                .requireSuccess();

        assertThat(activateChanges()).contains("accept-history");
    }

    @Test
    void restoreThatLeavesTheOfficesTableNeedsAcceptance() throws SQLException {
        createDump("--format=custom", "--table=customer");
        runClientProgram(owner, "pg_restore", "--clean", "--single-transaction", dumpFile.toString())
                .requireSuccess();

        String obstacle = activateChanges();

        KnownIssue.expectFailure(
                "A restore of some tables is delivered like a migration",
                "to contain: \"accept-history\"",
                () -> assertThat(obstacle).contains("accept-history"));
    }

    @Test
    void swapOfMostTablesNeedsNoAcceptance() throws SQLException, IOException {
        captureTableAfterDump();

        owner.execute("""
                BEGIN; CREATE TABLE branch_new (LIKE branch INCLUDING ALL); INSERT INTO branch_new TABLE branch;
                CREATE TABLE customer_new (LIKE customer INCLUDING ALL); DROP TABLE customer, branch;
                ALTER TABLE branch_new RENAME TO branch; ALTER TABLE customer_new RENAME TO customer;
                ALTER TABLE customer ADD FOREIGN KEY (branch_id) REFERENCES branch, ADD FOREIGN KEY (list_id) REFERENCES price_list; COMMIT""");

        assertThat(activateChanges()).isEmpty();
    }

    private void captureTableAfterDump() throws IOException {
        createDump("--format=custom", "--table=branch", "--table=customer");
        owner.execute("CREATE TABLE notice (id int PRIMARY KEY)");
        Path rules = Files.writeString(
                dumpFile.resolveSibling("rules.yaml"),
                "{offices: branch, rules: [{table: customer, office_column: branch_id}, {table: notice, all_offices: true}]}");
        OwnedSource.runCommand(owner, "init", "--allow-removal", "--rules", rules.toString())
                .requireSuccess();
    }

    /** Returns what keeps the changes from becoming active, or an empty string. */
    private String activateChanges() throws SQLException {
        try (Source opened = Source.open(owner.jdbcUrl());
                Connection connection = opened.getConnection()) {
            Horizons.appendHorizon(opened);
            Activation.activateInstalledRules(opened, connection);
            return PendingDefinition.findLatest(connection)
                    .map(PendingDefinition::formatProgress)
                    .orElse("");
        } catch (ConfigurationException e) {
            return e.toString();
        }
    }

    private void createDump(String... options) {
        runClientProgram(
                        owner,
                        "pg_dump",
                        Stream.concat(Stream.of(options), Stream.of("--file=" + dumpFile))
                                .toArray(String[]::new))
                .requireSuccess();
    }
}
