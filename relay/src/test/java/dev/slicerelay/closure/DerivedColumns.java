package dev.slicerelay.closure;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.Rule;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Nullable columns that no key or rule uses, added to a definition of {@link RandomDefinitions}. They precede the other
 * columns, so each change moves the key, foreign key and rule columns. A value is a function of the column id and the row.
 */
public record DerivedColumns(Map<Integer, List<Column>> columnsByTable) {
    public static final DerivedColumns NONE = new DerivedColumns(Map.of());

    private static final List<String> TYPES = List.of("character varying(9)", "text", "integer", "bigint");

    /** Adds, drops, retypes or replaces a column of one table, or changes its initial value. Names and ids are reused. */
    public DerivedColumns changeColumn(RandomGenerator random, int tableCount) {
        // Successive changes of one table are the hard case.
        int table = random.nextInt(4) == 0 ? random.nextInt(tableCount) : tableCount - 1;
        int id = random.nextInt(1000, 1004);
        List<Column> columns = new ArrayList<>(getColumns(table));
        String name = "derived" + id / 2;
        String initialValue = random.nextBoolean() ? null : Integer.toString(random.nextInt(1, 4));
        if (!columns.isEmpty() && random.nextInt(4) == 0) {
            columns.add(columns.removeLast().withInitialValue(initialValue));
        } else if (!columns.removeIf(column -> column.name().equals(name)) || random.nextInt(3) == 0) {
            int type = random.nextInt(TYPES.size());
            boolean isText = type < 2;
            columns.add(new Column(
                    id, name, isText ? ValueKind.TEXT : ValueKind.INTEGER, 0, TYPES.get(type), false, initialValue));
        }
        Map<Integer, List<Column>> changed = new HashMap<>(columnsByTable);
        changed.put(table, columns);
        return new DerivedColumns(changed);
    }

    public Definition extendDefinition(Definition base) {
        List<Table> tables = new ArrayList<>();
        for (Table table : base.schema().tables()) {
            int index = tables.size();
            tables.add(new Table(
                    table.id(),
                    table.namespace(),
                    table.name(),
                    Stream.concat(getColumns(index).stream(), table.columns().stream())
                            .toList(),
                    shiftColumns(index, table.keyColumns()),
                    table.uniqueKeys().stream()
                            .map(key -> shiftColumns(index, key))
                            .toList(),
                    List.of()));
        }
        List<ForeignKey> keys = base.schema().foreignKeys().stream()
                .map(key -> new ForeignKey(
                        key.name(),
                        key.childTable(),
                        shiftColumns(key.childTable(), key.childColumns()),
                        key.parentTable(),
                        shiftColumns(key.parentTable(), key.parentColumns()),
                        key.enforced(),
                        key.where()))
                .toList();
        List<Rule> rules = base.rules().stream()
                .map(rule -> shiftRule(base.schema(), rule))
                .toList();
        return new Definition(base.id(), new Schema(base.schema().catalogId(), tables, keys), 0, true, rules);
    }

    public byte[] extendImage(Schema base, int table, byte[] image) {
        Row row = new RowReader(base.getTable(table).columns()).wrap(image);
        RowWriter writer = new RowWriter(getColumns(table).size() + row.getColumnCount());
        for (Column column : getColumns(table)) {
            long value = Hashing.addLong(row.computeHash(), column.id()) & 3;
            if (value == 0) {
                writer.addNull();
            } else if (column.kind().isLong()) {
                writer.addLong(value);
            } else {
                writer.addString(Long.toString(value));
            }
        }
        IntStream.range(0, row.getColumnCount()).forEach(column -> writer.addValue(row, column));
        return writer.finishRow();
    }

    private Rule shiftRule(Schema base, Rule rule) {
        int shift = getColumns(rule.table()).size();
        Rule.Selector selector = Rule.intersectSelectors(rule.listSelectors().stream()
                .map(basic ->
                        basic instanceof Rule.OfficeColumn(int column) ? new Rule.OfficeColumn(column + shift) : basic)
                .toList());
        Rule.Filter filter = rule.filter();
        if (filter != null && filter.predicates() instanceof RandomConditions.Window window) {
            List<Column> columns = Stream.concat(
                            getColumns(rule.table()).stream(), base.getTable(rule.table()).columns().stream())
                    .toList();
            return new Rule(
                    rule.table(),
                    selector,
                    RandomConditions.Window.createFilter(window.condition(), columns),
                    rule.line());
        }
        Rule.Filter shifted = filter == null
                ? null
                : new Rule.Filter(filter.sql(), filter.signature(), row -> {
                    List<Column> columns = base.getTable(rule.table()).columns();
                    RowWriter writer = new RowWriter(columns.size());
                    IntStream.range(0, columns.size()).forEach(column -> writer.addValue(row, column + shift));
                    return filter.createPredicate(0).test(new RowReader(columns).wrap(writer.finishRow()));
                });
        return new Rule(rule.table(), selector, shifted, rule.line());
    }

    private List<Integer> shiftColumns(int table, List<Integer> columns) {
        return columns.stream().map(column -> column + getColumns(table).size()).toList();
    }

    private List<Column> getColumns(int table) {
        return columnsByTable.getOrDefault(table, List.of());
    }
}
