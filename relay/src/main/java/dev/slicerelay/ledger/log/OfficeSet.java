package dev.slicerelay.ledger.log;

import dev.slicerelay.model.Hashing;
import org.roaringbitmap.IntIterator;
import org.roaringbitmap.RoaringBitmap;

/** The non-empty set of slots that identifies a partition of a segment. The bitmap must not be modified. */
record OfficeSet(RoaringBitmap slots) {
    @Override
    public boolean equals(Object other) {
        return other instanceof OfficeSet(RoaringBitmap otherSlots) && slots.equals(otherSlots);
    }

    /** The bitmap's own hash depends on the kinds of its containers, and covers only a few of their values. */
    @Override
    public int hashCode() {
        long hash = 0;
        for (IntIterator iterator = slots.getIntIterator(); iterator.hasNext(); ) {
            hash = Hashing.addLong(hash, iterator.next());
        }
        return Long.hashCode(hash);
    }
}
