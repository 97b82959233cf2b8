package dev.slicerelay.system.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The relay completes the change records that omit an unchanged large value. */
class OmittedValuesTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @Test
    void rowsKeepTheirLargeValuesThroughMovesAndMigrations() {
        fixture.commitSql("""
                CREATE TABLE branch (id int PRIMARY KEY);
                CREATE TABLE item (id int PRIMARY KEY, name text, stock int, branch_id int, document text);
                INSERT INTO branch VALUES (1), (2);
                INSERT INTO item SELECT id, 'n' || id, 0, 1 + id % 2, (SELECT string_agg(md5(id || '.' || n), '') FROM generate_series(1, 300) n)
                FROM generate_series(1, 10) id""");
        fixture.installRules("{offices: branch, rules: [{table: item, office_column: branch_id}]}");
        fixture.getCluster().startRelay();
        Database office =
                fixture.getCluster().startOffice("1", DatabaseKind.SQLITE).getDatabase();
        fixture.awaitExactSlices();
        for (String transaction : List.of(
                "UPDATE item SET stock = 1 WHERE id = 2",
                "UPDATE item SET branch_id = 3 - branch_id",
                "ALTER TABLE item ADD unit text DEFAULT 'piece'; UPDATE item SET stock = id",
                "CREATE TEMPORARY TABLE saved AS TABLE item; DELETE FROM item; INSERT INTO item TABLE saved; UPDATE item SET stock = 0")) {
            fixture.commitSql(transaction);
            fixture.awaitExactSlices();
        }
        office.execute("ALTER TABLE item ADD shelf text; UPDATE item SET shelf = name");

        // Only the other columns show which row has which key.
        fixture.commitSql(
                "UPDATE item SET stock = 5; ALTER TABLE item DROP id, ADD code uuid PRIMARY KEY DEFAULT gen_random_uuid()");

        fixture.awaitExactSlices();
        assertThat(office.queryLong("SELECT count(*) FROM item WHERE shelf = name"))
                .isEqualTo(5);
        assertThat(fixture.getSource().queryLong("SELECT count(*) FROM slicerelay.journal WHERE new_row LIKE '~%'"))
                .isPositive();
    }
}
