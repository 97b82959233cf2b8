package dev.slicerelay.system.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Virtual generated columns, which exist from PostgreSQL 18. */
@Tag("postgres18")
final class VirtualColumnTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final Database source = fixture.getSource();
    private final LocalCluster cluster = fixture.getCluster();

    @Test
    void predicateReadsAFailingExpressionAsNull() {
        assumeTrue(source.queryLong("SHOW server_version_num") >= 180_000);
        source.execute("""
                CREATE TABLE branch (id int PRIMARY KEY);
                CREATE TABLE price (id int PRIMARY KEY, quantity int, unit_price int GENERATED ALWAYS AS (60 / quantity));
                INSERT INTO branch VALUES (1);
                INSERT INTO price VALUES (1, 1), (2, 60), (3, 0), (4, 0)""");
        String rules =
                "{offices: branch, rules: [{table: price, all_offices: true, where: 'unit_price > 9 OR id = 4'}]}";
        Path rulesFile = FileTrees.writeText(cluster.getDirectory().resolve("proposed.yaml"), rules);
        cluster.runHelperCommand("plan", "--rules", rulesFile.toString()).requireSuccess();
        fixture.installRules(rules);
        cluster.startRelay();
        Database office = cluster.startOffice("1", DatabaseKind.SQLITE).getDatabase();

        fixture.awaitExceptions("parked price 4");

        assertThat(office.queryRows("SELECT id FROM price")).containsExactly("1");
        cluster.runHelperCommand("verify").requireSuccess();
    }

    @Test
    void rowWithFailingExpressionIsParkedWhileOtherRowsArrive() {
        assumeTrue(source.queryLong("SHOW server_version_num") >= 180_000);
        source.execute("""
                CREATE TABLE branch (id int PRIMARY KEY);
                CREATE TABLE price (id int PRIMARY KEY, branch_id int, quantity int, unit_price int GENERATED ALWAYS AS (60 / quantity));
                CREATE TABLE note (id int PRIMARY KEY, price_id int REFERENCES price);
                INSERT INTO branch VALUES (1), (2);
                INSERT INTO price VALUES (1, 1, 1), (2, 2, 2), (3, 1, 3), (4, 2, 0)""");
        fixture.installRules("""
                offices: branch
                rules:
                  - {table: price, office_column: branch_id}
                  - {table: note, child_of: price}
                """);
        cluster.startRelay();
        List<OfficeProcess> offices = List.of(
                cluster.startOffice("1", DatabaseKind.SQLITE), cluster.startOffice("2", DatabaseKind.POSTGRESQL));
        fixture.awaitExceptions("parked price 4");
        cluster.waitForOffices(offices);

        source.execute("UPDATE price SET quantity = quantity - 1 WHERE id < 4; INSERT INTO note VALUES (1, 4)");
        fixture.awaitExceptions("parked price 1", "parked price 4", "held note 1");
        assertThat(offices)
                .map(office -> office.getDatabase().queryRows("SELECT unit_price FROM price ORDER BY id"))
                .containsExactly(List.of("60", "30"), List.of("60"));
        assertThat(cluster.runCommand("parked", "list").stdout()).contains("virtual column");
        cluster.runCommand("verify").requireSuccess();

        source.execute("UPDATE price SET quantity = CASE id WHEN 4 THEN 5 END WHERE quantity = 0");
        fixture.awaitExceptions();
        fixture.awaitExactSlices();

        source.execute("UPDATE price SET quantity = 0 WHERE id = 4");
        fixture.awaitExceptions("parked price 4");
        source.execute("ALTER TABLE price ADD tier int DEFAULT 1");
        cluster.waitForOffices(offices);
        cluster.runCommand("verify").requireSuccess();
        source.execute("ALTER TABLE price DROP unit_price");
        fixture.awaitExactSlices();
        fixture.awaitExceptions();
    }
}
