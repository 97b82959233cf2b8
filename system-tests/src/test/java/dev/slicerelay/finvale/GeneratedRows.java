package dev.slicerelay.finvale;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.finvale.TableDefinition.ColumnDefinition;
import dev.slicerelay.finvale.TableDefinition.Reference;
import dev.slicerelay.finvale.TableDefinition.Value;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.PostgresText;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.Rule;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * Finvale's rows as images, without a database. A row is a function of its table, its id and a version. Values come from pools that
 * {@link ValueType} fills, and references follow the distributions of {@link Generator}.
 */
final class GeneratedRows {
    /** How the rows differ from those of {@link Generator}. */
    enum Shape {
        FINVALE,
        /** Ids and storage order are unrelated to the row's list or customer. */
        INTERLEAVED,
        /** Every key but that of the offices is a random uuid. */
        UUID,
        /** Each row has 250 more bytes of text. */
        WIDE,
        /** The rows have only their keys and references. The key graph is that of {@link #FINVALE}, and is built sooner. */
        NARROW
    }

    private static final int POOL_SIZE = 1 << 16;
    private static final int WIDE_COLUMN_COUNT = 4;
    private static final long PRIME = 2_654_435_761L;

    final List<TableDefinition> tables = TableDefinition.ALL.stream()
            .filter(table -> table.group() != TableDefinition.Group.HEAD_OFFICE)
            .toList();

    private final Dataset dataset;
    private final Shape shape;
    private final Map<String, Integer> tableIndexes = new HashMap<>();
    private final Map<ValueType, ValuePool> pools = new EnumMap<>(ValueType.class);
    private final List<List<ColumnDefinition>> columns = new ArrayList<>();
    private final long[] rowCounts;

    /** By table, the factors of the permutation of its ids and of the inverse. */
    private final long[] factors;

    private final long[] inverseFactors;
    private final long[] firstPriceIds;
    private final List<long[]> assignments = new ArrayList<>();

    GeneratedRows(Dataset dataset, Shape shape) {
        this.dataset = dataset;
        this.shape = shape;
        rowCounts = tables.stream()
                .mapToLong(table -> dataset.getRowCount(table.name()))
                .toArray();
        factors = new long[tables.size()];
        inverseFactors = new long[tables.size()];
        for (TableDefinition table : tables) {
            int index = tableIndexes.size();
            tableIndexes.put(table.name(), index);
            boolean isOwned = table.group() == TableDefinition.Group.CUSTOMER
                    || table.name().equals("price");
            factors[index] = shape == Shape.INTERLEAVED && isOwned ? PRIME % rowCounts[index] : 1;
            inverseFactors[index] = BigInteger.valueOf(factors[index])
                    .modInverse(BigInteger.valueOf(rowCounts[index]))
                    .longValue();
            columns.add(new ArrayList<>(table.columns()));
            columns.getLast().removeIf(column -> shape == Shape.NARROW && column instanceof Value);
            for (int count = 0; shape == Shape.WIDE && count < WIDE_COLUMN_COUNT; count++) {
                columns.getLast().add(new Value("note_" + count, ValueType.SENTENCE));
            }
        }
        firstPriceIds =
                dataset.getLists().stream().mapToLong(PriceList::firstPriceId).toArray();
        dataset.getLists()
                .forEach(list -> list.offices().forEach(office -> assignments.add(new long[] {office, list.id()})));
        SplittableRandom random = new SplittableRandom(1);
        for (ValueType type : ValueType.values()) {
            pools.put(type, new ValuePool(type, random));
        }
    }

    /** Values of one type, in arrays that stay cached. */
    private static final class ValuePool {
        private final long[] values = new long[POOL_SIZE];
        private final BitSet nulls = new BitSet();
        private final ByteWriter strings = new ByteWriter();

