package dev.slicerelay.office.apply.merge;

import dev.slicerelay.model.Schema;
import dev.slicerelay.sqlitefile.RecordReader;
import dev.slicerelay.sqlitefile.SortSpace;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Collects what a merge leaves to SQL, which {@link RemainderTransaction} then runs. Not thread-safe. */
final class Remainder {
    private final Schema schema;
    private final LayoutCatalog catalog;
    private final MergePlan plan;
    private final SortSpace space;
    private final Map<Integer, TableRemainder> mergedTables = new TreeMap<>();
    /** The number of delivered rows of each table that is not merged. */
    private final Map<Integer, Long> sqlRowCounts = new TreeMap<>();

    private final Map<KeyReference, RecordLog> violations = new LinkedHashMap<>();

    Remainder(Schema schema, LayoutCatalog catalog, MergePlan plan, SortSpace space) {
        this.schema = schema;
        this.catalog = catalog;
        this.plan = plan;
        this.space = space;
    }

    Schema getSchema() {
        return schema;
    }

    LayoutCatalog getCatalog() {
        return catalog;
    }

    MergePlan getPlan() {
        return plan;
    }

    TableRemainder getMergedTable(int tableIndex) throws SQLException {
        TableRemainder table = mergedTables.get(tableIndex);
        if (table == null) {
            TableLayout layout = catalog.getLayout(LayoutCatalog.getTableName(schema.getTable(tableIndex)));
            table = new TableRemainder(tableIndex, schema.getTable(tableIndex), layout, plan, space);
            mergedTables.put(tableIndex, table);
        }
        return table;
    }

    Collection<TableRemainder> listMergedTables() {
        return mergedTables.values();
    }

    void addSqlRows(int tableIndex, long rowCount) {
        sqlRowCounts.merge(tableIndex, rowCount, Long::sum);
    }

    long countSqlRows() {
        return sqlRowCounts.values().stream().mapToLong(Long::longValue).sum();
    }

    long countTriggeredSqlRows() {
        return sqlRowCounts.entrySet().stream()
                .filter(table -> !catalog.getTriggerOperations(
                                LayoutCatalog.getTableName(schema.getTable(table.getKey())))
                        .isEmpty())
                .mapToLong(Map.Entry::getValue)
                .sum();
    }

    /** Returns whether SQL changes a table at either end of {@code reference}. */
    boolean hasSqlTable(KeyReference reference) {
        return sqlRowCounts.keySet().stream()
                .anyMatch(table -> reference.involvesTable(LayoutCatalog.getTableName(schema.getTable(table))));
    }

    /** Returns the largest table that is not merged, or null. */
    MergeOutcome.@Nullable SqlTable findLargestSqlTable() {
        return sqlRowCounts.entrySet().stream()
                .max(Map.Entry.comparingByValue())
                .map(table ->
                        new MergeOutcome.SqlTable(table.getValue(), String.valueOf(plan.findSqlReason(table.getKey()))))
                .orElse(null);
    }

    /** Adds a value, in the order of the declared columns, that has a child and no parent after the merge. */
    void addViolation(KeyReference reference, RecordReader value) throws IOException {
        violations
                .computeIfAbsent(
                        reference, _ -> new RecordLog(reference.parentColumns().size(), space))
                .addRecord(value);
    }

    Map<KeyReference, RecordLog> getViolations() {
        return violations;
    }

    /** Counts the violations of the references that match {@code filter}. Only this part of the remainder grows in a rebase. */
    long countViolations(Predicate<KeyReference> filter) {
        return violations.entrySet().stream()
                .filter(values -> filter.test(values.getKey()))
                .mapToLong(values -> values.getValue().getRecordCount())
                .sum();
    }

    boolean isEmpty() {
        return sqlRowCounts.isEmpty()
                && violations.isEmpty()
                && mergedTables.values().stream().allMatch(TableRemainder::isEmpty);
    }
}
