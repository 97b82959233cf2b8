package dev.slicerelay.office.apply.postgres;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.SchemaDiff;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.TableDiff;
import dev.slicerelay.model.UserType;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.sql.TableName;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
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
 * <p>To the relay, a renamed label is a change of each row that has it. The office may also rename it in place if the relay is
 * certain to overwrite all those rows: if the old text is no longer a valid value, and is in no key. Local values and views then
 * follow. Otherwise the new text is added, and {@link PostgresUserTypes} later replaces the type to remove the old one.
 */
final class EnumMigration {
    private final Dialect dialect;
    private final LocalEnums enums;
    private final Schema stored;
    private final Schema next;
    /** The source's enums whose values each local type must accept, by the SQL name of that type. */
    private final Map<String, Set<UserType>> typesByLocalName = new HashMap<>();
    /** The SQL names of the local types that are in a key or a foreign key. */
    private final Set<String> comparedTypes = new HashSet<>();

    EnumMigration(Dialect dialect, Schema stored, Schema next) {
        this.dialect = dialect;
        this.stored = stored;
        this.next = next;
        enums = new LocalEnums(dialect);
    }

    /** Returns the statements that rename labels, which the migration's transaction must run. */
    List<String> prepareEnums() throws SQLException {
        Map<TableName, UserType> storedEnums = LocalEnums.listSourceEnums(stored);
        Map<TableName, UserType> nextEnums = LocalEnums.listSourceEnums(next);
        followNames(storedEnums.values(), nextEnums.values());
        if (nextEnums.isEmpty()) {
            return List.of();
        }

        dialect.getSession().executeScript("postgres/enum-table");
        Set<TableName> existingNames = enums.readEnums().keySet();
        for (Map.Entry<TableName, UserType> entry : nextEnums.entrySet()) {
            if (!existingNames.contains(entry.getKey())) {
                enums.addEnum(entry.getValue());
            }
        }

        recordStoredColumns();
        List<String> renames = new ArrayList<>();
        for (LocalEnums.LocalEnum local : enums.readEnums().values()) {
            Set<UserType> types = new LinkedHashSet<>();
            Optional.ofNullable(nextEnums.get(local.sourceName())).ifPresent(types::add);
            types.addAll(typesByLocalName.getOrDefault(local.sqlName(), Set.of()));
            Map<String, String> oldTexts = findRenamedLabels(local, storedEnums.values(), types);
            addLabels(local, types, oldTexts);
            oldTexts.forEach((text, oldText) -> renames.add("ALTER TYPE " + local.sqlName() + " RENAME VALUE "
                    + quoteLabel(oldText) + " TO " + quoteLabel(text)));
        }
        return renames;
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
            if (local == null) {
                continue;
            }

            for (int column : stored.listComparedColumns(previousIndex)) {
                comparedTypes.add(getElementType(local, previous.columns().get(column)));
            }
            if (nextIndex == SchemaDiff.ABSENT) {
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
                    if (next.listComparedColumns(nextIndex).contains(column)) {
                        comparedTypes.add(localType);
                    }
                }
            }
        }
    }

    private static String getElementType(LocalTable table, Column column) {
        return table.findColumn(column.name())
                .map(local -> PostgresUserTypes.getElementType(local.type()))
                .orElse("");
    }

    /** Returns the old text of each label that can be renamed in place, by its new text. */
    private Map<String, String> findRenamedLabels(
            LocalEnums.LocalEnum local, Collection<UserType> storedEnums, Set<UserType> types) {
        Map<String, String> oldTexts = new HashMap<>();
        if (stored.catalogId() != next.catalogId() || comparedTypes.contains(local.sqlName())) {
            return oldTexts;
        }

        Map<Long, String> textsById = new HashMap<>();
        types.forEach(type -> type.labels().forEach(label -> textsById.put(label.id(), label.text())));
        Set<String> obsoleteTexts = new HashSet<>(local.labels());
        textsById.values().forEach(obsoleteTexts::remove);
        storedEnums.stream().flatMap(type -> type.labels().stream()).forEach(label -> {
            String text = textsById.get(label.id());
            if (text != null && !local.labels().contains(text) && obsoleteTexts.remove(label.text())) {
                oldTexts.put(text, label.text());
            }
        });
        return oldTexts;
    }

    /** Adds each missing label after its predecessor. If the database refuses one, it also refuses the rows that have it. */
    private void addLabels(LocalEnums.LocalEnum local, Set<UserType> types, Map<String, String> oldTexts)
            throws SQLException {
        Set<String> labels = new HashSet<>(local.labels());
        for (UserType type : types) {
            String position = local.labels().isEmpty()
                    ? ""
                    : " BEFORE " + quoteLabel(local.labels().getFirst());
            for (String text : type.getLabelTexts()) {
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
    }

    private String quoteLabel(String label) {
        return dialect.getLocalValueSyntax().quoteLiteral(label);
    }
}
