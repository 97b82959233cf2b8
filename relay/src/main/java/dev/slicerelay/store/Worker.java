package dev.slicerelay.store;

/** The buffers and allocators through which one thread updates office sets and multisets. */
public record Worker(SetUnion union, SetMultisets multisets, Prefetcher prefetcher) {}
