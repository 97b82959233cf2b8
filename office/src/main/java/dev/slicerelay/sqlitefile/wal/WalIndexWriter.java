package dev.slicerelay.sqlitefile.wal;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * Adds one transaction's frames to the wal-index, a sequence of regions that each hold the page numbers of 4,096 frames and
 * a hash table of them.
 *
 * <p>Readers use the header and the region of the last committed frame without a lock, so those are changed through a
 * mapping, one aligned store at a time. No reader uses a later region before the header is published. Those are built on the
 * heap and written whole, so they do not become resident, and a full disk gives an exception and not SIGBUS.
 */
final class WalIndexWriter {
    static final int REGION_BYTES = 32 * 1024;
    static final int REGION_SLOT_COUNT = 4096;

    /** The header occupies this many page number slots of the first region. */
    private static final int HEADER_SLOT_COUNT = 34;

    private static final int HASH_OFFSET = Integer.BYTES * REGION_SLOT_COUNT;
    private static final int HASH_MASK = 2 * REGION_SLOT_COUNT - 1;
    private static final int HASH_FACTOR = 383;

    /** SQLite maps whole pages of the kernel, which have up to this size, and ignores an incomplete one. */
    private static final int GROWTH_BYTES = 64 * 1024;

    private final RandomAccessFile file;
    private final ByteBuffer mapping;
    private final byte[] heapBytes = new byte[REGION_BYTES];
    private final ByteBuffer heapRegion = ByteBuffer.wrap(heapBytes).order(ByteOrder.nativeOrder());
    private ByteBuffer region;
    private int regionIndex;
    private int nextSlot;

    WalIndexWriter(RandomAccessFile file, WalIndexHeader header) throws IOException {
        this.file = file;
        regionIndex = getRegionIndex(header.getFrameCount());
        nextSlot = getSlot(header.getFrameCount()) + 1;
        long mappedBytes = (regionIndex + 1L) * REGION_BYTES;
        if (file.length() < mappedBytes) {
            throw new IOException("the wal-index has " + file.length() + " bytes, expected " + mappedBytes);
        }
        mapping = mapFile(file, mappedBytes);
        region = mapping.slice(regionIndex * REGION_BYTES, REGION_BYTES).order(ByteOrder.nativeOrder());
        removeUncommittedEntries();
    }

    /** Uses a private thread, because an interrupt during the call closes the file, which releases the process's locks. */
    private static ByteBuffer mapFile(RandomAccessFile file, long byteCount) throws IOException {
        try {
            return CompletableFuture.supplyAsync(
                            () -> {
                                try {
                                    return file.getChannel().map(FileChannel.MapMode.READ_WRITE, 0, byteCount);
                                } catch (IOException e) {
                                    throw new UncheckedIOException(e);
                                }
                            },
                            Thread.ofPlatform().daemon().name("wal-index-map")::start)
                    .join();
        } catch (CompletionException e) {
            throw new IOException("cannot map the wal-index: " + e.getMessage(), e);
        }
    }

    static int getRegionIndex(int frame) {
        return (frame - 1 + HEADER_SLOT_COUNT) / REGION_SLOT_COUNT;
    }

    static int getSlot(int frame) {
        return (frame - 1 + HEADER_SLOT_COUNT) % REGION_SLOT_COUNT;
    }

    /** Returns the value by which the hash table refers to {@link #nextSlot}. */
    private int getNextEntry() {
        return nextSlot + 1 - (regionIndex == 0 ? HEADER_SLOT_COUNT : 0);
    }

    /** SQLite detects an aborted transaction's entries by the first one's page number, so that is removed last. */
    private void removeUncommittedEntries() {
        if (nextSlot == REGION_SLOT_COUNT || region.getInt(Integer.BYTES * nextSlot) == 0) {
            return;
        }
        int firstEntry = getNextEntry();
        for (int offset = HASH_OFFSET; offset < REGION_BYTES; offset += Character.BYTES) {
            if (region.getChar(offset) >= firstEntry) {
                region.putChar(offset, (char) 0);
            }
        }
        for (int slot = REGION_SLOT_COUNT - 1; slot >= nextSlot; slot--) {
            VarHandle.storeStoreFence();
            region.putInt(Integer.BYTES * slot, 0);
        }
    }

    /** Records the page of the next frame. */
    void appendEntry(int pageNumber) throws IOException {
        if (nextSlot == REGION_SLOT_COUNT) {
            flushRegion();
            Arrays.fill(heapBytes, (byte) 0);
            region = heapRegion;
            regionIndex++;
            nextSlot = 0;
        }
        int hash = (pageNumber * HASH_FACTOR) & HASH_MASK;
        for (int probeCount = 0; region.getChar(HASH_OFFSET + Character.BYTES * hash) != 0; probeCount++) {
            if (probeCount > nextSlot) {
                throw new IOException("the hash table of wal-index region " + regionIndex + " is corrupt");
            }
            hash = (hash + 1) & HASH_MASK;
        }
        region.putInt(Integer.BYTES * nextSlot, pageNumber);
        VarHandle.storeStoreFence();
        region.putChar(HASH_OFFSET + Character.BYTES * hash, (char) getNextEntry());
        nextSlot++;
    }

    /** Writes the entries that are only on the heap. */
    void flushRegion() throws IOException {
        if (region.isDirect()) {
            return;
        }
        long endOffset = (regionIndex + 1L) * REGION_BYTES;
        file.seek(endOffset - REGION_BYTES);
        file.write(heapBytes, 0, REGION_BYTES);
        if (endOffset % GROWTH_BYTES != 0 && file.length() < endOffset + REGION_BYTES) {
            file.write(new byte[REGION_BYTES], 0, REGION_BYTES);
        }
    }

    /** Makes the frames that {@code next} counts visible. Readers read the first copy of the header first, so it is written last. */
    void publishHeader(WalIndexHeader next) {
        byte[] copy = next.getCopy();
        VarHandle.fullFence();
        mapping.put(WalIndexHeader.COPY_BYTES, copy);
        VarHandle.fullFence();
        mapping.put(0, copy);
        VarHandle.fullFence();
    }
}
