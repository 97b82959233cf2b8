package dev.slicerelay.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.capture.Horizons;
import dev.slicerelay.capture.Installation;
import dev.slicerelay.capture.Installer;
import dev.slicerelay.delivery.Grant;
import dev.slicerelay.model.ChecksummedFiles;
import dev.slicerelay.protocol.Token;
import dev.slicerelay.rules.RulesFile;
import dev.slicerelay.source.Source;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.KnownIssue;
import dev.slicerelay.testkit.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Relays that have seen different changes, and a source that has lost them. Every read is a restart of a relay. */
class CredentialSynchronizerTest {
    private static final List<String> TABLES =
            List.of("credential", "tls_identity", "security", "revocation", "office_row");
    private static final String INSERT_LYON = "INSERT INTO branch VALUES (3, 'Lyon')";

    private final Database database = PostgresServer.getShared().createDatabase();

    @AutoClose
    private final Source source = Source.open(database.getTarget());

    private final SecurityStore security = new SecurityStore(source);
    private final TokenStore tokens = new TokenStore(source);

    @TempDir
    private Path directory;

    @BeforeEach
    void installSchema() throws SQLException {
        database.execute("CREATE TABLE branch (id int PRIMARY KEY); INSERT INTO branch VALUES (1), (2)");
        runInit();
    }

    private void runInit() throws SQLException {
        new Installer(source)
                .install(RulesFile.parse("{offices: branch, rules: [{table: branch, all_offices: true}]}"));
        security.initialize();
    }

    @Test
    void revocationWinsOverRestoreByRelayThatMissedIt() throws Exception {
        createBackup();
        String revokedHash = createToken("1");
        String keptHash = createToken("2");
        runRelay("stale");
        tokens.revokeOfficeTokens("1");
        runRelay("current");
        restoreBackup();
        security.restoreCredentials();

        assertThat(runRelay("stale").bySecretHash()).containsOnlyKeys(revokedHash, keptHash);
        for (String relay : List.of("current", "stale", "new")) {
            assertThat(runRelay(relay).bySecretHash()).as(relay).containsOnlyKeys(keptHash);
        }
    }

    @Test
    void lostTokenStaysValidAndIsWrittenOnlyAfterNewRequest() throws Exception {
        security.restoreCredentials();
        createBackup();
        String lostHash = createToken("1");
        runRelay("informed");
        restoreBackup();
        String laterHash = createToken("2");

        assertThat(runRelay("informed").bySecretHash()).containsOnlyKeys(lostHash, laterHash);
        assertThat(runRelay("new").restorePending()).isTrue();
        assertThat(tokens.listTokens()).hasSize(1);

        database.execute(CredentialTables.getSql("request-restore.sql"));
        runRelay("informed");
        assertThat(runRelay("new").bySecretHash()).containsOnlyKeys(lostHash, laterHash);
        assertThat(runRelay("new").restorePending()).isFalse();
    }

    @Test
    void relayWithSomeLostTokensMayLackOthers() throws Exception {
        createBackup();
        createToken("1");
        runRelay("stale");
        createToken("2");
        runRelay("current");
        restoreBackup();
        tokens.revokeOfficeTokens("3");
        runRelay("current");

        try (Authenticator stale = Authenticator.start(source, directory.resolve("stale"))) {
            assertThat(List.of("2", "3")).filteredOn(stale::isIncomplete).containsExactly("2");
        }
    }

    @Test
    void certificateFromAfterRestoreStaysCurrent() throws Exception {
        String first = security.readSettings().getFingerprint();
        createBackup();
        String second = security.rotateCertificate();
        runRelay("stale");
        String third = security.rotateCertificate();
        runRelay("current");
        restoreBackup();
        String fourth = security.rotateCertificate();

        security.restoreCredentials();
        runRelay("stale");
        runRelay("current");

        assertThat(security.readSettings().identities())
                .map(TlsIdentity::computeFingerprint)
                .containsExactly(first, second, third, fourth);
    }

