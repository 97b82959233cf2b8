package dev.slicerelay.rules.compile;

import static dev.slicerelay.rules.WriteRules.ROW_ALIAS;

import dev.slicerelay.io.Statements;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Schema;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.WriteRules;
import dev.slicerelay.rules.WriteRules.CallableFunction;
import dev.slicerelay.rules.WriteRules.OfficeColumn;
import dev.slicerelay.rules.WriteRules.Permission;
import dev.slicerelay.rules.WriteRules.WritableColumn;
import dev.slicerelay.rules.WriteRules.WritableTable;
import dev.slicerelay.rules.catalog.Catalog;
import dev.slicerelay.rules.catalog.KeyCompatibility;
import dev.slicerelay.rules.catalog.SourceColumn;
import dev.slicerelay.rules.catalog.SourceTable;
import dev.slicerelay.rules.catalog.SourceType;
import dev.slicerelay.rules.catalog.TableIdentity;
import dev.slicerelay.rules.compile.FunctionResolver.SourceFunction;
import dev.slicerelay.rules.compile.ReferentialActions.Change;
import dev.slicerelay.rules.compile.WriteBinder.BoundWrites;
import dev.slicerelay.rules.query.MembershipSql;
import dev.slicerelay.rules.query.SourceRelations;
import dev.slicerelay.rules.syntax.Name;
import dev.slicerelay.rules.syntax.Refusals;
import dev.slicerelay.rules.syntax.RulesException;
import dev.slicerelay.rules.syntax.WriteEntry;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compiles the {@link WriteRules} of a definition. Each refusal goes to {@link Refusals}, which init reports, and into its
 * {@link Permission}, so that a later migration suspends only that permission.
 */
final class WriteRulesCompiler {
    /** The types that have no equality, or one that ignores part of the value. */
    private static final Set<String> TYPES_COMPARED_AS_TEXT =
            Set.of("jsonpath", "xml", "xml[]", "point", "box", "circle", "path", "polygon");

    private final Connection connection;
    private final Input input;
    private final Refusals refusals;
    private final Definition definition;
    private final Schema officeSchema;
    private final MembershipSql membership;
    private final ReferentialActions actions;
    private final ReferenceChecks references;

    /** By the relation's object id and the column's name. */
    private final Map<List<?>, ColumnDefault> defaults = new HashMap<>();

    /**
     * What {@link RulesCompiler} has resolved.
     *
     * @param catalog with all foreign keys and declared references, followed or not
     * @param protectedColumnIds the columns of the offices table that say which office a row is, or in which region
     */
    record Input(
            Definition definition,
            WriteBinder binder,
            Identities identities,
            Catalog catalog,
            ExcludedColumns excluded,
            Map<SourceTable.Reference, ForeignKey.Where> wheres,
            Set<Integer> protectedColumnIds) {}

    private record ColumnDefault(boolean isGenerated, long sequenceId, boolean isConstant) {}

    WriteRulesCompiler(Connection connection, Input input, Refusals refusals) throws SQLException {
        this.connection = connection;
        this.input = input;
        this.refusals = refusals;
        definition = input.definition;
        officeSchema = definition.getOfficeSchema();
        membership = new MembershipSql(definition, input.catalog);
        actions = new ReferentialActions(connection, definition, input.binder, input.identities, membership);
        references = new ReferenceChecks(input, membership);
        Sql.queryRows(
                        connection,
                        Sql.getResource(WriteRulesCompiler.class, "read-column-defaults.sql"),
                        row -> Map.entry(
                                List.of(row.getLong(1), row.getString(2)),
                                new ColumnDefault(row.getBoolean(3), row.getLong(4), row.getBoolean(5))),
                        (Object) listRelationIds().stream()
                                .mapToLong(Long::longValue)
                                .toArray())
                .forEach(entry -> defaults.put(entry.getKey(), entry.getValue()));
    }

