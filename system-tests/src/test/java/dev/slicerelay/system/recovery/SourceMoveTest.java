package dev.slicerelay.system.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.OptionalPrograms;
import dev.slicerelay.system.RestoreFixture;
import dev.slicerelay.testkit.CommandResult;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.FaultWarnings;
import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.Launcher;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.PostgresServer;
import dev.slicerelay.testkit.RelayProcess;
import dev.slicerelay.testkit.TcpProxy;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Runs the shell blocks of the manual's blue/green move. */
@Tag("optional")
class SourceMoveTest {
    private static final Pattern SHELL_BLOCK = Pattern.compile("```sh\n(.*?)```", Pattern.DOTALL);
    private static final String RULES = RestoreFixture.RULES + "  - {table: visit, office_column: branch_id}\n";

    @AutoClose
    private final PostgresServer blueServer = PostgresServer.start(Map.of("wal_level", "logical"));

    @AutoClose
    private final PostgresServer greenServer = PostgresServer.start();

    @AutoClose
    private final TcpProxy endpoint = TcpProxy.start(blueServer.getPort());

    private final Database blue = blueServer.createDatabase("source");
    private final Database green = greenServer.createDatabase("source");

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture(endpoint.routeDatabase(blue));

    @TempDir
    Path directory;

    @Test
    void moveBlocksNoWriterAndApprovesNoTable() {
        List.of("psql", "pg_dump", "pg_restore").forEach(OptionalPrograms::findProgram);
        fixture.allowWarning(FaultWarnings.LOST_RELAY);
        blue.execute("""
                CREATE TABLE branch (id int PRIMARY KEY);
                CREATE TABLE customer (id int PRIMARY KEY, branch_id int REFERENCES branch);
                CREATE TABLE visit (branch_id int REFERENCES branch, note text);
                INSERT INTO branch VALUES (1);
                INSERT INTO customer VALUES (1, 1);
                INSERT INTO visit VALUES (1, 'kept'), (1, 'removed')
                """);
        fixture.installRules(RULES);
        RelayProcess relay = fixture.getCluster().startRelay();
        OfficeProcess office = fixture.getCluster().startOffice("1", DatabaseKind.SQLITE);
        fixture.awaitExactSlices();
        blue.execute("""
                CREATE TABLE rating (id int PRIMARY KEY);
                INSERT INTO rating VALUES (7);
                ALTER TABLE customer ADD rating_id int DEFAULT 7 REFERENCES rating
                """);

        runStep(1);
        blue.execute("UPDATE visit SET note = 'changed' WHERE note = 'kept'; DELETE FROM visit WHERE note = 'removed'");
        runStep(2);
        relay.stop();
        runStep(3);
        endpoint.setTargetPort(greenServer.getPort());
        endpoint.dropConnections();
        relay.start();
        Polling.waitUntil(
                "the office is connected",
                ClusterFixture.TIMEOUT,
                () -> fixture.readJson("status").at("/offices/0/connected").asBoolean());
        assertThat(runStep(4)).contains("0 rows");
        green.execute("INSERT INTO visit VALUES (1, 'added')");
        CommandResult verification = tryStep(5);

        assertThat(verification.stdout() + verification.stderr())
                .contains("Office 1: exact", "Table rating awaits init");
        assertThat(office.getDatabase().queryRows("SELECT note FROM visit"))
                .containsExactlyInAnyOrder("changed", "added");
        assertThat(office.getDatabase().queryRows("SELECT name FROM sqlite_schema"))
                .doesNotContain("rating");
    }

    private static String formatUrl(Database database) {
        return database.getTarget().replaceFirst("^jdbc:", "");
    }

    private String runStep(int number) {
        return tryStep(number).requireSuccess();
    }

    private CommandResult tryStep(int number) {
        Launcher launcher = Launcher.fromSystemProperty();
        String page = FileTrees.readText(launcher.script().resolveSibling("../docs/procedures.md"));
        String commands = SHELL_BLOCK
                .matcher(page.substring(page.indexOf("## Move the source")))
                .results()
                .toList()
                .get(number - 1)
                .group(1);
        return CommandResult.run(List.of(
                "env",
                "--chdir=" + directory,
                "PATH=" + launcher.script().toAbsolutePath().getParent() + ":" + System.getenv("PATH"),
                "BLUE=" + formatUrl(blue),
                "GREEN=" + formatUrl(green),
                "SLICERELAY_SOURCE=" + formatUrl(number > 3 ? green : blue),
                "bash",
                "-euc",
                commands));
    }
}
