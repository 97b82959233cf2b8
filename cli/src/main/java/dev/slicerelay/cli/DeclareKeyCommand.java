package dev.slicerelay.cli;

import dev.slicerelay.capture.policy.DeclaredKey;
import dev.slicerelay.model.KeyDeclaration.Match;
import dev.slicerelay.model.Table;
import dev.slicerelay.source.Source;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "key",
        description = {
            "Declare which row is which across the last change of a table's key.",
            "It applies to the rows for which the source has no proof, at the offices that have local data on them."
        },
        footer = {"  slicerelay declare key orders --copy", "  slicerelay declare key orders --by branch_id,number"})
final class DeclareKeyCommand extends SourceCommand {
    @Parameters(paramLabel = "TABLE", description = "The table whose key has changed.")
    private String tableName;

    @ArgGroup(multiplicity = "1")
    private Choice choice;

    static final class Choice {
        @Option(
                names = "--copy",
                required = true,
                description = "Each row's new key has the value of its previous one.")
        private boolean isCopy;

        @Option(
                names = "--by",
                required = true,
                split = ",",
                paramLabel = "COLUMN",
                description = "Each row has kept its values in these columns, which are unique.")
        private List<String> columnNames = List.of();

        @Option(
                names = "--none",
                required = true,
                description =
                        "The rows are new. Local values of the previous ones are saved, and local children retain them.")
        private boolean isNone;

        Match getMatch() {
            if (isCopy) {
                return Match.COPY;
            }
            return isNone ? Match.NONE : Match.COLUMNS;
        }
    }

    @Override
    int runCommand(Source source) throws SQLException {
        Table table = DeclaredKey.declareKey(source, tableName, choice.getMatch(), choice.columnNames);
        printResult(
                Map.of("declared", true),
                "Declared the key of " + table.getDisplayName() + ". 'slicerelay wait' follows it to the offices.");
        return ExitCode.OK;
    }
}
