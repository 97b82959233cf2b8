package dev.slicerelay.rules.compile;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.rules.SourceReceipts;
import dev.slicerelay.rules.catalog.Catalog;
import dev.slicerelay.rules.catalog.SourceColumn;
import dev.slicerelay.rules.catalog.SourceTable;
import dev.slicerelay.rules.catalog.SourceTable.Reference;
import dev.slicerelay.rules.catalog.TableIdentity;
import dev.slicerelay.rules.compile.Bindings.BoundTable;
import dev.slicerelay.rules.syntax.Name;
import dev.slicerelay.rules.syntax.RulesException;
import dev.slicerelay.rules.syntax.RulesFile;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the names of a rules file and records their {@link Bindings}.
 *
 * <p>When following bindings, a name denotes the {@linkplain Identities identity} that it was bound to for as long as
 * the catalog has it, and otherwise whatever has the name now. When rebinding, only current names count.
 */
final class NameResolver {
    static final String RERUN_INIT = "update the rules file and run \"slicerelay init\"";

    private final Catalog catalog;
    private final Bindings previous;
    private final boolean followsBindings;
    private final Bindings current;
    /** Each table under its display name and under its qualified name. */
    private final Map<String, List<SourceTable>> tablesByName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

    private @Nullable ReferenceSuggester suggester;

    /** Creates a resolver that adds the names it resolves to {@code current}. */
    NameResolver(Catalog catalog, Bindings previous, Bindings current, boolean followsBindings) {
        this.catalog = catalog;
        this.previous = previous;
        this.current = current;
        this.followsBindings = followsBindings;
        for (SourceTable table : catalog.tables().values()) {
            Stream.of(table.getDisplayName(), table.getQualifiedName())
                    .filter(_ -> !SourceReceipts.isReceiptTable(table.namespace(), table.name()))
                    .distinct()
                    .forEach(name -> tablesByName
                            .computeIfAbsent(name, _ -> new ArrayList<>())
                            .add(table));
        }
    }

    boolean followsBindings() {
        return followsBindings;
    }

    /** Returns the suffix of an error message that says how to replace installed rules. */
    String getRerunHint() {
        return followsBindings ? "; " + RERUN_INIT : "";
    }

    SourceTable resolveTable(Name name) {
        return findTable(name)
                .orElseThrow(() -> createUnknownNameError(
                        name,
                        "table \"" + name.text() + "\" does not exist",
                        findBoundTable(name).map(SourceTable::getDisplayName),
                        catalog.allNames().get().stream().map(TableIdentity.QualifiedName::formatDisplayName)));
    }

    SourceColumn resolveColumn(Name tableName, Name name) {
        return findColumn(tableName, name)
                .orElseThrow(() -> createUnknownColumnError(
                        resolveTable(tableName),
                        name,
                        findBoundColumn(tableName, name).map(SourceColumn::name)));
    }

    /** Resolves a table that must exist at init, and may be dropped afterwards. */
    Optional<SourceTable> resolveUnlessDropped(Name name) {
        return followsBindings ? findTable(name) : Optional.of(resolveTable(name));
    }

    /** Resolves a column that must exist at init, and may be dropped afterwards. */
    Optional<SourceColumn> resolveUnlessDropped(Name tableName, Name name) {
        return followsBindings ? findColumn(tableName, name) : Optional.of(resolveColumn(tableName, name));
    }

    /** Returns the limits of the bindings that are followed, by table id. */
    Map<Long, Double> getInstalledRemovalLimits() {
        return followsBindings ? previous.maxRemovalPercents() : Map.of();
    }

    private Optional<SourceTable> findTable(Name name) {
        Optional<SourceTable> table =
                findBoundTable(name).filter(_ -> followsBindings).or(() -> findNamedTable(name));
        table.ifPresent(found -> current.tables().putIfAbsent(name.text(), BoundTable.createEmpty(found.id())));
        return table;
    }

    private Optional<SourceTable> findNamedTable(Name name) {
        List<SourceTable> candidates = tablesByName.getOrDefault(name.text(), List.of());
        return name.findMatch(candidates, SourceTable::getDisplayName)
                .or(() -> name.findMatch(candidates, SourceTable::getQualifiedName));
    }

