package dev.slicerelay.closure;

import static dev.slicerelay.closure.MirrorPropertyTest.commitNext;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.Rule;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PendingTableTest {
    private static final int CUSTOMER = 1;
    private static final int OFFICE_COLUMN = 1;

    @Test
    void officeThatIsCreatedDuringThePreparationGetsItsRows(@TempDir Path directory) {
        Definition next = createDefinition("branch", "customer");
        try (Mirror mirror = Mirror.create(directory, createDefinition("branch"))) {
            commitNext(mirror);
            mirror.prepareDefinition(next);
            mirror.loadPendingRows(CUSTOMER, 0, List.of(encodeImage(1, 7)));
            assertThat(mirror.advancePreparation(new ReentrantLock())).isOne();

            mirror.upsertRow(0, encodeImage(7, 7));
            commitNext(mirror);
            mirror.changeDefinition(next);
            commitNext(mirror);

            List<Integer> rows = new ArrayList<>();
            mirror.scanRows(CUSTOMER, 0, Integer.MAX_VALUE, mirror.findOfficeSlot("7"), -1, (row, _) -> rows.add(row));
            assertThat(rows).hasSize(1);
        }
    }

    private static byte[] encodeImage(long id, long officeId) {
        RowWriter writer = new RowWriter(2);
        writer.addLong(id);
        writer.addLong(officeId);
        return writer.finishRow();
    }

    private static Definition createDefinition(String... tableNames) {
        List<Column> columns = List.of(
                new Column(1, "id", ValueKind.INTEGER, 0, "bigint", true),
                new Column(2, "branch_id", ValueKind.INTEGER, 0, "bigint", true));
        List<Table> tables = new ArrayList<>();
        List<Rule> rules = new ArrayList<>();
        for (String name : tableNames) {
            rules.add(new Rule(tables.size(), new Rule.OfficeColumn(OFFICE_COLUMN), null, 1));
            tables.add(new Table(tables.size() + 1L, "public", name, columns, List.of(0), List.of(), List.of()));
        }
        return new Definition(tables.size(), new Schema(1, tables, List.of()), 0, true, rules);
    }
}
