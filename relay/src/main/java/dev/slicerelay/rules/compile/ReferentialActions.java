package dev.slicerelay.rules.compile;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Schema;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.Rule;
import dev.slicerelay.rules.catalog.SourceColumn;
import dev.slicerelay.rules.compile.WriteBinder.BoundWrites;
import dev.slicerelay.rules.query.MembershipSql;
import dev.slicerelay.rules.query.SourceRelations;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The changes that {@code CASCADE}, {@code SET NULL} and {@code SET DEFAULT} add to an office's delete or update. */
final class ReferentialActions {
    private final Definition definition;
    private final MembershipSql membership;
    private final List<Action> actions;

    /** A delete of a row, or an update of {@code columnNames}. */
    record Change(BoundWrites table, boolean isDelete, List<String> columnNames) {}

    /** {@code child} is null if that table has no entry under {@code writes}. */
    private record Action(
            String name,
            BoundWrites parent,
            List<String> parentColumns,
            @Nullable BoundWrites child,
            String childName,
            List<String> childColumns,
            boolean actsOnUpdate,
            boolean actsOnDelete,
            boolean deletesChildren) {
        boolean isTriggeredBy(Change change) {
            return parent.table.id() == change.table.table.id()
                    && (change.isDelete
                            ? actsOnDelete
                            : actsOnUpdate && parentColumns.stream().anyMatch(change.columnNames::contains));
        }

        Change getEffect(Change change) {
            return new Change(requireNonNull(child), change.isDelete && deletesChildren, childColumns);
        }
    }

    ReferentialActions(
            Connection connection,
            Definition definition,
            WriteBinder binder,
            Identities identities,
            MembershipSql membership)
            throws SQLException {
        this.definition = definition;
        this.membership = membership;
        Map<Long, BoundWrites> tablesByRelation = new HashMap<>();
        binder.getTables()
                .forEach(bound -> tablesByRelation.put(
                        identities.getIdentity(bound.table.id()).relationId(), bound));
        actions = Sql.queryRows(
                connection,
                Sql.getResource(ReferentialActions.class, "read-referential-actions.sql"),
                row -> readAction(row, tablesByRelation),
                (Object) tablesByRelation.keySet().stream()
                        .mapToLong(Long::longValue)
                        .toArray());
    }

    private static Action readAction(ResultSet row, Map<Long, BoundWrites> tablesByRelation) throws SQLException {
        return new Action(
                row.getString("conname"),
                requireNonNull(tablesByRelation.get(row.getLong("parent_id"))),
                List.of((String[]) row.getArray("parent_columns").getArray()),
                tablesByRelation.get(row.getLong("child_id")),
                row.getString("child_name"),
                List.of((String[]) row.getArray("child_columns").getArray()),
                row.getBoolean("acts_on_update"),
                row.getBoolean("acts_on_delete"),
                row.getBoolean("deletes_children"));
    }

    /** Returns why offices cannot make {@code change}: an action, at any depth, makes one that the rules do not permit. */
    Optional<String> findRefusal(Change change) {
        return findRefusal(change, new ArrayList<>());
    }

    private Optional<String> findRefusal(Change change, List<Change> visited) {
        visited.add(change);
        for (Action action : listActions(change)) {
            boolean deletes = change.isDelete && action.deletesChildren;
            if (!isPermitted(action, deletes)) {
                return Optional.of("the action of the foreign key " + action.name + " would change table "
                        + action.childName + "; give that table a rule, and "
                        + (deletes ? "delete: true" : "update: " + action.childColumns)
                        + " under writes, or remove the action");
            }
            Change effect = action.getEffect(change);
            Optional<String> refusal = visited.contains(effect) ? Optional.empty() : findRefusal(effect, visited);
            if (refusal.isPresent()) {
                return refusal;
            }
        }
        return Optional.empty();
    }

    private boolean isPermitted(Action action, boolean deletes) {
        BoundWrites child = action.child;
        return child != null
                && findTableIndex(child) >= 0
                && (deletes
                        ? child.delete
                        : child.updateColumnIds.containsAll(getColumnIds(child, action.childColumns)));
    }

    /** Returns {@link WriteRules.Permission#cascadeSql} of a {@code change} that has no refusal. */
    @Nullable
    String formatCondition(Change change, String alias) {
        return formatCondition(change, alias, List.of());
    }

