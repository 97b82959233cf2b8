package dev.slicerelay.office.apply.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.slicerelay.office.apply.OfficeDatabase;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ComparisonSnapshotTest extends OfficeTestBase {
    @Test
    void readsTheSnapshotOfItsOpeningOnAnotherThread() {
        office.deliverChanges("+kind|1|Old|null");
        List<String> names = new ArrayList<>();
        try (OfficeDatabase.ComparisonSnapshot snapshot = office.getDatabase().openComparison(TestSchemas.SHOP)) {
            office.deliverChanges("~kind|1|New|null");
            CompletableFuture.runAsync(() -> snapshot.scanTable(0, row -> names.add(row.getString(1))))
                    .join();
        }

        assertThat(names).containsExactly("Old");
    }

    @Test
    void findsAndRepairsHandEdits() throws SQLException {
        String[] rows = {"product|1|a|Apple|null", "product|2|b|Bean|null", "price|1|1|1.25"};
        office.reconcileRows(rows);
        office.deliverChanges("~product|2|b|Bean|null");
        assertThat(office.getDatabase().getReport().auditRequested()).isFalse();

        office.editByHand("DELETE FROM product WHERE id = 1", "UPDATE product SET name = 'Edited'");
        await().until(() -> office.getDatabase().getReport().auditRequested());

        assertThat(office.reconcileRows(rows)).isEqualTo(2);
        assertThat(office.getDatabase().getReport().auditRequested()).isFalse();
        assertThat(office.getDatabase().getReport().rowCount()).isEqualTo(3);
    }

    @Test
    void removedOrphanDoesNotHideANewOne() throws SQLException {
        office.deliverChanges("+product|1|a|Apple|null", "+price|1|1|1.25");
        office.editByHand("DELETE FROM product");
        auditOffice();
        office.deliverChanges("+price|2|1|2.25", "-price|1");

        assertThat(office.queryRows("SELECT id FROM price")).isEmpty();
        assertThat(office.listExceptions()).containsExactly("HELD price|2");
    }

    @Test
    void recreatesDroppedTable() throws SQLException {
        String[] rows = {"product|1|a|Apple|null", "price|1|1|1.25"};
        office.reconcileRows(rows);
        office.deliverChanges();
        office.editByHand("DROP TABLE product" + (engine == TestOffice.Engine.POSTGRES ? " CASCADE" : ""));
        office.deliverChanges();

        assertThat(office.getDatabase().getReport().auditRequested()).isTrue();
        assertThat(office.reconcileRows(rows)).isEqualTo(1);
    }
}
