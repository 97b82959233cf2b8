package dev.slicerelay.office.apply.merge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.office.apply.jdbc.ConcurrentWriter;
import dev.slicerelay.office.apply.jdbc.TestOffice;
import dev.slicerelay.office.apply.jdbc.TestSchemas;
import dev.slicerelay.office.apply.sql.SqlSession.SqlAction;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.protocol.Message;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which deliveries are page merges, and what SQL does with the others. */
@EnabledOnOs(value = OS.LINUX, architectures = "amd64")
class PageMergeTest {
    private TestOffice office;

    @BeforeEach
    void openOffice(@TempDir Path directory) throws SQLException {
        office = new TestOffice(
                TestOffice.Engine.SQLITE, directory.resolve("office.db").toString(), 0);
    }

    @AfterEach
    void closeOffice() throws SQLException {
        try (TestOffice closed = office) {
            assertThat(closed.queryRows("PRAGMA integrity_check")).containsExactly("ok");
        }
    }

    private void loadShop() {
        assertMerged(
                "+kind|1|tools|null",
                "+product|1|a|saw|1",
                "+product|2|b|axe|1",
                "+product|7|c|awl|1",
                "+price|1|1|9.50",
                "+label|1|b");
    }

    private void assertMerged(String... changes) {
        office.deliverChanges(changes);
        assertThat(office.findMergeWarning()).isEmpty();
    }

    private void assertDeclined(String reason, String... changes) {
        office.deliverChanges(changes);
        assertThat(office.findMergeWarning().orElse("merged")).contains(reason);
    }

    @Test
    void firstLoadCreatesTablesInTheCommitOfItsRows() throws SQLException {
        List<Message.Chunk> chunks = office.encodeChanges(List.of("+kind|1|tools|null", "+product|1|a|saw|1"));
        List<String> visibleTables = new ArrayList<>();

        office.deliverChunks(runBeforeReading(
                chunks,
                () -> visibleTables.addAll(
                        office.queryRows("SELECT count(*) FROM sqlite_schema WHERE name = 'kind'"))));

        assertThat(visibleTables).containsExactly("0");
        assertThat(office.findMergeWarning()).isEmpty();
        assertThat(office.getDatabase().getReport().auditRequested()).isFalse();
        office.restartOffice();
        assertThat(office.getDatabase().getSchema()).isEqualTo(TestSchemas.SHOP);
        assertThat(office.getDatabase().getReport().rowCount()).isEqualTo(2);
        assertThat(office.queryRows("SELECT name FROM product WHERE code = 'a'"))
                .containsExactly("saw");
    }

    @Test
    void addedTableAndColumnAppearInTheCommitOfTheirRows() throws SQLException {
        office.setSchema(TestSchemas.parseSchema("item#1: id bigint; name text"));
        office.deliverChanges("+item|1|saw", "+item|2|axe", "+item|3|awl");
        office.executeSql("CREATE TABLE sale (item_id INTEGER REFERENCES item)", "INSERT INTO sale VALUES (2), (3)");
        office.deliverChanges("-item|3");
        office.setSchema(TestSchemas.parseSchema(
                "unit#3: id text",
                "item#1: id bigint; name text; size integer",
                "stock#2: id bigint; item_id bigint > item.id"));

        ConcurrentWriter writer = ConcurrentWriter.deliverChunks(
                office,
                office.encodeChanges(List.of("+unit|kg", "~item|1|saw|5", "+stock|1|1", "+stock|2|9", "-item|2")),
                List.of(List.of("INSERT INTO sale VALUES (1)")));

        // SQL would have held the write lock.
        assertThat(writer.listExecutedStatements()).hasSize(1);
        assertThat(office.findMergeWarning()).isEmpty();
        office.restartOffice();
        assertThat(office.queryRows("SELECT name, size FROM stock s JOIN item i ON i.id = s.item_id"))
                .containsExactly("saw|5");
        assertThat(office.listExceptions())
                .containsExactlyInAnyOrder("RETAINED item|2", "RETAINED item|3", "HELD stock|2");
        assertThat(office.getDatabase().getReport().rowCount()).isEqualTo(5);
    }

