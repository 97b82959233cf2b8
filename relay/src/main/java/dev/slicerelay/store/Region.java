package dev.slicerelay.store;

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

        /** Its first array has retained office sets. */
        SETS
    }

    final Kind kind;
    final String name;
    private final int id;
    private final PagedMemory memory = new PagedMemory();

    /** In a discarded region, the number of elements that have been given back. */
    final Scalar releasedCount = memory.createScalar();

    Region(int id, Kind kind, String name) {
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
