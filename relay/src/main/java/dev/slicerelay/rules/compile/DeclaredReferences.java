package dev.slicerelay.rules.compile;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.rules.catalog.Catalog;
import dev.slicerelay.rules.catalog.SourceColumn;
import dev.slicerelay.rules.catalog.SourceTable;
import dev.slicerelay.rules.catalog.SourceTable.Reference;
import dev.slicerelay.rules.syntax.Name;
import dev.slicerelay.rules.syntax.Refusals;
import dev.slicerelay.rules.syntax.RulesException;
import dev.slicerelay.rules.syntax.RulesFile.ReferenceEntry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Resolves the entries under {@code references}. After init, a declared reference ends when one of its tables or columns is
 * dropped, as a foreign key does.
 */
final class DeclaredReferences {
    private final NameResolver resolver;
    private final Identities identities;
    private final Bindings previous;
    private final UnfollowedKeys unfollowedKeys;
    /** Entries with the same ends are one reference, which a row holds if it passes any of their predicates. */
    private final Map<Reference, List<ReferenceEntry>> declarations = new LinkedHashMap<>();

    private final Map<Reference, Integer> unfollowedLines = new HashMap<>();

    DeclaredReferences(NameResolver resolver, Identities identities, Bindings previous) {
        unfollowedKeys = new UnfollowedKeys(resolver, identities, previous);
        this.identities = identities;
        this.previous = previous;
        this.resolver = resolver;
    }

    /** Resolves the entries of the tables whose ids pass {@code isApproved}. Offices can receive no other. */
    void resolveEntries(List<ReferenceEntry> entries, LongPredicate isApproved, Refusals refusals) {
        for (ReferenceEntry entry : entries.stream()
                .sorted(Comparator.comparing(other -> !other.follows()))
                .toList()) {
            refusals.runStep(() -> resolveEntry(entry, isApproved));
        }
    }

    private void resolveEntry(ReferenceEntry entry, LongPredicate isApproved) {
        Optional<SourceTable> table = resolver.resolveUnlessDropped(entry.table());
        Optional<SourceTable> approved = table.filter(child -> isApproved.test(child.id()));
        List<List<Integer>> unfollowedColumnIds = new ArrayList<>();
        approved.ifPresent(child -> {
            requireBaseTable(child, entry);
            Optional<List<Integer>> columnIds = resolveColumns(entry.table(), entry.columns());
            if (entry.follows()) {
                columnIds.ifPresent(ids -> declareReference(entry, child, ids));
            } else {
                columnIds.ifPresent(unfollowedColumnIds::add);
                unfollowKeys(entry, child, columnIds.orElse(List.of()))
                        .forEach(key -> unfollowedColumnIds.add(key.childColumnIds()));
            }
        });
        if (!entry.follows()) {
            UnfollowedAttributes attributes = new UnfollowedAttributes(resolver, identities, entry);
            attributes.bindFormerKeys(approved).stream()
                    .filter(key -> hasParent(entry, key))
                    .forEach(key -> unfollowedLines.putIfAbsent(key, entry.line()));
            table.ifPresent(child -> attributes.storeBindings(child, unfollowedColumnIds));
        }
    }

    /** Returns false if {@code entry} names a parent that {@code key} does not reference. */
    private boolean hasParent(ReferenceEntry entry, Reference key) {
        return entry.parent() == null || findParentId(entry.parent()).equals(Optional.of(key.parentId()));
    }

    private Optional<Long> findParentId(Name parentName) {
        return resolver.resolveUnlessDropped(parentName).map(SourceTable::id);
    }

    /** Returns {@code catalog} with the declared references, except those that equal a followed foreign key. */
    Catalog extendCatalog(Catalog catalog) {
        Map<Long, SourceTable> tables = new LinkedHashMap<>(catalog.tables());
        for (Reference key : declarations.keySet()) {
            SourceTable child = requireNonNull(tables.get(key.childId()));
            if (child.references().stream().noneMatch(other -> isFollowed(other) && other.hasSameEnds(key))) {
                tables.put(
                        child.id(),
                        child.withReferences(Stream.concat(child.references().stream(), Stream.of(key))
                                .sorted(Reference.ORDER)
                                .toList()));
            }
        }
        return catalog.withTables(tables);
    }

    boolean isFollowed(Reference key) {
        return !unfollowedLines.containsKey(key);
    }

    /** Fails if {@code key}, which the rule on {@code ruleLine} needs, is not followed. */
    void requireFollowed(Reference key, int ruleLine) {
        Integer line = unfollowedLines.get(key);
        if (line != null) {
            throw new RulesException(
                    line,
                    "the " + key.formatDescription() + " must be followed, because the rule on line " + ruleLine
                            + " needs it");
        }
    }

    List<Reference> listDeclaredKeys() {
        return List.copyOf(declarations.keySet());
    }

    /** Returns the entries that declare {@code key}. */
    List<ReferenceEntry> getEntries(Reference key) {
        return requireNonNull(declarations.get(key));
    }

