package dev.slicerelay.capture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import dev.slicerelay.rules.RulesFile;
import dev.slicerelay.security.SecurityStore;
import dev.slicerelay.security.TokenStore;
import dev.slicerelay.security.TokenStore.TokenInfo;
import dev.slicerelay.source.Source;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.KnownIssue;
import dev.slicerelay.testkit.PostgresServer;
import java.sql.SQLException;
import java.time.Duration;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which changes of the offices table suspend a token. Each step of a case is one transaction, or an action of a relay. */
class OfficeTrackingTest {
    private static final String APPEND_HORIZON = "append a horizon";
    private static final String TRACK = "append a horizon, and track each one";

    private static final String INSERT = "INSERT INTO branch (id, name, rank) VALUES ";
    private static final String DELETE_YORK = "DELETE FROM branch WHERE id = 1;";
    private static final String DELETE_ALL = "DELETE FROM branch;";
    private static final String TRUNCATE = "TRUNCATE branch;";
    private static final String INSERT_YORK = INSERT + "(1, 'York, \"North\"', 1);";
    private static final String INSERT_CHANGED_YORK = INSERT + "(1, 'York, \"North\"', 9);";
    private static final String INSERT_HULL = INSERT + "(1, 'Hull', 9);";
    private static final String INSERT_SIMILAR_HULL = INSERT + "(1, 'Hull', 1);";
    private static final String INSERT_LEEDS = INSERT + "(2, 'Leeds', 2);";
    private static final String INSERT_BATH = INSERT + "(3, 'Bath', 3);";
    private static final String INSERT_OTHERS = INSERT_LEEDS + INSERT_BATH;
    private static final String REWRITE = "ALTER TABLE branch ALTER rank TYPE bigint;";
    private static final String ADD_UUID = "ALTER TABLE branch ADD uid uuid DEFAULT gen_random_uuid();";
    private static final String DROP_VALUES = "ALTER TABLE branch DROP name, DROP rank;";
    private static final String EXCHANGE_RANKS = "UPDATE branch SET rank = 3 - rank WHERE id < 3;";
    private static final String WIDEN_ID_AND_SHIFT_RANKS =
            "ALTER TABLE branch ALTER id TYPE bigint, ALTER rank TYPE int USING rank - 1";

    private final Database database = PostgresServer.getShared().createDatabase();

    @AutoClose
    private final Source source = Source.open(database.jdbcUrl());

    private final TokenStore tokens = new TokenStore(source);
    private Duration trackingTimeout = Duration.ofMinutes(2);

    @BeforeEach
    void createTokens() throws SQLException {
        database.execute("CREATE TABLE branch (note text, name text, id int PRIMARY KEY, rank int,"
                + " load_id bigint DEFAULT txid_current(), loaded_at timestamptz DEFAULT clock_timestamp());"
                + INSERT_YORK + INSERT_OTHERS);
        new Installer(source).install(RulesFile.parse(TestFeed.formatRules("branch")));
        new SecurityStore(source).initialize();
        tokens.createAllTokens(Installation.readDefinition(source).getOfficesTable());
    }

    private static Arguments createCase(String name, String suspendedIds, String... steps) {
        return argumentSet(name, suspendedIds, steps);
    }

    private static String formatSwap(String inserts) {
        return "ALTER TABLE branch RENAME TO old; CREATE TABLE branch (LIKE old INCLUDING ALL); DROP TABLE old;"
                + inserts;
    }

    private static String formatRenumbering(int oldId, int newId) {
        return "UPDATE branch SET id = " + newId + " WHERE id = " + oldId + ";";
    }

    static Stream<Arguments> listReuses() {
        return Stream.of(
                createCase("deletion", "1", DELETE_YORK, TRACK, INSERT_SIMILAR_HULL),
                createCase("deletion with a rewrite", "1", DELETE_YORK + REWRITE, TRACK, INSERT_SIMILAR_HULL),
                createCase(
                        "deletion of all rows with a rewrite",
                        "1",
                        DELETE_ALL + REWRITE,
                        TRACK,
                        INSERT_HULL + INSERT_OTHERS),
                createCase(
                        "relay that lags behind a rewrite",
                        "1",
                        DELETE_YORK,
                        APPEND_HORIZON,
                        INSERT_HULL,
                        APPEND_HORIZON,
                        REWRITE),
                createCase("swap without the row", "1", formatSwap(INSERT_OTHERS), TRACK, INSERT_SIMILAR_HULL),
                createCase("two swaps", "1", formatSwap(INSERT_OTHERS), TRACK, formatSwap(INSERT_HULL + INSERT_OTHERS)),
                createCase(
                        "deletion and a swap with the new row",
                        "1",
                        DELETE_YORK,
                        formatSwap(INSERT_SIMILAR_HULL + INSERT_OTHERS)));
    }

