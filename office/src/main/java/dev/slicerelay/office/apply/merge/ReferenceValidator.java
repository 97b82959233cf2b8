package dev.slicerelay.office.apply.merge;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.io.Statements;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import dev.slicerelay.office.apply.sqlite.syntax.SqliteAffinity;
import dev.slicerelay.office.apply.sqlite.syntax.SqliteTableDefinition;
import dev.slicerelay.office.apply.sqlite.values.FieldEncoder;
import dev.slicerelay.sqlitefile.ChangeCursor;
import dev.slicerelay.sqlitefile.ChangeSorter;
import dev.slicerelay.sqlitefile.ConcurrentChanges;
import dev.slicerelay.sqlitefile.DatabaseEditor;
import dev.slicerelay.sqlitefile.RecordReader;
import dev.slicerelay.sqlitefile.RecordWriter;
import dev.slicerelay.sqlitefile.SortSpace;
import java.io.IOException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds, on the merged but uncommitted pages, each value that a delivery leaves with a child and no parent, and adds it to the {@link
 * Remainder}. Each referencing value that
 * the delivery adds must have a parent, and each referenced value that it removes must have no child. Both come sorted from
 * {@link EntryChanges}, so a check is one ascending pass over the changed keys. Rows that were orphans before do not matter.
 *
 * <p>SQLite applies the parent's affinity and collation to a child's value, so the text '7' may reference the integer 7. Children
 * are therefore looked up in an index only if it has both in common with the parent. Otherwise SQL scans the child table once.
 */
final class ReferenceValidator {
    private final SqlSession session;
    private final Remainder remainder;
    private final LayoutCatalog catalog;
    private final Map<String, List<KeyReference>> references;
    private final Map<String, TableMerge> merges = new HashMap<>();
    private final Set<String> earlierTables = new HashSet<>();
    private final List<Check> parentChecks = new ArrayList<>();
    private final Set<TableMerge> mergedTables = new HashSet<>();
    private final List<OpenProof> openProofs = new ArrayList<>();
    private final Set<Check> provenChecks = Collections.newSetFromMap(new IdentityHashMap<>());
    /** The elements of {@link #childChecks} that have removed values. */
    private final List<Check> removalChecks = new ArrayList<>();
    /** Grouped by the referenced table and fields, so that one pass over the removed values serves all children. */
    private final Map<List<Object>, List<Check>> childChecks = new LinkedHashMap<>();

    /** The values to look up for one foreign key, in the field order of the tree at its other end. */
    private record Check(BoundReference key, EntryChanges values) {}

    private record OpenProof(Check check, TreeLayout tree, ValueProof proof) {}

    /** {@code predecessor} has validated the previous segment of the delivery. */
    ReferenceValidator(SqlSession session, Remainder remainder, @Nullable ReferenceValidator predecessor) {
        if (predecessor != null) {
            earlierTables.addAll(predecessor.earlierTables);
            earlierTables.addAll(predecessor.merges.keySet());
        }
        this.session = session;
        this.remainder = remainder;
        catalog = remainder.getCatalog();
        references = KeyReference.groupByTable(remainder.getSchema(), catalog.getForeignKeys(), false);
    }

    /** Adds the checks of the foreign keys from and to a table, before its first row. */
    void watchTable(TableMerge merge) throws SQLException {
        String name = Statements.foldAsciiCase(merge.getLayout().getName().name());
        merges.put(name, merge);
        for (KeyReference reference : references.getOrDefault(name, List.of())) {
            BoundReference key = BoundReference.bindReference(reference, catalog);
            if (reference.child().name().equals(name)) {
                parentChecks.add(new Check(key, merge.trackValues(key.childFields(), EntryChanges.Filter.ADDED)));
            }
            if (reference.parent().name().equals(name)) {
                childChecks
                        .computeIfAbsent(List.of(name, key.parentFields()), _ -> new ArrayList<>())
                        .add(new Check(key, merge.trackValues(key.parentFields(), EntryChanges.Filter.REMOVED)));
            }
        }
    }

    /**
     * Precedes the merge of a table. Each check that looks up known values in it gets a {@link ValueProof}, without which it would read the
     * merged pages back from the disk.
     */
    void startProofs(TableMerge merge, DatabaseEditor editor, SortSpace space) throws IOException {
        for (Check check : parentChecks) {
            TableMerge child = getMerge(check.key().reference().child());
            if (merge.equals(merges.get(check.key().reference().parent().name()))
                    && !child.equals(merge)
                    && (mergedTables.contains(child) || child.isPrepared(check.values()))) {
                startProof(check, check.key().parentTree(), false, editor, space);
            }
        }
        for (List<Check> checks : childChecks.values()) {
            for (Check check : checks) {
                TableMerge parent = getMerge(check.key().reference().parent());
                if (merge.equals(merges.get(check.key().reference().child().name()))
                        && mergedTables.contains(parent)
                        && parent.mayHaveRemovedValues(check.values())) {
                    startProof(check, check.key().childTree(), true, editor, space);
                }
            }
        }
    }

