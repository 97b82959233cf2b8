package dev.slicerelay.system.writes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.Polling;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A receipt has the text of its office's id, whatever the type of that is. */
class OfficeIdTypeTest {
    @RegisterExtension
    private final ClusterFixture fixture = new ClusterFixture();

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            uuid           | 00000000-0000-0000-0000-00000000000a
            numeric(20, 0) | 10
            char(4)        | ab
            site           | north
            """)
    void receiptReachesItsOffice(String type, String officeId) {
        fixture.getSource().execute("""
                CREATE TYPE site AS ENUM ('north');
                CREATE TABLE branch (id TYPE_NAME PRIMARY KEY);
                CREATE TABLE sale (id int, day int, branch_id TYPE_NAME REFERENCES branch, note text, PRIMARY KEY (id, day)) PARTITION BY HASH (day);
                CREATE TABLE sale_0 PARTITION OF sale FOR VALUES WITH (MODULUS 1, REMAINDER 0);
                INSERT INTO branch VALUES ('OFFICE_ID')""".replace("TYPE_NAME", type).replace("OFFICE_ID", officeId));
        fixture.installRules("""
                offices: branch
                rules: [{table: sale, office_column: branch_id}]
                writes: [{table: sale, insert: true, update: [note]}]
                """);
        fixture.getCluster().startRelay();
        Database till =
                fixture.getCluster().startOffice(officeId, DatabaseKind.SQLITE).getDatabase();
        fixture.awaitExactSlices();

        till.execute("""
                INSERT INTO slicerelay_outbox (operations) VALUES ('[{"insert": "sale", "values": {"id": 1, "day": 2}},
                    {"update": "sale", "key": {"id": 1, "day": 2}, "set": {"note": "paid"}}]')""");

        Polling.waitUntil(
                "the write is decided",
                ClusterFixture.TIMEOUT,
                () -> till.queryLong("SELECT count(*) FROM slicerelay_outbox WHERE state = 'pending'") == 0);
        assertThat(till.queryRows(
                        "SELECT note FROM sale UNION ALL SELECT coalesce(reason, state) FROM slicerelay_outbox"))
                .containsExactly("paid", "applied");
        fixture.getCluster().runHelperCommand("verify").requireSuccess();
    }
}
