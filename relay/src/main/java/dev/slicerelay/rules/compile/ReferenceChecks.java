package dev.slicerelay.rules.compile;

import static dev.slicerelay.io.Statements.quoteIdentifier;
import static dev.slicerelay.rules.WriteRules.ROW_ALIAS;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.condition.BoundCondition;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.Rule;
import dev.slicerelay.rules.WriteRules;
import dev.slicerelay.rules.WriteRules.AdoptionCheck;
import dev.slicerelay.rules.WriteRules.ColumnId;
import dev.slicerelay.rules.WriteRules.WrittenReference;
import dev.slicerelay.rules.catalog.SourceColumn;
import dev.slicerelay.rules.catalog.SourceTable;
import dev.slicerelay.rules.catalog.SourceTable.Reference;
import dev.slicerelay.rules.catalog.SourceType;
import dev.slicerelay.rules.query.MembershipSql;
import dev.slicerelay.rules.query.SourceRelations;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The conditions that keep a written value from bringing a foreign row into the writer's slice. */
final class ReferenceChecks {
    private final WriteRulesCompiler.Input input;
    private final MembershipSql membership;
    private final Definition definition;
    private final Schema officeSchema;

    ReferenceChecks(WriteRulesCompiler.Input input, MembershipSql membership) {
        this.input = input;
        this.membership = membership;
        definition = input.definition();
        officeSchema = definition.getOfficeSchema();
    }

    /** Omits a reference from one of {@code officeColumnIds} to the office id, whose own test is stricter. */
    List<WrittenReference> listReferences(SourceTable table, Set<Integer> officeColumnIds) {
        return getReferences(table)
                .filter(key -> !(namesOfficeId(key) && officeColumnIds.containsAll(key.childColumnIds())))
                .map(key -> compileReference(table, key))
                .toList();
    }

    /** Returns the columns of {@code table} that reference the office id. */
    List<SourceColumn> listOfficeReferences(SourceTable table) {
        return getReferences(table)
                .filter(this::namesOfficeId)
                .map(key -> table.getColumn(key.childColumnIds().getFirst()))
                .toList();
    }

    private boolean namesOfficeId(Reference key) {
        return key.parentId() == definition.getOfficesTable().id()
                && key.parentColumnIds()
                        .equals(List.of(membership.getOfficeIdColumn().id()));
    }

    private Stream<Reference> getReferences(SourceTable table) {
        return input.catalog().getTable(table.id()).references().stream();
    }

    /** Returns {@link WriteRules.WritableTable#keyTextSql} for the row {@code alias}. */
    @Nullable
    String formatKeyText(SourceTable table, String alias) {
        List<Integer> keyColumnIds = input.excluded().chooseKey(table);
        boolean isNamed = input.binder().getTables().stream()
                .flatMap(bound -> getReferences(bound.table))
                .anyMatch(key -> key.parentId() == table.id());
        return isNamed
                        && !keyColumnIds.isEmpty()
                        && input.binder().findTable(table.id()).isPresent()
                ? keyColumnIds.stream()
                        .map(columnId -> formatColumn(alias, table, columnId))
                        // The ids keep the records of an earlier key from matching.
                        .collect(Collectors.joining(", ", "ROW(" + keyColumnIds.hashCode() + ", ", ")::text"))
                : null;
    }

    private WrittenReference compileReference(SourceTable table, Reference key) {
        SourceTable parent = input.catalog().getTable(key.parentId());
        List<String> tests = new ArrayList<>();
        key.childColumnIds().forEach(columnId -> tests.add(formatColumn(ROW_ALIAS, table, columnId) + " IS NULL"));
        Set<Integer> columnIds = new HashSet<>(key.childColumnIds());
        ForeignKey.Where where = input.wheres().get(key);
        if (where != null) {
            tests.add("(" + where.sql() + ") IS NOT TRUE");
            List<Column> columns =
                    table.columns().stream().map(SourceColumn::replicated).toList();
            new BoundCondition(where.condition(), columns)
                    .listInputColumns()
                    .forEach(index -> columnIds.add(columns.get(index).id()));
        }
        if (parent.id() == table.id()) {
            tests.add(formatJoin(key, ROW_ALIAS, ROW_ALIAS));
        }
        String noParentTest = String.join(" OR ", tests);
        int parentIndex = WriteBinder.findTableIndex(officeSchema, parent.id());
        String alias = membership.createAlias();
        String isQualified = "false";
        String isBoundedQualified = null;
        if (parentIndex >= 0) {
            isQualified = isUsedByRule(key)
                    ? membership.formatSelected(parentIndex, alias)
                    : membership.formatInSlice(parentIndex, alias);
            isBoundedQualified = membership
                    .formatBounded(parentIndex, isUsedByRule(key), alias)
                    .orElse(null);
        }
        return new WrittenReference(
                String.join(", ", table.getColumnNames(key.childColumnIds())),
                key.childColumnIds(),
                addGeneratingColumns(table, columnIds),
                parent.id(),
                parent.getDisplayName(),
                parent.getSqlName(),
                key.parentColumnIds().stream()
                        .map(columnId -> parent.getColumn(columnId).replicated())
                        .toList(),
                input.excluded().chooseKey(parent).stream()
                        .map(columnId -> parent.getColumn(columnId).replicated())
                        .toList(),
                isUsedByRule(key),
                formatTests(table, key, noParentTest, alias, isQualified),
                isBoundedQualified == null ? null : formatTests(table, key, noParentTest, alias, isBoundedQualified),
                formatParentQuery(parent, key.parentColumnIds()));
    }