    /** {@code functionIds} has the binding of each function's name, and receives the new ones. */
    WriteRules compileRules(List<WriteEntry> entries, Map<String, Long> functionIds) throws SQLException {
        List<CallableFunction> functions = new ArrayList<>();
        List<String> functionNames = new ArrayList<>();
        for (WriteEntry entry : entries) {
            if (entry instanceof WriteEntry.FunctionEntry(Name name)) {
                String unqualified = name.text().substring(name.text().indexOf('.') + 1);
                functionNames.addAll(List.of(unqualified, Statements.foldAsciiCase(unqualified)));
                try {
                    SourceFunction function = FunctionResolver.resolveFunction(
                            connection,
                            name,
                            functionIds.getOrDefault(name.text(), 0L),
                            membership.getOfficeIdColumn());
                    functionIds.put(name.text(), function.id());
                    functionNames.add(function.name().name());
                    functions.add(function.toCallable(name));
                } catch (RulesException e) {
                    refusals.addError(e);
                }
            }
        }
        return new WriteRules(
                input.binder.findReceipts().isPresent(),
                input.binder.getTables().stream().map(this::compileTable).toList(),
                functions,
                input.binder.listNames(input.excluded),
                listSequencedColumns(),
                listRelationIds(),
                listTables()
                        .flatMap(table -> input.identities.getIdentity(table.id()).listVacantNames().stream())
                        .map(TableIdentity.QualifiedName::name)
                        .toList(),
                functionNames);
    }

    private List<Long> listRelationIds() {
        return listTables().map(this::getRelationId).toList();
    }

    private Stream<SourceTable> listTables() {
        return Stream.concat(
                        definition.schema().tables().stream().map(table -> table.id()),
                        input.binder.getTables().stream().map(bound -> bound.table.id()))
                .distinct()
                .map(input.catalog::getTable);
    }

    private long getRelationId(SourceTable table) {
        return input.identities.getIdentity(table.id()).relationId();
    }

    private List<WriteRules.SequencedColumn> listSequencedColumns() {
        List<WriteRules.SequencedColumn> sequenced = new ArrayList<>();
        listTables()
                .forEach(table -> table.columns()
                        .forEach(column -> findDefault(table, column)
                                .filter(computed -> computed.sequenceId != 0)
                                .ifPresent(computed -> sequenced.add(new WriteRules.SequencedColumn(
                                        new WriteRules.ColumnId(table.id(), column.id()), computed.sequenceId)))));
        return sequenced;
    }

    private Optional<ColumnDefault> findDefault(SourceTable table, SourceColumn column) {
        return Optional.ofNullable(defaults.get(List.of(getRelationId(table), column.name())));
    }

    private WritableTable compileTable(BoundWrites bound) {
        SourceTable table = bound.table;
        int index = WriteBinder.findTableIndex(officeSchema, table.id());
        Map<Integer, Boolean> officeColumns =
                WriteBinder.listOfficeColumns(bound, definition.schema(), definition.rules());
        if (index < 0 && officeColumns.isEmpty()) {
            // Nothing else says which office such a row is from.
            references.listOfficeReferences(table).stream()
                    .filter(column -> !input.excluded.containsColumn(table, column.id()))
                    .forEach(column ->
                            officeColumns.put(column.id(), column.replicated().notNull()));
        }
        Stream.concat(bound.updateColumnIds.stream(), bound.addColumnIds.stream())
                .filter(columnId -> input.excluded.containsColumn(table, columnId))
                .forEach(columnId -> refuse(
                        bound, "change column " + table.getColumn(columnId).name(), "it is excluded"));
        return new WritableTable(
                table.id(),
                table.getDisplayName(),
                table.getSqlName(),
                index >= 0,
                input.excluded
                        .getIncludedColumns(table)
                        .map(column -> compileColumn(bound, column, officeColumns.get(column.id())))
                        .toList(),
                input.excluded.chooseKey(table),
                index < 0 ? "false" : membership.formatSelected(index, ROW_ALIAS),
                references.formatKeyText(table, ROW_ALIAS),
                bound.insert ? compileInsert(bound) : null,
                bound.delete
                        ? compileChange(new Change(bound, true, List.of()), "delete", findRowRefusal(bound))
                        : null,
                references.listReferences(table, officeColumns.keySet()),
                references.listAdoptionChecks(table));
    }

    private Permission compileInsert(BoundWrites bound) {
        Optional<String> refusal = findRowRefusal(bound).or(() -> findTableRefusal(bound));
        return new Permission(
                refusal.map(cause -> refuse(bound, "insert", cause)).orElse(null), null, List.of());
    }

    /** Returns why no row can be inserted or deleted. */
    private Optional<String> findRowRefusal(BoundWrites bound) {
        return Optional.of("its rows are the offices").filter(_ -> isOfficesTable(bound.table));
    }

    private boolean isOfficesTable(SourceTable table) {
        return table.id() == definition.getOfficesTable().id();
    }

