package dev.slicerelay.store.rows;

import dev.slicerelay.store.blocks.PackedBlock;

/**
 * The address of a row version has a segment number in its high half. The low half is either the offset of a record, or {@link
 * #BLOCK_FLAG}, the offset of a block in units of {@link #BLOCK_ALIGNMENT}, and the row's offset in its group. No address is reused.
 */
final class Addresses {
    static final long BLOCK_FLAG = 1L << 30;
    static final int BLOCK_ALIGNMENT = 4;

    /** The limit of a block's offset. */
    static final int MAX_SEGMENT_BYTES = 64 << 20;

    private static final int GROUP_OFFSET_MASK = PackedBlock.MAX_ROW_COUNT - 1;

    private Addresses() {}

    /** Returns the address of the record or block at {@code offset}. */
    static long toAddress(LogSegment segment, int offset) {
        return ((long) segment.number << 32)
                | (segment.holdsBlocks
                        ? BLOCK_FLAG | (((long) offset / BLOCK_ALIGNMENT) << PackedBlock.GROUP_SHIFT)
                        : offset);
    }

    static boolean isInBlock(long address) {
        return (address & BLOCK_FLAG) != 0;
    }

    static int getSegmentNumber(long address) {
        return (int) (address >>> 32);
    }

    /** Returns the offset of the record or block in its segment. */
    static int getFrameOffset(long address) {
        return isInBlock(address)
                ? ((int) (address - BLOCK_FLAG) >>> PackedBlock.GROUP_SHIFT) * BLOCK_ALIGNMENT
                : (int) address;
    }

    static long getBlockAddress(long address) {
        return address & ~GROUP_OFFSET_MASK;
    }

    /** Returns the offset in its group of a row id, or of the address of a row in a block. */
    static int getGroupOffset(long idOrAddress) {
        return (int) idOrAddress & GROUP_OFFSET_MASK;
    }
}
