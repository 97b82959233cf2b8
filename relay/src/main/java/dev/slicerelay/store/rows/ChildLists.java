package dev.slicerelay.store.rows;

import dev.slicerelay.model.Hashing;
import dev.slicerelay.store.memory.PagedArray;
import dev.slicerelay.store.memory.PagedMemory;
import dev.slicerelay.store.memory.Prefetcher;
import java.util.function.IntConsumer;

/**
 * A list of children for each value, in 4.5 bytes a child. A child is in at most one list.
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

    private final PagedArray firstLinks;
    private final PagedArray nextLinks;
    private final PagedArray backLinks;

    public ChildLists(PagedMemory memory) {
        firstLinks = memory.createArray();
        nextLinks = memory.createArray();
        backLinks = memory.createArray();
    }

    /** Returns the argument of {@link KeyIndex#addUseMarker} that keeps a value in use while its list is not empty. */
    public PagedArray getUseMarker() {
        return firstLinks;
    }

    /** Returns the first child of {@code value}, or {@link KeyIndex#NOT_FOUND}. */
    public int getFirstChild(int value) {
        return firstLinks.getInt(value) - 1;
    }

    /** Allocates the links of the children below {@code childLimit}. */
    public void reserveChildren(int childLimit) {
        nextLinks.reserveBytes((long) childLimit * Integer.BYTES);
    }

    /** Inserts {@code child} at the start of the list of {@code value}. */
    public void addChild(int value, int child) {
        nextLinks.setInt(child, firstLinks.getInt(value));
        firstLinks.setInt(value, child + 1);
        if (isAnchor(child)) {
            backLinks.setInt(child >> ANCHOR_SHIFT, 0);
            setNextBackLink(child, child + 1);
        }
    }

    /** Removes {@code child}, which must be in the list of {@code value}. */
    public void removeChild(int value, int child) {
        int backLink;
        if (isAnchor(child)) {
            backLink = backLinks.getInt(child >> ANCHOR_SHIFT);
            setNextBackLink(child, backLink);
        } else {
            backLink = firstLinks.getInt(value) == child + 1 ? 0 : getNextBackLink(child);
        }
        int previous = (backLink == 0 ? firstLinks.getInt(value) : backLink) - 1;
        if (previous == child) {
            firstLinks.setInt(value, nextLinks.getInt(child));
            return;
        }
        while (nextLinks.getInt(previous) != child + 1) {
            previous = nextLinks.getInt(previous) - 1;
        }
        nextLinks.setInt(previous, nextLinks.getInt(child));
    }

    public void visitChildren(int value, IntConsumer consumer) {
        for (int link = firstLinks.getInt(value); link > 0; link = nextLinks.getInt(link - 1)) {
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

    private int getNextBackLink(int child) {
        int link = nextLinks.getInt(findRunEnd(child));
        return link > 0 ? backLinks.getInt((link - 1) >> ANCHOR_SHIFT) : -link;
    }

    private void setNextBackLink(int child, int backLink) {
        int last = findRunEnd(child);
        int link = nextLinks.getInt(last);
        if (link > 0) {
            backLinks.setInt((link - 1) >> ANCHOR_SHIFT, backLink);
        } else {
            nextLinks.setInt(last, -backLink);
        }
    }

    /** Returns the first child, from {@code child} on, that an anchor or the end of the list follows. */
    private int findRunEnd(int child) {
        int last = child;
        for (int link = nextLinks.getInt(last); link > 0 && !isAnchor(link - 1); link = nextLinks.getInt(last)) {
            last = link - 1;
        }
        return last;
    }

    private static boolean isAnchor(int child) {
        return ((child ^ Hashing.addLong(0, child >> ANCHOR_SHIFT)) & ((1 << ANCHOR_SHIFT) - 1)) == 0;
    }
}
