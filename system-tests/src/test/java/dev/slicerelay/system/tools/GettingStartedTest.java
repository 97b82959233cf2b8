package dev.slicerelay.system.tools;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.testkit.CommandResult;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.Launcher;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.Ports;
import dev.slicerelay.testkit.PostgresServer;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Follows {@code docs/getting-started.md} in one shell, with the release archive unpacked outside the checkout. Only the
 * source URL and the ports are replaced. A {@code text} block must be part of the preceding block's output.
 */
final class GettingStartedTest {
    private static final Pattern CODE_BLOCK =
            Pattern.compile("^```(\\w+)\n(.*?)^```$", Pattern.DOTALL | Pattern.MULTILINE);
    private static final String END_MARKER = "<end of block>";

    @TempDir
    Path directory;

    @Test
    void runsEveryBlockFromTheReleaseArchive() throws IOException {
        Path installation = unpackRelease();
        Database source = PostgresServer.getShared().createDatabase();
        String page = Files.readString(installation.resolve("docs/getting-started.md"))
                .replace("postgresql://shop@localhost:5432/shop", source.getTarget());
        for (String port : List.of(":7400", ":7401", ":7480")) {
            page = page.replace(port, ":" + Ports.allocatePort());
        }
        ProcessBuilder builder = new ProcessBuilder("bash", "-eu")
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("shell.log").toFile());
        builder.environment().merge("PATH", installation.resolve("bin").toString(), (path, bin) -> bin + ":" + path);
        Process shell = builder.start();
        try (Writer input = shell.outputWriter(UTF_8)) {
            // Without -r, jobs also lists exited jobs, whose process ids another test's nodes may have by now.
            input.write("trap 'kill -9 $(jobs -rp) 2> /dev/null' EXIT\n");
            String output = "";
            for (Matcher block = CODE_BLOCK.matcher(page); block.find(); ) {
                String text = block.group(2);
                switch (block.group(1)) {
                    case "sh" -> output = runBlock(shell, input, text);
                    case "sql" -> (text.startsWith("-- At the source") ? source : getOffice()).execute(text);
                    default -> assertThat(output).contains(text.strip());
                }
            }
        }

        assertThat(getOffice().queryRows("SELECT * FROM product ORDER BY id"))
                .containsExactly("10|Kettle", "11|Lamp", "12|Rug");
        assertThat(getOffice().queryRows("SELECT id FROM sale ORDER BY id")).containsExactly("1001", "1002");
        assertThat(
                        source.queryRows(
                                "SELECT nspname FROM pg_namespace WHERE nspname = 'slicerelay' UNION SELECT tgname FROM pg_trigger WHERE NOT tgisinternal"))
                .isEmpty();
    }

    private Database getOffice() {
        return Database.ofSqliteFile(directory.resolve("office1.db"));
    }

    private Path unpackRelease() throws IOException {
        Path script = Launcher.fromSystemProperty().script().resolveSibling("release");
        String archive = CommandResult.run(List.of(script.toString()))
                .requireSuccess()
                .lines()
                .toList()
                .getLast();
        Path installation = Files.createDirectory(directory.resolve("program files"));
        CommandResult.run(List.of("tar", "-xzf", archive, "-C", installation.toString(), "--strip-components=1"))
                .requireSuccess();
        assertThat(new Launcher(installation.resolve("bin/slicerelay"))
                        .withJavaOption("-XshowSettings:properties")
                        .runCommand(List.of("--version"))
                        .stderr())
                .contains("java.home = " + installation.toRealPath().resolve("runtime"));
        return installation;
    }

    private String runBlock(Process shell, Writer input, String commands) throws IOException {
        Path log = directory.resolve("shell.log");
        int offset = FileTrees.readText(log).length();
        input.write(commands + "echo '" + END_MARKER + "'\n");
        input.flush();
        Polling.waitUntil(
                "the shell has run: " + commands,
                ClusterFixture.TIMEOUT,
                () -> !shell.isAlive() || FileTrees.readText(log).indexOf(END_MARKER, offset) >= 0);
        String output = FileTrees.readText(log).substring(offset);
        assertThat(output).as("%s", commands).contains(END_MARKER);
        return output;
    }
}