    private @Nullable String formatCondition(Change change, String alias, List<Action> path) {
        List<String> conditions = new ArrayList<>();
        for (Action action : listActions(change)) {
            Change effect = action.getEffect(change);
            String child = membership.createAlias();
            String permitted;
            if (path.contains(action)) {
                // Nested subqueries cannot follow a cycle, so it must either select every child or end here.
                boolean selectsCycle =
                        path.subList(path.indexOf(action), path.size()).stream().allMatch(this::selectsChildren)
                                && listActions(effect).stream().allMatch(path::contains);
                permitted = selectsCycle ? "" : "false";
            } else {
                List<Action> longerPath =
                        Stream.concat(path.stream(), Stream.of(action)).toList();
                permitted = Stream.concat(
                                Stream.of(action)
                                        .filter(_ -> !selectsChildren(action))
                                        .map(_ -> membership.formatSelected(findTableIndex(effect.table), child)),
                                Stream.ofNullable(formatCondition(effect, child, longerPath)))
                        .collect(Collectors.joining(" AND "));
            }
            if (!permitted.isEmpty()) {
                conditions.add("NOT EXISTS (SELECT FROM (SELECT (" + permitted + ") IS TRUE AS is_permitted FROM "
                        + MembershipSql.formatTable(effect.table.table) + " " + child + " WHERE "
                        + formatJoin(action, child, alias) + " OFFSET 0 FOR UPDATE) children WHERE NOT is_permitted)");
            }
        }
        return conditions.isEmpty() ? null : String.join(" AND ", conditions);
    }

    /** Returns {@link WriteRules.Permission#cascadedKeyQueries} of a {@code change} that has no refusal. It follows a cycle once. */
    List<String> listCascadedKeyQueries(Change change, String alias, ReferenceChecks references) {
        return listCascadedKeyQueries(change, alias, references, List.of());
    }

    private List<String> listCascadedKeyQueries(
            Change change, String alias, ReferenceChecks references, List<Action> path) {
        List<String> queries = new ArrayList<>();
        for (Action action : listActions(change)) {
            Change effect = action.getEffect(change);
            if (effect.isDelete && !path.contains(action)) {
                String child = membership.createAlias();
                String rows = " FROM " + MembershipSql.formatTable(effect.table.table) + " " + child;
                String condition = " WHERE " + formatJoin(action, child, alias);
                String keyText = references.formatKeyText(effect.table.table, child);
                if (keyText != null) {
                    queries.add("SELECT " + effect.table.table.id() + ", " + keyText + rows + condition);
                }
                listCascadedKeyQueries(
                                effect,
                                child,
                                references,
                                Stream.concat(path.stream(), Stream.of(action)).toList())
                        .forEach(query ->
                                queries.add("SELECT deeper.*" + rows + ", LATERAL (" + query + ") deeper" + condition));
            }
        }
        return queries;
    }

    private static String formatJoin(Action action, String childAlias, String parentAlias) {
        return IntStream.range(0, action.childColumns.size())
                .mapToObj(index -> SourceRelations.formatEquality(
                        childAlias,
                        getColumn(requireNonNull(action.child), action.childColumns.get(index)),
                        parentAlias,
                        getColumn(action.parent, action.parentColumns.get(index))))
                .collect(Collectors.joining(" AND "));
    }

    /** Returns whether a rule selects every child of a selected row through the foreign key of {@code action}. */
    private boolean selectsChildren(Action action) {
        Schema schema = definition.schema();
        BoundWrites child = requireNonNull(action.child);
        return definition.rules().stream().anyMatch(rule -> {
            if (rule.filter() != null || !(rule.selector() instanceof Rule.ChildOf(int index))) {
                return false;
            }
            ForeignKey key = schema.foreignKeys().get(index);
            return key.where() == null
                    && key.childTable() == findTableIndex(child)
                    && key.parentTable() == findTableIndex(action.parent)
                    && schema.getTable(key.childTable()).getColumns(key.childColumns()).stream()
                            .map(column -> column.name())
                            .toList()
                            .equals(action.childColumns)
                    && schema.getTable(key.parentTable()).getColumns(key.parentColumns()).stream()
                            .map(column -> column.name())
                            .toList()
                            .equals(action.parentColumns);
        });
    }

    private List<Action> listActions(Change change) {
        return actions.stream().filter(action -> action.isTriggeredBy(change)).toList();
    }

    private int findTableIndex(BoundWrites table) {
        return WriteBinder.findTableIndex(definition.getOfficeSchema(), table.table.id());
    }

    private static SourceColumn getColumn(BoundWrites table, String name) {
        return table.table.findColumn(name).orElseThrow();
    }

    private static Set<Integer> getColumnIds(BoundWrites table, List<String> names) {
        return names.stream().map(name -> getColumn(table, name).id()).collect(Collectors.toSet());
    }
}
