package dev.slicerelay.model;

import static dev.slicerelay.model.SchemaDiff.ABSENT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class SchemaDiffTest {
    private static final Column KEY = createColumn(1, "id", "integer");
    private static final Column AMOUNT = createColumn(2, "amount", "integer");
    private static final Table PRICE = createTable(10, "price", KEY, AMOUNT);

    @Test
    void matchesTablesByIdAndThenByName() {
        Schema previous = createSchema(1, PRICE, createTable(11, "list", KEY), createTable(12, "unit", KEY));
        Table[] tables = {createTable(13, "price", KEY), createTable(14, "list", KEY), createTable(10, "tariff", KEY)};

        SchemaDiff diff = SchemaDiff.between(previous, createSchema(1, tables));
        assertThat(List.of(0, 1, 2)).map(diff::getPreviousIndex).containsExactly(ABSENT, 1, 0);
        assertThat(List.of(0, 1, 2)).map(diff::getNextIndex).containsExactly(2, 1, ABSENT);
        assertThat(diff.getTable(1).isPredictable()).isFalse();
        assertThat(diff.getTable(2).isPredictable()).isTrue();

        SchemaDiff restored = SchemaDiff.between(previous, createSchema(2, tables));
        assertThat(List.of(0, 1, 2)).map(restored::getPreviousIndex).containsExactly(0, 1, ABSENT);
    }

    @Test
    void keepsImagesThroughRenameAndWidening() {
        TableDiff diff = comparePrice(createColumn(1, "id", "bigint"), createColumn(2, "total", "integer"));
        assertThat(diff.keepsImages()).isTrue();
        assertThat(diff.isPredictable()).isTrue();
    }

    @Test
    void convertsImagesToAddedAndRemovedColumns() {
        TableDiff diff = comparePrice(KEY, createColumn(3, "tier", "integer").withInitialValue("5"));
        assertThat(diff.keepsImages()).isFalse();
        assertThat(diff.isPredictable()).isTrue();
        assertThat(diff.createConverter().apply(encodeRow(7, 100))).isEqualTo(encodeRow(7, 5));
    }

    @Test
    void continuesNarrowedOrReplacedColumnWithoutItsValues() {
        for (Column column : List.of(createColumn(2, "amount", "smallint"), AMOUNT.withId(3))) {
            TableDiff diff = comparePrice(KEY, column);
            assertThat(diff.getPreviousColumn(1)).isEqualTo(1);
            assertThat(diff.getSourceColumns()).containsExactly(0, ABSENT);
            assertThat(diff.keepsKey()).isTrue();
            assertThat(diff.isPredictable()).isFalse();
        }
    }

    @Test
    void detectsReplacedKey() {
        assertThat(comparePrice(AMOUNT, KEY).keepsKey()).isFalse();
        assertThat(comparePrice(KEY.withId(3), AMOUNT).keepsKey()).isFalse();
    }

    private static byte[] encodeRow(long first, long second) {
        RowWriter writer = new RowWriter(2);
        writer.addLong(first);
        writer.addLong(second);
        return writer.finishRow();
    }

    private static TableDiff comparePrice(Column... columns) {
        return TableDiff.between(PRICE, createTable(PRICE.id(), PRICE.name(), columns));
    }

    private static Schema createSchema(long catalogId, Table... tables) {
        return new Schema(catalogId, List.of(tables), List.of());
    }

    private static Table createTable(long id, String name, Column... columns) {
        return new Table(id, "public", name, List.of(columns), List.of(0), List.of(), List.of());
    }

    private static Column createColumn(int id, String name, String sqlType) {
        return new Column(id, name, ValueKind.INTEGER, 0, sqlType, false);
    }
}
