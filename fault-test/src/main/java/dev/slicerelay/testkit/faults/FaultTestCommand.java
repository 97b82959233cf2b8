package dev.slicerelay.testkit.faults;

import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code tools/fault-test}. */
@Command(
        name = "fault-test",
        description = "Checks every state that office readers see, on real processes under load and faults.",
        mixinStandardHelpOptions = true,
        scope = ScopeType.INHERIT,
        subcommands = {LocalRole.class, SourceRole.class, RelayRole.class, OfficesRole.class, CheckRole.class})
public final class FaultTestCommand {
    private FaultTestCommand() {}

    public static void main(String[] arguments) {
        System.exit(execute(arguments));
    }

    /** Runs one role and returns its exit status. */
    public static int execute(String... arguments) {
        return new CommandLine(new FaultTestCommand()).execute(arguments);
    }
}
