package dev.slicerelay.office.apply.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.jdbc.OfficeTestBase;
import dev.slicerelay.office.apply.jdbc.TestOffice;
import dev.slicerelay.office.apply.jdbc.TestOffice.Engine;
import dev.slicerelay.office.apply.jdbc.TestSchemas;
import dev.slicerelay.testkit.KnownIssue;
import dev.slicerelay.testkit.Polling;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Local triggers, indexes, types and references keep working when a replicated column changes. */
class ColumnDependentsTest extends OfficeTestBase {
    @Test
    void compositeValueWithANullFieldSurvivesWhenItsColumnNameIsTaken() throws SQLException {
        assumeTrue(engine == Engine.POSTGRES, "SQLite has no composite types");
        migrateTable("item: id integer", "item|1");
        office.executeSql(
                "CREATE TYPE address AS (street text, unit text)",
                "ALTER TABLE item ADD address address",
                "UPDATE item SET address = ROW('Main', NULL)");

        migrateTable("item: id integer; address text", "item|1|source");

        assertThat(office.queryRows("SELECT * FROM item")).containsExactly("1|(Main,)|source");
    }

    @ParameterizedTest
    @ValueSource(strings = {"size numeric", "size#3 numeric"})
    void triggerThatHasFiredUsesTheNewColumnType(String column) throws SQLException {
        assumeTrue(engine == Engine.POSTGRES, "SQLite compiles triggers again after DDL");
        migrateTable("item: id integer; size integer", "item|1|1");
        office.executeSql(
                "CREATE TABLE log (field numeric, variable numeric)",
                "CREATE FUNCTION log_size() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE size_copy item.size%TYPE := new.size;"
                        + " BEGIN INSERT INTO log VALUES (new.size, size_copy); RETURN NULL; END $$",
                "CREATE TRIGGER log_size AFTER UPDATE ON item FOR EACH ROW EXECUTE FUNCTION log_size()");
        office.deliverChanges("~item|1|2");

        migrateTable("item: id integer; " + column, "item|1|2.4");
        office.deliverChanges("~item|1|3.4");

        assertThat(office.listExceptions()).isEmpty();
        assertThat(office.queryRows("SELECT * FROM log ORDER BY 1")).containsExactly("2|2", "2.4|2.4", "3.4|3.4");
    }

    @ParameterizedTest
    @ValueSource(strings = {"integer", "bigint"})
    void generatedColumnAndTriggerFollowAReplacedColumn(String type) throws SQLException {
        assumeTrue(engine == Engine.POSTGRES, "no generated column prevents a change of type in SQLite");
        migrateTable("item: id integer; size integer; new_size " + type, "item|1|1|3", "item|2|2|4");
        office.executeSql(
                "ALTER TABLE item ADD twice bigint GENERATED ALWAYS AS (size * 2) STORED",
                "CREATE TABLE log (id integer)",
                "CREATE FUNCTION log_id() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log VALUES (new.id); RETURN NULL; END $$",
                "CREATE TRIGGER log_id AFTER UPDATE OF size ON item FOR EACH ROW EXECUTE FUNCTION log_id()");

        migrateTable("item: id integer; size#3 " + type, "item|1|3", "item|2|4");
        office.deliverChanges("~item|1|7");

        assertThat(office.queryRows("SELECT size, twice FROM item ORDER BY id")).containsExactly("7|14", "4|8");
        assertThat(office.queryRows("SELECT * FROM log")).containsExactly("1");
    }

    @Test
    void localDescendantsFollowARetypedUniqueColumn() throws SQLException {
        migrateTable("item: id integer; day date unique", "item|1|2024-02-28", "item|2|2024-02-29");
        office.executeSql(
                "CREATE TABLE note (day date UNIQUE REFERENCES item (day))",
                "CREATE TABLE reply (day date REFERENCES note (day))",
                "INSERT INTO note SELECT day FROM item WHERE id = 1",
                "INSERT INTO reply SELECT day FROM note");

        migrateTable(
                "item: id integer; day timestamp without time zone unique",
                "item|1|2024-02-28 00:00:00",
                "item|2|2024-02-29 00:00:00");
        office.deliverChanges("-item|1", "-item|2");

        assertThat(office.listExceptions()).containsExactly("RETAINED item|1");
        assertThat(office.queryRows("SELECT id FROM item JOIN note USING (day) JOIN reply USING (day)"))
                .containsExactly("1");
    }

