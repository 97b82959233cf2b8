package dev.slicerelay.office.apply.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.slicerelay.office.apply.strategy.SizeThresholds;
import dev.slicerelay.testkit.KnownIssue;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A large table with scattered keys is stored in arrival order, by page merges and by SQL alike. */
@ParameterizedClass
@ValueSource(longs = {500, OfficeDatabases.NO_PAGE_MERGE})
class TableOrderTest {
    private static final int ROW_COUNT = 2000;
    private static final String CREATE_SEARCH = "CREATE VIRTUAL TABLE search USING fts5(name, content='item')";
    private static final String CREATE_TRIGGER =
            "CREATE TRIGGER index_item AFTER INSERT ON item BEGIN INSERT INTO search (rowid, name) VALUES (new.id, new.name); END";
    private static final String CREATE_WATCH =
            "CREATE TRIGGER watch AFTER INSERT ON item BEGIN INSERT INTO seen VALUES (new.rowid); END";

    @Parameter
    long minMergedRowCount;

    private TestOffice office;

    @BeforeEach
    void openOffice(@TempDir Path directory) throws SQLException {
        office = new TestOffice(
                TestOffice.Engine.SQLITE,
                directory.resolve("office.db").toString(),
                new SizeThresholds(minMergedRowCount, 1000));
        office.setSchema(TestSchemas.parseSchema("item: id bigint; name text"));
    }

    @AfterEach
    void checkAndCloseOffice() throws SQLException {
        try (TestOffice closed = office) {
            assertThat(closed.queryRows("PRAGMA integrity_check")).containsExactly("ok");
            assertThat(closed.listExceptions()).isEmpty();
        }
    }

    @Test
    void onlyLargeTablesWithScatteredKeysGetArrivalOrder() throws SQLException {
        office.setSchema(TestSchemas.parseSchema(
                "sparse: id bigint",
                "dense: id bigint",
                "small: id bigint",
                "random: id uuid",
                "named: id text",
                "grouped: list text key; product bigint key",
                "ungrouped: product bigint key; list text key"));
        office.setExpectedRowCount(7 * ROW_COUNT);
        office.deliverChanges(IntStream.range(0, ROW_COUNT)
                .boxed()
                .flatMap(row -> List.of(
                        "+sparse|" + 3 * row,
                        "+dense|" + (row + row / 1000 * 5000),
                        "+random|" + new UUID(row, row),
                        "+named|name" + (10_000 + row),
                        "+grouped|list" + row / 1000 + "|" + 3 * row,
                        "+ungrouped|" + row / 2 * 3 + "|list" + row % 2,
                        "+small|" + 3 * row)
                        .subList(0, row < 999 ? 7 : 6)
                        .stream())
                .toList());

        assertThat(listArrivalOrderedTables()).containsExactly("named", "random", "sparse", "ungrouped");
    }

    @Test
    void scatteredGainAppendsItsRowsAndKeepsTheOthersRowids() throws SQLException {
        loadItems();
        List<String> rowids = office.queryRows("SELECT rowid, id FROM item ORDER BY rowid");

        deliverRows(row -> row % 100 == 0 ? "~item|" + 4 * row + "|renamed" : "+item|" + (4 * row + 1) + "|new");
        office.executeSql("VACUUM");

        assertThat(office.queryRows("SELECT rowid, id FROM item ORDER BY rowid"))
                .hasSize(2 * ROW_COUNT - 20)
                .startsWith(rowids.toArray(String[]::new));
        assertThat(office.queryRows("SELECT count(*) FROM item WHERE name = 'renamed'"))
                .containsExactly("20");
        assertThat(office.findMergeWarning()).isEmpty();
    }

    @Test
    void firstLoadClustersRowsByTheirFirstChild() throws SQLException {
        assumeTrue(minMergedRowCount != OfficeDatabases.NO_PAGE_MERGE, "only a page merge clusters rows");
        office.setSchema(
                TestSchemas.parseSchema("item: id bigint; name text", "price: id bigint; item_id bigint > item.id"));
        office.setExpectedRowCount(20_000);
        // Each 2,500 prices are a list, which has every fourth item.
        office.deliverChanges(IntStream.range(0, 10_000)
                .boxed()
                .flatMap(row -> Stream.of(
                        "+item|" + 3 * row + "|name" + 3 * row,
                        "+price|" + row + "|" + 3 * (row % 2500 * 4 + row / 2500)))
                .toList());

        String neighbours =
                "SELECT count(*) FROM item a JOIN item b ON b.rowid = a.rowid + 1 WHERE a.id % 4 <> b.id % 4";
        assertThat(Integer.parseInt(office.queryRows(neighbours).getFirst())).isLessThan(100);
        assertThat(office.queryRows("SELECT count(*) FROM item WHERE name = 'name' || id"))
                .containsExactly("10000");
        assertThat(office.findMergeWarning()).isEmpty();
    }

