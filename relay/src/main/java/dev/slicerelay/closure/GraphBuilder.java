package dev.slicerelay.closure;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.ReferenceKey;
import dev.slicerelay.model.Schema;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.Rule;
import dev.slicerelay.store.KeyIndex;
import dev.slicerelay.store.PagedArray;
import dev.slicerelay.store.PagedMemory;
import dev.slicerelay.store.Storage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Derives from a definition the layers, edges and flows that it needs, and orders the layers in stages. It is
 * deterministic, because a checkpoint identifies arrays by their creation order.
 */
final class GraphBuilder {
    /** A planned flow. It is created once it is known whether it lies on a cycle. */
    private record Dependency(Layer source, Layer target, Consumer<Boolean> connector) {}

    private record DomainKey(int table, Set<Integer> columns) {}

    private record MultisetKey(KeyIndex values, boolean isInternal) {}

    private final Schema schema;
    private final Storage storage;
    private final PagedMemory memory;
    private final OfficeDirectory offices;
    private final List<TableGraph> tables;
    private final BitSet universalTables = new BitSet();
    private final List<Rule> canonicalRules;
    private final List<Rule> rules;
    private final Map<Integer, RuleMask> masks = new HashMap<>();
    private final List<Dependency> dependencies = new ArrayList<>();
    private final Map<Integer, Edge> edges = new HashMap<>();
    private final Map<DomainKey, KeyDomain.Secondary> domains = new HashMap<>();
    private final Map<MultisetKey, PagedArray> referenceMultisets = new HashMap<>();

    GraphBuilder(Definition definition, Storage storage, OfficeDirectory offices, List<TableGraph> tables) {
        this.storage = storage;
        this.offices = offices;
        this.tables = tables;
        schema = definition.schema();
        memory = storage.getMemory();
        definition.rules().stream()
                .filter(GraphBuilder::isUniversal)
                .forEach(rule -> universalTables.set(rule.table()));
        canonicalRules = definition.listCanonicalRules();
        rules = canonicalRules.stream()
                .filter(rule -> isUniversal(rule) || !universalTables.get(rule.table()))
                .toList();
    }

    /** Returns whether the rule selects every row for every office, so that nothing else can add to its table. */
    private static boolean isUniversal(Rule rule) {
        return rule.selector() instanceof Rule.AllOffices && rule.filter() == null;
    }

    /** Connects the tables and returns the stages in topological order. */
    List<Stage> buildStages() {
        rules.forEach(this::planRule);
        planReferences();
        Map<Layer, Set<Layer>> ancestors = new LinkedHashMap<>();
        Map<Layer, List<Dependency>> byTarget =
                dependencies.stream().collect(Collectors.groupingBy(Dependency::target));
        for (TableGraph table : tables) {
            for (Layer layer : List.of(table.selectedLayer, table.getSliceLayer())) {
                ancestors.put(layer, findAncestors(layer, byTarget));
            }
        }
        for (Dependency dependency : dependencies) {
            dependency
                    .connector()
                    .accept(requireNonNull(ancestors.get(dependency.source())).contains(dependency.target()));
        }
        // The layers of one component have equal ancestors, and a later component has strictly more.
        Map<Set<Layer>, List<Layer>> components = new LinkedHashMap<>();
        ancestors.forEach((layer, key) ->
                components.computeIfAbsent(key, _ -> new ArrayList<>()).add(layer));
        return components.entrySet().stream()
                .sorted(Comparator.comparingInt(component -> component.getKey().size()))
                .map(component -> new Stage(component.getValue()))
                .toList();
    }

    /** Returns the bindings of what {@link #buildStages} has created. */
    GraphBindings getBindings() {
        return new GraphBindings(tables, offices, edges, masks);
    }

    /** Returns {@code layer} and all layers that it depends on. */
    private static Set<Layer> findAncestors(Layer layer, Map<Layer, List<Dependency>> byTarget) {
        Set<Layer> visited = new HashSet<>();
        Deque<Layer> pending = new ArrayDeque<>(List.of(layer));
        while (!pending.isEmpty()) {
            Layer next = pending.remove();
            if (visited.add(next)) {
                byTarget.getOrDefault(next, List.of()).forEach(dependency -> pending.add(dependency.source()));
            }
        }
        return visited;
    }

