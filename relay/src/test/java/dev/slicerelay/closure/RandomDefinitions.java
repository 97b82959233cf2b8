package dev.slicerelay.closure;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.Rule;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Generates schemas and rules with cycles, composite and text keys, and references to unique keys. Table 0 is the offices
 * table. Every table starts with the columns named here, and all its other non-key columns are nullable.
 */
public final class RandomDefinitions {
    /** The number of the write that last changed the row. */
    public static final int VERSION_COLUMN = 0;

    static final int OFFICE_COLUMN = 1;
    static final int FLAG_COLUMN = 2;

    private static final List<List<ValueKind>> KEY_SHAPES = List.of(
            List.of(ValueKind.INTEGER),
            List.of(ValueKind.TEXT),
            List.of(ValueKind.INTEGER),
            List.of(ValueKind.PADDED_TEXT),
            List.of(ValueKind.INTEGER, ValueKind.TEXT));

    private RandomDefinitions() {}

    public static Definition createDefinition(RandomGenerator random) {
        int tableCount = random.nextInt(2, 8);
        List<List<Column>> columns = new ArrayList<>();
        List<List<List<Integer>>> keys = new ArrayList<>();
        List<ValueKind> officeShape = KEY_SHAPES.get(random.nextInt(2));
        for (int table = 0; table < tableCount; table++) {
            List<Column> tableColumns = new ArrayList<>();
            addColumns(tableColumns, List.of(ValueKind.INTEGER, officeShape.getFirst(), ValueKind.INTEGER), false);
            keys.add(List.of(
                    addColumns(tableColumns, table == 0 ? officeShape : chooseElement(random, KEY_SHAPES), true),
                    addColumns(tableColumns, chooseElement(random, KEY_SHAPES), false)));
            columns.add(tableColumns);
        }
        List<ForeignKey> foreignKeys = new ArrayList<>();
        for (int[] pair : chooseTablePairs(random, tableCount)) {
            List<Integer> key = keys.get(pair[1]).get(random.nextInt(4) == 0 ? 1 : 0);
            List<Integer> referenced = random.nextBoolean() ? key : key.reversed();
            List<ValueKind> shape = referenced.stream()
                    .map(column -> columns.get(pair[1]).get(column).kind())
                    .toList();
            foreignKeys.add(new ForeignKey(
                    "fk" + foreignKeys.size(),
                    pair[0],
                    addColumns(columns.get(pair[0]), shape, false),
                    pair[1],
                    referenced));
        }
        List<Table> tables = IntStream.range(0, tableCount)
                .mapToObj(table -> new Table(
                        table + 1L,
                        "public",
                        "t" + table,
                        columns.get(table),
                        keys.get(table).get(0),
                        List.of(keys.get(table).get(1)),
                        List.of()))
                .toList();
        Schema schema = new Schema(1, tables, foreignKeys);
        return new Definition(random.nextLong(), schema, 0, true, createRules(random, schema));
    }

    /** Returns (child, parent) pairs. Parents come first, except in a cycle of adjacent tables. */
    private static List<int[]> chooseTablePairs(RandomGenerator random, int tableCount) {
        List<int[]> pairs = new ArrayList<>();
        for (int table = 0; table < tableCount; table++) {
            for (int count = table == 0 ? 0 : random.nextInt(1, 4); count > 0; count--) {
                pairs.add(new int[] {table, random.nextInt(table)});
            }
            if (random.nextInt(4) == 0) {
                int last = Math.min(tableCount - 1, table + random.nextInt(3));
                pairs.add(new int[] {table, last});
                IntStream.range(table, last).forEach(parent -> pairs.add(new int[] {parent + 1, parent}));
            }
        }
        return pairs;
    }