    private Optional<SourceColumn> findColumn(Name tableName, Name name) {
        Optional<SourceColumn> column = findBoundColumn(tableName, name)
                .filter(_ -> followsBindings)
                .or(() -> resolveTable(tableName).findColumn(name))
                .or(() -> listFormerNames(tableName, name).stream()
                        .flatMap(former -> resolveTable(tableName).findColumn(former).stream())
                        .findFirst());
        if (column.isEmpty() && followsBindings) {
            getCurrentBinding(tableName).droppedColumnNames().put(name.text(), listFormerNames(tableName, name));
        }
        column.ifPresent(found -> getCurrentBinding(tableName).columns().put(name.text(), found.id()));
        return column;
    }

    /** Returns the names that the column bound to {@code name} has had since init. It may have been dropped. */
    private List<String> listFormerNames(Name tableName, Name name) {
        return findBinding(tableName, resolveTable(tableName))
                .filter(_ -> followsBindings)
                .flatMap(binding -> Optional.ofNullable(binding.columns().get(name.text()))
                        .flatMap(columnId ->
                                previous.findIdentity(binding.id()).flatMap(table -> table.findColumn(columnId)))
                        .map(TableIdentity.ColumnIdentity::names)
                        .or(() ->
                                Optional.ofNullable(binding.droppedColumnNames().get(name.text()))))
                .orElse(List.of());
    }

    /** Keeps until the next init the bindings that a dropped table has left unresolved, because it may be created again. */
    void keepUnresolvedBindings() {
        if (followsBindings) {
            previous.tables().forEach((name, earlier) -> {
                BoundTable binding = current.tables().computeIfAbsent(name, _ -> earlier);
                earlier.columns().forEach((column, id) -> {
                    if (binding.id() == earlier.id()
                            && !binding.droppedColumnNames().containsKey(column)) {
                        binding.columns().putIfAbsent(column, id);
                    }
                });
            });
        }
    }

    /** Returns whether {@code table} has been resolved under a name that the previous rules did not have. */
    boolean hasNewName(SourceTable table) {
        return current.tables().entrySet().stream()
                .anyMatch(entry -> entry.getValue().id() == table.id()
                        && !previous.tables().containsKey(entry.getKey()));
    }

    private Optional<SourceTable> findBoundTable(Name name) {
        return findPreviousBinding(name).map(binding -> catalog.tables().get(binding.id()));
    }

    private Optional<SourceColumn> findBoundColumn(Name tableName, Name name) {
        SourceTable table = resolveTable(tableName);
        return findBinding(tableName, table)
                .map(binding -> binding.columns().get(name.text()))
                .flatMap(table::findColumn);
    }

    /** Returns the foreign key between two tables. A rule without {@code via} keeps its key when a second is added. */
    Reference resolveForeignKey(Name childName, Name parentName, List<Name> via, int line, FollowedKeys keys) {
        SourceTable child = keys.getCatalog().getTable(resolveTable(childName).id());
        SourceTable parent = keys.getCatalog().getTable(resolveTable(parentName).id());
        String description = " from table " + child.getDisplayName() + " to table " + parent.getDisplayName();
        List<Reference> candidates = child.references().stream()
                .filter(key -> key.parentId() == parent.id())
                .toList();
        if (candidates.isEmpty()) {
            boolean isReversed = parent.references().stream().anyMatch(key -> key.parentId() == child.id());
            throw new RulesException(
                    line,
                    "there is no foreign key" + description
                            + (isReversed
                                    ? "; one exists in the opposite direction, so exchange child_of and parent_of"
                                    : formatDeclarationHint(child, parent)));
        }
        List<Integer> columnIds = via.isEmpty()
                ? findBinding(childName, child)
                        .filter(_ -> followsBindings)
                        .map(binding -> binding.foreignKeys().get(parentName.text()))
                        .orElse(List.of())
                : via.stream().map(name -> resolveColumn(childName, name).id()).toList();
        List<Reference> matches = columnIds.isEmpty() ? candidates : filterByColumns(candidates, columnIds);
        if (matches.stream().anyMatch(keys::isIncluded)) {
            matches = matches.stream().filter(keys::isIncluded).toList();
        }
        if (matches.size() != 1) {
            String choices = candidates.stream()
                    .map(key -> "via: " + child.getColumnNames(key.childColumnIds()))
                    .collect(Collectors.joining(" or "));
            throw new RulesException(
                    line,
                    "the rule matches " + matches.size() + " foreign keys" + description + "; select one with "
                            + choices + getRerunHint());
        }
        if (via.isEmpty()) {
            getCurrentBinding(childName)
                    .foreignKeys()
                    .put(parentName.text(), matches.getFirst().childColumnIds());
        }
        return matches.getFirst();
    }

