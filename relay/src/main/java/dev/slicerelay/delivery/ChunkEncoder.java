package dev.slicerelay.delivery;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.ledger.RowGroup;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.protocol.ChunkCodec;
import dev.slicerelay.protocol.Message.Chunk;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.protocol.RowStub;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns row groups into chunks. Thread-safe. A large group is cached by content from its second request on, so the rows of
 * a list that enters many offices are encoded twice, and the groups that only one office needs are not retained.
 */
final class ChunkEncoder {
    private static final long CACHE_BYTES = 192L << 20;
    private static final int REQUEST_HASH_COUNT = 1 << 17;

    private final Ledger ledger;
    private final int chunkBytes;
    private final int minCachedRowCount;
    private final Cache<CacheKey, Chunk> cache;
    private final LargeRowBudget budget;

    /** A direct-mapped set of the hashes of requested keys. A collision costs one more encoding or cache entry. */
    private final AtomicIntegerArray requestHashes = new AtomicIntegerArray(REQUEST_HASH_COUNT);

    private record CacheKey(RowGroup group, int firstRow) {}

    ChunkEncoder(Ledger ledger, DeliveryOptions options, LongSupplier nanoClock) {
        this.ledger = ledger;
        chunkBytes = options.chunkBytes();
        budget = new LargeRowBudget(options.largeRowBytes());
        minCachedRowCount = options.inlineEntryCount() / 16;
        cache = Caffeine.newBuilder()
                .maximumWeight(CACHE_BYTES)
                .<CacheKey, Chunk>weigher((key, chunk) -> key.group().data().capacity() + chunk.payload().length)
                .expireAfterAccess(Duration.ofSeconds(15))
                .ticker(nanoClock::getAsLong)
                .executor(Runnable::run)
                .build();
    }

    LargeRowBudget getBudget() {
        return budget;
    }

    /** Returns the size of a row that is larger than a chunk should be, and 0 for any other row. */
    int getLargeRowBytes(RowGroup group, int row) {
        int byteCount = group.getStoredBytes(ledger.getImages(), row);
        return byteCount > chunkBytes ? byteCount : 0;
    }

    /** Encodes as many rows from {@code firstRow} on as fit in one chunk. */
    Chunk encodeGroup(RowGroup group, int firstRow) {
        CacheKey key = new CacheKey(group, firstRow);
        if (group.rowCount() < minCachedRowCount || !recordRequest(key)) {
            return encodeEntries(group, readEntries(group, firstRow));
        }
        return cache.get(key, _ -> encodeEntries(group, readEntries(group, firstRow)));
    }

    /** Frees expired chunks. The cache does that by itself only while it is in use. */
    void evictExpiredChunks() {
        cache.cleanUp();
    }

    /** Returns whether {@code key} was probably requested before. */
    private boolean recordRequest(CacheKey key) {
        int hash = key.hashCode();
        return requestHashes.getAndSet(Math.floorMod(Hashing.addLong(0, hash), REQUEST_HASH_COUNT), hash) == hash;
    }

    List<RowGroup.Entry> readEntries(RowGroup group, int firstRow) {
        return group.readEntries(ledger.getSchema(), ledger.getImages(), firstRow, chunkBytes);
    }

    Chunk encodeEntries(RowGroup group, List<RowGroup.Entry> entries) {
        List<byte[]> images = new ArrayList<>(entries.size());
        for (RowGroup.Entry entry : entries) {
            if (group.operation() != Operation.DELETE
                    && RowStub.needsStub(ledger.getSchema().getTable(group.table()), entry.image())) {
                return RowStub.encodeChunk(ledger.getSchema(), group.table(), group.operation(), entry.image());
            }
            images.add(entry.image());
        }
        BitSet changedColumns =
                group.operation() == Operation.UPDATE ? findChangedColumns(group.table(), entries) : null;
        return ChunkCodec.encodeChunk(ledger.getSchema(), group.table(), group.operation(), changedColumns, images);
    }

    private @Nullable BitSet findChangedColumns(int table, List<RowGroup.Entry> entries) {
        List<Column> columns = ledger.getSchema().getTable(table).columns();
        RowReader oldRow = new RowReader(columns);
        RowReader newRow = new RowReader(columns);
        BitSet changed = new BitSet();
        for (RowGroup.Entry entry : entries) {
            if (entry.oldImage() == null || RowStub.needsStub(ledger.getSchema().getTable(table), entry.oldImage())) {
                return null;
            }
            oldRow.wrap(entry.oldImage());
            newRow.wrap(entry.image());
            for (int column = changed.nextClearBit(0);
                    column < columns.size();
                    column = changed.nextClearBit(column + 1)) {
                changed.set(column, !oldRow.hasEqualValue(newRow, column));
            }
        }
        return changed;
    }
}