    @Test
    void fullTextIndexLosesTheWordsOfADroppedColumn() throws SQLException {
        createFullTextIndex();

        migrateTable("item: id integer", "item|1", "item|2");

        assertThat(office.queryRows("SELECT rowid FROM search('002')")).isEmpty();
        office.executeSql("INSERT INTO search (search, rank) VALUES ('integrity-check', 1)");
    }

    @ParameterizedTest
    @ValueSource(strings = {"item: id integer; body integer", "item: id integer; renamed integer"})
    void fullTextIndexFindsConvertedValues(String table) throws SQLException {
        createFullTextIndex();

        migrateTable(table, "item|1|1", "item|2|2");

        assertThat(office.queryRows("SELECT rowid FROM search('2')")).containsExactly("2");
        assertThat(office.queryRows("SELECT rowid FROM search('002')")).isEmpty();
    }

    @Test
    void fullTextIndexWithoutAContentTableLosesTheWordsOfADroppedColumn() throws SQLException {
        assumeTrue(engine == Engine.SQLITE, "PostgreSQL maintains its own indexes");
        migrateTable("item: id integer; body text");
        office.executeSql(
                "CREATE VIRTUAL TABLE search USING fts5(body, content='')",
                "CREATE TRIGGER index_insert AFTER INSERT ON item BEGIN INSERT INTO search (rowid, body) VALUES (new.id, new.body); END");
        office.deliverChanges("+item|1|word");

        migrateTable("item: id integer", "item|1");

        List<String> matches = office.queryRows("SELECT rowid FROM search('word')");
        assertThat(matches).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            title, body               ; rowid, title, body ; rowid
            title, body, content=''   ; rowid, title, body ; rowid
            item_id UNINDEXED, a, b   ; item_id, a, b      ; item_id
            """)
    void fullTextCopyFollowsAConvertedAndDroppedColumn(String definition, String columns, String rowId)
            throws SQLException {
        assumeTrue(engine == Engine.SQLITE, "PostgreSQL maintains its own indexes");
        migrateTable("item: id integer; title text; body text");
        office.executeSql(
                "CREATE VIRTUAL TABLE search USING fts5(" + definition + ")",
                "CREATE TRIGGER index_insert AFTER INSERT ON item BEGIN INSERT INTO search (" + columns
                        + ") VALUES (new.id, new.title, new.body); END");
        office.deliverChanges("+item|4|apple|t", "+item|9|bean|f");
        String query = "SELECT " + rowId + " FROM search('%s')";

        migrateTable("item: id integer; title text; body boolean", "item|4|apple|t", "item|9|bean|f");
        assertThat(office.queryRows(query.replace("%s", "t OR f"))).isEmpty();
        assertThat(office.queryRows(query.replace("%s", "apple 1"))).containsExactly("4");

        migrateTable("item: id integer; title text", "item|4|apple", "item|9|bean");
        assertThat(office.queryRows(query.replace("%s", "0 OR 1"))).isEmpty();
        assertThat(office.queryRows(query.replace("%s", "bean"))).containsExactly("9");
    }

    @ParameterizedTest
    @ValueSource(strings = {"body", "body, content=''"})
    void fullTextIndexThatIsNoCopyKeepsItsEntries(String definition) throws SQLException {
        assumeTrue(engine == Engine.SQLITE, "PostgreSQL maintains its own indexes");
        migrateTable("item: id integer; title text; body text");
        office.executeSql(
                "CREATE VIRTUAL TABLE search USING fts5(" + definition + ")",
                "CREATE TRIGGER index_insert AFTER INSERT ON item BEGIN INSERT INTO search (rowid, body) VALUES (new.id, new.title || ' ' || new.body); END");
        office.deliverChanges("+item|4|apple|word");

        migrateTable("item: id integer; title text", "item|4|apple");

        assertThat(office.queryRows("SELECT rowid FROM search('apple')")).containsExactly("4");
        List<String> matches = office.queryRows("SELECT rowid FROM search('word')");
        KnownIssue.expectFailure(
                "A migration leaves some full-text indexes stale",
                "Expecting empty but was: [\"",
                () -> assertThat(matches).isEmpty());
    }

    @Test
    void fullTextIndexFollowsARenameDespiteATableWithTheNameOfItsView() throws SQLException {
        assumeTrue(engine == Engine.SQLITE, "PostgreSQL maintains its own indexes");
        migrateTable("item: id integer; body text", "item|1|word");
        office.executeSql(
                "CREATE TABLE search_source (name text)",
                "CREATE VIRTUAL TABLE search USING fts5(body, content=item, content_rowid=id)",
                "INSERT INTO search (search) VALUES ('rebuild')");

        migrateTable("item: id integer; description text", "item|1|word");

        assertThat(office.queryRows("SELECT body FROM search('word')")).containsExactly("word");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"new.body", "application_function(new.body)", "RAISE(ROLLBACK, 'refused')", "RAISE(IGNORE)"})
    void fullTextTriggerCannotPreventAConversion(String value) throws SQLException {
        assumeTrue(engine == Engine.SQLITE, "PostgreSQL maintains its own indexes");
        migrateTable("item: id integer; body integer; size integer", "item|7|1|3");
        office.executeSql(
                "CREATE VIRTUAL TABLE search USING fts5(body)",
                "CREATE VIEW sizes AS SELECT size FROM item",
                "CREATE TRIGGER index_update BEFORE UPDATE ON item BEGIN INSERT INTO search VALUES (" + value
                        + "); END");

        migrateTable("item: id text; body text", "item|7|1");

        assertThat(office.queryRows("SELECT quote(id), quote(body), size FROM item"))
                .containsExactly("'7'|'1'|null");
    }

    @ParameterizedTest
    @CsvSource({"integer,rowid", "text,item_id"})
    void fullTextIndexKeepsAKeyAndAReferenceThatCopiesReplace(String type, String keyName) throws SQLException {
        assumeTrue(engine == Engine.SQLITE, "PostgreSQL maintains its own indexes");
        String kind = "kind: id " + type;
        office.setSchema(
                TestSchemas.parseSchema(kind, "item: id T; kind T; code T; new_kind T > kind.id".replace("T", type)));
        office.reconcileRows("kind|3", "item|7|3|7|3");
        office.executeSql(
                "CREATE VIRTUAL TABLE search USING fts5(item_id UNINDEXED, kind)",
                "INSERT INTO search (" + keyName + ", kind) SELECT id, kind FROM item",
                "CREATE TRIGGER index_update AFTER UPDATE ON item BEGIN DELETE FROM search WHERE " + keyName
                        + " = old.id; INSERT INTO search (" + keyName + ", kind) VALUES (new.id, new.kind); END");

        for (String table : List.of("item: id T; code#3 T; kind#4 T > kind.id", "item: code#3 T; kind#4 T > kind.id")) {
            office.setSchema(TestSchemas.parseSchema(kind, table.replace("T", type)));
            office.reconcileRows("kind|3", table.contains(" id T") ? "item|7|7|3" : "item|7|3");

            assertThat(office.queryRows("SELECT " + keyName + " FROM search('3')"))
                    .containsExactly("7");
        }
    }

    @Test
    void inconsistentFullTextIndexParksOnlyItsRows() throws SQLException {
        createFullTextIndex();
        office.executeSql("INSERT INTO search (search) VALUES ('delete-all')");

        office.deliverChanges("-item|1");

        assertThat(office.listExceptions()).containsExactly("PARKED item|1");
        office.executeSql("INSERT INTO search (search) VALUES ('rebuild')");
        office.retryExceptions();
        assertThat(office.queryRows("SELECT id FROM item")).containsExactly("2");
    }

    @Test
    void columnKeepsItsLocalCollationWhileItsTypeAllowsOne() throws SQLException {
        assumeTrue(engine == Engine.POSTGRES, "SQLite cannot alter a collation");
        migrateTable("item: id integer; name character varying(50)", "item|1|7");
        office.executeSql("ALTER TABLE item ALTER name TYPE varchar(50) COLLATE \"POSIX\"");

        migrateTable("item: id integer; name character varying(90)", "item|1|7");

        assertThat(office.queryRows("SELECT pg_collation_for(name) FROM item")).containsExactly("\"POSIX\"");
        migrateTable("item: id integer; name integer", "item|1|7");
        assertThat(office.queryRows("SELECT name + 1 FROM item")).containsExactly("8");
    }

    @Test
    void uniqueExpressionIndexDoesNotStopTheDropOfItsColumn() throws SQLException {
        migrateTable("item: id integer; size integer; body text", "item|1|1|a", "item|2|1|b");
        office.executeSql(
                "CREATE UNIQUE INDEX body_index ON item (size, coalesce(body, ''))",
                "CREATE UNIQUE INDEX other_index ON item (abs(id))",
                "CREATE VIEW bodies AS SELECT body FROM item");

        migrateTable("item: id integer; size integer", "item|1|1", "item|2|1", "item|3|1", "item|-1|1");

        assertThat(office.queryRows("SELECT * FROM bodies")).containsExactly("null", "null", "null");
        assertThat(office.listExceptions()).containsExactly("PARKED item|-1");
    }

    @Test
    void addsColumnWithInitialValueToATableWhoseRowTypeIsInUse() throws SQLException {
        assumeTrue(engine == Engine.POSTGRES, "SQLite has no row types");
        migrateTable("item: id integer", "item|1");
        office.executeSql("CREATE TABLE history (old_row item)");
        office.addRefusal("item", "UPDATE", "true");
        Table table = TestSchemas.parseSchema("item: id integer; size integer").getTable(0);
        Table extended = new Table(
                table.id(),
                table.namespace(),
                table.name(),
                List.of(table.columns().getFirst(), table.columns().getLast().withInitialValue("5")),
                table.keyColumns(),
                List.of(),
                List.of());
        office.setSchema(new Schema(1, List.of(extended), List.of()));

        office.deliverChanges("+item|2|6");

        assertThat(office.queryRows("SELECT * FROM item ORDER BY id")).containsExactly("1|5", "2|6");
    }

    @Test
    void obsoleteUniqueIndexIsDroppedAfterItsLocalForeignKey() throws SQLException {
        migrateTable("item: id integer; code text unique", "item|1|a");
        office.executeSql("CREATE TABLE note (code text REFERENCES item (code))");
        migrateTable("item: id integer; code text", "item|1|a", "item|2|a");
        assertThat(office.listExceptions()).containsExactly("PARKED item|2");

        office.executeSql("DROP TABLE note", "BEGIN", "SELECT * FROM item");
        office.deliverChanges("+item|3|c");
        office.executeSql("COMMIT");

        Polling.waitUntil("the parked row is applied", Duration.ofSeconds(30), () -> {
            office.retryExceptions();
            return office.listExceptions().isEmpty();
        });
        assertThat(office.queryRows("SELECT code FROM item ORDER BY id")).containsExactly("a", "a", "c");
    }

    @Test
    void generatedColumnViewAndTriggerFollowAReplacedReference() throws SQLException {
        office.setSchema(TestSchemas.parseSchema(
                "kind: id integer", "item: id integer; size integer; new_size bigint > kind.id"));
        office.reconcileRows("kind|3", "kind|7", "item|1|1|3", "item|2|2|3");
        String trigger = "CREATE TRIGGER log_size AFTER UPDATE OF size ON item FOR EACH ROW ";
        String body = "INSERT INTO log VALUES (new.size);";
        office.executeSql(
                "ALTER TABLE item ADD twice bigint GENERATED ALWAYS AS (size * 2)"
                        + (engine == Engine.SQLITE ? "" : " STORED"),
                "CREATE VIEW sizes AS SELECT id, size FROM item",
                "CREATE TABLE log (size integer)",
                engine == Engine.SQLITE
                        ? trigger + "BEGIN " + body + " END"
                        : "CREATE FUNCTION log_size() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN " + body
                                + " RETURN NULL; END $$; " + trigger + "EXECUTE FUNCTION log_size()");

        office.setSchema(TestSchemas.parseSchema("kind: id integer", "item: id integer; size#3 bigint > kind.id"));
        office.reconcileRows("kind|3", "kind|7", "item|1|3", "item|2|3");
        office.deliverChanges("~item|1|7");

        assertThat(office.queryRows("SELECT size, twice FROM item ORDER BY id")).containsExactly("7|14", "3|6");
        assertThat(office.queryRows("SELECT size FROM sizes ORDER BY id")).containsExactly("7", "3");
        assertThat(office.queryRows("SELECT * FROM log")).containsExactly("7");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id, name FROM item JOIN label USING (size)",
                "SELECT * FROM item JOIN label USING (size)",
                "SELECT * FROM label NATURAL LEFT JOIN item",
                "SELECT i.*, size AS item, ' item item(a, b, c) FROM item ' AS literal FROM label FULL JOIN item AS i USING (\"size\")",
                "SELECT item.id, item.size FROM (item JOIN item other USING (id, size)), label",
                "WITH sizes AS (SELECT size FROM item) SELECT count(*) FROM sizes JOIN label USING (size)"
            })
    void viewThatJoinsWithUsingFollowsARename(String query) throws SQLException {
        migrateTable("item: id integer; size integer; depth integer", "item|1|3|4", "item|2|4|3");
        createUsingView();
        office.executeSql("CREATE VIEW report AS " + query);
        List<String> expected = office.queryRows("SELECT * FROM report");

        for (String columns :
                List.of("width integer; depth", "width integer; size", "size integer; width", "depth integer; size")) {
            migrateTable("item: id integer; " + columns + " integer", "item|1|3|4", "item|2|4|3");

            assertThat(office.queryRows("SELECT * FROM report")).containsExactlyInAnyOrderElementsOf(expected);
        }
        migrateTable("article: code bigint; length bigint; size integer", "article|1|3|4", "article|2|4|3");
        assertThat(office.queryRows("SELECT * FROM report")).containsExactlyInAnyOrderElementsOf(expected);
    }

    @Test
    void viewThatJoinsWithUsingFollowsRenamesInBothTables() throws SQLException {
        office.setSchema(TestSchemas.parseSchema(
                "kind: kind_id integer; name text", "item: id integer; kind_id integer > kind.kind_id; body text"));
        office.reconcileRows("kind|3|small", "kind|4|large", "item|1|3|a");
        office.executeSql("CREATE VIEW report AS SELECT id, kind_id, name FROM item JOIN kind USING (kind_id)");

        office.setSchema(
                TestSchemas.parseSchema("kind: id integer; name text", "item: id integer; kind integer > kind.id"));
        office.reconcileRows("kind|3|small", "kind|4|large", "item|1|4");

        assertThat(office.queryRows("SELECT id, kind_id, name FROM report")).containsExactly("1|4|large");
        assertThat(office.queryRows("SELECT * FROM item")).containsExactly("1|4");
    }

    @Test
    void triggerThatJoinsWithUsingFollowsARename() throws SQLException {
        assumeTrue(engine == Engine.SQLITE, "PostgreSQL edits no function");
        migrateTable("item: id integer; size integer", "item|1|4");
        createUsingView();
        office.executeSql(
                "ALTER TABLE item ADD label_name text",
                "CREATE INDEX by_size ON item (size)",
                "CREATE TRIGGER copy_name AFTER INSERT ON item BEGIN DELETE FROM item WHERE false; UPDATE item SET label_name ="
                        + " (SELECT name FROM main.item i INDEXED BY by_size JOIN label USING (size) WHERE i.rowid = item.id) WHERE size = new.size; END");

        migrateTable("item: id integer; width integer", "item|1|4", "item|2|3");

        assertThat(office.queryRows("SELECT * FROM item ORDER BY id")).containsExactly("1|4|null", "2|3|small");
    }

    @Test
    void naturalJoinMatchesNoRowAfterTheDropOfItsColumn() throws SQLException {
        migrateTable("item: id integer; size integer", "item|1|4");
        createUsingView();
        office.executeSql(
                "DROP VIEW labeled_item", "CREATE VIEW report AS SELECT id, name FROM item NATURAL JOIN label");

        migrateTable("item: id integer", "item|1");

        assertThat(office.queryRows("SELECT * FROM report")).isEmpty();
    }

    @Test
    void viewThatJoinsWithUsingReturnsToItsNameAfterASwap() throws SQLException {
        migrateTable("item: id integer; size integer; new_size bigint", "item|1|4|3");
        createUsingView();

        migrateTable("item: id integer; old_size integer; size bigint", "item|1|4|3");
        migrateTable("item: id integer; size#3 bigint", "item|1|3");

        assertThat(office.queryRows("SELECT * FROM labeled_item")).containsExactly("1|small");
        assertThat(office.queryRows("SELECT * FROM item")).containsExactly("1|3");
    }

    @Test
    void viewThatJoinsAnotherViewWithUsingFollowsARename() throws SQLException {
        migrateTable("item: id integer; size integer", "item|1|3", "item|2|4");
        createUsingView();
        office.executeSql(
                "CREATE VIEW items AS SELECT * FROM item",
                "CREATE VIEW sizes AS SELECT id, size FROM items",
                "CREATE VIEW report AS SELECT id, name FROM sizes JOIN label USING (size)");

        migrateTable("item: id integer; width integer", "item|1|3", "item|2|4");

        assertThat(office.queryRows("SELECT * FROM report")).containsExactly("1|small");
    }

    @Test
    void viewThatJoinsWithUsingFollowsAReplacedReference() throws SQLException {
        office.setSchema(TestSchemas.parseSchema(
                "kind: id bigint", "item: id integer; size integer; new_size bigint > kind.id"));
        office.reconcileRows("kind|3", "item|1|3|3");
        createUsingView();

        office.setSchema(TestSchemas.parseSchema("kind: id bigint", "item: id integer; size#3 bigint > kind.id"));
        office.reconcileRows("kind|3", "item|1|3");

        assertThat(office.queryRows("SELECT * FROM labeled_item")).containsExactly("1|small");
    }

    @Test
    void viewWithARowidOrAJoinAliasFollowsAReplacedReference() throws SQLException {
        office.setSchema(TestSchemas.parseSchema(
                "kind: id bigint", "item: id integer; size integer; new_size bigint > kind.id"));
        office.reconcileRows("kind|3", "item|1|3|3");
        createUsingView();
        office.executeSql(
                engine == Engine.SQLITE
                        ? "CREATE VIEW report AS SELECT item.rowid AS number, * FROM item JOIN label USING (size)"
                        : "CREATE VIEW report AS SELECT j.id, j.name FROM (item JOIN label USING (size)) j (width, id, other, name)");
        office.setSchema(TestSchemas.parseSchema("kind: id bigint", "item: id integer; size#3 bigint > kind.id"));

        Throwable error = catchThrowable(() -> office.reconcileRows("kind|3", "item|1|3"));

        if (error != null) {
            assertThat(error).hasMessageContaining("USING clause of VIEW report");
        }
        List<String> rows = office.queryRows("SELECT id, name FROM report");
        assertThat(rows).isSubsetOf("1|small");
        KnownIssue.expectFailure(
                "Some views with USING do not follow their column",
                engine == Engine.SQLITE ? "USING clause of VIEW report" : "Expecting actual: [] to contain exactly",
                () -> {
                    assertThat(error).isNull();
                    assertThat(rows).containsExactly("1|small");
                });
    }

    @Test
    void viewThatJoinsWithUsingKeepsItsColumnsWhenAGeneratedOneIsCreatedAgain() throws SQLException {
        office.setSchema(TestSchemas.parseSchema("kind: id bigint", "item: id integer; size integer"));
        office.reconcileRows("kind|3", "item|1|3");
        createUsingView();
        office.executeSql(
                "ALTER TABLE item ADD twice bigint GENERATED ALWAYS AS (size * 2)"
                        + (engine == Engine.SQLITE ? "" : " STORED"),
                "ALTER TABLE item ADD stock bigint DEFAULT 9",
                "CREATE VIEW report AS SELECT id, size, twice, stock, name FROM item JOIN label USING (size)");
        office.setSchema(TestSchemas.parseSchema(
                "kind: id bigint", "item: id integer; size integer; new_size bigint > kind.id"));
        office.reconcileRows("kind|3", "item|1|3|3");

        office.setSchema(TestSchemas.parseSchema("kind: id bigint", "item: id integer; size#3 bigint > kind.id"));
        office.reconcileRows("kind|3", "item|1|3");

        assertThat(office.queryRows("SELECT * FROM report")).containsExactly("1|3|6|9|small");
    }

    @Test
    void generatedColumnFollowsAReplacementThatTheOldTypeCannotHold() throws SQLException {
        assumeTrue(engine == Engine.POSTGRES, "no generated column prevents a change of type in SQLite");
        migrateTable("item: id integer; size integer; new_size bigint", "item|1|1|5000000000");
        office.executeSql(
                "ALTER TABLE item ADD twice bigint GENERATED ALWAYS AS (size * 2) STORED CHECK (twice > 0)",
                "CREATE INDEX by_twice ON item (twice)",
                "CREATE VIEW doubles AS SELECT twice FROM item");

        migrateTable("item: id integer; size#3 bigint", "item|1|5000000000");
        office.deliverChanges("+item|2|-1");

        assertThat(office.queryRows("SELECT twice, to_regclass('by_twice') FROM doubles"))
                .containsExactly("10000000000|by_twice");
    }

    @Test
    void secondOfficeGetsNoLockWhileTheFirstRecompilesItsTriggers() throws SQLException {
        assumeTrue(engine == Engine.POSTGRES, "SQLite compiles triggers again after DDL");
        migrateTable("item: id integer", "item|1");
        office.addRefusal("item", "DELETE", "false");
        FutureTask<Throwable> secondOffice = new FutureTask<>(() -> catchThrowable(() -> {
            try (TestOffice second = new TestOffice(engine, office.getTarget())) {
                second.getDatabase().getReport();
            }
        }));
        Thread.ofPlatform().daemon().start(secondOffice);
        await().pollInSameThread()
                .atMost(Duration.ofMinutes(1))
                .until(() -> secondOffice.isDone()
                        || !office.queryRows(
                                        "SELECT 1 FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'advisory'")
                                .isEmpty());

        migrateTable("item: id integer; size integer", "item|1|1");

        assertThat(secondOffice)
                .succeedsWithin(Duration.ofMinutes(1))
                .asString()
                .contains("another office process");
    }

    private void createUsingView() throws SQLException {
        office.executeSql(
                "CREATE TABLE label (size integer, name text)",
                "INSERT INTO label VALUES (3, 'small')",
                "CREATE VIEW labeled_item AS SELECT id, name FROM item JOIN label USING (size)");
    }

    private void createFullTextIndex() throws SQLException {
        assumeTrue(engine == Engine.SQLITE, "PostgreSQL maintains its own indexes");
        migrateTable("item: id integer; body text", "item|1|001", "item|2|002");
        String delete = "INSERT INTO search (search, rowid, body) VALUES ('delete', old.id, old.body);";
        String insert = "INSERT INTO search (rowid, body) VALUES (new.id, new.body);";
        office.executeSql(
                "CREATE VIRTUAL TABLE search USING fts5(body, content=item, content_rowid=id)",
                "INSERT INTO search (search) VALUES ('rebuild')",
                "CREATE TRIGGER index_insert AFTER INSERT ON item BEGIN " + insert + " END",
                "CREATE TRIGGER index_delete AFTER DELETE ON item BEGIN " + delete + " END",
                "CREATE TRIGGER index_update AFTER UPDATE ON item BEGIN " + delete + insert + " END");
    }

    private void migrateTable(String table, String... rows) {
        office.setSchema(TestSchemas.parseSchema(table));
        office.reconcileRows(rows);
    }
}