    private String formatDeclarationHint(SourceTable child, SourceTable parent) {
        if (followsBindings) {
            return "; add one, or " + RERUN_INIT;
        }
        suggester = Objects.requireNonNullElseGet(suggester, () -> new ReferenceSuggester(catalog));
        return "; declare one under \"references\", such as:\n  " + suggester.suggestEntry(child, parent);
    }

    /** Matches the columns in order, or else in any order. */
    private static List<Reference> filterByColumns(List<Reference> keys, List<Integer> columnIds) {
        List<Reference> ordered = keys.stream()
                .filter(key -> key.childColumnIds().equals(columnIds))
                .toList();
        return ordered.isEmpty()
                ? keys.stream()
                        .filter(key -> Set.copyOf(key.childColumnIds()).equals(Set.copyOf(columnIds)))
                        .toList()
                : ordered;
    }

    Optional<BoundTable> findPreviousBinding(Name tableName) {
        return Optional.ofNullable(previous.tables().get(tableName.text()));
    }

    /** Returns the previous binding of {@code tableName}. At init, those of the names that the installed rules have for its table follow. */
    List<BoundTable> listPreviousBindings(Name tableName) {
        return Stream.concat(
                        findPreviousBinding(tableName).stream(),
                        previous.tables().values().stream()
                                .filter(binding -> !followsBindings
                                        && binding.id()
                                                == resolveTable(tableName).id()))
                .distinct()
                .toList();
    }

    /** Returns the previous binding of {@code tableName}, if that denoted {@code table}. */
    Optional<BoundTable> findBinding(Name tableName, SourceTable table) {
        return findPreviousBinding(tableName).filter(binding -> binding.id() == table.id());
    }

    /** Returns the binding key that {@code entry} has in the previous rules, which may have had other names for its columns and parent. */
    String formatPreviousBindingKey(RulesFile.ReferenceEntry entry) {
        if (followsBindings) {
            return entry.formatBindingKey();
        }
        List<String> columnNames = entry.columns().stream()
                .map(name -> listPreviousBindings(entry.table()).stream()
                        .flatMap(binding -> binding.columns().entrySet().stream())
                        .filter(bound -> bound.getValue()
                                == resolveColumn(entry.table(), name).id())
                        .map(Map.Entry::getKey)
                        .max(Comparator.comparing(name.text()::equals))
                        .orElse(name.text()))
                .toList();
        Name parent = entry.parent();
        return RulesFile.ReferenceEntry.formatBindingKey(
                columnNames,
                parent == null
                        ? ""
                        : previous.tables().entrySet().stream()
                                .filter(bound -> bound.getValue().id()
                                        == resolveTable(parent).id())
                                .map(Map.Entry::getKey)
                                .max(Comparator.comparing(parent.text()::equals))
                                .orElse(parent.text()));
    }

    BoundTable getCurrentBinding(Name tableName) {
        return requireNonNull(current.tables().get(tableName.text()));
    }

    RulesException createUnknownColumnError(SourceTable table, Name name, Optional<String> newName) {
        return createUnknownNameError(
                name,
                "table " + table.getDisplayName() + " has no column \"" + name.text() + "\"",
                newName,
                table.getColumnNames().stream());
    }

    private RulesException createUnknownNameError(
            Name name, String cause, Optional<String> newName, Stream<String> validNames) {
        String hint = newName.map(text -> "; it was renamed to \"" + text + "\"")
                .orElseGet(() -> name.suggestNearest(validNames));
        return new RulesException(
                name.line(), cause + hint + (followsBindings || newName.isPresent() ? "; " + RERUN_INIT : ""));
    }
}
