package dev.slicerelay.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.Launcher;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.Polling;
import java.util.List;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An office's memory depends on its largest row, and not on the number of large rows. */
class LargeRowsTest {
    /** The small rows come first, so a batch size that adapts to the rows already read would be too large. */
    private static final String SCHEMA = """
            CREATE TABLE branch (id integer PRIMARY KEY);
            INSERT INTO branch VALUES (1);
            CREATE TABLE scan (id integer PRIMARY KEY, revision integer, body bytea);
            INSERT INTO scan SELECT n, 0, convert_to(repeat('x', CASE WHEN n > 400 THEN 1 << 20 ELSE 1 END), 'UTF8')
            FROM generate_series(1, 460) n
            """;

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @ParameterizedTest
    @EnumSource
    void loadsParksRetriesAndRepairsMoreBytesThanItsHeap(DatabaseKind kind) {
        fixture.allowWarning("differ");
        fixture.commitSql(SCHEMA);
        fixture.installRules("{offices: branch, rules: [{table: scan, all_offices: true}]}");
        List<String> relays = List.of(fixture.getCluster().startRelay().getAddress());
        try (LocalCluster offices =
                LocalCluster.create(Launcher.fromSystemProperty().withJavaOption("-Xmx56m"), fixture.getSource())) {
            Database database = offices.createOfficeDatabase("1", kind);
            OfficeProcess office = offices.startOffice("1", database, relays);
            offices.waitForOffices(List.of(office));

            database.execute("ALTER TABLE scan ADD CONSTRAINT unrevised CHECK (revision = 0)");
            fixture.commitSql("UPDATE scan SET revision = 1");
            offices.waitForOffices(List.of(office));
            assertThat(database.queryLong("SELECT count(*) FROM _slicerelay_exception"))
                    .isEqualTo(460);

            office.stop();
            database.execute("ALTER TABLE scan DROP CONSTRAINT unrevised");
            office.start();
            awaitRevision(database);

            database.execute("UPDATE scan SET revision = 5");
            fixture.getCluster().runCommand("verify", "--repair").requireSuccess();
            awaitRevision(database);
            assertThat(offices.findUnexpectedExits()).isEmpty();
        }
    }

    private static void awaitRevision(Database database) {
        Polling.waitUntil(
                "every row has revision 1",
                ClusterFixture.TIMEOUT,
                () -> database.queryLong("SELECT count(*) FROM scan WHERE revision = 1") == 460);
    }
}
