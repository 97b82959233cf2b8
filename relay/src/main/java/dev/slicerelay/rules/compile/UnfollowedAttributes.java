package dev.slicerelay.rules.compile;

import dev.slicerelay.rules.catalog.SourceTable;
import dev.slicerelay.rules.catalog.SourceTable.Reference;
import dev.slicerelay.rules.compile.Bindings.BoundExclusion;
import dev.slicerelay.rules.compile.Identities.TableColumn;
import dev.slicerelay.rules.syntax.RulesFile.ReferenceEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Keeps one entry with {@code follow: false} on the relations that its table name no longer denotes, because a swap has given their
 * identity to another. The columns of each covered key are bound as the attributes of an exclusion are.
 */
final class UnfollowedAttributes {
    private final NameResolver resolver;
    private final Identities identities;
    private final ReferenceEntry entry;

    /** Each key is the entry's {@link ReferenceEntry#formatBindingKey}, followed by a list of column ids. */
    private final Map<String, BoundExclusion> bindings = new TreeMap<>();

    UnfollowedAttributes(NameResolver resolver, Identities identities, ReferenceEntry entry) {
        this.resolver = resolver;
        this.identities = identities;
        this.entry = entry;
    }

    /** Returns the foreign keys on the bound columns of tables other than {@code child}, and keeps those columns bound. */
    List<Reference> bindFormerKeys(Optional<SourceTable> child) {
        List<Reference> keys = new ArrayList<>();
        Map<String, BoundExclusion> previous = new TreeMap<>();
        String previousKey = resolver.formatPreviousBindingKey(entry);
        resolver.listPreviousBindings(entry.table()).stream()
                .flatMap(binding -> binding.exclusions().entrySet().stream())
                .filter(bound -> bound.getKey().startsWith(previousKey))
                .forEach(bound -> previous.put(
                        entry.formatBindingKey() + bound.getKey().substring(previousKey.length()), bound.getValue()));
        previous.forEach((name, exclusion) -> exclusion.listTargets(identities).stream()
                .filter(target -> !child.map(SourceTable::id)
                        .equals(Optional.of(target.table().id())))
                .collect(Collectors.groupingBy(
                        target -> target.table().id(),
                        Collectors.mapping(target -> target.column().id(), Collectors.toList())))
                .forEach((tableId, columnIds) -> {
                    // A key ends with any of its columns.
                    if (columnIds.size() == countColumns(name)) {
                        SourceTable table = identities.getCatalog().getTable(tableId);
                        addColumns(name, table, columnIds);
                        table.references().stream()
                                .filter(key -> Set.copyOf(key.childColumnIds()).equals(Set.copyOf(columnIds)))
                                .forEach(keys::add);
                    }
                }));
        return keys;
    }

    /** Stores the bindings, with each of {@code columnIdLists} of {@code child}, which is the entry's table. */
    void storeBindings(SourceTable child, List<List<Integer>> columnIdLists) {
        columnIdLists.stream()
                .filter(columnIds -> !columnIds.isEmpty())
                .distinct()
                .forEach(columnIds -> addColumns(entry.formatBindingKey() + columnIds, child, columnIds));
        resolver.getCurrentBinding(entry.table()).exclusions().putAll(bindings);
    }

    private long countColumns(String name) {
        return name.substring(entry.formatBindingKey().length())
                        .chars()
                        .filter(character -> character == ',')
                        .count()
                + 1;
    }

    private void addColumns(String name, SourceTable table, List<Integer> columnIds) {
        BoundExclusion binding = bindings.computeIfAbsent(name, _ -> BoundExclusion.createEmpty());
        columnIds.forEach(id -> binding.addAttribute(identities, new TableColumn(table, table.getColumn(id))));
    }
}
