package dev.slicerelay.closure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.slicerelay.closure.GraphPlan.LayerKey;
import dev.slicerelay.model.CaseFolding;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.ReferenceKey;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.Rule;
import dev.slicerelay.store.Region;
import dev.slicerelay.store.StoreResources;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds or creates the nodes of a definition's {@link GraphPlan}, and connects the new ones.
 *
 * <p>A node's name is a hash of everything that determines its content: the stored tables and the columns that it reads, its
 * predicate, and the names of its inputs. The layers of a cycle are hashed together. Two definitions therefore share exactly
 * the nodes that their difference cannot affect, whatever the order and the names of their tables, columns and rules.
 */
final class GraphBuilder {
    private final Definition definition;
    private final Schema schema;
    private final GraphPlan plan;
    private final List<TableGraph> tables;
    private final StoreResources resources;
    private final OfficeDirectory offices;
    private final long nowMicros;
    private final Map<String, GraphNode> nodesByName;
    private final Set<GraphNode> usedNodes = new HashSet<>();
    private final List<Runnable> bindings = new ArrayList<>();
    private final Map<LayerKey, String> layerNames = new HashMap<>();

    /** New nodes are added to {@code nodesByName}, each layer after the layers of earlier stages. */
    GraphBuilder(
            Definition definition,
            List<TableGraph> tables,
            StoreResources resources,
            OfficeDirectory offices,
            long nowMicros,
            Map<String, GraphNode> nodesByName) {
        this.definition = definition;
        this.tables = tables;
        this.resources = resources;
        this.offices = offices;
        this.nowMicros = nowMicros;
        this.nodesByName = nodesByName;
        schema = definition.schema();
        plan = new GraphPlan(definition);
    }

    DefinitionGraph buildGraph() {
        plan.listStages().forEach(this::openStage);
        List<Layer> selectedLayers = new ArrayList<>();
        List<Layer> sliceLayers = new ArrayList<>();
        for (int table = 0; table < tables.size(); table++) {
            selectedLayers.add(getLayer(new LayerKey(table, false)));
            sliceLayers.add(getLayer(plan.getSliceLayer(table)));
        }
        return new DefinitionGraph(definition, tables, selectedLayers, sliceLayers, usedNodes, bindings);
    }

    private void openStage(List<LayerKey> keys) {
        String stageName = computeName(
                "stage", keys.stream().map(this::describeLayer).sorted().toList());
        keys.forEach(key -> layerNames.put(key, computeName("layer", stageName, identifyLayer(key))));
        Stage stage = new Stage();
        for (LayerKey key : keys) {
            openNode(
                    Layer.class,
                    Region.Kind.SETS,
                    identifyLayer(key),
                    region -> new Layer(region, tables.get(key.table()), stage, resources));
        }
        for (LayerKey key : keys) {
            // The inputs of an existing stage are connected, and are opened only to be retained and bound.
            List<Runnable> connectors = key.isSlice() ? openReferences(key) : openRules(key);
            if (!stage.layers.isEmpty()) {
                connectors.forEach(Runnable::run);
            }
        }
    }

    private List<Runnable> openRules(LayerKey key) {
        Layer target = getLayer(key);
        List<Runnable> connectors = new ArrayList<>();
        for (Rule rule : plan.listRules(key.table())) {
            List<RuleMask> seeds = new ArrayList<>();
            List<Flow> flows = new ArrayList<>();
            for (Rule.BasicSelector selector : rule.listSelectors()) {
                RuleMask mask = openMask(rule, selector);
                switch (selector) {
                    case Rule.AllOffices _, Rule.OfficeColumn _ -> seeds.add(mask);
                    case Rule.ChildOf link ->
                        flows.add(new Flow.ToChildren(
                                getLayer(plan.getSource(link)), target, openEdge(link.foreignKey()), mask));
                    case Rule.ParentOf link ->
                        flows.add(openFlowToParent(
                                plan.getSource(link), key, link.foreignKey(), mask, nameMask(rule, link)));
                }
            }
            connectors.add(() -> {
                if (rule.selector() instanceof Rule.AllOf) {
                    target.addIntersection(new Intersection(seeds, flows));
                } else {
                    target.seeds.addAll(seeds);
                    flows.forEach(target::addInput);
                }
            });
        }
        return connectors;
    }

    private List<Runnable> openReferences(LayerKey key) {
        Layer target = getLayer(key);
        List<Flow> flows =
                new ArrayList<>(List.of(new Flow.ToSlice(getLayer(new LayerKey(key.table(), false)), target)));
        for (int foreignKey : plan.listReferences(key.table())) {
            LayerKey source = plan.getReferencingLayer(foreignKey);
            boolean isInternal = target.isInSameStage(getLayer(source));
            flows.add(openFlowToParent(source, key, foreignKey, null, nameDomain(foreignKey) + isInternal));
        }
        return flows.stream().<Runnable>map(flow -> () -> target.addInput(flow)).toList();
    }

    /** The flows into {@code target} with the same {@code group} share their multisets. */
    private Flow openFlowToParent(
            LayerKey source, LayerKey target, int foreignKey, @Nullable RuleMask mask, String group) {
        Edge edge = openEdge(foreignKey);
        ChildSets childSets = openNode(
                ChildSets.class,
                Region.Kind.PLAIN,
                computeName("multisets", identifyLayer(target), group),
                region -> new ChildSets(region, edge.domain));
        return new Flow.ToParent(getLayer(source), getLayer(target), edge, mask, childSets);
    }

