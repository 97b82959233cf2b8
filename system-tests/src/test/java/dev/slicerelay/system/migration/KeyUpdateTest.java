package dev.slicerelay.system.migration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.FaultWarnings;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.RelayProcess;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Local data follows its row through every way in which the source changes a key, with no command. */
class KeyUpdateTest {
    private static final String REPLACE_KEY =
            "ALTER TABLE item DROP id; ALTER TABLE item RENAME new_id TO id; ALTER TABLE item ADD PRIMARY KEY (id);";

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final LocalCluster cluster = fixture.getCluster();
    private RelayProcess relay;

    @SuppressWarnings("NullAway.Init")
    private OfficeProcess sqlite;

    @SuppressWarnings("NullAway.Init")
    private OfficeProcess postgres;

    @BeforeEach
    void startCluster() {
        fixture.allowWarning("is no longer replicated");
        fixture.allowWarning(FaultWarnings.LOST_RELAY);
        fixture.commitSql("""
                CREATE TABLE branch (id int PRIMARY KEY);
                CREATE TABLE item (id int PRIMARY KEY, name text, price int);
                CREATE TABLE stock (name text, quantity int);
                INSERT INTO branch VALUES (1), (2);
                INSERT INTO item SELECT n, 'n' || n, 10 FROM generate_series(1, 6) n;
                INSERT INTO stock VALUES ('lamp', 5), ('lamp', 4), ('fan', 1), ('fan', 1)""");
        fixture.installRules("""
                offices: branch
                rules:
                  - {table: item, all_offices: true}
                  - {table: stock, all_offices: true}
                """);
        relay = cluster.startRelay();
    }

    @Test
    void updatesReachOnlineAndOfflineOfficesAcrossAChangeOfRelay() {
        RelayProcess second = cluster.startRelay();
        startOffices();
        sqlite.stop();

        deliverSql("UPDATE item SET id = 10 WHERE id = 1; UPDATE stock SET quantity = 3 WHERE quantity = 4");
        deliverSql("UPDATE item SET id = 1, price = 0 WHERE id = 2; UPDATE stock SET quantity = 4 WHERE quantity = 5");
        deliverSql(
                "UPDATE item SET id = -3 WHERE id = 3; UPDATE item SET id = 3 WHERE id = 4; UPDATE item SET id = 4 WHERE id = -3");
        deliverSql("UPDATE item SET id = -id; UPDATE item SET price = 7; UPDATE item SET id = 1 - id");
        deliverSql("INSERT INTO item VALUES (1, 'new'); UPDATE stock SET quantity = 2 WHERE quantity = 1");
        deliverSql("ALTER TABLE item ALTER price TYPE numeric; UPDATE item SET id = 20 WHERE name = 'n6'");
        second.stop();
        second.start();
        relay.kill();
        sqlite.start();

        assertLocalData();
        for (OfficeProcess office : List.of(sqlite, postgres)) {
            assertThat(office.getDatabase().queryRows("SELECT shelf || '/' || quantity FROM stock"))
                    .containsExactlyInAnyOrder("lamp5/4", "lamp4/3", "fan1/2", "fan1/2");
        }
    }

    @Test
    void migrationsReachOnlineAndOfflineOffices() {
        startOffices();
        sqlite.stop();

        for (String migration : List.of(
                "ALTER TABLE item ALTER id TYPE bigint USING 7 - id",
                "ALTER TABLE item ADD new_id text; UPDATE item SET new_id = id;" + REPLACE_KEY,
                "ALTER TABLE item ALTER id TYPE int USING id::int; UPDATE item SET id = 9 WHERE id = 1",
                "ALTER TABLE item ADD new_id int; UPDATE item SET new_id = id + 1, price = id;" + REPLACE_KEY,
                "UPDATE item SET price = 1 WHERE id = 3; ALTER TABLE item ADD new_id uuid DEFAULT gen_random_uuid();"
                        + REPLACE_KEY + "UPDATE item SET price = 2 WHERE name = 'n2'",
                "ALTER TABLE stock ADD unit text DEFAULT 'each'; UPDATE stock SET unit = 'box' WHERE quantity = 5",
                "UPDATE stock SET quantity = 9 WHERE quantity = 4",
                "ALTER TABLE stock ADD id serial PRIMARY KEY")) {
            deliverSql(migration);
            assertLocalData(postgres);
        }
        sqlite.start();

        assertLocalData();
        for (OfficeProcess office : List.of(sqlite, postgres)) {
            assertThat(office.getDatabase().queryRows("SELECT shelf || '/' || quantity FROM stock"))
                    .containsExactlyInAnyOrder("lamp5/5", "lamp4/9", "fan1/1", "fan1/1");
        }
    }

