package dev.slicerelay.system.upgrade;

import static dev.slicerelay.system.upgrade.MixedFleet.Program.CURRENT;
import static dev.slicerelay.system.upgrade.MixedFleet.Program.PREVIOUS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.OfficeProcess;
import java.nio.file.Path;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An office of the previous release follows migrations of a key under a relay of this one, and is upgraded afterwards. */
class PreviousOfficeKeyTest {
    @RegisterExtension
    @Order(1)
    final ClusterFixture fixture = new ClusterFixture();

    @RegisterExtension
    @Order(2)
    final MixedFleet fleet = new MixedFleet(fixture.getCluster());

    @ParameterizedTest
    @EnumSource(DatabaseKind.class)
    void localValuesStayWithTheirRows(DatabaseKind kind) {
        fleet.allowWarning("is no longer replicated");
        fixture.getSource().execute("""
                CREATE TABLE branch (id int PRIMARY KEY); INSERT INTO branch VALUES (1);
                CREATE TABLE item (id int PRIMARY KEY, name text UNIQUE); INSERT INTO item VALUES (1, 'a'), (2, 'b'), (3, 'c')""");
        fleet.runInit(CURRENT, "{offices: branch, rules: [{table: item, all_offices: true}]}")
                .requireSuccess();
        Path tokens = fixture.getCluster().getDirectory().resolve("tokens");
        fleet.runCommand(CURRENT, "token", "create", "--office", "1", "--output-dir", tokens.toString())
                .requireSuccess();
        fleet.startRelay(CURRENT);
        OfficeProcess office = fleet.startOffice(PREVIOUS, "1", kind, tokens.resolve("1.token"));
        Database database = office.getDatabase();
        deliverSql("SELECT");
        database.execute("ALTER TABLE item ADD shelf text; UPDATE item SET shelf = 's' || name");

        deliverSql("ALTER TABLE item ALTER id TYPE bigint");
        deliverSql("""
                ALTER TABLE item ADD code text; UPDATE item SET code = 'k' || (4 - id);
                ALTER TABLE item DROP CONSTRAINT item_pkey, ADD PRIMARY KEY (code); ALTER TABLE item DROP id""");

        assertThat(database.queryRows("SELECT code || name || shelf FROM item"))
                .containsExactlyInAnyOrder("k3asa", "k2bsb", "k1csc");
        fleet.restartNode(office, CURRENT);
        deliverSql("UPDATE item SET code = code || '0'");
        assertThat(database.queryRows("SELECT code || name || shelf FROM item"))
                .containsExactlyInAnyOrder("k30asa", "k20bsb", "k10csc");
    }

    private void deliverSql(String sql) {
        fixture.getSource().execute("BEGIN;" + sql + "; COMMIT");
        fleet.runCommand(CURRENT, "wait", "--all").requireSuccess();
    }
}
