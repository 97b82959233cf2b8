package dev.slicerelay.rules.catalog;

import java.util.List;
import java.util.Optional;

/**
 * The relation and the attributes that a table's id and its column ids denote. See {@code Identities}.
 *
 * @param relationId the object id, or 0 while no relation has the identity
 * @param names the names that the table has had since init, the current one last
 * @param lastColumnId the highest ordinal that a column id of the table has ever had
 */
public record TableIdentity(
        long id, long relationId, List<QualifiedName> names, List<ColumnIdentity> columns, int lastColumnId) {
    /** Returns the id of the column with each of {@code attributeNumbers}. */
    public List<Integer> getColumnIds(List<Integer> attributeNumbers) {
        return attributeNumbers.stream().map(this::getColumnId).toList();
    }

    public int getColumnId(int attributeNumber) {
        return findAttribute(attributeNumber).orElseThrow().id;
    }

    public Optional<ColumnIdentity> findAttribute(int attributeNumber) {
        return columns.stream()
                .filter(column -> column.attributeNumber == attributeNumber)
                .findFirst();
    }

    public Optional<ColumnIdentity> findColumn(int columnId) {
        return columns.stream().filter(column -> column.id == columnId).findFirst();
    }

    public TableIdentity withoutRelation() {
        return new TableIdentity(id, 0, names, columns, lastColumnId);
    }

    public TableIdentity withoutFormerNames() {
        List<ColumnIdentity> currentColumns = columns.stream()
                .map(column -> new ColumnIdentity(column.id, column.attributeNumber, List.of(column.names.getLast())))
                .toList();
        return new TableIdentity(id, relationId, List.of(names.getLast()), currentColumns, lastColumnId);
    }

    /** Returns the names by which another relation would take this identity without any change to the present one. */
    public List<QualifiedName> listVacantNames() {
        return relationId == 0 ? names : names.subList(0, names.size() - 1);
    }

    /** A table's name with its schema. */
    public record QualifiedName(String namespace, String name) {
        public String formatQualifiedName() {
            return namespace + "." + name;
        }

        public String formatDisplayName() {
            return namespace.equals("public") ? name : formatQualifiedName();
        }
    }

    /** A column, with {@code names} in the same order as those of a table. */
    public record ColumnIdentity(int id, int attributeNumber, List<String> names) {}
}
