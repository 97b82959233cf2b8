package dev.slicerelay.system.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Values arrive exact and in one form, whatever the writer's settings and whichever path they take. */
class ExtremeValuesTest {
    private static final String SCHEMA = """
            CREATE TABLE branch (id integer PRIMARY KEY);
            INSERT INTO branch VALUES (1), (2);
            CREATE TABLE sample (id bigint PRIMARY KEY, wide numeric(21, 3), narrow numeric(15, 2), ratio float8,
                day date, moment timestamptz, data bytea, items integer[], body text);
            CREATE TABLE event (occurred_at timestamptz PRIMARY KEY, day date, local_time timestamp, span interval,
                ratio float8, reminders timestamptz[]);
            """;
    private static final String RULES =
            "{offices: branch, rules: [{table: sample, all_offices: true}, {table: event, all_offices: true}]}";

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @ParameterizedTest
    @EnumSource
    void extremeValuesReadBackEqual(DatabaseKind kind) {
        List<Database> offices = streamThenLoad(kind, """
                INSERT INTO sample VALUES
                    (9223372036854775807, 123456789012345678.901, 'NaN', 'NaN', '12000-01-01', 'infinity', '',
                        '{1,NULL}', (SELECT string_agg(md5(n::text), '') FROM generate_series(1, 327680) n)),
                    (-9223372036854775808, 'NaN', -9999999999999.99, '-Infinity', '0044-03-15 BC',
                        '12000-01-01 00:00:00.000001+00', '\\x00ff', '{}', ''),
                    (0, 0.100, 0.01, 5e-324, '-infinity', '0001-01-01 00:00+00', NULL, NULL, E'1.10\\t\\\\N')""");

        for (Database office : offices) {
            assertThat(
                            office.queryRows(
                                    "SELECT id, " + (office.isSqlite() ? "_slicerelay_digits_wide" : "wide")
                                            + ", narrow, ratio, day, moment, length(data), items, length(body) FROM sample WHERE id > 0"))
                    .containsExactly(
                            "9223372036854775807|123456789012345678.901|NaN|NaN|12000-01-01|infinity|0|{1,NULL}|10485760");
            assertThat(office.queryRows("SELECT wide FROM sample WHERE id = 0"))
                    .containsExactly(office.isSqlite() ? "0.1" : "0.100");
        }
    }

    @ParameterizedTest
    @EnumSource
    void writerSettingsDoNotChangeStoredBytes(DatabaseKind kind) {
        List<Database> offices = streamThenLoad(
                kind,
                formatWithSettings("Asia/Kolkata", "SQL, DMY", "sql_standard", """
                        INSERT INTO event SELECT moment, '2024-02-03', '2024-02-03 04:05:06.7', '-1 day +2 hours',
                            0.1::float8 + 0.2::float8, ARRAY[moment]
                        FROM generate_series(timestamptz '2024-02-03 00:00+00', '2024-02-03 02:00+00', '1 hour') moment"""),
                formatWithSettings(
                        "America/St_Johns",
                        "German",
                        "iso_8601",
                        "UPDATE event SET day = day + 1 WHERE occurred_at = '2024-02-03 01:00+00'"),
                formatWithSettings(
                        "Europe/Dublin",
                        "Postgres, MDY",
                        "postgres_verbose",
                        "DELETE FROM event WHERE occurred_at = '2024-02-03 02:00+00'"));

        String query = "SELECT * FROM event ORDER BY occurred_at";
        assertThat(offices.getFirst().queryRows(query))
                .hasSize(2)
                .isEqualTo(offices.getLast().queryRows(query));
        assertThat(offices.getFirst().queryRows("SELECT day FROM event ORDER BY occurred_at"))
                .containsExactly("2024-02-03", "2024-02-04");
    }

