package dev.slicerelay.closure;

import dev.slicerelay.store.memory.Prefetcher;
import dev.slicerelay.store.sets.SetMultisets;
import dev.slicerelay.store.sets.Worker;

/**
 * Applies the changed sets of a group of rows to the multisets of their parents along one flow. A <em>link</em> names a row of
 * the group and the value that it references.
 */
final class ParentUpdate {
    /** Each link has two sets to prefetch. */
    private static final int LINKS_PER_PREFETCH = Prefetcher.GROUP_SIZE / 2;

    private final Flow.ToParent flow;
    private final SetChanges children;
    private final long[] links;

    /** By link, whether it may change the parent's set. */
    private final boolean[] changesParent;

    ParentUpdate(Flow.ToParent flow, SetChanges children, long[] links) {
        this.flow = flow;
        this.children = children;
        this.links = links;
        changesParent = new boolean[links.length];
    }

    static long createLink(int value, int childIndex) {
        return ((long) value << 32) | childIndex;
    }

    /** Applies the links in [start, end). Concurrent calls must have distinct values. */
    void updateMultisets(Worker worker, int start, int end) {
        for (int first = start; first < end; first += LINKS_PER_PREFETCH) {
            int limit = Math.min(end, first + LINKS_PER_PREFETCH);
            prefetchMultisets(worker, first, limit);
            prefetchSets(worker, first, limit);
            applyLinks(flow.getMultisets(worker), first, limit);
        }
    }

    private void prefetchMultisets(Worker worker, int start, int end) {
        int[] values = new int[end - start];
        for (int link = start; link < end; link++) {
            values[link - start] = getValue(link);
        }
        flow.prefetchMultisets(worker.prefetcher().startAt(values, 0, values.length));
    }

    /** A multiset in list form needs only the ids of the sets. */
    private void prefetchSets(Worker worker, int start, int end) {
        int[] sets = new int[2 * (end - start)];
        int count = 0;
        for (int link = start; link < end; link++) {
            int child = (int) links[link];
            boolean isRepeated = count > 0 && sets[count - 1] == children.newSets()[child];
            if (!isRepeated
                    && flow.getMultisets(worker).hasCounters(flow.handles().getInt(getValue(link)))) {
                sets[count++] = children.oldSets()[child];
                sets[count++] = children.newSets()[child];
            }
        }
        flow.source().getSets().prefetchSets(worker.prefetcher().startAt(sets, 0, count));
    }

    private void applyLinks(SetMultisets multisets, int start, int end) {
        for (int link = start; link < end; link++) {
            int child = (int) links[link];
            int oldSet = children.oldSets()[child];
            int newSet = children.newSets()[child];
            flow.updateMultiset(multisets, getValue(link), oldSet, newSet);
            changesParent[link] = flow.mayChangeParent(multisets, getValue(link), oldSet, newSet);
        }
    }

    /** Schedules the evaluation of the affected parents. Only the writer thread calls it. */
    void notifyParents() {
        for (int link = 0; link < links.length; link++) {
            if (changesParent[link]) {
                int child = (int) links[link];
                flow.notifyParent(getValue(link), children.oldSets()[child], children.newSets()[child]);
            }
        }
    }

    private int getValue(int link) {
        return (int) (links[link] >>> 32);
    }
}
