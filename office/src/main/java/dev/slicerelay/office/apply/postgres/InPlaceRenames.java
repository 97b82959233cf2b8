package dev.slicerelay.office.apply.postgres;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.LabelRenames;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.SchemaDiff;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.UserType;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import java.sql.SQLException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Selects the labels that a migration renames in the office's enums, so that every stored value and local object follows.
 *
 * <p>A comparison must report the renamed values, so the selection is read-only, and {@link EnumMigration} does not affect it.
 */
final class InPlaceRenames {
    private final Dialect dialect;
    private final Schema stored;
    private final Schema next;
    /** The source's labels for each stored column, by the SQL name of its local element type. */
    private final Map<String, Set<List<UserType.Label>>> labelsByLocalType = new HashMap<>();
    /** The types in the keys of removed tables. Their blocked deletes identify rows by the old text. */
    private final Set<String> retiredKeyTypes = new HashSet<>();

    InPlaceRenames(Dialect dialect, Schema stored, Schema next) {
        this.dialect = dialect;
        this.stored = stored;
        this.next = next;
    }

    /** Returns the renames by the SQL name of the local enum. */
    Map<String, LabelRenames> selectRenames() throws SQLException {
        Map<String, LabelRenames> renamesByType = new HashMap<>();
        Map<TableName, UserType> nextEnums = LocalEnums.listSourceEnums(next);
        for (UserType type : LocalEnums.listSourceEnums(stored).values()) {
            for (UserType nextType : nextEnums.values()) {
                LabelRenames renames = LabelRenames.between(type, nextType);
                if (stored.catalogId() == next.catalogId() && !renames.isEmpty()) {
                    recordStoredColumns();
                    for (LocalEnums.LocalEnum local :
                            new LocalEnums(dialect).readEnums().values()) {
                        if (holdsOnlyValuesOf(local, type, nextType) && canRename(local, renames)) {
                            renamesByType.put(local.sqlName(), renames);
                        }
                    }
                }
            }
        }
        return renamesByType;
    }

    private void recordStoredColumns() throws SQLException {
        if (!labelsByLocalType.isEmpty()) {
            return;
        }
        LocalCatalog catalog = dialect.readCatalog();
        SchemaDiff diff = SchemaDiff.between(stored, next);
        for (int index = 0; index < stored.tables().size(); index++) {
            Table table = stored.getTable(index);
            LocalTable local = catalog.findTable(dialect.getTableName(table));
            if (local == null) {
                continue;
            }
            boolean isRemoved = diff.getNextIndex(index) == SchemaDiff.ABSENT;
            for (Column column : table.columns()) {
                String localType = EnumMigration.getElementType(local, column);
                if (!isRemoved) {
                    labelsByLocalType
                            .computeIfAbsent(localType, _ -> new HashSet<>())
                            .add(
                                    column.userType() == null
                                            ? List.of()
                                            : column.userType().labels());
                } else if (table.getColumns(table.keyColumns()).contains(column)) {
                    retiredKeyTypes.add(localType);
                }
            }
        }
    }

    /** A column whose enum was replaced at the source may still have the local type of the former one. */
    private boolean holdsOnlyValuesOf(LocalEnums.LocalEnum local, UserType type, UserType nextType) {
        Set<List<UserType.Label>> labels = labelsByLocalType.get(local.sqlName());
        return labels == null
                ? local.sourceName().equals(LocalEnums.getSourceName(type))
                        && local.sourceName().equals(LocalEnums.getSourceName(nextType))
                : labels.equals(Set.of(type.labels()));
    }

    private boolean canRename(LocalEnums.LocalEnum local, LabelRenames renames) throws SQLException {
        Set<String> oldTexts = renames.newTexts().keySet();
        Collection<String> newTexts = renames.newTexts().values();
        String encodingProbe =
                "SELECT " + SqlText.joinEach(List.copyOf(newTexts), ", ", dialect.getLocalValueSyntax()::quoteLiteral);
        return !retiredKeyTypes.contains(local.sqlName())
                && local.labels().containsAll(oldTexts)
                && newTexts.stream()
                        .allMatch(text ->
                                oldTexts.contains(text) || !local.labels().contains(text))
                && dialect.getSession()
                        .hasRows(
                                "SELECT 1 FROM pg_type WHERE oid = ?::regtype AND pg_has_role(typowner, 'USAGE')",
                                local.sqlName())
                && dialect.getTransactions()
                                .runInSavepoint(() -> dialect.getSession().executeSql(encodingProbe))
                        == null;
    }
}
