package dev.slicerelay.closure;

import dev.slicerelay.store.memory.Prefetcher;
import dev.slicerelay.store.sets.BlockComparer;
import dev.slicerelay.store.sets.OfficeSets;
import dev.slicerelay.store.sets.SetMultisets;
import dev.slicerelay.store.sets.Worker;
import it.unimi.dsi.fastutil.ints.IntArrayList;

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
    private final boolean invalidatesParents;

    ParentUpdate(Flow.ToParent flow, SetChanges children, long[] links, boolean invalidatesParents) {
        this.flow = flow;
        this.children = children;
        this.links = links;
        this.invalidatesParents = invalidatesParents;
    }

    static long createLink(int value, int childIndex) {
        return ((long) value << 32) | childIndex;
    }

    /** Applies the links in [start, end). Concurrent calls must have distinct values. */
    void updateMultisets(Worker worker, int start, int end) {
        SetMultisets multisets = flow.getMultisets(worker);
        RowInvalidator invalidator = new RowInvalidator(flow.target(), worker);
        boolean comparesBlocks = links.length >= BlockComparer.MIN_BATCH_SIZE
                && flow.source().getSets().keepsUnions();
        // The links whose counters wait for the worker's comparer.
        IntArrayList deferredLinks = new IntArrayList(0);
        for (int link = start; link < end; link++) {
            if ((link - start) % LINKS_PER_PREFETCH == 0) {
                prefetchMultisets(worker, link, Math.min(end, link + LINKS_PER_PREFETCH));
                prefetchSets(worker, link, Math.min(end, link + LINKS_PER_PREFETCH));
            }
            if (comparesBlocks
                    && needsDifference(multisets, link)
                    && worker.comparer()
                            .deferComparison(1L << deferredLinks.size(), getOldSet(link), getNewSet(link))) {
                deferredLinks.add(link);
            } else {
                applyLink(multisets, link, invalidator);
            }
            if (deferredLinks.size() == Long.SIZE || (link == end - 1 && !deferredLinks.isEmpty())) {
                applyDeferredLinks(deferredLinks, worker, invalidator);
            }
        }
        invalidator.flushRows();
    }

    private void prefetchMultisets(Worker worker, int start, int end) {
        int[] values = new int[end - start];
        for (int link = start; link < end; link++) {
            values[link - start] = getValue(link);
        }
        flow.prefetchMultisets(worker.prefetcher().startAt(values, 0, values.length));
    }

    private void prefetchSets(Worker worker, int start, int end) {
        int[] sets = new int[2 * (end - start)];
        for (int link = start; link < end; link++) {
            sets[link - start] = getOldSet(link);
            sets[end - start + link - start] = getNewSet(link);
        }
        flow.source().getSets().prefetchSets(worker.prefetcher().startAt(sets, 0, sets.length));
    }

    private void applyDeferredLinks(IntArrayList deferredLinks, Worker worker, RowInvalidator invalidator) {
        worker.comparer().finishBlock();
        for (int entry = 0; entry < deferredLinks.size(); entry++) {
            int link = deferredLinks.getInt(entry);
            worker.delta().copyResult(getOldSet(link), getNewSet(link), worker.comparer(), entry);
            applyLink(flow.getMultisets(worker), link, invalidator);
        }
        deferredLinks.clear();
    }

    private void applyLink(SetMultisets multisets, int link, RowInvalidator invalidator) {
        int oldSet = getOldSet(link);
        int newSet = getNewSet(link);
        flow.updateMultiset(multisets, getValue(link), oldSet, newSet);
        int parent = invalidatesParents
                ? flow.findChangedParent(multisets, getValue(link), oldSet, newSet)
                : Slices.NOT_FOUND;
        if (parent != Slices.NOT_FOUND) {
            invalidator.setInputChange(oldSet, newSet);
            invalidator.accept(parent);
        }
    }

    private boolean needsDifference(SetMultisets multisets, int link) {
        return getOldSet(link) != OfficeSets.ALL
                && getNewSet(link) != OfficeSets.ALL
                && multisets.hasCounters(flow.handles().getInt(getValue(link)));
    }

    private int getValue(int link) {
        return (int) (links[link] >>> 32);
    }

    private int getOldSet(int link) {
        return children.oldSets()[(int) links[link]];
    }

    private int getNewSet(int link) {
        return children.newSets()[(int) links[link]];
    }
}
