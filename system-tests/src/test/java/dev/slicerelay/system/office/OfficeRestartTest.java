package dev.slicerelay.system.office;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.ShopSchema;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.Polling;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The session of a killed office does not keep out its successor. */
class OfficeRestartTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @Test
    void officeKilledDuringLongStatementRestarts() {
        ShopSchema.install(fixture);
        fixture.getCluster().startRelay();
        OfficeProcess office = fixture.getCluster().startOffice("1", DatabaseKind.POSTGRESQL);
        Database database = office.getDatabase();
        fixture.awaitExactSlices();
        database.execute("""
                CREATE SEQUENCE attempt;
                CREATE FUNCTION delay_first_attempt() RETURNS trigger LANGUAGE plpgsql AS $$
                BEGIN
                    PERFORM pg_sleep(300) WHERE nextval('attempt') = 1;
                    RETURN NEW;
                END $$;
                CREATE TRIGGER delay BEFORE INSERT ON customer FOR EACH ROW EXECUTE FUNCTION delay_first_attempt()""");
        fixture.commitSql(ShopSchema.formatCustomerInsert(1, 1));
        Polling.waitUntil(
                "the long statement",
                ClusterFixture.TIMEOUT,
                () -> database.queryLong("SELECT is_called::int FROM attempt") == 1);

        office.restart();

        fixture.awaitExactSlices();
    }
}
