package dev.slicerelay.system.recovery;

import static dev.slicerelay.system.RestoreFixture.RULES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.RestoreFixture;
import dev.slicerelay.system.RestoreFixture.BackupKind;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.OfficeProcess;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An office's schema is from one history of the source, and the source has another. */
class RestoredSchemaTest {
    @RegisterExtension
    final RestoreFixture fixture = new RestoreFixture();

    private final ClusterFixture base = fixture.getBase();
    private final Database source = base.getSource();

    @Test
    void dryRunListsLostTablesColumnsAndValues() {
        fixture.startCluster(DatabaseKind.SQLITE, RULES);
        fixture.createBackup(BackupKind.LOGICAL);
        source.execute("""
                ALTER TABLE customer ADD phone text, ALTER balance TYPE numeric(10, 4);
                UPDATE customer SET phone = '555' WHERE id = 1;
                UPDATE customer SET balance = 2.0001 WHERE id = 2;
                INSERT INTO customer VALUES (9, 1);
                ALTER TABLE customer RENAME TO client;
                CREATE TABLE note (id int PRIMARY KEY);
                INSERT INTO note VALUES (7)
                """);
        base.installRules(RULES.replace("customer", "client") + "  - {table: note, all_offices: true}\n");
        base.awaitExactSlices();
        fixture.restoreBackup(BackupKind.LOGICAL);
        fixture.startRelay();

        assertThat(base.getCluster()
                        .runCommand("accept-history", "--dry-run", "--office", "1")
                        .requireSuccess())
                .containsIgnoringWhitespaces(
                        "Office 1: 4 rows",
                        "Table note would be removed",
                        "Column phone of table client would be removed",
                        "client 1 changed client 2 changed client 9 extra note 7 extra");
    }

    @ParameterizedTest
    @EnumSource(names = {"SQLITE", "POSTGRESQL"})
    void localDataFollowsRenamesThatPrecedeMove(DatabaseKind kind) {
        OfficeProcess office = fixture.startCluster(kind, RULES);
        office.getDatabase().execute("ALTER TABLE customer ADD note text");
        office.getDatabase().execute("UPDATE customer SET note = 'note ' || id");
        office.getDatabase().execute("CREATE VIEW names AS SELECT id, name, note FROM customer");
        office.stop();
        source.execute("ALTER TABLE customer RENAME TO client; ALTER TABLE client RENAME name TO title");
        base.installRules(RULES.replace("customer", "client"));
        source.execute("ALTER TABLE client ADD name text; CREATE TABLE customer (id int PRIMARY KEY)");
        base.installRules(RULES.replace("customer", "client") + "  - {table: customer, all_offices: true}\n");
        fixture.createBackup(BackupKind.LOGICAL);
        fixture.restoreBackup(BackupKind.LOGICAL);
        fixture.acceptHistory();
        fixture.startRelay();
        office.start();
        base.awaitExactSlices();

        assertThat(office.getDatabase().queryRows("SELECT * FROM names ORDER BY id"))
                .containsExactly("1|Ada|note 1", "2|Ben|note 2", "3|Cy|note 3");
    }

    @Test
    void reusedAttributeNumberIsNoRename() {
        OfficeProcess office = fixture.startCluster(DatabaseKind.SQLITE, RULES);
        fixture.createBackup(BackupKind.PHYSICAL);
        source.execute("ALTER TABLE customer ADD phone text");
        base.awaitExactSlices();
        office.getDatabase().execute("CREATE VIEW phones AS SELECT phone FROM customer WHERE id = 1");
        fixture.restoreBackup(BackupKind.PHYSICAL);
        source.execute(
                "ALTER TABLE customer ADD email text, ADD phone text; UPDATE customer SET email = 'a@b', phone = '555'");
        fixture.acceptHistory();
        fixture.startRelay();
        base.awaitExactSlices();

        assertThat(office.getDatabase().queryRows("SELECT * FROM phones")).containsExactly("555");
    }
}