    private void planRule(Rule rule) {
        TableGraph table = tables.get(rule.table());
        Layer target = table.selectedLayer;
        RuleMask mask = new RuleMask(rule, table.rows.table, offices, memory);
        masks.put(canonicalRules.indexOf(rule), mask);
        if (!mask.isConstant()) {
            table.masks.add(mask);
        }
        switch (rule.selector()) {
            case Rule.AllOffices _, Rule.OfficeColumn _ -> target.seeds.add(mask);
            case Rule.ChildOf selector -> {
                Edge edge = getEdge(selector.foreignKey());
                Layer source = tables.get(edge.foreignKey.parentTable()).selectedLayer;
                edge.addFlow(planFlow(new Flow.ToChildren(source, target, edge, mask)));
            }
            case Rule.ParentOf selector -> {
                Edge edge = getEdge(selector.foreignKey());
                Layer source = tables.get(edge.foreignKey.childTable()).selectedLayer;
                edge.addFlow(planFlow(new Flow.ToParent(
                        source,
                        target,
                        edge,
                        mask,
                        memory.createArray(),
                        storage.getWorkers().getWriter().multisets())));
            }
        }
    }

    private <T extends Flow> T planFlow(T flow) {
        dependencies.add(new Dependency(
                flow.source(), flow.target(), isInternal -> flow.target().addInput(flow, isInternal, false)));
        return flow;
    }

    private void planReferences() {
        // A new slice layer can make the table's own foreign keys significant, so this iterates to a fixed point.
        boolean hasNewLayer = true;
        while (hasNewLayer) {
            hasNewLayer = false;
            for (int key = 0; key < schema.foreignKeys().size(); key++) {
                TableGraph parent = tables.get(schema.foreignKeys().get(key).parentTable());
                if (!parent.hasSliceLayer() && canAddOffices(key)) {
                    parent.createSliceLayer();
                    planFlow(new Flow.ToSlice(parent.selectedLayer, parent.getSliceLayer()));
                    hasNewLayer = true;
                }
            }
        }
        IntStream.range(0, schema.foreignKeys().size())
                .filter(this::canAddOffices)
                .forEach(key -> planReference(getEdge(key)));
    }

    /** Returns false if the rules already select each parent for every office that has one of its children. */
    private boolean canAddOffices(int key) {
        ForeignKey foreignKey = schema.foreignKeys().get(key);
        if (universalTables.get(foreignKey.parentTable())) {
            return false;
        }
        boolean isChildSelectedByParent = rules.stream()
                .filter(rule -> rule.table() == foreignKey.childTable())
                .allMatch(rule -> rule.selector().equals(new Rule.ChildOf(key)));
        boolean isParentSelectedByChild = rules.stream()
                .anyMatch(rule -> rule.selector().equals(new Rule.ParentOf(key)) && rule.filter() == null);
        return tables.get(foreignKey.childTable()).hasSliceLayer()
                || !(isChildSelectedByParent || isParentSelectedByChild);
    }

    private void planReference(Edge edge) {
        Layer source = tables.get(edge.foreignKey.childTable()).getSliceLayer();
        Layer target = tables.get(edge.foreignKey.parentTable()).getSliceLayer();
        dependencies.add(new Dependency(source, target, isInternal -> {
            MultisetKey key = new MultisetKey(edge.domain.index(), isInternal);
            boolean sharesEarlierInput = referenceMultisets.containsKey(key);
            PagedArray handles = referenceMultisets.computeIfAbsent(key, _ -> memory.createArray());
            Flow.ToParent flow = new Flow.ToParent(
                    source,
                    target,
                    edge,
                    null,
                    handles,
                    storage.getWorkers().getWriter().multisets());
            edge.addFlow(flow);
            target.addInput(flow, isInternal, sharesEarlierInput);
        }));
    }

    private Edge getEdge(int key) {
        return edges.computeIfAbsent(key, _ -> {
            ForeignKey foreignKey = schema.foreignKeys().get(key);
            Edge edge = new Edge(schema, foreignKey, getDomain(foreignKey), memory);
            tables.get(foreignKey.childTable()).edges.add(edge);
            if (edge.domain instanceof KeyDomain.Secondary domain) {
                domain.edges().add(edge);
            }
            return edge;
        });
    }

    private KeyDomain getDomain(ForeignKey foreignKey) {
        TableGraph parent = tables.get(foreignKey.parentTable());
        ReferenceKey encoder = ReferenceKey.forForeignKey(schema, foreignKey);
        if (encoder.isParentKey()) {
            return new KeyDomain.Primary(parent.index);
        }
        return domains.computeIfAbsent(new DomainKey(parent.tableIndex, Set.copyOf(foreignKey.parentColumns())), _ -> {
            KeyDomain.Secondary domain = new KeyDomain.Secondary(
                    storage.createIndex(UnaryOperator.identity()),
                    memory.createArray(),
                    memory.createArray(),
                    new ArrayList<>());
            domain.index().addUseMarker(domain.ownersByValue());
            parent.domains.add(domain);
            return domain;
        });
    }
}