    @Test
    void rowsWithoutAKeyDoNotPreventAMerge() throws SQLException {
        loadItems();
        office.executeSql("INSERT INTO item SELECT NULL, a.name FROM item a, item b WHERE b.id < 40");

        deliverRows(row -> row % 2 == 0 ? "-item|" + 4 * row : "+item|" + -row + "|new");

        assertThat(office.queryRows("SELECT count(*), count(id) FROM item")).containsExactly("22000|2000");
        assertThat(office.findMergeWarning()).isEmpty();
    }

    @Test
    void localColumnsAndForeignKeysFollowTheKey() throws SQLException {
        loadItems();
        office.executeSql(
                "ALTER TABLE item ADD COLUMN shelf TEXT",
                "UPDATE item SET shelf = 'A12' WHERE id = 40",
                "CREATE TABLE note (item_id INTEGER REFERENCES item)",
                "INSERT INTO note VALUES (8)");

        deliverRows(row -> "-item|" + 4 * row);
        assertThat(office.listExceptions()).containsExactly("RETAINED item|8");
        deliverRows(row -> "+item|" + 4 * row + "|again");

        assertThat(office.queryRows("SELECT id, shelf FROM item WHERE shelf NOTNULL"))
                .containsExactly("40|A12");
    }

    @Test
    void tableWhoseRowidALocalObjectNamesKeepsKeyOrder() throws SQLException {
        office.executeSql("CREATE VIEW numbered AS SELECT rowid AS number FROM item");

        loadItems();

        assertThat(office.queryRows("SELECT max(number) FROM numbered")).containsExactly("7996");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fullTextIndexByRowidRestoresKeyOrder(boolean isIdle) throws SQLException {
        loadItems();
        office.executeSql(
                "ALTER TABLE item ADD COLUMN shelf TEXT",
                "UPDATE item SET shelf = 'A12' WHERE id = 28",
                CREATE_SEARCH,
                CREATE_TRIGGER,
                "INSERT INTO search (search) VALUES ('rebuild')");

        if (isIdle) {
            office.getDatabase().storeFreshness(Instant.now());
        } else {
            office.setExpectedRowCount(1);
            office.deliverChanges("+item|5|other");
        }

        assertThat(office.queryRows("SELECT id, shelf FROM search('name7') s JOIN item ON id = s.rowid"))
                .containsExactly("28|A12");
        office.executeSql("INSERT INTO search (search, rank) VALUES ('integrity-check', 1)");
    }

    @Test
    void fullTextIndexWithoutContentRowidIsRightAtOnce() throws SQLException {
        loadItems();
        office.executeSql(CREATE_SEARCH, "INSERT INTO search (rowid, name) SELECT id, name FROM item");

        List<String> names = office.queryRows("SELECT name FROM search('name7')");

        KnownIssue.expectFailure(
                "A new full-text index returns other rows for some seconds",
                "name27",
                () -> assertThat(names).containsExactly("name7"));
    }

    @Test
    void fullTextIndexByKeyKeepsArrivalOrder() throws SQLException {
        loadItems();
        office.executeSql(
                CREATE_SEARCH.replace(")", ", content_rowid='id')"),
                CREATE_TRIGGER,
                "INSERT INTO search (search) VALUES ('rebuild')");

        deliverRows(row -> "+item|" + (4 * row + 1) + "|new" + row);

        assertThat(listArrivalOrderedTables()).containsExactly("item");
        assertThat(office.queryRows("SELECT rowid FROM search('new7 OR name7')"))
                .containsExactly("28", "29");
    }

    @Test
    void rowidOfAnotherTableDoesNotPreventKeyOrder() throws SQLException {
        loadItems();
        office.executeSql(
                "CREATE TABLE line (oid INTEGER, item_id INTEGER REFERENCES item)",
                "CREATE VIRTUAL TABLE suggestion USING fts5(name)",
                "CREATE TRIGGER suggest AFTER UPDATE ON item BEGIN DELETE FROM suggestion WHERE rowid = old.id;"
                        + " INSERT INTO suggestion (rowid, name) VALUES (new.id, new.name); END",
                CREATE_SEARCH,
                "INSERT INTO search (rowid, name) SELECT id, name FROM item");

        office.getDatabase().storeFreshness(Instant.now());

        assertThat(office.queryRows("SELECT rowid, name FROM search('name7')")).containsExactly("28|name7");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE VIEW hit AS SELECT i.id FROM suggestion s JOIN item i ON i.rowid = s.rowid WHERE suggestion MATCH 'name7'",
                "CREATE VIEW hit AS SELECT id FROM item WHERE _rowid_ IN (SELECT rowid FROM suggestion('name7'))"
            })
    void viewThatReadsRowidRestoresKeyOrder(String createView) throws SQLException {
        loadItems();
        office.executeSql(
                "CREATE VIRTUAL TABLE suggestion USING fts5(name)",
                "INSERT INTO suggestion (rowid, name) SELECT id, name FROM item",
                createView);

        office.getDatabase().storeFreshness(Instant.now());

        assertThat(office.queryRows("SELECT id FROM hit")).containsExactly("28");
    }

