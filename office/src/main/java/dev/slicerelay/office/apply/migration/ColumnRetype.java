package dev.slicerelay.office.apply.migration;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.dialect.DeferredTypes;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.dialect.SchemaStatements;
import dev.slicerelay.office.apply.migration.SchemaMapping.ColumnMapping;
import dev.slicerelay.office.apply.migration.SchemaMapping.TableMapping;
import dev.slicerelay.office.apply.sql.SqlSession.SqlAction;
import dev.slicerelay.office.apply.sql.TableName;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Changes the type of one column, which already has its new name, or leaves that to {@link DeferredTypes}. */
final class ColumnRetype {
    private final Dialect dialect;
    private final SchemaStatements statements;
    private final DeferredTypes deferredTypes;
    private final TableMapping mapping;
    private final TableName table;
    private final Column from;
    private final Column to;
    /** Whether some value has no equivalent that a comparison could report. */
    private final boolean isUnknown;

    /** The result of {@link SchemaStatements#convertReferences}. */
    private final @Nullable SqlAction partialRetype;

    private @Nullable SQLException error;
    private boolean hasUnconvertedRows;

    ColumnRetype(
            Dialect dialect,
            TableMapping mapping,
            ColumnMapping column,
            Column from,
            @Nullable SqlAction partialRetype) {
        this.partialRetype = partialRetype;
        this.dialect = dialect;
        this.mapping = mapping;
        this.from = from;
        statements = dialect.getSchemaStatements();
        deferredTypes = dialect.getUserTypes().getDeferredTypes();
        table = dialect.getTableName(mapping.table());
        to = column.column();
        isUnknown = column.expression().equals(SchemaMapping.UNKNOWN_VALUE);
    }

    /** {@link #retryTogether} must follow. */
    void retypeOrDefer() throws SQLException {
        error = dialect.getTransactions().runInSavepoint(this::retypeColumn);
        if (error != null && !isRequired()) {
            hasUnconvertedRows = deferredTypes.keepType(table, to, !isUnknown, error);
        }
    }

    /** The table has been emptied, and no row could return unless its key's column holds any text. */
    private boolean isRequired() {
        return mapping.reloaded()
                && !mapping.local().getColumn(from.name()).type().matches("text|character varying")
                && mapping.table().getColumns(mapping.table().keyColumns()).contains(to);
    }

    /**
     * Throws if one of {@code retypes} has failed and cannot be deferred, unless all that have failed succeed together. A view that
     * joins two columns is invalid while only one has its new type.
     */
    static void retryTogether(Dialect dialect, List<ColumnRetype> retypes) throws SQLException {
        List<ColumnRetype> failed =
                retypes.stream().filter(retype -> retype.error != null).toList();
        Optional<ColumnRetype> required =
                failed.stream().filter(ColumnRetype::isRequired).findFirst();
        if (required.isEmpty()) {
            return;
        }
        dialect.getUserTypes()
                .getDeferredTypes()
                .retypeTogether(
                        failed.stream()
                                .map(retype -> Map.entry(retype.table, retype.to.name()))
                                .toList(),
                        () -> {
                            for (ColumnRetype retype : failed) {
                                retype.retypeColumn();
                                retype.error = null;
                            }
                        },
                        requireNonNull(required.get().error));
    }

    /** Returns the column if its values may have been replaced by NULL, until the delivery's writes. */
    Optional<Map.Entry<Table, Column>> findClearedColumn() {
        return error == null && !keepsValues() ? Optional.of(Map.entry(mapping.table(), to)) : Optional.empty();
    }

    /** See {@link Migration#hasUnconvertedRows}. */
    boolean hasUnconvertedRows() {
        return hasUnconvertedRows || (partialRetype != null && !isUnknown);
    }

    private boolean keepsValues() {
        return !isUnknown || deferredTypes.needsWiderType(mapping.table(), to);
    }

    private void retypeColumn() throws SQLException {
        deferredTypes.requireNoOlderSnapshot();

        SqlAction retype = () -> {
            if (partialRetype != null) {
                partialRetype.run();
            } else if (deferredTypes.needsWiderType(mapping.table(), to)) {
                deferredTypes.widenType(table, from, to, !isUnknown);
            } else if (!isUnknown) {
                statements.retypeColumn(table, to, statements.formatConversion(to.name(), to));
            } else {
                statements.convertColumn(table, from, to);
            }
        };
        if (dialect.getTransactions().runInSavepoint(retype) == null) {
            return;
        }
        // Outdated values may become equal, or have no equivalent in the new type.
        SchemaObjects.dropUniqueIndexes(dialect, table, to.name());
        if (keepsValues() || isRequired()) {
            retype.run();
            return;
        }
        if (mapping.local().getColumn(from.name()).notNull()) {
            statements.dropNotNull(table, to.name());
        }
        if (dialect.getTransactions().runInSavepoint(retype) != null) {
            statements.discardValues(table, to);
        }
    }
}
