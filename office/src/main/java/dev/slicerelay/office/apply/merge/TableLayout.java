package dev.slicerelay.office.apply.merge;

import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.catalog.LocalTable.LocalColumn;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import dev.slicerelay.office.apply.sqlite.syntax.SqliteAffinity;
import dev.slicerelay.office.apply.sqlite.syntax.SqliteTableDefinition;
import dev.slicerelay.protocol.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How SQLite stores a table.
 *
 * @param fields the stored columns in record order
 * @param defaultExpressions the DEFAULT clause of each column that has one
 * @param rowidField the index of the column that is the rowid, for which records hold NULL, or -1
 * @param indexes the secondary indexes that have an entry of supplied or local fields for each row
 * @param computedIndexes the indexes with a condition, an expression or a generated column
 * @param triggerOperations the operations that fire a trigger of the application
 * @param declineReasons why a merge cannot perform an operation, as a predicate of the table
 */
record TableLayout(
        LocalTable local,
        List<LocalColumn> fields,
        Map<String, String> defaultExpressions,
        int rowidField,
        TreeLayout tree,
        List<TreeLayout> indexes,
        List<ComputedIndex> computedIndexes,
        Set<Operation> triggerOperations,
        Map<Operation, String> declineReasons) {
    /** The field index that stands for the rowid. */
    static final int ROWID = -1;

    /** The field index that stands for a value that SQLite computes. */
    static final int COMPUTED = -2;

    /** {@code definition} is the CREATE INDEX statement. */
    record ComputedIndex(TreeLayout tree, String definition) {}

    TableName getName() {
        return local.name();
    }

    /** Returns this layout for changes that SQLite has already made once, with their triggers. */
    TableLayout withoutDeclineReasons() {
        return new TableLayout(
                local, fields, defaultExpressions, rowidField, tree, indexes, computedIndexes, Set.of(), Map.of());
    }

    @Nullable
    LocalColumn findRowidColumn() {
        return rowidField < 0 ? null : fields.get(rowidField);
    }

    List<LocalColumn> listWritableColumns() {
        return fields.stream().filter(column -> !column.generated()).toList();
    }

    /** Returns the quoted columns of an INSERT that copies a row: the writable ones, followed by any hidden rowid. */
    List<String> listInsertedColumns() {
        List<String> names = new ArrayList<>();
        listWritableColumns().forEach(column -> names.add(SqlText.quoteName(column.name())));
        if (tree.isKeyedByRowid() && rowidField < 0) {
            names.add(getRowidName());
        }
        return names;
    }

    /** Returns the quoted columns of the key of the table's b-tree. */
    List<String> listTreeKeyColumns() {
        return tree.getUniqueFields().stream()
                .map(field -> field == ROWID && rowidField < 0
                        ? getRowidName()
                        : SqlText.quoteName(
                                fields.get(field == ROWID ? rowidField : field).name()))
                .toList();
    }

    String getRowidName() {
        return new SqliteTableDefinition(local.definition())
                .findRowidName()
                .orElseThrow(() -> new MergeDeclinedException(getName(), "has columns named rowid, _rowid_ and oid"));
    }

    /** Returns the field index of each column, which is {@link #ROWID} for {@link #rowidField}. */
    List<Integer> findFields(List<String> columnNames) {
        List<Integer> result = new ArrayList<>();
        for (String name : columnNames) {
            int field = findRecordField(name);
            result.add(field == rowidField ? ROWID : field);
        }
        return result;
    }

    int findRecordField(String columnName) {
        for (int field = 0; field < fields.size(); field++) {
            String name = fields.get(field).name();
            if (!fields.get(field).generated()
                    && name.equalsIgnoreCase(columnName)
                    && local.nameOrder().compare(name, columnName) == 0) {
                return field;
            }
        }
        throw new MergeDeclinedException(
                getName(),
                local.findColumn(columnName).isPresent()
                        ? "generates column " + columnName + ", which is replicated or part of a foreign key"
                        : "has no column " + columnName);
    }

    SqliteAffinity getAffinity(int field) {
        return field == ROWID
                ? SqliteAffinity.NUMERIC
                : SqliteAffinity.fromType(fields.get(field).type());
    }

    /** The type ANY has NUMERIC affinity, except in a STRICT table. */
    boolean hasKnownAffinity(int field) {
        return field == ROWID || !fields.get(field).type().equalsIgnoreCase("ANY");
    }

    /** Returns the table's b-tree and those of all its indexes. */
    List<TreeLayout> listAllTrees() {
        List<TreeLayout> trees = listTrees();
        computedIndexes.forEach(index -> trees.add(index.tree()));
        return trees;
    }

    /** Returns the b-trees in which any row can be looked up. */
    List<TreeLayout> listTrees() {
        List<TreeLayout> trees = new ArrayList<>(indexes);
        trees.addFirst(tree);
        return trees;
    }

    /** Returns a tree that is unique on exactly {@code keyFields}, by preference one that compares bytewise. */
    @Nullable
    TreeLayout findUniqueTree(List<Integer> keyFields) {
        TreeLayout found = null;
        for (TreeLayout candidate : listTrees()) {
            if (candidate.uniqueFieldCount() == keyFields.size()
                    && candidate.startsWithFields(keyFields)
                    && (found == null || (candidate.hasBinaryUniqueFields() && !found.hasBinaryUniqueFields()))) {
                found = candidate;
            }
        }
        return found;
    }
}
