package dev.slicerelay.system;

import static dev.slicerelay.system.OptionalPrograms.runClientProgram;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.capture.Horizons;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.source.Source;
import dev.slicerelay.testkit.CommandResult;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.KnownIssue;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.PostgresServer;
import dev.slicerelay.testkit.Queries;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Whether a dropped foreign key is attributed to a restore whose dump lacks the schema {@code slicerelay}. No relay runs, so each test
 * decides when the catalog is read.
 */
class RestoreDetectionTest {
    private static final String DROP_KEY = "ALTER TABLE customer DROP CONSTRAINT branch_key";
    private static final String REFUSAL = "a restore has begun";

    private final OwnedSource source = OwnedSource.create(PostgresServer.getShared());
    private final Database owner = source.getOwnerAccess();
    private final Database superuser = source.getSuperuserAccess();
    private Path dumpFile;

    @BeforeEach
    void installRules(@TempDir Path directory) {
        dumpFile = directory.resolve("source.dump");
        owner.execute("""
                ALTER TABLE customer ADD CONSTRAINT branch_key FOREIGN KEY (branch_id) REFERENCES branch;
                CREATE TABLE archive (id int PRIMARY KEY, parent_id int REFERENCES archive)""");
        source.runInit().requireSuccess();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void loadOfOtherTableDelaysNoMigration(boolean hidesQuery) throws SQLException {
        createDump("--format=custom", "--table=archive");
        CompletableFuture<CommandResult> restore;
        try (Connection _ = lockArchive("SHARE")) {
            restore = startBlockedProgram(
                    hidesQuery ? superuser : owner, "pg_restore", "--data-only", dumpFile.toString());
            owner.execute(DROP_KEY);

            assertThat(tryAppendHorizon()).isEmpty();
        }
        restore.join().requireSuccess();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cleanRestoreOfOtherTableNeedsNoInit(boolean hidesQuery) throws SQLException {
        createDump("--format=custom", "--table=archive");
        CompletableFuture<CommandResult> restore;
        try (Connection _ = lockArchive("ACCESS SHARE")) {
            restore = startBlockedProgram(hidesQuery ? superuser : owner, "pg_restore", "--clean", dumpFile.toString());
            owner.execute(DROP_KEY);
            assertThat(tryAppendHorizon()).contains(REFUSAL);
        }
        restore.join().requireSuccess();

        assertThat(tryAppendHorizon()).isEmpty();
    }

    @Test
    void restoreByRoleWithoutCapturedTableDelaysNoMigration() throws SQLException {
        createDump("--format=custom", "--table=archive");
        Database archivist = source.createRole("archivist", "");
        String role = source.getRoleName("archivist");
        superuser.execute("GRANT CREATE ON SCHEMA public TO " + role + "; ALTER TABLE archive OWNER TO " + role
                + "; GRANT SELECT ON archive TO " + source.name());
        CompletableFuture<CommandResult> restore;
        try (Connection _ = lockArchive("ACCESS SHARE")) {
            restore = startBlockedProgram(archivist, "pg_restore", "--clean", "--no-owner", dumpFile.toString());
            owner.execute(DROP_KEY);

            assertThat(tryAppendHorizon()).isEmpty();
        }
        restore.join().requireSuccess();
    }

    @Test
    void killedRestoreOfOtherTableIsTakenForRestoreOfCapturedTable() throws SQLException {
        createDump("--format=custom", "--table=archive");
        try (Connection _ = lockArchive("ACCESS SHARE")) {
            CompletableFuture<CommandResult> restore =
                    startBlockedProgram(owner, "pg_restore", "--clean", dumpFile.toString());
            owner.execute(DROP_KEY);
            assertThat(tryAppendHorizon()).contains(REFUSAL);
            killBlockedProgram(restore);
        }

        String refusal = tryAppendHorizon();

        KnownIssue.expectFailure(
                "A foreign key that is dropped beside pg_restore",
                () -> assertThat(refusal).isEmpty());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void interruptedRestoreNeedsInit(boolean hidesQuery) throws SQLException {
        createDump("--format=custom", "--schema=public");

        assertInterruptionNeedsInit(hidesQuery ? superuser : owner, "pg_restore", "--clean", dumpFile.toString());
    }

    @ParameterizedTest
    @ValueSource(strings = {"--format=plain", "--if-exists"})
    void interruptedScriptNeedsInit(String option) throws SQLException {
        createDump("--clean", "--schema=public", option);

        assertInterruptionNeedsInit(owner, "psql", "--no-psqlrc", "--file=" + dumpFile);
    }

    @Test
    void unobservedRestoreThatFailsAtPrimaryKeyNeedsInit() throws SQLException {
        createDump("--format=custom", "--schema=public");
        owner.execute("CREATE TABLE later (customer_id int REFERENCES customer)");

        assertThat(runClientProgram(superuser, "pg_restore", "--clean", "--exit-on-error", dumpFile.toString())
                        .stderr())
                .contains("customer_pkey");
        awaitRestoreSessions("true", 0);

        assertRefusedUntilInit();
    }

    @Test
    void scriptThatEndsAfterForeignKeysIsTakenForMigration() throws SQLException, IOException {
        createDump("--clean", "--schema=public");
        String script = Files.readString(dumpFile);
        Files.writeString(dumpFile, script.substring(0, script.indexOf("DROP TRIGGER")));
        runClientProgram(owner, "psql", "--no-psqlrc", "--file=" + dumpFile).requireSuccess();

        String refusal = tryAppendHorizon();

        KnownIssue.expectFailure(
                "An interrupted `pg_restore --clean` can remove tables from offices",
                () -> assertThat(refusal).contains(REFUSAL));
    }

    @ParameterizedTest
    @ValueSource(strings = {"--exit-on-error", "--single-transaction"})
    void completedRestoreThatLeavesNewerTableNeedsAcceptance(String option) throws SQLException, IOException {
        captureTableAfterDump();

        runClientProgram(owner, "pg_restore", "--clean", option, dumpFile.toString())
                .requireSuccess();

        assertThat(tryAppendHorizon()).contains("accept-history");
        OwnedSource.runCommand(owner, "accept-history").requireSuccess();
        assertThat(tryAppendHorizon()).isEmpty();
    }

    @Test
    void singleTransactionRestoreThatChangesOwnersIsTakenForSwap() throws SQLException, IOException {
        captureTableAfterDump();
        runClientProgram(superuser, "pg_restore", "--clean", "--single-transaction", dumpFile.toString())
                .requireSuccess();

        String refusal = tryAppendHorizon();

        KnownIssue.expectFailure(
                "A restore in one transaction can be taken for a swap",
                () -> assertThat(refusal).contains("accept-history"));
    }

    @Test
    void swapOfMostTablesNeedsNoAcceptance() throws SQLException, IOException {
        captureTableAfterDump();

        owner.execute("""
                BEGIN; CREATE TABLE branch_new (LIKE branch INCLUDING ALL); INSERT INTO branch_new TABLE branch;
                CREATE TABLE customer_new (LIKE customer INCLUDING ALL); DROP TABLE customer, branch;
                ALTER TABLE branch_new RENAME TO branch; ALTER TABLE customer_new RENAME TO customer;
                ALTER TABLE customer ADD FOREIGN KEY (branch_id) REFERENCES branch; COMMIT""");

        assertThat(tryAppendHorizon()).isEmpty();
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

    private void assertInterruptionNeedsInit(Database access, String program, String... arguments) throws SQLException {
        try (Connection _ = lockArchive("ACCESS SHARE")) {
            CompletableFuture<CommandResult> restore = startBlockedProgram(access, program, arguments);
            assertThat(tryAppendHorizon()).contains(REFUSAL);
            killBlockedProgram(restore);
        }
        assertRefusedUntilInit();
    }

    private void killBlockedProgram(CompletableFuture<CommandResult> restore) {
        superuser.execute("SELECT pg_terminate_backend(pid) FROM pg_stat_activity"
                + " WHERE datname = current_database() AND wait_event_type = 'Lock'");
        assertThat(restore.join().exitStatus()).isNotZero();
        awaitRestoreSessions("true", 0);
    }

    private void assertRefusedUntilInit() throws SQLException {
        assertThat(tryAppendHorizon()).contains(REFUSAL);
        assertThat(OwnedSource.runCommand(owner, "status").stdout()).contains("Delivery is paused: " + REFUSAL);
        OwnedSource.runWithRules(owner, "init", "--allow-removal").requireSuccess();
        assertThat(tryAppendHorizon()).isEmpty();
    }

    /** Returns the reason for a refusal, or an empty string. */
    private String tryAppendHorizon() throws SQLException {
        try (Source opened = Source.open(owner.jdbcUrl())) {
            Horizons.appendHorizon(opened);
            return "";
        } catch (ConfigurationException e) {
            return e.toString();
        }
    }

    private Connection lockArchive(String mode) throws SQLException {
        Connection connection = owner.connect();
        Queries.execute(connection, "BEGIN; LOCK archive IN " + mode + " MODE");
        return connection;
    }

    private CompletableFuture<CommandResult> startBlockedProgram(Database access, String program, String... arguments) {
        CompletableFuture<CommandResult> result = CompletableFuture.supplyAsync(
                () -> runClientProgram(access, program, arguments), Thread.ofPlatform()::start);
        awaitRestoreSessions("wait_event_type = 'Lock' AND query LIKE '%archive%'", 1);
        return result;
    }

    private void awaitRestoreSessions(String condition, int expectedCount) {
        Polling.waitUntil(
                expectedCount + " restore sessions match " + condition,
                ClusterFixture.TIMEOUT,
                () -> superuser.queryLong("SELECT count(*) FROM pg_stat_activity WHERE datname = current_database()"
                                + " AND application_name IN ('psql', 'pg_restore') AND " + condition)
                        == expectedCount);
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
