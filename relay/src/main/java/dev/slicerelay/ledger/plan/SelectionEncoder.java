package dev.slicerelay.ledger.plan;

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
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gathers the chunks of {@link SelectedGroup}s from {@link ColumnBlock}s. It keeps the blocks, and the chunks of the groups
 * that several plans have, within a memory limit. At that limit, a chunk reads just its own rows: replacing blocks would make
 * each office read the rows of all others. Thread-safe.
 */
final class SelectionEncoder {
    private static final int READ_AHEAD_BLOCK_COUNT = 64;
    private static final int UNSHARED_ROW_COUNT = 64;
    private static final int ENTRY_OVERHEAD_BYTES = 256;

    private final long maxByteCount;
    private final Cache<BlockKey, ColumnBlock> blocks;
    private final Cache<ChunkKey, Chunk> commonChunks;

    private record BlockKey(SharedRows rows, int block) {}

    private record ChunkKey(SelectedGroup group, int firstRow, int maxBytes) {}

    /** The blocks may take {@code maxByteCount}, and the chunks half as much. */
    SelectionEncoder(long maxByteCount, LongSupplier nanoClock) {
        this.maxByteCount = maxByteCount;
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

    long getByteCount() {
        return getByteCount(blocks) + getByteCount(commonChunks);
    }

    private static long getByteCount(Cache<?, ?> cache) {
        return cache.policy().eviction().orElseThrow().weightedSize().orElseThrow();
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
            BlockRows selection = selectBlockRows(group, ranks, row, remainingBytes);
            selections.add(selection);
            row += selection.rows().length;
            remainingBytes -= selection.byteCount();
        }
        return selections;
    }

    private BlockRows selectBlockRows(SelectedGroup group, int[] ranks, int start, int maxBytes) {
        int blockIndex = ranks[start] / ColumnBlock.ROW_COUNT;
        ColumnBlock block = findOrLoadBlock(group, blockIndex);
        if (block == null) {
            int[] ownRanks = Arrays.copyOfRange(ranks, start, Math.min(ranks.length, start + UNSHARED_ROW_COUNT));
            return limitRows(
                    new ColumnBlock(group.rows(), ownRanks),
                    IntStream.range(0, ownRanks.length).toArray(),
                    maxBytes);
        }
        int end = Arrays.binarySearch(ranks, start, ranks.length, (blockIndex + 1) * ColumnBlock.ROW_COUNT);
        int[] rows = new int[(end < 0 ? ~end : end) - start];
        for (int index = 0; index < rows.length; index++) {
            rows[index] = ranks[start + index] - blockIndex * ColumnBlock.ROW_COUNT;
        }
        return limitRows(block, rows, maxBytes);
    }

    private static BlockRows limitRows(ColumnBlock block, int[] rows, int maxBytes) {
        int byteCount = 0;
        int count = 0;
        for (; count < rows.length && byteCount < maxBytes; count++) {

            byteCount += block.getImageLength(rows[count]);
        }
        return new BlockRows(block, count == rows.length ? rows : Arrays.copyOf(rows, count), byteCount);
    }

    /**
     * Returns null if the block is not cached and there is no memory for it. The first offices all need the same block next, so a
     * thread reads a later block instead of waiting for another thread.
     */
    private @Nullable ColumnBlock findOrLoadBlock(SelectedGroup group, int block) {
        SharedRows rows = group.rows();
        BlockKey key = new BlockKey(rows, block);
        int endBlock = Math.min(
                block + READ_AHEAD_BLOCK_COUNT, Math.ceilDiv(rows.getEntries().getRankCount(), ColumnBlock.ROW_COUNT));
        ColumnBlock loaded = blocks.getIfPresent(key);
        while (loaded == null && hasMemoryForBlock(group)) {
            int claimed = rows.claimBlock(block, endBlock);
            if (claimed == block || claimed >= endBlock) {
                return blocks.get(key, SelectionEncoder::readBlock);
            }
            ColumnBlock _ = blocks.get(new BlockKey(rows, claimed), SelectionEncoder::readBlock);
            loaded = blocks.getIfPresent(key);
        }
        return loaded;
    }

    /** The blocks of a common group are usually needed only once, so they leave room for others. */
    private boolean hasMemoryForBlock(SelectedGroup group) {
        return getByteCount(blocks)
                < (group.rows().isCommonGroup(group) ? maxByteCount / 2 : maxByteCount - maxByteCount / 16);
    }

    private static ColumnBlock readBlock(BlockKey key) {
        int firstRank = key.block() * ColumnBlock.ROW_COUNT;
        int endRank = Math.min(
                firstRank + ColumnBlock.ROW_COUNT, key.rows().getEntries().getRankCount());
        return new ColumnBlock(key.rows(), IntStream.range(firstRank, endRank).toArray());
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
