package dev.slicerelay.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import dev.slicerelay.capture.horizon.Horizons;
import dev.slicerelay.capture.horizon.Installation;
import dev.slicerelay.capture.install.Installer;
import dev.slicerelay.rules.syntax.RulesFile;
import dev.slicerelay.security.CredentialWarnings;
import dev.slicerelay.security.SecurityStore;
import dev.slicerelay.security.TokenStore;
import dev.slicerelay.security.TokenSummary;
import dev.slicerelay.source.Source;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Which changes of the offices table pause a token. Each step of a case is one transaction, or an action of a relay. */
class OfficeTrackerTest {
    private static final String APPEND_HORIZON = "append a horizon";
    private static final String TRACK = "append a horizon, and track each one";

    private static final String INSERT = "INSERT INTO branch (id, name, rank) VALUES ";
    private static final String DELETE_YORK = "DELETE FROM branch WHERE id = 1;";
    private static final String DELETE_ALL = "DELETE FROM branch;";
    private static final String TRUNCATE = "TRUNCATE branch;";
    private static final String INSERT_YORK = INSERT + "(1, 'York, \"North\"', 1);";
    private static final String INSERT_CHANGED_YORK = INSERT + "(1, 'York, \"North\"', 9);";
    private static final String INSERT_HULL = INSERT + "(1, 'Hull', 1);";
    private static final String INSERT_LEEDS = INSERT + "(2, 'Leeds', 2);";
    private static final String INSERT_OTHERS = INSERT_LEEDS + INSERT + "(3, 'Bath', 3);";
    private static final String UPDATE_YORK = "UPDATE branch SET rank = 9 WHERE id = 1;";
    private static final String REWRITE = "ALTER TABLE branch ALTER rank TYPE bigint;";
    private static final String WIDEN_ID = "ALTER TABLE branch ALTER id TYPE bigint;";
    private static final String ADD_UUID = "ALTER TABLE branch ADD uid uuid DEFAULT gen_random_uuid();";
    private static final String DROP_VALUES = "ALTER TABLE branch DROP name, DROP rank;";
    private static final String EXCHANGE_RANKS = "UPDATE branch SET rank = 3 - rank WHERE id < 3;";
    private static final String EXCHANGE_IDS = "ALTER TABLE branch ALTER id TYPE int USING 4 - id;";
    private static final String SHIFT_IDS = "ALTER TABLE branch ALTER id TYPE int USING id + 1;";

    private final Database database = PostgresServer.getShared().createDatabase();

    @AutoClose
    private final Source source = Source.open(database.jdbcUrl());

    private final TokenStore tokens = new TokenStore(source);
    private long trackedHorizon;

    private static Arguments createCase(String name, String expectedStates, String... steps) {
        return argumentSet(name, expectedStates, steps);
    }

    private static String formatSwap(String inserts) {
        return "ALTER TABLE branch RENAME TO old; CREATE TABLE branch (LIKE old INCLUDING ALL);" + inserts
                + "DROP TABLE old";
    }

    private static String formatRenumbering(int oldId, int newId) {
        return "UPDATE branch SET id = " + newId + " WHERE id = " + oldId + ";";
    }

    static Stream<Arguments> listReplacements() {
        return Stream.of(
                createCase("deletion", "1 paused", DELETE_YORK, TRACK, INSERT_HULL),
                createCase("one transaction", "1 paused", DELETE_YORK + INSERT_CHANGED_YORK),
                createCase("deletion with a rewrite", "1 paused", DELETE_YORK + REWRITE, TRACK, INSERT_HULL),
                createCase(
                        "lagging relay", "1 paused", DELETE_YORK, APPEND_HORIZON, INSERT_HULL, APPEND_HORIZON, REWRITE),
                createCase(
                        "branch that came and went", "1 paused", DELETE_YORK + INSERT_HULL, DELETE_YORK + INSERT_YORK),
                createCase("swap without the row", "1 paused", formatSwap(INSERT_OTHERS), TRACK, INSERT_HULL),
                createCase("swap with another row", "1 paused", formatSwap(INSERT_HULL + INSERT_OTHERS)),
                createCase("reload", "1 paused", TRUNCATE + INSERT_HULL + INSERT_OTHERS),
                createCase("reload in an outage", "1 paused", TRUNCATE, INSERT_OTHERS, INSERT_HULL),
                createCase("reload with a new column", "1 paused", TRUNCATE + ADD_UUID + INSERT_HULL + INSERT_OTHERS),
                createCase(
                        "deletion before the id moves to another field",
                        "1 paused",
                        DELETE_YORK,
                        "ALTER TABLE branch DROP note, ADD title text",
                        INSERT_HULL),
                createCase(
                        "disabled trigger",
                        "1 paused",
                        "ALTER TABLE branch DISABLE TRIGGER USER;" + DELETE_YORK + INSERT_HULL
                                + "ALTER TABLE branch ENABLE TRIGGER USER"));
    }