    /** {@code noParentTest} holds if the row references nothing, or itself, and {@code isQualified} is on the parent {@code alias}. */
    private WriteRules.ReferenceTests formatTests(
            SourceTable table, Reference key, String noParentTest, String alias, String isQualified) {
        SourceTable parent = input.catalog().getTable(key.parentId());
        int parentIndex = WriteBinder.findTableIndex(officeSchema, parent.id());
        int index = WriteBinder.findTableIndex(officeSchema, table.id());
        boolean needsSelection = isUsedByRule(key);
        UnaryOperator<String> testParent = condition -> " OR EXISTS (SELECT FROM " + MembershipSql.formatTable(parent)
                + " " + alias + " WHERE " + formatJoin(key, ROW_ALIAS, alias) + " AND (" + condition + ")"
                + (needsSelection ? " FOR SHARE)" : ")");
        String keyText = formatKeyText(parent, alias);
        UnaryOperator<String> testOwnRecord = condition -> keyText == null
                ? "false"
                : "EXISTS (SELECT FROM slicerelay.inserted_row own WHERE own.table_id = " + parent.id()
                        + " AND own.row_key = " + keyText + " COLLATE \"C\" AND own.office_id = $1 AND " + condition
                        + ")";
        String isOwn =
                testOwnRecord.apply("own.office_identity IS NOT DISTINCT FROM " + WriteRules.OFFICE_IDENTITY_SQL);
        String isSelectedAnywhere =
                parentIndex < 0 ? "false" : membership.formatSelectedForAnyOffice(parentIndex, alias);
        String isUnassigned = "(" + isSelectedAnywhere + ") IS NOT TRUE";
        String update = noParentTest + testParent.apply(isOwn + " AND " + isUnassigned + " OR " + isQualified);
        // An own row that has gone to another office may get children that do not bring it back.
        String insert = update;
        if (keyText != null && index < 0) {
            insert += testParent.apply(isOwn);
        } else if (keyText != null && selectsChildren(key)) {
            insert +=
                    testParent.apply(isOwn) + " AND (" + membership.formatSelected(index, ROW_ALIAS) + ") IS NOT TRUE";
        }
        // One statement writes the row and its record. A restore can write both in one transaction, but not in one
        // statement.
        String hasOtherVersion =
                testOwnRecord.apply("NOT (own.xmin = " + alias + ".xmin AND own.cmin = " + alias + ".cmin)");
        return new WriteRules.ReferenceTests(
                insert,
                update,
                index < 0 || isSelectedAnywhere.equals("false")
                        ? null
                        : noParentTest + testParent.apply(isUnassigned + " OR " + isQualified),
                keyText == null
                        ? null
                        : noParentTest
                                + testParent.apply("NOT " + hasOtherVersion + " OR "
                                        + (parentIndex < 0 ? formatOwnership(parent, alias) : isQualified)));
    }

    /** Returns whether the row {@code alias} of a table that only goes up names the office. */
    private String formatOwnership(SourceTable table, String alias) {
        List<SourceColumn> declared = input.binder().findTable(table.id()).stream()
                .flatMap(bound -> bound.officeColumnIds.stream())
                .map(table::getColumn)
                .toList();
        return Stream.concat(
                        (declared.isEmpty() ? listOfficeReferences(table) : declared)
                                .stream().map(column -> membership.formatOfficeTest(alias, column)),
                        Stream.of("false"))
                .collect(Collectors.joining(" OR "));
    }

    private boolean selectsChildren(Reference reference) {
        return streamLinks(reference).anyMatch(Rule.ChildOf.class::isInstance);
    }

    private String formatParentQuery(SourceTable parent, List<Integer> columnIds) {
        String key = input.excluded().chooseKey(parent).stream()
                .map(columnId -> "format('%s', " + formatColumn(ROW_ALIAS, parent, columnId) + ")")
                .collect(Collectors.joining(", ", "ARRAY[", "]::text[]"));
        String condition = columnIds.stream()
                .map(columnId -> {
                    SourceType type = parent.getColumn(columnId).type();
                    return formatColumn(ROW_ALIAS, parent, columnId) + "::" + type.name() + " "
                            + SourceRelations.formatEqualityOperator(type) + " named.value_" + columnId + "::"
                            + type.name();
                })
                .collect(Collectors.joining(" AND "));
        // The subqueries hide the arrays' lengths, so that one plan serves every call.
        return "SELECT named.number, parent.* FROM ROWS FROM ("
                + String.join(", ", Collections.nCopies(columnIds.size(), "unnest((SELECT ?::text[]))"))
                + ") WITH ORDINALITY named("
                + columnIds.stream().map(columnId -> "value_" + columnId + ", ").collect(Collectors.joining())
                + "number), LATERAL (SELECT " + key + ", " + ROW_ALIAS + ".xmin::text::bigint FROM "
                + MembershipSql.formatTable(parent) + " " + ROW_ALIAS + " WHERE " + condition + " OFFSET 0) parent";
    }

