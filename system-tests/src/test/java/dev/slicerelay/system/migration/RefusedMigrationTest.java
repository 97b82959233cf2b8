package dev.slicerelay.system.migration;

import static dev.slicerelay.system.migration.SchemaChangeFixture.RULES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.Polling;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Schema and rule changes while office 1 (SQLite) cannot delete price 3, and office 2 (PostgreSQL) price 4. */
final class RefusedMigrationTest {
    @RegisterExtension
    final SchemaChangeFixture fixture = new SchemaChangeFixture();

    private final Database source = fixture.getBase().getSource();
    private final LocalCluster cluster = fixture.getBase().getCluster();

    @BeforeEach
    void startCluster() {
        fixture.startClusterWithApprovedRegion(1);
    }

    @Test
    void removalsArriveWhileRetainedRowsLackTheirNewParent() {
        for (int office = 0; office < 2; office++) {
            getDatabase(office).execute("CREATE TABLE note (price_id integer REFERENCES price)");
            getDatabase(office).execute("INSERT INTO note VALUES (" + (office + 3) + ")");
        }

        source.execute("""
            UPDATE account SET branch_id = 3 WHERE branch_id < 3;
            ALTER TABLE account ADD FOREIGN KEY (region_id) REFERENCES region;
            ALTER TABLE price ALTER amount TYPE integer
            """);

        fixture.getBase()
                .awaitExceptions(
                        "retained price 3",
                        "retained price 4",
                        "retained product 4",
                        "retained product 5",
                        "retained account 4",
                        "retained account 5");
        // SQLite keeps the value of a retained row that the cast would round.
        assertThat(queryOffices("SELECT amount FROM price")).containsExactly("0.75", "1");
        Polling.waitUntil(
                "status names the table with orphans",
                ClusterFixture.TIMEOUT,
                () -> cluster.runCommand("status").stdout().contains("Table account has rows that lack their parent"));
        assertThat(cluster.runCommand("verify").exitStatus()).isEqualTo(1);

        getDatabase(0).execute("DELETE FROM note");
        getDatabase(1).execute("DELETE FROM note");
        fixture.getBase().awaitExceptions();
        fixture.awaitExactSlices("the removal of the local children");
    }

    @Test
    void refusedDeleteOfRemovedTableIsReportedUntilTheTableReturns() {
        getDatabase(0)
                .execute(
                        "CREATE TRIGGER guard BEFORE DELETE ON price WHEN old.id = 3 BEGIN SELECT RAISE(ROLLBACK, 'in use'); END");
        getDatabase(1).execute("""
            CREATE FUNCTION refuse_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'in use'; END $$;
            CREATE CONSTRAINT TRIGGER guard AFTER DELETE ON price INITIALLY DEFERRED
                FOR EACH ROW WHEN (old.id = 4) EXECUTE FUNCTION refuse_row()
            """);

        fixture.installRules(RULES.replace("- {table: price, child_of: account}", ""), "--allow-removal");

        fixture.getBase()
                .awaitExceptions("parked price 3", "parked price 4", "retained product 4", "retained product 5");
        assertThat(queryOffices("SELECT id FROM price")).containsExactly("3", "4");

        fixture.installRules(RULES);
        fixture.getBase().awaitExceptions();
        fixture.awaitExactSlices("the return of the table");
    }

    private Database getDatabase(int office) {
        return fixture.getOffices().get(office).getDatabase();
    }

    private List<String> queryOffices(String sql) {
        return fixture.getOffices().subList(0, 2).stream()
                .flatMap(office -> office.getDatabase().queryRows(sql).stream())
                .toList();
    }
}
