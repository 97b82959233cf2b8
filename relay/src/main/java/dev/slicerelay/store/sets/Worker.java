package dev.slicerelay.store.sets;

import dev.slicerelay.store.memory.Prefetcher;

/** The buffers and allocators through which one thread updates office sets and multisets. */
public record Worker(
        SetUnion union, BlockComparer comparer, SetMultisets multisets, SetDelta delta, Prefetcher prefetcher) {
    /** Returns a worker that adds inputs to {@code other}. */
    public Worker withUnion(SetUnion other) {
        return new Worker(other, comparer, multisets, delta, prefetcher);
    }

    /** Returns {@link #multisets} for the handles of {@code heap}, until the next call. */
    public SetMultisets getMultisets(MultisetHeap heap) {
        return multisets.selectHeap(heap);
    }
}
