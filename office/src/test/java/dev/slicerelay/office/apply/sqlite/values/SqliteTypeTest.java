package dev.slicerelay.office.apply.sqlite.values;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.office.apply.jdbc.TestOffice;
import dev.slicerelay.office.apply.jdbc.TestSchemas;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Stored amounts, and what a change of a column keeps, in SQLite. In these schemas, {@code decimal} is a numeric outside keys. */
class SqliteTypeTest {
    private static final String[] ROWS = {
        "item|1|9.50",
        "item|2|100.00",
        "item|3|-0.000001",
        "item|4|NaN",
        "item|5|1234567890.1234567890",
        "item|6|9007199254740993.00",
        "item|7|null"
    };

    private TestOffice office;

    @BeforeEach
    void openOffice(@TempDir Path directory) throws SQLException {
        office = new TestOffice(TestOffice.Engine.SQLITE, directory);
        setTable("item: id bigint; amount decimal");
    }

    @AfterEach
    void closeOffice() throws SQLException {
        office.close();
    }

    @ParameterizedTest
    @CsvSource({
        "double precision,'',2.5",
        "real,'',2.5",
        "bigint,'',7",
        "bigint,ANY,7",
        "decimal,'',2.5",
        "'numeric(10,2)','',2.5",
        "text,'',7"
    })
    void repairsAValueOfAnotherStorageClass(String type, String localType, String value) throws SQLException {
        setTable("item: id bigint; amount " + type);
        office.executeSql("CREATE TABLE item (id INTEGER PRIMARY KEY, amount " + localType
                + (localType.isEmpty() ? ")" : ") STRICT"));
        office.reconcileRows("item|1|" + value);
        List<String> expected = office.queryRows("SELECT quote(amount) FROM item");

        office.executeSql("UPDATE item SET amount = " + (type.equals("text") ? value : "'" + value + "'"));

        assertThat(office.reconcileRows("item|1|" + value)).isEqualTo(1);
        assertThat(office.queryRows("SELECT quote(amount) FROM item")).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT 1",
                "CREATE TABLE item (id INTEGER PRIMARY KEY, amount DECIMAL(19,4))",
                "CREATE TABLE item (id INTEGER PRIMARY KEY, amount ANY) STRICT"
            })
    void amountsCompareAsNumbers(String setup) throws SQLException {
        office.executeSql(setup);
        office.reconcileRows(ROWS);
        assertStoredAsNumbers();
    }

    @Test
    void textAmountsAreConvertedWithoutAnyRowBeingSent() throws SQLException {
        setTable("item: id bigint; amount numeric");
        office.reconcileRows(ROWS);
        office.executeSql("ALTER TABLE item ADD note", "UPDATE item SET note = id");
        setTable("item: id bigint; amount decimal");
        assertThat(office.reconcileRows(ROWS)).isZero();
        assertStoredAsNumbers();
        assertThat(office.queryRows("SELECT count(*) FROM item WHERE note = id"))
                .containsExactly("7");
    }

    @ParameterizedTest
    @CsvSource({"0, -1234.5", "-2, -123450", "1, -123.45"})
    void moneyTextIsConvertedToTheCurrencysAmount(int scale, String expected) throws SQLException {
        Schema previous = TestSchemas.parseSchema("item: id bigint; amount money");
        office.setSchema(previous);
        office.reconcileRows("item|1|-$1,234.50");
        assertThat(office.queryRows("SELECT amount FROM item")).containsExactly("-$1,234.50");
        List<Column> columns = previous.getTable(0).columns();
        Table table = new Table(
                1,
                "public",
                "item",
                List.of(columns.getFirst(), columns.getLast().withKind(ValueKind.AMOUNT, scale)),
                List.of(0),
                List.of(),
                List.of());
        office.setSchema(new Schema(1, List.of(table), List.of()));
        assertThat(office.reconcileRows("item|1|-$1,234.50")).isZero();
        assertThat(office.queryRows("SELECT quote(amount) FROM item")).containsExactly(expected);
    }

    @Test
    void amountBecomesTextWhenItJoinsTheKey() throws SQLException {
        String[] rows = {ROWS[0], ROWS[1], ROWS[2], ROWS[4]};
        office.reconcileRows(rows);
        setTable("item: id bigint; amount numeric key");
        assertThat(office.reconcileRows(rows)).isZero();
        assertThat(office.queryRows("SELECT quote(amount) FROM item ORDER BY id"))
                .containsExactly("'9.5'", "'100'", "'-0.000001'", "'1234567890.123456789'");
    }

    private void assertStoredAsNumbers() throws SQLException {
        assertThat(office.listExceptions()).isEmpty();
        assertThat(office.queryRows("SELECT id FROM item WHERE amount < 10 ORDER BY amount"))
                .containsExactly("3", "1");
        assertThat(office.queryRows("SELECT id FROM item WHERE amount BETWEEN 1e9 AND 1e10"))
                .containsExactly("5");
        assertThat(office.queryRows("SELECT max(amount) FROM item WHERE id < 4"))
                .containsExactly("100");
        assertThat(office.queryRows(
                        "SELECT typeof(amount), coalesce(_slicerelay_digits_amount, amount) FROM item WHERE id > 3"))
                .containsExactly("text|NaN", "real|1234567890.123456789", "integer|9007199254740993", "null|null");
    }

    @Test
    void randomAmountsReadBackEqual() {
        Random random = new Random(1);
        String[] rows = IntStream.range(0, 5000)
                .mapToObj(id -> "item|" + id + "|"
                        + BigDecimal.valueOf(
                                        random.nextLong() >> random.nextInt(64),
                                        id % 2 == 0 ? random.nextInt(-5, 20) : random.nextInt(-330, 340))
                                .toPlainString())
                .toArray(String[]::new);
        assertThat(office.reconcileRows(rows)).isEqualTo(rows.length);
        assertThat(office.listExceptions()).isEmpty();
    }

    @Test
    void ownTextColumnKeepsTheSourcesText() throws SQLException {
        office.executeSql("CREATE TABLE item (id INTEGER PRIMARY KEY, amount TEXT) STRICT");
        office.reconcileRows(ROWS);
        assertThat(office.queryRows("SELECT 'item', * FROM item")).containsExactly(ROWS);
    }

    @Test
    void ownRealColumnParksOnlyTheIntegerThatItRounds() throws SQLException {
        office.executeSql("CREATE TABLE item (id INTEGER PRIMARY KEY, amount REAL)");
        office.reconcileRows(ROWS);
        assertThat(office.listExceptions()).containsExactly("PARKED item|6");
    }

    @Test
    void rowsSwapUniqueAmounts() throws SQLException {
        office.executeSql("CREATE TABLE item (id INTEGER PRIMARY KEY, amount NUMERIC NOT NULL UNIQUE)");
        office.reconcileRows("item|1|19.50", "item|2|100.00");
        office.reconcileRows("item|2|19.50", "item|1|100.00");
        assertThat(office.queryRows("SELECT amount FROM item ORDER BY id")).containsExactly("100", "19.5");
    }

    @Test
    void reportNamesALocallyUniqueColumnWhileItHoldsABlob() throws SQLException {
        office.executeSql("CREATE TABLE item (id INTEGER PRIMARY KEY, amount NUMERIC UNIQUE)");
        office.deliverChanges("+" + ROWS[0], "+" + ROWS[5]);
        assertThat(office.getDatabase().getReport().warnings()).isEmpty();
        office.deliverChanges("~item|1|0.33333333333333333333", "+" + ROWS[4]);
        assertBlobWarning();
        office.restartOffice();
        assertBlobWarning();
        office.deliverChanges("-item|1");
        assertBlobWarning();
        office.deliverChanges("~item|5|1");
        assertThat(office.getDatabase().getReport().warnings()).isEmpty();
    }

    private void assertBlobWarning() {
        assertThat(office.getDatabase().getReport().warnings())
                .singleElement()
                .asString()
                .contains("NUMERIC_BLOB", "item.amount");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"SELECT amount AS value FROM item", "SELECT \"amount_old\" AS value FROM (SELECT * FROM item)"})
    void viewReturnsNullForAColumnThatIsRenamedAndDropped(String query) throws SQLException {
        office.reconcileRows("item|1|5");
        office.executeSql("CREATE VIEW report AS " + query);
        setTable("item: id bigint; amount_old decimal");
        office.reconcileRows("item|1|5");
        if (query.contains("amount_old")) {
            office.executeSql("DROP VIEW report", "CREATE VIEW report AS " + query);
        }
        setTable("item: id bigint");
        office.reconcileRows("item|1", "item|2");
        assertThat(office.queryRows("SELECT typeof(value) FROM report")).containsExactly("null", "null");
    }

    @Test
    void unusedColumnIsDroppedDespiteADoubleQuotedString() throws SQLException {
        office.reconcileRows("item|1|5");
        office.executeSql("CREATE VIEW report AS SELECT *, \"constant\" FROM item");
        setTable("item: id bigint");
        office.reconcileRows("item|1");
        assertThat(office.queryRows("SELECT * FROM report")).containsExactly("1|constant");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "code text; name text; size text",
                "code bigint; name text; size bigint",
                "code text; name text key; size bigint",
                "code text; name text; size bigint key"
            })
    void rebuildKeepsRowids(String columns) throws SQLException {
        office.executeSql("CREATE TABLE item (code TEXT PRIMARY KEY, name TEXT, size INTEGER, RowId TEXT)");
        setTable("item: code text; name text; size bigint");
        office.reconcileRows("item|30|anvil|9", "item|20|bolt|8", "item|10|clamp|7");
        office.deliverChanges("-item|30");
        office.executeSql(
                "CREATE VIRTUAL TABLE search USING fts5 (name)",
                "INSERT INTO search (rowid, name) SELECT _rowid_, name FROM item");
        setTable("item: " + columns);
        office.reconcileRows("item|20|bolt|8", "item|10|clamp|7");
        assertThat(office.queryRows(
                        "SELECT i.name FROM search s JOIN item i ON i._rowid_ = s.rowid WHERE search MATCH 'bolt'"))
                .containsExactly("bolt");
    }

    private void setTable(String definition) {
        office.setSchema(TestSchemas.parseSchema(definition));
    }
}