    @Test
    void addedColumnThatDisplacesALocalOneNeedsSql() throws SQLException {
        office.setSchema(TestSchemas.parseSchema("item: id bigint"));
        office.deliverChanges("+item|1");
        office.executeSql("ALTER TABLE item ADD shelf", "UPDATE item SET shelf = 'A'");
        office.setSchema(TestSchemas.parseSchema("item: id bigint; shelf text"));

        assertDeclined("the schema change", "+item|2|B");

        assertThat(office.queryRows("SELECT id FROM item WHERE shelf = 'B' OR shelf_local = 'A'"))
                .containsExactly("1", "2");
    }

    @Test
    void rowInsertedWhileAFirstLoadIsPreparedRepeatsTheMerge() throws SQLException {
        office.setSchema(TestSchemas.parseSchema("item: id bigint"));
        office.executeSql("CREATE TABLE item (id INTEGER PRIMARY KEY)");
        office.deliverChunks(runBeforeReading(office.encodeChanges(List.of("+item|1")), () -> {
            if (office.queryRows("SELECT id FROM item").isEmpty()) {
                office.executeSql("INSERT INTO item VALUES (2)");
            }
        }));
        assertThat(office.getDatabase().getReport().rowCount()).isEqualTo(2);
        assertThat(office.findMergeWarning().orElseThrow()).contains("before the first delivery");
    }

    @Test
    void localWriterIsNotBlockedWhileRowsArePreparedAndKeepsItsValue() throws SQLException {
        loadShop();
        office.executeSql(
                "ALTER TABLE product ADD COLUMN shelf TEXT",
                "CREATE INDEX by_shelf ON product (shelf)",
                "PRAGMA busy_timeout = 0");

        office.deliverChunks(runBeforeReading(
                office.encodeChanges(List.of("~product|1|a|jigsaw|1")),
                () -> office.executeSql("UPDATE product SET shelf = 'A' || id")));

        assertThat(office.findMergeWarning()).isEmpty();
        assertThat(office.queryRows("SELECT name FROM product WHERE shelf = 'A1'"))
                .containsExactly("jigsaw");
    }

    @Test
    void savesValuesThatOnlyHaveTheTruthValueOfTheirDefault() throws SQLException {
        office.deliverChanges("+product|1|a|saw|null");
        office.executeSql(
                "ALTER TABLE product ADD stock DEFAULT TRUE",
                "ALTER TABLE product ADD note DEFAULT FALSE",
                "UPDATE product SET stock = 12, note = 'fragile'");

        office.deliverChanges("-product|1");
        office.deliverChanges("+product|1|a|saw|null");

        assertThat(office.queryRows("SELECT stock, note FROM product")).containsExactly("12|fragile");
    }

    @Test
    void indexCreatedWhileRowsArePreparedRepeatsTheMerge() throws SQLException {
        loadShop();

        office.deliverChunks(runBeforeReading(
                office.encodeChanges(List.of("+product|3|d|file|1")),
                () -> office.executeSql("CREATE INDEX IF NOT EXISTS by_name ON product (name)")));

        assertThat(office.findMergeWarning()).isEmpty();
        assertThat(office.queryRows("SELECT id FROM product INDEXED BY by_name WHERE name = 'file'"))
                .containsExactly("3");
    }

    @Test
    void indexedColumnAddedWhileRowsArePreparedRepeatsTheMerge() throws SQLException {
        loadShop();

        office.deliverChunks(runBeforeReading(office.encodeChanges(List.of("+product|3|d|file|1")), () -> {
            if (office.queryRows("PRAGMA index_info(by_shelf)").isEmpty()) {
                office.executeSql(
                        "ALTER TABLE product ADD shelf DEFAULT 'A'", "CREATE INDEX by_shelf ON product (shelf)");
            }
        }));

        assertThat(office.findMergeWarning()).isEmpty();
        assertThat(office.queryRows("SELECT shelf FROM product WHERE id = 3")).containsExactly("A");
    }

