package dev.slicerelay.system.recovery;

import static dev.slicerelay.system.RestoreFixture.RULES;
import static dev.slicerelay.system.ShopSchema.readNames;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.RestoreFixture;
import dev.slicerelay.system.RestoreFixture.BackupKind;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.KnownIssue;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.Polling;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The source is restored to a backup from before a pause. */
class RestoredPauseTest {
    @RegisterExtension
    final RestoreFixture fixture = new RestoreFixture();

    private final ClusterFixture base = fixture.getBase();
    private final LocalCluster cluster = base.getCluster();
    private final Database source = base.getSource();

    @Test
    void lostPauseOfOneOfficeLastsUntilResume() {
        OfficeProcess paused = fixture.startCluster(DatabaseKind.SQLITE, RULES);
        OfficeProcess other = cluster.startOffice("2", DatabaseKind.SQLITE);
        fixture.createBackup(BackupKind.PHYSICAL);
        source.execute("INSERT INTO customer VALUES (9, 1, 'lost')");
        base.awaitExactSlices();
        runCommand("pause", "--office", "1");
        source.execute("UPDATE customer SET name = 'paused' WHERE id = 4");
        base.awaitExactSlices(List.of(other));

        fixture.restoreBackup(BackupKind.PHYSICAL);
        fixture.acceptHistory();
        fixture.startRelay();

        assertOnlyOtherOfficeContinues(paused, other);
    }

    @Test
    void resumeAfterRestoreOverridesLostPauseOfAllOffices() {
        OfficeProcess paused = fixture.startCluster(DatabaseKind.SQLITE, RULES);
        OfficeProcess other = cluster.startOffice("2", DatabaseKind.SQLITE);
        runCommand("resume", "--office", "1");
        fixture.createBackup(BackupKind.LOGICAL);
        source.execute("INSERT INTO customer VALUES (9, 1, 'lost')");
        base.awaitExactSlices();
        runCommand("pause", "--all");
        long pauseHorizon = source.queryLong("SELECT max(number) FROM slicerelay.horizon");
        source.execute("UPDATE customer SET name = 'paused' WHERE id = 4");
        Polling.waitUntil(
                "the relay has applied the pause",
                ClusterFixture.TIMEOUT,
                () -> base.readJson("status").at("/relays/0/horizon").asLong() >= pauseHorizon + 1);

        fixture.restoreBackup(BackupKind.LOGICAL);
        runCommand("resume", "--office", "2");
        fixture.acceptHistory();
        fixture.startRelay();

        assertOnlyOtherOfficeContinues(paused, other);
    }

    @Test
    void acceptanceOutlastsRestartBeforePausedOfficeIsReconciled() {
        fixture.startCluster(DatabaseKind.SQLITE, RULES);
        fixture.createBackup(BackupKind.PHYSICAL);
        source.execute("INSERT INTO customer VALUES (9, 1, 'lost')");
        base.awaitExactSlices();
        fixture.restoreBackup(BackupKind.PHYSICAL);

        assertAcceptanceOutlastsRestart();
    }

    private void assertAcceptanceOutlastsRestart() {
        runCommand("pause", "--office", "1");
        fixture.acceptHistory();
        fixture.startRelay();
        Polling.waitUntil(
                "the office is connected",
                ClusterFixture.TIMEOUT,
                () -> base.readJson("status").at("/offices/0/connected").asBoolean());

        fixture.restartSourceAndRelay();
        runCommand("resume", "--all");

        base.awaitExactSlices();
    }

    @Test
    void pauseOutlastsImmediateLossOfRelayAndSource() {
        fixture.startCluster(DatabaseKind.SQLITE, RULES);
        fixture.createBackup(BackupKind.PHYSICAL);
        base.awaitExactSlices();

        runCommand("pause", "--office", "1");
        fixture.getRelay().kill();
        fixture.restoreSource(BackupKind.PHYSICAL);
        fixture.startRelay();

        assertThat(base.readJson("status").at("/offices/0/pauseReason").asText())
                .isNotEmpty();
    }

    @Test
    void acceptanceCoversLineageThatOnlyPausedOfficeReports() {
        fixture.startCluster(DatabaseKind.SQLITE, RULES);
        fixture.createBackup(BackupKind.PHYSICAL);
        fixture.acceptHistory();
        source.execute("INSERT INTO customer VALUES (9, 1, 'lost')");
        base.awaitExactSlices();
        fixture.restoreBackup(BackupKind.PHYSICAL);
        FileTrees.deleteTree(fixture.getRelay().getDataDirectory());

        assertAcceptanceOutlastsRestart();
    }

    @Test
    void restoreLosesPauseThatNoRelaySaw() {
        fixture.startCluster(DatabaseKind.SQLITE, RULES);
        fixture.createBackup(BackupKind.PHYSICAL);
        fixture.getRelay().stop();
        runCommand("pause", "--office", "1");

        fixture.restoreSource(BackupKind.PHYSICAL);
        fixture.startRelay();

        String pauseReason = base.readJson("status", "--office", "1")
                .at("/offices/0/pauseReason")
                .asText();
        KnownIssue.expectFailure(
                "A restore loses a pause that no relay saw",
                "Expecting actual not to be empty",
                () -> assertThat(pauseReason).isNotEmpty());
    }

    private void assertOnlyOtherOfficeContinues(OfficeProcess paused, OfficeProcess other) {
        source.execute("UPDATE customer SET name = 'restored'");
        base.awaitExactSlices(List.of(other));
        Polling.waitUntil("the source has the pause, and the office is connected", ClusterFixture.TIMEOUT, () -> {
            var office = base.readJson("status", "--office", "1").at("/offices/0");
            return office.path("connected").asBoolean()
                    && !office.path("pauseReason").asText().isEmpty();
        });
        assertThat(readNames(paused, "customer")).containsExactlyInAnyOrder("Ada", "Ben", "Cy", "lost");

        runCommand("resume", "--all");
        base.awaitExactSlices();
    }

    private void runCommand(String... arguments) {
        cluster.runHelperCommand(arguments).requireSuccess();
    }
}
