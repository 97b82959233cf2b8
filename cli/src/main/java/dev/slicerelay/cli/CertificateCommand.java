package dev.slicerelay.cli;

import dev.slicerelay.capture.horizon.Installation;
import dev.slicerelay.security.SecurityStore;
import dev.slicerelay.source.Source;
import java.sql.SQLException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
        name = "certificate",
        description = "Show, rotate and retire the relays' TLS certificate.",
        subcommands = {CertificateCommand.Show.class, CertificateCommand.Rotate.class, CertificateCommand.Retire.class},
        footer = "  slicerelay certificate rotate")
final class CertificateCommand {
    private CertificateCommand() {}

    @Command(
            name = "show",
            description =
                    "Print the SHA-256 fingerprint, to compare with the one that a browser shows for the console.",
            footer = "  slicerelay certificate show")
    static final class Show extends SourceCommand {
        @Override
        int runCommand(Source source) throws SQLException {
            Installation.requireInstalled(source);
            String fingerprint = new SecurityStore(source).readSettings().getFingerprint();
            printResult(Map.of("fingerprint", fingerprint), fingerprint);
            return ExitCode.OK;
        }
    }

    @Command(
            name = "rotate",
            description = {
                "Replace the certificate and its key while deliveries continue.",
                "Each office pins the new one when it is next connected."
            },
            footer = "  slicerelay certificate rotate")
    static final class Rotate extends SourceCommand {
        @Override
        int runCommand(Source source) throws SQLException {
            Installation.requireInstalled(source);
            String fingerprint = new SecurityStore(source).rotateCertificate();
            printResult(
                    Map.of("fingerprint", fingerprint),
                    "The new fingerprint is " + fingerprint
                            + ".\n'slicerelay token list' shows the offices that have yet to pin it.");
            return ExitCode.OK;
        }
    }

    @Command(
            name = "retire",
            description = {
                "Delete the earlier certificates and their keys, after a rotation.",
                "It refuses while a token still pins one of them."
            },
            footer = "  slicerelay certificate retire")
    static final class Retire extends SourceCommand {
        @Option(names = "--force", description = "Also if tokens pin them. Their offices then need new token files.")
        private boolean force;

        @Override
        int runCommand(Source source) throws SQLException {
            Installation.requireInstalled(source);
            int count = new SecurityStore(source).retireCertificates(force);
            printResult(
                    Map.of("certificateCount", count),
                    count > 0
                            ? "Retired " + Formats.formatCount(count, "certificate") + "."
                            : "There is no earlier certificate; 'slicerelay certificate rotate' replaces the current one.");
            return count > 0 ? ExitCode.OK : ExitCode.SOFTWARE;
        }
    }
}