    @Test
    void castsOfAKeyNeedNoDeclaration() {
        fixture.commitSql("""
        CREATE TABLE day (id date PRIMARY KEY, name text); INSERT INTO day VALUES ('2024-01-01', 'a'), ('2024-01-03', 'b');
        CREATE TABLE token (id text PRIMARY KEY, name text, size int); INSERT INTO token VALUES (md5('a'), 'a'), (md5('b'), 'b')""");
        fixture.installRules(
                "{offices: branch, rules: [{table: day, all_offices: true}, {table: token, all_offices: true}]}",
                "--allow-removal");
        sqlite = cluster.startOffice("1", DatabaseKind.SQLITE);
        postgres = cluster.startOffice("2", DatabaseKind.POSTGRESQL);
        fixture.awaitExactSlices();
        for (OfficeProcess office : List.of(sqlite, postgres)) {
            office.getDatabase().execute("""
        ALTER TABLE day ADD shelf text; UPDATE day SET shelf = name; ALTER TABLE token ADD shelf text; UPDATE token SET shelf = name;
        CREATE TABLE note (day_id date REFERENCES day (id)); INSERT INTO note SELECT id FROM day WHERE name = 'b'""");
        }
        postgres.stop();

        deliverSql("UPDATE day SET id = id + 1");
        deliverSql("ALTER TABLE day ALTER id TYPE timestamp; ALTER TABLE token ALTER id TYPE uuid USING id::uuid");
        deliverSql("ALTER TABLE day ALTER id TYPE timestamptz USING id AT TIME ZONE 'UTC'; UPDATE token SET size = 1");
        postgres.start();

        fixture.awaitExactSlices();
        for (OfficeProcess office : List.of(sqlite, postgres)) {
            assertThat(office.getDatabase()
                            .queryRows("SELECT shelf || name FROM day UNION ALL SELECT shelf || name FROM token"))
                    .containsExactlyInAnyOrder("aa", "bb", "aa", "bb");
            assertThat(office.getDatabase().queryRows("SELECT name FROM day JOIN note ON id = day_id"))
                    .containsExactly("b");
        }
    }

    private void startOffices() {
        sqlite = cluster.startOffice("1", DatabaseKind.SQLITE);
        postgres = cluster.startOffice("2", DatabaseKind.POSTGRESQL);
        fixture.awaitExactSlices();
        for (OfficeProcess office : List.of(sqlite, postgres)) {
            office.getDatabase().execute("""
                    ALTER TABLE item ADD shelf text; UPDATE item SET shelf = name;
                    ALTER TABLE stock ADD shelf text; UPDATE stock SET shelf = name || quantity;
                    CREATE TABLE note (item_id int REFERENCES item (id), body text); INSERT INTO note SELECT id, name FROM item""");
        }
    }

    private void assertLocalData() {
        fixture.awaitExactSlices();
        assertLocalData(sqlite);
        assertLocalData(postgres);
    }

    private void assertLocalData(OfficeProcess office) {
        Database database = office.getDatabase();
        String parentColumn = database.queryRows(
                        office.equals(sqlite)
                                ? "SELECT \"to\" FROM pragma_foreign_key_list('note')"
                                : "SELECT attname FROM pg_constraint JOIN pg_attribute ON attrelid = confrelid AND attnum = confkey[1] WHERE conrelid = 'note'::regclass")
                .getFirst();
        assertThat(database.queryRows("SELECT name FROM item JOIN note ON item_id = " + parentColumn
                        + " WHERE shelf = name AND body = name"))
                .hasSize(6);
        assertThat(database.queryRows("SELECT name FROM item WHERE shelf <> name"))
                .isEmpty();
        assertThat(database.queryRows("SELECT value FROM _slicerelay_local_value"))
                .isEmpty();
    }

    private void deliverSql(String sql) {
        fixture.commitSql(sql);
        cluster.waitForOffices(
                cluster.getOffices().stream().filter(OfficeProcess::isAlive).toList());
    }
}
