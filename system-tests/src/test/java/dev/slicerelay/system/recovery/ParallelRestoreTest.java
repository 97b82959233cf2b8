package dev.slicerelay.system.recovery;

import static dev.slicerelay.system.OptionalPrograms.runClientProgram;
import static dev.slicerelay.system.RestoreFixture.RULES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.OptionalPrograms;
import dev.slicerelay.system.RestoreFixture;
import dev.slicerelay.testkit.CommandResult;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.Polling;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code pg_restore --jobs} loads tables in any order. Two runs with lists reproduce one order, beside a running relay. */
@Tag("optional")
class ParallelRestoreTest {
    @RegisterExtension
    final RestoreFixture fixture = new RestoreFixture();

    private final ClusterFixture base = fixture.getBase();
    private final LocalCluster cluster = base.getCluster();
    private final Database source = base.getSource();
    private final String dumpFile =
            cluster.getDirectory().resolve("source.dump").toString();

    @ParameterizedTest
    @ValueSource(
            strings = {
                "control_entry|office_pause|journal_0|journal_lease",
                "epoch|horizon|catalog_state|customer",
                "installation|control_head"
            })
    void relayWritesNothingBeforeTablesAreLoaded(String lateTables) {
        base.allowWarning(
                "Cannot (read the credentials|publish)|restore|does not exist|not installed|Journal maintenance failed");
        // A foreign key that is still missing would block capture by itself.
        source.execute("ALTER TABLE customer DROP CONSTRAINT customer_branch_id_fkey");
        OfficeProcess office = fixture.startCluster(DatabaseKind.SQLITE, RULES);
        runCommand("token", "create", "--office", "2");
        runCommand("token", "revoke", "--office", "2");
        runCommand("token", "create", "--office", "2");
        runCommand("pause", "--office", "2");
        runClientProgram(source, "pg_dump", "--format=custom", "--file=" + dumpFile)
                .requireSuccess();
        runCommand("token", "revoke", "--office", "2");
        // An admission makes the relay read the credentials.
        office.restart();
        base.awaitExactSlices();
        Predicate<String> isLate = Pattern.compile(
                        "(TABLE DATA|CONSTRAINT|TRIGGER|ROW SECURITY) \\S+ (" + lateTables + ") ")
                .asPredicate();

        source.execute("CREATE DATABASE backup");
        fixture.restoreSource(RestoreFixture.BackupKind.LOGICAL);
        restoreEntries(isLate.negate());
        Awaitility.await()
                .during(Duration.ofSeconds(5))
                .atMost(ClusterFixture.TIMEOUT)
                .failFast(() -> assertThat(source.queryRows(
                                "TABLE slicerelay." + lateTables.split("\\|", -1)[0]))
                        .isEmpty())
                .until(office::isAlive);
        restoreEntries(isLate);

        assertThat(office.getDatabase().queryLong("SELECT count(*) FROM customer"))
                .isEqualTo(3);
        Polling.waitUntil(
                "the lost revocation has returned",
                ClusterFixture.TIMEOUT,
                () -> source.queryLong(
                                "SELECT count(*) FROM slicerelay.control_entry WHERE kind = 'token' AND office_id = '2'")
                        == 0);
        fixture.acceptHistory();
        base.awaitExactSlices();
    }

    private void restoreEntries(Predicate<String> condition) {
        String entries = CommandResult.run(List.of(OptionalPrograms.findProgram("pg_restore"), "--list", dumpFile))
                .stdout()
                .lines()
                .filter(condition)
                .collect(Collectors.joining("\n"));
        Path listFile = FileTrees.writeText(cluster.getDirectory().resolve("entries.list"), entries);
        runClientProgram(source, "pg_restore", "--use-list=" + listFile, dumpFile)
                .requireSuccess();
    }

    private void runCommand(String... arguments) {
        cluster.runHelperCommand(arguments).requireSuccess();
    }
}
