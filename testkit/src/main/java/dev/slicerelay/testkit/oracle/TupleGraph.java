package dev.slicerelay.testkit.oracle;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The source's rows and foreign keys at one snapshot, and the definition of a slice over them. */
interface TupleGraph {
    Collection<TupleId> findRoots(RootRule rule, String officeId) throws SQLException;

    Collection<TupleId> followEdge(JoinEdge edge, Set<TupleId> fromRows) throws SQLException;

    /** Returns the least fixed point of the rules, plus every row that it references transitively. */
    default Map<Relation, Set<TupleId>> computeSlice(ResolvedRules rules, String officeId) throws SQLException {
        Map<Relation, Set<TupleId>> slice = new HashMap<>();
        for (RootRule rule : rules.getRootRules()) {
            slice.computeIfAbsent(rule.relation(), _ -> new HashSet<>()).addAll(findRoots(rule, officeId));
        }
        boolean hasNewRows = true;
        while (hasNewRows) {
            addReachableRows(slice, rules.getSelectingEdges());
            hasNewRows = false;
            for (IntersectionRule rule : rules.getIntersectionRules()) {
                Set<TupleId> rows = intersectSelectors(rule, slice, officeId);
                hasNewRows |= slice.computeIfAbsent(rule.relation(), _ -> new HashSet<>())
                        .addAll(rows);
            }
        }
        addReachableRows(slice, rules.getReferenceEdges());
        return slice;
    }

    private Set<TupleId> intersectSelectors(
            IntersectionRule rule, Map<Relation, Set<TupleId>> selected, String officeId) throws SQLException {
        List<Set<TupleId>> matches = new ArrayList<>();
        for (RootRule root : rule.roots()) {
            matches.add(new HashSet<>(findRoots(root, officeId)));
        }
        for (List<JoinEdge> edges : rule.edgeGroups()) {
            matches.add(new HashSet<>());
            for (JoinEdge edge : edges) {
                matches.getLast().addAll(followEdge(edge, selected.getOrDefault(edge.from(), Set.of())));
            }
        }
        matches.stream().skip(1).forEach(matches.getFirst()::retainAll);
        return matches.getFirst();
    }

    private void addReachableRows(Map<Relation, Set<TupleId>> slice, Collection<JoinEdge> edges) throws SQLException {
        Map<Relation, Set<TupleId>> frontier = slice;
        while (!frontier.isEmpty()) {
            Map<Relation, Set<TupleId>> added = new HashMap<>();
            for (JoinEdge edge : edges) {
                Set<TupleId> fromRows = frontier.getOrDefault(edge.from(), Set.of());
                if (!fromRows.isEmpty()) {
                    Set<TupleId> known = slice.computeIfAbsent(edge.to(), _ -> new HashSet<>());
                    Set<TupleId> addedRows = added.computeIfAbsent(edge.to(), _ -> new HashSet<>());
                    followEdge(edge, fromRows).stream().filter(known::add).forEach(addedRows::add);
                }
            }
            added.values().removeIf(Set::isEmpty);
            frontier = added;
        }
    }
}
