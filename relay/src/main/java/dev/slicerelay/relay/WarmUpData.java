package dev.slicerelay.relay;

import dev.slicerelay.closure.SliceStore;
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
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** The generated rows of a {@link WarmUp}: lists of prices, whose products the offices also hold through their own orders. */
final class WarmUpData {
    /** The number of lists that {@link #writeMove} takes. */
    static final int LARGE_LIST_COUNT = 2;

    private static final int LIST_COUNT = 64;
    private static final int LARGE_LIST_SIZE = 24_000;
    private static final int FIRST_REFERENCE_COLUMN = 3;

    private final int officeCount;

    /** The number of offices of a list. A move gives it to five times as many. */
    private final int listOfficeCount;

    private enum Entity {
        OFFICE(0),
        KIND(500),
        PRODUCT(48_000, KIND),
        LIST(LIST_COUNT),
        ASSIGNMENT(0, OFFICE, LIST),
        PRICE(200_000, LIST, PRODUCT),
        CUSTOMER(10_000, OFFICE),
        ORDER_LINE(60_000, CUSTOMER, PRODUCT);

        private final int rowCount;

        @SuppressWarnings("ImmutableEnumChecker") // The list is unmodifiable.
        private final List<Entity> parents;

        Entity(int rowCount, Entity... parents) {
            this.rowCount = rowCount;
            this.parents = List.of(parents);
        }
    }

    /** The representation of office sets depends on {@code officeCount}. */
    WarmUpData(int officeCount) {
        this.officeCount = Math.max(6, officeCount);
        listOfficeCount = Math.clamp(officeCount / 40, 1, 100);
    }

    @SuppressWarnings("EnumOrdinal") // The tables are in the order of the constants.
    private static int getTable(Entity entity) {
        return entity.ordinal();
    }

    static Definition createDefinition() {
        List<Table> tables = new ArrayList<>();
        List<ForeignKey> keys = new ArrayList<>();
        List<Rule> rules = new ArrayList<>();
        for (Entity entity : Entity.values()) {
            int table = getTable(entity);
            int firstKey = keys.size();
            List<Column> columns = new ArrayList<>(List.of(
                    new Column(1, "id", ValueKind.INTEGER, 0, "bigint", true),
                    new Column(2, "amount", ValueKind.INTEGER, 0, "bigint", false),
                    new Column(3, "name", ValueKind.TEXT, 0, "text", false)));
            for (Entity parent : entity.parents) {
                keys.add(new ForeignKey(
                        "key_" + keys.size(), table, List.of(columns.size()), getTable(parent), List.of(0)));
                columns.add(new Column(columns.size() + 1, parent + "_id", ValueKind.INTEGER, 0, "bigint", true));
            }
            tables.add(new Table(
                    table,
                    "public",
                    entity.name().toLowerCase(Locale.ROOT),
                    columns,
                    List.of(0),
                    List.of(),
                    List.of()));
            if (entity == Entity.ASSIGNMENT || entity == Entity.CUSTOMER) {
                rules.add(new Rule(table, new Rule.OfficeColumn(FIRST_REFERENCE_COLUMN), null, rules.size() + 1));
            } else if (entity == Entity.PRICE || entity == Entity.ORDER_LINE) {
                rules.add(new Rule(table, new Rule.ChildOf(firstKey), null, rules.size() + 1));
            }
            if (entity == Entity.ASSIGNMENT) {
                rules.add(new Rule(getTable(Entity.LIST), new Rule.ParentOf(firstKey + 1), null, rules.size() + 1));
            }
        }
        return new Definition(1, new Schema(1, tables, keys), getTable(Entity.OFFICE), true, rules);
    }

    /** Returns the number of offices, with the ids from 0, that a move concerns. */
    int getMovingOfficeCount() {
        return 6 * listOfficeCount;
    }

    void loadRows(SliceStore store) {
        for (Entity entity : Entity.values()) {
            for (int first = 0; first < getRowCount(entity); first += 4096) {
                store.loadRows(
                        getTable(entity),
                        IntStream.range(first, Math.min(getRowCount(entity), first + 4096))
                                .mapToObj(id -> createRow(entity, id, 0))
                                .toList());
            }
        }
    }

    /** Takes a large list from its offices and gives it to others, or undoes that. */
    void writeMove(SliceStore store, int list, boolean isForward) {
        for (int office = 0; office < getMovingOfficeCount(); office++) {
            boolean isFirstOffice = office < listOfficeCount;
            int id = isFirstOffice ? list * listOfficeCount + office : -office - list * getMovingOfficeCount();
            if (isForward == isFirstOffice) {
                RowWriter key = new RowWriter(1);
                key.addLong(id);
                store.deleteRow(getTable(Entity.ASSIGNMENT), key.finishRow());
            } else {
                store.upsertRow(getTable(Entity.ASSIGNMENT), encodeRow(Entity.ASSIGNMENT, id, 0, office, list));
            }
        }
    }

    /** Updates {@code count} prices, products and customers, and inserts as many order lines. {@code version} counts the calls. */
    void writeChanges(SliceStore store, int version, int count) {
        for (int index = version * count; index < (version + 1) * count; index++) {
            for (Entity entity : List.of(Entity.PRICE, Entity.PRODUCT, Entity.CUSTOMER)) {
                store.upsertRow(getTable(entity), createRow(entity, chooseId(entity, index), version));
            }
            store.upsertRow(
                    getTable(Entity.ORDER_LINE), createRow(Entity.ORDER_LINE, Entity.ORDER_LINE.rowCount + index, 0));
        }
    }

    private int getRowCount(Entity entity) {
        return switch (entity) {
            case OFFICE -> officeCount;
            case ASSIGNMENT -> LIST_COUNT * listOfficeCount;
            default -> entity.rowCount;
        };
    }

    private int chooseId(Entity entity, long seed) {
        return Math.floorMod(Hashing.addLong(getTable(entity), seed), getRowCount(entity));
    }

    private byte[] createRow(Entity entity, int id, int version) {
        int[] references =
                entity.parents.stream().mapToInt(parent -> chooseId(parent, id)).toArray();
        if (entity == Entity.ASSIGNMENT) {
            references[1] = id / listOfficeCount;
            references[0] = references[1] < LARGE_LIST_COUNT ? id % listOfficeCount : references[0];
        } else if (entity == Entity.PRICE) {
            references[0] = id < LARGE_LIST_COUNT * LARGE_LIST_SIZE
                    ? id / LARGE_LIST_SIZE
                    : LARGE_LIST_COUNT + id / 2048 % (LIST_COUNT - LARGE_LIST_COUNT);
        }
        return encodeRow(entity, id, version, references);
    }

    private static byte[] encodeRow(Entity entity, int id, int version, int... references) {
        RowWriter writer = new RowWriter(FIRST_REFERENCE_COLUMN + references.length);
        long hash = Hashing.addLong(version, id);
        writer.addLong(id);
        if (hash % 8 == 0) {
            writer.addNull();
        } else {
            writer.addLong(hash >>> 40);
        }
        writer.addString(entity + " " + Long.toHexString(hash >>> (id & 63)));
        for (int reference : references) {
            writer.addLong(reference);
        }
        return writer.finishRow();
    }
}
