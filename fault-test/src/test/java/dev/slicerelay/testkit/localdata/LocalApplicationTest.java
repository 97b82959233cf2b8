package dev.slicerelay.testkit.localdata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.testkit.Database;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plants one defect for each check in a file that has the slice of version 0. */
class LocalApplicationTest {
    private static final List<String> OFFICE_IDS = List.of("1");

    private Database database;
    private LocalApplication application;

    @BeforeEach
    void loadOffice(@TempDir Path directory) {
        database = Database.ofSqliteFile(directory.resolve("office.db"));
        StringBuilder sql = new StringBuilder("""
                BEGIN;
                CREATE TABLE fault_test_stock_clock AS SELECT 0 AS version, 1 AS has_refusals;
                CREATE TABLE _slicerelay_exception (label, state);
                CREATE TABLE _slicerelay_local_value (row_key, value);
                CREATE TABLE _slicerelay_overwritten_value (table_name, row_key);
                """);
        for (StockTable table : StockTable.values()) {
            sql.append("CREATE TABLE " + table.getSqlName() + " (id bigint PRIMARY KEY, " + table.parentColumn
                    + " bigint, amount bigint, label text);");
        }
        new StockModel(OFFICE_IDS)
                .computeRows(new StockModel.Clock(0, true))
                .forEach((key, row) -> sql.append("INSERT INTO " + key.table().getSqlName() + " VALUES "
                        + StockSource.formatValues(key, row) + ";"));
        database.execute(sql + "COMMIT");
        application = new LocalApplication("1", OFFICE_IDS, database, new SplittableRandom(1));
        application.createObjects(true);
        for (int index = 0; index < 20; index++) {
            assertThat(application.commitRandomChange()).isTrue();
        }
        assertThat(application.checkSnapshot().orElseThrow().violations()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '@', quoteCharacter = '`', textBlock = """
            DELETE FROM ~part WHERE rowid = 5                                    @ has the state null and is null
            UPDATE ~item SET amount = 99 WHERE id = 5                            @ has the state null and is Row
            DELETE FROM ~shelf WHERE id = 5                                      @ is referenced and absent
            INSERT INTO _slicerelay_exception VALUES ('~item(5)', 'PARKED')      @ has the state parked
            DELETE FROM ~item WHERE id = 5; INSERT INTO _slicerelay_exception VALUES ('~item(5)', 'PARKED') @ has the state parked
            DELETE FROM ~item WHERE id = 5; INSERT INTO _slicerelay_exception VALUES ('~item(5)', 'HELD')   @ has the state held
            INSERT INTO ~shelf VALUES (99, 2, 0, ''); INSERT INTO _slicerelay_exception VALUES ('~shelf(99)', 'RETAINED') @ has the state retained
            UPDATE ~item SET label = '-1 5' WHERE id = 5                         @ has returned from
            DELETE FROM ~note                                                    @ a note is lost
            INSERT INTO ~note VALUES (5)                                         @ a deleted note has returned
            UPDATE ~item SET location = NULL                                     @ an item has another location
            DELETE FROM ~item WHERE location IS NOT NULL                         @ the location of a removed item is not saved
            UPDATE ~mirror SET amount = -1                                       @ a trigger has missed a change
            INSERT INTO ~mirror VALUES (-1, 0)                                   @ a trigger has missed a change
            INSERT INTO _slicerelay_overwritten_value VALUES ('item', '5')       @ an audit has overwritten
            UPDATE ~counter SET commit_count = 19                                @ only 19 of 20 local commits
            """)
    void reportsDefect(String defect, String expectedViolation) {
        database.execute(defect.replace("~", StockSource.TABLE_PREFIX));

        assertThat(application.checkSnapshot().orElseThrow().violations())
                .anyMatch(violation -> violation.contains(expectedViolation));
    }
}