    private TableMerge getMerge(TableName table) {
        return requireNonNull(merges.get(table.name()));
    }

    private void startProof(
            Check check, @Nullable TreeLayout tree, boolean isRemoval, DatabaseEditor editor, SortSpace space)
            throws IOException {
        ChangeSorter sorter = check.values().getSorter();
        int fieldCount = check.key().reference().childColumns().size();
        if (tree != null && !sorter.isEmpty() && tree.order().hasSamePrefix(sorter.getOrder(), fieldCount)) {
            ValueProof proof = new ValueProof(
                    openValues(check, isRemoval), !isRemoval, new ChangeSorter(space, sorter.getOrder()));
            editor.observeLeaves(catalog.getRootPage(tree), proof);
            openProofs.add(new OpenProof(check, tree, proof));
        }
    }

    /** Follows the merge of a table. A check whose proof fails is repeated by {@link #validateReferences}, which knows what that means. */
    void finishProofs(TableMerge merge, DatabaseEditor editor) throws IOException {
        editor.clearObservers();
        mergedTables.add(merge);
        for (OpenProof open : openProofs) {
            if (open.proof().finishProof(new TreeProbe(editor, catalog, open.tree()))) {
                provenChecks.add(open.check());
            }
        }
        openProofs.clear();
    }

    /** Must follow the merges of all tables. */
    void validateReferences(DatabaseEditor editor) throws IOException, SQLException {
        for (Check check : parentChecks) {
            if (!provenChecks.contains(check)) {
                validateAddedValues(check, editor);
            }
        }
        for (List<Check> checks : childChecks.values()) {
            Check first = checks.getFirst();
            if (!requireNonNull(merges.get(first.key().reference().parent().name()))
                    .mayHaveRemovedValues(first.values())) {
                continue;
            }
            ValueCursor values = openValues(first, true);
            if (values.advanceValue()) {
                validateRemovedValues(checks, values, editor);
                removalChecks.addAll(checks);
            }
        }
    }

    /** Extends {@link #validateReferences} to {@code changes}, to which {@code editor} has been rebased. */
    void revalidateReferences(DatabaseEditor editor, ConcurrentChanges changes) throws IOException, SQLException {
        ConcurrentReferences concurrent = new ConcurrentReferences(catalog, changes);
        for (Check check : parentChecks) {
            TreeLayout parentTree = check.key().parentTree();
            if (parentTree != null && concurrent.hasRemovedKeys(parentTree)) {
                validateAddedValues(check, editor);
            }
        }
        for (Check check : removalChecks) {
            concurrent.requireNoAddedParents(check.key());
            if (check.key().childTree() == null) {
                scanChangedChildren(check, new TreeProbe(editor, catalog, requireParentTree(check)), concurrent);
            } else {
                concurrent.findAddedOrphans(check.key(), editor, (_, value) -> addViolation(check.key(), value));
            }
        }
    }

    /** Returns the prepared references to the key of {@code parent} from its child with the most rows, or null if it has none. */
    @Nullable
    ChangeCursor findKeyReferences(TableMerge parent) throws IOException {
        EntryChanges found = null;
        long maxRowCount = 0;
        for (Check check : parentChecks) {
            TableMerge child =
                    requireNonNull(merges.get(check.key().reference().child().name()));
            if (parent.getRows().getKeyTree().equals(check.key().parentTree())
                    && child != parent
                    && child.isPrepared(check.values())
                    && child.getAnnouncedRowCount() > maxRowCount) {
                found = check.values();
                maxRowCount = child.getAnnouncedRowCount();
            }
        }
        return found == null ? null : found.getSorter().openCursor();
    }

    private static ValueCursor openValues(Check check, boolean isRemoval) throws IOException {
        return new ValueCursor(
                check.values().getSorter().openCursor(),
                check.key().reference().childColumns().size(),
                isRemoval);
    }

    private void validateAddedValues(Check check, DatabaseEditor editor) throws IOException {
        ValueCursor values = openValues(check, false);
        if (!values.advanceValue()) {
            return;
        }
        TreeProbe parents = new TreeProbe(editor, catalog, requireParentTree(check));
        do {
            if (!values.isContainedIn(parents)) {
                addViolation(
                        check.key(),
                        values.reorderFields(
                                check.key().childFields(), check.key().childFields()));
            }
        } while (values.advanceValue());
    }

