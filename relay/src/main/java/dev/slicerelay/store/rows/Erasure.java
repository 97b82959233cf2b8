package dev.slicerelay.store.rows;

import java.nio.file.Files;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;

/**
 * One removal of all garbage from the image log, which a {@link LogCompactor} carries out: it packs every group again whose block
 * has a dead row, and then compacts every segment that has garbage. The writer thread owns it.
 */
final class Erasure {
    private record Group(int owner, int number) {}

    private final Deque<Group> groups = new ArrayDeque<>();
    private final List<LogSegment> segments = new ArrayList<>();
    private Phase phase = Phase.STARTING;

    private enum Phase {
        STARTING,
        PACKING,
        COMPACTING
    }

    /**
     * Adds up to {@code maxRewriteCount} rewrites to {@code job}, and returns the segments to begin. No other job may be running, and
     * this one gets no other rewrite while {@link #isPacking}.
     */
    List<LogSegment> planJob(
            ImageLog log, Map<Integer, KeyIndex> indexesByOwner, CompactionJob job, int maxRewriteCount) {
        if (phase == Phase.STARTING) {
            indexesByOwner.forEach((owner, index) -> index.locations
                    .listGroupsWithDeadRows(index.getIdLimit())
                    .forEach(number -> groups.add(new Group(owner, number))));
            phase = Phase.PACKING;
        }
        if (phase == Phase.PACKING && groups.isEmpty()) {
            phase = Phase.COMPACTING;
            log.closeAllSegments();
            segments.addAll(log.getSegments());
            segments.removeIf(segment -> segment.liveBytes == segment.writtenBytes);
            return segments.stream().filter(segment -> !isCompacted(segment)).toList();
        }
        while (!groups.isEmpty() && job.rewrites.size() < maxRewriteCount) {
            Group group = groups.remove();
            KeyIndex index = indexesByOwner.get(group.owner());
            if (index != null) {
                index.addRewrite(job.rewrites, group.number());
            }
        }
        return List.of();
    }

    boolean isPacking() {
        return phase != Phase.COMPACTING;
    }

    /** Returns whether all that remains is to release and delete the segments. */
    boolean isCompacted() {
        return !isPacking() && segments.stream().allMatch(Erasure::isCompacted);
    }

    private static boolean isCompacted(LogSegment segment) {
        return segment.lastNeededHorizon != Long.MAX_VALUE;
    }

    boolean isComplete() {
        return isCompacted() && segments.stream().noneMatch(segment -> Files.exists(segment.path));
    }
}
