package dev.slicerelay.closure;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.Rule;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.LongStream;

/**
 * Generates rows in the proportions of the Finvale workload, without a database. Every table has the columns id, version,
 * description, and then its references. A row is a function of its table and id.
 */
public final class SyntheticFinvale {
    /** A table, with its row count in a database of 400 million rows and the tables that it references. */
    public enum Entity {
        BRANCH(0),
        CURRENCY(100_000),
        FAMILY(2_000),
        KIND(40_000, "FAMILY", "KIND"),
        BRAND(200_000),
        SUPPLIER(700_000),
        PRODUCT(5_000_000, "KIND", "BRAND", "SUPPLIER"),
        PRICE_LIST(2_000, "CURRENCY"),
        ASSIGNMENT(0, "BRANCH", "PRICE_LIST"),
        PRICE(120_000_000, "PRICE_LIST", "PRODUCT", "CURRENCY"),
        CUSTOMER(3_000_000, "BRANCH"),
        ADDRESS(6_000_000, "CUSTOMER"),
        SALES_ORDER(36_000_000, "CUSTOMER", "ADDRESS"),
        ORDER_LINE(108_000_000, "SALES_ORDER", "PRODUCT"),
        INVOICE(27_000_000, "SALES_ORDER", "CURRENCY"),
        INVOICE_LINE(54_000_000, "INVOICE", "ORDER_LINE"),
        PAYMENT(22_000_000, "INVOICE"),
        SHIPMENT(18_000_000, "SALES_ORDER", "ADDRESS");

        private final long fullRowCount;
        private final String parentNames;

        Entity(long fullRowCount, String... parentNames) {
            this.fullRowCount = fullRowCount;
            this.parentNames = String.join("\n", parentNames);
        }
    }

    /** The first lists are the large ones. Each is assigned to the first {@link #LOSING_OFFICES} offices. */
    public static final int LARGE_LISTS = 8;

    public static final int LOSING_OFFICES = 40;
    public static final int GAINING_OFFICES = 200;
    private static final KeyShape KEYS = KeyShape.valueOf(System.getProperty("benchmark.keys", "INTEGER"));
    private static final int FIRST_REFERENCE = KEYS.getColumnCount() + 2;
    private static final List<List<Entity>> PARENTS = Arrays.stream(Entity.values())
            .map(entity -> entity.parentNames.lines().map(Entity::valueOf).toList())
            .toList();

    private final long[] rowCounts;
    private final long largeListSize;

    public SyntheticFinvale(long totalRows, int officeCount) {
        rowCounts = Arrays.stream(Entity.values())
                .mapToLong(entity -> Math.max(20, entity.fullRowCount * totalRows / 400_000_000))
                .toArray();
        largeListSize = Math.min(300_000, getRowCount(Entity.PRICE) / (2 * LARGE_LISTS));
        rowCounts[Entity.BRANCH.ordinal()] = officeCount;
        rowCounts[Entity.PRODUCT.ordinal()] = Math.max(getRowCount(Entity.PRODUCT), 2 * largeListSize);
        rowCounts[Entity.ASSIGNMENT.ordinal()] = getRowCount(Entity.PRICE_LIST) * LOSING_OFFICES;
    }

    public static Definition createDefinition() {
        List<Table> tables = new ArrayList<>();
        List<ForeignKey> keys = new ArrayList<>();
        List<Rule> rules = new ArrayList<>();
        for (Entity entity : Entity.values()) {
            int table = entity.ordinal();
            int firstKey = keys.size();
            List<Column> columns = new ArrayList<>();
            List<Integer> keyColumns = KEYS.addColumns(columns, "id");
            columns.add(new Column(columns.size() + 1, "version", ValueKind.INTEGER, 0, "bigint", true));
            columns.add(new Column(columns.size() + 1, "description", ValueKind.TEXT, 0, "text", true));
            for (Entity parent : PARENTS.get(table)) {
                List<Integer> reference = selectKey(parent, KEYS.addColumns(columns, getName(parent) + "_id"));
                keys.add(new ForeignKey(
                        getName(entity) + "_" + getName(parent),
                        table,
                        reference,
                        parent.ordinal(),
                        selectKey(parent, keyColumns)));
            }
            tables.add(new Table(
                    table, "public", getName(entity), columns, selectKey(entity, keyColumns), List.of(), List.of()));
            if (entity == Entity.CURRENCY) {
                rules.add(new Rule(table, new Rule.AllOffices(), null, rules.size() + 1));
            } else if (entity == Entity.ASSIGNMENT || entity == Entity.CUSTOMER) {
                rules.add(new Rule(table, new Rule.OfficeColumn(FIRST_REFERENCE), null, rules.size() + 1));
            } else if (entity.compareTo(Entity.PRICE) >= 0) {
                rules.add(new Rule(table, new Rule.ChildOf(firstKey), null, rules.size() + 1));
            }
            if (entity == Entity.ASSIGNMENT) {
                rules.add(
                        new Rule(Entity.PRICE_LIST.ordinal(), new Rule.ParentOf(firstKey + 1), null, rules.size() + 1));
            }
        }
        return new Definition(1, new Schema(1, tables, keys), 0, true, rules);
    }

