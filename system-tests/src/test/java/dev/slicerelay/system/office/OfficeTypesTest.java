package dev.slicerelay.system.office;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Queries on enums and extension types give the source's results at a PostgreSQL office. */
class OfficeTypesTest {
    private static final String SCHEMA = """
            CREATE EXTENSION citext;
            CREATE EXTENSION hstore;
            CREATE SCHEMA sales;
            CREATE TYPE priority AS ENUM ('low', 'normal', 'high');
            CREATE TYPE sales."Size" AS ENUM ('small', 'it''s', 'large');
            CREATE DOMAIN urgency AS priority;
            CREATE TABLE branch (id integer PRIMARY KEY);
            CREATE TABLE box (size sales."Size" PRIMARY KEY);
            CREATE TABLE login (email citext PRIMARY KEY, settings hstore);
            CREATE TABLE ticket (
                id integer PRIMARY KEY, priority priority, urgency urgency, history urgency[],
                size sales."Size" REFERENCES box, email citext REFERENCES login);
            INSERT INTO branch VALUES (1), (2);
            INSERT INTO box SELECT unnest(enum_range(NULL::sales."Size"));
            INSERT INTO login VALUES ('Ann@Example.org', 'a=>1'), ('Bob@Example.org', NULL);
            INSERT INTO ticket VALUES (1, 'low', 'high', '{low,high}', 'small', 'ANN@example.org'), (2, 'high', 'normal', '{}', 'large', NULL)
            """;
    private static final String ENUM_QUERY = """
            SELECT concat_ws(' ', min(priority), max(priority), max(size), pg_typeof(max(priority)), enum_range(max(priority)),
                enum_range(max(size)), array_agg(id ORDER BY urgency, id), array_agg(id ORDER BY history, id))
            FROM ticket""";

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final LocalCluster cluster = fixture.getCluster();
    private final Database database = cluster.createOfficeDatabase("1", DatabaseKind.POSTGRESQL);

    @Test
    void followsChangesOfEnums() {
        OfficeProcess office = startOffices();
        assertSameResult(ENUM_QUERY);
        database.execute(
                "CREATE VIEW minor AS SELECT id FROM ticket WHERE priority = 'low'; CREATE TABLE memo AS SELECT 'low'::priority AS level");

        changeSource(
                "ALTER TYPE priority ADD VALUE 'none' BEFORE 'low'; ALTER TYPE priority ADD VALUE 'raised' AFTER 'normal'",
                "INSERT INTO ticket VALUES (3, 'none', 'raised', '{raised}')");
        String fileQuery = "SELECT pg_relation_filenode('ticket')::bigint";
        long fileNode = database.queryLong(fileQuery);
        changeSource("ALTER TYPE priority RENAME VALUE 'low' TO 'minor'; ALTER TYPE priority RENAME TO rank");
        assertThat(database.queryLong(fileQuery)).isEqualTo(fileNode);
        changeSource("ALTER TYPE sales.\"Size\" RENAME VALUE 'small' TO 'tiny'");

        office.stop();
        fixture.commitSql("""
                ALTER TYPE rank RENAME VALUE 'high' TO 'swap';
                ALTER TYPE rank RENAME VALUE 'normal' TO 'high';
                ALTER TYPE rank RENAME VALUE 'swap' TO 'normal';
                UPDATE ticket SET priority = 'high' WHERE id = 2""");
        office.start();
        changeSource();
        assertThat(database.queryRows("SELECT id || ' ' || level FROM minor, memo"))
                .containsExactly("1 minor");

        database.execute("DROP VIEW minor");
        changeSource(
                "CREATE TYPE grade AS ENUM ('z', 'a'); ALTER TABLE ticket ALTER priority TYPE grade USING (CASE id WHEN 1 THEN 'a' ELSE 'z' END)::grade");
        fixture.commitSql(
                "ALTER TABLE ticket ALTER priority TYPE integer USING id, ALTER history TYPE text[] USING '{other}'");
        fixture.awaitExactSlices();
        assertThat(database.queryLong("SELECT count(*) FROM pg_type WHERE typname = 'grade'"))
                .isZero();
        cluster.runHelperCommand("verify").requireSuccess();
    }

