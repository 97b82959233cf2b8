package dev.slicerelay.office.apply.merge;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.office.apply.sql.TableName;
import dev.slicerelay.sqlitefile.ConcurrentChanges;
import dev.slicerelay.sqlitefile.OverlayEdit;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The local tables that a remainder reads only to find the children of replicated rows, such as a till's sales. A change of one
 * invalidates the remainder only if it adds a child whose parent that has removed. A row that loses its last child stays retained until
 * the next retry.
 */
final class LocalChildren {
    private final LayoutCatalog catalog;
    private final Map<TableName, List<BoundReference>> keysByChild = new HashMap<>();

    LocalChildren(Remainder remainder) throws SQLException {
        catalog = remainder.getCatalog();
        List<KeyReference> references = remainder.getPlan().listLocalReferences();
        // An action writes its child, whose triggers may access any table.
        if (references.stream().anyMatch(KeyReference::hasAction)) {
            return;
        }
        for (List<KeyReference> group : references.stream()
                .filter(reference -> !remainder.getPlan().mayTriggersAccessChild(reference))
                .collect(Collectors.groupingBy(KeyReference::child))
                .values()) {
            addChild(group);
        }
    }

    private void addChild(List<KeyReference> references) throws SQLException {
        List<BoundReference> keys = new ArrayList<>();
        try {
            for (KeyReference reference : references) {
                keys.add(BoundReference.bindReference(reference, catalog));
            }
        } catch (MergeDeclinedException _) {
            // Only SQL can read one of the tables.
            return;
        }
        if (keys.stream().allMatch(key -> key.childTree() != null)) {
            keysByChild.put(references.getFirst().child(), keys);
        }
    }

    boolean includesChild(KeyReference reference) {
        return keysByChild.containsKey(reference.child());
    }

    /** Returns whether {@code overlay}, which was valid before {@code changes}, still is. Its editor must have been rebased. */
    boolean revalidateOverlay(OverlayEdit overlay, ConcurrentChanges changes) throws IOException, SQLException {
        List<BoundReference> changedKeys = new ArrayList<>();
        for (Map.Entry<TableName, List<BoundReference>> child : keysByChild.entrySet()) {
            for (BoundReference key : child.getValue()) {
                if (!changes.isTreeChanged(catalog.getRootPage(requireNonNull(key.childTree())))) {
                    continue;
                }
                if (changes.isTreeChanged(catalog.getRootPage(requireNonNull(key.parentTree())))) {
                    return false;
                }
                changedKeys.add(key);
            }
            for (TreeLayout tree : catalog.getLayout(child.getKey()).listAllTrees()) {
                overlay.ignoreChanges(changes, catalog.getRootPage(tree));
            }
        }
        boolean[] isValid = {overlay.isValid()};
        for (BoundReference key : isValid[0] ? changedKeys : List.<BoundReference>of()) {
            TreeLayout tree = requireNonNull(key.parentTree());
            TreeProbe parents = new TreeProbe(overlay.openCursor(catalog.getRootPage(tree), tree.order()), tree);
            new ConcurrentReferences(catalog, changes).findAddedOrphans(key, parents, (_, _) -> isValid[0] = false);
        }
        return isValid[0];
    }
}
