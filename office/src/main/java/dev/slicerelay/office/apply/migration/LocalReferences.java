package dev.slicerelay.office.apply.migration;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.OfficeDatabaseException;
import dev.slicerelay.office.apply.catalog.LocalCatalog.LocalForeignKey;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.migration.SchemaMapping.ColumnMapping;
import dev.slicerelay.office.apply.migration.SchemaMapping.TableMapping;
import dev.slicerelay.office.apply.rows.LocalValues;
import dev.slicerelay.office.apply.sql.SqlSession.SqlAction;
import dev.slicerelay.office.apply.sql.SqlSession.SqlConsumer;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Keeps the local foreign keys to a table valid while a {@link TableMigration} replaces its key or drops columns. A foreign key
 * moves to the table's key if that is a copy that replaces the referenced columns, and otherwise stays with those columns.
 * If another column takes the name of a dropped one, the referenced values move to a local column.
 */
final class LocalReferences {
    private final Dialect dialect;
    private final TableMapping mapping;
    private final LocalTable local;
    private final TableName name;
    private final List<LocalForeignKey> unmovedKeys = new ArrayList<>();
    private final List<SqlAction> attachActions = new ArrayList<>();
    private final Map<String, String> displacedNames;

    LocalReferences(Dialect dialect, TableMapping mapping) {
        this.dialect = dialect;
        this.mapping = mapping;
        local = mapping.local();
        name = dialect.getTableName(mapping.table());
        displacedNames = new TreeMap<>(local.nameOrder());
    }

    /** Precedes all changes of columns. See {@link KeyMapping} for the last two parameters. */
    void detachKeys(
            List<String> removedColumns,
            boolean replacesKey,
            TableReloads reloads,
            boolean isCopy,
            boolean isRenumbered)
            throws SQLException {
        Table previous = requireNonNull(mapping.previous());
        for (Column column : previous.columns()) {
            if (mapping.findSuccessor(column).map(mapping::isReplacement).orElse(true) && !isCopy) {
                detachSavedReferences(column);
            }
        }
        if (removedColumns.isEmpty() && !replacesKey) {
            return;
        }

        for (LocalForeignKey key : dialect.readCatalog().getForeignKeysTo(name)) {
            List<String> referencedColumns = removedColumns.stream()
                    .filter(column -> local.findIndex(key.parentColumns(), column) >= 0)
                    .toList();

            if (referencedColumns.isEmpty()
                    && !(replacesKey && local.isSameSet(key.parentColumns(), local.getPrimaryKey()))) {
                continue;
            }
            List<String> target;
            Optional<List<String>> movedColumns = reloads.findMovedColumns(key);
            if (movedColumns.isPresent()) {
                target = movedColumns.get();
            } else if (losesNames(key.parentColumns())
                    && !(isRenumbered && referencedColumns.isEmpty())
                    && isCopiedByKey(key, !referencedColumns.isEmpty())) {
                target = SqlText.getColumnNames(mapping.table(), mapping.table().keyColumns());
            } else {
                referencedColumns.stream()
                        .filter(mapping::hasColumnName)
                        .forEach(column -> displacedNames.computeIfAbsent(column, this::chooseUnusedName));
                unmovedKeys.add(key);
                target = key.parentColumns().stream().map(this::findNewName).toList();
                attachActions.add(() -> SchemaObjects.createReferencedIndex(dialect, name, target));
            }
            SqlConsumer<List<String>> attachKey = dialect.getSchemaStatements().detachForeignKey(key);
            attachActions.add(() -> attachKey.accept(target));
        }
    }

    /** Returns the detached keys that will reference {@code removedColumn} again. */
    List<LocalForeignKey> listKeysTo(String removedColumn) {
        return unmovedKeys.stream()
                .filter(key -> local.findIndex(key.parentColumns(), removedColumn) >= 0)
                .toList();
    }

    /** Throws if a row that satisfies {@code condition} is referenced by its value in {@code column}. Follows the changes of columns. */
    void requireNoChild(String column, String condition) throws SQLException {
        for (LocalForeignKey key : unmovedKeys) {
            List<String> parentColumns =
                    key.parentColumns().stream().map(this::findNewName).toList();
            if (local.findIndex(parentColumns, column) >= 0
                    && dialect.getSession()
                            .hasRows("SELECT 1 FROM " + key.child().toSql() + " WHERE ("
                                    + SqlText.quoteNames(key.childColumns()) + ") IN (SELECT "
                                    + SqlText.quoteNames(parentColumns) + " FROM " + name.toSql() + " WHERE "
                                    + condition + ")")) {
                throw new OfficeDatabaseException("rows of table " + key.child() + " reference rows of table " + name
                        + " that have left, and whose new keys other rows have; change or delete the referencing rows");
            }
        }
    }

