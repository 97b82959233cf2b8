package dev.slicerelay.capture.trigger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.slicerelay.capture.TestFeed;
import dev.slicerelay.source.Sql;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The records of tables with virtual generated columns, which exist from PostgreSQL 18. */
@Tag("postgres18")
class VirtualColumnCaptureTest {
    private final Database database = TestFeed.createDatabase(
            PostgresServer.getShared(), "CREATE TABLE price (id integer PRIMARY KEY, name text, unused integer)");

    @BeforeEach
    void requireVirtualColumns() {
        assumeTrue(database.queryLong("SHOW server_version_num") >= 180_000);
    }

    private void installWithColumn(String type, String expression) throws SQLException {
        database.execute("ALTER TABLE price ADD label " + type + " GENERATED ALWAYS AS (" + expression + ") VIRTUAL");
        TestFeed.installRules(database, TestFeed.formatRules("price"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE price ADD discount integer",
                "ALTER TABLE price ADD other integer; ALTER TABLE price DROP other, ADD discount integer",
                "ALTER TABLE price DROP unused, ADD discount integer"
            })
    void writerWithOldSnapshotRecordsAddedColumn(String migration) throws SQLException {
        installWithColumn("text", "upper(name)");
        try (TestFeed feed = TestFeed.start(database);
                Connection writer = database.connect()) {
            feed.stopFeed();
            Sql.executeScript(writer, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
            database.execute(migration);
            Sql.executeScript(writer, "INSERT INTO price (id, name, discount) VALUES (1, 'a', 7); COMMIT");
            feed.resumeFeed();
            feed.assertExact();
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            varchar(3)   | name
            char(3)      | name
            varchar(3)[] | ARRAY[name]
            bit(3)       | CASE name WHEN '101' THEN B'101' ELSE B'1011' END
            varbit(3)    | CASE name WHEN '101' THEN B'101' ELSE B'1011' END
            """)
    void valueThatExceedsItsColumnHasNoImage(String type, String expression) throws SQLException {
        installWithColumn(type, expression);

        database.execute("INSERT INTO price VALUES (1, '101'), (2, '1011')");

        assertThat(database.queryRows("SELECT left(new_row, 2) FROM slicerelay.journal"))
                .containsExactlyInAnyOrder("(1", "null");
    }

    @Test
    void roundedPaddedAndNullValuesNeedNoCopy() throws SQLException {
        database.execute("""
                ALTER TABLE price ADD third numeric(5, 2) GENERATED ALWAYS AS (id / 3.0) VIRTUAL,
                    ADD document json GENERATED ALWAYS AS ('[]') VIRTUAL""");
        installWithColumn("char(3)", "name");
        try (TestFeed feed = TestFeed.start(database)) {
            database.execute("INSERT INTO price VALUES (1, 'a'), (2, NULL); UPDATE price SET name = 'b' WHERE id = 2");
            feed.assertCopies();
        }
    }
}