    /** Returns rules for a schema of {@link #createDefinition}. */
    public static List<Rule> createRules(RandomGenerator random, Schema schema) {
        List<Rule> rules = new ArrayList<>();
        for (int line = random.nextInt(1, 3 * schema.tables().size()); line > 0; line--) {
            int key = random.nextInt(schema.foreignKeys().size());
            ForeignKey foreignKey = schema.foreignKeys().get(key);
            int table = random.nextInt(schema.tables().size());
            Rule.Filter filter = random.nextInt(3) == 0 ? createFilter(random.nextInt(1, 4)) : null;
            rules.add(
                    switch (line == 1 ? 0 : random.nextInt(12)) {
                        case 0, 1 -> new Rule(table, new Rule.OfficeColumn(OFFICE_COLUMN), filter, line);
                        case 2 -> new Rule(table, new Rule.AllOffices(), filter == null ? createFilter(3) : null, line);
                        case 3, 4, 5 -> new Rule(foreignKey.parentTable(), new Rule.ParentOf(key), filter, line);
                        default -> new Rule(foreignKey.childTable(), new Rule.ChildOf(key), filter, line);
                    });
        }
        return rules;
    }

    /** Returns {@code base} with further selectors in about half of its rules. */
    public static Definition addIntersections(RandomGenerator random, Definition base) {
        Schema schema = base.schema();
        List<Rule> rules = new ArrayList<>(base.rules());
        for (int index = 0; index < rules.size(); index++) {
            Rule rule = rules.get(index);
            if (rule.line() > 1 && random.nextBoolean()) {
                List<Rule.BasicSelector> selectors = new ArrayList<>(rule.listSelectors());
                for (int count = random.nextInt(1, 3); count > 0; count--) {
                    selectors.add(chooseElement(random, listSelectors(schema, rule.table())));
                }
                rules.set(
                        index, new Rule(rule.table(), Rule.intersectSelectors(selectors), rule.filter(), rule.line()));
            }
        }
        return new Definition(base.id(), schema, base.officesTable(), base.officesTableReplicated(), rules);
    }

    private static List<Rule.BasicSelector> listSelectors(Schema schema, int table) {
        List<Rule.BasicSelector> selectors = new ArrayList<>(List.of(new Rule.OfficeColumn(OFFICE_COLUMN)));
        for (int key = 0; key < schema.foreignKeys().size(); key++) {
            if (schema.foreignKeys().get(key).childTable() == table) {
                selectors.add(new Rule.ChildOf(key));
            }
            if (schema.foreignKeys().get(key).parentTable() == table) {
                selectors.add(new Rule.ParentOf(key));
            }
        }
        return selectors;
    }

    /** Returns {@code rules} with one predicate added, removed or replaced. */
    public static List<Rule> changeFilter(RandomGenerator random, List<Rule> rules) {
        List<Rule> changed = new ArrayList<>(rules);
        Rule rule = changed.remove(random.nextInt(rules.size()));
        Rule.Filter filter = random.nextInt(3) == 0 ? null : createFilter(random.nextInt(1, 4));
        changed.add(new Rule(rule.table(), rule.selector(), filter, rule.line()));
        return changed;
    }

    private static Rule.Filter createFilter(int minimum) {
        String sql = "\"c" + FLAG_COLUMN + "\" >= " + minimum;
        return new Rule.Filter(sql, sql, row -> !row.isNull(FLAG_COLUMN) && row.getLong(FLAG_COLUMN) >= minimum);
    }

    private static List<Integer> addColumns(List<Column> columns, List<ValueKind> kinds, boolean notNull) {
        for (ValueKind kind : kinds) {
            String sqlType = kind == ValueKind.INTEGER ? "bigint" : kind == ValueKind.TEXT ? "text" : "character(8)";
            columns.add(new Column(columns.size() + 1, "c" + columns.size(), kind, 0, sqlType, notNull));
        }
        return IntStream.range(columns.size() - kinds.size(), columns.size())
                .boxed()
                .toList();
    }

    static <T> T chooseElement(RandomGenerator random, List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
