package dev.slicerelay.store.memory;

import java.util.function.LongConsumer;

/**
 * A checkpointed FIFO queue of non-negative items that wait for a horizon to be released. One array is appended to while
 * the other is consumed. The items of each horizon follow the marker {@code ~horizon}, which is negative.
 */
public final class RetirementQueue {
    private final PagedArray[] arrays;
    private final Scalar readArray;
    private final Scalar readIndex;
    private final Scalar readLimit;
    private final Scalar writeIndex;
    private long lastHorizon = -1;

    public RetirementQueue(PagedMemory memory) {
        arrays = new PagedArray[] {memory.createArray(), memory.createArray()};
        readArray = memory.createScalar();
        readIndex = memory.createScalar();
        readLimit = memory.createScalar();
        writeIndex = memory.createScalar();
    }

    /** Adds an item that is needed at no horizon after {@code lastNeededHorizon}, which is not yet released. */
    public void addItem(long item, long lastNeededHorizon) {
        PagedArray array = arrays[1 - (int) readArray.get()];
        if (lastNeededHorizon != lastHorizon) {
            lastHorizon = lastNeededHorizon;
            array.setLong(writeIndex.getAndAdd(1), ~lastNeededHorizon);
        }
        array.setLong(writeIndex.getAndAdd(1), item);
    }

    /** Visits some of the items that {@link #drainItems} would remove first. */
    public void peekItems(long horizon, int maxCount, LongConsumer consumer) {
        boolean isReading = readIndex.get() < readLimit.get();
        PagedArray array = arrays[isReading ? (int) readArray.get() : 1 - (int) readArray.get()];
        long start = isReading ? readIndex.get() : 0;
        long end = Math.min(start + maxCount, isReading ? readLimit.get() : writeIndex.get());
        for (long index = start; index < end && ~array.getLong(index) < horizon; index++) {
            if (array.getLong(index) >= 0) {
                consumer.accept(array.getLong(index));
            }
        }
    }

    /** Returns whether the next item may be needed only before {@code horizon}. */
    public boolean hasItems(long horizon) {
        boolean isReading = readIndex.get() < readLimit.get();
        return isReading
                ? ~arrays[(int) readArray.get()].getLong(readIndex.get()) < horizon
                : writeIndex.get() > 0 && ~arrays[1 - (int) readArray.get()].getLong(0) < horizon;
    }

    /** Removes up to {@code maxCount} items that are needed only before {@code horizon}. The consumer may add items. */
    public void drainItems(long horizon, long maxCount, LongConsumer consumer) {
        for (long count = 0; count < maxCount; count++) {
            if (readIndex.get() == readLimit.get()) {
                if (writeIndex.get() == 0) {
                    return;
                }
                readArray.set(1 - readArray.get());
                readIndex.set(0);
                readLimit.set(writeIndex.get());
                writeIndex.set(0);
            }
            long element = arrays[(int) readArray.get()].getLong(readIndex.get());
            if (element < 0 && ~element >= horizon) {
                return;
            }
            readIndex.getAndAdd(1);
            if (element >= 0) {
                consumer.accept(element);
            }
        }
    }
}