    private Optional<String> findTableRefusal(BoundWrites bound) {
        if (bound.table.refusal() != null) {
            return Optional.of("it " + bound.table.refusal());
        }
        if (bound.hasLostOfficeColumn) {
            return Optional.of("its office_column has been dropped; " + NameResolver.RERUN_INIT);
        }
        return bound.officeColumnIds.stream()
                .map(bound.table::getColumn)
                .flatMap(column -> input.excluded.containsColumn(bound.table, column.id())
                        ? Stream.of("its office_column " + column.name() + " is excluded")
                        : KeyCompatibility.findRefusal(column, membership.getOfficeIdColumn()).stream()
                                .map(cause -> "its office_column cannot hold an office id: " + cause))
                .findFirst();
    }

    private Permission compileChange(Change change, String verb, Optional<String> ownRefusal) {
        BoundWrites bound = change.table();
        int index = WriteBinder.findTableIndex(officeSchema, bound.table.id());
        Optional<String> refusal = ownRefusal
                .or(() -> findTableRefusal(bound))
                .or(() -> Optional.of("no rule selects its rows; add one, or permit only insert")
                        .filter(_ -> definition.rules().stream().noneMatch(rule -> rule.table() == index)))
                .or(() -> Optional.of("it has no key that could name a row; add a primary key")
                        .filter(_ -> input.excluded.chooseKey(bound.table).isEmpty()))
                .or(() -> actions.findRefusal(change));
        return refusal.isPresent()
                ? new Permission(refuse(bound, verb, refusal.get()), null, List.of())
                : new Permission(
                        null,
                        actions.formatCondition(change, ROW_ALIAS),
                        actions.listCascadedKeyQueries(change, ROW_ALIAS, references));
    }

    private WritableColumn compileColumn(BoundWrites bound, SourceColumn column, @Nullable Boolean isRequiredOffice) {
        SourceTable table = bound.table;
        List<SourceColumn> changed = Stream.concat(Stream.of(column), table.listGeneratedColumns(column).stream())
                .toList();
        Change change = new Change(
                bound, false, changed.stream().map(SourceColumn::name).toList());
        Optional<ColumnDefault> computed = findDefault(table, column);
        boolean isGenerated = computed.filter(ColumnDefault::isGenerated).isPresent();
        Optional<String> refusal = Optional.of("the column is generated")
                .filter(_ -> isGenerated)
                .or(() -> Optional.of("it is, or determines, the office id, the identity_column or the region_column")
                        .filter(_ -> isOfficesTable(table)
                                && changed.stream().anyMatch(other -> input.protectedColumnIds.contains(other.id()))));
        Optional<String> addRefusal = refusal.or(() -> Optional.of(
                        "its type " + column.type().name() + " is no number")
                .filter(_ -> !column.type().isNumber() && !column.type().name().matches("money|interval")));
        Column replicated = column.replicated();
        return new WritableColumn(
                replicated,
                createValueType(column.type()),
                isRequiredOffice == null
                        ? null
                        : new OfficeColumn(
                                isRequiredOffice,
                                isGenerated,
                                ReferenceChecks.addGeneratingColumns(table, Set.of(column.id())),
                                membership.formatOfficeTest(ROW_ALIAS, column)),
                table.isInUniqueKey(column.id()),
                computed.isPresent(),
                computed.filter(present -> !present.isConstant).isPresent(),
                references.listOrigins(table, column.id()),
                bound.updateColumnIds.contains(column.id())
                        ? compileChange(change, "update column " + column.name(), refusal)
                        : null,
                bound.addColumnIds.contains(column.id())
                        ? compileChange(change, "add to column " + column.name(), addRefusal)
                        : null);
    }

    private static WriteRules.ValueType createValueType(SourceType type) {
        String cast = "";
        if (type.name().matches("json(\\[])?")) {
            cast = "::" + type.name().replace("json", "jsonb");
        } else if (TYPES_COMPARED_AS_TEXT.contains(type.name())) {
            cast = "::text";
        } else if (!type.enumLabels().isEmpty()) {
            // A domain over an enum has no operator.
            cast = "::" + type.name();
        }
        return new WriteRules.ValueType(type.name(), cast, SourceRelations.formatEqualityOperator(type));
    }

    private String refuse(BoundWrites bound, String verb, String cause) {
        String message = "offices cannot " + verb + " in table " + bound.table.getDisplayName() + ", because " + cause;
        refusals.addError(new RulesException(bound.line, message));
        return message;
    }
}
