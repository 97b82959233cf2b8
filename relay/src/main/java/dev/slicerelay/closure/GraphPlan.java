package dev.slicerelay.closure;

import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.rules.ComponentFinder;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.Rule;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The layers that a definition needs, their inputs, and their order. It depends on no store. */
final class GraphPlan {
    /** The selected rows of a table or, if references can add offices to those, its slice. */
    record LayerKey(int table, boolean isSlice) {}

    private final Definition definition;
    private final List<ForeignKey> foreignKeys;
    private final int tableCount;
    private final BitSet universalTables = new BitSet();
    private final BitSet referencedTables = new BitSet();
    private final BitSet keysWithChildLists = new BitSet();
    private final Map<Integer, List<Rule>> rulesByTable;
    private final Map<Integer, List<Integer>> referencesByParent;

    GraphPlan(Definition definition) {
        this.definition = definition;
        foreignKeys = definition.schema().foreignKeys();
        tableCount = definition.schema().tables().size();
        definition.rules().stream().filter(GraphPlan::isUniversal).forEach(rule -> universalTables.set(rule.table()));
        List<Rule> rules = definition.listCanonicalRules().stream()
                .filter(rule -> isUniversal(rule) || !universalTables.get(rule.table()))
                .toList();
        rulesByTable = rules.stream().collect(Collectors.groupingBy(Rule::table));
        rules.stream()
                .flatMap(rule -> rule.listLinks().stream())
                .filter(Rule.ChildOf.class::isInstance)
                .forEach(link -> keysWithChildLists.set(link.foreignKey()));
        // A new slice layer can make the table's own foreign keys significant, so this iterates to a fixed point.
        for (int knownCount = -1; knownCount < referencedTables.cardinality(); ) {
            knownCount = referencedTables.cardinality();
            findSignificantKeys()
                    .forEach(key -> referencedTables.set(foreignKeys.get(key).parentTable()));
        }
        referencesByParent = findSignificantKeys()
                .collect(Collectors.groupingBy(key -> foreignKeys.get(key).parentTable()));
    }

    /** Returns whether the rule selects every row for every office, so that nothing else can add to its table. */
    private static boolean isUniversal(Rule rule) {
        return rule.selector() instanceof Rule.AllOffices && rule.filter() == null;
    }

    /** Children come first, so that one pass finds a whole chain of references. */
    private Stream<Integer> findSignificantKeys() {
        return IntStream.range(0, foreignKeys.size())
                .mapToObj(index -> foreignKeys.size() - 1 - index)
                .filter(this::canAddOffices);
    }

    /** Returns false if the rules already select each parent for every office that has one of its children. */
    private boolean canAddOffices(int key) {
        ForeignKey foreignKey = foreignKeys.get(key);
        if (universalTables.get(foreignKey.parentTable())) {
            return false;
        }
        boolean isChildSelectedByParent =
                listRules(foreignKey.childTable()).stream().allMatch(rule -> rule.requiresParent(key));
        boolean isParentSelectedByChild = listRules(foreignKey.parentTable()).stream()
                .anyMatch(rule -> rule.selector().equals(new Rule.ParentOf(key)) && rule.filter() == null);
        return referencedTables.get(foreignKey.childTable()) || !(isChildSelectedByParent || isParentSelectedByChild);
    }

    /** Returns the rules that can select a row of {@code table}. */
    List<Rule> listRules(int table) {
        return rulesByTable.getOrDefault(table, List.of());
    }

    /** Returns the foreign keys that can add offices to the selected rows of {@code parentTable}. */
    List<Integer> listReferences(int parentTable) {
        return referencesByParent.getOrDefault(parentTable, List.of());
    }

    boolean needsChildLists(int foreignKey) {
        return keysWithChildLists.get(foreignKey);
    }

    /** Returns the layer of selected or referenced rows, which is the selected layer if references add nothing. */
    LayerKey getSliceLayer(int table) {
        return new LayerKey(table, referencedTables.get(table));
    }

    /** Returns the layer from which a {@code child_of} or {@code parent_of} selector selects. */
    LayerKey getSource(Rule.LinkSelector link) {
        return new LayerKey(definition.getSourceTable(link), false);
    }

    /** Returns the layer whose rows bring their parents through {@code foreignKey}. */
    LayerKey getReferencingLayer(int foreignKey) {
        return getSliceLayer(foreignKeys.get(foreignKey).childTable());
    }

    /** Returns the strongly connected components of the layers, each after those that it depends on. */
    List<List<LayerKey>> listStages() {
        List<LayerKey> roots = Stream.concat(
                        IntStream.range(0, tableCount).mapToObj(table -> new LayerKey(table, false)),
                        IntStream.range(0, tableCount).mapToObj(table -> getSliceLayer(tableCount - 1 - table)))
                .toList();
        return ComponentFinder.findComponents(roots, this::listSources);
    }

    private List<LayerKey> listSources(LayerKey layer) {
        if (layer.isSlice()) {
            return Stream.concat(
                            Stream.of(new LayerKey(layer.table(), false)),
                            listReferences(layer.table()).stream().map(this::getReferencingLayer))
                    .toList();
        }
        return listRules(layer.table()).stream()
                .flatMap(rule -> rule.listLinks().stream())
                .map(this::getSource)
                .toList();
    }
}
