package dev.slicerelay.closure;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.Rule;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * A selection from the tables, foreign keys and rules of a {@code base} definition of {@link RandomDefinitions}.
 *
 * @param tables the indexes in {@code base} of the selected tables, in any order and always with the offices table
 * @param rekeyedTables the tables whose key columns have other ids, as after a change of the primary key
 */
public record DefinitionVariant(
        Definition base,
        List<Integer> tables,
        Set<Integer> omittedKeys,
        Set<Integer> omittedRules,
        Set<Integer> rekeyedTables,
        DerivedColumns columns) {
    public static DefinitionVariant selectAll(Definition base) {
        List<Integer> tables =
                IntStream.range(0, base.schema().tables().size()).boxed().toList();
        return new DefinitionVariant(base, tables, Set.of(), Set.of(), Set.of(), DerivedColumns.NONE);
    }

    /** Returns a variant with one or more changes. */
    public DefinitionVariant changeRandomly(RandomGenerator random) {
        List<Integer> nextTables = new ArrayList<>(tables);
        Set<Integer> keys = new TreeSet<>(omittedKeys);
        Set<Integer> rules = new TreeSet<>(omittedRules);
        Set<Integer> rekeyed = new TreeSet<>(rekeyedTables);
        DerivedColumns nextColumns = columns;
        int tableCount = base.schema().tables().size();
        do {
            switch (random.nextInt(12)) {
                case 0 -> Collections.shuffle(nextTables, random);
                case 1, 2 -> toggleElement(nextTables, random.nextInt(1, tableCount));
                case 3 -> toggleElement(rekeyed, random.nextInt(1, tableCount));
                case 4 -> nextColumns = columns.changeColumn(random, tableCount);
                case 5, 6, 7 ->
                    toggleElement(
                            keys, random.nextInt(base.schema().foreignKeys().size()));
                default -> toggleElement(rules, random.nextInt(base.rules().size()));
            }
        } while (random.nextBoolean());
        return new DefinitionVariant(base, nextTables, keys, rules, rekeyed, nextColumns);
    }

    private static void toggleElement(Collection<Integer> elements, Integer element) {
        if (!elements.remove(element)) {
            elements.add(element);
        }
    }

    public Definition createDefinition() {
        Definition extended = columns.extendDefinition(base);
        List<ForeignKey> allKeys = extended.schema().foreignKeys();
        List<Integer> keys = IntStream.range(0, allKeys.size())
                .filter(key -> !omittedKeys.contains(key)
                        && tables.containsAll(List.of(
                                allKeys.get(key).childTable(), allKeys.get(key).parentTable())))
                .boxed()
                .toList();
        Schema schema = new Schema(
                base.schema().catalogId(),
                tables.stream()
                        .map(table -> rekeyTable(table, extended.schema().getTable(table)))
                        .toList(),
                keys.stream()
                        .map(allKeys::get)
                        .map(key -> key.withEnds(
                                tables.indexOf(key.childTable()),
                                tables.indexOf(key.parentTable()),
                                key.parentColumns()))
                        .toList());
        List<Rule> rules = IntStream.range(0, extended.rules().size())
                .filter(rule -> !omittedRules.contains(rule))
                .mapToObj(extended.rules()::get)
                .flatMap(rule -> selectRule(rule, keys).stream())
                .toList();
        long id = Hashing.hashBytes((schema + " " + omittedRules).getBytes(UTF_8));
        return new Definition(id, schema, tables.indexOf(0), true, rules);
    }

    private Table rekeyTable(int index, Table table) {
        List<Column> tableColumns = new ArrayList<>(table.columns());
        if (rekeyedTables.contains(index)) {
            table.keyColumns()
                    .forEach(column -> tableColumns.set(
                            column,
                            tableColumns
                                    .get(column)
                                    .withId(500 + tableColumns.get(column).id())));
        }
        return new Table(
                table.id(),
                table.namespace(),
                table.name(),
                tableColumns,
                table.keyColumns(),
                table.uniqueKeys(),
                List.of());
    }

    private Optional<Rule> selectRule(Rule rule, List<Integer> keys) {
        if (!tables.contains(rule.table())
                || !rule.listLinks().stream().allMatch(link -> keys.contains(link.foreignKey()))) {
            return Optional.empty();
        }
        Rule.Selector selector = Rule.intersectSelectors(rule.listSelectors().stream()
                .map(basic -> switch (basic) {
                    case Rule.ChildOf(int key) -> new Rule.ChildOf(keys.indexOf(key));
                    case Rule.ParentOf(int key) -> new Rule.ParentOf(keys.indexOf(key));
                    case Rule.AllOffices _, Rule.OfficeColumn _ -> basic;
                })
                .toList());
        return Optional.of(new Rule(tables.indexOf(rule.table()), selector, rule.filter(), rule.line()));
    }

    /** Converts the rows of {@code base} to those of {@link #createDefinition}. */
    public Map<RowKey, byte[]> selectRows(Map<RowKey, byte[]> baseRows) {
        Map<RowKey, byte[]> rows = new LinkedHashMap<>();
        baseRows.forEach((key, image) -> {
            if (tables.contains(key.table())) {
                rows.put(
                        new RowKey(tables.indexOf(key.table()), key.hexKey()),
                        columns.extendImage(base.schema(), key.table(), image));
            }
        });
        return rows;
    }
}
