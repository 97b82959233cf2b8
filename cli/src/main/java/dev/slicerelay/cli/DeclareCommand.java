package dev.slicerelay.cli;

import dev.slicerelay.capture.Declaration;
import dev.slicerelay.capture.policy.Declarations;
import dev.slicerelay.source.Source;
import java.sql.SQLException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;

@Command(
        name = "declare",
        description = "State the intent of a change that the source cannot show. 'status' says when one is needed.",
        subcommands = {DeclareCommand.Migration.class, DeclareKeyCommand.class},
        footer = "  slicerelay declare migration")
final class DeclareCommand {
    private DeclareCommand() {}

    @Command(
            name = "migration",
            description = {
                "Declare that the changes of the schema so far are a migration, and not a restore.",
                "A migration can declare that itself, with SELECT slicerelay.declare_migration() in its transaction."
            },
            footer = "  slicerelay declare migration")
    static final class Migration extends SourceCommand {
        @Override
        int runCommand(Source source) throws SQLException {
            Declarations.declare(source, Declaration.MIGRATION, "", "{}");
            printResult(
                    Map.of("declared", true), "Declared the migration. 'slicerelay wait' follows it to the offices.");
            return ExitCode.OK;
        }
    }
}
