package dev.slicerelay.testkit.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.PostgresServer;
import dev.slicerelay.testkit.Queries;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The test simulates the office by writing to a SQLite file. */
class HistoryCheckerTest {
    private static final String RULES = "{offices: branch, rules: [{table: item, all_offices: true}]}";

    private final Database source = PostgresServer.getShared().createDatabase();
    private final CommitRecorder recorder = new CommitRecorder(List.of("1"));
    private final Connection writer = source.connect();
    private final Database office;
    private final Path observationLog;

    HistoryCheckerTest(@TempDir Path directory) throws SQLException {
        observationLog = directory.resolve("observations");
        office = Database.ofSqliteFile(directory.resolve("office.db"));
        office.execute("CREATE TABLE item (id, version)");
        writer.setAutoCommit(false);
        CommitRecorder.createTables(writer);
        CommitRecorder.addRules(writer, RULES);
        commitSql("""
                CREATE TABLE branch (id int PRIMARY KEY); INSERT INTO branch VALUES (1);
                CREATE TABLE item (id int PRIMARY KEY, version int); INSERT INTO item VALUES (1, 1), (2, 1)""");
        commitSql("UPDATE item SET version = 2");
        commitSql("UPDATE item SET version = 3");
    }

    @AfterEach
    void closeWriter() throws SQLException {
        writer.close();
    }

    @Test
    void acceptsCommittedStatesInOrderWithGaps() {
        assertThat(checkStates("(1, 1), (2, 1)", "(1, 3), (2, 3)")).isEmpty();
    }

    @Test
    void rejectsPartialTransaction() {
        assertThat(checkStates("(1, 3), (2, 2)"))
                .singleElement()
                .asString()
                .contains("never had", "missing item id=2 version=3", "unexpected item id=2 version=2");
    }

    @Test
    void rejectsOlderState() {
        assertThat(checkStates("(1, 2), (2, 2)", "(1, 1), (2, 1)"))
                .singleElement()
                .asString()
                .contains("went backwards");
    }

    @Test
    void rejectsCorruptDatabase() throws IOException {
        Files.writeString(Path.of(office.getTarget()), "x".repeat(4096));
        startObserver().close();

        assertThat(checkStates()).singleElement().asString().contains("corrupt");
    }

    @Test
    void acceptsOlderStateAfterRestore() {
        checkStates("(1, 2), (2, 2)");
        try (OfficeObserver observer = startObserver()) {
            observer.restoreDatabase(() -> office.execute("UPDATE item SET version = 1"));
        }

        assertThat(checkStates()).isEmpty();
    }

    @Test
    void acceptsOldRulesOnlyUntilTheOfficeSwitches() throws SQLException {
        CommitRecorder.addRules(writer, RULES.replace("true", "true, where: id = 1"));
        commitSql("UPDATE item SET version = 4");
        commitSql("UPDATE item SET version = 5");

        assertThat(checkStates("(1, 4), (2, 4)", "(1, 4)")).isEmpty();
        assertThat(checkStates("(1, 5), (2, 5)")).singleElement().asString().contains("went backwards");
    }

    @Test
    void rejectsExcludedColumnAlthoughProductReportsPendingChange() throws SQLException {
        storePendingRules(RULES.replace("]}", "], tables: {item: {exclude_columns: [version]}}}"));
        commitSql("UPDATE item SET version = 4");

        assertThat(checkStates("(1, 4), (2, 4)")).singleElement().asString().contains("never had");
    }

    @Test
    void rejectsOldRulesAfterWaitAlthoughProductReportsPendingChange() throws SQLException {
        storePendingRules(RULES.replace("true", "true, where: id = 1"));
        commitSql("UPDATE item SET version = 4");
        CommitRecorder.requireActivation(source, () -> true);
        commitSql("UPDATE item SET version = 5");

        assertThat(checkStates("(1, 4), (2, 4)")).isEmpty();
        assertThat(checkStates("(1, 5), (2, 5)")).singleElement().asString().contains("never had");
    }

    private void storePendingRules(String rulesText) throws SQLException {
        commitSql("""
                CREATE SCHEMA slicerelay; CREATE VIEW slicerelay.pending_definition AS SELECT 1;
                CREATE VIEW slicerelay.extensible_horizon AS SELECT 1""");
        CommitRecorder.addRules(writer, rulesText);
        CommitRecorder.removeOldRules(writer);
    }

    @Test
    void rulesFollowRenamedTableAndColumn() throws SQLException {
        CommitRecorder.addRules(writer, RULES.replace("true", "true, where: id = 2"));
        CommitRecorder.removeOldRules(writer);
        commitSql("ALTER TABLE item RENAME id TO code; ALTER TABLE item RENAME TO article");
        office.execute("CREATE TABLE article AS SELECT 2 AS code, 3 AS version");
        startObserver().close();

        assertThat(HistoryChecker.checkOffice(source, "1", observationLog))
                .isEqualTo(new HistoryChecker.CheckResult(1, 0, List.of()));
    }

    @Test
    void acceptsChangeOfBranchOnlyForwardAndAfterAcceptance() throws SQLException {
        Database promoted = PostgresServer.getShared().createDatabase();
        try (Connection connection = promoted.connect()) {
            connection.setAutoCommit(false);
            CommitRecorder.createTables(connection);
            CommitRecorder.addRules(connection, RULES);
            Queries.execute(connection, """
                    CREATE TABLE branch (id int PRIMARY KEY); INSERT INTO branch VALUES (1);
                    CREATE TABLE item (id int PRIMARY KEY, version int); INSERT INTO item VALUES (1, 9)""");
            new CommitRecorder(List.of("1")).commitTransaction(connection, "promoted");
        }
        checkStates("(1, 2), (2, 2)", "(1, 9)");
        assertThat(checkBranches(promoted, Instant.MIN)).isEmpty();
        assertThat(checkBranches(promoted, Instant.MAX))
                .singleElement()
                .asString()
                .contains("not accepted");

        checkStates("(1, 3), (2, 3)");
        assertThat(checkBranches(promoted, Instant.MIN))
                .singleElement()
                .asString()
                .contains("not accepted");
    }

    private List<String> checkBranches(Database promoted, Instant acceptedAt) {
        List<SourceBranch> branches =
                List.of(new SourceBranch(source, acceptedAt), new SourceBranch(promoted, Instant.MAX));
        return HistoryChecker.checkOffice(branches, "1", observationLog).violations();
    }

    private void commitSql(String sql) throws SQLException {
        Queries.execute(writer, sql);
        recorder.commitTransaction(writer, "test");
    }

    private OfficeObserver startObserver() {
        return new OfficeObserver(office, observationLog, Duration.ofMillis(1));
    }

    private List<String> checkStates(String... states) {
        for (String values : states) {
            office.execute("DELETE FROM item; INSERT INTO item VALUES " + values);
            startObserver().close();
        }
        return HistoryChecker.checkOffice(source, "1", observationLog).violations();
    }
}
