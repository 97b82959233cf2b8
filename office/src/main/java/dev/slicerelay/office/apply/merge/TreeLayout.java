package dev.slicerelay.office.apply.merge;

import dev.slicerelay.sqlitefile.Collation;
import dev.slicerelay.sqlitefile.KeyOrder;
import java.util.Collections;
import java.util.List;

/**
 * The key of the b-tree of a table or an index.
 *
 * @param name the name in {@code sqlite_schema}
 * @param fields for each key field, its index in the table's records, or {@link TableLayout#ROWID}
 * @param uniqueFieldCount the number of leading fields that are unique, or 0
 */
record TreeLayout(String name, List<Integer> fields, List<Collation> collations, KeyOrder order, int uniqueFieldCount) {
    static TreeLayout forRowidTable(String name) {
        return new TreeLayout(name, List.of(TableLayout.ROWID), List.of(Collation.BINARY), KeyOrder.ROWID, 1);
    }

    boolean isKeyedByRowid() {
        return order.equals(KeyOrder.ROWID);
    }

    List<Integer> getUniqueFields() {
        return fields.subList(0, uniqueFieldCount);
    }

    /** Returns the position in the key of each of {@code tableFields}. */
    List<Integer> findPositions(List<Integer> tableFields) {
        return tableFields.stream().map(fields::indexOf).toList();
    }

    Collation getCollation(int field) {
        return collations.get(fields.indexOf(field));
    }

    /** Returns whether the key starts with {@code prefix}, in any order. */
    boolean startsWithFields(List<Integer> prefix) {
        if (fields.size() < prefix.size()) {
            return false;
        }
        List<Integer> leading = fields.subList(0, prefix.size());
        return leading.containsAll(prefix) && prefix.containsAll(leading);
    }

    boolean hasBinaryUniqueFields() {
        return hasBinaryPrefix(uniqueFieldCount);
    }

    boolean hasBinaryPrefix(int fieldCount) {
        return Collections.frequency(collations.subList(0, fieldCount), Collation.BINARY) == fieldCount;
    }
}
