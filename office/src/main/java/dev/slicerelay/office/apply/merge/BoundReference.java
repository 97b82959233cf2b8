package dev.slicerelay.office.apply.merge;

import dev.slicerelay.office.apply.sqlite.syntax.SqliteTableDefinition;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A foreign key with the b-trees in which its two ends are looked up.
 *
 * @param childFields the referencing fields, in the order of {@code parentTree}
 * @param parentFields the referenced fields, in the order of {@code childTree}
 * @param declaredPositions the position in {@code parentTree} of each referenced column
 * @param parentTree null if only SQL can check the key
 * @param childTree null if no index finds all children of a row
 */
record BoundReference(
        KeyReference reference,
        List<Integer> childFields,
        List<Integer> parentFields,
        List<Integer> declaredPositions,
        @Nullable TreeLayout parentTree,
        @Nullable TreeLayout childTree) {

    static BoundReference bindReference(KeyReference reference, LayoutCatalog catalog) throws SQLException {
        TableLayout child = catalog.getLayout(reference.child());
        TableLayout parent = catalog.getLayout(reference.parent());
        List<Integer> childFields = child.findFields(reference.childColumns());
        List<Integer> parentFields = parent.findFields(reference.parentColumns());
        TreeLayout parentTree = reference.hasMixedTypes() ? null : parent.findUniqueTree(parentFields);
        if (parentTree == null || hasAmbiguousCollation(parent, parentTree)) {
            return new BoundReference(reference, childFields, parentFields, List.of(), null, null);
        }
        List<Integer> orderedChildFields = mapFields(parentTree, parentFields, childFields);
        List<Integer> declaredPositions = parentTree.findPositions(parentFields);
        for (TreeLayout childTree : child.listTrees()) {
            boolean findsAllChildren = childTree.startsWithFields(childFields);
            for (int pair = 0; findsAllChildren && pair < childFields.size(); pair++) {
                findsAllChildren =
                        child.getAffinity(childFields.get(pair)) == parent.getAffinity(parentFields.get(pair))
                                && child.hasKnownAffinity(childFields.get(pair))
                                && parent.hasKnownAffinity(parentFields.get(pair))
                                && childTree.getCollation(childFields.get(pair))
                                        == parentTree.getCollation(parentFields.get(pair))
                                && childFields.indexOf(childFields.get(pair)) == pair;
            }
            if (findsAllChildren) {
                return new BoundReference(
                        reference,
                        orderedChildFields,
                        mapFields(childTree, childFields, parentFields),
                        declaredPositions,
                        parentTree,
                        childTree);
            }
        }
        return new BoundReference(reference, orderedChildFields, parentFields, declaredPositions, parentTree, null);
    }

    /** Returns whether the referenced columns may have the collations of another unique index than {@code tree}. */
    private static boolean hasAmbiguousCollation(TableLayout parent, TreeLayout tree) {
        List<Integer> fields = tree.getUniqueFields();
        return SqliteTableDefinition.findFirstKeyword(parent.local().definition(), List.of("COLLATE")) != null
                && parent.listTrees().stream()
                        .anyMatch(other -> other.uniqueFieldCount() == fields.size()
                                && other.startsWithFields(fields)
                                && fields.stream()
                                        .anyMatch(field -> other.getCollation(field) != tree.getCollation(field)));
    }

    /** Returns the counterpart in {@code otherFields} of each leading field of {@code tree}, which starts with {@code fields}. */
    private static List<Integer> mapFields(TreeLayout tree, List<Integer> fields, List<Integer> otherFields) {
        List<Integer> result = new ArrayList<>();
        for (Integer field : tree.fields().subList(0, fields.size())) {
            result.add(otherFields.get(fields.indexOf(field)));
        }
        return result;
    }
}
