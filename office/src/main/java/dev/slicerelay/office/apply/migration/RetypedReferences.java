package dev.slicerelay.office.apply.migration;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.migration.SchemaMapping.ColumnMapping;
import dev.slicerelay.office.apply.migration.SchemaMapping.TableMapping;
import dev.slicerelay.office.apply.sql.SqlSession.SqlAction;
import dev.slicerelay.office.apply.sql.TableName;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Keeps local children with their parents when a referenced column is retyped. {@link KeyMigration} does that for a table's key. */
final class RetypedReferences {
    private final Map<Map.Entry<Table, Column>, SqlAction> partialRetypes = new HashMap<>();

    private RetypedReferences() {}

    /** Returns the action that retypes {@code column} and keeps its referenced values, if they must stay. */
    @Nullable
    SqlAction findPartialRetype(Table table, Column column) {
        return partialRetypes.get(Map.entry(table, column));
    }

    /** Follows the renames of tables, and precedes all changes of columns. */
    static RetypedReferences convertValues(Dialect dialect, List<TableMapping> mappings) throws SQLException {
        RetypedReferences references = new RetypedReferences();
        BiPredicate<TableName, String> isReplicated = (table, column) -> mappings.stream()
                .anyMatch(mapping -> isSameName(
                                mapping, dialect.getTableName(mapping.table()).name(), table.name())
                        && mapping.columns().stream()
                                .map(ColumnMapping::previous)
                                .anyMatch(
                                        previous -> previous != null && isSameName(mapping, previous.name(), column)));
        for (TableMapping mapping : mappings) {
            for (ColumnMapping column : mapping.columns()) {
                Column previous = column.previous();
                if (previous != null && column.retyped()) {
                    dialect.getSchemaStatements()
                            .convertSavedReferences(dialect.getTableName(mapping.table()), previous, column.column());
                }
                if (previous != null
                        && column.retyped()
                        && !mapping.listKeyColumns().contains(column)) {
                    dialect.getSchemaStatements()
                            .convertReferences(
                                    dialect.getTableName(mapping.table()),
                                    previous,
                                    column.column(),
                                    !column.expression().equals(SchemaMapping.UNKNOWN_VALUE),
                                    isReplicated)
                            .ifPresent(retype ->
                                    references.partialRetypes.put(Map.entry(mapping.table(), column.column()), retype));
                }
            }
        }
        return references;
    }

    private static boolean isSameName(TableMapping mapping, String first, String second) {
        return mapping.local().nameOrder().compare(first, second) == 0;
    }
}