    static Stream<Arguments> listReusesAfterReloads() {
        return Stream.of(
                createCase("reload without the row", "1", TRUNCATE + INSERT_OTHERS, TRACK, INSERT_SIMILAR_HULL),
                createCase("reload without the row in an outage", "1", TRUNCATE, INSERT_OTHERS, INSERT_SIMILAR_HULL),
                createCase("reload without most rows", "1", TRUNCATE + INSERT_LEEDS, TRACK, INSERT_HULL),
                createCase("two reloads", "1", TRUNCATE + INSERT_OTHERS, TRACK, TRUNCATE + INSERT_HULL + INSERT_OTHERS),
                createCase(
                        "most rows",
                        "1,2",
                        "DELETE FROM branch WHERE id < 3;" + INSERT + "(1, 'Hull', 1), (2, 'Ely', 2)"),
                createCase(
                        "all rows",
                        "1,2,3",
                        DELETE_ALL,
                        TRACK,
                        INSERT + "(1, 'Hull', 7), (2, 'Ely', 8), (3, 'Rye', 9)"),
                createCase(
                        "reload with exchanged ids and a new column",
                        "2,3",
                        TRUNCATE + ADD_UUID + INSERT_YORK + INSERT + "(3, 'Leeds', 2), (2, 'Bath', 3)"));
    }

    static Stream<Arguments> listReusesAfterDroppedColumns() {
        return Stream.of(
                createCase(
                        "exchange among equal rows",
                        "1,2",
                        DROP_VALUES + "CLUSTER branch USING branch_pkey",
                        TRACK,
                        formatRenumbering(1, 0) + formatRenumbering(2, 1) + formatRenumbering(0, 2)),
                createCase(
                        "exchange among equal rows in steps",
                        "1,2",
                        DROP_VALUES,
                        TRACK,
                        formatRenumbering(1, 0),
                        TRACK,
                        formatRenumbering(2, 1),
                        TRACK,
                        formatRenumbering(0, 2)),
                createCase(
                        "deletion before the id moves to another field",
                        "1",
                        DELETE_YORK,
                        "ALTER TABLE branch DROP note, ADD title text",
                        TRACK,
                        INSERT_SIMILAR_HULL));
    }

    static Stream<Arguments> listMaintenanceJobs() {
        return Stream.of(
                createCase("undone deletion", "", DELETE_YORK + REWRITE, TRACK, INSERT_YORK),
                createCase(
                        "undone deletion under a temporary id",
                        "",
                        "ALTER TABLE branch DROP load_id",
                        TRACK,
                        DELETE_YORK,
                        TRACK,
                        INSERT + "(6, 'York, \"North\"', 1)",
                        TRACK,
                        formatRenumbering(6, 1)),
                createCase("undone omission", "", TRUNCATE + INSERT_OTHERS, TRACK, INSERT_YORK),
                createCase(
                        "undone renumbering",
                        "",
                        DROP_VALUES,
                        TRACK,
                        formatRenumbering(1, 0),
                        TRACK,
                        formatRenumbering(0, 1),
                        TRACK,
                        formatRenumbering(2, 5) + formatRenumbering(5, 2)),
                createCase(
                        "replaced column in an outage",
                        "",
                        DELETE_YORK,
                        "ALTER TABLE branch DROP rank, ADD title text",
                        "INSERT INTO branch (id, name) VALUES (1, 'York, \"North\"')"),
                createCase("shifted column", "", "ALTER TABLE branch ALTER rank TYPE bigint USING rank - 1"),
                createCase("update with a rewrite", "", EXCHANGE_RANKS + ADD_UUID),
                createCase("update with a wider id", "", EXCHANGE_RANKS + "ALTER TABLE branch ALTER id TYPE bigint"));
    }

