package dev.slicerelay.rules.plan;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.Rule;
import dev.slicerelay.rules.plan.RulesPlan.ReferenceCost;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Finds the references through which a definition reaches the most tables that have no rule. */
final class ReferenceReach {
    private static final int MAX_RESULT_COUNT = 20;
    private static final int MAX_COUNT_PER_PARENT = 3;
    private static final int UNREACHED = -1;

    private final Schema schema;
    private final List<Integer> ruleTables;
    private final Map<Integer, List<ForeignKey>> keysByChild;
    /** The length of the shortest path to each table from one with a rule. */
    private final int[] distances;

    private ReferenceReach(Definition definition) {
        schema = definition.getOfficeSchema();
        ruleTables = definition.rules().stream().map(Rule::table).distinct().toList();
        keysByChild = schema.foreignKeys().stream().collect(Collectors.groupingBy(ForeignKey::childTable));
        distances = computeDistances(ruleTables, _ -> true);
    }

    /** Returns all references, in the order of their children's distances from a rule. */
    static List<ForeignKey> listByDistance(Definition definition) {
        ReferenceReach reach = new ReferenceReach(definition);
        return reach.schema.foreignKeys().stream()
                .sorted(Comparator.comparingInt(key -> reach.distances[key.childTable()]))
                .toList();
    }

    /** Returns the costliest references, the most tables first. */
    static List<ReferenceCost> listCosts(Definition definition) {
        ReferenceReach reach = new ReferenceReach(definition);
        Map<Integer, List<ForeignKey>> keysByParent = reach.schema.foreignKeys().stream()
                .filter(reach::isOnShortestPath)
                .collect(Collectors.groupingBy(ForeignKey::parentTable));
        return keysByParent.values().stream()
                .flatMap(keys -> keys.stream().limit(MAX_COUNT_PER_PARENT))
                .map(reach::computeCost)
                .sorted(Comparator.comparingLong(ReferenceCost::tableCount)
                        .thenComparingLong(ReferenceCost::removedByExclusion)
                        .reversed())
                .limit(MAX_RESULT_COUNT)
                .toList();
    }

    private boolean isOnShortestPath(ForeignKey key) {
        return distances[key.parentTable()] == distances[key.childTable()] + 1;
    }

    private ReferenceCost computeCost(ForeignKey key) {
        Table child = schema.getTable(key.childTable());
        return new ReferenceCost(
                child.getDisplayName(),
                child.getColumns(key.childColumns()).stream().map(Column::name).toList(),
                schema.getTable(key.parentTable()).getDisplayName(),
                countReached(List.of(key.parentTable()), this::isOnShortestPath),
                distances.length
                        - countReached(
                                ruleTables, other -> other.parentTable() != key.parentTable() || !other.equals(key)),
                distances.length - countReached(ruleTables, other -> other.parentTable() != key.parentTable()));
    }

    private long countReached(List<Integer> roots, Predicate<ForeignKey> isFollowed) {
        return Arrays.stream(computeDistances(roots, isFollowed))
                .filter(distance -> distance != UNREACHED)
                .count();
    }

    private int[] computeDistances(List<Integer> roots, Predicate<ForeignKey> isFollowed) {
        int[] result = new int[schema.tables().size()];
        Arrays.fill(result, UNREACHED);
        roots.forEach(table -> result[table] = 0);
        for (Deque<Integer> pending = new ArrayDeque<>(roots); !pending.isEmpty(); ) {
            int table = pending.remove();
            for (ForeignKey key : keysByChild.getOrDefault(table, List.of())) {
                if (result[key.parentTable()] == UNREACHED && isFollowed.test(key)) {
                    result[key.parentTable()] = result[table] + 1;
                    pending.add(key.parentTable());
                }
            }
        }
        return result;
    }
}
