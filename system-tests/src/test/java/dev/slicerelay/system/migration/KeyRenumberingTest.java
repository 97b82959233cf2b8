package dev.slicerelay.system.migration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.FaultWarnings;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.RelayProcess;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Local data never goes to another row when the source replaces a key, also if the office cannot see that it renumbers rows. */
class KeyRenumberingTest {
    private static final String SWAPPED_IDS = "CASE WHEN id > 2 THEN 7 - id ELSE id END";
    private static final String REPLACE_KEY =
            "ALTER TABLE item DROP id CASCADE; ALTER TABLE item RENAME new_id TO id; ALTER TABLE item ADD PRIMARY KEY (id);";
    private static final String ADD_FOREIGN_KEY = "ALTER TABLE part ADD FOREIGN KEY (item_id) REFERENCES item";

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final LocalCluster cluster = fixture.getCluster();
    private RelayProcess relay;

    @BeforeEach
    void startRelay() {
        fixture.allowWarning("is no longer replicated");
        fixture.commitSql("""
                CREATE TABLE branch (id int PRIMARY KEY);
                CREATE TABLE item (id int PRIMARY KEY, name text, price int, branch_id int);
                CREATE TABLE part (id int PRIMARY KEY, item_id int REFERENCES item, branch_id int);
                INSERT INTO branch VALUES (1), (2);
                INSERT INTO item SELECT n, 'n' || n, 10 * n, 1 FROM generate_series(1, 4) n;
                INSERT INTO part VALUES (1, 1, 1)""");
        fixture.installRules("""
                offices: branch
                rules:
                  - {table: item, office_column: branch_id}
                  - {table: part, office_column: branch_id}
                """);
        relay = cluster.startRelay();
    }

    @Test
    void retainedChildOfALeavingParentReferencesNoOtherRow() {
        Database office = startOffice(DatabaseKind.SQLITE).getDatabase();
        office.execute("CREATE TABLE note (part_id int REFERENCES part); INSERT INTO note VALUES (1)");
        deliverSql("UPDATE part SET branch_id = 2; UPDATE item SET branch_id = 2 WHERE id = 1");

        deliverSql(formatNewColumn("5 - id") + REPLACE_KEY + "UPDATE part SET item_id = 4;" + ADD_FOREIGN_KEY);

        assertThat(office.queryRows("SELECT id, item_id FROM part")).containsExactly("1|null");
        assertThat(office.queryRows("SELECT column_name, value FROM _slicerelay_local_value ORDER BY 1"))
                .containsExactly("item_id~|1", "shelf|n1");
    }

