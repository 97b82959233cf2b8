package dev.slicerelay.store.memory;

/** A long that checkpoints save together with the arrays of its {@link PagedMemory}. It starts as 0. */
public final class Scalar {
    private long value;

    Scalar() {}

    public long get() {
        return value;
    }

    public void set(long newValue) {
        value = newValue;
    }

    public long getAndAdd(long delta) {
        value += delta;
        return value - delta;
    }
}
