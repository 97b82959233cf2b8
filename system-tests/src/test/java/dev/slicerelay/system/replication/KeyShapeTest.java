package dev.slicerelay.system.replication;

import static dev.slicerelay.system.ShopSchema.readIds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.OfficeProcess;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Foreign keys to unique pairs, cycles, and tables with no key. */
class KeyShapeTest {
    private static final String RULES = "{offices: branch, rules: [{table: item, office_column: branch_id}]}";

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @BeforeEach
    void createOffices() {
        fixture.commitSql("CREATE TABLE branch (id integer PRIMARY KEY); INSERT INTO branch VALUES (1), (2)");
    }

    @ParameterizedTest
    @EnumSource
    void referenceFollowsUniquePairToItsNewRow(DatabaseKind kind) {
        OfficeProcess office = startOffice(kind, """
                CREATE TABLE shelf (id integer PRIMARY KEY, aisle text, slot integer, UNIQUE (aisle, slot));
                CREATE TABLE item (id integer PRIMARY KEY, branch_id integer, slot bigint, aisle text,
                    FOREIGN KEY (aisle, slot) REFERENCES shelf (aisle, slot) DEFERRABLE INITIALLY DEFERRED);
                INSERT INTO shelf VALUES (1, 'a', 1), (2, 'b', 2), (3, 'b', NULL);
                INSERT INTO item VALUES (1, 1, 1, 'a'), (2, 1, NULL, 'b')""");
        assertThat(readIds(office, "shelf")).containsExactly(1);

        fixture.commitSql("""
                UPDATE shelf SET slot = 0 WHERE id = 1;
                UPDATE shelf SET aisle = 'a', slot = 1 WHERE id = 2;
                UPDATE shelf SET aisle = 'b', slot = 2 WHERE id = 1""");

        fixture.awaitExactSlices();
        assertThat(readIds(office, "shelf")).containsExactly(2);
        assertThat(readIds(office, "item")).containsExactly(1, 2);
    }

    @ParameterizedTest
    @EnumSource
    void cyclesMoveInAndOutCompletely(DatabaseKind kind) {
        OfficeProcess office = startOffice(kind, """
                CREATE TABLE kind (id integer PRIMARY KEY, parent_id integer REFERENCES kind);
                CREATE TABLE store (id integer PRIMARY KEY, manager_id integer NOT NULL);
                CREATE TABLE manager (id integer PRIMARY KEY, store_id integer NOT NULL REFERENCES store);
                CREATE TABLE item (id integer PRIMARY KEY, branch_id integer,
                    kind_id integer REFERENCES kind, store_id integer REFERENCES store);
                INSERT INTO kind VALUES (1, 3), (2, NULL), (3, 2), (4, 2);
                INSERT INTO store VALUES (1, 5);
                INSERT INTO manager VALUES (5, 1);
                ALTER TABLE store ADD FOREIGN KEY (manager_id) REFERENCES manager;
                INSERT INTO item VALUES (1, 2, 1, 1)""");

        fixture.commitSql("UPDATE item SET branch_id = 1");
        fixture.awaitExactSlices();
        assertThat(readIds(office, "kind")).containsExactly(1, 2, 3);
        assertThat(readIds(office, "manager")).containsExactly(5);

        fixture.commitSql("UPDATE item SET branch_id = 2");
        fixture.awaitExactSlices();
        assertThat(List.of("kind", "store", "manager"))
                .allSatisfy(table -> assertThat(readIds(office, table)).isEmpty());
    }

    @Test
    void nullableUniqueColumnIsNotTakenForKey() {
        OfficeProcess office = startOffice(
                DatabaseKind.SQLITE,
                "CREATE TABLE item (id integer UNIQUE, branch_id integer); INSERT INTO item VALUES (4, 1), (NULL, 1), (NULL, 1)");

        assertThat(office.getDatabase().queryLong("SELECT count(*) FROM item WHERE id IS NULL"))
                .isEqualTo(2);
    }

    private OfficeProcess startOffice(DatabaseKind kind, String schemaSql) {
        fixture.commitSql(schemaSql);
        fixture.installRules(RULES);
        fixture.recordCommits("1");
        fixture.getCluster().startRelay();
        OfficeProcess office = fixture.startObservedOffice("1", kind);
        fixture.awaitExactSlices();
        return office;
    }
}