    @Test
    void unfinishedRotationKeepsBothSecrets() throws Exception {
        String oldHash = createToken("1");
        createBackup();
        tokens.rotateAllTokens();
        database.execute("UPDATE slicerelay.credential SET next_secret_hash = 'next'");
        runRelay("informed");
        restoreBackup();

        security.restoreCredentials();
        runRelay("informed");

        assertThat(runRelay("new").bySecretHash()).containsOnlyKeys(oldHash, "next");
    }

    @Test
    void rotationThatFollowsLostOneStaysPending() throws Exception {
        createToken("1");
        createBackup();
        database.execute("UPDATE slicerelay.credential SET secret_hash = 'rotated', secret_generation = 1");
        runRelay("informed");
        restoreBackup();
        tokens.rotateAllTokens();

        security.restoreCredentials();
        runRelay("informed");

        assertThat(database.queryRows("SELECT secret_hash FROM slicerelay.credential WHERE rotation_nonce IS NOT NULL"))
                .containsExactly("rotated");
    }

    @ParameterizedTest
    @ValueSource(strings = {"4", "format_version"})
    void tokenOfBranchThatClosedBeforeUpgradeServesNoLaterBranch(String version) throws Exception {
        commitAndTrack("ALTER TABLE branch ADD city text;" + INSERT_LYON);
        createToken("1");
        createToken("3");
        commitAndTrack("DELETE FROM branch WHERE id = 3");
        database.execute("TRUNCATE slicerelay.office_table, slicerelay.office_row, slicerelay.office_layout;"
                + " UPDATE slicerelay.installation SET format_version = " + version
                + ", rules_revision = rules_revision + 1");

        runInit();
        commitAndTrack(INSERT_LYON.replace("Lyon", "Oslo"));

        assertThat(tokens.listTokens()).map(TokenStore.TokenInfo::suspended).containsExactly(false, true);
    }

    @Test
    void restoreOfUserTablesSuspendsTokenWhoseIdReturnsToEarlierBranch() throws Exception {
        backUpUserTables();
        createToken("1");
        createToken("3");
        commitAndTrack("DELETE FROM branch WHERE id = 3; UPDATE branch SET city = 'Renamed' WHERE id = 1");
        commitAndTrack(INSERT_LYON.replace("Lyon", "Oslo"));
        createToken("3");

        restoreUserTables();

        assertThat(tokens.listTokens()).map(TokenStore.TokenInfo::suspended).containsExactly(false, true, true);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoreOfUserTablesKeepsOnlyTokenOfId(boolean isReused) throws Exception {
        backUpUserTables();
        commitAndTrack(isReused ? "DELETE FROM branch WHERE id = 3" : "UPDATE branch SET city = 'Oslo' WHERE id = 3");
        commitAndTrack(INSERT_LYON.replace("Lyon", "Oslo") + " ON CONFLICT DO NOTHING");
        createToken("3");

        restoreUserTables();

        boolean isSuspended = tokens.listTokens().getFirst().suspended();
        if (isReused) {
            KnownIssue.expectFailure(
                    "An office id that is reused unseen",
                    () -> assertThat(isSuspended).isTrue());
        } else {
            assertThat(isSuspended).isFalse();
        }
    }

    @Test
    void suspensionAndReinstatementAreRestored() throws Exception {
        createToken("1");
        createToken("2");
        String suspend = "UPDATE slicerelay.credential SET absent_since = now() - interval '2 days' WHERE id = ";
        database.execute(suspend + 1);
        createBackup();
        assertThat(tokens.reinstateOfficeTokens("1")).isOne();
        database.execute(suspend + 2);
        runRelay("informed");
        restoreBackup();

        security.restoreCredentials();
        runRelay("informed");

        assertThat(tokens.listTokens()).map(TokenStore.TokenInfo::suspended).containsExactly(false, true);
    }

    @Test
    void damagedFileIsReplacedByCredentialsOfSource() throws SQLException, IOException {
        String hash = createToken("1");
        createBackup();
        createToken("2");
        long installationId = runRelay("damaged").credentials().settings().installationId();
        restoreBackup();
        Path file = directory.resolve("damaged", HexFormat.of().toHexDigits(installationId));
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length / 2] ^= 1;
        Files.write(file, bytes);

        assertThat(runRelay("damaged").bySecretHash()).containsOnlyKeys(hash);
    }