    static Stream<Arguments> listRenumberings() {
        return Stream.of(
                createCase("exchange by a rewrite", "1 paused, 3 paused", EXCHANGE_IDS),
                createCase("exchange and an update", "1 paused, 3 paused", EXCHANGE_IDS, UPDATE_YORK),
                createCase("shift by a rewrite", "1 paused, 2 paused, 3 paused", SHIFT_IDS),
                createCase("shift of equal rows", "1 paused, 2 paused, 3 paused", DROP_VALUES, TRACK, SHIFT_IDS),
                createCase(
                        "shift by a swap",
                        "1 paused, 2 paused, 3 paused",
                        formatSwap("INSERT INTO branch (id, name, rank) SELECT id + 10, name, rank FROM old;")),
                createCase(
                        "exchange of equal rows by updates",
                        "1 paused, 2 paused",
                        DROP_VALUES,
                        TRACK,
                        formatRenumbering(1, 0) + formatRenumbering(2, 1) + formatRenumbering(0, 2)),
                createCase("update of the id", "1 absent", formatRenumbering(1, 7)));
    }

    static Stream<Arguments> listMaintenanceJobs() {
        return Stream.of(
                createCase("update of every value", "", "UPDATE branch SET name = 'Hull', rank = 9 WHERE id = 1"),
                createCase("deletion", "1 absent", DELETE_YORK),
                createCase("omission by a swap", "1 absent", formatSwap(INSERT_OTHERS)),
                createCase("undone deletion", "", DELETE_YORK + REWRITE, TRACK, INSERT_YORK),
                createCase(
                        "undone deletion of an updated row", "", UPDATE_YORK + DELETE_YORK, TRACK, INSERT_CHANGED_YORK),
                createCase("undone omission", "", TRUNCATE + INSERT_OTHERS, TRACK, INSERT_YORK),
                createCase("reload by DELETE", "", DELETE_ALL + INSERT_YORK + INSERT_OTHERS),
                createCase(
                        "reload of an updated row", "", UPDATE_YORK + TRUNCATE + INSERT_CHANGED_YORK + INSERT_OTHERS),
                createCase("reload of a new table", "", formatSwap(""), TRACK, INSERT_YORK + INSERT_OTHERS),
                createCase(
                        "reload in another time zone",
                        "",
                        "SET LOCAL TimeZone = 'Asia/Kathmandu';" + TRUNCATE + INSERT_YORK + INSERT_OTHERS),
                createCase("swap after an update", "", UPDATE_YORK, formatSwap("INSERT INTO branch TABLE old;")),
                createCase(
                        "replaced column in an outage",
                        "",
                        DELETE_YORK,
                        "ALTER TABLE branch DROP rank, ADD title text",
                        "INSERT INTO branch (id, name) VALUES (1, 'York, \"North\"')"),
                createCase("shifted column", "", "ALTER TABLE branch ALTER rank TYPE int USING rank - 1"),
                createCase("update with a rewrite", "", EXCHANGE_RANKS + ADD_UUID),
                createCase("updates around a wider id", "", EXCHANGE_RANKS, WIDEN_ID, UPDATE_YORK),
                createCase("wider id of equal rows", "", DROP_VALUES, TRACK, WIDEN_ID),
                createCase(
                        "wider id beside a shifted column",
                        "",
                        "ALTER TABLE branch ALTER id TYPE bigint, ALTER rank TYPE int USING rank - 1"));
    }

