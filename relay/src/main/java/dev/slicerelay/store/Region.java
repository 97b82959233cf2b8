package dev.slicerelay.store;

import dev.slicerelay.store.memory.PackedHeap;
import dev.slicerelay.store.memory.PagedMemory;
import dev.slicerelay.store.memory.Scalar;
import dev.slicerelay.store.rows.KeyIndex;

/** The memory of one table or of one part of the key graph, which is created, restored and freed as a whole. */
public final class Region {
    /** What the region holds in the store's shared structures, and must give back before its memory is freed. */
    public enum Kind {
        PLAIN,

        /** Its memory starts with a {@link KeyIndex}, which keeps records of the image log alive. */
        INDEX,

        /** Its first packed array has retained office sets. */
        SETS
    }

    final Kind kind;
    final String name;
    private final int id;
    private final PagedMemory memory;

    /** In a discarded region, the number of elements that have been given back. */
    final Scalar releasedCount;

    Region(int id, Kind kind, String name, PackedHeap heap) {
        memory = new PagedMemory(heap);
        releasedCount = memory.createScalar();
        this.id = id;
        this.kind = kind;
        this.name = name;
    }

    /** Returns a number that no other region of the store has had. */
    public int getId() {
        return id;
    }

    public PagedMemory getMemory() {
        return memory;
    }
}