    private void declareReference(ReferenceEntry entry, SourceTable child, List<Integer> columnIds) {
        Name parentName = requireNonNull(entry.parent());
        resolver.resolveUnlessDropped(parentName).ifPresent(parent -> {
            requireBaseTable(parent, entry);
            (entry.parentColumns().isEmpty()
                            ? Optional.of(getDefaultKey(parent, entry))
                            : resolveColumns(parentName, entry.parentColumns()))
                    .ifPresent(parentColumnIds -> {
                        requireMatchingKey(entry, parent, parentColumnIds);
                        String name = entry.columns().stream()
                                .map(Name::text)
                                .collect(Collectors.joining(", ", "declared reference (", ")"));
                        Reference key = new Reference(name, child.id(), columnIds, parent.id(), parentColumnIds, true);
                        if (entry.parentColumns().isEmpty()) {
                            requireUnchangedDefaultKey(entry, parent, key);
                        }
                        declarations
                                .computeIfAbsent(
                                        declarations.keySet().stream()
                                                .filter(key::hasSameEnds)
                                                .findFirst()
                                                .orElse(key),
                                        _ -> new ArrayList<>())
                                .add(entry);
                    });
        });
    }

    private List<Integer> getDefaultKey(SourceTable parent, ReferenceEntry entry) {
        return parent.getCandidateKeys().stream()
                .findFirst()
                .orElseThrow(() -> new RulesException(
                        entry.line(),
                        "table " + parent.getDisplayName()
                                + " has no primary key; add one, or name a unique key under parent_columns"
                                + resolver.getRerunHint()));
    }

    /** The children's values would match unrelated rows in another key, and so reach other offices. */
    private void requireUnchangedDefaultKey(ReferenceEntry entry, SourceTable parent, Reference key) {
        if (resolver.followsBindings() && previous.hasOtherParentColumns(key, parent)) {
            throw new RulesException(
                    entry.line(),
                    "the key of table " + parent.getDisplayName() + " has changed to "
                            + parent.getColumnNames(key.parentColumnIds()) + ", and the " + key.name()
                            + " has no parent_columns; restore the key, or " + NameResolver.RERUN_INIT);
        }
    }

    private void requireMatchingKey(ReferenceEntry entry, SourceTable parent, List<Integer> parentColumnIds) {
        String description = parent.getColumnNames(parentColumnIds) + " of table " + parent.getDisplayName();
        if (parentColumnIds.size() != entry.columns().size()) {
            throw new RulesException(
                    entry.line(),
                    "the columns " + entry.columns().stream().map(Name::text).toList() + " and the parent columns "
                            + description + " differ in number" + resolver.getRerunHint());
        }
        if (!parent.isUnique(parentColumnIds)) {
            throw new RulesException(
                    entry.line(),
                    "the parent_columns " + description
                            + " are not unique; name the columns of a primary key or of a unique index without WHERE"
                            + resolver.getRerunHint());
        }
    }

    /** Returns the covered keys. {@code columnIds} is empty if a column of {@code entry} has been dropped. */
    private List<Reference> unfollowKeys(ReferenceEntry entry, SourceTable child, List<Integer> columnIds) {
        if (columnIds.isEmpty()) {
            unfollowedKeys.requireCounterparts(entry, child);
        }
        Name parentName = entry.parent();
        String entryId = columnIds.stream().sorted().toList().toString();
        Predicate<Reference> matches = key -> key.childId() == child.id()
                && Set.copyOf(key.childColumnIds()).equals(Set.copyOf(columnIds))
                && hasParent(entry, key);
        if (parentName != null) {
            entryId += findParentId(parentName).orElse(0L);
        }
        List<Reference> keys = unfollowedKeys.bindKeys(
                entry.table(),
                entryId,
                child.references().stream().filter(matches).toList());
        List<Reference> declaredKeys =
                declarations.keySet().stream().filter(matches).toList();
        if (unfollowedKeys.bindDeclaredKeys(
                entry, entryId, declaredKeys, child.references().stream().anyMatch(matches))) {
            keys = Stream.concat(keys.stream(), declaredKeys.stream()).toList();
        }
        if (keys.isEmpty() && declaredKeys.isEmpty() && parentName == null && !resolver.followsBindings()) {
            Name columns = new Name(child.getColumnNames(columnIds).toString(), entry.line());
            throw new RulesException(
                    entry.line(),
                    "table " + child.getDisplayName() + " has no foreign key on " + columns.text()
                            + columns.suggestNearest(child.references().stream()
                                    .map(key -> child.getColumnNames(key.childColumnIds())
                                            .toString())));
        }
        keys.forEach(key -> unfollowedLines.putIfAbsent(key, entry.line()));
        return keys;
    }

    /** Returns the id of each of {@code names}, unless one has been dropped. */
    private Optional<List<Integer>> resolveColumns(Name tableName, List<Name> names) {
        List<Integer> columnIds = names.stream()
                .flatMap(name -> resolver.resolveUnlessDropped(tableName, name).stream())
                .map(SourceColumn::id)
                .toList();
        if (Set.copyOf(columnIds).size() < columnIds.size()) {
            throw new RulesException(
                    names.getFirst().line(),
                    "the list " + names.stream().map(Name::text).toList() + " names a column twice");
        }
        return Optional.of(columnIds).filter(ids -> ids.size() == names.size());
    }

    private void requireBaseTable(SourceTable table, ReferenceEntry entry) {
        if (table.isViewOrPartition()) {
            throw new RulesException(
                    entry.line(), "table " + table.getDisplayName() + " " + table.refusal() + resolver.getRerunHint());
        }
    }
}