    static Stream<Arguments> listReloads() {
        return Stream.of(
                createCase(
                        "reload by DELETE with a changed value", "", DELETE_ALL + INSERT_CHANGED_YORK + INSERT_OTHERS),
                createCase(
                        "reload by DELETE row by row",
                        "",
                        ADD_UUID,
                        TRACK,
                        DELETE_ALL,
                        TRACK,
                        INSERT_LEEDS,
                        TRACK,
                        INSERT_BATH,
                        TRACK,
                        INSERT_YORK),
                createCase(
                        "reload by TRUNCATE row by row",
                        "",
                        ADD_UUID,
                        TRACK,
                        TRUNCATE,
                        TRACK,
                        INSERT_LEEDS,
                        TRACK,
                        INSERT_BATH,
                        TRACK,
                        INSERT_CHANGED_YORK),
                createCase("reload of a new table", "", formatSwap(""), TRACK, INSERT_CHANGED_YORK + INSERT_OTHERS),
                createCase(
                        "reload of most rows",
                        "",
                        ADD_UUID,
                        TRACK,
                        "DELETE FROM branch WHERE id < 3;" + INSERT_YORK + INSERT_LEEDS),
                createCase(
                        "rename by a reload after an undone omission",
                        "",
                        TRUNCATE + INSERT_OTHERS,
                        INSERT_YORK,
                        TRACK,
                        TRUNCATE + INSERT_YORK + INSERT_BATH + INSERT + "(2, 'Leeds City', 7)"));
    }

    @ParameterizedTest
    @MethodSource({
        "listReuses",
        "listReusesAfterReloads",
        "listReusesAfterDroppedColumns",
        "listMaintenanceJobs",
        "listReloads"
    })
    void suspendsOnlyTokensOfReusedIds(String suspendedIds, String[] steps) throws SQLException {
        assertThat(runSteps(steps)).as(String.join(" / ", steps)).isEqualTo(suspendedIds);
    }

    @Test
    void tracksManyUpdatesAtAboutTheCostOfWritingThem() throws SQLException {
        runSteps("INSERT INTO branch (id, name, rank) SELECT n, 'branch ' || n, n FROM generate_series(10, 1500) n");
        long startNanos = System.nanoTime();
        database.execute("UPDATE branch SET rank = rank + 1;".repeat(200) + DELETE_YORK + INSERT_HULL);
        trackingTimeout =
                Duration.ofNanos(System.nanoTime() - startNanos).multipliedBy(5).plusSeconds(30);

        assertThat(runSteps()).isEqualTo("1");
    }

    @Test
    void confirmationOfIdKeepsTokenOfEarlierOfficeSuspended() throws SQLException {
        runSteps(DELETE_YORK + INSERT_SIMILAR_HULL);
        tokens.createToken(Installation.readDefinition(source).getOfficesTable(), "1");
        database.execute(WIDEN_ID_AND_SHIFT_RANKS);

        tokens.reinstateOfficeTokens("1", "2", "3");

        assertThat(runSteps()).isEqualTo("1");
    }

    @Test
    void widerIdBesideShiftedColumnPausesDeliveries() {
        database.execute(WIDEN_ID_AND_SHIFT_RANKS);

        KnownIssue.expectFailure(
                "A rewrite of the offices table can pause deliveries",
                () -> assertThatCode(this::runSteps).doesNotThrowAnyException());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"UPDATE branch SET name = 'Hull', rank = 9 WHERE id = 1", TRUNCATE + INSERT_HULL + INSERT_OTHERS
            })
    void replacementWithTheRecordsOfRenameKeepsToken(String replacement) throws SQLException {
        String suspendedIds = runSteps(replacement);

        KnownIssue.expectFailure(
                "An office id that is reused unseen",
                () -> assertThat(suspendedIds).isEqualTo("1"));
    }

    /** Returns the ids of the offices with a suspended token, separated by commas. */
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
                .filter(TokenInfo::suspended)
                .map(TokenInfo::officeId)
                .sorted()
                .collect(Collectors.joining(","));
    }

    private void trackHorizons() throws SQLException {
        database.execute("SET statement_timeout = " + trackingTimeout.toMillis() + "; SET jit = off;"
                + " SELECT slicerelay.track_office_rows(n - 1, n) FROM generate_series(1, "
                + Horizons.appendHorizon(source).horizon() + ") n");
    }
}