    private static Iterable<Message.Chunk> runBeforeReading(List<Message.Chunk> chunks, SqlAction action) {
        return () -> {
            try {
                action.run();
            } catch (SQLException e) {
                throw new AssertionError(e);
            }
            return chunks.iterator();
        };
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TRIGGER audit AFTER INSERT ON product BEGIN SELECT 1; END",
                "CREATE INDEX short ON product (name) WHERE product.id < 5",
                "CREATE UNIQUE INDEX folded ON product (lower(name) DESC)",
                "ALTER TABLE product ADD COLUMN twice AS (id * 2)"
            })
    void localDefinitionIsMerged(String statement) throws SQLException {
        loadShop();
        office.executeSql(statement);

        assertMerged("+product|3|d|file|1", "~product|1|a|jigsaw|1", "-product|7");

        assertThat(office.queryRows("SELECT name FROM product WHERE id = 3")).containsExactly("file");
    }

    @Test
    void storedGeneratedColumnFollowsReplicatedAndLocalValues() throws SQLException {
        office.setSchema(TestSchemas.parseSchema("item: id bigint; name text"));
        office.executeSql(
                "CREATE TABLE item (id INTEGER PRIMARY KEY, size AS (length(label)), name TEXT,"
                        + " label TEXT GENERATED ALWAYS AS (upper(name) || shelf) STORED NOT NULL, shelf DEFAULT '')",
                "CREATE INDEX by_label ON item (label, size)");
        assertMerged("+item|1|saw", "+item|2|axe");
        office.executeSql("UPDATE item SET shelf = id");

        assertMerged("~item|1|awl", "+item|3|null", "+item|4|file", "-item|2");

        assertThat(office.queryRows("SELECT label, size FROM item")).containsExactlyInAnyOrder("AWL1|4", "FILE|4");
        assertThat(office.listExceptions()).containsExactly("PARKED item|3");
    }

    @Test
    void indexExpressionThatFailsCostsTheMergeOfItsTable() throws SQLException {
        loadShop();
        office.executeSql("CREATE INDEX by_size ON product (iif(id > 7, name ->> 'size', 0))");

        assertDeclined(
                "malformed JSON", "+product|8|d|file|1", "+product|9|e|{}|1", "+price|2|8|1.00", "+price|3|9|1.00");

        assertThat(office.findMergeWarning().orElseThrow()).startsWith("A table of");
        assertThat(office.listExceptions()).containsExactlyInAnyOrder("PARKED product|8", "HELD price|2");
        assertThat(office.queryRows("SELECT id FROM price")).containsExactlyInAnyOrder("1", "3");
    }

    @Test
    void checkConstraintParksOnlyTheRowsThatViolateIt() throws SQLException {
        loadShop();
        office.executeSql(
                "ALTER TABLE product ADD COLUMN max_length INTEGER DEFAULT 4 CHECK (length(name) <= max_length AND id < 9)",
                "UPDATE product SET max_length = 6 WHERE id = 1");

        assertMerged("+product|3|d|file|1", "~product|1|a|jigsaw|1");
        assertMerged("~product|2|b|jigsaw|1");
        assertMerged("+product|9|e|rasp|1");

        assertThat(office.listExceptions()).containsExactlyInAnyOrder("PARKED product|2", "PARKED product|9");
    }

    @Test
    void deleteRemovesTheIndexEntryOfAnUnconvertedDefaultInAStrictTable() throws SQLException {
        office.setSchema(TestSchemas.parseSchema("item: id bigint"));
        office.executeSql("CREATE TABLE item (id INTEGER PRIMARY KEY) STRICT");
        office.deliverChanges("+item|1", "+item|2");
        office.executeSql("ALTER TABLE item ADD shelf ANY DEFAULT '07'", "CREATE INDEX local_shelf ON item (shelf)");

        office.deliverChanges("-item|1");

        assertThat(office.queryRows("SELECT id FROM item WHERE shelf = '07'")).containsExactly("2");
    }

    @Test
    void checkConstraintReadsAHiddenRowid() throws SQLException {
        office.setSchema(TestSchemas.parseSchema("item: code text"));
        office.executeSql("CREATE TABLE item (code TEXT PRIMARY KEY, CHECK (rowid <= 2))");
        office.deliverChanges("+item|a");
        assertMerged("+item|b");

        assertMerged("+item|c");

        assertThat(office.listExceptions()).containsExactly("PARKED item|c");
    }

    @Test
    void strictTableParksAValueOfAnotherType() throws SQLException {
        office.setSchema(TestSchemas.parseSchema("item: id bigint; amount numeric(10,2)"));
        office.executeSql("CREATE TABLE item (id INTEGER PRIMARY KEY, amount INTEGER) STRICT");

        assertMerged("+item|1|2.00");
        assertMerged("+item|2|2.50");

        assertThat(office.listExceptions()).containsExactly("PARKED item|2");
    }

    @Test
    void triggerCountsForTheOperationThatTheStoredRowImplies() throws SQLException {
        loadShop();
        office.executeSql(
                "CREATE TABLE arrival (id)",
                "CREATE TRIGGER audit AFTER INSERT ON product BEGIN INSERT INTO arrival VALUES (new.id); END");

        assertMerged("~product|1|a|jigsaw|1", "-product|7");
        assertMerged("~product|7|c|awl|1");

        assertThat(office.queryRows("SELECT id FROM arrival")).containsExactly("7");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '@', textBlock = """
            +price|2|99|1.00    @ HELD price|2
            ~price|1|99|9.50    @ HELD price|1
            +label|2|missing    @ HELD label|2
            +kind|2|nails|3     @ HELD kind|2
            -product|1          @ RETAINED product|1
            ~product|2|z|axe|1  @ RETAINED product|2
            +product|3|a|file|1 @ PARKED product|3
            """)
    void violationIsLeftToSqlWithinTheMerge(String change, String exception) throws SQLException {
        loadShop();

        assertMerged(change, "+kind|9|paint|null");

        assertThat(office.listExceptions()).containsExactly(exception);
        assertThat(office.queryRows("SELECT name FROM kind WHERE id = 9")).containsExactly("paint");
        assertThat(office.queryRows("PRAGMA foreign_key_check")).isEmpty();
    }

    @Test
    void swappedUniqueValuesAndCyclesAreMerged() throws SQLException {
        loadShop();

        assertMerged("~product|1|b|saw|1", "~product|2|a|axe|1", "+store|1|north|1", "+staff|1|ann|1");

        assertThat(office.queryRows("SELECT p.name FROM label JOIN product p USING (code)"))
                .containsExactly("saw");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "TEXT UNIQUE", "INTEGER", "INTEGER UNIQUE", "INTEGER PRIMARY KEY"})
    void localChildRetainsItsParentWhateverItsAffinity(String type) throws SQLException {
        loadShop();
        office.executeSql(
                "CREATE TABLE sale (product_id " + type + " REFERENCES product ON DELETE CASCADE)",
                "INSERT INTO sale VALUES ('7')");

        assertMerged("-price|1", "-product|1");
        assertMerged("-product|7");

        assertThat(office.queryRows("SELECT product_id FROM sale")).containsExactly("7");
        assertThat(office.listExceptions()).containsExactly("RETAINED product|7");
    }

    @ParameterizedTest
    @ValueSource(strings = {"UNIQUE", "PRIMARY KEY", "PRIMARY KEY DESC"})
    void oneChildIsFoundAmongManyRemovedKeys(String constraint) throws SQLException {
        office.setSchema(TestSchemas.parseSchema("item: id bigint"));
        List<String> inserts =
                IntStream.range(0, 3000).mapToObj(id -> "+item|" + id).toList();
        office.deliverChanges(inserts);
        office.executeSql(
                "CREATE TABLE sale (item_id INTEGER " + constraint + " REFERENCES item, padding)",
                "INSERT INTO sale SELECT id, zeroblob(900) FROM item WHERE id % 3 = 0");

        for (int referencedId : List.of(0, 3, 6, 1500, 2997)) {
            assertMerged(IntStream.range(0, 3000)
                    .filter(id -> id % 3 > 0 || id == referencedId)
                    .mapToObj(id -> "-item|" + id)
                    .toArray(String[]::new));
            assertThat(office.listExceptions()).containsExactly("RETAINED item|" + referencedId);
            office.deliverChanges(inserts);
        }
    }

    @Test
    void changeOfAReferencedValueIsCheckedDespiteAnIndexThatIgnoresIt() throws SQLException {
        loadShop();
        office.executeSql("CREATE INDEX by_code ON product (code COLLATE NOCASE)");
        assertMerged("~product|2|B|axe|1");
        assertThat(office.listExceptions()).containsExactly("RETAINED product|2");
        assertThat(office.queryRows("PRAGMA foreign_key_check")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '@', textBlock = """
            (ref ANY UNIQUE REFERENCES item ON DELETE CASCADE) STRICT    @ 7
            (ref UNIQUE REFERENCES item (number) ON DELETE CASCADE)      @ 70
            (ref TEXT UNIQUE REFERENCES item (code) ON DELETE CASCADE)   @ ab
            (ref TEXT UNIQUE REFERENCES unit ON DELETE CASCADE)          @ kg
            (ref TEXT UNIQUE REFERENCES tag ON DELETE CASCADE)           @ NEW
            """)
    void childIsMatchedByTheAffinityAndCollationOfItsParent(String definition, String value) throws SQLException {
        office.setSchema(TestSchemas.parseSchema(
                "item: id bigint; number bigint unique; code character(3) unique",
                "unit: id character(3)",
                "tag: id text"));
        office.executeSql(
                "CREATE TABLE tag (id TEXT COLLATE NOCASE PRIMARY KEY)",
                "CREATE UNIQUE INDEX exact_tag ON tag (id COLLATE BINARY)");
        assertMerged("+item|7|70|ab ", "+unit|kg ", "+tag|new");
        office.executeSql(
                "PRAGMA foreign_keys = ON",
                "CREATE TABLE sale " + definition,
                "INSERT INTO sale VALUES ('" + value + "')");
        office.deliverChanges("-item|7", "-unit|kg ", "-tag|new");
        assertThat(office.queryRows("SELECT ref FROM sale")).containsExactly(value);
        assertThat(office.queryRows("PRAGMA foreign_key_check")).isEmpty();
        assertThat(office.listExceptions()).singleElement().asString().startsWith("RETAINED");
    }

    @Test
    void numberInAnUntypedChildRetainsItsTextParent() throws SQLException {
        office.setSchema(TestSchemas.parseSchema("item: id text; code text unique"));
        assertMerged("+item|1|10", "+item|2|20", "+item|3|30");
        office.executeSql(
                "PRAGMA foreign_keys = ON",
                "CREATE TABLE sale (item_id REFERENCES item, code REFERENCES item (code))",
                "INSERT INTO sale VALUES (1, 20)");
        assertMerged("-item|1", "~item|2|21", "-item|3");
        assertThat(office.queryRows("PRAGMA foreign_key_check")).isEmpty();
        assertThat(office.listExceptions()).containsExactlyInAnyOrder("RETAINED item|1", "RETAINED item|2");
    }

    @Test
    void foreignKeysOfLocalColumnsAreChecked() throws SQLException {
        loadShop();
        office.executeSql(
                "CREATE TABLE shelf (name TEXT PRIMARY KEY)",
                "ALTER TABLE product ADD COLUMN shelf TEXT REFERENCES shelf",
                "CREATE UNIQUE INDEX by_shelf ON product (shelf)",
                "CREATE TABLE sign (product_shelf TEXT REFERENCES product (shelf))",
                "INSERT INTO shelf VALUES ('A')",
                "UPDATE product SET shelf = 'A' WHERE id = 7");
        assertMerged("-product|7");
        assertMerged("+product|7|c|awl|1");
        assertThat(office.queryRows("SELECT id FROM product WHERE shelf = 'A'")).containsExactly("7");

        office.executeSql("INSERT INTO sign VALUES ('A')");
        assertMerged("-product|7");
        assertThat(office.listExceptions()).containsExactly("RETAINED product|7");

        office.executeSql("DELETE FROM sign");
        office.retryExceptions();
        office.executeSql("DELETE FROM shelf");
        assertMerged("+product|7|c|awl|1");
        assertThat(office.queryRows("SELECT value FROM _slicerelay_local_value"))
                .containsExactly("A");
        assertThat(office.queryRows("PRAGMA foreign_key_check")).isEmpty();
    }

    @Test
    void valueAboveTheSortMemoryIsMerged() throws SQLException {
        loadShop();

        assertMerged("+kind|2|" + "x".repeat(8_000_000) + "y|1");
        assertThat(office.queryRows("SELECT instr(name, 'y') FROM kind WHERE id = 2"))
                .containsExactly("8000001");

        assertMerged("-kind|2");
        assertThat(office.queryRows(
                        "SELECT freelist_count * page_size > 8000000 FROM pragma_freelist_count, pragma_page_size"))
                .containsExactly("1");
    }

    @ParameterizedTest
    @ValueSource(ints = {126, 127, 1500})
    void wideRowsAreMerged(int columnCount) throws SQLException {
        String values = SqlText.joinRange(columnCount - 1, "|", column -> String.valueOf(column * column));
        office.setSchema(TestSchemas.parseSchema(
                "wide: " + SqlText.joinRange(columnCount, "; ", column -> "c" + column + " integer")));

        assertMerged("+wide|1|" + values, "+wide|2|" + values);

        assertThat(office.queryRows("SELECT * FROM wide")).containsExactly("1|" + values, "2|" + values);
    }

    @Test
    void reconciliationDeletesARowWithAnInvalidKey() throws SQLException {
        office.setSchema(TestSchemas.parseSchema("holiday: day date key; name text key"));
        assertMerged("+holiday|2024-02-29|leap");
        office.editByHand("INSERT INTO holiday VALUES ('tomorrow', x'01')");

        assertThat(office.reconcileRows("holiday|2024-02-29|leap")).isEqualTo(1);

        assertThat(office.findMergeWarning()).isEmpty();
    }

    @Test
    void changesThatInvolveAnExceptionAreMerged() {
        loadShop();
        office.deliverChanges("~product|7|a|awl|1", "+price|5|50|1.00");
        office.restartOffice();

        assertMerged("+product|3|d|file|1", "+price|2|3|2.00", "-price|1");
        assertThat(office.listExceptions()).containsExactlyInAnyOrder("PARKED product|7", "HELD price|5");

        assertMerged("+price|3|7|1.00");
        assertMerged("+product|50|e|vise|1");
        assertThat(office.listExceptions()).containsExactlyInAnyOrder("PARKED product|7", "HELD price|3");
        assertMerged("~product|7|f|awl|1");
        assertThat(office.listExceptions()).isEmpty();
    }

    @Test
    void deleteOfAKeyDoesNotHitTheEqualKeyThatReplacedIt() throws SQLException {
        office.setSchema(TestSchemas.parseSchema("reading: id double precision; name text"));
        assertMerged("+reading|0|zero", "+reading|1|one");
        assertMerged("-reading|1");

        assertDeclined("compare equal", "+reading|-0|negative", "-reading|0");

        assertThat(office.queryRows("SELECT name FROM reading")).containsExactly("negative");
    }

    @Test
    void notNullAndVaryingDefaultsOfAnExistingTableAreRespected() throws SQLException {
        office.setSchema(TestSchemas.parseSchema("item: id bigint; name text", "tag: id bigint"));
        office.executeSql(
                "CREATE TABLE item (id INTEGER PRIMARY KEY DESC, name TEXT NOT NULL, seen_at DEFAULT CURRENT_TIMESTAMP)",
                "CREATE TABLE tag (id INTEGER PRIMARY KEY, nonce DEFAULT (randomblob(16)))");

        assertMerged("+item|1|saw");
        assertMerged("+item|2|null");
        assertDeclined("the local column nonce", "+tag|1", "+tag|2");

        assertThat(office.queryRows("SELECT id, seen_at > '2020' FROM item")).containsExactly("1|1");
        assertThat(office.queryRows("SELECT count(DISTINCT nonce) FROM tag")).containsExactly("2");
    }
}
