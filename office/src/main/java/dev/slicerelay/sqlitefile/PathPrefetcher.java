package dev.slicerelay.sqlitefile;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;

/**
 * Brings the pages on the paths to many keys into the page cache. It descends for all keys together, and requests each level's pages
 * before it reads one. So it waits for the disk once for each level, and not once for each page. Not thread-safe.
 */
public final class PathPrefetcher {
    /** Bounds the memory, and the requests in flight. */
    private static final int MAX_SEARCH_COUNT = 512;

    private final PageStore pages;
    private final IntConsumer requests;
    private final Map<KeyOrder, TreePage> buffers = new HashMap<>();
    private final RecordReader entry = new RecordReader();
    private final RecordReader value = new RecordReader();
    private final RecordWriter writer = new RecordWriter();
    private final RawPage tablePage;
    /** By the root of a rowid table. */
    private final Map<Integer, Integer> leafDepths = new HashMap<>();

    private List<Search> searches = new ArrayList<>();

    /** An index whose entries start with {@code field} of its table's records. {@code order} is that of this field alone. */
    public record Index(int rootPageNumber, KeyOrder order, int field) {}

    /**
     * Where a search continues once it has found its key.
     *
     * @param tableRoot if the b-tree is the unique index of a rowid table, the root of the table; otherwise 0
     * @param indexes the indexes in which the row's values are searched
     */
    public record Continuation(int tableRoot, List<Index> indexes) {
        public static final Continuation NONE = new Continuation(0, List.of());
    }

    /** The next page on the path to {@code key}. */
    private record Search(SavedKey key, int root, int pageNumber, int depth, Continuation continuation) {
        Search(SavedKey key, int root, Continuation continuation) {
            this(key, root, root, 0, continuation);
        }

        Search descendTo(int child) {
            return new Search(key, root, child, depth + 1, continuation);
        }
    }

    /** {@code requests} starts to read the page with a given number, and does not wait for it. */
    public PathPrefetcher(PageSource source, IntConsumer requests) throws IOException {
        pages = new PageStore(source, false);
        this.requests = requests;
        tablePage = new RawPage(pages);
    }

    /** Adds the keys of {@code batch}, which is encoded for the b-tree at {@code rootPageNumber}. */
    public void addKeys(RecordBatch batch, int rootPageNumber, Continuation continuation) throws IOException {
        for (int index = 0; index < batch.cells.count; index++) {
            SavedKey key = new SavedKey(batch.cells.order);
            key.saveCell(batch.cells, index);
            searches.add(new Search(key, rootPageNumber, continuation));
            if (searches.size() == MAX_SEARCH_COUNT) {
                readPaths();
            }
        }
    }

    /** Returns when the pages of all added keys have been read. */
    public void readPaths() throws IOException {
        while (!searches.isEmpty()) {
            List<Search> level = searches;
            searches = new ArrayList<>();
            level.sort(Comparator.comparingInt(Search::pageNumber));
            int previousNumber = 0;
            for (Search search : level) {
                if (search.pageNumber != previousNumber) {
                    previousNumber = search.pageNumber;
                    requests.accept(previousNumber);
                }
            }
            for (Search search : level) {
                TreePage.checkDepth(search.pageNumber, search.depth);
                if (search.key.order.isIndex() || !search.continuation.indexes().isEmpty()) {
                    advanceParsedSearch(search);
                } else if (search.pageNumber == previousNumber
                        || search.depth != leafDepths.getOrDefault(search.root, -1)) {
                    // Of a table's leaves, only the first and the last requested are read, which waits for most others.
                    advanceTableSearch(search);
                }
            }
        }
    }

    private void advanceTableSearch(Search search) throws IOException {
        if (tablePage.getPageNumber() != search.pageNumber) {
            tablePage.loadPage(search.pageNumber);
        }
        if (tablePage.isLeaf()) {
            leafDepths.put(search.root, search.depth);
            return;
        }
        int child = Encoding.readInt(
                tablePage.image, tablePage.getChildOffset(tablePage.searchRowid(search.key.highKeys[0])));
        pages.checkReference(child);
        searches.add(search.descendTo(child));
    }

    private void advanceParsedSearch(Search search) throws IOException {
        KeyOrder order = search.key.order;
        TreePage page = buffers.computeIfAbsent(
                order, _ -> new TreePage(new PayloadStore(pages, order), new CellComparator(order)));
        if (page.pageNumber != search.pageNumber) {
            page.loadPage(search.pageNumber, search.depth == 0);
        }
        int found = page.searchKey(search.key);
        if (!page.isLeaf && (found < 0 || !order.isIndex())) {
            searches.add(search.descendTo(page.children[found < 0 ? ~found : found]));
        } else if (found >= 0 && !search.continuation.equals(Continuation.NONE)) {
            page.wrapRecord(found, entry);
            continueSearch(search.continuation);
        }
    }

    /** Follows {@link #entry} to its row, or that row to its index entries. */
    private void continueSearch(Continuation continuation) throws IOException {
        int lastField = entry.getFieldCount() - 1;
        if (continuation.tableRoot() != 0) {
            if (entry.isInteger(lastField)) {
                SavedKey rowid = new SavedKey(KeyOrder.ROWID);
                rowid.saveInteger(entry.getInteger(lastField));
                searches.add(new Search(rowid, continuation.tableRoot(), new Continuation(0, continuation.indexes())));
            }
            return;
        }
        for (Index index : continuation.indexes()) {
            if (index.field() <= lastField) {
                writer.startRecord();
                writer.appendField(entry, index.field());
                writer.finishRecord();
                value.wrapRecord(writer.getBytes(), writer.getOffset(), writer.getLength());
                SavedKey key = new SavedKey(index.order());
                key.saveRecord(value, 1);
                searches.add(new Search(key, index.rootPageNumber(), Continuation.NONE));
            }
        }
    }
}
