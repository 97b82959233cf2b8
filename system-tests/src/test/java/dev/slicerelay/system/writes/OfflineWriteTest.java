package dev.slicerelay.system.writes;

import static dev.slicerelay.system.writes.Tills.awaitOutcomes;
import static dev.slicerelay.system.writes.Tills.formatSale;
import static dev.slicerelay.system.writes.Tills.insertWrite;
import static dev.slicerelay.system.writes.Tills.listSales;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.model.OfficeWrite;
import dev.slicerelay.office.outbox.Outbox;
import dev.slicerelay.office.outbox.Write;
import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Writes that an office takes while its process is stopped, and that meet a source which has changed meanwhile. */
@ParameterizedClass
@EnumSource(DatabaseKind.class)
class OfflineWriteTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @Parameter
    DatabaseKind kind = DatabaseKind.SQLITE;

    private final LocalCluster cluster = fixture.getCluster();
    private final Database source = fixture.getSource();
    private OfficeProcess office;
    private Database local;

    @BeforeEach
    void loadAndStopOffice() {
        Tills.installShop(fixture);
        cluster.startRelay();
        office = cluster.startOffice("1", kind);
        local = office.getDatabase();
        fixture.awaitExactSlices();
        office.stop();
    }

    @Test
    void appliesOrReportsEveryWriteAndBlocksNone() throws SQLException {
        insertWrite(local, "reassigned", formatSale(2, "reassigned"));
        insertWrite(local, "deleted-parent", formatSale(3, "deleted-parent"));
        insertWrite(local, "deleted-row", "[{'update': 'customer', 'key': {'id': 3}, 'set': {'phone': 'x'}}]");
        insertWrite(local, "foreign", formatSale(4, "foreign"));
        insertWrite(
                local,
                "stale",
                "[{'update': 'customer', 'key': {'id': 1}, 'set': {'phone': 'x'}, 'expect': {'phone': 'a'}}]");
        insertWrite(
                local,
                "dependent",
                "[{'insert': 'sale_line', 'values': {'sale_id': {'write_id': 'foreign', 'from': 0, 'column': 'id'}}}]");
        insertWrite(local, "malformed", "[{'insert': ");
        try (Connection connection = local.connect()) {
            Write oversized = new Write("oversized");
            oversized
                    .insertRow("sale")
                    .setValue("customer_id", 1)
                    .setValue("note", "x".repeat(OfficeWrite.MAX_OPERATIONS_BYTES));
            new Outbox(connection).insertWrite(oversized);
            Write largest = new Write("largest");
            largest.updateRow("customer")
                    .setKey("id", 1)
                    .setValue("phone", "x".repeat(OfficeWrite.MAX_OPERATIONS_BYTES - 100));
            new Outbox(connection).insertWrite(largest);
        }
        insertWrite(local, "last", formatSale(1, "last"));
        source.execute(
                "UPDATE customer SET branch_id = 2 WHERE id = 2; DELETE FROM customer WHERE id = 3; UPDATE customer SET phone = 'z' WHERE id = 1");
        office.start();

        assertThat(awaitOutcomes(local))
                .containsExactly(
                        "reassigned applied",
                        "deleted-parent source_error",
                        "deleted-row not_selected",
                        "foreign forbidden_reference",
                        "stale expectation_failed",
                        "dependent missing_input",
                        "malformed malformed",
                        "oversized too_large",
                        "largest applied",
                        "last applied");
        fixture.awaitExactSlices();
        assertThat(listSales(source)).containsExactly("reassigned", "last");
        for (String table : new String[] {"customer", "stock", "sale", "sale_line"}) {
            assertThat(local.queryRows("SELECT * FROM " + table + "_merged"))
                    .isEqualTo(local.queryRows("SELECT * FROM " + table));
        }

        cluster.runCommand("writes", "discard", "--all").requireSuccess();
        fixture.awaitExactSlices();
        assertThat(awaitOutcomes(local)).containsExactly("reassigned applied", "largest applied", "last applied");
    }

    @Test
    void sendsABacklogAcrossRenamesAndADroppedColumn() {
        int saleCount = 3000;
        local.execute(
                "INSERT INTO slicerelay_outbox (operations) WITH RECURSIVE counter (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM counter WHERE n < "
                        + (saleCount - 1) + ") SELECT replace(" + Tills.quoteJson(formatSale(1, "#"))
                        + ", '#', CAST(n AS text)) FROM counter");
        insertWrite(local, "first", formatSale(1, "first"));
        insertWrite(
                local,
                "coupon",
                "[{'insert': 'sale_line', 'values': {'sale_id': {'write_id': 'first', 'from': 0, 'column': 'id'}, 'coupon': 'c'}}]");
        source.execute(
                "ALTER TABLE stock RENAME quantity TO amount; ALTER TABLE stock RENAME TO inventory; ALTER TABLE sale_line DROP coupon");
        fixture.installRules(Tills.RULES.replace("stock", "inventory").replace("quantity", "amount"));
        office.start();

        assertThat(awaitOutcomes(local))
                .filteredOn(outcome -> !outcome.endsWith(" applied"))
                .containsExactly("coupon dropped_column");
        fixture.awaitExactSlices();
        assertThat(listSales(source).subList(0, saleCount))
                .isEqualTo(IntStream.range(0, saleCount)
                        .mapToObj(Integer::toString)
                        .toList());
        assertThat(local.queryLong("SELECT amount FROM inventory_merged"))
                .isEqualTo(Tills.INITIAL_QUANTITY - saleCount - 1);
    }
}
