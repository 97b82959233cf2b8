package dev.slicerelay.rules;

import dev.slicerelay.model.ForeignKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Decides from the rules alone which references can bring a row that no rule selects. Not thread-safe. */
public final class SelectionAnalysis {
    private final Definition definition;
    private final Map<Integer, Boolean> results = new HashMap<>();

    public SelectionAnalysis(Definition definition) {
        this.definition = definition;
    }

    /** Returns true only if every row of {@code table} that is in a slice is selected for that office. */
    public boolean isAlwaysSelected(int table) {
        // A table that a cycle reaches again counts as false.
        Boolean known = results.putIfAbsent(table, false);
        if (known != null) {
            return known;
        }
        boolean result = listAddingReferences(table).isEmpty();
        results.put(table, result);
        return result;
    }

    /** Returns the references to {@code table}, without those whose parents are selected whenever the child is in the slice. */
    public List<ForeignKey> listAddingReferences(int table) {
        List<ForeignKey> keys = definition.schema().foreignKeys();
        return hasUnfilteredRule(table, new Rule.AllOffices())
                ? List.of()
                : IntStream.range(0, keys.size())
                        .filter(index -> keys.get(index).parentTable() == table && !selectsParents(index))
                        .mapToObj(keys::get)
                        .toList();
    }

    /** Returns the selectors of {@code rule} that start from a table whose selection depends on the rule's own table. */
    public List<Rule.LinkSelector> listRecursiveLinks(Rule rule) {
        // The component of the only root is the last.
        List<Integer> cycle = ComponentFinder.findComponents(
                        List.of(rule.table()),
                        table -> definition.rules().stream()
                                .filter(other -> other.table() == table)
                                .flatMap(other -> other.listLinks().stream())
                                .map(definition::getSourceTable)
                                .toList())
                .getLast();
        return rule.listLinks().stream()
                .filter(link -> cycle.contains(definition.getSourceTable(link)))
                .toList();
    }

    private boolean selectsParents(int index) {
        ForeignKey key = definition.schema().foreignKeys().get(index);
        boolean followsFromParent = definition.rules().stream()
                .filter(rule -> rule.table() == key.childTable())
                .allMatch(rule -> rule.requiresParent(index));
        return (followsFromParent || hasUnfilteredRule(key.parentTable(), new Rule.ParentOf(index)))
                && isAlwaysSelected(key.childTable());
    }

    private boolean hasUnfilteredRule(int table, Rule.Selector selector) {
        return definition.rules().stream()
                .anyMatch(rule -> rule.table() == table
                        && rule.filter() == null
                        && rule.selector().equals(selector));
    }
}