    private void validateRemovedValues(List<Check> checks, ValueCursor values, DatabaseEditor editor)
            throws IOException, SQLException {
        TreeLayout parentTree = requireParentTree(checks.getFirst());
        List<Integer> uniqueFields = parentTree.getUniqueFields();
        TreeProbe parents = new TreeProbe(editor, catalog, parentTree);
        List<BoundReference> keys = new ArrayList<>();
        TreeProbe[] children = new TreeProbe[checks.size()];
        for (Check check : checks) {
            requireNoAction(check.key().reference(), uniqueFields);
            TreeLayout childTree = check.key().childTree();
            if (childTree == null) {
                scanChildren(check, parents, "");
            } else if (!provenChecks.contains(check)) {
                children[keys.size()] = new TreeProbe(editor, catalog, childTree);
                keys.add(check.key());
            }
        }
        int childCount = keys.size();
        do {
            for (int child = 0; child < childCount; child++) {
                if (values.isContainedIn(children[child])
                        && !parents.containsPrefix(
                                values.reorderFields(keys.get(child).parentFields(), uniqueFields),
                                uniqueFields.size())) {
                    addViolation(
                            keys.get(child),
                            values.reorderFields(keys.get(child).parentFields(), uniqueFields));
                }
            }
        } while (childCount > 0 && values.advanceValue());
    }

    /** Another row can take over values other than the key, and an action would run nevertheless. */
    private void requireNoAction(KeyReference reference, List<Integer> referencedFields) {
        TableMerge parent = requireNonNull(merges.get(reference.parent().name()));
        if (reference.hasAction() && !referencedFields.equals(parent.getRows().getKeyFields())) {
            throw new MergeDeclinedException(
                    reference, "has a foreign key with an action to table " + reference.parent());
        }
    }

    private void scanChangedChildren(Check check, TreeProbe parents, ConcurrentReferences concurrent)
            throws IOException, SQLException {
        TableLayout child = catalog.getLayout(check.key().reference().child());
        String rowids = concurrent.listChangedRowids(child);
        if ("[]".equals(rowids)) {
            return;
        }
        Optional<String> rowidName = new SqliteTableDefinition(child.local().definition()).findRowidName();
        if (rowids == null || rowidName.isEmpty()) {
            scanChildren(check, parents, "");
        } else {
            scanChildren(check, parents, " WHERE " + rowidName.get() + " IN (SELECT value FROM json_each(?))", rowids);
        }
    }

    /**
     * SQL sees the rows from before the merge. It returns the values that the children with {@code filter} reference, each of which
     * must still exist. They are sorted, so that the look-ups read each page once.
     */
    private void scanChildren(Check check, TreeProbe parents, String filter, Object... parameters)
            throws IOException, SQLException {
        KeyReference reference = check.key().reference();
        if (earlierTables.contains(reference.child().name())) {
            throw new MergeDeclinedException(
                    "SQL cannot see what an earlier segment has changed in table " + reference.child());
        }
        List<Integer> declaredFields = catalog.getLayout(reference.parent()).findFields(reference.parentColumns());
        List<Integer> fields = requireParentTree(check).getUniqueFields();
        // The unary plus removes the child's affinity.
        String sql = "SELECT "
                + SqlText.joinEach(
                        fields,
                        ", ",
                        field -> "p."
                                + SqlText.quoteName(reference.parentColumns().get(declaredFields.indexOf(field))))
                + " FROM (SELECT "
                + SqlText.joinRange(
                        fields.size(),
                        ", ",
                        index -> formatDistinctValue(reference.childColumns().get(index), index))
                + " FROM " + reference.child().toSql() + filter + " GROUP BY "
                + SqlText.joinRange(2 * fields.size(), ", ", index -> String.valueOf(index + 1))
                + ") c CROSS JOIN "
                + reference.parent().toSql() + " p ON "
                + SqlText.joinRange(
                        fields.size(),
                        " AND ",
                        index -> "p."
                                + SqlText.quoteName(reference.parentColumns().get(index)) + " = +c.value" + index);
        RecordWriter writer = new RecordWriter();
        RecordReader reader = new RecordReader();
        try (ResultSet result = session.bindParameters(sql, parameters).executeQuery()) {
            while (result.next()) {
                writer.startRecord();
                for (int column = 1; column <= fields.size(); column++) {
                    FieldEncoder.appendObject(writer, result.getObject(column), SqliteAffinity.BLOB);
                }
                if (!parents.containsPrefix(Fields.finishRecord(writer, reader), fields.size())) {
                    addViolation(check.key(), reader);
                }
            }
        }
    }

    /** Keeps values apart that only the child's collation or numeric comparison makes equal. */
    private static String formatDistinctValue(String column, int index) {
        String name = SqlText.quoteName(column);
        return name + " COLLATE BINARY AS value" + index + ", typeof(" + name + ")";
    }

    private static TreeLayout requireParentTree(Check check) {
        if (check.key().parentTree() == null) {
            throw new MergeDeclinedException(
                    check.key().reference(),
                    "has a foreign key to table " + check.key().reference().parent() + " that only SQL can check");
        }
        return check.key().parentTree();
    }

    /** {@code value} is in the order of the parent's b-tree. */
    private void addViolation(BoundReference key, RecordReader value) throws IOException {
        remainder.addViolation(key.reference(), Fields.selectFields(0, value, key.declaredPositions()));
    }
}
