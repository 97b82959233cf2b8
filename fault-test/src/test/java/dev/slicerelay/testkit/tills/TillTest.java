package dev.slicerelay.testkit.tills;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.testkit.Database;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plants one defect at a time in a valid office database, in which write 1 is applied and write 2 is pending. */
class TillTest {
    private static final String VALID_OFFICE = """
            CREATE TABLE slicerelay_outbox (sequence, write_id, state, reason, result);
            INSERT INTO slicerelay_outbox VALUES (1, 'write-1', 'applied', NULL, '[]'), (2, 'write-2', 'pending', NULL, NULL);
            CREATE TABLE fault_test_till_product AS SELECT 1 AS id;
            CREATE TABLE fault_test_till_customer AS SELECT 1 AS id, 'north' AS office_id;
            CREATE TABLE fault_test_till_order AS SELECT 1 AS id, 1 AS customer_id, 1 AS serial, 1 AS line_count;
            CREATE TABLE fault_test_till_line AS SELECT 1 AS id, 1 AS order_id, 1 AS serial;
            CREATE TABLE fault_test_till_marker AS SELECT 'north' AS office_id, 0 AS serial UNION SELECT 'north', 1;
            CREATE TABLE fault_test_till_counter AS SELECT 1 AS number, 1 AS serial_sum UNION SELECT 2, 0;
            CREATE TABLE fault_test_till_counter_merged AS SELECT 1 AS number, 3 AS serial_sum UNION SELECT 2, 0
            """;

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            UPDATE slicerelay_outbox SET state = 'applied'                   | as applied without its rows
            UPDATE slicerelay_outbox SET state = 'pending'                   | as pending with its rows
            UPDATE slicerelay_outbox SET state = 'pending'                   | as pending again
            DELETE FROM slicerelay_outbox WHERE sequence = 1                 | has lost write-1
            UPDATE fault_test_till_counter_merged SET serial_sum = 5         | adds [4] to counter 1, but its pending writes add 2
            UPDATE fault_test_till_counter SET serial_sum = 2                | differs from the sum of its markers
            INSERT INTO fault_test_till_marker VALUES ('north', 1)           | a duplicate marker
            UPDATE fault_test_till_marker SET office_id = 'south'            | a marker of another office
            UPDATE fault_test_till_customer SET office_id = 'south'          | a customer of another office
            INSERT INTO fault_test_till_product VALUES (0)                   | a product outside the slice
            DELETE FROM fault_test_till_customer                             | an order without its customer
            DELETE FROM fault_test_till_order                                | a line without its order
            DELETE FROM fault_test_till_line                                 | a part of an order
            """)
    void findsADefectInASnapshot(String defectSql, String expectedText, @TempDir Path directory) {
        List<String> violations = new ArrayList<>();
        WriteRecord record = new WriteRecord(directory.resolve("writes.log"), violations::add);
        for (long serial = 1; serial <= 2; serial++) {
            record.addWrite(
                    "till",
                    new TillWrite(
                            serial, "north", "sale", "[]", List.of(), Set.of(), TillWrite.MARKED_COUNTER, false, 0),
                    serial - 1);
        }
        Database office = Database.ofSqliteFile(directory.resolve("office.db"));
        office.execute(VALID_OFFICE);

        try (Till till = new Till("till", "north", List.of("north"), office, record, new SplittableRandom(1))) {
            assertThat(till.tryCheckSnapshot()).isTrue();
            assertThat(violations).isEmpty();
            office.execute(defectSql);
            assertThat(till.tryCheckSnapshot()).isTrue();
        }

        assertThat(violations).anyMatch(violation -> violation.contains(expectedText));
    }
}
