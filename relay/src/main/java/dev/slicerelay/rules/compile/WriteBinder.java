package dev.slicerelay.rules.compile;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.ReceiptTable;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.rules.DeliveredTable;
import dev.slicerelay.rules.Rule;
import dev.slicerelay.rules.SourceReceipts;
import dev.slicerelay.rules.catalog.Catalog;
import dev.slicerelay.rules.catalog.SourceColumn;
import dev.slicerelay.rules.catalog.SourceTable;
import dev.slicerelay.rules.syntax.Name;
import dev.slicerelay.rules.syntax.Refusals;
import dev.slicerelay.rules.syntax.RulesFile;
import dev.slicerelay.rules.syntax.WriteEntry;
import dev.slicerelay.rules.syntax.WriteEntry.TableEntry;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the tables and columns under {@code writes}, and adds the table of receipts to the definition. After init, a name whose
 * object has been dropped permits nothing, and never stops a delivery.
 */
final class WriteBinder {
    private static final String OFFICE_ID_COLUMN = "office_id";

    private final NameResolver resolver;
    private final Map<Long, BoundWrites> tables = new TreeMap<>();
    private final @Nullable SourceTable receipts;

    /** The union of the entries for one table. */
    static final class BoundWrites {
        final SourceTable table;
        final int line;
        final Set<Integer> updateColumnIds = new HashSet<>();
        final Set<Integer> addColumnIds = new HashSet<>();
        final Set<Integer> officeColumnIds = new HashSet<>();
        boolean insert;
        boolean delete;
        boolean hasLostOfficeColumn;

        private BoundWrites(SourceTable table, int line) {
            this.table = table;
            this.line = line;
        }
    }

    WriteBinder(RulesFile file, NameResolver resolver, Catalog catalog, Refusals refusals) {
        this.resolver = resolver;
        for (WriteEntry entry : file.getWrites()) {
            if (entry instanceof TableEntry tableEntry) {
                refusals.runStep(() -> resolver.resolveUnlessDropped(tableEntry.table())
                        .ifPresent(table -> bindEntry(tableEntry, table)));
            }
        }
        // The scope of the catalog has it from the first rules with writes on, so that later writes are still rejected.
        receipts = catalog.tables().values().stream()
                .filter(table -> SourceReceipts.isReceiptTable(table.namespace(), table.name()))
                .findFirst()
                .orElse(null);
    }

    private void bindEntry(TableEntry entry, SourceTable table) {
        BoundWrites bound = tables.computeIfAbsent(
                table.id(), _ -> new BoundWrites(table, entry.table().line()));
        bound.insert |= entry.insert();
        bound.delete |= entry.delete();
        bound.updateColumnIds.addAll(resolveColumns(entry.table(), entry.update()));
        bound.addColumnIds.addAll(resolveColumns(entry.table(), entry.add()));
        if (entry.officeColumn() != null) {
            List<Integer> columnIds = resolveColumns(entry.table(), List.of(entry.officeColumn()));
            bound.officeColumnIds.addAll(columnIds);
            bound.hasLostOfficeColumn |= columnIds.isEmpty();
        }
    }

    private List<Integer> resolveColumns(Name table, List<Name> names) {
        return names.stream()
                .flatMap(name -> resolver.resolveUnlessDropped(table, name).stream())
                .map(SourceColumn::id)
                .toList();
    }

    Collection<BoundWrites> getTables() {
        return tables.values();
    }

    Optional<BoundWrites> findTable(long tableId) {
        return Optional.ofNullable(tables.get(tableId));
    }

    /** Returns nothing if the rules have never had writes, or if init has yet to create the table. */
    Optional<SourceTable> findReceipts() {
        return Optional.ofNullable(receipts);
    }

