package dev.slicerelay.office.apply.migration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.jdbc.OfficeTestBase;
import dev.slicerelay.office.apply.jdbc.TestSchemas;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An added column's initial value is written as a SQL literal, which must store what a delivered value does. */
class InitialValueLiteralTest extends OfficeTestBase {
    private static final List<String> TYPES_AND_VALUES = List.of(
            "bigint|-9223372036854775808",
            "boolean|t",
            "real|0.1",
            "double precision|100000000",
            "double precision|-0.0001",
            "numeric(15,2)|999999999.99",
            "numeric|1.500",
            "date|infinity",
            "timestamp with time zone|2024-01-01 00:00:00+00",
            "character(5)|ab   ",
            "bytea|\\x",
            "bytea|\\x00ff",
            "text|",
            "text|007",
            "text|it's {fn x} ? \\ ; -- é",
            "text[]|{a,NULL}");

    @Test
    void existingRowEqualsDeliveredRow() throws SQLException {
        Schema previous = TestSchemas.parseSchema("item: id bigint");
        office.setSchema(previous);
        office.reconcileRows("item|1");
        List<Column> columns = new ArrayList<>(previous.getTable(0).columns());
        StringBuilder values = new StringBuilder();
        for (String typeAndValue : TYPES_AND_VALUES) {
            String[] parts = typeAndValue.split("\\|", -1);
            int id = columns.size() + 1;
            Table table = TestSchemas.parseSchema("item: value" + id + "#" + id + " " + parts[0])
                    .getTable(0);
            columns.add(table.columns().getFirst().withInitialValue(parts[1]));
            values.append('|').append(parts[1]);
        }
        office.setSchema(new Schema(
                1, List.of(new Table(1, "public", "item", columns, List.of(0), List.of(), List.of())), List.of()));

        assertThat(office.reconcileRows("item|1" + values, "item|2" + values)).isEqualTo(1);

        List<String> rows = office.queryRows("SELECT * FROM item");
        assertThat(rows.getFirst().substring(1)).isEqualTo(rows.getLast().substring(1));
    }
}
