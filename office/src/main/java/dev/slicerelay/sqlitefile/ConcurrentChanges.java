package dev.slicerelay.sqlitefile;

import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What other connections have committed between the base of a {@link ShadowEditor} and a later version. Comparing a b-tree costs
 * a walk of its interior pages if it has changed, and otherwise follows the number of written pages.
 *
 * <p>SQLite can overwrite a part of a record on an overflow page without writing the record's leaf. Such a change alters no key.
 * It is reported if the editor has replaced the record, or after {@link #includeRecord}. Otherwise the editor shares the page.
 */
public final class ConcurrentChanges {
    final PageStore previous;
    final PageStore next;
    final BitSet writtenPages;

    private final ShadowPageStore shadow;
    private final Map<Integer, BitSet> previousTreePages;
    private final Map<Integer, Difference> differences = new HashMap<>();

    /** The b-tree pages of each version that the other does not have with the same content, and all those of the later one. */
    record Difference(BitSet previousPages, BitSet nextPages, BitSet allNextPages) {}

    /** Receives the rows or entries that differ. */
    public interface RecordListener {
        /** A record is null in the version that lacks its key, and valid only during the call. An index has no {@code rowid}. */
        void acceptDifference(long rowid, @Nullable RecordReader previousRecord, @Nullable RecordReader nextRecord)
                throws IOException;
    }

    /** {@code previousTreePages} caches the pages of the base's b-trees by their roots. */
    ConcurrentChanges(
            ShadowPageStore shadow, PageStore next, BitSet writtenPages, Map<Integer, BitSet> previousTreePages) {
        this.shadow = shadow;
        this.next = next;
        this.writtenPages = writtenPages;
        this.previousTreePages = previousTreePages;
        previous = shadow.getBase();
    }

    /** A b-tree that the editor has created is unchanged. */
    public boolean isTreeChanged(int rootPageNumber) throws IOException {
        return findDifference(rootPageNumber) != null;
    }

    @Nullable
    Difference findDifference(int rootPageNumber) throws IOException {
        if (shadow.privatePages.get(rootPageNumber)) {
            return null;
        }
        BitSet previousPages = previousTreePages.get(rootPageNumber);
        if (previousPages == null) {
            previousPages = listTreePages(previous, rootPageNumber);
            previousTreePages.put(rootPageNumber, previousPages);
        }
        if (!differences.containsKey(rootPageNumber) && previousPages.intersects(writtenPages)) {
            BitSet nextPages = listTreePages(next, rootPageNumber);
            differences.put(
                    rootPageNumber,
                    new Difference(
                            listDifferingPages(previousPages, nextPages),
                            listDifferingPages(nextPages, previousPages),
                            nextPages));
        }
        return differences.get(rootPageNumber);
    }

    private static BitSet listTreePages(PageStore version, int rootPageNumber) throws IOException {
        TreeWalker walker = new TreeWalker(version, false);
        walker.walkTree(rootPageNumber);
        return walker.listLastTree().mergeSets();
    }

    private BitSet listDifferingPages(BitSet pages, BitSet otherPages) {
        BitSet equalPages = (BitSet) otherPages.clone();
        equalPages.andNot(writtenPages);
        BitSet result = (BitSet) pages.clone();
        result.andNot(equalPages);
        return result;
    }

    /** Makes the cache of b-tree pages that of the later version. */
    void advanceTreePages() {
        previousTreePages
                .entrySet()
                .removeIf(tree -> !differences.containsKey(tree.getKey())
                        && tree.getValue().intersects(writtenPages));
        differences.forEach((root, difference) -> previousTreePages.put(root, difference.allNextPages()));
    }

    /** Returns false if no overflow page of any b-tree can have been overwritten without its leaf. */
    public boolean mayHaveOverwrittenRecords() throws IOException {
        BitSet keptPages = writtenPages.get(0, Math.min(previous.pageCount, next.pageCount) + 1);
        keptPages.andNot(previous.freePages);
        keptPages.andNot(next.freePages);
        byte[] page = new byte[next.pageSize];
        for (int number = keptPages.nextSetBit(0); number >= 0; number = keptPages.nextSetBit(number + 1)) {
            next.readPage(number, page);
            // The link of an overflow page stays. As a number, the start of a b-tree page is at least 2 << 24.
            int link = Encoding.readInt(page, 0);
            if (link <= next.pageCount) {
                previous.readPage(number, page);
                if (Encoding.readInt(page, 0) == link) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Makes {@link #compareTree} examine the record that {@code cursor}, from {@link #openNextCursor}, has found last. */
    public void includeRecord(int rootPageNumber, TreeCursor cursor) {
        if (!writtenPages.get(cursor.getPageNumber())) {
            writtenPages.set(cursor.getPageNumber());
            differences.remove(rootPageNumber);
        }
    }

    public TreeCursor openNextCursor(int rootPageNumber, KeyOrder order) {
        return new TreeCursor(new PayloadStore(next, order), rootPageNumber);
    }

    /** Reports each key whose record differs once, in no particular order. */
    public void compareTree(int rootPageNumber, KeyOrder order, RecordListener listener) throws IOException {
        Difference difference = findDifference(rootPageNumber);
        if (difference == null) {
            return;
        }
        matchRecords(previous, difference.previousPages(), rootPageNumber, order, (rowid, record, other) -> {
            if (other == null || !isSameRecord(record, other)) {
                listener.acceptDifference(rowid, record, other);
            }
        });
        matchRecords(next, difference.nextPages(), rootPageNumber, order, (rowid, record, other) -> {
            if (other == null) {
                listener.acceptDifference(rowid, null, record);
            }
        });
    }

    private interface MatchListener {
        void acceptMatch(long rowid, RecordReader record, @Nullable RecordReader otherRecord) throws IOException;
    }

    /** Looks up each record on {@code pages} of {@code version} in the other version. */
    private void matchRecords(
            PageStore version, BitSet pages, int rootPageNumber, KeyOrder order, MatchListener listener)
            throws IOException {
        TreePage page = new TreePage(new PayloadStore(version, order), new CellComparator(order));
        TreeCursor other = new TreeCursor(new PayloadStore(version == next ? previous : next, order), rootPageNumber);
        RecordReader record = new RecordReader();
        for (int number = pages.nextSetBit(0); number >= 0; number = pages.nextSetBit(number + 1)) {
            page.loadPage(number, number == rootPageNumber);
            for (int index = 0; index < page.count && (page.isLeaf || order.isIndex()); index++) {
                page.wrapRecord(index, record);
                long rowid = order.isIndex() ? 0 : page.highKeys[index];
                listener.acceptMatch(rowid, record, other.findRecord(rowid, record));
            }
        }
    }

    private static boolean isSameRecord(RecordReader first, RecordReader second) {
        return Arrays.equals(
                first.getBytes(),
                first.getOffset(),
                first.getOffset() + first.getLength(),
                second.getBytes(),
                second.getOffset(),
                second.getOffset() + second.getLength());
    }

    /** Adds the b-tree {@code pages} of {@code version}, and their overflow pages, to {@code target}. */
    void collectPages(PageStore version, KeyOrder order, BitSet pages, BitSet target) throws IOException {
        PayloadStore payloads = new PayloadStore(version, order);
        RawPage page = new RawPage(version);
        byte[] overflowPage = new byte[version.pageSize];
        target.or(pages);
        for (int number = pages.nextSetBit(0); number >= 0; number = pages.nextSetBit(number + 1)) {
            page.loadPage(number);
            for (int index = 0; index < page.getCellCount(); index++) {
                int offset = page.findOverflowOffset(index, payloads);
                int link = offset == 0 ? 0 : Encoding.readInt(page.image, offset);
                for (; link != 0; link = Encoding.readInt(overflowPage, 0)) {
                    version.readPage(link, overflowPage);
                    if (target.get(link)) {
                        throw new DatabaseFormatException("page " + link + " is referenced twice");
                    }
                    target.set(link);
                    shadow.recordOverflowOwner(link, number);
                }
            }
        }
    }
}