    /** Returns the column that must get the referenced values of {@code removedColumn}, if its name is reused. */
    Optional<String> findDisplacedName(String removedColumn) {
        return Optional.ofNullable(displacedNames.get(removedColumn));
    }

    /** Follows all changes of columns and of the key. */
    void attachKeys() throws SQLException {
        for (SqlAction action : attachActions) {
            action.run();
        }
    }

    /** Returns whether the source drops one of {@code columns}, or gives its name to another. Until then, an application may use it. */
    private boolean losesNames(List<String> columns) {
        List<String> newNames = columns.stream().map(this::findNewName).toList();
        return columns.stream()
                        .anyMatch(column -> local.findIndex(newNames, column) < 0 && mapping.hasColumnName(column))
                || mapping.listRemovedColumns().stream()
                        .anyMatch(column -> local.findIndex(columns, column.name()) >= 0);
    }

    /** If the key takes the names of columns that are dropped, it need equal them only in the rows that are referenced. */
    private boolean isCopiedByKey(LocalForeignKey foreignKey, boolean dropsColumn) throws SQLException {
        List<String> columns = foreignKey.parentColumns();
        List<ColumnMapping> key = mapping.table().keyColumns().stream()
                .map(mapping.columns()::get)
                .toList();
        if (mapping.reloaded() || key.size() != columns.size()) {
            return false;
        }
        String isDifferent = SqlText.joinRange(
                key.size(),
                " OR ",
                index -> "CAST(" + SqlText.quoteName(columns.get(index)) + " AS TEXT) IS DISTINCT FROM CAST("
                        + key.get(index).expression() + " AS TEXT)");
        String selectRows = "SELECT * FROM " + name.toSql() + " WHERE ";
        String differentRows = selectRows + "(" + isDifferent + ")";
        // The source stops filling a column before it drops it.
        if (dropsColumn && dialect.getSession().hasRows(selectRows + "NOT (" + isDifferent + ")")) {
            differentRows +=
                    SqlText.joinEach(columns, "", column -> " AND " + SqlText.quoteName(column) + " IS NOT NULL");
        }
        boolean takesNames = dropsColumn
                && IntStream.range(0, key.size())
                        .allMatch(index ->
                                local.findIndex(columns, key.get(index).column().name()) == index);
        String conflicts = takesNames
                ? "SELECT 1 FROM (" + differentRows + ") p JOIN "
                        + foreignKey.child().toSql() + " c ON " + foreignKey.formatJoin("c")
                : differentRows;
        return IntStream.range(0, key.size())
                        .allMatch(index ->
                                hasKind(columns.get(index), key.get(index).column()))
                && !dialect.getSession().hasRows(conflicts)
                && !dialect.getSession().hasRows(differentRows + " AND " + formatHasSavedChild(dialect, foreignKey));
    }

    /** Returns a condition on the parent of {@code key} that is true if a saved value may reference the row, and never NULL. */
    static String formatHasSavedChild(Dialect dialect, LocalForeignKey key) {
        return "coalesce("
                + SqlText.joinRange(
                        key.childColumns().size(),
                        " OR ",
                        index -> formatParentText(key, index) + " IN ("
                                + new LocalValues(dialect)
                                        .formatValueQuery(
                                                key.child(), key.childColumns().get(index)) + ")")
                + ", false)";
    }

    private static String formatParentText(LocalForeignKey key, int index) {
        return "CAST(" + SqlText.quoteName(key.parentColumns().get(index)) + " AS TEXT)";
    }

    /** Keeps the saved values that reference an absent row by a renumbered column from returning, because its new key is unknown. */
    private void detachSavedReferences(Column column) throws SQLException {
        for (LocalForeignKey key : dialect.readCatalog().getForeignKeysTo(name)) {
            int index = local.findIndex(key.parentColumns(), column.name());
            if (index >= 0) {
                new LocalValues(dialect)
                        .detachValues(
                                key.child(),
                                key.childColumns().get(index),
                                "SELECT " + formatParentText(key, index) + " FROM " + name.toSql());
            }
        }
    }

    private boolean hasKind(String previousName, Column column) {
        return requireNonNull(mapping.previous()).columns().stream()
                .anyMatch(previous -> local.nameOrder().compare(previous.name(), previousName) == 0
                        && previous.kind() == column.kind()
                        && (column.kind().isLong() || previous.sqlType().equals(column.sqlType())));
    }

    private String chooseUnusedName(String column) {
        String candidate = column;
        while (local.findColumn(candidate).isPresent() || mapping.hasColumnName(candidate)) {
            candidate += TableRemovals.DISPLACED_SUFFIX;
        }
        return candidate;
    }

    private String findNewName(String previousName) {
        return mapping.columns().stream()
                .filter(column -> column.previous() != null
                        && local.nameOrder().compare(column.previous().name(), previousName) == 0)
                .map(column -> column.column().name())
                .findFirst()
                .or(() -> findDisplacedName(previousName))
                .orElse(previousName);
    }
}
