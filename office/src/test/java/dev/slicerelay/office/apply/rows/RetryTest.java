package dev.slicerelay.office.apply.rows;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.office.apply.jdbc.OfficeTestBase;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Retries of the rows that a local unique index parks. */
class RetryTest extends OfficeTestBase {
    private static final int PARKED_COUNT = 4000;

    @BeforeEach
    void createUniqueIndex() throws SQLException {
        office.deliverChanges("+product|-1|x|Taken|null");
        office.executeSql("CREATE UNIQUE INDEX product_name ON product (name)");
    }

    @Test
    void appliesTheCurrentVersionOfAHeldRowAfterAFailedRetry() throws SQLException {
        deliverRows(PARKED_COUNT, id -> "+product|" + id + "|c" + id + "|Taken|null");
        office.addRefusal("product", "INSERT", "new.id = -2");
        office.deliverChanges("+product|-2|y|Refused|null");
        deliverRows(30_000, id -> "+price|" + id + "|-2|1.25");
        office.deliverChanges("~product|7|c7|Free|null");
        office.retryExceptions();
        for (int round = 0; round < 5; round++) {
            office.deliverChanges("~price|" + round * 7000 + "|-2|2.25");
            office.retryExceptions();
            office.deliverChanges("~product|7|c7|Free" + round + "|null");
        }
        office.executeSql("DROP INDEX product_name");
        office.dropRefusal("product", "INSERT");
        office.retryExceptions();

        assertThat(office.listExceptions()).isEmpty();
        assertThat(office.queryRows("SELECT id FROM price WHERE amount = 2.25 ORDER BY id"))
                .containsExactly("0", "7000", "14000", "21000", "28000");
    }

    @Test
    void countsTheExceptionsThatADeliveryOrARetryEnds() throws SQLException {
        office.deliverChanges(
                "+product|1|a|Taken|null", "+product|2|b|Taken|null", "+price|1|1|1.25", "+price|2|1|1.25");
        office.retryExceptions();
        assertThat(office.getDatabase().pollResolvedCounts()).isEmpty();

        office.deliverChanges("~product|1|a|Free|null");
        assertThat(office.getDatabase().pollResolvedCounts()).isEqualTo(Map.of("product", 1L, "price", 2L));

        office.executeSql("DROP INDEX product_name");
        office.retryExceptions();
        assertThat(office.getDatabase().pollResolvedCounts()).isEqualTo(Map.of("product", 1L));
    }

    @Test
    void retriesConflictsInStepsThatCommitNothing() throws SQLException {
        deliverRows(PARKED_COUNT, id -> "+product|" + id + "|c" + id + "|n" + id + "|null");
        deliverRows(PARKED_COUNT, id -> "~product|" + id + "|c" + id + "|Taken|null");
        assertRetryCommitsNothing();
        office.executeSql("DROP INDEX product_name");

        assertThat(office.getDatabase().retryExceptions()).isTrue();
        assertThat(office.getDatabase().getReport().parkedCount()).isBetween(PARKED_COUNT / 2L, PARKED_COUNT - 1L);
        office.retryExceptions();
        assertThat(office.listExceptions()).isEmpty();
    }

    @Test
    void keepsTheStateOfARowThatIsRefusedAndHasAParkedParent() throws SQLException {
        office.addRefusal("price", "INSERT", "true");
        office.deliverChanges("+product|1|a|Taken|null", "+price|1|1|1.25", "+price|2|2|1.25");
        office.deliverChanges("+product|2|b|Taken|null");
        office.retryExceptions();

        assertRetryCommitsNothing();
    }

    @Test
    void appliesARotationThatSpansSeveralSteps() throws SQLException {
        deliverRows(PARKED_COUNT, id -> "+product|" + id + "|c" + id + "|n" + id + "|null");
        office.addRefusal("product", "UPDATE", "new.id = 2000");
        deliverRows(PARKED_COUNT, id -> "~product|" + id + "|c" + id + "|n" + (id + 1) % PARKED_COUNT + "|null");
        assertThat(office.getDatabase().getReport().parkedCount()).isEqualTo(PARKED_COUNT);
        assertRetryCommitsNothing();

        office.dropRefusal("product", "UPDATE");
        office.restartOffice();
        office.retryExceptions();

        assertThat(office.listExceptions()).isEmpty();
    }

    @Test
    void appliesAChainThatSpansSeveralStepsInOnePass() {
        deliverRows(PARKED_COUNT + 1, id -> "+product|" + id + "|c" + id + "|n" + id + "|null");
        deliverRows(PARKED_COUNT, id -> "~product|" + id + "|c" + id + "|n" + (id + 1) + "|null");
        assertThat(office.getDatabase().getReport().parkedCount()).isEqualTo(PARKED_COUNT);

        office.deliverChanges("-product|" + PARKED_COUNT);
        office.retryExceptions();

        assertThat(office.listExceptions()).isEmpty();
    }

    private void assertRetryCommitsNothing() throws SQLException {
        List<String> expected = office.queryRows("SELECT commit_count FROM _slicerelay_state");
        office.retryExceptions();
        assertThat(office.queryRows("SELECT commit_count FROM _slicerelay_state"))
                .isEqualTo(expected);
    }

    private void deliverRows(int rowCount, IntFunction<String> changeOf) {
        office.deliverChanges(IntStream.range(0, rowCount).mapToObj(changeOf).toList());
    }
}
