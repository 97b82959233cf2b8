package dev.slicerelay.office.apply.migration;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.migration.SchemaMapping.ColumnMapping;
import dev.slicerelay.office.apply.migration.SchemaMapping.TableMapping;
import dev.slicerelay.office.apply.rows.LocalValues;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * A key whose column the source has dropped and replaced by one of the same name, which the office never received. No column
 * relates the two, so rows are identified by their other values: the table counts as renumbered if more rows of a sample have
 * another key after the delivery than the same one.
 */
final class ReplacedKey {
    private static final int MAX_SAMPLE_SIZE = 10_000;

    /** Replaces the key hash of values that several rows have. */
    private static final long AMBIGUOUS = Long.MIN_VALUE;

    private final Dialect dialect;
    private final TableMapping mapping;
    private final Map<Long, Long> keyHashesByValueHash = new HashMap<>();

    ReplacedKey(Dialect dialect, TableMapping mapping) {
        this.dialect = dialect;
        this.mapping = mapping;
    }

    static boolean affectsLocalValues(TableMapping mapping) {
        Table previous = mapping.previous();
        return previous != null
                && previous.id() == mapping.table().id()
                && !listReplacedColumns(mapping, previous).isEmpty()
                && !mapping.local().listLocalColumns(previous).isEmpty();
    }

    private static List<Column> listReplacedColumns(TableMapping mapping, Table previous) {
        return previous.getColumns(previous.keyColumns()).stream()
                .filter(key -> !hasColumnId(mapping.table(), key)
                        && mapping.findSuccessor(key)
                                .filter(successor -> !hasColumnId(previous, successor.column()))
                                .isPresent())
                .toList();
    }

    private static boolean hasColumnId(Table table, Column column) {
        return table.columns().stream().anyMatch(other -> other.id() == column.id());
    }

    long getTableId() {
        return mapping.table().id();
    }

    /** Precedes all changes of the table. */
    void sampleRows() throws SQLException {
        scanHashes(
                mapping.local().name(),
                column -> requireNonNull(column.previous()),
                " ORDER BY random() LIMIT " + MAX_SAMPLE_SIZE,
                (keyHash, valueHash) -> keyHashesByValueHash.merge(valueHash, keyHash, (_, _) -> AMBIGUOUS));
    }

    /** Follows the delivery's writes. */
    boolean hasRenumberedRows() throws SQLException {
        Map<Long, Long> newKeyHashes = new HashMap<>();
        scanHashes(dialect.getTableName(mapping.table()), ColumnMapping::column, "", (keyHash, valueHash) -> {
            if (keyHashesByValueHash.getOrDefault(valueHash, AMBIGUOUS) != AMBIGUOUS) {
                newKeyHashes.merge(valueHash, keyHash, (_, _) -> AMBIGUOUS);
            }
        });
        newKeyHashes.values().removeIf(keyHash -> keyHash == AMBIGUOUS);
        long unchangedCount = newKeyHashes.entrySet().stream()
                .filter(keyHashesByValueHash.entrySet()::contains)
                .count();
        return newKeyHashes.size() - unchangedCount > unchangedCount;
    }

    /**
     * Saves the local values under key names that match no column, and resets each unreferenced column that accepts a constant default
     * in all rows. Precedes all changes of the table.
     */
    void detachLocalValues() throws SQLException {
        Table previous = requireNonNull(mapping.previous());
        LocalTable local = mapping.local();
        Map<String, String> savedNames = new HashMap<>();
        listReplacedColumns(mapping, previous)
                .forEach(key -> savedNames.put(key.name(), TableSetMigration.getSavedName(mapping, key)));
        dialect.getSchemaStatements().lockTables(Set.of(local.name()));
        LocalValues values = new LocalValues(dialect);
        values.saveWhere(previous, local, "true");
        values.renameEntries(List.of(new LocalValues.Rename(previous, previous, savedNames)));
        for (String column : local.listLocalColumns(previous)) {
            String constant = local.getColumn(column).constantDefault();
            if (constant != null
                    && dialect.readCatalog().getForeignKeysTo(local.name()).stream()
                            .allMatch(key -> local.findIndex(key.parentColumns(), column) < 0)) {
                dialect.getTransactions()
                        .runInSavepoint(() -> dialect.getSchemaStatements().fillColumn(local, column, constant));
            }
        }
    }

    /** Passes each row's hash of its key, and hash of the other columns that keep their type, to {@code consumer}. */
    private void scanHashes(
            TableName table, Function<ColumnMapping, Column> columnOf, String suffix, BiConsumer<Long, Long> consumer)
            throws SQLException {
        List<ColumnMapping> key = mapping.table().keyColumns().stream()
                .map(mapping.columns()::get)
                .filter(column -> column.previous() != null)
                .toList();
        List<ColumnMapping> columns = new ArrayList<>(key);
        mapping.columns().stream()
                .filter(column -> column.previous() != null && !column.retyped() && !key.contains(column))
                .forEach(columns::add);
        String outputs = SqlText.joinEach(
                columns,
                ", ",
                column -> "substr(CAST("
                        + SqlText.quoteName(columnOf.apply(column).name()) + " AS TEXT), 1, 200)");
        if (columns.isEmpty()) {
            return;
        }
        dialect.getSession().scanRows("SELECT " + outputs + " FROM " + table.toSql() + suffix, result -> {
            long[] hashes = new long[2];
            for (int index = 0; index < columns.size(); index++) {
                int part = index < key.size() ? 0 : 1;
                hashes[part] = hashes[part] * Integer.MAX_VALUE + Objects.hashCode(result.getString(index + 1));
            }
            consumer.accept(hashes[0], hashes[1]);
        });
    }
}
