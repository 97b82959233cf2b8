package dev.slicerelay.system.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.OptionalPrograms;
import dev.slicerelay.system.OwnedSource;
import dev.slicerelay.testkit.CommandResult;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.PostgresServer;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The manual's recipes for {@code pg_dump}. */
@Tag("optional")
class SourceDumpTest {
    private final OwnedSource source = OwnedSource.create(PostgresServer.getShared());
    private final Database owner = source.getOwnerAccess();
    private final Database copy = createCopyDatabase();

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture(copy);

    @TempDir
    Path directory;

    @Test
    void rotationChangesNoSchemaDump() {
        source.runInit().requireSuccess();
        List<String> expectedLines = dumpSchema();

        owner.execute("UPDATE customer SET name = 'changed'; SELECT slicerelay.rotate_journal('0')");
        owner.execute("DELETE FROM customer WHERE id = 1");

        assertThat(owner.queryRows("SELECT old_row FROM slicerelay.journal_1 WHERE xid IS NOT NULL"))
                .containsExactly("(1,1,changed)");
        assertThat(dumpSchema()).isEqualTo(expectedLines);
    }

    @Test
    void initCompletesSchemaOnlyCopy() {
        source.runInit().requireSuccess();
        dumpDatabase(owner, "--schema-only").requireSuccess();
        runProgram("pg_restore", copy, getDumpFile()).requireSuccess();
        copy.execute("INSERT INTO branch VALUES (1); INSERT INTO customer VALUES (5, 1, 'Eve')");

        assertCopyDeliversAfterInit();
    }

    @Test
    void initNamesEachRoleWhoseDumpFailsWithItsFix() {
        Database granted = source.createRole("granted", "");
        Database bypassing = source.createRole("bypassing", "BYPASSRLS");
        Database readAll = source.createRole("read_all", "IN ROLE pg_read_all_data");
        Database unaffected = source.createRole("unaffected", "BYPASSRLS IN ROLE pg_read_all_data");
        source.createRole("unprivileged", "");
        owner.execute("GRANT SELECT ON ALL TABLES IN SCHEMA public TO " + source.getRoleName("granted") + ", "
                + source.getRoleName("bypassing"));
        dumpDatabase(granted).requireSuccess();

        String notices = source.runInit().stderr();

        assertThat(notices)
                .contains("granted_", "bypassing_", "read_all_")
                .doesNotContain("unaffected_", "unprivileged_");
        assertThat(List.of(granted, bypassing, readAll))
                .allMatch(role -> dumpDatabase(role).exitStatus() != 0);
        notices.lines()
                .filter(line -> line.contains("GRANT"))
                .forEach(line -> owner.execute(line.substring(line.indexOf("GRANT"))));
        dumpDatabase(unaffected).requireSuccess();
        dumpDatabase(bypassing).requireSuccess();
        dumpDatabase(readAll, "--enable-row-security").requireSuccess();
        source.runInit().requireSuccess();
        dumpDatabase(granted, "--enable-row-security").requireSuccess();
        runProgram("pg_restore", copy, getDumpFile()).requireSuccess();
        assertThat(copy.queryRows("TABLE slicerelay.control_entry")).isEmpty();
        OwnedSource.runCommand(copy, "accept-history").requireSuccess();
        assertCopyDeliversAfterInit();
    }

    @Test
    void dumpWithoutOwnSchemaRestoresWithoutCaptureTriggers() {
        Database backup = source.createRole("backup", "");
        owner.execute("GRANT SELECT ON ALL TABLES IN SCHEMA public TO " + source.getRoleName("backup"));
        source.runInit().requireSuccess();

        dumpDatabase(backup, "--exclude-schema=slicerelay").requireSuccess();
        String entries = runProgram("pg_restore", copy, "--list", getDumpFile())
                .requireSuccess()
                .lines()
                .filter(line -> !line.contains(" slicerelay_capture_"))
                .collect(Collectors.joining("\n"));
        runProgram(
                        "pg_restore",
                        copy,
                        "--use-list=" + FileTrees.writeText(directory.resolve("entries"), entries),
                        getDumpFile())
                .requireSuccess();

        assertCopyDeliversAfterInit();
    }

    private void assertCopyDeliversAfterInit() {
        fixture.installRules(OwnedSource.RULES);
        fixture.getCluster().startRelay();
        Database office =
                fixture.getCluster().startOffice("1", DatabaseKind.SQLITE).getDatabase();
        fixture.awaitExactSlices();
        copy.execute("UPDATE customer SET name = 'changed'");
        fixture.awaitExactSlices();
        assertThat(office.queryRows("SELECT name FROM customer")).containsExactly("changed");
    }

    private Database createCopyDatabase() {
        String name = "copy_" + source.name();
        source.getSuperuserAccess().execute("CREATE DATABASE " + name + " OWNER " + source.name());
        return source.server().getDatabase(name, source.name());
    }

    /** Omits psql's meta-commands, which have a random key. */
    private List<String> dumpSchema() {
        return runProgram("pg_dump", owner, "--schema-only")
                .requireSuccess()
                .lines()
                .filter(line -> !line.startsWith("\\"))
                .toList();
    }

    private CommandResult dumpDatabase(Database access, String... options) {
        return runProgram(
                "pg_dump",
                access,
                Stream.concat(Stream.of("--format=custom", "--file=" + getDumpFile()), Stream.of(options))
                        .toArray(String[]::new));
    }

    private String getDumpFile() {
        return directory.resolve("source.dump").toString();
    }

    private static CommandResult runProgram(String name, Database access, String... arguments) {
        return CommandResult.run(Stream.concat(
                        Stream.of(
                                OptionalPrograms.findProgram(name),
                                "--dbname=" + access.jdbcUrl().substring("jdbc:".length())),
                        Stream.of(arguments))
                .toList());
    }
}
