package dev.slicerelay.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.slicerelay.protocol.Endpoint;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The {@code slicerelay} command. */
@Command(
        name = "slicerelay",
        scope = CommandLine.ScopeType.INHERIT,
        mixinStandardHelpOptions = true,
        versionProvider = Main.VersionProvider.class,
        sortOptions = false,
        sortSynopsis = false,
        usageHelpWidth = 100,
        footerHeading = "%nExamples:%n",
        description = "Keeps each branch office's slice of a PostgreSQL database exact and current.",
        footer = {
            "  slicerelay demo",
            "  slicerelay init --help",
            "",
            "Exit status: 0 success, 1 failure or a negative result, 2 wrong usage or configuration."
        })
public final class Main {
    private Main() {}

    public static void main(String[] arguments) {
        System.exit(runCommand(
                new PrintWriter(System.out, true, UTF_8), new PrintWriter(System.err, true, UTF_8), arguments));
    }

    /** Runs the command that {@code arguments} name, and returns its exit status. */
    public static int runCommand(PrintWriter stdout, PrintWriter stderr, String... arguments) {
        return createCommandLine(arguments.length == 0 ? "" : arguments[0])
                .setOut(stdout)
                .setErr(stderr)
                .execute(arguments);
    }

    /** Builds only the subcommand {@code commandName} if there is one, which saves start-up time and memory. */
    static CommandLine createCommandLine(String commandName) {
        List<Class<?>> commands = List.of(
                DemoCommand.class,
                PlanCommand.class,
                InitCommand.class,
                RulesCommand.class,
                TokenCommand.class,
                RelayCommand.class,
                EdgeCommand.class,
                OfficeCommand.class,
                StatusCommand.class,
                WaitCommand.class,
                MovesCommand.class,
                PauseCommand.Pause.class,
                PauseCommand.Resume.class,
                ParkedCommand.class,
                WritesCommand.class,
                LedgerCommand.class,
                ExplainCommand.class,
                VerifyCommand.class,
                GrantCommand.class,
                ConsolePasswordCommand.class,
                CertificateCommand.class,
                DeclareCommand.class,
                AcceptHistoryCommand.class,
                UninstallCommand.class);
        CommandLine commandLine = new CommandLine(new Main());
        commands.stream()
                .filter(command -> requireNonNull(command.getAnnotation(Command.class))
                        .name()
                        .equals(commandName))
                .forEach(commandLine::addSubcommand);
        if (commandLine.getSubcommands().isEmpty()) {
            commands.forEach(commandLine::addSubcommand);
            commandLine.addSubcommand(CompletionCommand.class).addSubcommand(CommandLine.HelpCommand.class);
        }
        return commandLine
                .setExpandAtFiles(false)
                .registerConverter(Duration.class, Arguments::parseDuration)
                .registerConverter(Path.class, Arguments::parsePath)
                .registerConverter(Endpoint.class, Endpoint::parse)
                .setParameterExceptionHandler((error, arguments) -> Errors.reportUsageError(error, List.of(arguments)))
                .setExecutionExceptionHandler(
                        (error, command, parsed) -> Errors.reportFailure(error, command, parsed.originalArgs()));
    }

    static final class VersionProvider implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"slicerelay " + Main.class.getPackage().getImplementationVersion()};
        }
    }
}