    @ParameterizedTest
    @CsvSource({"Oslo, tracked", "Oslo, untracked", "Oslo, later", "Lyon, tracked", "Lyon, untracked", "Lyon, later"})
    void lostTokenServesOnlyItsOwnBranch(String city, String insertion) throws Exception {
        loseBranch();
        String insert = INSERT_LYON.replace("Lyon", city) + " ON CONFLICT DO NOTHING";
        if (!insertion.equals("later")) {
            database.execute(insert);
        }
        if (insertion.equals("tracked")) {
            commitAndTrack(insert);
        }

        security.restoreCredentials();
        runRelay("informed");
        commitAndTrack(insert);

        assertThat(tokens.listTokens()).map(TokenStore.TokenInfo::suspended).containsExactly(city.equals("Oslo"));
    }

    @Test
    void lostTokenServesItsBranchUnderEarlierName() throws Exception {
        commitAndTrack("ALTER TABLE branch ADD city text;" + INSERT_LYON);
        createBackup();
        commitAndTrack("UPDATE branch SET city = 'City ' || id");
        createToken("1");
        createToken("3");
        runRelay("informed");
        restoreBackup();

        security.restoreCredentials();
        runRelay("informed");

        assertThat(tokens.listTokens()).map(TokenStore.TokenInfo::suspended).containsExactly(false, false);
    }

    @Test
    void lostTokenIsSuspendedAfterLostRenameAndRewrite() throws Exception {
        commitAndTrack("ALTER TABLE branch ADD city text, ADD size int;" + INSERT_LYON);
        createBackup();
        commitAndTrack("UPDATE branch SET city = 'Lyon Nord' WHERE id = 3");
        commitAndTrack("ALTER TABLE branch ALTER size TYPE bigint");
        createToken("3");
        runRelay("informed");
        restoreBackup();

        security.restoreCredentials();
        runRelay("informed");

        boolean isSuspended = tokens.listTokens().getFirst().suspended();
        KnownIssue.expectFailure(
                "A restore that undoes a branch's rename can suspend its token",
                () -> assertThat(isSuspended).isFalse());
    }

    @Test
    void lostTokenServesNoOtherBranchBeforeItIsRestored() throws Exception {
        loseBranch();
        commitAndTrack(INSERT_LYON.replace("Lyon", "Oslo"));
        Collection<Credential> known = runRelay("informed").bySecretHash().values();

        assertThat(known)
                .hasSize(1)
                .noneMatch(token -> token.presence().toGrant().scope() == Grant.Scope.SLICE);
    }

    @Test
    void scopeOfLostTokenFollowsItsRowWithoutDelay() throws Exception {
        loseBranch();
        List<Grant.Scope> scopes = new ArrayList<>();
        try (Connection connection = source.getConnection()) {
            CredentialSynchronizer synchronizer =
                    new CredentialSynchronizer(new CredentialFiles(directory.resolve("informed")), connection);
            for (String sql :
                    List.of(INSERT_LYON, "DELETE FROM branch WHERE id = 3", INSERT_LYON.replace("Lyon", "Oslo"))) {
                commitAndTrack(sql);
                synchronizer.readChanges(connection);
                synchronizer
                        .getView()
                        .bySecretHash()
                        .values()
                        .forEach(token -> scopes.add(token.presence().toGrant().scope()));
            }
        }

        assertThat(scopes).containsExactly(Grant.Scope.SLICE, Grant.Scope.ABSENT, Grant.Scope.UNVERIFIED);
    }

