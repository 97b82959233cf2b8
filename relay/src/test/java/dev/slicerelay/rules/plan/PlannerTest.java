package dev.slicerelay.rules.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.compile.RulesCompiler;
import dev.slicerelay.rules.compile.RulesFixture;
import dev.slicerelay.rules.plan.RulesPlan.OfficePlan;
import dev.slicerelay.rules.plan.RulesPlan.RowCounts;
import dev.slicerelay.rules.plan.RulesPlan.TablePlan;
import dev.slicerelay.rules.query.SliceQuery;
import dev.slicerelay.rules.syntax.RulesFile;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class PlannerTest {
    private static final RulesFile FILE_WITHOUT_REFERENCES =
            RulesFixture.parseRules("- {table: employee, all_offices: true}");

    @AutoClose
    private final RulesFixture fixture = new RulesFixture();

    private final Definition installed;

    PlannerTest() throws SQLException {
        fixture.resetSchema("""
                CREATE TABLE employee (id int PRIMARY KEY, branch_id int, manager_id int REFERENCES employee, salary int);
                CREATE TABLE note (id int PRIMARY KEY, employee_id int REFERENCES employee) PARTITION BY LIST (id);
                CREATE TABLE note_1 PARTITION OF note FOR VALUES IN (1);
                CREATE TABLE note_2 PARTITION OF note DEFAULT;
                INSERT INTO branch SELECT generate_series(1, 11);
                INSERT INTO employee VALUES (1, NULL, 2), (2, NULL, 1), (3, 1, 2), (4, NULL, 3), (5, NULL, 4), (6, 2, 2);
                INSERT INTO note VALUES (1, 2), (2, 5), (3, 6)
                """);
        installed = fixture.compileRules("""
                - {table: note, child_of: employee}
                - {table: employee, child_of: employee}
                - {table: employee, office_column: branch_id}
                """).definition();
    }

    @Test
    void countsRecursiveSlicesOfSampleOffices() throws SQLException {
        RulesPlan plan = Planner.createPlan(fixture.getSource(), FILE_WITHOUT_REFERENCES, installed, null, List.of());
        assertThat(plan.offices()).extracting(OfficePlan::officeId).containsExactly("1", "6", "11");
        // Employees 1 and 2 are only referenced, so they select neither employee 6 nor note 1.
        assertThat(plan.offices().getFirst().tables())
                .containsExactly(new RowCounts("employee", 5, 5, 0), new RowCounts("note", 1, 1, 0));
    }

    @Test
    void countsDifferenceFromInstalledRules() throws SQLException {
        Definition proposed = fixture.compileRules("""
                - {table: employee, all_offices: true, where: id = 6}
                - {table: employee, parent_of: employee}
                tables: {employee: {exclude_columns: [salary]}}
                """).definition();
        RulesPlan plan =
                Planner.createPlan(fixture.getSource(), FILE_WITHOUT_REFERENCES, proposed, installed, List.of("1"));
        assertThat(plan.removedTables()).containsExactly("note");
        assertThat(plan.tables())
                .containsExactly(new TablePlan(
                        "employee",
                        List.of(
                                "line 3: all_offices where \"id\" = 6",
                                "line 4: parent_of employee via [manager_id]",
                                "referenced by employee via [manager_id]"),
                        List.of("salary")));
        assertThat(plan.offices().getFirst().tables())
                .containsExactly(new RowCounts("employee", 3, 1, 3), new RowCounts("note", 0, 0, 1));
    }

    @Test
    void releasesTableLockAfterCheckingPredicate() throws SQLException {
        try (Connection connection = fixture.getSource().openConnection()) {
            connection.setAutoCommit(false);
            RulesCompiler.rebind(
                    connection, RulesFixture.parseRules("- {table: employee, all_offices: true, where: id = 6}"), null);

            assertThatCode(() -> fixture.executeScript("DO 'BEGIN LOCK employee NOWAIT; END'"))
                    .doesNotThrowAnyException();
        }
    }

    @Test
    void doesNotRescanNewRowsOfUnderestimatedTable() throws SQLException {
        fixture.executeScript("""
                CREATE TABLE visit (id int PRIMARY KEY, branch_id int, kind int, state int) WITH (autovacuum_enabled = off);
                INSERT INTO visit SELECT generate_series(1, 5000), 1, 0, 0
                """);
        Definition definition = fixture.compileRules(
                        "- {table: visit, office_column: branch_id, where: kind = 0 AND state = 0}")
                .definition();
        try (Connection connection = fixture.getSource().openConnection()) {
            connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
            connection.setAutoCommit(false);
            try (SliceQuery slice = SliceQuery.evaluate(connection, definition, "1", 0)) {
                assertThat(slice.getRowCount(definition.rules().getFirst().table()))
                        .isEqualTo(5000);
                String query = "SELECT sum(pg_stat_get_xact_blocks_fetched(relid)) FROM pg_stat_xact_user_tables";
                assertThat(Sql.queryRows(connection, query, row -> row.getLong(1))
                                .getFirst())
                        .isLessThan(30_000);
            }
        }
    }

    @Test
    void refusesUnknownOffice() {
        assertThatThrownBy(() -> Planner.createPlan(
                        fixture.getSource(), FILE_WITHOUT_REFERENCES, installed, null, List.of("12")))
                .hasMessage("office 12 does not exist in table branch");
    }
}