    static Stream<Arguments> listDeclaredCases() {
        return Stream.of(
                createCase("update of the identity", "1 paused", "UPDATE branch SET name = 'Hull' WHERE id = 1"),
                createCase("reload with another identity", "1 paused", TRUNCATE + INSERT_HULL + INSERT_OTHERS),
                createCase("exchange by a rewrite", "1 paused, 3 paused", EXCHANGE_IDS),
                createCase(
                        "rewrite of the identity",
                        "1 paused, 2 paused, 3 paused",
                        "ALTER TABLE branch ALTER name TYPE text USING name || id"),
                createCase("reload with other values", "", TRUNCATE + INSERT_CHANGED_YORK + INSERT_OTHERS),
                createCase("swap with other values", "", formatSwap(INSERT_CHANGED_YORK + INSERT_OTHERS)),
                createCase(
                        "renamed identity_column",
                        "",
                        "ALTER TABLE branch RENAME name TO title",
                        TRACK,
                        DELETE_YORK + INSERT_CHANGED_YORK.replace("name", "title")),
                createCase(
                        "branch that returns",
                        "",
                        DELETE_YORK + INSERT_HULL,
                        TRACK,
                        DELETE_YORK + INSERT_CHANGED_YORK));
    }

    @ParameterizedTest
    @MethodSource({"listReplacements", "listRenumberings", "listMaintenanceJobs"})
    void pausesOnlyReplacedRows(String expectedStates, String[] steps) throws SQLException {
        createTokens("branch");

        assertThat(runSteps(steps)).isEqualTo(expectedStates);
    }

    @ParameterizedTest
    @MethodSource("listDeclaredCases")
    void identityColumnDecides(String expectedStates, String[] steps) throws SQLException {
        createTokens("{table: branch, identity_column: name}");

        assertThat(runSteps(steps)).isEqualTo(expectedStates);
    }

    @Test
    void keyAsIdentityColumnKeepsEveryToken() throws SQLException {
        createTokens("{table: branch, identity_column: id}");

        assertThat(runSteps(TRUNCATE + INSERT_HULL + INSERT_OTHERS, TRACK, DELETE_YORK + INSERT_YORK))
                .isEmpty();
    }

    @Test
    void identityColumnCanBeAddedLaterAndMustNotAllowNull() throws SQLException {
        createTokens("branch");
        runSteps("ALTER TABLE branch ADD uid uuid", "UPDATE branch SET uid = md5(name)::uuid");
        assertThatThrownBy(() -> installRules("{table: branch, identity_column: uid}"))
                .hasMessageContaining("identity_column uid allows NULL");
        runSteps("ALTER TABLE branch ALTER uid SET NOT NULL");

        installRules("{table: branch, identity_column: uid}");

        assertThat(runSteps(DELETE_YORK
                        + "INSERT INTO branch (id, name, uid) VALUES (1, 'Renamed', md5('York, \"North\"')::uuid);"
                        + "UPDATE branch SET uid = gen_random_uuid() WHERE id = 2"))
                .isEqualTo("2 paused");
        runSteps("ALTER TABLE branch RENAME uid TO code");
        assertThat(Installation.findRulesText(source, false).orElseThrow()).contains("identity_column: code");
    }

    @Test
    void operatorDecidesOnReplacedRows() throws SQLException {
        createTokens("branch");
        runSteps(TRUNCATE + INSERT + "(1, 'A', 1), (2, 'B', 2), (3, 'C', 3)");
        tokens.createToken(Installation.readDefinition(source).getOfficesTable(), "2");
        tokens.createToken(Installation.readDefinition(source).getOfficesTable(), "3");

        assertThat(tokens.suspendOfficeTokens("3")).isOne();
        assertThat(tokens.reinstateAllTokens()).isOne();

        assertThat(runSteps()).isEqualTo("2 paused, 3 suspended");
        assertThat(tokens.reinstateOfficeTokens("2")).isZero();
        try (Connection connection = source.getConnection()) {
            assertThat(CredentialWarnings.listWarnings(TokenSummary.read(connection)))
                    .singleElement()
                    .matches(warning -> warning.text().contains("'slicerelay token reinstate --id 2'"));
        }
        assertThat(tokens.reinstateToken(2)).isOne();
        assertThat(runSteps()).isEqualTo("3 suspended");
    }