    @Test
    void fullTextIndexOfViewFollowsKeyOrder() throws SQLException {
        loadItems();
        office.executeSql(
                "CREATE VIEW numbered AS SELECT rowid AS number, name FROM item",
                CREATE_SEARCH.replace("'item'", "'numbered', content_rowid='number'"),
                CREATE_TRIGGER,
                "INSERT INTO search (search) VALUES ('rebuild')");

        office.setExpectedRowCount(1);
        office.deliverChanges("+item|5|other");

        assertThat(office.queryRows("SELECT rowid, name FROM search('name7 OR other')"))
                .containsExactly("5|other", "28|name7");
    }

    @Test
    void triggerThatReadsRowidGetsTheKeyFromItsFirstDelivery() throws SQLException {
        loadItems();
        office.executeSql("CREATE TABLE seen (number)", CREATE_WATCH);

        office.setExpectedRowCount(1);
        office.deliverChanges("+item|5|other");

        assertThat(office.queryRows("SELECT number FROM seen")).containsExactly("5");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO search (rowid, name) SELECT id, name FROM item",
                "INSERT INTO search (search) VALUES ('rebuild');" + CREATE_TRIGGER
            })
    void indexByKeyGetsContentRowidIfAnotherObjectMayHaveStoredRowids(String fillIndex) throws SQLException {
        loadItems();
        storeRowids();
        office.executeSql(fillIndex.split(";", 2));

        office.getDatabase().storeFreshness(Instant.now());

        assertThat(office.queryRows("SELECT rowid, name FROM search('name7')")).containsExactly("28|name7");
        assertThat(office.queryRows("SELECT id FROM seen JOIN item ON item.rowid = number"))
                .containsExactly("28");
        office.executeSql("INSERT INTO search (search, rank) VALUES ('integrity-check', 1)");
    }

    @Test
    void rowidsStayIfAnotherObjectMayHaveStoredThem() throws SQLException {
        loadItems();
        storeRowids();
        office.executeSql(
                CREATE_TRIGGER.replace("new.id", "new.rowid"), "INSERT INTO search (search) VALUES ('rebuild')");

        office.setExpectedRowCount(1);
        office.deliverChanges("+item|5|other");

        assertThat(listArrivalOrderedTables()).containsExactly("item");
        assertThat(office.queryRows("SELECT id FROM search('name7 OR other') s JOIN item ON item.rowid = s.rowid"))
                .containsExactly("28", "5");
    }

    private void storeRowids() throws SQLException {
        office.executeSql(
                "CREATE TABLE seen AS SELECT rowid AS number FROM item WHERE id = 28", CREATE_WATCH, CREATE_SEARCH);
    }

    @Test
    void fullTextIndexGivesNoKeyToARowThatLacksOne() throws SQLException {
        loadItems();
        office.executeSql("INSERT INTO item VALUES (NULL, 'unkeyed')", CREATE_SEARCH);

        office.getDatabase().storeFreshness(Instant.now());

        assertThat(office.queryRows("SELECT name FROM item WHERE id IS NULL")).containsExactly("unkeyed");
    }

    private void loadItems() {
        deliverRows(row -> "+item|" + 4 * row + "|name" + row);
    }

    private void deliverRows(IntFunction<String> changes) {
        office.setExpectedRowCount(ROW_COUNT);
        office.deliverChanges(IntStream.range(0, ROW_COUNT).mapToObj(changes).toList());
    }

    private List<String> listArrivalOrderedTables() throws SQLException {
        return office.queryRows("""
                SELECT t.name FROM pragma_table_list t, pragma_index_list(t.name) i
                WHERE t.type = 'table' AND NOT t.wr AND i.origin = 'pk' AND t.name NOT GLOB '_slicerelay*' ORDER BY 1""");
    }
}