    @Test
    void planNamesTheColumnsThatNeedADigitsColumn() {
        fixture.commitSql("""
        CREATE TABLE branch (id integer PRIMARY KEY, exact numeric, third numeric, huge numeric, cash money, code numeric UNIQUE, next numeric REFERENCES branch (code));
        INSERT INTO branch VALUES (1, 9223372036854775807.00, 1 / 3.0, 1e308, 12345678901234567.89, 1 / 3.0, 1 / 3.0);
        INSERT INTO branch (id, exact) VALUES (2, 0.000123456789012345000), (3, 'NaN'), (4, '-Infinity'), (5, 1e300), (6, 0)""");
        fixture.installRules("{offices: branch, rules: [{table: branch, all_offices: true}]}");
        LocalCluster cluster = fixture.getCluster();
        String expected = ": branch.third, branch.huge, branch.cash. ";
        assertThat(cluster.runHelperCommand(
                                "plan",
                                "--rules",
                                cluster.getDirectory().resolve("rules.yaml").toString())
                        .requireSuccess())
                .contains(expected);
        cluster.startRelay();
        cluster.startOffice("1", DatabaseKind.SQLITE);
        fixture.awaitExactSlices();
        assertThat(cluster.getOffices()
                        .getFirst()
                        .getDatabase()
                        .queryRows("SELECT id FROM branch WHERE third < 1 AND cash < 1e17"))
                .containsExactly("1");
        cluster.runCommand("verify").requireSuccess();
    }

    @Test
    void oversizedRowIsParkedWhileOtherRowsArrive() {
        fixture.commitSql(SCHEMA + "ALTER TABLE event ADD sample_id bigint REFERENCES sample");
        fixture.installRules(RULES);
        fixture.getCluster().startRelay();
        List<OfficeProcess> offices = List.of(
                fixture.getCluster().startOffice("1", DatabaseKind.SQLITE),
                fixture.getCluster().startOffice("2", DatabaseKind.POSTGRESQL));
        fixture.awaitExactSlices();

        fixture.commitSql("""
    INSERT INTO sample (id, body) VALUES (6, 'before'), (7, repeat('x', 129 << 20)), (8, 'after');
    INSERT INTO event (occurred_at, sample_id) VALUES ('infinity', 7)""");
        fixture.awaitExceptions("parked sample 7", "held event infinity", "parked sample 7", "held event infinity");
        for (OfficeProcess office : offices) {
            assertThat(office.getDatabase().queryRows("SELECT id FROM sample ORDER BY id"))
                    .containsExactly("6", "8");
            assertThat(office.getDatabase()
                            .queryRows("SELECT reason FROM _slicerelay_exception WHERE state = 'PARKED'"))
                    .singleElement()
                    .asString()
                    .contains("the limit is 134217728");
        }
        fixture.getCluster().runCommand("verify").requireSuccess();

        fixture.commitSql("UPDATE sample SET body = 'short'");
        fixture.awaitExactSlices();
    }

    /** The driver closes a connection whose DateStyle is not ISO, so the block restores it. */
    private static String formatWithSettings(String timeZone, String dateStyle, String intervalStyle, String sql) {
        return "DO $$ BEGIN SET TimeZone = '" + timeZone + "'; SET DateStyle = '" + dateStyle
                + "'; SET IntervalStyle = " + intervalStyle + "; SET extra_float_digits = -3; " + sql
                + "; RESET DateStyle; END $$";
    }

    /** Returns an office that received each transaction from the journal, and one loaded by a relay built afterwards. */
    private List<Database> streamThenLoad(DatabaseKind kind, String... transactions) {
        LocalCluster cluster = fixture.getCluster();
        fixture.commitSql(SCHEMA);
        fixture.installRules(RULES);
        cluster.startRelay();
        OfficeProcess streamed = cluster.startOffice("1", kind);
        for (String transaction : transactions) {
            fixture.awaitExactSlices();
            fixture.commitSql(transaction);
        }
        OfficeProcess loaded = cluster.startOffice(
                "2",
                cluster.createOfficeDatabase("2", kind),
                List.of(cluster.startRelay().getAddress()));
        fixture.awaitExactSlices();
        return List.of(streamed.getDatabase(), loaded.getDatabase());
    }
}