        ValuePool(ValueType type, SplittableRandom random) {
            for (int index = 0; index < POOL_SIZE; index++) {
                Row value = parseValue(type, type.generateValue(random));
                nulls.set(index, value.isNull(0));
                values[index] = value.isLong(0) ? value.getLong(0) : ((long) strings.size() << 32) | value.getLength(0);
                if (!value.isLong(0)) {
                    strings.writeRaw(value.getArray(), value.getOffset(0), value.getLength(0));
                }
            }
        }

        void addValue(RowWriter writer, int index) {
            if (nulls.get(index)) {
                writer.addNull();
            } else if (strings.size() == 0) {
                writer.addLong(values[index]);
            } else {
                writer.addBytes(strings.getArray(), (int) (values[index] >>> 32), (int) values[index]);
            }
        }
    }

    private static Row parseValue(ValueType type, String text) {
        Column column = createColumn(1, "value", type);
        RowWriter writer = new RowWriter(1);
        if (text.equals("\\N")) {
            writer.addNull();
        } else {
            PostgresText.parseValue(
                    column, type == ValueType.TIMESTAMP ? text.replace('T', ' ').replace("Z", "+00") : text, writer);
        }
        return new RowReader(List.of(column)).wrap(writer.finishRow());
    }

    private static Column createColumn(int id, String name, ValueType type) {
        ValueKind kind = switch (type) {
            case FLAG -> ValueKind.BOOLEAN;
            case QUANTITY -> ValueKind.INTEGER;
            case MONEY, PERCENT, MEASURE -> ValueKind.DECIMAL;
            case DATE -> ValueKind.DATE;
            case TIMESTAMP -> ValueKind.TIMESTAMPTZ;
            default -> ValueKind.TEXT;
        };
        int scale = type == ValueType.MEASURE ? 3 : kind == ValueKind.DECIMAL ? 2 : 0;
        return new Column(id, name, kind, scale, type.getDeclaration().replace(" NOT NULL", ""), false);
    }

    private Column createKeyColumn(int id, String name, int keyTable) {
        return hasUuidKey(keyTable)
                ? new Column(id, name, ValueKind.TEXT, 0, "uuid", true)
                : new Column(id, name, ValueKind.INTEGER, 0, "bigint", true);
    }

    private boolean hasUuidKey(int table) {
        return shape == Shape.UUID && tables.get(table).group() != TableDefinition.Group.OFFICE;
    }

    int findTable(String name) {
        return requireNonNull(tableIndexes.get(name));
    }

    long getRowCount(int table) {
        return rowCounts[table];
    }

    /** Returns the equivalent of {@code rules.yaml}. */
    Definition createDefinition() {
        List<Table> schemaTables = new ArrayList<>();
        List<ForeignKey> keys = new ArrayList<>();
        List<Rule> rules = new ArrayList<>();
        for (int table = 0; table < tables.size(); table++) {
            String name = tables.get(table).name();
            List<Column> tableColumns = new ArrayList<>(List.of(createKeyColumn(1, "id", table)));
            if (tables.get(table).group() == TableDefinition.Group.REFERENCE) {
                rules.add(new Rule(table, new Rule.AllOffices(), null, rules.size() + 1));
            } else if (name.equals("office")) {
                rules.add(new Rule(table, new Rule.OfficeColumn(0), null, rules.size() + 1));
            }
            for (ColumnDefinition column : columns.get(table)) {
                int index = tableColumns.size();
                switch (column) {
                    case Value value -> tableColumns.add(createColumn(index + 1, value.name(), value.type()));
                    case Reference reference -> {
                        int parent = findTable(reference.parent());
                        tableColumns.add(createKeyColumn(index + 1, reference.getName(), parent));
                        if (reference.selectsRow()) {
                            rules.add(new Rule(table, new Rule.ChildOf(keys.size()), null, rules.size() + 1));
                        } else if (reference.parent().equals("office")) {
                            rules.add(new Rule(table, new Rule.OfficeColumn(index), null, rules.size() + 1));
                        } else if (name.equals("office_price_list")) {
                            rules.add(new Rule(parent, new Rule.ParentOf(keys.size()), null, rules.size() + 1));
                        }
                        keys.add(new ForeignKey(
                                name + "_" + reference.getName(), table, List.of(index), parent, List.of(0)));
                    }
                }
            }
            schemaTables.add(new Table(table, "public", name, tableColumns, List.of(0), List.of(), List.of()));
        }
        return new Definition(1, new Schema(1, schemaTables, keys), findTable("office"), true, rules);
    }

