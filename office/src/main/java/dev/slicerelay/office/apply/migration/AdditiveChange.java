package dev.slicerelay.office.apply.migration;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.SchemaDiff;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.sql.SqlText;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Recognizes a schema change that only adds tables and columns. Its migration needs no row of the delivery, and reads no stored one. */
public final class AdditiveChange {
    private AdditiveChange() {}

    public static boolean isAdditive(Schema previous, Schema next) {
        SchemaDiff diff = SchemaDiff.between(previous, next);
        for (int index = 0; index < previous.tables().size(); index++) {
            int nextIndex = diff.getNextIndex(index);
            if (nextIndex == SchemaDiff.ABSENT
                    || !keepsColumns(previous.getTable(index), next.getTable(nextIndex))
                    || !describeTable(previous, index).equals(describeTable(next, nextIndex))) {
                return false;
            }
        }
        return previous.catalogId() == next.catalogId();
    }

    private static boolean keepsColumns(Table previous, Table next) {
        return listColumns(next).containsAll(listColumns(previous));
    }

    private static List<Column> listColumns(Table table) {
        return table.columns().stream()
                .map(column -> column.withInitialValue(null))
                .toList();
    }

    /** Returns the table's identity, keys, indexes and references, by name. */
    private static Set<List<Object>> describeTable(Schema schema, int index) {
        Table table = schema.getTable(index);
        Set<List<Object>> parts = new HashSet<>();
        parts.add(List.of(
                "table", table.id(), table.getDisplayName(), SqlText.getColumnNames(table, table.keyColumns())));
        table.uniqueKeys().forEach(key -> parts.add(List.of("unique", SqlText.getColumnNames(table, key))));
        table.indexes().forEach(key -> parts.add(List.of("index", SqlText.getColumnNames(table, key))));
        for (ForeignKey key : schema.foreignKeys()) {
            if (key.childTable() == index) {
                Table parent = schema.getTable(key.parentTable());
                parts.add(List.of(
                        "reference",
                        SqlText.getColumnNames(table, key.childColumns()),
                        parent.id(),
                        SqlText.getColumnNames(parent, key.parentColumns()),
                        key.enforced(),
                        key.computeSignature(schema)));
            }
        }
        return parts;
    }
}
