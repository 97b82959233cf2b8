package dev.slicerelay.office.apply.merge;

import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.catalog.LocalTable.LocalColumn;
import dev.slicerelay.office.apply.sql.TableName;
import dev.slicerelay.office.apply.sqlite.SqliteAffinity;
import dev.slicerelay.protocol.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How SQLite stores a table.
 *
 * @param fields the columns in record order
 * @param rowidField the index of the column that is the rowid, for which records hold NULL, or -1
 * @param indexes the secondary indexes that a merge can maintain
 * @param declineReasons why a merge cannot perform an operation, as a predicate of the table
 */
record TableLayout(
        LocalTable local,
        List<LocalColumn> fields,
        int rowidField,
        TreeLayout tree,
        List<TreeLayout> indexes,
        Map<Operation, String> declineReasons) {
    /** The field index that stands for the rowid. */
    static final int ROWID = -1;

    TableName getName() {
        return local.name();
    }

    /** Returns this layout for changes that SQLite has already made once, with their triggers. */
    TableLayout withoutDeclineReasons() {
        return new TableLayout(local, fields, rowidField, tree, indexes, Map.of());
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
            if (name.equalsIgnoreCase(columnName) && local.nameOrder().compare(name, columnName) == 0) {
                return field;
            }
        }
        throw new MergeDeclinedException(getName(), "has no column " + columnName);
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