    private RuleMask openMask(Rule wholeRule, Rule.BasicSelector selector) {
        Rule rule = new Rule(wholeRule.table(), selector, findFilter(wholeRule, selector), wholeRule.line());
        Table table = schema.getTable(rule.table());
        RuleMask mask = openNode(
                RuleMask.class,
                Region.Kind.PLAIN,
                nameMask(wholeRule, selector),
                region -> new RuleMask(region, tables.get(rule.table()), rule, table, offices, nowMicros));
        bindings.add(() -> mask.bindRule(rule, table));
        return mask;
    }

    private Edge openEdge(int key) {
        ForeignKey foreignKey = schema.foreignKeys().get(key);
        KeyDomain domain = openDomain(key);
        TableGraph child = tables.get(foreignKey.childTable());
        Edge edge = openNode(
                Edge.class,
                Region.Kind.PLAIN,
                nameEdge(key),
                region -> new Edge(region, child, domain, plan.needsChildLists(key), definition, key));
        bindings.add(() -> edge.bindForeignKey(definition, key));
        return edge;
    }

    private KeyDomain openDomain(int key) {
        ForeignKey foreignKey = schema.foreignKeys().get(key);
        TableGraph parent = tables.get(foreignKey.parentTable());
        if (ReferenceKey.forForeignKey(schema, foreignKey).isParentKey()) {
            return new KeyDomain.Primary(parent.index);
        }
        return openNode(
                UniqueKeyDomain.class,
                Region.Kind.INDEX,
                nameDomain(key),
                region -> new UniqueKeyDomain(region, resources.getRegions().getIndex(region), parent));
    }

    private <T extends GraphNode> T openNode(
            Class<T> type, Region.Kind kind, String name, Function<Region, T> factory) {
        GraphNode node = nodesByName.computeIfAbsent(
                name, _ -> factory.apply(resources.getRegions().openRegion(kind, name)));
        usedNodes.add(node);
        return type.cast(node);
    }

    private Layer getLayer(LayerKey key) {
        return (Layer) requireNonNull(nodesByName.get(identifyLayer(key)));
    }

    /** Returns the layer's name or, while its stage is being named, what distinguishes it within that stage. */
    private String identifyLayer(LayerKey key) {
        return layerNames.getOrDefault(key, tables.get(key.table()).getId() + " " + key.isSlice());
    }

    private String describeLayer(LayerKey key) {
        List<String> inputs = new ArrayList<>();
        if (key.isSlice()) {
            inputs.add(identifyLayer(new LayerKey(key.table(), false)));
            for (int foreignKey : plan.listReferences(key.table())) {
                inputs.add(nameEdge(foreignKey) + identifyLayer(plan.getReferencingLayer(foreignKey)));
            }
        } else {
            for (Rule rule : plan.listRules(key.table())) {
                for (Rule.BasicSelector selector : rule.listSelectors()) {
                    inputs.add(nameMask(rule, selector)
                            + (selector instanceof Rule.LinkSelector link ? identifyLayer(plan.getSource(link)) : ""));
                }
            }
        }
        Collections.sort(inputs);
        return identifyLayer(key) + inputs;
    }

    /** One mask of an {@code all_of} rule evaluates its filter. The choice must not depend on the order of columns or foreign keys. */
    private Rule.@Nullable Filter findFilter(Rule rule, Rule.BasicSelector selector) {
        return describeSelector(rule, selector).equals(describeSelectors(rule).getFirst()) ? rule.filter() : null;
    }

    private String nameMask(Rule rule, Rule.BasicSelector selector) {
        return computeName(
                "mask",
                tables.get(rule.table()).getId(),
                describeSelector(rule, selector)
                        + (rule.selector() instanceof Rule.AllOf ? " in " + describeSelectors(rule) : ""),
                rule.getFilterSignature());
    }

    private List<String> describeSelectors(Rule rule) {
        return rule.listSelectors().stream()
                .map(selector -> describeSelector(rule, selector))
                .sorted()
                .toList();
    }

    private String describeSelector(Rule rule, Rule.BasicSelector selector) {
        return switch (selector) {
            case Rule.AllOffices _ -> "all_offices";
            case Rule.OfficeColumn(int column) -> "office_column " + describeColumns(rule.table(), List.of(column));
            case Rule.ChildOf(int key) -> "child_of " + nameEdge(key);
            case Rule.ParentOf(int key) -> "parent_of " + nameEdge(key);
        };
    }

    private String nameEdge(int key) {
        ForeignKey foreignKey = schema.foreignKeys().get(key);
        return computeName(
                "edge",
                describeColumns(foreignKey.childTable(), foreignKey.childColumns()),
                describeColumns(foreignKey.parentTable(), foreignKey.parentColumns()),
                nameDomain(key),
                foreignKey.computeSignature(schema),
                plan.needsChildLists(key));
    }

    /** A value of the domain has its columns in the order of the table. */
    private String nameDomain(int key) {
        ForeignKey foreignKey = schema.foreignKeys().get(key);
        return computeName(
                "domain",
                describeColumns(
                        foreignKey.parentTable(),
                        foreignKey.parentColumns().stream().sorted().toList()));
    }

    private String describeColumns(int table, List<Integer> columns) {
        return tables.get(table).getId() + " "
                + schema.getTable(table).getColumns(columns).stream()
                        .map(column -> List.of(
                                column.id(),
                                column.kind(),
                                column.scale(),
                                column.sqlType(),
                                CaseFolding.computeSignature(List.of(column))))
                        .toList();
    }

    private static String computeName(String type, Object... parts) {
        return type + " " + UUID.nameUUIDFromBytes(Arrays.toString(parts).getBytes(UTF_8));
    }
}
