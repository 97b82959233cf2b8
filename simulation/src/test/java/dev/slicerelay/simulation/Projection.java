package dev.slicerelay.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.slicerelay.closure.RowKey;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.condition.Condition;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.Rule;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The definition that some rules give on some tables, and the mapping of base rows to its tables. */
final class Projection {
    private static final int OFFICES_TABLE = 0;
    private static final int FLAG_COLUMN_ID = 3;
    private static final ForeignKey.Where FLAG_IS_SET =
            new ForeignKey.Where("c2 IS NOT NULL", new Condition.Not(new Condition.IsNull(FLAG_COLUMN_ID)));

    final Definition definition;

    private final List<ModelTable> tables;

    /** The base index of each table and each foreign key of {@link #definition}. */
    private final List<Integer> baseTables;

    private final List<Integer> baseKeys;

    Projection(Schema base, List<ModelTable> sourceTables, ModelRules rules) {
        tables = new ArrayList<>(sourceTables);
        baseTables = new ArrayList<>(listReachedTables(base, rules));
        baseKeys = rules.foreignKeys().keySet().stream()
                .filter(key -> baseTables.contains(base.foreignKeys().get(key).childTable()))
                .toList();
        boolean areOfficesReplicated = baseTables.contains(OFFICES_TABLE);
        if (!areOfficesReplicated) {
            baseTables.add(OFFICES_TABLE);
            tables.set(OFFICES_TABLE, tables.get(OFFICES_TABLE).retainKey());
        }
        Schema schema = new Schema(
                base.catalogId(),
                baseTables.stream().map(table -> tables.get(table).toTable()).toList(),
                baseKeys.stream()
                        .map(key -> projectKey(
                                base.foreignKeys().get(key),
                                requireNonNull(rules.foreignKeys().get(key))))
                        .toList());
        List<Rule> projectedRules =
                rules.listEffectiveRules().stream().map(this::projectRule).toList();
        List<String> ruleSignatures = projectedRules.stream()
                .map(rule -> rule.table() + " " + rule.selector() + rule.getFilterSignature())
                .distinct()
                .sorted()
                .toList();
        long id = Hashing.hashBytes((removeUniqueKeys(schema) + " " + ruleSignatures).getBytes(UTF_8));
        definition =
                new Definition(id, schema, baseTables.indexOf(OFFICES_TABLE), areOfficesReplicated, projectedRules);
    }

    /** Returns the part of {@code schema} that a definition's id depends on. */
    static Schema removeUniqueKeys(Schema schema) {
        List<Table> stripped = schema.tables().stream()
                .map(table -> new Table(
                        table.id(),
                        table.namespace(),
                        table.name(),
                        table.columns(),
                        table.keyColumns(),
                        List.of(),
                        List.of()))
                .toList();
        return new Schema(schema.catalogId(), stripped, schema.foreignKeys());
    }

    Map<RowKey, byte[]> projectRows(Map<RowKey, byte[]> baseRows) {
        Map<RowKey, byte[]> rows = new LinkedHashMap<>();
        baseRows.forEach((key, baseImage) -> {
            int table = baseTables.indexOf(key.table());
            if (table >= 0) {
                byte[] image = tables.get(key.table()).projectImage(baseImage);
                rows.put(RowKey.fromImage(definition.schema(), table, image), image);
            }
        });
        return rows;
    }

    /** A table has more ancestors than its parents do, and the tables of a cycle have the same ones. */
    private static List<Integer> listReachedTables(Schema base, ModelRules rules) {
        List<BitSet> ancestors = new ArrayList<>();
        base.tables().forEach(_ -> ancestors.add(BitSet.valueOf(new long[] {1L << ancestors.size()})));
        for (int pass = 0; pass < ancestors.size(); pass++) {
            for (int index : rules.foreignKeys().keySet()) {
                ForeignKey key = base.foreignKeys().get(index);
                ancestors.get(key.childTable()).or(ancestors.get(key.parentTable()));
            }
        }
        BitSet reached = new BitSet();
        for (Rule rule : rules.listEffectiveRules()) {
            for (Rule.BasicSelector selector : rule.listSelectors()) {
                reached.or(ancestors.get(
                        selector instanceof Rule.ParentOf(int key)
                                ? base.foreignKeys().get(key).childTable()
                                : rule.table()));
            }
        }
        return reached.stream()
                .boxed()
                .sorted(Comparator.comparing(
                        ancestors::get,
                        Comparator.comparingInt(BitSet::cardinality).thenComparing(BitSet::toString)))
                .toList();
    }

    private ForeignKey projectKey(ForeignKey key, ModelRules.KeyKind kind) {
        return new ForeignKey(
                key.name(),
                baseTables.indexOf(key.childTable()),
                tables.get(key.childTable()).findColumns(key.childColumns()),
                baseTables.indexOf(key.parentTable()),
                tables.get(key.parentTable()).findColumns(key.parentColumns()),
                kind == ModelRules.KeyKind.CONSTRAINT,
                kind == ModelRules.KeyKind.CONDITIONAL ? FLAG_IS_SET : null);
    }

    private Rule projectRule(Rule rule) {
        ModelTable table = tables.get(rule.table());
        Rule.Selector selector = Rule.intersectSelectors(rule.listSelectors().stream()
                .map(basic -> switch (basic) {
                    case Rule.AllOffices _ -> basic;
                    case Rule.OfficeColumn(int column) -> new Rule.OfficeColumn(table.findColumn(column));
                    case Rule.ChildOf(int key) -> new Rule.ChildOf(baseKeys.indexOf(key));
                    case Rule.ParentOf(int key) -> new Rule.ParentOf(baseKeys.indexOf(key));
                })
                .toList());
        Rule.Filter filter = rule.filter();
        return new Rule(
                baseTables.indexOf(rule.table()),
                selector,
                filter == null ? null : projectFilter(table, filter),
                rule.line());
    }

    private static Rule.Filter projectFilter(ModelTable table, Rule.Filter filter) {
        List<Column> baseColumns = table.base().columns();
        int[] indexes =
                IntStream.range(0, baseColumns.size()).map(table::findColumn).toArray();
        return new Rule.Filter(filter.sql(), filter.signature(), row -> {
            byte[] baseImage = Images.encodeImage(
                    indexes.length, column -> indexes[column] < 0 ? null : Images.readValue(row, indexes[column]));
            return filter.createPredicate(0).test(new RowReader(baseColumns).wrap(baseImage));
        });
    }
}
