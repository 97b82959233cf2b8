package dev.slicerelay.office.apply.migration;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.dialect.SchemaStatements;
import dev.slicerelay.office.apply.migration.SchemaMapping.ColumnMapping;
import dev.slicerelay.office.apply.migration.SchemaMapping.TableMapping;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;

/**
 * Returns local views to the column name that they were written with, when a swap spans several migrations of a table.
 *
 * <p>A view follows a rename, and {@code _slicerelay_renamed_column} records that. It moves to the column that has taken the
 * former name once its own column is dropped, or at once if the other is a copy and part of the key.
 */
final class RenamedColumnViews {
    private static final String TEMPORARY_NAME = SqlText.OWN_PREFIX + "replaced";

    private final Dialect dialect;
    private final SchemaStatements statements;
    private final TableMapping mapping;
    private final Table previous;
    private final TableName name;
    private final List<Entry> entries;

    private record Entry(int columnId, String formerName, String viewName) {}

    RenamedColumnViews(Dialect dialect, TableMapping mapping, Table previous) throws SQLException {
        this.dialect = dialect;
        this.mapping = mapping;
        this.previous = previous;
        statements = dialect.getSchemaStatements();
        name = dialect.getTableName(mapping.table());
        entries = mapping.isAltered()
                ? dialect.getSession()
                        .queryList(
                                "SELECT column_id, former_name, view_name FROM _slicerelay_renamed_column WHERE table_id = ?",
                                result -> new Entry(result.getInt(1), result.getString(2), result.getString(3)),
                                previous.id())
                : List.of();
    }

    /** Records the views on {@code column}, which is being renamed and has {@code temporaryName}. */
    void recordViews(ColumnMapping column, String temporaryName) throws SQLException {
        for (String view : statements.listViews(name, temporaryName)) {
            dialect.getSession()
                    .executeUpdate(
                            "INSERT INTO _slicerelay_renamed_column VALUES (?, ?, ?, ?) ON CONFLICT DO NOTHING",
                            mapping.table().id(),
                            column.column().id(),
                            requireNonNull(column.previous()).name(),
                            view);
        }
    }

    /** Returns the removed columns that must exist until {@link #redirectViews}. */
    List<String> listReplacedColumns() {
        return mapping.listRemovedColumns().stream()
                .filter(column -> !mapping.hasColumnName(column.name())
                        && entries.stream()
                                .anyMatch(entry ->
                                        entry.columnId() == column.id() && mapping.hasColumnName(entry.formerName())))
                .map(Column::name)
                .toList();
    }

    /**
     * Gives a removed column that its views have kept the name that they were written with, if that is vacant. A later column of
     * that name then takes over the views.
     */
    void restoreFormerName(String removedName) throws SQLException {
        List<Entry> followers = entries.stream()
                .filter(entry -> previous.columns().stream()
                        .anyMatch(column ->
                                column.id() == entry.columnId() && column.name().equals(removedName)))
                .toList();
        if (followers.isEmpty()) {
            return;
        }
        String formerName = followers.getFirst().formerName();
        LocalTable local = dialect.readCatalog().getTable(name);
        if (local.findColumn(removedName).isPresent()
                && local.findColumn(formerName).isEmpty()
                && !mapping.hasColumnName(formerName)) {
            List<String> viewNames = followers.stream()
                    .filter(entry -> entry.formerName().equals(formerName))
                    .map(Entry::viewName)
                    .toList();
            statements.renameColumn(name, removedName, TEMPORARY_NAME);
            boolean hasOtherView = !viewNames.containsAll(statements.listViews(name, TEMPORARY_NAME));
            statements.renameColumn(name, TEMPORARY_NAME, hasOtherView ? removedName : formerName);
        }
    }

    /** Follows all additions and renames of columns. */
    void redirectViews() throws SQLException {
        for (Column column : previous.columns()) {
            for (Entry entry : entries) {
                if (entry.columnId() == column.id()) {
                    resolveEntry(entry, column);
                }
            }
        }
    }

    private void resolveEntry(Entry entry, Column column) throws SQLException {
        Optional<String> newName = mapping.findSuccessor(column)
                .map(successor -> successor.column().name());
        if (listReplacedColumns().contains(column.name())) {
            redirectView(entry, column.name());
        } else if (newName.isPresent() && !newName.get().equals(entry.formerName())) {
            if (!SqlText.getColumnNames(mapping.table(), mapping.table().keyColumns())
                            .contains(entry.formerName())
                    || mapping.reloaded()
                    || SchemaMapping.hasDifference(
                            dialect, name, SqlText.quoteName(newName.get()), SqlText.quoteName(entry.formerName()))) {
                return;
            }
            redirectView(entry, newName.get());
        }
        dialect.getSession()
                .executeUpdate(
                        "DELETE FROM _slicerelay_renamed_column WHERE table_id = ? AND column_id = ? AND former_name = ?",
                        previous.id(),
                        entry.columnId(),
                        entry.formerName());
    }

    /** A view that is invalid with the other column stays with {@code columnName}. */
    private void redirectView(Entry entry, String columnName) throws SQLException {
        dialect.getTransactions().runInSavepoint(() -> {
            statements.renameColumn(name, columnName, TEMPORARY_NAME);
            statements.redirectView(name, TEMPORARY_NAME, entry.formerName(), entry.viewName());
            statements.renameColumn(name, TEMPORARY_NAME, columnName);
        });
    }
}
