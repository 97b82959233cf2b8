package dev.slicerelay.store.rows;

import dev.slicerelay.model.Hashing;
import dev.slicerelay.store.memory.PackedArray;
import dev.slicerelay.store.memory.PagedMemory;
import dev.slicerelay.store.memory.Prefetcher;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;

/**
 * A list of children for each value, in at most 4.5 bytes a child, and far less if siblings have nearby ids. A child is in at most one list.
 *
 * <p>The lists are singly linked. One pseudorandom child id in eight is an <em>anchor</em>, and each anchor and the end of
 * each list have a back link to the previous anchor. A child's predecessor is found by going forward to the next back link, and
 * forward again from its target: about 16 steps, however long the list is.
 *
 * <p>A link is a child id plus one. A back link of 0 means the start of the list. The last child's forward link is the negated
 * back link of the end.
 */
public final class ChildLists {
    private static final int ANCHOR_SHIFT = 3;

    private final PackedArray firstLinks;
    private final PackedArray nextLinks;
    private final PackedArray backLinks;
    private final IntPredicate useMarker = this::hasChildren;

    /** While {@link #addChildren} runs, it replaces the elements of {@link #nextLinks} from {@link #firstBufferedChild} on. */
    private int[] bufferedLinks = {};

    private int firstBufferedChild;

    public ChildLists(PagedMemory memory) {
        firstLinks = memory.createPackedArray();
        nextLinks = memory.createPackedArray();
        backLinks = memory.createPackedArray();
    }

    /** Returns the argument of {@link KeyIndex#addUseMarker} that keeps a value in use while its list is not empty. */
    public IntPredicate getUseMarker() {
        return useMarker;
    }

    private boolean hasChildren(int value) {
        return getFirstChild(value) != KeyIndex.NOT_FOUND;
    }

    /** Returns the first child of {@code value}, or {@link KeyIndex#NOT_FOUND}. */
    public int getFirstChild(int value) {
        return firstLinks.getInt(value) - 1;
    }

    /** Allocates the links of the children below {@code childLimit}. */
    public void reserveChildren(int childLimit) {
        nextLinks.reserveLength(childLimit);
    }

    /** Inserts {@code child} at the start of the list of {@code value}. */
    public void addChild(int value, int child) {
        setNextLink(child, firstLinks.getInt(value));
        firstLinks.setInt(value, child + 1);
        if (isAnchor(child)) {
            setBackLink(child, 0);
            setNextBackLink(child, child + 1);
        }
    }

    /** As {@link #addChild} in descending order, for the children from {@code firstChild} on. A negative value skips its child. */
    public void addChildren(int firstChild, int[] values) {
        int count = values.length;
        int[] links = new int[count];
        nextLinks.copyInts(firstChild, count, links);
        firstBufferedChild = firstChild;
        bufferedLinks = links;
        for (int offset = count - 1; offset >= 0; offset--) {
            if (values[offset] >= 0) {
                addChild(values[offset], firstChild + offset);
            }
        }
        bufferedLinks = IntArrays.EMPTY_ARRAY;
        nextLinks.setInts(firstChild, links);
    }

    /** Removes {@code child}, which must be in the list of {@code value}. */
    public void removeChild(int value, int child) {
        int backLink;
        if (isAnchor(child)) {
            backLink = getBackLink(child);
            setNextBackLink(child, backLink);
        } else {
            backLink = firstLinks.getInt(value) == child + 1 ? 0 : getNextBackLink(child);
        }
        int previous = (backLink == 0 ? firstLinks.getInt(value) : backLink) - 1;
        if (previous == child) {
            firstLinks.setInt(value, getNextLink(child));
            return;
        }
        while (getNextLink(previous) != child + 1) {
            previous = getNextLink(previous) - 1;
        }
        setNextLink(previous, getNextLink(child));
    }

    public void visitChildren(int value, IntConsumer consumer) {
        for (int link = firstLinks.getInt(value); link > 0; link = getNextLink(link - 1)) {
            consumer.accept(link - 1);
        }
    }

    /** Continues a chain of value ids to the first child of each. */
    public Prefetcher followFirstChildren(Prefetcher values) {
        return values.followLinks(firstLinks);
    }

    /** Ends a chain of value ids at the second child of each. */
    public void prefetchChildren(Prefetcher values) {
        followFirstChildren(values).followLinks(nextLinks);
    }

    private int getNextLink(int child) {
        return decodeLink(
                child, isBuffered(child) ? bufferedLinks[child - firstBufferedChild] : nextLinks.getInt(child));
    }

    private void setNextLink(int child, int link) {
        if (isBuffered(child)) {
            bufferedLinks[child - firstBufferedChild] = encodeLink(child, link);
        } else {
            nextLinks.setInt(child, encodeLink(child, link));
        }
    }

    private boolean isBuffered(int child) {
        return Integer.compareUnsigned(child - firstBufferedChild, bufferedLinks.length) < 0;
    }

    private int getBackLink(int anchor) {
        return decodeLink(anchor, backLinks.getInt(anchor >> ANCHOR_SHIFT));
    }

    private void setBackLink(int anchor, int link) {
        backLinks.setInt(anchor >> ANCHOR_SHIFT, encodeLink(anchor, link));
    }

    /**
     * Returns the link's distance from its child modulo 2^31, and its sign in the lowest bit, so that it packs well. No positive link
     * points to its own child, which leaves 0 for the link 0.
     */
    private static int encodeLink(int child, int link) {
        return link == 0 ? 0 : ((Math.abs(link) - 1 - child) << 1) | (link >>> 31);
    }

    private static int decodeLink(int child, int code) {
        int magnitude = ((code >> 1) + child + 1) & Integer.MAX_VALUE;
        return code == 0 ? 0 : (code & 1) == 0 ? magnitude : -magnitude;
    }

    private int getNextBackLink(int child) {
        int link = getNextLink(findRunEnd(child));
        return link > 0 ? getBackLink(link - 1) : -link;
    }

    private void setNextBackLink(int child, int backLink) {
        int last = findRunEnd(child);
        int link = getNextLink(last);
        if (link > 0) {
            setBackLink(link - 1, backLink);
        } else {
            setNextLink(last, -backLink);
        }
    }

    /** Returns the first child, from {@code child} on, that an anchor or the end of the list follows. */
    private int findRunEnd(int child) {
        int last = child;
        for (int link = getNextLink(last); link > 0 && !isAnchor(link - 1); link = getNextLink(last)) {
            last = link - 1;
        }
        return last;
    }

    private static boolean isAnchor(int child) {
        return ((child ^ Hashing.addLong(0, child >> ANCHOR_SHIFT)) & ((1 << ANCHOR_SHIFT) - 1)) == 0;
    }
}