    @Test
    void localValuesFollowLabelsWhoseTextIsReused() {
        startOffices();
        database.execute("CREATE TABLE memo AS SELECT 'high'::priority AS level");
        fixture.commitSql("UPDATE ticket SET urgency = 'low' WHERE id = 2");
        fixture.awaitExactSlices();

        // Ticket 2 has the same text before and after, so only a comparison finds that the office has renamed it.
        changeSource("""
                ALTER TYPE priority RENAME VALUE 'high' TO 'top';
                ALTER TYPE priority RENAME VALUE 'normal' TO 'high';
                UPDATE ticket SET priority = 'high' WHERE id = 2""");
        changeSource("ALTER TABLE ticket ADD escalation priority NOT NULL DEFAULT 'top'");

        assertThat(database.queryRows("SELECT level::text FROM memo")).containsExactly("top");
    }

    @Test
    void usesInstalledExtensionsAndKeepsALocalTypeOfTheSameName() {
        database.execute("CREATE EXTENSION citext; CREATE TYPE priority AS ENUM ('local')");
        startOffices();
        assertSameResult(
                "SELECT concat_ws(' ', max(priority), count(*) FILTER (WHERE email = 'ann@EXAMPLE.org')) FROM ticket");
        assertThat(database.queryRows(
                        "SELECT DISTINCT enum_range(NULL::priority)::text || pg_typeof(settings) FROM login"))
                .containsExactly("{local}text");

        fixture.commitSql("UPDATE login SET email = upper(email)");
        fixture.awaitExactSlices();
        database.execute("CREATE SCHEMA ext; CREATE EXTENSION hstore SCHEMA ext");
        await().atMost(ClusterFixture.TIMEOUT)
                .until(() -> database.queryRows("SELECT pg_typeof(settings)::text FROM login")
                        .contains("ext.hstore"));
        fixture.commitSql("UPDATE login SET settings = 'b=>2', email = lower(email)");
        fixture.awaitExactSlices();

        fixture.commitSql("""
                ALTER TABLE ticket DROP email;
                ALTER TABLE login ALTER email TYPE text;
                INSERT INTO login SELECT upper(email) FROM login""");
        fixture.awaitExactSlices();
        cluster.runHelperCommand("verify").requireSuccess();
    }

    @Test
    void localIndexFollowsAChangeBetweenExtensionTypes() {

        String extensions = "CREATE EXTENSION ltree; CREATE EXTENSION cube; CREATE EXTENSION seg;";
        database.execute(extensions);
        startOffices();
        changeSource(extensions + "ALTER TABLE ticket ADD area ltree; UPDATE ticket SET area = id::text::ltree");
        await().atMost(ClusterFixture.TIMEOUT)
                .until(() -> database.queryRows("SELECT pg_typeof(area)::text FROM ticket")
                        .contains("ltree"));
        database.execute("CREATE INDEX ticket_area ON ticket USING gist (area)");

        changeSource("ALTER TABLE ticket ALTER area TYPE cube USING area::text::cube");
        assertSameResult("SELECT concat_ws(' ', pg_typeof(area), area) FROM ticket WHERE area @> '2'");

        // No value of the previous type is valid in this one.
        changeSource("ALTER TABLE ticket ALTER area TYPE seg USING (id || ' .. 9')::seg");
        assertSameResult("SELECT concat_ws(' ', pg_typeof(area), area) FROM ticket WHERE area @> '1'");
        assertThat(database.queryRows("SELECT indexname::text FROM pg_indexes")).contains("ticket_area");
    }

    private OfficeProcess startOffices() {
        fixture.commitSql(SCHEMA);
        fixture.installRules(
                "{offices: branch, rules: [{table: ticket, all_offices: true}, {table: login, all_offices: true}]}");
        cluster.startRelay();
        cluster.startOffice("2", DatabaseKind.SQLITE);
        OfficeProcess office = cluster.startOffice("1", database, cluster.getRelayAddresses());
        fixture.awaitExactSlices();
        return office;
    }

    private void changeSource(String... transactions) {
        for (String sql : transactions) {
            fixture.commitSql(sql);
        }
        fixture.awaitExactSlices();
        assertSameResult(ENUM_QUERY);
    }

    private void assertSameResult(String query) {
        assertThat(database.queryRows(query)).isEqualTo(fixture.getSource().queryRows(query));
    }
}
