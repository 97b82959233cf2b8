package dev.slicerelay.ledger;

import dev.slicerelay.closure.SliceStore;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.Rule;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** A source of offices, products, lists, assignments and prices that writes through to a store, and computes slices itself. */
public final class PriceListModel {
    public static final int OFFICE = 0;
    public static final int PRODUCT = 1;
    public static final int LIST = 2;
    static final int ASSIGNMENT = 3;
    public static final int PRICE = 4;

    /** The key is not the first column, so that a delete has to select it. */
    public static final int ID_COLUMN = 1;

    private static final int LIST_COLUMN = 2;
    private static final int REFERENCE_COLUMN = 3;
    private static final List<Column> COLUMNS = List.of(
            new Column(1, "note", ValueKind.TEXT, 0, "text", false),
            new Column(2, "id", ValueKind.INTEGER, 0, "bigint", true),
            new Column(3, "list_id", ValueKind.INTEGER, 0, "bigint", true),
            new Column(4, "reference_id", ValueKind.INTEGER, 0, "bigint", true),
            new Column(5, "amount", ValueKind.INTEGER, 0, "bigint", false));

    public static final Schema SCHEMA = new Schema(
            1,
            IntStream.rangeClosed(OFFICE, PRICE)
                    .mapToObj(table -> new Table(
                            table, "public", "table" + table, COLUMNS, List.of(ID_COLUMN), List.of(), List.of()))
                    .toList(),
            List.of(
                    new ForeignKey("assignment_list", ASSIGNMENT, List.of(LIST_COLUMN), LIST, List.of(ID_COLUMN)),
                    new ForeignKey("price_list", PRICE, List.of(LIST_COLUMN), LIST, List.of(ID_COLUMN)),
                    new ForeignKey("price_product", PRICE, List.of(REFERENCE_COLUMN), PRODUCT, List.of(ID_COLUMN))));

    public static final Definition DEFINITION = new Definition(
            1,
            SCHEMA,
            OFFICE,
            true,
            List.of(
                    new Rule(ASSIGNMENT, new Rule.OfficeColumn(REFERENCE_COLUMN), null, 1),
                    new Rule(LIST, new Rule.ParentOf(0), null, 2),
                    new Rule(PRICE, new Rule.ChildOf(1), null, 3)));

    private final SliceStore sliceStore;
    private final RandomGenerator random;
    private final Map<TableKey, StoredRow> rows = new HashMap<>();

    public record TableKey(int table, long id) {}

    @SuppressWarnings("ArrayRecordComponent")
    private record StoredRow(long list, long reference, byte[] image) {}

    public PriceListModel(SliceStore sliceStore, RandomGenerator random) {
        this.sliceStore = sliceStore;
        this.random = random;
    }

    /** Writes random other values. {@code reference} is the office of an assignment, or the product of a price. */
    public void upsertRow(int table, long id, long list, long reference) {
        RowWriter writer = new RowWriter(COLUMNS.size());
        if (random.nextBoolean()) {
            writer.addNull();
        } else {
            writer.addString(Long.toString(id).repeat(random.nextInt(50) == 0 ? 9000 : random.nextInt(4)));
        }
        writer.addLong(id);
        writer.addLong(list);
        writer.addLong(reference);
        if (random.nextInt(4) == 0) {
            writer.addNull();
        } else {
            writer.addLong(random.nextLong() >> random.nextInt(Long.SIZE));
        }
        byte[] image = writer.finishRow();
        rows.put(new TableKey(table, id), new StoredRow(list, reference, image));
        sliceStore.upsertRow(table, image);
    }

    public void deleteRow(int table, long id) {
        StoredRow row = rows.remove(new TableKey(table, id));
        if (row != null) {
            sliceStore.deleteRow(table, RowWriter.extractKey(SCHEMA.getTable(table), row.image()));
        }
    }

    public void setAssigned(int list, int office, boolean isAssigned) {
        long id = 1000L * list + office;
        if (isAssigned) {
            upsertRow(ASSIGNMENT, id, list, office);
        } else {
            deleteRow(ASSIGNMENT, id);
        }
    }

    public Map<TableKey, byte[]> computeSlice(int office) {
        Set<TableKey> keys = new HashSet<>();
        rows.forEach((key, row) -> {
            if (key.table() == ASSIGNMENT && row.reference() == office) {
                keys.addAll(List.of(key, new TableKey(LIST, row.list())));
            }
        });
        rows.forEach((key, row) -> {
            if (key.table() == PRICE && keys.contains(new TableKey(LIST, row.list()))) {
                keys.addAll(List.of(key, new TableKey(PRODUCT, row.reference())));
            }
        });
        Map<TableKey, byte[]> slice = new HashMap<>();
        rows.forEach((key, row) -> {
            if (keys.contains(key)) {
                slice.put(key, row.image());
            }
        });
        return slice;
    }
}
