package dev.slicerelay.store.rows;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.store.blocks.PackedBlock;
import dev.slicerelay.store.blocks.PackedRow;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads versions of one table's rows. Of a packed one it decodes only the values that the caller asks for, and it keeps the last block,
 * which suits a scan in the order of the row ids. One thread uses it.
 */
public final class RowCursor {
    private final RowImages images;
    private final RowReader imageReader;
    private final PackedRow packedRow;
    private long blockAddress = RowImages.ABSENT;
    private @Nullable PackedBlock block;

    public RowCursor(RowImages images, List<Column> columns) {
        this.images = images;
        imageReader = new RowReader(columns);
        packedRow = new PackedRow(columns);
    }

    /** Returns the version at {@code address}, which is valid until the next call. */
    public Row readRow(long address) {
        PackedBlock current = findBlock(address);
        return current == null
                ? imageReader.wrap(images.readImage(address))
                : packedRow.wrap(current, findRank(current, address));
    }

    /** As {@link RowImages#findUncachedBlock}. */
    public @Nullable PackedBlock findBlock(long address) {
        if (!Addresses.isInBlock(address)) {
            return null;
        }
        if (Addresses.getBlockAddress(address) != blockAddress) {
            block = images.findUncachedBlock(address);
            blockAddress = Addresses.getBlockAddress(address);
        }
        return block;
    }

    /**
     * Writes the ranks of the first versions in [start, end) of {@code addresses} that are in {@code block}, which has the first of them,
     * and returns their count. That is at most the length of {@code ranks}.
     */
    public static int findRanks(PackedBlock block, long[] addresses, int start, int end, int[] ranks) {
        long blockAddress = Addresses.getBlockAddress(addresses[start]);
        int maxCount = Math.min(ranks.length, end - start);
        int count = 0;
        for (; count < maxCount && Addresses.getBlockAddress(addresses[start + count]) == blockAddress; count++) {
            ranks[count] = findRank(block, addresses[start + count]);
        }
        return count;
    }

    /** Returns the rank of the version at {@code address} in its {@code block}. */
    private static int findRank(PackedBlock block, long address) {
        return block.getRank(Addresses.getGroupOffset(address));
    }
}
