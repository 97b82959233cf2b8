package dev.slicerelay.office.apply.merge;

import dev.slicerelay.io.Statements;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.catalog.LocalCatalog.LocalForeignKey;
import dev.slicerelay.office.apply.sql.TableName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A foreign key of the source or of the office database. Its table names are in lower case.
 *
 * @param hasMixedTypes whether a pair of columns has different source types, whose equality may not be SQLite's
 * @param hasAction whether SQLite changes the children of a row that is deleted or updated
 */
record KeyReference(
        TableName child,
        List<String> childColumns,
        TableName parent,
        List<String> parentColumns,
        boolean hasMixedTypes,
        boolean hasAction) {

    /** Returns each foreign key once, under the lower-case name of its child and under that of its parent. */
    static Map<String, List<KeyReference>> groupByTable(
            Schema schema, List<LocalForeignKey> declaredKeys, boolean includesUnenforced) {
        Map<List<Object>, KeyReference> references = new LinkedHashMap<>();
        for (ForeignKey key : schema.foreignKeys()) {
            if (!key.enforced() && !includesUnenforced) {
                continue;
            }
            Table child = schema.getTable(key.childTable());
            Table parent = schema.getTable(key.parentTable());
            List<String> childNames = new ArrayList<>();
            List<String> parentNames = new ArrayList<>();
            boolean hasMixedTypes = false;
            for (int position = 0; position < key.childColumns().size(); position++) {
                Column childColumn = child.columns().get(key.childColumns().get(position));
                Column parentColumn = parent.columns().get(key.parentColumns().get(position));
                childNames.add(childColumn.name());
                parentNames.add(parentColumn.name());
                hasMixedTypes |= childColumn.kind() != parentColumn.kind();
            }
            new KeyReference(
                            LayoutCatalog.getTableName(child),
                            childNames,
                            LayoutCatalog.getTableName(parent),
                            parentNames,
                            hasMixedTypes,
                            false)
                    .addTo(references);
        }
        for (LocalForeignKey key : declaredKeys) {
            new KeyReference(
                            key.child(),
                            key.childColumns(),
                            key.parent(),
                            key.parentColumns(),
                            false,
                            !key.defersDelete() || !key.defersUpdate())
                    .addTo(references);
        }
        Map<String, List<KeyReference>> groups = new HashMap<>();
        for (KeyReference reference : references.values()) {
            for (String table : new HashSet<>(List.of(reference.child.name(), reference.parent.name()))) {
                groups.computeIfAbsent(table, _ -> new ArrayList<>()).add(reference);
            }
        }
        return groups;
    }

    KeyReference {
        child = new TableName("", Statements.foldAsciiCase(child.name()));
        parent = new TableName("", Statements.foldAsciiCase(parent.name()));
    }

    boolean involvesTable(TableName table) {
        String name = Statements.foldAsciiCase(table.name());
        return child.name().equals(name) || parent.name().equals(name);
    }

    private void addTo(Map<List<Object>, KeyReference> references) {
        references.putIfAbsent(List.of(child.name(), childColumns, parent.name(), parentColumns, hasAction), this);
    }
}
