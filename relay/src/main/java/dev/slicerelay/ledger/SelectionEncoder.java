package dev.slicerelay.ledger;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Weigher;
import dev.slicerelay.protocol.ChunkCodec;
import dev.slicerelay.protocol.Message.Chunk;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.protocol.RowColumns;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Gathers the chunks of {@link SelectedGroup}s from {@link ColumnBlock}s. It keeps the blocks, and the chunks of the groups
 * that several plans have, within a memory limit. Both can be computed again from the images that a plan pins. Thread-safe.
 */
final class SelectionEncoder {
    private static final int READ_AHEAD_BLOCK_COUNT = 64;
    private static final int ENTRY_OVERHEAD_BYTES = 256;

    private final Cache<BlockKey, ColumnBlock> blocks;
    private final Cache<ChunkKey, Chunk> commonChunks;

    private record BlockKey(SharedRows rows, int block) {}

    private record ChunkKey(SelectedGroup group, int firstRow, int maxBytes) {}

    /** The blocks may take {@code maxByteCount}, and the chunks half as much. */
    SelectionEncoder(long maxByteCount, LongSupplier nanoClock) {
        blocks = createCache(maxByteCount, (_, block) -> ENTRY_OVERHEAD_BYTES + block.getByteCount(), nanoClock);
        commonChunks = createCache(
                maxByteCount / 2,
                (key, chunk) -> ENTRY_OVERHEAD_BYTES + key.group().ranks().size() / Byte.SIZE + chunk.payload().length,
                nanoClock);
    }

    private static <K, V> Cache<K, V> createCache(long maxByteCount, Weigher<K, V> weigher, LongSupplier nanoClock) {
        return Caffeine.newBuilder()
                .maximumWeight(maxByteCount)
                .weigher(weigher)
                .expireAfterAccess(Duration.ofSeconds(15))
                .ticker(nanoClock::getAsLong)
                .executor(Runnable::run)
                .build();
    }

    /** Encodes the rows from {@code firstRow} on, until their images reach {@code maxBytes}. */
    Chunk encodeChunk(SelectedGroup group, int firstRow, int maxBytes) {
        if (!group.rows().isCommonGroup(group)) {
            return encodeSelections(group, selectRows(group, firstRow, maxBytes));
        }
        ChunkKey key = new ChunkKey(group, firstRow, maxBytes);
        Chunk chunk = commonChunks.getIfPresent(key);
        if (chunk != null) {
            return chunk;
        }
        // Every thread that needs the chunk takes part in reading its blocks.
        List<BlockRows> selections = selectRows(group, firstRow, maxBytes);
        return commonChunks.get(key, _ -> encodeSelections(group, selections));
    }

    void evictRows(SharedRows rows) {
        blocks.asMap().keySet().removeIf(key -> key.rows().equals(rows));
        commonChunks.asMap().keySet().removeIf(key -> key.group().rows().equals(rows));
    }

    /** The caches do this by themselves only while they are in use. */
    void evictExpiredEntries() {
        blocks.cleanUp();
        commonChunks.cleanUp();
    }

    @SuppressWarnings("ArrayRecordComponent")
    private record BlockRows(ColumnBlock block, int[] rows, int byteCount) {}

    private List<BlockRows> selectRows(SelectedGroup group, int firstRow, int maxBytes) {
        int[] ranks = group.listRanks();
        List<BlockRows> selections = new ArrayList<>();
        int remainingBytes = maxBytes;
        for (int row = firstRow; row < ranks.length && remainingBytes > 0; ) {
            BlockRows selection = selectBlockRows(
                    loadBlock(group.rows(), ranks[row] / ColumnBlock.ROW_COUNT), ranks, row, remainingBytes);
            selections.add(selection);
            row += selection.rows().length;
            remainingBytes -= selection.byteCount();
        }
        return selections;
    }

    private static BlockRows selectBlockRows(ColumnBlock block, int[] ranks, int start, int maxBytes) {
        int firstRank = ranks[start] - ranks[start] % ColumnBlock.ROW_COUNT;
        int end = Arrays.binarySearch(ranks, start, ranks.length, firstRank + ColumnBlock.ROW_COUNT);
        int[] rows = new int[(end < 0 ? ~end : end) - start];
        int byteCount = 0;
        int count = 0;
        for (; count < rows.length && byteCount < maxBytes; count++) {
            rows[count] = ranks[start + count] - firstRank;
            byteCount += block.getImageLength(rows[count]);
        }
        return new BlockRows(block, count == rows.length ? rows : Arrays.copyOf(rows, count), byteCount);
    }

    /** The first offices all need the same block next. Instead of waiting for its reader, a thread reads a later block. */
    private ColumnBlock loadBlock(SharedRows rows, int block) {
        BlockKey key = new BlockKey(rows, block);
        int endBlock = Math.min(
                block + READ_AHEAD_BLOCK_COUNT, Math.ceilDiv(rows.getEntries().getRankCount(), ColumnBlock.ROW_COUNT));
        ColumnBlock loaded = blocks.getIfPresent(key);
        while (loaded == null) {
            int claimed = rows.claimBlock(block, endBlock);
            if (claimed == block || claimed >= endBlock) {
                return blocks.get(key, SelectionEncoder::readBlock);
            }
            ColumnBlock _ = blocks.get(new BlockKey(rows, claimed), SelectionEncoder::readBlock);
            loaded = blocks.getIfPresent(key);
        }
        return loaded;
    }

    private static ColumnBlock readBlock(BlockKey key) {
        return new ColumnBlock(key.rows(), key.block());
    }

    private static Chunk encodeSelections(SelectedGroup group, List<BlockRows> blockRows) {
        boolean isUpdate = group.operation() == Operation.UPDATE;
        BitSet changed = new BitSet();
        List<RowColumns.Selection> selections = new ArrayList<>();
        for (BlockRows selection : blockRows) {
            selections.add(new RowColumns.Selection(selection.block().getColumns(), selection.rows()));
            if (isUpdate) {
                selection.block().addChangedColumns(selection.rows(), changed);
            }
        }
        return ChunkCodec.encodeSelections(
                group.rows().getTable(),
                group.table(),
                group.operation(),
                isUpdate ? new ColumnComparer(group.rows().getTable()).toChunkColumns(changed) : null,
                selections);
    }
}
