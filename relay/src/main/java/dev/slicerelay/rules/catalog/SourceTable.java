package dev.slicerelay.rules.catalog;

import dev.slicerelay.io.Statements;
import dev.slicerelay.model.ObjectIds;
import dev.slicerelay.rules.syntax.Name;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A relation in the source's catalog. Column lists hold column ids.
 *
 * @param refusal why the relation cannot be captured, with the fix; null if it can
 * @param isViewOrPartition whether its rows can be replicated only under another table's name
 * @param inherited whether it has inheritance children, which are not partitions
 * @param parentIds the tables from which it directly inherits
 * @param referencedPartitionIds its partitions, at any depth, that a foreign key references directly
 * @param references the foreign keys of the table and of its partitions
 * @param derivations the inputs of the generated columns of the table and of its partitions
 */
public record SourceTable(
        long id,
        String namespace,
        String name,
        @Nullable String refusal,
        boolean isViewOrPartition,
        boolean inherited,
        List<Long> parentIds,
        List<Long> referencedPartitionIds,
        List<SourceColumn> columns,
        List<Index> indexes,
        List<Reference> references,
        List<Derivation> derivations) {
    /**
     * Replaces object ids and attribute numbers with the ids of {@code getIdentity}, which takes an object id. The order
     * of columns and foreign keys then depends on those ids alone, and {@code preferredKey} is the first candidate key.
     */
    public SourceTable translateIds(LongFunction<TableIdentity> getIdentity, List<Integer> preferredKey) {
        TableIdentity identity = getIdentity.apply(id);
        List<SourceColumn> newColumns = columns.stream()
                .map(column -> column.withReplicated(column.replicated().withId(identity.getColumnId(column.id()))))
                .sorted(Comparator.comparingInt(SourceColumn::id))
                .toList();
        List<Index> newIndexes = indexes.stream()
                .map(index -> new Index(identity.getColumnIds(index.columnIds), index.primary, index.unique))
                .sorted(Comparator.comparing(index -> !index.columnIds.equals(preferredKey)))
                .toList();
        List<Reference> newReferences = references.stream()
                .map(key -> {
                    TableIdentity parent = getIdentity.apply(key.parentId);
                    return new Reference(
                            key.name,
                            identity.id(),
                            identity.getColumnIds(key.childColumnIds),
                            parent.id(),
                            parent.getColumnIds(key.parentColumnIds),
                            false);
                })
                .sorted(Reference.ORDER)
                .toList();
        UnaryOperator<List<Long>> translateTableIds = tableIds -> tableIds.stream()
                .map(tableId -> getIdentity.apply(tableId).id())
                .toList();
        return new SourceTable(
                identity.id(),
                namespace,
                name,
                refusal,
                isViewOrPartition,
                inherited,
                translateTableIds.apply(parentIds),
                translateTableIds.apply(referencedPartitionIds),
                newColumns,
                newIndexes,
                newReferences,
                derivations);
    }

    SourceTable filterReferences(Predicate<Reference> isKept) {
        return withReferences(references.stream().filter(isKept).toList());
    }

    public SourceTable withReferences(List<Reference> newReferences) {
        return new SourceTable(
                id,
                namespace,
                name,
                refusal,
                isViewOrPartition,
                inherited,
                parentIds,
                referencedPartitionIds,
                columns,
                indexes,
                newReferences,
                derivations);
    }

    /** Returns the columns that are generated from {@code input}. */
    public List<SourceColumn> listGeneratedColumns(SourceColumn input) {
        return columns.stream()
                .filter(column -> derivations.contains(new Derivation(column.name(), input.name())))
                .toList();
    }

    public String getDisplayName() {
        return new TableIdentity.QualifiedName(namespace, name).formatDisplayName();
    }

    public String getQualifiedName() {
        return new TableIdentity.QualifiedName(namespace, name).formatQualifiedName();
    }

    public String getSqlName() {
        return Statements.quoteIdentifier(namespace) + "." + Statements.quoteIdentifier(name);
    }

    /** Returns whether {@code columnIds} include a unique key. */
    public boolean isUnique(List<Integer> columnIds) {
        return indexes.stream().anyMatch(index -> index.unique() && columnIds.containsAll(index.columnIds()));
    }

    public boolean isInUniqueKey(int columnId) {
        return indexes.stream()
                .anyMatch(index -> index.unique() && index.columnIds().contains(columnId));
    }

    public Optional<SourceColumn> findColumn(int columnId) {
        return columns.stream().filter(column -> column.id() == columnId).findFirst();
    }

    public Optional<SourceColumn> findColumn(Name columnName) {
        return columnName.findMatch(columns, SourceColumn::name);
    }

    public Optional<SourceColumn> findColumn(String exactName) {
        return columns.stream()
                .filter(column -> column.name().equals(exactName))
                .findFirst();
    }

    public SourceColumn getColumn(int columnId) {
        return findColumn(columnId).orElseThrow();
    }

    public List<String> getColumnNames() {
        return columns.stream().map(SourceColumn::name).toList();
    }

    public List<String> getColumnNames(List<Integer> columnIds) {
        return columnIds.stream().map(columnId -> getColumn(columnId).name()).toList();
    }

    /** Returns the primary key or, without one, the NOT NULL unique keys in order of preference. */
    public List<List<Integer>> getCandidateKeys() {
        boolean hasPrimaryKey = indexes.stream().anyMatch(Index::primary);
        return indexes.stream()
                .filter(index -> hasPrimaryKey ? index.primary() : index.unique())
                .map(Index::columnIds)
                .filter(columnIds -> columnIds.stream()
                        .allMatch(columnId -> getColumn(columnId).replicated().notNull()))
                .toList();
    }

    record Derivation(String generatedName, String inputName) {}

    public record Index(List<Integer> columnIds, boolean primary, boolean unique) {}

    /** A foreign key or, if {@code declared}, a reference that only the rules file has. */
    public record Reference(
            String name,
            long childId,
            List<Integer> childColumnIds,
            long parentId,
            List<Integer> parentColumnIds,
            boolean declared) {
        /** The order of one table's references, which depends on ids alone. */
        public static final Comparator<Reference> ORDER = Comparator.comparing(
                key -> key.childColumnIds.stream().map(ObjectIds::getOrdinal).toList() + " " + key.parentId
                        + key.parentColumnIds + key.childColumnIds);

        public boolean hasSameEnds(Reference other) {
            return childId == other.childId && ORDER.compare(this, other) == 0;
        }

        public String formatDescription() {
            return declared ? name : "foreign key " + name;
        }
    }
}