    @Test
    void repeatedReinstatementLeavesEarlierBranchPaused() throws SQLException {
        createTokens("branch");
        runSteps(DELETE_YORK + INSERT_HULL);
        tokens.createToken(Installation.readDefinition(source).getOfficesTable(), "1");
        assertThat(runSteps(DELETE_YORK + INSERT + "(1, 'Hull', 2)")).isEqualTo("1 paused, 1 paused");

        assertThat(tokens.reinstateOfficeTokens("1")).isOne();
        assertThat(tokens.reinstateOfficeTokens("1")).isZero();

        assertThat(tokens.listTokens()).map(TokenStore.TokenInfo::paused).containsExactly(true, false, false, false);
    }

    @Test
    void reinstatesOnlyTheLatestBranchOfAnId() throws SQLException {
        createTokens("branch");
        runSteps(TRUNCATE + INSERT + "(1, 'A', 1), (2, 'B', 2), (3, 'C', 3)");
        tokens.suspendOfficeTokens("1");
        tokens.suspendOfficeTokens("3");
        tokens.createToken(Installation.readDefinition(source).getOfficesTable(), "1");
        tokens.createToken(Installation.readDefinition(source).getOfficesTable(), "2");
        runSteps(TRUNCATE + INSERT + "(1, 'A', 7), (2, 'B', 8), (3, 'C', 9)");

        assertThat(tokens.reinstateAllTokens()).isEqualTo(2);
        assertThat(tokens.reinstateOfficeTokens("1")).isZero();

        assertThat(tokens.listTokens())
                .map(token -> token.officeId() + (token.suspended() ? " suspended" : token.paused() ? " paused" : ""))
                .containsExactly("1 suspended", "2 paused", "3 suspended", "1", "2");
        assertThat(tokens.reinstateOfficeTokens("3")).isOne();
    }

    @Test
    void tracksManyUpdatesWithinTheFirstTimeoutOfRelays() throws SQLException {
        createTokens("branch");
        runSteps("INSERT INTO branch (id, name, rank) SELECT n, 'branch ' || n, n FROM generate_series(10, 1500) n");
        database.execute("UPDATE branch SET rank = rank + 1;".repeat(200) + DELETE_YORK + INSERT_HULL);

        assertThat(runSteps()).isEqualTo("1 paused");
    }

    private void createTokens(String offices) throws SQLException {
        database.execute("CREATE TABLE unit (id int PRIMARY KEY); CREATE TABLE branch (note text, name text NOT NULL,"
                + " id int PRIMARY KEY, rank int, opened_at timestamptz DEFAULT '2020-02-29 23:59:59.5+00');"
                + INSERT_YORK + INSERT_OTHERS);
        installRules(offices);
        new SecurityStore(source).initialize();
        tokens.createAllTokens(Installation.readDefinition(source).getOfficesTable());
    }

    private void installRules(String offices) throws SQLException {
        new Installer(source)
                .install(RulesFile.parse("{offices: " + offices + ", rules: [{table: unit, all_offices: true}]}"));
    }

    /** Returns the office and the state of each token that does not receive its slice. */
    private String runSteps(String... steps) throws SQLException {
        for (String step : steps) {
            switch (step) {
                case APPEND_HORIZON -> Horizons.appendHorizon(source);
                case TRACK -> trackHorizons();
                default -> database.execute("BEGIN;" + step + "; COMMIT");
            }
        }
        trackHorizons();
        return tokens.listTokens().stream()
                .filter(token -> token.paused() || token.suspended() || !token.officeExists())
                .map(token ->
                        token.officeId() + (token.paused() ? " paused" : token.suspended() ? " suspended" : " absent"))
                .sorted()
                .collect(Collectors.joining(", "));
    }

    private void trackHorizons() throws SQLException {
        long horizon = Horizons.appendHorizon(source).horizon();
        // The connection has the timeout of 30 seconds.
        try (Connection connection = source.getConnection()) {
            for (; trackedHorizon < horizon; trackedHorizon++) {
                OfficeTracker.trackRecords(connection, trackedHorizon, trackedHorizon + 1);
            }
        }
    }
}
