package dev.slicerelay.office.apply.merge;

import dev.slicerelay.sqlitefile.DatabaseEditor;
import dev.slicerelay.sqlitefile.RecordReader;
import dev.slicerelay.sqlitefile.TreeCursor;
import java.io.IOException;

/** Tests whether the b-tree of a table or an index has a key that starts with given values. */
final class TreeProbe {
    private final TreeCursor cursor;
    private final boolean isKeyedByRowid;
    // No key starts with an integer from gapStart up to gapEnd, which is exclusive.
    private long gapStart;
    private long gapEnd;

    TreeProbe(DatabaseEditor editor, LayoutCatalog catalog, TreeLayout tree) throws IOException {
        this(editor.openCursor(catalog.getRootPage(tree), tree.order()), tree);
    }

    TreeProbe(TreeCursor cursor, TreeLayout tree) {
        this.cursor = cursor;
        isKeyedByRowid = tree.isKeyedByRowid();
    }

    boolean containsInteger(long value) throws IOException {
        return (value < gapStart || value >= gapEnd) && seekInteger(value);
    }

    private boolean seekInteger(long value) throws IOException {
        if (isKeyedByRowid ? cursor.seekRowid(value) : cursor.seekInteger(value)) {
            return true;
        }
        gapStart = value;
        gapEnd = cursor.findGapEnd(value);
        return false;
    }

    boolean containsPrefix(RecordReader key, int fieldCount) throws IOException {
        return isKeyedByRowid
                ? key.isInteger(0) && cursor.seekRowid(key.getInteger(0))
                : cursor.seekPrefix(key, fieldCount);
    }
}