    /** Returns the id, in the numbering of {@link Generator}, of the row that is stored at {@code position}, which starts at 1. */
    long findStoredId(int table, long position) {
        return 1 + (position - 1) * inverseFactors[table] % rowCounts[table];
    }

    /** Returns a row. {@code firstParents} replace the ids of its first references. */
    byte[] createRow(int table, long id, long version, long... firstParents) {
        RowWriter writer = new RowWriter(1 + columns.get(table).size());
        addKey(writer, table, id);
        long rowHash = Hashing.addLong(Hashing.addLong(1, table), id);
        int referenceCount = 0;
        int lastColumn = tables.get(table).columns().size() - 1;
        for (int index = 0; index < columns.get(table).size(); index++) {
            long hash = Hashing.addLong(rowHash, index == lastColumn ? index + (version << 8) : index);
            switch (columns.get(table).get(index)) {
                case Value value -> requireNonNull(pools.get(value.type())).addValue(writer, (int) (hash >>> 48));
                case Reference reference -> {
                    int parent = findTable(reference.parent());
                    addKey(
                            writer,
                            parent,
                            referenceCount < firstParents.length
                                    ? firstParents[referenceCount]
                                    : findParentId(table, id, reference, parent, new SplittableRandom(hash)));
                    referenceCount++;
                }
            }
        }
        return writer.finishRow();
    }

    byte[] createKey(int table, long id) {
        RowWriter writer = new RowWriter(1);
        addKey(writer, table, id);
        return writer.finishRow();
    }

    private void addKey(RowWriter writer, int table, long id) {
        if (hasUuidKey(table)) {
            long high = Hashing.addLong(Hashing.addLong(2, table), id);
            writer.addString(new UUID(high, Hashing.addLong(high, id)).toString());
        } else {
            writer.addLong(id > rowCounts[table] ? id : 1 + (id - 1) * factors[table] % rowCounts[table]);
        }
    }

    private long findParentId(int table, long id, Reference reference, int parent, SplittableRandom random) {
        String name = tables.get(table).name();
        boolean referencesList = reference.parent().equals("price_list");
        if (name.equals("office_price_list")) {
            return assignments.get((int) id - 1)[referencesList ? 1 : 0];
        }
        if (name.equals("price")) {
            int index = Arrays.binarySearch(firstPriceIds, id);
            PriceList list = dataset.getLists().get(index < 0 ? ~index - 1 : index);
            return referencesList
                    ? list.id()
                    : list.getProductId((int) ((id - list.firstPriceId()) * PRIME % list.priceCount()));
        }
        long customerCount = rowCounts[findTable("customer")];
        if (reference.selectsRow() && rowCounts[table] % customerCount == 0 && rowCounts[parent] % customerCount == 0) {
            long parentsPerCustomer = rowCounts[parent] / customerCount;
            return (id - 1) / (rowCounts[table] / customerCount) * parentsPerCustomer
                    + 1
                    + random.nextLong(parentsPerCustomer);
        }
        return 1
                + (reference.parent().equals("product")
                        ? Zipf.drawIndex(random, rowCounts[parent])
                        : random.nextLong(rowCounts[parent]));
    }

    /** Returns the id of the row of {@code office_price_list} that assigns {@code list} to {@code office}. */
    long findAssignment(long office, long list) {
        return 1L
                + IntStream.range(0, assignments.size())
                        .filter(index -> Arrays.equals(assignments.get(index), new long[] {office, list}))
                        .findFirst()
                        .orElseThrow();
    }
}
