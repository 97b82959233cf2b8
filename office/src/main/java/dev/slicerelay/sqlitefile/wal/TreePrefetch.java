package dev.slicerelay.sqlitefile.wal;

import dev.slicerelay.sqlitefile.DatabaseTrees;
import dev.slicerelay.sqlitefile.PageSource;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.RandomAccessFile;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings the pages that a merge will probably read into the page cache, on its own thread, until the merge needs the disk itself: the
 * free list and the interior pages, and then the leaves of some b-trees. It holds no lock, so it may read pages of different
 * versions, and then ends early.
 */
public final class TreePrefetch {
    private static final Logger LOG = LoggerFactory.getLogger(TreePrefetch.class);

    /** The page cache costs a merge a quarter more CPU time, which only a transfer that leaves the disk idle for this long repays. */
    private static final long LEAF_DELAY_MILLIS = 5_000;

    private final RandomAccessFile wal;
    private final CommittedVersion version;
    private final PrefetchingFile file;
    private final CompletableFuture<Boolean> stop = new CompletableFuture<>();
    private final CompletableFuture<Boolean> end = new CompletableFuture<>();

    /** The WAL must have a committed frame. Only this call uses {@code files}, and only the prefetch may use {@code file} until it is stopped. */
    public TreePrefetch(WalFiles files, PrefetchingFile file) throws IOException {
        this.file = file;
        wal = new RandomAccessFile(files.walPath().toFile(), "r");
        try {
            version = new CommittedVersion(
                    new WalFiles(files.database(), files.walPath(), wal, files.directWal(), files.walIndex()),
                    file,
                    WalIndexHeader.readHeader(files.walIndex()));
        } catch (IOException e) {
            wal.close();
            throw e;
        }
    }

    /** Reads up to about {@code maxByteCount} of the b-trees at {@code rootPageNumbers}, in that order. */
    public void startPrefetch(List<Integer> rootPageNumbers, long maxByteCount) {
        Thread.ofPlatform().daemon().name("tree-prefetch").start(() -> {
            try (wal) {
                readTrees(rootPageNumbers, maxByteCount);
            } catch (IOException e) {
                LOG.debug("A prefetch has ended early", e);
            } finally {
                file.endMerge();
                end.complete(true);
            }
        });
    }

    private void readTrees(List<Integer> rootPageNumbers, long maxByteCount) throws IOException {
        Source source = new Source();
        DatabaseTrees.prefetchTrees(source);
        file.endMerge();
        stop.copy()
                .completeOnTimeout(true, LEAF_DELAY_MILLIS, TimeUnit.MILLISECONDS)
                .join();
        Map<Integer, BitSet> trees = DatabaseTrees.listLargeTrees(source);
        int pageSize = version.getPageSize();
        byte[] page = new byte[pageSize];
        long remainingBytes = maxByteCount;
        for (int root : rootPageNumbers) {
            BitSet pages = trees.getOrDefault(root, new BitSet());
            for (int start = pages.nextSetBit(0); start >= 0 && remainingBytes > 0 && !stop.isDone(); ) {
                int pageCount = file.getBudget().getByteCount() / pageSize;
                int end = file.requestNextPages(pages, start, pageCount, pageSize);
                // This waits for the batch.
                file.readBytes((end - 2L) * pageSize, page, 0, pageSize);
                remainingBytes -= (long) pageCount * pageSize;
                start = pages.nextSetBit(end);
            }
        }
    }

    /** Waits for the last request of the started prefetch. */
    public void stopPrefetch() {
        stop.complete(true);
        end.join();
    }

    private final class Source implements PageSource {
        @Override
        public int getPageSize() {
            return version.getPageSize();
        }

        @Override
        public int getPageCount() {
            return version.getPageCount();
        }

        @Override
        public void readPage(int pageNumber, byte[] target) throws IOException {
            if (stop.isDone()) {
                throw new InterruptedIOException("the prefetch was stopped");
            }
            version.readPage(pageNumber, target);
        }

        @Override
        public void prefetchPages(BitSet pages, int start, int count) {
            version.prefetchPages(pages, start, count);
        }
    }
}
