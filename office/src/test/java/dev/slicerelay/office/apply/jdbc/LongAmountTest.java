package dev.slicerelay.office.apply.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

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
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Amounts that no SQLite number holds exactly, through SQL and through the page merge. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class LongAmountTest {
    private static final String THIRD = "0.33333333333333333333";
    private static final String TABLE = "item: id bigint; amount decimal";
    private static final String EXACT_QUERY =
            "SELECT coalesce(_slicerelay_digits_amount, amount) FROM item ORDER BY id";

    @Parameter
    private boolean merges;

    private TestOffice office;

    @BeforeEach
    void openOffice(@TempDir Path directory) throws SQLException {
        office = new TestOffice(
                TestOffice.Engine.SQLITE, directory.resolve("office.db").toString(), merges ? 0 : Long.MAX_VALUE);
        office.setLargeDeliveries(merges);
        setTable(TABLE);
    }

    @AfterEach
    void closeOffice() throws SQLException {
        office.close();
    }

    private void setTable(String definition) {
        office.setSchema(TestSchemas.parseSchema(definition));
    }

    private List<String> listColumns() throws SQLException {
        return office.queryRows("SELECT name FROM pragma_table_info('item')");
    }

    @Test
    void firstLongAmountAddsTheDigitsColumn() throws SQLException {
        office.reconcileRows("item|1|5", "item|2|119", "item|3|238");
        assertThat(listColumns()).containsExactly("id", "amount");
        office.executeSql("CREATE INDEX by_amount ON item (amount)");

        office.reconcileRows("item|1|4.2016806722689076", "item|2|100.0000000000000000", "item|3|200.0000000000000000");

        assertThat(office.queryRows("SELECT id FROM item WHERE amount > 50 ORDER BY amount DESC"))
                .containsExactly("3", "2");
        assertThat(office.queryRows("SELECT max(amount), round(sum(amount), 6) FROM item"))
                .containsExactly("200|304.201681");
        assertThat(office.queryRows(EXACT_QUERY)).containsExactly("4.2016806722689076", "100", "200");
        assertThat(office.queryRows("PRAGMA integrity_check")).containsExactly("ok");
        assertThat(office.getDatabase().getReport().warnings()).isEmpty();

        office.reconcileRows("item|1|4", "item|2|null");
        assertThat(office.queryRows("SELECT * FROM item")).containsExactly("1|4|null", "2|null|null");
    }

    @Test
    void comparesExactlyWithShortConstants() throws SQLException {
        Random random = new Random(2);
        List<BigDecimal> constants = IntStream.range(0, 300)
                .mapToObj(_ -> BigDecimal.valueOf(random.nextInt(-1_000_000, 1_000_000), random.nextInt(8)))
                .toList();
        office.reconcileRows(IntStream.range(0, constants.size())
                .mapToObj(id -> "item|" + id + "|"
                        + constants
                                .get(id)
                                .add(BigDecimal.valueOf(id % 3 - 1, 30))
                                .toPlainString())
                .toArray(String[]::new));

        assertThat(office.findMergeWarning()).isEmpty();
        for (int id = 0; id < constants.size(); id++) {
            assertThat(office.queryRows("SELECT amount " + "<=>".charAt(id % 3) + " "
                            + constants.get(id).toPlainString() + " FROM item WHERE id = " + id))
                    .containsExactly("1");
        }
    }

    @Test
    void ordersAmountsOutsideTheRangeOfADouble() throws SQLException {
        String zeros = "0".repeat(400);
        office.reconcileRows(
                "item|1|-1" + zeros, "item|2|0", "item|3|0." + zeros + "1", "item|4|1" + zeros, "item|5|Infinity");

        assertThat(office.queryRows("SELECT min(id) FROM item GROUP BY amount ORDER BY amount"))
                .containsExactly("1", "2", "3", "4", "5");
    }

    @Test
    void keepsUniqueAmountsThatRoundToOneNumber() throws SQLException {
        setTable(TABLE + " unique");
        office.reconcileRows("item|1|5");
        office.reconcileRows("item|1|" + THIRD, "item|2|" + THIRD + "4");

        assertThat(office.listExceptions()).isEmpty();
        assertThat(office.queryRows(EXACT_QUERY)).containsExactly(THIRD, THIRD + "4");
        assertThat(office.queryRows("SELECT \"unique\" FROM pragma_index_list('item')"))
                .containsExactly("0");
    }

    @Test
    void auditFindsAnEditOfEitherColumn() throws SQLException {
        String[] rows = {"item|1|" + THIRD, "item|2|" + THIRD, "item|3|5", "item|4|" + THIRD};
        office.reconcileRows(rows);
        office.executeSql(
                "UPDATE item SET amount = 7 WHERE id = 1",
                "UPDATE item SET _slicerelay_digits_amount = NULL WHERE id = 2",
                "UPDATE item SET _slicerelay_digits_amount = '6' WHERE id = 3");

        assertThat(office.reconcileRows(rows)).isEqualTo(3);
        assertThat(office.queryRows(EXACT_QUERY)).containsExactly(THIRD, THIRD, "5", THIRD);
    }

    @Test
    void localTriggersChecksAndValuesSeeTheNumber() throws SQLException {
        office.reconcileRows("item|1|5");
        office.executeSql(
                "ALTER TABLE item ADD note CHECK (amount < 10)",
                "UPDATE item SET note = 'kept'",
                "CREATE TABLE log (type)",
                "CREATE TRIGGER logger AFTER INSERT ON item BEGIN INSERT INTO log VALUES (typeof(new.amount)); END");
        office.reconcileRows();
        office.reconcileRows("item|1|" + THIRD);
        office.reconcileRows();
        assertThat(office.queryRows("SELECT column_name FROM _slicerelay_local_value"))
                .containsExactly("note");
        office.reconcileRows("item|1|" + THIRD);

        assertThat(office.queryRows("SELECT note, _slicerelay_digits_amount FROM item"))
                .containsExactly("kept|" + THIRD);
        assertThat(office.queryRows("SELECT * FROM log")).containsExactly("real", "real");
    }

    @Test
    void digitsFollowMigrationsWithoutAnyRowBeingSent() throws SQLException {
        String row = "item|1|" + THIRD;
        office.reconcileRows(row);

        setTable("item: id bigint; price decimal");
        assertThat(office.reconcileRows(row)).isZero();
        assertThat(listColumns()).containsExactly("id", "price", "_slicerelay_digits_price");

        setTable("item: id bigint; price numeric");
        assertThat(office.reconcileRows(row)).isZero();
        assertThat(office.queryRows("SELECT * FROM item")).containsExactly("1|" + THIRD);

        setTable(TABLE);
        assertThat(office.reconcileRows(row)).isZero();
        assertThat(office.queryRows("SELECT typeof(amount), _slicerelay_digits_amount FROM item"))
                .containsExactly("real|" + THIRD);

        setTable("item: id bigint");
        office.reconcileRows("item|1");
        assertThat(listColumns()).containsExactly("id");
    }

    @Test
    void columnsSwapNamesWithTheirDigits() throws SQLException {
        setTable(TABLE + "; cost decimal");
        String row = "item|1|" + THIRD + "|1" + THIRD;
        office.reconcileRows(row);
        setTable("item: id bigint; cost decimal; amount decimal");

        assertThat(office.reconcileRows(row)).isZero();
        assertThat(office.queryRows(EXACT_QUERY)).containsExactly("1" + THIRD);
    }

    @Test
    void upgradeConvertsTheBlobsOfFormatVersion2() throws SQLException {
        setTable(TABLE + " unique");
        office.reconcileRows("item|1|1", "item|2|2", "item|3|3");
        office.executeSql(
                "UPDATE item SET amount = CAST('" + THIRD + "' || id AS BLOB) WHERE id > 1",
                "UPDATE _slicerelay_state SET format_version = 2");
        office.addRefusal("item", "UPDATE", "true");

        office.restartOffice();

        assertThat(office.queryRows("SELECT id FROM item WHERE amount < 1")).containsExactly("2", "3");
        assertThat(office.reconcileRows("item|1|1", "item|2|" + THIRD + "2", "item|3|" + THIRD + "3"))
                .isZero();
    }
}
