package dev.slicerelay.office.apply.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.model.Schema;
import dev.slicerelay.office.apply.jdbc.OfficeTestBase;
import dev.slicerelay.office.apply.jdbc.TestSchemas;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MigrationTest extends OfficeTestBase {
    private static final String ITEM = "item: id integer; code text unique; name text";
    private static final String PART = "part: id integer; item_id integer > item.id";
    private static final String[] ROWS = {"item|1|a|Apple", "item|2|b|Bean", "part|1|1"};

    @BeforeEach
    void loadRows() {
        selectSchema(ITEM, PART);
        office.reconcileRows(ROWS);
    }

    @Test
    void swapsTableAndColumnNamesWithoutResendingRows() throws SQLException {
        addLocalColumn();
        selectSchema(
                "part: number integer; name text unique; code text", "item: id integer; item_id integer > part.number");

        assertThat(office.reconcileRows("part|1|a|Apple", "part|2|b|Bean", "item|1|1"))
                .isZero();
        assertThat(office.queryRows("SELECT name, code, shelf FROM part WHERE number = 1"))
                .containsExactly("a|Apple|s1");
        office.deliverChanges("+item|2|2", "+item|3|3");
        assertThat(office.listExceptions()).containsExactly("HELD item|3");
    }

    @Test
    void requestsAuditOfDroppedTableThatARenameRecreates() throws SQLException {
        office.executeSql("DROP TABLE part");
        selectSchema("item: id integer; code text unique; title text", PART);
        office.deliverChanges();

        assertThat(office.getDatabase().getReport().auditRequested()).isTrue();
    }

    @Test
    void requestsAuditOfDroppedColumnThatARenameRecreates() throws SQLException {
        office.executeSql("ALTER TABLE item DROP COLUMN name");
        selectSchema("item: id integer; number text unique; name text", PART);
        office.deliverChanges();

        assertThat(office.getDatabase().getReport().auditRequested()).isTrue();
    }

    @Test
    void addsAndDropsColumns() throws SQLException {
        addLocalColumn();
        office.executeSql("CREATE INDEX by_code ON item (code, name)");
        selectSchema("item: id integer; name#3 text; size#4 integer required", PART);

        assertThat(office.reconcileRows("item|1|Apple|5", "item|2|Bean|6", "part|1|1"))
                .isEqualTo(2);
        assertThat(office.queryRows("SELECT name, shelf, size FROM item WHERE id = 1"))
                .containsExactly("Apple|s1|5");
        assertThatThrownBy(() -> office.queryRows("SELECT code FROM item")).hasMessageContaining("code");
    }

    @Test
    void clearsExcludedColumnThatALocalViewNeeds() throws SQLException {
        office.executeSql("CREATE VIEW names AS SELECT name FROM item");
        selectSchema("item: id integer; code text unique", PART);
        office.reconcileRows("item|1|a", "item|2|b", "part|1|1");
        assertThat(office.queryRows("SELECT * FROM names")).containsExactly("null", "null");

        selectSchema(ITEM, PART);
        assertThat(office.reconcileRows(ROWS)).isEqualTo(2);
    }

    @Test
    void retypesColumnsAndKeepsLocalObjects() throws SQLException {
        addLocalColumn();
        office.addRefusal("item", "INSERT", "new.code = 'bad'");
        office.executeSql("CREATE VIEW shelves AS SELECT shelf FROM item");
        selectSchema("item: id text; code text unique; name bigint", "part: id bigint; item_id text > item.id");

        assertThat(office.reconcileRows("item|1|a|5", "item|2|b|4", "item|x|bad|1", "part|1|1"))
                .isEqualTo(3);
        assertThat(office.queryRows("SELECT * FROM shelves")).containsExactlyInAnyOrder("s1", "s2");
        assertThat(office.listExceptions()).containsExactly("PARKED item|x");
        assertThatThrownBy(() -> office.executeSql("UPDATE item SET shelf = 'a,(b'"))
                .isInstanceOf(SQLException.class);
    }

    @Test
    void distinguishesNamesThatOnlyUnicodeCaseFoldingEquates() throws SQLException {
        selectSchema(ITEM, PART, "kir: id integer; sıra integer; sira integer", "kır: id integer");
        office.reconcileRows("kir|1|2|3", "kır|4");

        selectSchema(ITEM, PART, "kir: id integer; sıra integer; sira text", "kır: id integer");

        assertThat(office.reconcileRows("kir|1|2|3", "kır|4")).isZero();
        assertThat(office.queryRows("SELECT * FROM kir, kır")).containsExactly("1|2|3|4");
    }

    @Test
    void changesExceptionVersionWhenMigrationClearsLastException() throws SQLException {
        office.addRefusal("item", "INSERT", "new.code = 'bad'");
        office.deliverChanges("+item|3|bad|Corn");
        long version = office.getDatabase().getExceptionVersion();
        selectSchema("item: id integer; code text unique; name#4 text", PART);
        office.deliverChanges();

        assertThat(office.listExceptions()).isEmpty();
        assertThat(office.getDatabase().getExceptionVersion()).isNotEqualTo(version);
    }

    @Test
    void keepsExceptionsThroughMigrationThatResendsNothing() throws SQLException {
        office.addRefusal("item", "INSERT", "new.code = 'bad'");
        office.executeSql("CREATE TABLE note (item_id integer REFERENCES item)", "INSERT INTO note VALUES (2)");
        office.deliverChanges("+item|3|bad|Corn", "+part|3|3", "-item|2");
        selectSchema(
                "unit#9: id integer",
                "article#1: id bigint; code text unique; tier#4 integer",
                "part#2: id integer; item_id integer > article.id");
        List<String> rows = List.of("article|1|a|null", "article|3|bad|null", "part|1|1", "part|3|3");

        assertThat(office.computeDifference(rows)).isEmpty();
        office.deliverChanges();
        office.restartOffice();
        assertThat(office.computeDifference(rows)).isEmpty();
        assertThat(office.queryRows("SELECT state, label, blocker FROM _slicerelay_exception"))
                .containsExactlyInAnyOrder(
                        "PARKED|article(3)|", "HELD|part(3)|article(3)", "RETAINED|article(2)|note(2)");

        office.dropRefusal("item", "INSERT");
        office.executeSql("DELETE FROM note");
        office.retryExceptions();
        assertThat(office.listExceptions()).isEmpty();
        assertThat(office.computeDifference(rows)).isEmpty();
    }

    @Test
    void releasesHeldRowWhenItsForeignKeyIsDropped() throws SQLException {
        office.addRefusal("item", "INSERT", "new.code = 'bad'");
        office.deliverChanges("+item|3|bad|Corn", "+part|3|3");
        selectSchema(ITEM, "part: id integer; item_id integer");
        office.deliverChanges();

        assertThat(office.listExceptions()).containsExactly("PARKED item|3");
        assertThat(office.queryRows("SELECT item_id FROM part WHERE id = 3")).containsExactly("3");

        selectSchema(ITEM, PART);
        office.deliverChanges();
        assertThat(office.listExceptions()).containsExactlyInAnyOrder("PARKED item|3", "HELD part|3");
    }

    @Test
    void movesKeyToExistingColumn() throws SQLException {
        addLocalColumn();
        selectSchema("item: id integer unique; code text key; name text", PART);

        assertThat(office.reconcileRows(ROWS)).isZero();
        office.deliverChanges("+item|null|c|Corn", "-item|b");
        assertThat(office.queryRows("SELECT id, shelf FROM item ORDER BY code")).containsExactly("1|s1", "null|null");
    }

    @Test
    void reloadsTableWithNewKeyColumnAndRestoresLocalValues() throws SQLException {
        addLocalColumn();
        selectSchema("item: id integer unique; code text unique; name text; serial bigint key", PART);
        String[] rows = {"item|1|a|Apple|10", "item|2|b|Bean|20", "part|1|1"};

        assertThat(office.reconcileRows(rows)).isEqualTo(2);
        assertThat(office.queryRows("SELECT serial, shelf FROM item")).containsExactlyInAnyOrder("10|s1", "20|s2");
        assertThat(office.getDatabase().getReport().rowCount()).isEqualTo(3);
    }

    @Test
    void droppedConstraintsRefuseNothing() {
        selectSchema("item: id integer; code text; name text", "part: id integer; item_id integer");
        office.reconcileRows("item|2|b|Bean", "item|3|b|Beet", "part|1|1");
        office.deliverChanges("+part|2|9");

        assertThat(office.listExceptions()).isEmpty();
    }

    @Test
    void addsUniqueKeyThatOnlyTheNewRowsSatisfy() {
        office.deliverChanges("~item|2|b|Apple");
        selectSchema("item: id integer; code text unique; name text unique", PART, "tag: name text > item.name");
        office.reconcileRows("item|1|a|Apple", "item|2|b|Bean", "tag|Bean");

        assertThat(office.listExceptions()).isEmpty();
        assertThatThrownBy(() -> office.executeSql("UPDATE item SET name = 'Bean'"))
                .isInstanceOf(SQLException.class);
    }

    @Test
    void holdsStoredRowsThatViolateANewForeignKey() throws SQLException {
        selectSchema(
                "word#3: id text",
                "item#1: id integer; code text unique > word.id; name text",
                "part#2: id integer; item_id integer > item.id");

        assertThat(office.reconcileRows("word|b", ROWS[0], ROWS[1], ROWS[2])).isEqualTo(1);
        assertThat(office.listExceptions()).containsExactly("HELD item|1", "HELD part|1");
        assertThat(office.queryRows("SELECT id FROM item UNION ALL SELECT id FROM part"))
                .containsExactly("2");

        office.deliverChanges("+word|a");
        assertThat(office.getDatabase().getReport().rowCount()).isEqualTo(5);
    }

    @Test
    void removesTablesExceptRowsThatLocalRowsReference() throws SQLException {
        office.executeSql(
                "CREATE TABLE note (item_id integer REFERENCES item ON DELETE CASCADE)", "INSERT INTO note VALUES (2)");
        selectSchema("other#9: id integer");
        office.reconcileRows("other|1");

        assertThatThrownBy(() -> office.queryRows("SELECT * FROM part")).hasMessageContaining("part");
        assertThat(office.queryRows("SELECT id FROM item UNION ALL SELECT * FROM note"))
                .containsExactly("2", "2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"note: id integer; body text", "note#2: id integer; item_id integer; body text"})
    void renamesLocalTableWhoseNameAReplicatedOneTakes(String table) throws SQLException {
        office.executeSql(
                "CREATE TABLE note (id integer PRIMARY KEY, body text)",
                "INSERT INTO note VALUES (1, 'local')",
                "CREATE VIEW notes AS SELECT body FROM note");
        selectSchema(table.contains("#") ? new String[] {ITEM, table} : new String[] {ITEM, PART, table});

        office.reconcileRows(table.contains("#") ? "note|2|null|central" : "note|2|central");

        assertThat(office.queryRows("SELECT note.body, note_local.body, notes.body FROM note, note_local, notes"))
                .containsExactly("central|local|local");
        assertThat(office.queryRows("SELECT id FROM item")).isEmpty();
    }

    @Test
    void renamesEmptyLocalTableThatLacksAColumnOfANewTable() throws SQLException {
        office.executeSql("CREATE TABLE note (title text)");
        selectSchema(ITEM, PART, "note: id integer; body text");

        office.reconcileRows("note|2|central");

        assertThat(office.queryRows("SELECT body, title FROM note LEFT JOIN note_local ON true"))
                .containsExactly("central|null");
    }

    @Test
    void restoresColumnThatIsDroppedFromAnOwnTable() throws SQLException {
        office.executeSql("CREATE TABLE note (id integer PRIMARY KEY, body text)");
        selectSchema(ITEM, PART, "note: id integer; body text");
        office.reconcileRows("note|1|first", "note|2|second");
        office.executeSql("ALTER TABLE note DROP COLUMN body");

        office.reconcileRows("note|2|second");

        assertThat(office.queryRows("SELECT * FROM note")).containsExactly("2|second");
    }

    @Test
    void replicatesAgainToUserTableThatKeptReferencedRows() throws SQLException {
        office.executeSql(
                "CREATE TABLE tag (id integer PRIMARY KEY)", "CREATE TABLE note (tag_id integer REFERENCES tag)");
        for (int round = 0; round < 3; round++) {
            selectSchema(ITEM, PART);
            office.reconcileRows();
            selectSchema(ITEM, PART, "tag: id integer");

            assertThat(office.reconcileRows("tag|1", "tag|2")).isEqualTo(2);
            assertThat(office.listExceptions()).isEmpty();

            office.executeSql("INSERT INTO note VALUES (1)");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE VIEW names AS SELECT name FROM item",
                "ALTER TABLE item ADD COLUMN shelf text",
                "CREATE INDEX by_name ON item (name)"
            })
    void keepsRemovedTableThatHasLocalObjects(String addition) throws SQLException {
        office.executeSql(addition);
        selectSchema("other#9: id integer");
        office.reconcileRows("other|1");
        selectSchema("other#9: serial integer");

        assertThat(office.reconcileRows("other|1")).isZero();
        assertThat(office.queryRows("SELECT name FROM item")).isEmpty();
        assertThatThrownBy(() -> office.queryRows("SELECT * FROM part")).hasMessageContaining("part");
    }

    @Test
    void keepsLocalValuesWhileTheSourceReplacesAForeignKey() throws SQLException {
        office.executeSql("ALTER TABLE item ADD COLUMN shelf text", "UPDATE item SET shelf = 'top' WHERE id = 1");
        selectSchema("part#2: id integer; item_id integer");
        office.reconcileRows("part|1|1");
        assertThat(office.queryRows("SELECT id FROM item")).isEmpty();

        selectSchema(ITEM, PART);
        office.reconcileRows(ROWS);

        assertThat(office.queryRows("SELECT id, shelf FROM item WHERE shelf IS NOT NULL"))
                .containsExactly("1|top");
    }

    @Test
    void keepsUniqueIndexThatALocalForeignKeyNeeds() throws SQLException {
        addLocalReferenceToCode();
        selectSchema("item: id integer; code text; name text", PART);
        office.reconcileRows(ROWS);
        office.deliverChanges("-item|2");

        assertThat(office.listExceptions()).isEmpty();
        assertThat(office.queryRows("SELECT id FROM item JOIN stock USING (code)"))
                .containsExactly("1");
    }

    @Test
    void droppedColumnKeepsOnlyTheValuesThatLocalRowsReference() throws SQLException {
        addLocalReferenceToCode();
        office.deliverChanges("+item|7|g|Grape");
        selectSchema("item: id integer; name#3 text", PART);

        office.reconcileRows("item|7|Grape");

        assertThat(office.queryRows("SELECT id, code FROM item ORDER BY id")).containsExactly("1|a", "7|null");
        assertThat(office.queryRows("SELECT code FROM stock")).containsExactly("a");
        assertThat(office.listExceptions()).containsExactly("RETAINED item|1");
    }

    @Test
    void parksRefusedRowsAgainUnderTheNewSchema() throws SQLException {
        office.addRefusal("item", "INSERT", "true");
        office.deliverChanges("+item|3|c|Corn");
        selectSchema(ITEM + "; size integer", PART);
        office.reconcileRows("item|1|a|Apple|null", "item|3|c|Corn|7");
        assertThat(office.listExceptions()).containsExactly("PARKED item|3");

        office.dropRefusal("item", "INSERT");
        office.retryExceptions();

        assertThat(office.queryRows("SELECT size FROM item WHERE id = 3")).containsExactly("7");
    }

    @Test
    void matchesByNameAfterTheSourceWasRestoredFromADump() {
        Schema renumbered = TestSchemas.parseSchema(
                "item#2: id#3 integer; code#1 text unique; name#2 text", PART.replace("part", "part#1"));
        office.setSchema(new Schema(2, renumbered.tables(), renumbered.foreignKeys()));

        assertThat(office.reconcileRows(ROWS)).isZero();
    }

    private void selectSchema(String... tables) {
        office.setSchema(TestSchemas.parseSchema(tables));
    }

    private void addLocalReferenceToCode() throws SQLException {
        office.executeSql(
                "CREATE TABLE stock (code text REFERENCES item (code) ON UPDATE CASCADE)",
                "INSERT INTO stock VALUES ('a')");
    }

    private void addLocalColumn() throws SQLException {
        office.executeSql(
                "ALTER TABLE item ADD COLUMN shelf text /* it's, ( */ CHECK (shelf <> 'a,(b')",
                "UPDATE item SET shelf = 's' || id");
    }
}