    @Test
    void localForeignKeyFollowsTheSourcesToAKeyOfAnotherType() {
        Database office = startOffice(DatabaseKind.POSTGRESQL).getDatabase();
        office.execute(ADD_FOREIGN_KEY);

        deliverSql("ALTER TABLE item ADD new_id uuid; UPDATE item SET new_id = md5(id::text)::uuid;" + REPLACE_KEY
                + "ALTER TABLE part ALTER item_id TYPE uuid USING md5(item_id::text)::uuid;" + ADD_FOREIGN_KEY);

        fixture.awaitExactSlices();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void valuesStaySavedIfOnlyAbsentRowsAreRenumbered(boolean movesKeyFirst) {
        Database office = startOffice(DatabaseKind.SQLITE).getDatabase();
        deliverSql("UPDATE item SET branch_id = 2 WHERE id > 2");

        deliverSql(formatNewColumn(SWAPPED_IDS));
        replaceKey(movesKeyFirst);
        deliverSql("UPDATE item SET branch_id = 1");

        assertThat(office.queryRows("SELECT name FROM item WHERE shelf <> name"))
                .isEmpty();
        assertThat(office.queryRows("SELECT value FROM _slicerelay_local_value"))
                .containsExactlyInAnyOrder("n3", "n4");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void savedValuesFollowACopy(boolean movesKeyFirst) {
        Database office = startOffice(DatabaseKind.SQLITE).getDatabase();
        deliverSql("UPDATE item SET branch_id = 2 WHERE id > 2");

        deliverSql(formatNewColumn("id"));
        replaceKey(movesKeyFirst);
        deliverSql("UPDATE item SET branch_id = 1");

        assertThat(office.queryRows("SELECT name FROM item WHERE shelf = name")).hasSize(4);
    }

    @Test
    void restartedRelayProvesACopyToAnOfficeThatNeverHadBothColumns() {
        fixture.allowWarning(FaultWarnings.LOST_RELAY);
        OfficeProcess office = startOffice(DatabaseKind.SQLITE);
        deliverSql("UPDATE item SET name = 'same', price = 0, branch_id = 1 + id / 4");
        office.stop();
        cluster.startOffice("2", DatabaseKind.SQLITE);

        deliverSql(formatNewColumn("id"));
        deliverSql(REPLACE_KEY + "UPDATE item SET branch_id = 1;" + ADD_FOREIGN_KEY);
        relay.stop();
        relay.start();
        office.start();
        cluster.waitForOffices(List.of(office));

        assertThat(office.getDatabase().queryRows("SELECT shelf FROM item ORDER BY id"))
                .containsExactly("n1", "n2", "n3", "n4");
    }

    @Test
    void retainedRowKeepsItsChildIfOneTransactionGivesItsKeyToAnAbsentRow() {
        Database office = startOffice(DatabaseKind.SQLITE).getDatabase();
        office.execute("CREATE TABLE note (item_id int REFERENCES item (id)); INSERT INTO note VALUES (3)");
        deliverSql("UPDATE item SET branch_id = 2 WHERE id > 2");

        deliverSql(formatNewColumn(SWAPPED_IDS) + REPLACE_KEY + ADD_FOREIGN_KEY);

        assertNoteKeepsItsParent(office);
    }

    @Test
    void writesBesideTheSwapDoNotDisproveACommittedCopy() {
        Database office = startOffice(DatabaseKind.SQLITE).getDatabase();
        deliverSql("UPDATE item SET branch_id = 2 WHERE id = 3");
        deliverSql(formatNewColumn("id"));

        deliverSql(REPLACE_KEY + ADD_FOREIGN_KEY + "; UPDATE item SET id = 5 WHERE id = 4");
        deliverSql("UPDATE item SET branch_id = 1");

        assertThat(office.queryRows("SELECT shelf FROM item WHERE id = 3")).containsExactly("n3");
    }

    @Test
    void writesBesideTheSwapDoNotDisproveACopyOfTheSameTransaction() {
        assertThat(listParentIdsAfterCopy(formatNewColumn("id"))).containsExactly("2");
    }

    @Test
    void declaredCopyKeepsTheChildOfARetainedRow() {
        fixture.allowWarning("nothing proves which rows");
        Database office = startOffice(DatabaseKind.SQLITE).getDatabase();
        office.execute("CREATE TABLE note (item_id int REFERENCES item (id)); INSERT INTO note VALUES (2)");
        deliverSql("UPDATE item SET name = 'same', price = 0 WHERE id < 4");
        deliverSql("UPDATE item SET branch_id = 2 WHERE id = 2");

        fixture.commitSql("ALTER TABLE item ADD new_id int; ALTER TABLE item ALTER new_id TYPE bigint USING id;"
                + REPLACE_KEY + ADD_FOREIGN_KEY + "; UPDATE item SET id = 5 WHERE id = 4");
        Polling.waitUntil(
                "status shows the command",
                ClusterFixture.TIMEOUT,
                () -> cluster.runHelperCommand("status").stdout().contains("slicerelay declare key item --copy"));
        cluster.runHelperCommand("declare", "key", "item", "--copy").requireSuccess();
        cluster.waitForOffices(cluster.getOffices());

        assertThat(office.queryRows("SELECT id, shelf FROM item ORDER BY id"))
                .containsExactly("1|n1", "2|n2", "3|n3", "5|n4");
        assertThat(office.queryRows("SELECT id FROM note JOIN item ON id = item_id"))
                .containsExactly("2");
    }

    private List<String> listParentIdsAfterCopy(String copySql) {
        Database office = startOffice(DatabaseKind.SQLITE).getDatabase();
        office.execute("CREATE TABLE note (item_id int REFERENCES item (id)); INSERT INTO note VALUES (2)");
        deliverSql("UPDATE item SET name = 'same', price = 0 WHERE id < 4");
        deliverSql("UPDATE item SET branch_id = 2 WHERE id = 2");

        deliverSql(copySql + REPLACE_KEY + ADD_FOREIGN_KEY + "; UPDATE item SET id = 5 WHERE id = 4");

        return office.queryRows("SELECT id FROM note JOIN item ON id = item_id");
    }

    @ParameterizedTest
    @CsvSource({"false, NULL, SQLITE", "false, 0, POSTGRESQL", "true, NULL, POSTGRESQL", "true, 1, SQLITE"})
    void savedValuesFollowACopyOfTheSameTransaction(boolean addsColumnFirst, String defaultValue, DatabaseKind kind) {
        Database office = startOffice(kind).getDatabase();
        String addColumn = "ALTER TABLE item ADD new_id bigint DEFAULT " + defaultValue + ";";
        deliverSql("UPDATE item SET branch_id = 2 WHERE id > 2;" + (addsColumnFirst ? addColumn : ""));

        deliverSql((addsColumnFirst ? "" : addColumn) + "UPDATE item SET new_id = id;" + REPLACE_KEY + ADD_FOREIGN_KEY
                + "; UPDATE item SET name = 'n' || 7 - id, price = 70 - price WHERE id > 2");
        deliverSql("UPDATE item SET branch_id = 1");

        assertThat(office.queryRows("SELECT shelf FROM item ORDER BY id")).containsExactly("n1", "n2", "n3", "n4");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retainedRowKeepsItsChildIfOneTransactionRenumbersAndEditsIt(boolean commitsCopyFirst) {
        Database office = startOffice(DatabaseKind.SQLITE).getDatabase();
        office.execute("CREATE TABLE note (item_id int REFERENCES item (id)); INSERT INTO note VALUES (3)");
        String copy = formatNewColumn("id");
        deliverSql("UPDATE item SET branch_id = 2 WHERE id > 2;" + (commitsCopyFirst ? copy : ""));

        deliverSql((commitsCopyFirst ? "" : copy) + "UPDATE item SET new_id = 7 - id, price = 0 WHERE id > 2;"
                + REPLACE_KEY + ADD_FOREIGN_KEY);

        assertNoteKeepsItsParent(office);
    }

    @ParameterizedTest
    @ValueSource(strings = {"id", "CASE WHEN id < 3 THEN id END"})
    void valuesStaySavedIfRowsAreRenumberedAfterTheDrop(String firstValue) {
        Database office = startOffice(DatabaseKind.SQLITE).getDatabase();
        deliverSql("UPDATE item SET branch_id = 2 WHERE id > 2");

        deliverSql(
                formatNewColumn(firstValue) + "ALTER TABLE item DROP id CASCADE;"
                        + "UPDATE item SET new_id = 7 - price / 10 WHERE price > 20; ALTER TABLE item ADD PRIMARY KEY (new_id)");
        deliverSql("UPDATE item SET branch_id = 1");

        assertThat(office.queryRows("SELECT value FROM _slicerelay_local_value"))
                .containsExactlyInAnyOrder("n3", "n4");
    }

    @Test
    void relayProvesACopyThatWasMadeWhileItWasStopped() {
        fixture.allowWarning(FaultWarnings.LOST_RELAY);
        OfficeProcess office = startOffice(DatabaseKind.SQLITE);
        deliverSql("UPDATE item SET branch_id = 2 WHERE id > 2");
        relay.stop();

        fixture.commitSql("INSERT INTO item VALUES (5, 'a \"quoted\", name', 50, 2)");
        fixture.commitSql(formatNewColumn("id"));
        fixture.commitSql("DELETE FROM item WHERE id = 5;" + REPLACE_KEY + ADD_FOREIGN_KEY);
        relay.start();
        cluster.waitForOffices(List.of(office));
        deliverSql("UPDATE item SET branch_id = 1");

        assertThat(office.getDatabase().queryRows("SELECT shelf FROM item ORDER BY id"))
                .containsExactly("n1", "n2", "n3", "n4");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO item VALUES (NULL, 'a', 0, 2, 5), (6, 'b', 0, 2, 7); UPDATE item SET price = 1",
                "UPDATE item SET id = NULL"
            })
    void unmaintainedPreviousColumnDoesNotDisproveACopy(String writes) {
        Database office = startOffice(DatabaseKind.SQLITE).getDatabase();
        deliverSql("UPDATE item SET branch_id = 2 WHERE id > 2;" + formatNewColumn("id"));

        deliverSql("ALTER TABLE item DROP CONSTRAINT item_pkey CASCADE, ALTER id DROP NOT NULL;" + writes + ";"
                + REPLACE_KEY + ADD_FOREIGN_KEY);
        deliverSql("UPDATE item SET branch_id = 1 WHERE id < 5");

        assertThat(office.queryRows("SELECT shelf FROM item ORDER BY id")).containsExactly("n1", "n2", "n3", "n4");
    }

    private void assertNoteKeepsItsParent(Database office) {
        deliverSql("UPDATE item SET branch_id = 1 WHERE name = 'n4'");
        assertThat(cluster.runHelperCommand("parked", "list").stdout()).contains("formerly 3");
        String parentColumn = office.queryRows("SELECT \"to\" FROM pragma_foreign_key_list('note')")
                .getFirst();
        assertThat(office.queryRows("SELECT name FROM note JOIN item ON item_id = " + parentColumn))
                .containsExactly("n3");
    }

    private static String formatNewColumn(String expression) {
        return "ALTER TABLE item ADD new_id bigint; UPDATE item SET new_id = " + expression + ";";
    }

    private void replaceKey(boolean movesKeyFirst) {
        if (movesKeyFirst) {
            deliverSql("ALTER TABLE item DROP CONSTRAINT item_pkey CASCADE, ADD PRIMARY KEY (new_id)");
            deliverSql("ALTER TABLE item DROP id");
        } else {
            deliverSql(REPLACE_KEY + ADD_FOREIGN_KEY);
        }
    }

    private OfficeProcess startOffice(DatabaseKind kind) {
        OfficeProcess office = cluster.startOffice("1", kind);
        fixture.awaitExactSlices();
        office.getDatabase().execute("ALTER TABLE item ADD shelf text; UPDATE item SET shelf = name");
        return office;
    }

    private void deliverSql(String sql) {
        fixture.commitSql(sql);
        cluster.waitForOffices(
                cluster.getOffices().stream().filter(OfficeProcess::isAlive).toList());
    }
}
