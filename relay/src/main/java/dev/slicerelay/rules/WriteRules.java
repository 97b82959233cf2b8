package dev.slicerelay.rules;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.ValueKind;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What offices may write, compiled against one state of the catalog.
 *
 * <p>Each SQL condition is on the row {@link #ROW_ALIAS}, in a statement whose text parameter {@code $1} is the office id. One that
 * depends on other rows being selected locks them, so that it still holds at the commit.
 *
 * @param hasReceipts false if the rules have never had writes
 * @param functionNames the unqualified names by which a function could appear, change or vanish
 * @param names the current names of {@code tables}
 * @param relationIds the object ids of the tables on which these rules depend
 * @param vacantNames see {@code Compilation}
 */
public record WriteRules(
        boolean hasReceipts,
        List<WritableTable> tables,
        List<CallableFunction> functions,
        List<DeliveredTable> names,
        List<SequencedColumn> sequencedColumns,
        List<Long> relationIds,
        List<String> vacantNames,
        List<String> functionNames) {
    public static final String ROW_ALIAS = "target";

    /** The identity of the office {@code $1}, which changes when its id passes to a new branch. */
    public static final String OFFICE_IDENTITY_SQL =
            "(SELECT max(entry.value ->> 'identity') FROM slicerelay.control_entry entry WHERE entry.kind = 'office' AND entry.office_id = $1)";

    public Optional<WritableTable> findTable(long tableId) {
        return tables.stream().filter(table -> table.id == tableId).findFirst();
    }

    /**
     * A table with an entry under {@code writes}.
     *
     * @param columns those that operations may name
     * @param selectedSql whether the row is selected for the office
     * @param keyTextSql the row's key in {@code slicerelay.inserted_row}; null if no written reference can name such a row
     * @param insert null if the rules do not permit it, and likewise {@code delete}
     */
    public record WritableTable(
            long id,
            String name,
            String sqlName,
            boolean isReplicated,
            List<WritableColumn> columns,
            List<Integer> keyColumnIds,
            String selectedSql,
            @Nullable String keyTextSql,
            @Nullable Permission insert,
            @Nullable Permission delete,
            List<WrittenReference> references,
            List<AdoptionCheck> adoptionChecks) {
        public Optional<WritableColumn> findColumn(int columnId) {
            return columns.stream().filter(column -> column.id() == columnId).findFirst();
        }
    }

    /**
     * The right to one kind of change.
     *
     * @param refusal why it is suspended: a migration has made it one that init would refuse
     * @param cascadeSql whether each row that a foreign key action would change is selected; null if that always holds
     * @param cascadedKeyQueries each lists the table id and the {@link WritableTable#keyTextSql} of rows that a cascade deletes
     */
    public record Permission(
            @Nullable String refusal, @Nullable String cascadeSql, List<String> cascadedKeyQueries) {}

    /**
     * The type of a column or a parameter.
     *
     * @param name the SQL name, without a domain or a modifier, so that a cast to it never truncates
     * @param comparisonCast follows both operands of {@code equality}, and may be empty
     */
    public record ValueType(String name, String comparisonCast, String equality) {}

    /** A column of any table. */
    public record ColumnId(long tableId, int columnId) {}

    /**
     * A column that operations may name.
     *
     * @param office null unless this is an office column
     * @param isUnique whether it is part of a unique key
     * @param hasComputedDefault whether the source computes a value that is not constant if an insert omits it
     * @param origins the unique columns in which its values first appear: itself, or those at the ends of its references
     * @param set null if the rules do not permit it, and likewise {@code add}
     */
    public record WritableColumn(
            Column column,
            ValueType type,
            @Nullable OfficeColumn office,
            boolean isUnique,
            boolean hasDefault,
            boolean hasComputedDefault,
            List<ColumnId> origins,
            @Nullable Permission set,
            @Nullable Permission add) {
        public int id() {
            return column.id();
        }

        public String name() {
            return column.name();
        }
    }

    /**
     * How a column holds the office id.
     *
     * @param isRequired whether an insert that omits it gets the office id. Otherwise an insert may leave it NULL.
     * @param inputColumnIds the column itself, and those from which it is generated
     * @param testSql whether the column equals the office id
     */
    public record OfficeColumn(boolean isRequired, boolean isGenerated, Set<Integer> inputColumnIds, String testSql) {}

    /**
     * A foreign key or a declared reference from a writable table.
     *
     * @param columnIds the referencing columns, in the order of {@code parentColumns}
     * @param inputColumnIds the columns whose values decide what a row references
     * @param needsSelection whether the parent must be selected, and not merely in the slice
     * @param boundedTests imply {@code tests}, but read only the first children of a row; null if {@code tests} read none
     * @param parentQuery takes a text array of values for each column as a JDBC parameter. For each index that names a row, it returns that
     *     index from 1, the texts of the row's key, and its {@code xmin}.
     */
    public record WrittenReference(
            String description,
            List<Integer> columnIds,
            Set<Integer> inputColumnIds,
            long parentId,
            String parentName,
            String parentSqlName,
            List<Column> parentColumns,
            List<Column> parentKey,
            boolean needsSelection,
            ReferenceTests tests,
            @Nullable ReferenceTests boundedTests,
            String parentQuery) {
        /** Returns whether {@code column}, the one with {@code index}, cannot round a value that equals a parent's to another's. */
        public boolean isStoredExactly(int index, WritableColumn column) {
            return column.column.kind() == ValueKind.INTEGER
                    || column.column.kind() == ValueKind.TEXT
                    || column.column.sqlType().equals(parentColumns.get(index).sqlType());
        }
    }

    /**
     * Whether a row references nothing, or a row that the office may name.
     *
     * @param defaultSql for a value from a default, which may name any row that is not another office's; null if it always holds
     * @param ownVersionSql follows {@code insertSql} or {@code updateSql}. It fails if a row qualifies only as the office's own, and is no longer
     *     the version that the office inserted, so that its key may have been reused. Null if it always holds.
     */
    public record ReferenceTests(
            String insertSql,
            String updateSql,
            @Nullable String defaultSql,
            @Nullable String ownVersionSql) {}

    /**
     * Keeps a written value from selecting rows whose declared reference had no parent until then.
     *
     * @param testSql whether each row that references the written row was selected already
     */
    public record AdoptionCheck(Set<Integer> inputColumnIds, String testSql) {}

    /**
     * A function with an entry under {@code writes}.
     *
     * @param names the name in the rules file, and the current one
     * @param parameters those after the office id
     * @param resultColumns empty if it returns one value or none
     * @param returnsRow whether its type is a composite, and not that of its only OUT parameter
     */
    public record CallableFunction(
            List<String> names,
            String sqlName,
            String officeIdType,
            List<Parameter> parameters,
            boolean returnsRow,
            List<String> resultColumns,
            List<String> resultTypes) {}

    /** A column of a replicated or writable table whose default reads the sequence with the object id {@code sequenceId}. */
    public record SequencedColumn(ColumnId column, long sequenceId) {}

    /** A named parameter of a function. */
    public record Parameter(String name, String typeName, boolean hasDefault) {}
}
