package dev.slicerelay.rules.compile;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.ObjectIds;
import dev.slicerelay.rules.catalog.Catalog;
import dev.slicerelay.rules.catalog.SourceColumn;
import dev.slicerelay.rules.catalog.SourceTable;
import dev.slicerelay.rules.catalog.SourceTable.Reference;
import dev.slicerelay.rules.catalog.TableIdentity;
import dev.slicerelay.rules.catalog.TableIdentity.ColumnIdentity;
import dev.slicerelay.rules.catalog.TableIdentity.QualifiedName;
import dev.slicerelay.rules.compile.Bindings.Attribute;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Decides which table and column of the catalog continues each one of the previous compilation, and gives it the same
 * id. Rules, stores and offices identify tables and columns by these ids, so a copy-and-swap migration is only a change
 * of values to them.
 *
 * <p>One rule serves both: an identity passes to the object that has one of the names it has had since init, the oldest
 * name first, and otherwise stays with its object. Former names count because a swap may span transactions. Within one
 * relation, only the columns that the rules depend on follow their names.
 *
 * <p>{@link ObjectIds} creates new ids. A table that the rules no longer reach keeps its id, but does not follow its name.
 */
final class Identities {
    private final Bindings previous;
    private final boolean isRestored;
    private final Map<Long, Set<Integer>> usedColumnIds;
    private final Map<Long, TableIdentity> previousById = new HashMap<>();
    private final Map<Long, TableIdentity> currentById = new HashMap<>();
    private final Map<Long, TableIdentity> currentByRelation = new HashMap<>();
    private final Catalog catalog;

    /** {@code source} has object ids and attribute numbers as its ids. */
    Identities(Catalog source, Bindings previous) {
        this.previous = previous;
        usedColumnIds = previous.listUsedColumns();
        isRestored = source.id() != previous.catalogId();
        previous.identities().forEach(identity -> previousById.put(identity.id(), identity));
        Map<QualifiedName, Long> relationIds = new HashMap<>();
        source.tables().values().stream()
                .filter(table -> !table.isViewOrPartition())
                .forEach(table -> relationIds.put(new QualifiedName(table.namespace(), table.name()), table.id()));
        Set<Long> boundTableIds = previous.listBoundTables();
        Map<Long, TableIdentity> matches = matchObjects(
                previous.identities(),
                identity -> identity.names().stream()
                        .filter(_ -> boundTableIds.contains(identity.id()))
                        .flatMap(name -> Stream.ofNullable(relationIds.get(name))),
                identity -> Stream.of(identity.relationId())
                        .filter(id -> !isRestored && source.tables().containsKey(id)));
        for (SourceTable table : source.tables().values()) {
            TableIdentity match = matches.get(table.id());
            TableIdentity identity = continueIdentity(match == null ? createIdentity(table) : match, table);
            currentById.put(identity.id(), identity);
            currentByRelation.put(table.id(), identity);
        }
        Map<Long, SourceTable> tables = new LinkedHashMap<>();
        for (SourceTable table : source.tables().values()) {
            long id = getRelationIdentity(table.id()).id();
            tables.put(id, table.translateIds(this::getRelationIdentity, getPreviousKey(id)));
        }
        catalog = source.withTables(tables);
    }

    /** Returns the catalog with the ids that this class assigns. */
    Catalog getCatalog() {
        return catalog;
    }

    /** Returns the identity of a table of the catalog or of the previous compilation. */
    TableIdentity getIdentity(long tableId) {
        TableIdentity identity = currentById.get(tableId);
        return identity == null ? requireNonNull(previousById.get(tableId)).withoutRelation() : identity;
    }

    /** Returns the identities of the previous compilation whose relations still exist. */
    List<TableIdentity> listContinuedIdentities() {
        return previous.identities().stream()
                .flatMap(identity -> Stream.ofNullable(currentById.get(identity.id())))
                .toList();
    }

    /** Returns whether object ids have changed since the previous compilation, as after a dump and restore. */
    boolean isRestored() {
        return isRestored;
    }

    /** Returns the previous identity of a table, if another relation has taken it. */
    Optional<TableIdentity> findReplacedTable(long tableId) {
        TableIdentity current = currentById.get(tableId);
        return Optional.ofNullable(previousById.get(tableId))
                .filter(identity -> current != null && (isRestored || identity.relationId() != current.relationId()));
    }

    /** Returns whether a table or a column of a previously followed key has been replaced. */
    boolean isReplaced(Reference key) {
        return isReplaced(key.childId(), key.childColumnIds()) || isReplaced(key.parentId(), key.parentColumnIds());
    }

    private boolean isReplaced(long tableId, List<Integer> columnIds) {
        TableIdentity earlier = requireNonNull(previousById.get(tableId));
        TableIdentity current = getIdentity(tableId);
        return findReplacedTable(tableId).isPresent()
                || earlier.columns().stream()
                        .filter(column -> columnIds.contains(column.id()))
                        .anyMatch(column -> current.columns().stream()
                                .anyMatch(other -> other.attributeNumber() != column.attributeNumber()
                                        && column.names().contains(other.names().getLast())));
    }