    /** Returns the rule that selects each receipt for its office. */
    Optional<Rule> createReceiptRule(SchemaBuilder builder) {
        return findReceipts()
                .map(table -> new Rule(
                        builder.getTableIndex(table),
                        new Rule.OfficeColumn(builder.getColumnIndex(
                                table,
                                table.findColumn(OFFICE_ID_COLUMN).orElseThrow().id())),
                        null,
                        0));
    }

    private static boolean hasWritableKey(BoundWrites bound, Table table) {
        return table.getColumns(table.keyColumns()).stream()
                .anyMatch(column ->
                        bound.updateColumnIds.contains(column.id()) || bound.addColumnIds.contains(column.id()));
    }

    /** Returns {@code schema} with the list of writable tables in its table of receipts. */
    Schema describeWritableTables(Schema schema, SchemaBuilder builder, List<Rule> rules, ExcludedColumns excluded) {
        if (receipts == null) {
            return schema;
        }
        String description = ReceiptTable.formatWritableTables(tables.values().stream()
                .filter(bound -> builder.getTableIndex(bound.table) >= 0)
                .map(bound -> new ReceiptTable.WritableTable(
                        bound.table.id(),
                        listOfficeColumns(bound, schema, rules).entrySet().stream()
                                .filter(Map.Entry::getValue)
                                .map(Map.Entry::getKey)
                                .findFirst()
                                .orElse(null),
                        hasWritableKey(bound, schema.getTable(builder.getTableIndex(bound.table)))))
                .toList());
        List<DeliveredTable> undelivered = listNames(excluded).stream()
                .filter(table -> findTableIndex(schema, table.id()) < 0)
                .toList();
        String initialValue =
                description + (undelivered.isEmpty() ? "" : ReceiptTable.formatOtherNames(undelivered.toString()));
        List<Table> described = new ArrayList<>(schema.tables());
        Table table = described.get(builder.getTableIndex(receipts));
        List<Column> columns = table.columns().stream()
                .map(column -> column.name().equals("state") ? column.withInitialValue(initialValue) : column)
                .toList();
        described.set(
                builder.getTableIndex(receipts),
                SourceReceipts.copyReceiptTable(table, table.namespace(), table.name(), columns));
        return new Schema(schema.catalogId(), described, schema.foreignKeys());
    }

    /** Returns the id of each office column of the table, with {@link WriteRules.OfficeColumn#isRequired}. */
    static Map<Integer, Boolean> listOfficeColumns(BoundWrites bound, Schema schema, List<Rule> rules) {
        List<Rule> ownRules = rules.stream()
                .filter(rule ->
                        rule.table() >= 0 && schema.getTable(rule.table()).id() == bound.table.id())
                .toList();
        boolean hasOneSelector =
                ownRules.stream().map(Rule::selector).distinct().count() == 1;
        Map<Integer, Boolean> columns = new TreeMap<>();
        for (Rule rule : ownRules) {
            for (int index : rule.listOfficeColumns()) {
                Column column = schema.getTable(rule.table()).columns().get(index);
                columns.put(column.id(), hasOneSelector || column.notNull());
            }
        }
        bound.officeColumnIds.forEach(columnId -> columns.put(columnId, true));
        return columns;
    }

    /** Returns the current names of the writable tables, and of the columns that operations may name. */
    List<DeliveredTable> listNames(ExcludedColumns excluded) {
        return tables.values().stream()
                .map(bound -> {
                    TreeMap<Integer, String> columns = new TreeMap<>();
                    excluded.getIncludedColumns(bound.table).forEach(column -> columns.put(column.id(), column.name()));
                    return new DeliveredTable(bound.table.id(), bound.table.getDisplayName(), columns);
                })
                .toList();
    }

    /** Returns the index in {@code schema} of the table with {@code tableId}, or -1. */
    static int findTableIndex(Schema schema, long tableId) {
        return IntStream.range(0, schema.tables().size())
                .filter(index -> schema.getTable(index).id() == tableId)
                .findFirst()
                .orElse(-1);
    }
}
