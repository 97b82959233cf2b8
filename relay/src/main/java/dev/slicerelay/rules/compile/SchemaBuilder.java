package dev.slicerelay.rules.compile;

import dev.slicerelay.model.CaseFolding;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.MoneyText;
import dev.slicerelay.model.PostgresText;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.SyntheticKey;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.rules.ComponentFinder;
import dev.slicerelay.rules.catalog.Catalog;
import dev.slicerelay.rules.catalog.InitialValues;
import dev.slicerelay.rules.catalog.SourceColumn;
import dev.slicerelay.rules.catalog.SourceTable;
import dev.slicerelay.rules.catalog.SourceTable.Index;
import dev.slicerelay.rules.catalog.SourceTable.Reference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds the {@link Schema} of the tables that rules and references reach. */
final class SchemaBuilder {
    private final Catalog catalog;
    private final ExcludedColumns excluded;
    private final List<Long> tableIds;
    private final List<Reference> references;
    private final Map<Long, Integer> tableIndexes = new HashMap<>();
    private final Map<Reference, Integer> referenceIndexes = new HashMap<>();
    private final Map<Long, Set<Integer>> referencedColumnIds = new HashMap<>();
    private final int moneyFractionDigits;
    private final long officesTableId;

    SchemaBuilder(
            Catalog catalog,
            ExcludedColumns excluded,
            Set<Long> ruleTableIds,
            long officesTableId,
            TableValidator validator,
            int moneyFractionDigits) {
        this.moneyFractionDigits = moneyFractionDigits;
        this.officesTableId = officesTableId;
        this.catalog = catalog;
        this.excluded = excluded;
        // Sorting by id makes the order of the tables independent of their names and of the order of the rules.
        List<Long> roots = ruleTableIds.stream().sorted().toList();
        tableIds = ComponentFinder.findComponents(roots, validator::validateTable).stream()
                .flatMap(List::stream)
                .toList();
        references = tableIds.stream()
                .flatMap(id -> catalog.getTable(id).references().stream())
                .toList();
        tableIds.forEach(id -> tableIndexes.put(id, tableIndexes.size()));
        for (Reference key : references) {
            referenceIndexes.put(key, referenceIndexes.size());
            referencedColumnIds
                    .computeIfAbsent(key.parentId(), _ -> new HashSet<>())
                    .addAll(key.parentColumnIds());
        }
    }

    List<Long> getTableIds() {
        return tableIds;
    }

    List<Reference> getReferences() {
        return references;
    }

    /** Returns the index of {@code table}, or -1 if it is not replicated. */
    int getTableIndex(SourceTable table) {
        return tableIndexes.getOrDefault(table.id(), -1);
    }

    int getForeignKeyIndex(Reference reference) {
        return referenceIndexes.getOrDefault(reference, -1);
    }

    int getColumnIndex(SourceTable table, int columnId) {
        return (int) excluded.getIncludedColumns(table)
                .takeWhile(column -> column.id() != columnId)
                .count();
    }

    /** Returns the replicated tables, followed by the key of {@code offices} if that table is not among them. */
    Schema buildSchema(SourceTable offices, SourceColumn officeId, Map<Reference, ForeignKey.Where> wheres) {
        List<Table> tables = new ArrayList<>();
        tableIds.forEach(id -> tables.add(buildTable(catalog.getTable(id))));
        if (getTableIndex(offices) < 0) {
            tables.add(new Table(
                    offices.id(),
                    offices.namespace(),
                    offices.name(),
                    List.of(addCaseFolding(officeId.replicated(), officeId)),
                    List.of(0),
                    List.of(),
                    List.of()));
        }
        return new Schema(
                catalog.id(),
                tables,
                references.stream()
                        .map(key -> buildForeignKey(key, wheres.get(key)))
                        .toList());
    }

