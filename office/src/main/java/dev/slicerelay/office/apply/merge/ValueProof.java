package dev.slicerelay.office.apply.merge;

import dev.slicerelay.sqlitefile.ChangeSorter;
import dev.slicerelay.sqlitefile.LeafObserver;
import dev.slicerelay.sqlitefile.WrittenLeaf;
import java.io.IOException;

/**
 * Proves that a merged b-tree has all of some values, or none of them. It looks them up in the leaves while the merge writes those, and
 * afterwards reads only the pages that the merge has kept. The values must have the order of the b-tree.
 */
final class ValueProof implements LeafObserver {
    private final ValueCursor values;
    private final WrittenLeaf.Lookup expected;
    /** The values that have been passed, and that no written leaf could decide. */
    private final ChangeSorter undecidedValues;

    private boolean hasValue;
    private boolean isRefuted;

    /** {@code undecidedValues} is an empty sorter for the entries of {@code values}. */
    ValueProof(ValueCursor values, boolean expectsValues, ChangeSorter undecidedValues) throws IOException {
        this.values = values;
        this.undecidedValues = undecidedValues;
        expected = expectsValues ? WrittenLeaf.Lookup.FOUND : WrittenLeaf.Lookup.MISSING;
        hasValue = values.advanceValue();
    }

    @Override
    public boolean acceptLeaf(WrittenLeaf leaf) throws IOException {
        for (; hasValue; hasValue = values.advanceValue()) {
            WrittenLeaf.Lookup result = values.findIn(leaf);
            if (result == WrittenLeaf.Lookup.LATER) {
                return true;
            } else if (result == WrittenLeaf.Lookup.UNKNOWN) {
                values.copyValue(undecidedValues);
            } else if (result != expected) {
                isRefuted = true;
                return false;
            }
        }
        return false;
    }

    /** Follows the merge of {@code tree}, and returns whether all values are as expected. It may be called once. */
    boolean finishProof(TreeProbe tree) throws IOException {
        ValueCursor undecided = values.createSibling(undecidedValues.openCursor());
        boolean isProven = !isRefuted
                && hasExpectedValues(undecided, undecided.advanceValue(), tree)
                && hasExpectedValues(values, hasValue, tree);
        undecidedValues.discardChanges();
        return isProven;
    }

    private boolean hasExpectedValues(ValueCursor cursor, boolean hasFirst, TreeProbe tree) throws IOException {
        for (boolean hasNext = hasFirst; hasNext; hasNext = cursor.advanceValue()) {
            if (cursor.isContainedIn(tree) != (expected == WrittenLeaf.Lookup.FOUND)) {
                return false;
            }
        }
        return true;
    }
}