    /** The key of the offices table has one column. */
    private static List<Integer> selectKey(Entity entity, List<Integer> columns) {
        return entity == Entity.BRANCH ? columns.subList(0, 1) : columns;
    }

    private static String getName(Entity entity) {
        return entity.name().toLowerCase(Locale.ROOT);
    }

    long getRowCount(Entity entity) {
        return rowCounts[entity.ordinal()];
    }

    /** Passes all rows to {@link SliceStore#loadRows}, from several threads. */
    public void loadInto(SliceStore sliceStore) {
        for (Entity entity : Entity.values()) {
            long rowCount = getRowCount(entity);
            LongStream.range(0, Math.ceilDiv(rowCount, 2000))
                    .parallel()
                    .forEach(part -> sliceStore.loadRows(
                            entity.ordinal(),
                            LongStream.range(2000 * part, Math.min(rowCount, 2000 * (part + 1)))
                                    .mapToObj(id -> createRow(entity, id, 0))
                                    .toList()));
        }
    }

    byte[] createRow(Entity entity, long id, long version) {
        List<Entity> parents = PARENTS.get(entity.ordinal());
        long[] references = new long[parents.size()];
        Arrays.setAll(references, index -> getParentId(entity, id, parents.get(index)));
        return encodeRow(id, version, references);
    }

    private long getParentId(Entity entity, long id, Entity parent) {
        long parentCount = getRowCount(parent);
        double uniform = (Hashing.addLong(parent.ordinal(), id) >>> 11) * 0x1p-53;
        if (entity == Entity.PRICE && parent != Entity.CURRENCY) {
            long smallId = id - LARGE_LISTS * largeListSize;
            long smallListSize = Math.ceilDiv(
                    getRowCount(entity) - LARGE_LISTS * largeListSize, getRowCount(Entity.PRICE_LIST) - LARGE_LISTS);
            long list = smallId < 0 ? id / largeListSize : LARGE_LISTS + smallId / smallListSize;
            // A prime stride gives the prices of a list distinct products, scattered over the key range.
            return parent == Entity.PRICE_LIST
                    ? list
                    : (id * 2_654_435_761L + (Hashing.addLong(0, list) >>> 32)) % parentCount;
        }
        if (entity == Entity.ASSIGNMENT && parent == Entity.BRANCH && id < LARGE_LISTS * LOSING_OFFICES) {
            return id % LOSING_OFFICES;
        }
        return switch (parent) {
            case KIND -> entity == parent ? id / 8 : (long) (uniform * parentCount);
            case PRODUCT -> ((long) Math.pow((double) parentCount, uniform)) * 2_654_435_761L % parentCount;
            case BRANCH, CURRENCY, FAMILY, BRAND, SUPPLIER -> (long) (uniform * parentCount);
            default -> id * parentCount / getRowCount(entity);
        };
    }

    public static byte[] encodeRow(long id, long version, long... references) {
        RowWriter writer = new RowWriter(FIRST_REFERENCE + KEYS.getColumnCount() * references.length);
        KEYS.addValues(writer, id);
        writer.addLong(version);
        writer.addString("description of " + id);
        for (long reference : references) {
            KEYS.addValues(writer, reference);
        }
        return writer.finishRow();
    }

    public static byte[] encodeKey(long id) {
        RowWriter writer = new RowWriter(KEYS.getColumnCount());
        KEYS.addValues(writer, id);
        return writer.finishRow();
    }

    /** Writes the move of a large list out of its first offices and into the next {@link #GAINING_OFFICES}, or back. */
    public void moveList(SliceStore sliceStore, long list, boolean isForward) {
        for (int office = 0; office < LOSING_OFFICES + GAINING_OFFICES; office++) {
            long id = office < LOSING_OFFICES
                    ? list * LOSING_OFFICES + office
                    : getRowCount(Entity.ASSIGNMENT) + 1000 * list + office;
            if (isForward == (office < LOSING_OFFICES)) {
                sliceStore.deleteRow(Entity.ASSIGNMENT.ordinal(), encodeKey(id));
            } else {
                sliceStore.upsertRow(Entity.ASSIGNMENT.ordinal(), encodeRow(id, 0, office, list));
            }
        }
    }
}
