package dev.slicerelay.system;

import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.FaultWarnings;
import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.PostgresServer;
import dev.slicerelay.testkit.RelayProcess;
import java.nio.file.Path;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** A source on its own server, which a test backs up and restores, with one relay and one office. */
public final class RestoreFixture implements AfterEachCallback {
    public static final String RULES = """
            offices: branch
            rules:
              - {table: customer, office_column: branch_id}
            """;

    private final PostgresServer server = PostgresServer.start();
    private final Database source = server.createDatabase("source");
    private final ClusterFixture base = new ClusterFixture(source);

    /** A physical backup keeps the catalog's ids. A logical one is another database, like a restored dump. */
    public enum BackupKind {
        PHYSICAL,
        LOGICAL
    }

    public RestoreFixture() {
        base.allowWarning(FaultWarnings.LOST_DATABASE);
        base.allowWarning(FaultWarnings.LOST_RELAY);
        base.allowWarning("accept-history");
        source.execute("""
                CREATE TABLE branch (id int PRIMARY KEY);
                CREATE TABLE customer (id int PRIMARY KEY, branch_id int REFERENCES branch, name text, balance numeric(8, 2));
                INSERT INTO branch VALUES (1), (2);
                INSERT INTO customer VALUES (1, 1, 'Ada', 1.5), (2, 1, 'Ben', 2), (3, 1, 'Cy', 3), (4, 2, 'Di', 4)
                """);
    }

    public ClusterFixture getBase() {
        return base;
    }

    public OfficeProcess startCluster(DatabaseKind kind, String rules) {
        base.installRules(rules);
        base.getCluster().startRelay();
        OfficeProcess office = base.getCluster().startOffice("1", kind);
        base.awaitExactSlices();
        return office;
    }

    public RelayProcess getRelay() {
        return base.getCluster().getRelays().getFirst();
    }

    public void createBackup(BackupKind kind) {
        getRelay().stop();
        if (kind == BackupKind.PHYSICAL) {
            server.stop();
            FileTrees.copyTree(server.getDataDirectory(), getBackupDirectory());
            server.restart();
        } else {
            server.getDatabase("postgres").execute("CREATE DATABASE backup TEMPLATE source");
        }
        getRelay().start();
    }

    public Database getLogicalBackup() {
        return server.getDatabase("backup");
    }

    /** Restores the source while the relay is stopped. */
    public void restoreBackup(BackupKind kind) {
        getRelay().stop();
        restoreSource(kind);
    }

    public void restoreSource(BackupKind kind) {
        if (kind == BackupKind.PHYSICAL) {
            server.crash();
            FileTrees.copyTree(getBackupDirectory(), server.getDataDirectory());
            server.restart();
        } else {
            server.getDatabase("postgres").execute("DROP DATABASE source WITH (FORCE)");
            server.getDatabase("postgres").execute("ALTER DATABASE backup RENAME TO source");
        }
    }

    /** Starts the relay, and waits until it has published its state. */
    public void startRelay() {
        String startTime = base.getSource().queryRows("SELECT now()").getFirst();
        getRelay().start();
        Polling.waitUntil(
                "the relay has published its state",
                ClusterFixture.TIMEOUT,
                () -> source.queryLong(
                                "SELECT count(*) FROM slicerelay.relay_state WHERE updated_at > '" + startTime + "'")
                        > 0);
    }

    public void restartSourceAndRelay() {
        getRelay().stop();
        server.restart();
        startRelay();
    }

    public void acceptHistory() {
        base.getCluster().runHelperCommand("accept-history").requireSuccess();
    }

    private Path getBackupDirectory() {
        return server.getDataDirectory().resolveSibling("backup");
    }

    @Override
    public void afterEach(ExtensionContext context) {
        try (server) {
            base.afterEach(context);
        }
    }
}