    /** Removes the padding of a character(n) that references text, because SQLite would find no parent for it. */
    Column buildColumn(SourceTable table, SourceColumn source) {
        List<Reference> followedKeys = catalog.getTable(table.id()).references();
        // An initial value in a key could be a duplicate, and in a foreign key an orphan.
        boolean isKeyColumn = excluded.chooseKey(table).contains(source.id())
                || followedKeys.stream().anyMatch(key -> key.childColumnIds().contains(source.id()));
        boolean isReferenced =
                referencedColumnIds.getOrDefault(table.id(), Set.of()).contains(source.id());
        Column column = InitialValues.removeInexactValue(chooseNumberKind(
                isKeyColumn ? source.replicated().withInitialValue(null) : source.replicated(),
                isKeyColumn || isReferenced));
        boolean referencesText = column.kind() == ValueKind.PADDED_TEXT
                && followedKeys.stream()
                        .filter(key -> key.childColumnIds().contains(column.id()))
                        .anyMatch(key -> catalog.getParentColumn(
                                                key, key.childColumnIds().indexOf(column.id()))
                                        .type()
                                        .getKind()
                                == ValueKind.TEXT);
        if ((isReferenced || (isKeyColumn && table.id() == officesTableId))
                && source.type().caseFolding() != null) {
            return addCaseFolding(column, source);
        }
        return referencesText
                ? new Column(column.id(), column.name(), column.kind(), 0, PostgresText.UNPADDED_TYPE, column.notNull())
                : column;
    }

    private static Column addCaseFolding(Column column, SourceColumn source) {
        CaseFolding folding = source.type().caseFolding();
        return folding == null ? column : column.withCaseFolding(folding);
    }

    /** In a key or foreign key, numeric and money stay text, which is compared by its bytes. */
    private Column chooseNumberKind(Column column, boolean isCompared) {
        boolean isAmount = !isCompared
                && (column.kind() == ValueKind.NUMERIC || column.sqlType().equals("money"));
        return column.withKind(
                isAmount ? ValueKind.AMOUNT : column.kind(),
                MoneyText.isMoney(column) ? moneyFractionDigits - MoneyText.C_LOCALE_FRACTION_DIGITS : column.scale());
    }

    private Table buildTable(SourceTable table) {
        List<Column> allColumns = buildColumns(table);
        List<Integer> keyIds = excluded.chooseKey(table);
        List<Integer> key = keyIds.isEmpty() ? List.of(allColumns.size() - 1) : getColumnIndexes(table, keyIds);
        List<List<Integer>> uniqueKeys =
                getIndexes(table, true).filter(columns -> !columns.equals(key)).toList();
        List<List<Integer>> indexes = getIndexes(table, false)
                .filter(columns -> !columns.equals(key) && !uniqueKeys.contains(columns))
                .toList();
        return new Table(table.id(), table.namespace(), table.name(), allColumns, key, uniqueKeys, indexes);
    }

    List<Column> buildColumns(SourceTable table) {
        return Stream.concat(
                        excluded.getIncludedColumns(table).map(column -> buildColumn(table, column)),
                        Stream.of(SyntheticKey.COLUMN)
                                .filter(_ -> excluded.chooseKey(table).isEmpty()))
                .toList();
    }

    private Stream<List<Integer>> getIndexes(SourceTable table, boolean unique) {
        return table.indexes().stream()
                .filter(index -> index.unique() == unique)
                .map(Index::columnIds)
                .filter(columnIds -> excluded.areIncluded(table, columnIds))
                .map(columnIds -> getColumnIndexes(table, columnIds))
                .distinct();
    }

    private ForeignKey buildForeignKey(Reference key, ForeignKey.@Nullable Where where) {
        SourceTable child = catalog.getTable(key.childId());
        SourceTable parent = catalog.getTable(key.parentId());
        return new ForeignKey(
                key.name(),
                getTableIndex(child),
                getColumnIndexes(child, key.childColumnIds()),
                getTableIndex(parent),
                getColumnIndexes(parent, key.parentColumnIds()),
                !key.declared(),
                where);
    }

    private List<Integer> getColumnIndexes(SourceTable table, List<Integer> columnIds) {
        return columnIds.stream()
                .map(columnId -> getColumnIndex(table, columnId))
                .toList();
    }
}
