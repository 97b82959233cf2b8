package dev.slicerelay.closure;

import static java.util.Objects.requireNonNull;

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
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Explains the membership of rows in one office's slice, by following the flows backward. */
final class Explainer {
    private static final int MAX_LINES = 200;
    private static final int MAX_ATTEMPT_COUNT = 20;

    private record Node(Layer layer, int row) {}

    /** A node of the search, which contributes through {@code flow} to the node of {@code dependent}. */
    private record Step(
            Node node, @Nullable Flow flow, @Nullable Step dependent) {}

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
        if (!hasOffice(node)) {
            return new RowExplanation(
                    false, listFailures(new Node(graph.selectedLayers().get(tableIndex), row)));
        }
        List<String> chain = findChain(node);
        return chain == null ? null : new RowExplanation(true, chain);
    }

    /** Searches breadth-first inside a cycle. An input from an earlier stage always leads to a seed, so it ends that search. */
    private @Nullable List<String> findChain(Node start) {
        Set<Node> visited = new HashSet<>(Set.of(start));
        Deque<Step> pending = new ArrayDeque<>(List.of(new Step(start, null, null)));
        while (!pending.isEmpty()) {
            Step step = pending.remove();
            Node node = step.node();
            for (RuleMask seed : node.layer().seeds) {
                if (sets.containsOffice(seed.getSet(node.row()), slot)) {
                    return formatChain(step, seed.rule);
                }
            }
            for (Flow flow : node.layer().inputs) {
                boolean isInternal = flow.source().isInSameStage(flow.target());
                IntStream sourceRows = flow instanceof Flow.ToParent toParent
                        ? childFinder.findChildren(toParent, node.row())
                        : IntStream.of(
                                flow instanceof Flow.ToChildren toChildren
                                        ? toChildren.findParent(node.row())
                                        : node.row());
                if (sourceRows == null) {
                    return null;
                }
                List<Step> sources = sourceRows
                        .filter(row -> row != Slices.NOT_FOUND)
                        .mapToObj(row -> new Node(flow.source(), row))
                        .filter(source -> hasOffice(source) && visited.add(source))
                        .limit(isInternal ? Long.MAX_VALUE : 1)
                        .map(source -> new Step(source, flow, step))
                        .toList();
                if (!isInternal && !sources.isEmpty()) {
                    pending = new ArrayDeque<>(sources);
                    break;
                }
                pending.addAll(sources);
            }
        }
        return null;
    }

    private List<String> formatChain(Step last, Rule seed) {
        List<String> lines = new ArrayList<>();
        String cause = seed.selector() instanceof Rule.OfficeColumn selector
                ? "its column " + getColumnName(seed, selector) + " names the office"
                : "the rule applies to all offices";
        lines.add(formatSelection(last.node(), seed, cause));
        for (Step step = last; step.dependent() != null; step = step.dependent()) {
            Node node = step.dependent().node();
            String source = formatNode(step.node());
            if (step.flow() instanceof Flow.ToChildren flow) {
                lines.add(formatSelection(node, flow.mask().rule, "it references " + source + formatEdge(flow.edge())));
            } else if (step.flow() instanceof Flow.ToParent flow) {
                String reference = "is referenced by " + source + formatEdge(flow.edge());
                RuleMask mask = flow.mask();
                lines.add(
                        mask == null
                                ? formatNode(node) + " " + reference
                                : formatSelection(node, mask.rule, "it " + reference));
            }
        }
        return lines.reversed();
    }

    /** Lists why each rule fails for the row, and for the unselected parents that its {@code child_of} rules lead to. */
    private List<String> listFailures(Node start) {
        List<String> lines = new ArrayList<>();
        Set<Node> visited = new HashSet<>();
        Deque<Node> pending = new ArrayDeque<>(List.of(start));
        while (!pending.isEmpty() && lines.size() < MAX_LINES) {
            Node node = pending.remove();
            if (visited.add(node)) {
                addRuleFailures(node, lines, pending);
            }
        }
        if (!pending.isEmpty()) {
            lines.add("further unselected ancestors are omitted");
        }
        lines.add("no row in the office's slice references " + formatNode(start));
        return lines;
    }

    private void addRuleFailures(Node node, List<String> lines, Deque<Node> parents) {
        if (node.layer().seeds.isEmpty() && node.layer().inputs.isEmpty()) {
            lines.add("no rule selects rows of " + node.layer().table.rows.table.getDisplayName());
        }
        for (RuleMask seed : node.layer().seeds) {
            lines.add(formatFailure(
                    node,
                    seed,
                    () -> seed.rule.selector() instanceof Rule.OfficeColumn selector
                            ? "its column " + getColumnName(seed.rule, selector) + " is "
                                    + formatValue(node, selector.column())
                            : "the office does not exist"));
        }
        for (Flow input : node.layer().inputs) {
            String sourceName = input.source().table.rows.table.getDisplayName();
            if (input instanceof Flow.ToChildren flow) {
                lines.add(formatFailure(node, flow.mask(), () -> {
                    Node parent = new Node(flow.source(), flow.edge().getParent(node.row()));
                    if (!hasRow(parent.layer().table, parent.row())) {
                        return "it references no row of " + sourceName + formatEdge(flow.edge())
                                + formatReferenceInputs(node, flow.edge());
                    }
                    parents.add(parent);
                    return "its parent " + formatNode(parent) + " is not selected";
                }));
            } else if (input instanceof Flow.ToParent flow) {
                lines.add(formatFailure(
                        node,
                        requireNonNull(flow.mask()),
                        () -> "no selected row of " + sourceName + " references it" + formatEdge(flow.edge())));
            }
        }
    }

    private static String formatFailure(Node node, RuleMask mask, Supplier<String> selectorFailure) {
        Rule rule = mask.rule;
        Rule.Filter filter = rule.filter();
        String cause = filter != null && !mask.createPredicate().test(readRow(node))
                ? "it does not satisfy " + filter.sql()
                : selectorFailure.get();
        return formatNode(node) + " is not selected by the rule on line " + rule.line() + ": " + cause;
    }

    private static String formatSelection(Node node, Rule rule, String cause) {
        Rule.Filter filter = rule.filter();
        return formatNode(node) + " is selected by the rule on line " + rule.line() + ": " + cause
                + (filter == null ? "" : ", and it satisfies " + filter.sql());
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