    /** Returns {@link WriteRules.WritableColumn#origins}. */
    List<ColumnId> listOrigins(SourceTable table, int columnId) {
        Set<ColumnId> origins = new LinkedHashSet<>();
        collectOrigins(new ColumnId(table.id(), columnId), new HashSet<>(), origins);
        return List.copyOf(origins);
    }

    private void collectOrigins(ColumnId column, Set<ColumnId> visited, Set<ColumnId> origins) {
        SourceTable table = input.catalog().tables().get(column.tableId());
        if (table == null || !visited.add(column)) {
            return;
        }
        List<ColumnId> parents = table.references().stream()
                .filter(key -> key.childColumnIds().contains(column.columnId()))
                .map(key -> new ColumnId(
                        key.parentId(),
                        key.parentColumnIds().get(key.childColumnIds().indexOf(column.columnId()))))
                .filter(parent -> !parent.equals(column))
                .toList();
        if (parents.isEmpty() && table.isInUniqueKey(column.columnId())) {
            origins.add(column);
        }
        parents.forEach(parent -> collectOrigins(parent, visited, origins));
    }

    /** Returns {@code columnIds} and the columns from which they are generated. */
    static Set<Integer> addGeneratingColumns(SourceTable table, Set<Integer> columnIds) {
        return table.columns().stream()
                .filter(column -> columnIds.contains(column.id())
                        || table.listGeneratedColumns(column).stream()
                                .anyMatch(generated -> columnIds.contains(generated.id())))
                .map(SourceColumn::id)
                .collect(Collectors.toSet());
    }

    private boolean isUsedByRule(Reference reference) {
        return streamLinks(reference).findAny().isPresent();
    }

    /** Returns the selectors that follow {@code reference}, inside {@code all_of} too. */
    private Stream<Rule.LinkSelector> streamLinks(Reference reference) {
        return definition.rules().stream()
                .flatMap(rule -> rule.listLinks().stream())
                .filter(link -> hasSameEnds(officeSchema.foreignKeys().get(link.foreignKey()), reference));
    }

    private boolean hasSameEnds(ForeignKey key, Reference reference) {
        Table child = officeSchema.getTable(key.childTable());
        Table parent = officeSchema.getTable(key.parentTable());
        return child.id() == reference.childId()
                && parent.id() == reference.parentId()
                && getColumnIds(child, key.childColumns()).equals(reference.childColumnIds())
                && getColumnIds(parent, key.parentColumns()).equals(reference.parentColumnIds());
    }

    private static List<Integer> getColumnIds(Table table, List<Integer> columns) {
        return table.getColumns(columns).stream().map(Column::id).toList();
    }

    /** A declared reference can lack its parent, and a {@code child_of} rule selects the child when one appears. */
    List<AdoptionCheck> listAdoptionChecks(SourceTable table) {
        List<AdoptionCheck> checks = new ArrayList<>();
        for (int index = 0; index < officeSchema.foreignKeys().size(); index++) {
            ForeignKey key = officeSchema.foreignKeys().get(index);
            Table parent = officeSchema.getTable(key.parentTable());
            int keyIndex = index;
            if (!key.enforced()
                    && parent.id() == table.id()
                    && definition.rules().stream().anyMatch(rule -> rule.requiresParent(keyIndex))) {
                String alias = membership.createAlias();
                SourceTable child = input.catalog()
                        .getTable(officeSchema.getTable(key.childTable()).id());
                checks.add(new AdoptionCheck(
                        addGeneratingColumns(table, Set.copyOf(getColumnIds(parent, key.parentColumns()))),
                        "NOT EXISTS (SELECT FROM " + MembershipSql.formatTable(child) + " " + alias + " WHERE "
                                + membership.formatJoin(key, alias, ROW_ALIAS)
                                + (key.where() == null
                                        ? ""
                                        : " AND (" + key.where().sql() + ")") + " AND "
                                + membership.formatSelected(key.childTable(), alias) + " IS NOT TRUE)"));
            }
        }
        return checks;
    }

    private String formatJoin(Reference key, String childAlias, String parentAlias) {
        SourceTable child = input.catalog().getTable(key.childId());
        return IntStream.range(0, key.childColumnIds().size())
                .mapToObj(index -> SourceRelations.formatEquality(
                        childAlias,
                        child.getColumn(key.childColumnIds().get(index)),
                        parentAlias,
                        input.catalog().getParentColumn(key, index)))
                .collect(Collectors.joining(" AND "));
    }

    private static String formatColumn(String alias, SourceTable table, int columnId) {
        return alias + "." + quoteIdentifier(table.getColumn(columnId).name());
    }
}
