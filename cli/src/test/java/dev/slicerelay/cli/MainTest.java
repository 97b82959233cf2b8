package dev.slicerelay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.testkit.CommandResult;
import dev.slicerelay.testkit.Ports;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

final class MainTest {
    private final StringWriter output = new StringWriter();
    private final StringWriter errors = new StringWriter();

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            2 | stauts | Did you mean: slicerelay status
            2 | token | Missing required subcommand
            2 | init | --rules
            2 | init --source postgresql:///shop --rules missing.yaml | missing.yaml
            2 | wait --timeout soon | such as 500ms
            2 | wait --timeout 999999999d | expected 1ms to 3650d
            2 | relay --listen 7400 --data-dir data | expected HOST:PORT
            2 | office --relays localhost:7400 --token-file missing.token --database office.db | missing.token
            2 | token create --all --source postgresql:///shop | --output-dir
            2 | token create --all --office 1 | mutually exclusive
            2 | status postgresql://user:hunter2@localhost/shop | Unmatched argument
            2 | status --source mysql://user:hunter2@localhost/shop | invalid PostgreSQL URL
            2 | status --source postgresql://localhost/shop&password=hunter2 | invalid PostgreSQL URL
            2 | office --relays localhost:7400 --token-file slicerelay1:7:hunter2 --database office.db | --token-file
            2 | office --relays localhost:7400 --token-file t --database d --proxi http://user:hunter2@localhost:3128 | --proxi
            2 | office --relays localhost:7400 --token-file t --database d --proxi=user:hunter2@localhost:3128 | --proxi
            2 | office --relays localhost:7400,http://user:hunter2@localhost:3128 --token-file t --database d | expected HOST:PORT
            2 | relay --listen localhost:7400 --data-dir postgresql://user:hunter2@localhost/shop | --data-dir
            2 | status -source=postgresql://user:hunter2@localhost/shop | slicerelay:
            2 | status SLICERELAY_SOURCE=postgresql://user:hunter2@localhost/shop | Unmatched argument
            2 | status postgresql://owner@server:hunter2@localhost/shop | Unmatched argument
            2 | status --password hunter2 | --password
            2 | status --password=hunter2 | Unknown option
            2 | init --rules postgresql://user:hunter2@localhost/shop | --rules
            2 | wait --timeout postgresql://user:hunter2@localhost/shop | invalid duration
            1 | status --source postgresql://user:hunter2@127.0.0.1:UNUSED_PORT/shop | cannot connect to the source
            """)
    void reportsTheCauseWithoutAStackTraceOrSecret(int expectedStatus, String command, String expectedText) {
        assertThat(executeCommand(command.replace("UNUSED_PORT", Integer.toString(Ports.allocatePort()))))
                .isEqualTo(expectedStatus);
        assertThat(errors.toString()).contains(expectedText).doesNotContain("\tat ", "hunter2");
        assertThat(output.toString()).isEmpty();
    }

    @Test
    void everyCommandHasAnExampleThatParses() {
        listCommands(Main.createCommandLine("")).forEach(command -> {
            String name = command.qualifiedName();
            assertThat(command.usageMessage().footer()).as(name).isNotEmpty().allSatisfy(example -> {
                assertThat(example).contains(name);
                Main.createCommandLine("")
                        .parseArgs(example.replaceFirst(".*?slicerelay ([^|>)]*).*", "$1")
                                .strip()
                                .split(" ", -1));
            });
        });
    }

    @Test
    void referenceNamesEveryCommandAndOption() throws IOException {
        String reference = Files.readString(Path.of("../docs/commands.md"));
        listCommands(Main.createCommandLine("")).forEach(command -> {
            assertThat(reference).contains(command.qualifiedName().replace("slicerelay ", "`"));
            command.options().forEach(option -> assertThat(reference).contains(option.longestName()));
        });
    }

    @Test
    void bashCompletesOptionsOfNestedCommands(@TempDir Path directory) throws IOException {
        assertThat(executeCommand("completion")).isZero();
        Path script = Files.writeString(directory.resolve("complete.sh"), output + """
                COMP_LINE='slicerelay token create --ou'; COMP_WORDS=($COMP_LINE); COMP_CWORD=3
                _complete_slicerelay; echo "${COMPREPLY[@]}"
                """);
        assertThat(CommandResult.run(List.of("bash", script.toString())).stdout())
                .isEqualTo("--output-dir\n");
    }

    @Test
    void tablesEscapeTerminalControlCharacters() {
        TextTable table = new TextTable("ROWS", "REASON");
        table.addRow(12_345L, "a\u001b[2J\nb");
        assertThat(table.toString()).isEqualTo("  ROWS  REASON\n12,345  a\\x1b[2J\\x0ab\n");
    }

    private static Stream<CommandLine.Model.CommandSpec> listCommands(CommandLine parent) {
        return parent.getSubcommands().values().stream()
                .filter(command -> !command.getCommandSpec().helpCommand())
                .flatMap(command -> Stream.concat(Stream.of(command.getCommandSpec()), listCommands(command)));
    }

    private int executeCommand(String command) {
        return Main.runCommand(new PrintWriter(output), new PrintWriter(errors), command.split(" ", -1));
    }
}
