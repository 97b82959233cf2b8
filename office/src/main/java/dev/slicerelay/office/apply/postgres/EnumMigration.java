package dev.slicerelay.office.apply.postgres;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.LabelRenames;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.SchemaDiff;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.TableDiff;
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
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Prepares the office's enums for a migration. PostgreSQL cannot use a label in the transaction that adds it, so labels are added
 * in an earlier one, where they change no row.
 *
 * <p>The migration's transaction makes the {@link InPlaceRenames}. For any other rename the new text is added, the relay sends
 * the rows that have it, and {@link PostgresUserTypes} later replaces the type to remove the old one.
 */
final class EnumMigration {
    private final Dialect dialect;
    private final LocalEnums enums;
    private final Schema stored;
    private final Schema next;
    /** The source's enums whose values each local type must accept, by the SQL name of that type. */
    private final Map<String, Set<UserType>> typesByLocalName = new HashMap<>();

    EnumMigration(Dialect dialect, Schema stored, Schema next) {
        this.dialect = dialect;
        this.stored = stored;
        this.next = next;
        enums = new LocalEnums(dialect);
    }

    /** Returns {@code renamesByType}, with the renames of the labels that it has added under a temporary text. */
    Map<String, LabelRenames> prepareEnums(Map<String, LabelRenames> renamesByType) throws SQLException {
        Map<TableName, UserType> storedEnums = LocalEnums.listSourceEnums(stored);
        Map<TableName, UserType> nextEnums = LocalEnums.listSourceEnums(next);
        Map<Long, LabelRenames> renamesByTypeId = new HashMap<>();
        for (Map.Entry<String, LabelRenames> entry : renamesByType.entrySet()) {
            renamesByTypeId.put(readTypeId(entry.getKey()), entry.getValue());
        }
        followNames(storedEnums.values(), nextEnums.values());
        if (nextEnums.isEmpty()) {
            return Map.of();
        }

        PostgresSchemaStatements.createStateObjects(dialect.getSession(), "postgres/enum-table");
        Set<TableName> existingNames = enums.readEnums().keySet();
        for (Map.Entry<TableName, UserType> entry : nextEnums.entrySet()) {
            if (!existingNames.contains(entry.getKey())) {
                enums.addEnum(entry.getValue());
            }
        }

        recordStoredColumns();
        Map<String, LabelRenames> renames = new HashMap<>();
        for (LocalEnums.LocalEnum local : enums.readEnums().values()) {
            Set<UserType> types = new LinkedHashSet<>();
            Optional.ofNullable(nextEnums.get(local.sourceName())).ifPresent(types::add);
            types.addAll(typesByLocalName.getOrDefault(local.sqlName(), Set.of()));
            LabelRenames localRenames = addLabels(
                    local, types, renamesByTypeId.getOrDefault(readTypeId(local.sqlName()), LabelRenames.NONE));
            if (!localRenames.isEmpty()) {
                renames.put(local.sqlName(), localRenames);
            }
        }
        return renames;
    }

    private long readTypeId(String sqlName) throws SQLException {
        return dialect.getSession().queryLong("SELECT ?::regtype::oid", sqlName);
    }

    /** Follows the renames of enums, and releases the names that tables take. */
    private void followNames(Collection<UserType> storedEnums, Collection<UserType> nextEnums) throws SQLException {
        Map<Long, TableName> namesByLabelId = new HashMap<>();
        nextEnums.forEach(
                type -> type.labels().forEach(label -> namesByLabelId.put(label.id(), LocalEnums.getSourceName(type))));
        for (UserType type : storedEnums) {
            TableName previousName = LocalEnums.getSourceName(type);
            TableName name = type.labels().isEmpty()
                    ? null
                    : namesByLabelId.get(type.labels().getFirst().id());
            if (name != null && !name.equals(previousName) && stored.catalogId() == next.catalogId()) {
                Map<TableName, LocalEnums.LocalEnum> localEnums = enums.readEnums();
                if (localEnums.containsKey(previousName) && !localEnums.containsKey(name)) {
                    enums.renameEnum(localEnums.get(previousName), name);
                }
            }
        }

        Set<TableName> tableNames =
                next.tables().stream().map(dialect::getTableName).collect(Collectors.toSet());
        for (LocalEnums.LocalEnum local : enums.readEnums().values()) {
            if (tableNames.contains(local.name())) {
                enums.releaseName(local);
            }
        }
    }

    /** A column whose enum is replaced at the source keeps its local type until after the delivery. */
    private void recordStoredColumns() throws SQLException {
        LocalCatalog catalog = dialect.readCatalog();
        SchemaDiff diff = SchemaDiff.between(stored, next);
        for (int previousIndex = 0; previousIndex < stored.tables().size(); previousIndex++) {
            Table previous = stored.getTable(previousIndex);
            LocalTable local = catalog.findTable(dialect.getTableName(previous));
            int nextIndex = diff.getNextIndex(previousIndex);
            if (local == null || nextIndex == SchemaDiff.ABSENT) {
                continue;
            }

            TableDiff tableDiff = diff.getTable(nextIndex);
            List<Column> columns = next.getTable(nextIndex).columns();
            for (int column = 0; column < columns.size(); column++) {
                UserType type = columns.get(column).userType();
                if (type != null && tableDiff.getPreviousColumn(column) != SchemaDiff.ABSENT) {
                    String localType =
                            getElementType(local, previous.columns().get(tableDiff.getPreviousColumn(column)));
                    typesByLocalName
                            .computeIfAbsent(localType, _ -> new LinkedHashSet<>())
                            .add(type);
                }
            }
        }
    }

    static String getElementType(LocalTable table, Column column) {
        return table.findColumn(column.name())
                .map(local -> PostgresUserTypes.getElementType(local.type()))
                .orElse("");
    }

    /**
     * Adds each missing label after its predecessor. If the database refuses one, it also refuses the rows that have it. A label
     * whose text one of {@code renames} has yet to release gets a temporary one. Returns the renames that are then needed.
     */
    private LabelRenames addLabels(LocalEnums.LocalEnum local, Set<UserType> types, LabelRenames renames)
            throws SQLException {
        Set<String> labels = new HashSet<>(local.labels());
        Map<String, String> oldTexts =
                new LinkedHashMap<>(renames.invertRenames().newTexts());
        for (UserType type : types) {
            String position = local.labels().isEmpty()
                    ? ""
                    : " BEFORE " + quoteLabel(local.labels().getFirst());
            for (UserType.Label sourceLabel : type.labels()) {
                String text = sourceLabel.text();
                if (renames.newTexts().containsKey(text)) {
                    oldTexts.putIfAbsent(text, SqlText.OWN_PREFIX + "added_" + sourceLabel.id());
                }
                String label = oldTexts.getOrDefault(text, text);
                String sql = "ALTER TYPE " + local.sqlName() + " ADD VALUE " + quoteLabel(label) + position;
                if (labels.contains(label)
                        || dialect.getTransactions()
                                        .runInSavepoint(
                                                () -> dialect.getSession().executeSql(sql))
                                == null) {
                    labels.add(label);
                    position = " AFTER " + quoteLabel(label);
                }
            }
        }
        return new LabelRenames(oldTexts).invertRenames();
    }

    private String quoteLabel(String label) {
        return dialect.getLocalValueSyntax().quoteLiteral(label);
    }
}