    @Test
    void readsFileOfFormatVersion1() throws Exception {
        createBackup();
        database.execute("INSERT INTO branch VALUES (3)");
        String hash = createToken("3");
        Credentials known = runRelay("upgraded").credentials();
        restoreBackup();
        Path file = directory.resolve(
                "upgraded", HexFormat.of().toHexDigits(known.settings().installationId()));
        byte[] body = ChecksummedFiles.readFile(file, 2);
        // The last byte says that the token has no office row.
        ChecksummedFiles.writeFile(file, 1, Arrays.copyOf(body, body.length - 1));

        assertThat(runRelay("upgraded").bySecretHash()).containsOnlyKeys(hash);
    }

    /** The running relay "informed" sees a branch open and get its final name, and the source then loses it with its token. */
    private void loseBranch() throws SQLException {
        commitAndTrack("ALTER TABLE branch ADD city text");
        createBackup();
        database.execute(INSERT_LYON.replace("Lyon", "Lion"));
        createToken("3");
        try (Connection connection = source.getConnection()) {
            CredentialSynchronizer synchronizer = new CredentialSynchronizer(
                    new CredentialFiles(FileTrees.createDirectory(directory.resolve("informed"))), connection);
            commitAndTrack("UPDATE branch SET city = 'Lyon' WHERE id = 3");
            // The change is published once the table has been idle for a second.
            database.execute("SELECT pg_sleep(1.1)");
            synchronizer.readChanges(connection);
        }
        commitAndTrack("DELETE FROM branch WHERE id = 3");
        restoreBackup();
    }

    private void commitAndTrack(String sql) throws SQLException {
        database.execute(sql);
        database.execute("SELECT slicerelay.track_office_rows(0, "
                + Horizons.appendHorizon(source).horizon() + ")");
    }

    /** Returns the relay's view after it has written what it must, which takes one attempt. */
    private CredentialSynchronizer.View runRelay(String name) throws SQLException {
        try (Connection connection = source.getConnection()) {
            CredentialFiles files = new CredentialFiles(FileTrees.createDirectory(directory.resolve(name)));
            CredentialSynchronizer synchronizer = new CredentialSynchronizer(files, connection);
            synchronizer.writeChanges(connection);
            synchronizer.readChanges(connection);
            assertThat(synchronizer.writeChanges(connection)).isFalse();
            return synchronizer.getView();
        }
    }

    /** Returns the hash of the new token's secret. */
    private String createToken(String officeId) throws SQLException {
        Token token = tokens.createToken(Installation.readDefinition(source).getOfficesTable(), officeId);
        return Token.computeDigest(token.getSecretBytes());
    }

    private void backUpUserTables() throws SQLException {
        database.execute(
                "CREATE TABLE region (id int PRIMARY KEY); ALTER TABLE branch ADD city text, ADD region_id int REFERENCES region");
        runInit();
        commitAndTrack("UPDATE branch SET city = 'City ' || id;" + INSERT_LYON);
        database.execute("CREATE TABLE backup AS TABLE branch");
    }

    private void restoreUserTables() throws SQLException {
        database.execute("""
                DROP TABLE branch, region; CREATE TABLE region (id int PRIMARY KEY);
                CREATE TABLE branch (id int PRIMARY KEY, city text, region_id int REFERENCES region); INSERT INTO branch TABLE backup""");
        new Installer(source).acceptHistory();
        Horizons.appendHorizon(source);
    }

    private void createBackup() {
        TABLES.forEach(table -> database.execute("CREATE TABLE backup_" + table + " AS TABLE slicerelay." + table));
    }

    private void restoreBackup() {
        TABLES.forEach(table -> database.execute("SET session_replication_role = replica; DELETE FROM slicerelay."
                + table + "; INSERT INTO slicerelay." + table + " OVERRIDING SYSTEM VALUE TABLE backup_" + table));
    }
}
