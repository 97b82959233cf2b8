package dev.slicerelay.cli;

import dev.slicerelay.admin.ReadOnlyRoles;
import dev.slicerelay.source.Source;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
        name = "grant",
        description = {
            "Let a role of the source run status, wait and moves.",
            "It can read no secret, no row and no error message."
        },
        footer = {"  slicerelay grant --read-only helpdesk", "  slicerelay grant --read-only helpdesk --revoke"})
final class GrantCommand extends SourceCommand {
    @Option(
            names = "--read-only",
            paramLabel = "ROLE",
            required = true,
            description = "An existing role. Its members get the same access.")
    private String role;

    @Option(names = "--revoke", description = "End the role's access instead.")
    private boolean revokes;

    @Override
    int runCommand(Source source) throws SQLException {
        List<String> roles =
                List.copyOf(revokes ? ReadOnlyRoles.revokeRole(source, role) : ReadOnlyRoles.grantRole(source, role));
        printResult(
                Map.of("readOnlyRoles", roles),
                "Role " + Formats.escapeControls(role) + (revokes ? " can no longer" : " can")
                        + " run status, wait and moves. Read-only roles: "
                        + (roles.isEmpty() ? "none" : Formats.formatList(roles)));
        return ExitCode.OK;
    }
}
