package dev.slicerelay.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.capture.DeliveryPolicy;
import dev.slicerelay.capture.horizon.Installation;
import dev.slicerelay.capture.horizon.PolicyReader;
import dev.slicerelay.capture.install.Installer;
import dev.slicerelay.capture.policy.OfficeTracking;
import dev.slicerelay.capture.policy.PauseStore;
import dev.slicerelay.control.ControlEntry;
import dev.slicerelay.control.ControlLog;
import dev.slicerelay.control.ControlPlane;
import dev.slicerelay.control.SourceControlPlane;
import dev.slicerelay.delivery.Grant;
import dev.slicerelay.model.Position;
import dev.slicerelay.protocol.Token;
import dev.slicerelay.rules.syntax.RulesFile;
import dev.slicerelay.source.Source;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.PostgresServer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Relays that have seen different changes, and a source that has lost them. Every read is a restart of a relay. */
class RestoredControlTest {
    private static final List<String> TABLES = List.of(
            "branch",
            "slicerelay.control_head",
            "slicerelay.control_batch",
            "slicerelay.control_entry",
            "slicerelay.office_values",
            "slicerelay.office_pause");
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
        database.execute("CREATE TABLE branch (id int PRIMARY KEY, city text, size int);"
                + " INSERT INTO branch VALUES (1, 'York'), (2, 'Hull')");
        new Installer(source)
                .install(RulesFile.parse("{offices: branch, rules: [{table: branch, all_offices: true}]}"));
        security.initialize();
    }

    @Test
    void revocationWinsOverRelayThatMissedIt() throws SQLException {
        createBackup();
        Token revoked = createToken("1");
        Token kept = createToken("2");
        runRelay("stale");
        tokens.revokeOfficeTokens("1");
        runRelay("current");
        restoreBackup();

        assertThat(listScopes("stale", revoked, kept)).containsExactly("SLICE", "SLICE");
        for (String relay : List.of("current", "stale", "new")) {
            assertThat(listScopes(relay, revoked, kept)).as(relay).containsExactly("invalid", "SLICE");
        }
    }

    @Test
    void revocationAfterRestoreEndsOnlyTheLostTokens() throws SQLException {
        createBackup();
        Token lost = createToken("1");
        Token otherLost = createToken("2");
        runRelay("informed");
        restoreBackup();
        tokens.revokeOfficeTokens("1");
        Token later = createToken("1");

        for (String relay : List.of("informed", "new")) {
            assertThat(listScopes(relay, lost, otherLost, later)).containsExactly("invalid", "SLICE", "SLICE");
        }
        assertThat(tokens.listTokens()).map(TokenStore.TokenInfo::id).containsExactly(1L, 2L);
    }

    @Test
    void certificateFromAfterRestoreStaysCurrentAndRetiredKeyIsErased() throws SQLException {
        String first = security.readSettings().getFingerprint();
        createBackup();
        String second = security.rotateCertificate();
        runRelay("stale");
        String third = security.rotateCertificate();
        String password = security.rotateAdminPassword();
        runRelay("current");
        restoreBackup();
        String fourth = security.rotateCertificate();

        runRelay("current");
        runRelay("stale");

        assertThat(security.readSettings().identities())
                .map(TlsIdentity::computeFingerprint)
                .containsExactly(first, second, third, fourth);
        assertThat(security.readSettings().adminPassword()).isEqualTo(password);
        assertThat(security.retireCertificates(false)).isEqualTo(3);
        runRelay("stale");
        assertThat(database.queryLong(
                        "SELECT count(*) FROM slicerelay.control_entry WHERE value::text LIKE '%privateKey%'"))
                .isOne();
    }

    @Test
    void rotationThatFollowsLostOneAppliesToItsSecret() throws SQLException {
        Token token = createToken("1");
        Token rotated = new Token("1", token.installationId(), "ab".repeat(Token.SECRET_BYTES), token.fingerprint());
        String rotatedHash = Token.computeDigest(rotated.getSecretBytes());
        createBackup();
        updateToken(stored -> stored.withOffer(rotatedHash, "nonce"));
        runRelay("offering");
        updateToken(stored -> stored.withHeldSecret(rotatedHash, token.fingerprint()));
        runRelay("confirming");
        restoreBackup();
        tokens.rotateAllTokens();

        assertThat(listScopes("offering", token, rotated)).containsExactly("SLICE", "SLICE");
        assertThat(listScopes("confirming", token, rotated)).containsExactly("invalid", "SLICE");
        assertThat(tokens.listTokens())
                .map(TokenStore.TokenInfo::rotationPending)
                .containsExactly(true);
    }

    @ParameterizedTest
    @CsvSource({"Lyon, SLICE", "Oslo, PAUSED"})
    void lostTokenServesOnlyItsOwnBranch(String city, Grant.Scope expectedScope) throws SQLException {
        createBackup();
        database.execute(INSERT_LYON);
        Token token = createToken("3");
        runRelay("informed");
        restoreBackup();
        assertThat(listScopes("informed", token)).containsExactly("ABSENT");

        commitAndTrack(INSERT_LYON.replace("Lyon", city));

        assertThat(listScopes("informed", token)).containsExactly(expectedScope.name());
    }

    @Test
    void lostTokenOutlastsEarlierRenameAndLostRewrite() throws SQLException {
        commitAndTrack("UPDATE branch SET city = 'York North' WHERE id = 1");
        createBackup();
        commitAndTrack("ALTER TABLE branch ALTER size TYPE bigint");
        Token token = createToken("1");
        commitAndTrack("UPDATE branch SET size = 4 WHERE id = 1");
        runRelay("informed");

        restoreBackup();

        assertThat(listScopes("informed", token)).containsExactly("SLICE");
        commitAndTrack("UPDATE branch SET size = 5 WHERE id = 1");
        assertThat(listScopes("new", token)).containsExactly("SLICE");
    }

    @Test
    void restoreThatUndoesUpdatePausesOnlyTheTokensCreatedAfterIt() throws SQLException {
        Token earlier = createToken("1");
        createBackup();
        database.execute("UPDATE branch SET city = 'Oslo' WHERE id = 1");
        Token later = createToken("1");
        assertThat(listScopes("informed", earlier, later)).containsExactly("SLICE", "SLICE");

        restoreBackup();

        for (String relay : List.of("informed", "new")) {
            assertThat(listScopes(relay, earlier, later)).as(relay).containsExactly("SLICE", "PAUSED");
        }
        assertThat(tokens.listTokens()).map(TokenStore.TokenInfo::paused).containsExactly(false, true);
    }

    @Test
    void restoreThatUndoesReturnOfIdPausesTheNewToken() throws SQLException {
        createToken("1");
        commitAndTrack("UPDATE branch SET city = 'Oslo' WHERE id = 1");
        createBackup();
        database.execute("UPDATE branch SET city = 'York' WHERE id = 1");
        Token token = createToken("1");
        runRelay("informed");

        restoreBackup();

        assertThat(listScopes("informed", token)).containsExactly("PAUSED");
    }

    @Test
    void reinstatementAfterLostUpdateDoesNotOutlastNextRestore() throws SQLException {
        createBackup();
        database.execute("UPDATE branch SET city = 'Oslo' WHERE id = 1");
        Token token = createToken("1");
        runRelay("informed");
        restoreBackup();
        runRelay("informed");
        database.execute("UPDATE branch SET city = 'Oslo' WHERE id = 1");
        assertThat(tokens.reinstateOfficeTokens("1")).isOne();
        assertThat(listScopes("informed", token)).containsExactly("SLICE");

        restoreBackup();

        assertThat(listScopes("informed", token)).containsExactly("PAUSED");
    }

    @Test
    void lostTokenOutlastsLostUpdateUnderIdentityColumn() throws SQLException {
        database.execute("ALTER TABLE branch ALTER city SET NOT NULL");
        new Installer(source)
                .install(
                        RulesFile.parse(
                                "{offices: {table: branch, identity_column: city}, rules: [{table: branch, all_offices: true}]}"));
        OfficeTracking.trackPresent(source);
        createBackup();
        database.execute("UPDATE branch SET size = 4");
        Token token = createToken("1");
        runRelay("informed");

        restoreBackup();

        assertThat(listScopes("informed", token)).containsExactly("SLICE");
    }

    @Test
    void restoreThatUndoesReuseOfIdReturnsItToTheEarlierToken() throws SQLException {
        Token earlier = createToken("1");
        createBackup();
        database.execute("DELETE FROM branch WHERE id = 1; INSERT INTO branch VALUES (1, 'Oslo')");
        Token later = createToken("1");
        assertThat(listScopes("informed", earlier, later)).containsExactly("PAUSED", "SLICE");

        restoreBackup();

        assertThat(listScopes("informed", earlier, later)).containsExactly("SLICE", "PAUSED");
    }

    @Test
    void restoreOfUserTablesPausesTokenWhoseIdReturnsToEarlierBranch() throws SQLException {
        database.execute("CREATE TABLE backup (LIKE branch INCLUDING ALL); INSERT INTO backup TABLE branch");
        database.execute("DELETE FROM branch WHERE id = 1; INSERT INTO branch VALUES (1, 'Oslo')");
        Token reused = createToken("1");
        Token other = createToken("2");

        commitAndTrack("DROP TABLE branch; ALTER TABLE backup RENAME TO branch");

        assertThat(listScopes("new", reused, other)).containsExactly("PAUSED", "SLICE");
    }

    @Test
    void suspensionAndReinstatementAreRestored() throws SQLException {
        Token reinstated = createToken("1");
        Token suspended = createToken("2");
        commitAndTrack("TRUNCATE branch; INSERT INTO branch VALUES (1, 'Ely'), (2, 'Rye')");
        createBackup();
        tokens.reinstateOfficeTokens("1");
        tokens.suspendOfficeTokens("2");
        runRelay("informed");
        restoreBackup();

        runRelay("informed");

        assertThat(listScopes("new", reinstated, suspended)).containsExactly("SLICE", "SUSPENDED");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostPauseReturnsAndLostResumeDoesNot(boolean isForRemoval) throws SQLException {
        PauseStore.setPaused(source, List.of("2"), true);
        createBackup();
        PauseStore.setPaused(source, List.of("2"), false);
        if (isForRemoval) {
            try (Connection connection = database.connect()) {
                PauseStore.pauseForRemoval(connection, "1", new Position(1, 1, 1), 2, "would lose 9 rows");
            }
        } else {
            PauseStore.setPaused(source, List.of("1"), true);
        }
        runRelay("informed");
        restoreBackup();

        runRelay("informed");

        assertThat(listPauses()).containsExactly(true, true, false);
    }

    @Test
    void laterResumeOverridesLostPause() throws SQLException {
        PauseStore.setPaused(source, List.of("2"), false);
        createBackup();
        PauseStore.setAllPaused(source, true);
        runRelay("informed");
        restoreBackup();
        PauseStore.setPaused(source, List.of("1"), false);

        runRelay("informed");
        assertThat(listPauses()).containsExactly(false, true, true);

        PauseStore.setAllPaused(source, false);
        runRelay("informed");
        assertThat(listPauses()).containsOnly(false);
    }

    @Test
    void readsOnlyNewEntriesUnlessTheSourceWasRestored() throws SQLException {
        createToken("1");
        createBackup();
        try (ControlPlane plane = new SourceControlPlane(source)) {
            ControlPlane.Cursor cursor =
                    plane.readChanges(ControlPlane.Cursor.NONE).cursor();
            createToken("2");
            ControlPlane.Changes changes = plane.readChanges(cursor);
            assertThat(changes.entries())
                    .map(entry -> entry.kind() + " " + entry.officeId())
                    .containsExactlyInAnyOrder("token 2", "confirmation 2");

            restoreBackup();
            createToken("1");

            ControlPlane.Changes restored = plane.readChanges(changes.cursor());
            assertThat(restored.cursor().batchNumber())
                    .isEqualTo(changes.cursor().batchNumber());
            assertThat(restored.isComplete()).isTrue();
        }
    }

    private void updateToken(UnaryOperator<StoredToken> update) throws SQLException {
        try (Connection connection = source.getConnection()) {
            ControlLog log = ControlLog.open(connection);
            ControlEntry entry = log.findToken(1).orElseThrow();
            log.appendEntries(
                    List.of(update.apply(entry.parseValue(StoredToken.class)).toEntry(entry.key(), "1")));
        }
    }

    private List<Boolean> listPauses() throws SQLException {
        try (Connection connection = source.getConnection()) {
            DeliveryPolicy policy = PolicyReader.readPolicy(connection);
            return Stream.of("1", "2", "3")
                    .map(id -> policy.getPause(id).paused())
                    .toList();
        }
    }

    private void commitAndTrack(String sql) throws SQLException {
        database.execute(sql);
        OfficeTracking.trackPresent(source);
    }

    private void runRelay(String name) throws SQLException {
        listScopes(name);
    }

    /** Starts the relay, and returns the scope that it gives each token. */
    private List<String> listScopes(String relay, Token... officeTokens) throws SQLException {
        try (RelayControl control = RelayControl.start(source, directory.resolve(relay))) {
            return Stream.of(officeTokens)
                    .map(token -> control.authenticator()
                            .findCredential(token)
                            .map(credential -> credential.grant().scope().name())
                            .orElse("invalid"))
                    .toList();
        }
    }

    private Token createToken(String officeId) throws SQLException {
        return tokens.createToken(Installation.readDefinition(source).getOfficesTable(), officeId);
    }

    private void createBackup() {
        TABLES.forEach(table -> database.execute("CREATE TABLE " + formatBackupName(table) + " AS TABLE " + table));
    }

    /** The records of the offices table are discarded, as the restore would not write them. */
    private void restoreBackup() throws SQLException {
        database.execute("DELETE FROM branch; INSERT INTO branch TABLE backup_branch");
        OfficeTracking.trackPresent(source);
        TABLES.subList(1, TABLES.size())
                .forEach(table -> database.execute(
                        "DELETE FROM " + table + "; INSERT INTO " + table + " TABLE " + formatBackupName(table)));
        database.execute("UPDATE slicerelay.installation SET all_paused = false");
    }

    private static String formatBackupName(String table) {
        return "backup_" + table.replace('.', '_');
    }
}
