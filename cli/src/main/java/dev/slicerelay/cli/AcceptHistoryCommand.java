package dev.slicerelay.cli;

import dev.slicerelay.admin.StatePublisher;
import dev.slicerelay.capture.horizon.Installation;
import dev.slicerelay.capture.install.Installer;
import dev.slicerelay.capture.policy.PauseStore;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.security.SecurityStore;
import dev.slicerelay.source.Source;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "accept-history",
        description = {
            "Resume delivery after the source was restored from a backup or a dump.",
            "Every office becomes equal to the source's present content, and loses the changes that the source lost."
        },
        footer = "  slicerelay accept-history --source postgresql://owner@db.example/shop")
final class AcceptHistoryCommand extends SourceCommand {
    @Option(
            names = "--new-installation",
            description =
                    "Give a copy of the source, such as a staging database, its own identity. Every token, certificate and password ends, and none is restored.")
    private boolean newInstallation;

    @Option(
            names = "--dry-run",
            description =
                    "Change nothing. List the tables, columns and rows that running offices hold and the source lacks, or has in another version.")
    private boolean dryRun;

    @Option(
            names = "--office",
            paramLabel = "ID",
            description = "With --dry-run, compare only this office. Repeatable.")
    private List<String> officeIds = new ArrayList<>();

    @Mixin
    private DeviceOption deviceOption;

    @Override
    int runCommand(Source source) throws SQLException {
        if (dryRun ? newInstallation : !officeIds.isEmpty() || deviceOption.isSet()) {
            throw new ConfigurationException("--office needs --dry-run, and --new-installation excludes it");
        }
        return dryRun ? listLostRows(source) : acceptHistory(source);
    }

    private int listLostRows(Source source) throws SQLException {
        LostRowReport report;
        try (Progress _ = startProgress("Comparing the offices with the source")) {
            report = LostRowReport.readReport(source, deviceOption.resolveDevices(source, officeIds));
        }
        printResult(report, report.formatText());
        return report.hasComparedOffices() ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    private int acceptHistory(Source source) throws SQLException {
        source.requireOnePrimary();
        SecurityStore security = new SecurityStore(source);
        try (Progress _ = startProgress("Accepting the history")) {
            if (newInstallation) {
                // First, so that no office of the original can follow the copy's history.
                Installation.requireInstalled(source);
                security.replaceInstallation();
                PauseStore.replaceScope(source);
                StatePublisher.clearState(source);
            }
            new Installer(source).acceptHistory();
        }
        printResult(
                Map.of("accepted", true),
                newInstallation
                        ? "The source is now a new installation. Create tokens for its offices with 'slicerelay token create'."
                        : "Accepted the source's history. Offices are reconciled with it as they connect.");
        return ExitCode.OK;
    }
}
