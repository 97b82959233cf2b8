package dev.slicerelay.sqlitefile;

import java.io.IOException;

/**
 * Merges {@link PackedEntries} with the cells of an index page in one loop, which encodes each insert in its final position. Scattered
 * changes alternate with stored cells, so the ranges that {@link TreeMerger} copies would be too short to repay their overhead.
 */
final class PackedEntryMerger {
    private static final int MAX_CHANGE_COUNT = 256;

    private PackedEntryMerger() {}

    /**
     * Applies changes from the current one on, and appends the cells of {@code page} from {@code fromIndex} on that precede them.
     * Unless {@code isLast}, it stops at a change that follows all cells before {@code toIndex}, which the first must not. Leaves the
     * cursor at the last applied change, and returns the index of the first remaining cell.
     */
    static int mergeEntries(
            LevelBuilder builder, TreePage page, int fromIndex, int toIndex, boolean isLast, ChangeCursor changes)
            throws IOException {
        ChangeBlock block = changes.block;
        int index = changes.index;
        int endIndex = Math.min(changes.endIndex, index + MAX_CHANGE_COUNT);
        int[] pageBounds = page.bounds;
        builder.reserveCells(
                toIndex - fromIndex + endIndex - index,
                pageBounds[fromIndex] - pageBounds[toIndex] + (endIndex - index) * PackedEntries.MAX_CELL_SIZE);
        int[] bounds = builder.bounds;
        int count = builder.endIndex;
        int position = fromIndex;
        for (; index < endIndex; index++) {
            long highKey = block.highKeys[index];
            long lowKey = block.lowKeys[index];
            int offset = bounds[count];
            int shift = offset - pageBounds[position];
            int found = searchEntry(page, position, toIndex, highKey, lowKey);
            boolean isFound = found >= 0;
            int nextPosition = found ^ (found >> (Integer.SIZE - 1));
            CellList.shiftBounds(pageBounds, position + 1, nextPosition + 1, shift, bounds, count + 1);
            count += nextPosition - position;
            position = nextPosition;
            int start = bounds[count];
            if (start < offset) {
                System.arraycopy(page.bytes, start - shift, builder.buffer, start, offset - start);
            }
            if (isFound) {
                if (pageBounds[position] - pageBounds[position + 1] > PackedEntries.MAX_CELL_SIZE) {
                    page.freeOverflowPages(position);
                }
                position++;
            } else if (position == toIndex && !isLast) {
                break;
            }
            if (block.deleteFlags[index] == 0) {
                bounds[++count] = PackedEntries.prependCell(builder.buffer, start, highKey, lowKey);
            }
        }
        builder.endIndex = count;
        changes.index = index - 1;
        return position;
    }

    /** Returns the index of the cell with the key, or the complement of its insertion point. */
    private static int searchEntry(TreePage page, int fromIndex, int toIndex, long highKey, long lowKey)
            throws IOException {
        if (page.hasFirstIntegers && toIndex == page.count && highKey >= 0) {
            int found = page.searchEntry(fromIndex, (int) (highKey >> 1), (int) (lowKey >> 1));
            if (found != StoredCells.UNDECIDED) {
                return found;
            }
        }
        int index = page.skipSmallerKeys(fromIndex, toIndex, highKey, lowKey);
        return index < toIndex && page.highKeys[index] == highKey && page.lowKeys[index] == lowKey ? index : ~index;
    }
}