    Attribute getAttribute(SourceTable table, SourceColumn column) {
        TableIdentity identity = getIdentity(table.id());
        return new Attribute(
                identity.relationId(),
                identity.findColumn(column.id()).orElseThrow().attributeNumber());
    }

    /** Returns the column that an attribute of the previous compilation is now, unless it has been dropped. */
    Optional<TableColumn> findColumn(Attribute attribute) {
        TableIdentity identity = currentByRelation.get(attribute.relationId());
        if (identity == null || isRestored) {
            return Optional.empty();
        }
        SourceTable table = catalog.getTable(identity.id());
        return identity.findAttribute(attribute.number())
                .map(column -> new TableColumn(table, table.getColumn(column.id())));
    }

    private TableIdentity getRelationIdentity(long relationId) {
        return requireNonNull(currentByRelation.get(relationId));
    }

    private List<Integer> getPreviousKey(long tableId) {
        return previous.keys().getOrDefault(tableId, List.of());
    }

    private TableIdentity createIdentity(SourceTable table) {
        // Bindings of version 1 have no identities, and their offices know each table by its object id.
        long id = previous.identities().isEmpty() && !previous.tables().isEmpty()
                ? table.id()
                : ObjectIds.createTableId(
                        table.id(),
                        table.getQualifiedName(),
                        table.columns().stream().map(SourceColumn::replicated).toList());
        while (previousById.containsKey(id)) {
            id++;
        }
        return new TableIdentity(id, 0, List.of(), List.of(), 0);
    }

    private TableIdentity continueIdentity(TableIdentity identity, SourceTable table) {
        boolean isSameRelation = !isRestored && identity.relationId() == table.id();
        Set<Integer> usedIds = usedColumnIds.getOrDefault(identity.id(), Set.of());
        List<Integer> keyIds = getPreviousKey(identity.id());
        // A new key may renumber the rows. It keeps its own identity, so that offices can keep local data with its row.
        Map<Integer, ColumnIdentity> matches = matchObjects(
                identity.columns(),
                column -> column.names().stream()
                        .flatMap(name -> table.findColumn(name).stream())
                        .map(SourceColumn::id)
                        .filter(_ -> !isSameRelation || usedIds.contains(column.id())),
                column -> Stream.of(column.attributeNumber())
                        .filter(number ->
                                isSameRelation && table.findColumn(number).isPresent()));
        int lastColumnId = identity.lastColumnId();
        List<ColumnIdentity> columns = new ArrayList<>();
        for (SourceColumn column : table.columns()) {
            ColumnIdentity match = matches.get(column.id());
            if (match == null) {
                lastColumnId = Math.max(lastColumnId + 1, column.id());
                int id = identity.names().isEmpty()
                        ? lastColumnId
                        : ObjectIds.createColumnId(lastColumnId, column.name());
                match = new ColumnIdentity(id, column.id(), List.of());
            }
            boolean keepsNames = usedIds.contains(match.id())
                    || (keyIds.contains(match.id())
                            && table.getCandidateKeys().stream().anyMatch(key -> key.contains(column.id())));
            columns.add(new ColumnIdentity(
                    match.id(), column.id(), appendName(keepsNames ? match.names() : List.of(), column.name())));
        }
        List<QualifiedName> names = appendName(identity.names(), new QualifiedName(table.namespace(), table.name()));
        return new TableIdentity(identity.id(), table.id(), names, columns, lastColumnId);
    }

    /** Gives each identity its first unmatched candidate. All matches by name precede those by object. */
    private static <K, I> Map<K, I> matchObjects(
            List<I> identities, Function<I, Stream<K>> findByName, Function<I, Stream<K>> findByObject) {
        Map<K, I> matches = new HashMap<>();
        List<I> unmatched = new ArrayList<>(identities);
        for (Function<I, Stream<K>> findCandidates : List.of(findByName, findByObject)) {
            for (I identity : List.copyOf(unmatched)) {
                findCandidates
                        .apply(identity)
                        .filter(key -> !matches.containsKey(key))
                        .findFirst()
                        .ifPresent(key -> {
                            matches.put(key, identity);
                            unmatched.remove(identity);
                        });
            }
        }
        return matches;
    }

    /** A return to a former name discards the later ones, which the replaced object may still have. */
    private static <N> List<N> appendName(List<N> names, N currentName) {
        return Stream.concat(names.stream().takeWhile(name -> !name.equals(currentName)), Stream.of(currentName))
                .toList();
    }

    record TableColumn(SourceTable table, SourceColumn column) {
        static Stream<TableColumn> findColumns(SourceTable table, Set<String> names) {
            return table.columns().stream()
                    .filter(column -> names.contains(column.name()))
                    .map(column -> new TableColumn(table, column));
        }
    }
}
