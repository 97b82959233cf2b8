package dev.slicerelay.closure;

import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.PostgresText;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.Table;
import dev.slicerelay.rules.Rule;
import dev.slicerelay.store.rows.RowImages;
import dev.slicerelay.store.sets.OfficeSets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Explains the membership of rows in one office's slice, by following the flows backward. */
final class Explainer {
    private static final int MAX_LINES = 200;
    private static final int MAX_ATTEMPT_COUNT = 20;

    private record Node(Layer layer, int row) {}

    /** A row that passes the office on through {@code flow}. */
    private record Source(Flow flow, Node node) {}

    /** One reason for which {@code node} has the office, with a source for each flow of {@code input}. */
    private record Step(Node node, Intersection input, List<Source> sources) {
        Node getNext() {
            return sources.getFirst().node();
        }
    }

    private final DefinitionGraph graph;
    private final OfficeSets sets;
    private final int slot;

    private final ChildFinder childFinder;

    private Explainer(DefinitionGraph graph, OfficeSets sets, int slot, ChildFinder childFinder) {
        this.graph = graph;
        this.sets = sets;
        this.slot = slot;
        this.childFinder = childFinder;
    }

    /** Explains a row at one horizon. The search restarts after each scan, because batches commit meanwhile. */
    static RowExplanation explainRow(
            Supplier<DefinitionGraph> graph, OfficeSets sets, int slot, int table, byte[] key, Lock readLock) {
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            ChildFinder childFinder = new ChildFinder(sets, slot);
            do {
                readLock.lock();
                try {
                    RowExplanation explanation =
                            new Explainer(graph.get(), sets, slot, childFinder).tryExplainRow(table, key);
                    if (explanation != null) {
                        return explanation;
                    }
                } finally {
                    readLock.unlock();
                }
            } while (childFinder.runRequestedScan(readLock));
        }
        throw new IllegalStateException(
                "the rows that reference this row changed during each of " + MAX_ATTEMPT_COUNT + " scans; retry");
    }

    /** Returns null if the results of {@link #childFinder} are missing or stale. */
    private @Nullable RowExplanation tryExplainRow(int tableIndex, byte[] key) {
        TableGraph table = graph.tables().get(tableIndex);
        int row = table.index.findId(key);
        if (!hasRow(table, row)) {
            return new RowExplanation(
                    false, List.of(formatKey(table.rows.table, key) + " does not exist at the source"));
        }
        Node node = new Node(graph.sliceLayers().get(tableIndex), row);
        List<String> lines = hasOffice(node)
                ? findChains(node)
                : listFailures(new Node(graph.selectedLayers().get(tableIndex), row));
        return lines == null ? null : new RowExplanation(hasOffice(node), lines);
    }

    /** Returns the chain from {@code start} to a seed. The line of an {@code all_of} rule precedes the chains of its other selectors. */
    private @Nullable List<String> findChains(Node start) {
        List<String> lines = new ArrayList<>();
        Set<Node> explained = new HashSet<>();
        Deque<Step> steps = new ArrayDeque<>();
        List<Node> starts = List.of(start);
        while (true) {
            for (Node node : starts) {
                List<Step> chain = explained.contains(node) ? List.of() : findChain(node);
                if (chain == null) {
                    return null;
                }
                chain.stream()
                        .takeWhile(step -> explained.add(step.node()))
                        .toList()
                        .reversed()
                        .forEach(steps::addFirst);
            }
            Step step = steps.poll();
            if (step == null) {
                return lines;
            }
            formatStep(step).ifPresent(lines::add);
            starts = step.sources().stream().map(Source::node).toList();
        }
    }

    /** Searches breadth-first inside a cycle. An input from an earlier stage always leads to a seed, so it ends that search. */
    private @Nullable List<Step> findChain(Node start) {
        Map<Node, Step> dependents = new HashMap<>();
        Deque<Node> pending = new ArrayDeque<>(List.of(start));
        while (!pending.isEmpty()) {
            Node node = pending.remove();
            for (Intersection input : listInputs(node.layer())) {
                List<Step> steps = findSteps(node, input);
                if (steps == null) {
                    return null;
                }
                if (!steps.isEmpty() && input.flows().isEmpty()) {
                    return Stream.iterate(steps.getFirst(), Objects::nonNull, step -> dependents.get(step.node()))
                            .toList()
                            .reversed();
                }
                List<Node> sources = steps.stream()
                        .filter(step ->
                                !step.getNext().equals(start) && dependents.putIfAbsent(step.getNext(), step) == null)
                        .map(Step::getNext)
                        .toList();
                if (!input.isInternal() && !sources.isEmpty()) {
                    pending = new ArrayDeque<>(sources);
                    break;
                }
                pending.addAll(sources);
            }
        }
        return null;
    }

    /** Returns each rule and reference of {@code layer} as an intersection of one or more operands, the seeds first. */
    private static List<Intersection> listInputs(Layer layer) {
        return Stream.of(
                        layer.seeds.stream().map(seed -> new Intersection(List.of(seed), List.of())),
                        layer.inputs.stream()
                                .filter(flow -> layer.intersections.stream()
                                        .noneMatch(rule -> rule.flows().contains(flow)))
                                .map(flow -> new Intersection(List.of(), List.of(flow))),
                        layer.intersections.stream())
                .flatMap(inputs -> inputs)
                .toList();
    }

    /** Returns the ways in which {@code input} gives the office to {@code node}, or null if a scan is missing. */
    private @Nullable List<Step> findSteps(Node node, Intersection input) {
        if (!input.seeds().stream().allMatch(seed -> hasOffice(seed, node))) {
            return List.of();
        }
        // The search continues through the first source, so a flow that lies on a cycle comes first.
        List<Flow> flows = input.flows().stream()
                .sorted(Comparator.comparing(flow -> !isInternal(flow)))
                .toList();
        List<List<Source>> candidates = new ArrayList<>();
        for (Flow flow : flows) {
            List<Source> sources = findSources(node, flow);
            if (sources == null) {
                return null;
            }
            if (sources.isEmpty()) {
                return List.of();
            }
            candidates.add(sources);
        }
        if (flows.isEmpty()) {
            return List.of(new Step(node, input, List.of()));
        }
        List<Source> others = candidates.stream().skip(1).map(List::getFirst).toList();
        return candidates.getFirst().stream()
                .map(first -> new Step(
                        node,
                        input,
                        Stream.concat(Stream.of(first), others.stream()).toList()))
                .toList();
    }

    /** Returns rows that pass the office to {@code node} through {@code flow}, or null if a scan is missing. */
    private @Nullable List<Source> findSources(Node node, Flow flow) {
        IntStream rows = flow instanceof Flow.ToParent toParent
                ? childFinder.findChildren(toParent, node.row())
                : IntStream.of(
                        flow instanceof Flow.ToChildren toChildren ? toChildren.findParent(node.row()) : node.row());
        return rows == null
                ? null
                : rows.filter(row -> row != Slices.NOT_FOUND)
                        .mapToObj(row -> new Source(flow, new Node(flow.source(), row)))
                        .filter(source -> hasOffice(source.node()))
                        .limit(isInternal(flow) ? Long.MAX_VALUE : 1)
                        .toList();
    }

    private static boolean isInternal(Flow flow) {
        return flow.isInternal();
    }

    private static List<RuleMask> listMasks(Intersection input) {
        return Stream.concat(input.seeds().stream(), input.flows().stream().flatMap(flow -> switch (flow) {
                    case Flow.ToChildren toChildren -> Stream.of(toChildren.mask());
                    case Flow.ToParent toParent -> Stream.ofNullable(toParent.mask());
                    case Flow.ToSlice _ -> Stream.empty();
                }))
                .toList();
    }

    /** Returns no line for a selected row's being in the slice. */
    private Optional<String> formatStep(Step step) {
        List<String> causes = new ArrayList<>();
        for (RuleMask seed : step.input().seeds()) {
            causes.add(
                    seed.rule.selector() instanceof Rule.OfficeColumn selector
                            ? "its column " + getColumnName(seed.rule, selector) + " names the office"
                            : "the rule applies to all offices");
        }
        for (Source source : step.sources()) {
            if (source.flow() instanceof Flow.ToChildren flow) {
                causes.add("it references " + formatNode(source.node()) + formatEdge(flow.edge()));
            } else if (source.flow() instanceof Flow.ToParent flow) {
                String reference = "is referenced by " + formatNode(source.node()) + formatEdge(flow.edge());
                if (flow.mask() == null) {
                    return Optional.of(formatNode(step.node()) + " " + reference);
                }
                causes.add("it " + reference);
            }
        }
        List<RuleMask> masks = listMasks(step.input());
        masks.stream()
                .flatMap(mask -> Stream.ofNullable(mask.rule.filter()))
                .forEach(filter -> causes.add("it satisfies " + filter.sql()));
        return masks.stream()
                .findFirst()
                .map(mask -> formatNode(step.node()) + " is selected by the rule on line " + mask.rule.line() + ": "
                        + String.join(", and ", causes));
    }

    /** Lists why each rule fails for the row, and for the unselected parents that its {@code child_of} rules lead to. */
    private @Nullable List<String> listFailures(Node start) {
        List<String> lines = new ArrayList<>();
        Set<Node> visited = new HashSet<>();
        Deque<Node> pending = new ArrayDeque<>(List.of(start));
        while (!pending.isEmpty() && lines.size() < MAX_LINES) {
            Node node = pending.remove();
            if (visited.add(node) && !addRuleFailures(node, lines, pending)) {
                return null;
            }
        }
        if (!pending.isEmpty()) {
            lines.add("further unselected ancestors are omitted");
        }
        lines.add("no row in the office's slice references " + formatNode(start));
        return lines;
    }

    /** Adds a line for each selector that fails. Returns false if a scan is missing. */
    private boolean addRuleFailures(Node node, List<String> lines, Deque<Node> parents) {
        List<Intersection> inputs = listInputs(node.layer());
        if (inputs.isEmpty()) {
            lines.add("no rule selects rows of " + node.layer().table.rows.table.getDisplayName());
        }
        for (Intersection input : inputs) {
            List<RuleMask> masks = listMasks(input);
            List<String> causes = new ArrayList<>();
            for (RuleMask mask : masks) {
                Rule.Filter filter = mask.rule.filter();
                if (filter != null && !mask.createPredicate().test(readRow(node))) {
                    causes.add("it does not satisfy " + filter.sql());
                }
            }
            if (causes.isEmpty()) {
                input.seeds().stream()
                        .filter(seed -> !hasOffice(seed, node))
                        .forEach(seed -> causes.add(formatSeedFailure(node, seed.rule)));
                for (Flow flow : input.flows()) {
                    // The only selector of a rule has failed, so it needs no scan.
                    List<Source> sources = masks.size() == 1 ? List.of() : findSources(node, flow);
                    if (sources == null) {
                        return false;
                    }
                    if (sources.isEmpty()) {
                        causes.add(formatFlowFailure(node, flow, parents));
                    }
                }
            }
            causes.forEach(cause -> lines.add(formatNode(node) + " is not selected by the rule on line "
                    + masks.getFirst().rule.line() + ": " + cause));
        }
        return true;
    }

    private String formatSeedFailure(Node node, Rule rule) {
        return rule.selector() instanceof Rule.OfficeColumn selector
                ? "its column " + getColumnName(rule, selector) + " is " + formatValue(node, selector.column())
                : "the office does not exist";
    }

    /** Adds the unselected parent of a {@code child_of} selector to {@code parents}. */
    private static String formatFlowFailure(Node node, Flow input, Deque<Node> parents) {
        String sourceName = input.source().table.rows.table.getDisplayName();
        if (!(input instanceof Flow.ToChildren flow)) {
            return "no selected row of " + sourceName + " references it" + formatEdge(((Flow.ToParent) input).edge());
        }
        Node parent = new Node(flow.source(), flow.edge().getParent(node.row()));
        if (!hasRow(parent.layer().table, parent.row())) {
            return "it references no row of " + sourceName + formatEdge(flow.edge())
                    + formatReferenceInputs(node, flow.edge());
        }
        parents.add(parent);
        return "its parent " + formatNode(parent) + " is not selected";
    }

    private boolean hasOffice(RuleMask seed, Node node) {
        return sets.containsOffice(seed.getSet(node.row()), slot);
    }

    private boolean hasOffice(Node node) {
        return sets.containsOffice(node.layer().getSet(node.row()), slot);
    }

    private static boolean hasRow(TableGraph table, int row) {
        return row != Slices.NOT_FOUND && table.index.getAddress(row) != RowImages.ABSENT;
    }

    private static Row readRow(Node node) {
        TableGraph table = node.layer().table;
        return new RowReader(table.rows.table.columns()).wrap(table.readImage(node.row()));
    }

    private String getColumnName(Rule rule, Rule.OfficeColumn selector) {
        return graph.definition()
                .schema()
                .getTable(rule.table())
                .columns()
                .get(selector.column())
                .name();
    }

    private static String formatValue(Node node, int column) {
        Row row = readRow(node);
        return row.isNull(column)
                ? "NULL"
                : PostgresText.formatValue(
                        node.layer().table.rows.table.columns().get(column), row, column);
    }

    private static String formatEdge(Edge edge) {
        ForeignKey.Where where = edge.foreignKey.where();
        return " through " + edge.foreignKey.name() + (where == null ? "" : " when " + where.sql());
    }

    private static String formatReferenceInputs(Node child, Edge edge) {
        Table table = child.layer().table.rows.table;
        return edge.foreignKey.listInputColumns(table).stream()
                .map(column -> table.columns().get(column).name() + " is " + formatValue(child, column))
                .collect(Collectors.joining(" and ", "; its ", ""));
    }

    private static String formatNode(Node node) {
        TableGraph table = node.layer().table;
        if (table.rows.table.hasSyntheticKey() && hasRow(table, node.row())) {
            return IntStream.range(0, table.rows.table.getSourceColumns().size())
                    .mapToObj(column -> formatValue(node, column))
                    .collect(Collectors.joining(", ", table.rows.table.getDisplayName() + " (", ")"));
        }
        return formatKey(table.rows.table, table.index.readKey(node.row()));
    }

    private static String formatKey(Table table, byte[] key) {
        return table.getDisplayName() + " (" + String.join(", ", PostgresText.formatKey(table, key)) + ")";
    }
}
