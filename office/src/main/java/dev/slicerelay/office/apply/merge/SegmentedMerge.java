package dev.slicerelay.office.apply.merge;

import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.rows.ExceptionOverlap;
import dev.slicerelay.sqlitefile.ConcurrentChanges;
import dev.slicerelay.sqlitefile.DatabaseEditor;
import dev.slicerelay.sqlitefile.ShadowEditor;
import dev.slicerelay.sqlitefile.SortSpace;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Merges the {@link ChunkSegments} of a delivery one after another into the same uncommitted pages, each as if it were a delivery.
 * Parents arrive before their children, so each normally leaves a valid database.
 *
 * <p>A later segment may resolve what an earlier one has left to SQL, and SQL cannot read the earlier segments' pages. So a delivery with
 * several segments must have an empty {@link Remainder}. Otherwise the merge is declined, and starts again with one segment. Not thread-safe.
 */
final class SegmentedMerge {
    private final MergeRequest request;
    private final Remainder remainder;
    private final ChunkSegments chunks;
    private final List<DeliveryMerge> segments = new ArrayList<>();

    /** Prepares the first segment. */
    SegmentedMerge(Dialect dialect, MergeRequest request, Remainder remainder, SortSpace space, boolean maySplit)
            throws IOException, SQLException {
        this.request = request;
        this.remainder = remainder;
        chunks = new ChunkSegments(request.chunks(), maySplit);
        prepareSegment(new DeliveryMerge(dialect, remainder, space));
    }

    private void prepareSegment(DeliveryMerge segment) throws IOException, SQLException {
        segments.add(segment);
        try (ExceptionOverlap exceptions =
                new ExceptionOverlap(request.schema(), request.pending().get())) {
            segment.prepareChunks(chunks, exceptions);
        }
        if (!chunks.hasNextSegment()) {
            segment.addLoggedChanges(request.loggedChanges());
        }
    }

    Remainder getRemainder() {
        return remainder;
    }

    boolean isSplit() {
        return segments.size() > 1 || chunks.hasNextSegment();
    }

    /** Returns about how many rows the delivery has. */
    long estimateRowCount() {
        return segments.getFirst().getRowCount() * (isSplit() ? 2 : 1);
    }

    /** Returns the latest segment. The caller merges the office's own tables in the last one. */
    DeliveryMerge getLastSegment() {
        return segments.getLast();
    }

    /** Merges and validates the replicated tables of all segments, and returns the number of inserted minus deleted rows. */
    long mergeReplicatedTables(DatabaseEditor editor) throws IOException, SQLException {
        if (isSplit() && !(editor instanceof ShadowEditor)) {
            throw new MergeDeclinedException("the write lock would be held until the last chunk has arrived");
        }
        long rowCountDelta = 0;
        while (true) {
            DeliveryMerge segment = segments.getLast();
            rowCountDelta += segment.mergeReplicatedTables(editor);
            requireEmptyRemainderIfSplit();
            if (!chunks.hasNextSegment()) {
                return rowCountDelta;
            }
            segment.mergeOwnTables(editor);
            prepareSegment(segment.createSuccessor(editor));
        }
    }

    private void requireEmptyRemainderIfSplit() {
        if (isSplit() && !remainder.isEmpty()) {
            throw new MergeDeclinedException("a segment of the delivery has rows that only SQL can apply");
        }
    }

    /** See {@link DeliveryMerge#mergeLocalChanges}. */
    Set<Integer> mergeLocalChanges(DatabaseEditor editor, ConcurrentChanges changes) throws IOException, SQLException {
        Set<Integer> rootPages = new HashSet<>();
        for (DeliveryMerge segment : segments) {
            segment.mergeLocalChanges(editor, changes, rootPages);
        }
        return rootPages;
    }

    /** Checks the foreign keys against {@code changes}, to which {@code editor} has been rebased. */
    void revalidateReferences(DatabaseEditor editor, ConcurrentChanges changes) throws IOException, SQLException {
        for (DeliveryMerge segment : segments) {
            segment.revalidateReferences(editor, changes);
        }
        requireEmptyRemainderIfSplit();
    }
}
