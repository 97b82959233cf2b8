package dev.slicerelay.sqlitefile;

/**
 * Decides when a merge that copies on write also rewrites the unchanged leaves between changed ones. Left behind, each would split
 * a run of freed pages, and later need a disk request of its own.
 *
 * <p>Each changed leaf earns the rewrite of one block's worth of unchanged ones, which a scattered write would have cost anyway.
 */
final class ChangeDensity {
    /** The balance stays within this many leaves of zero. It starts at the minimum, so sparse changes rewrite nothing else. */
    private static final int MAX_BALANCE = 32;

    private final int leavesPerChange;
    private int balance = -MAX_BALANCE;

    ChangeDensity(PageStore pages) {
        leavesPerChange =
                pages instanceof ShadowPageStore ? Math.ceilDiv(ShadowAllocator.BLOCK_BYTES, pages.pageSize) : 0;
    }

    boolean prefersRewrite() {
        return balance > 0;
    }

    void recordChangedLeaf() {
        balance = Math.min(MAX_BALANCE, balance + leavesPerChange);
    }

    /** Records a leaf, or a larger subtree, without a change. */
    void recordUnchangedPage(boolean isLeaf) {
        balance = isLeaf ? Math.max(-MAX_BALANCE, balance - 1) : -MAX_BALANCE;
    }
}
