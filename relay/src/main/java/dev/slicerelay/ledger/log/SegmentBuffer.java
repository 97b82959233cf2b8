package dev.slicerelay.ledger.log;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.io.ChecksummedBlocks;
import dev.slicerelay.model.ByteWriter;
import java.io.IOException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.roaringbitmap.RoaringBitmap;

/**
 * The content of a segment until its file is written. One thread appends, and any thread may scan.
 *
 * <p>The entries for one set of offices form a partition. An entry is therefore stored once however many offices it concerns,
 * and an office reads only the partitions whose set includes it.
 */
final class SegmentBuffer {
    private static final int MAX_INLINE_BYTES = 128;
    private static final int PARTITION_OVERHEAD_BYTES = 256;

    /** The size of a partition's location in the list of each of its offices. */
    private static final long LOCATION_BYTES = 8;

    /** The blocks by their offset in the file. */
    private final NavigableMap<Long, byte[]> blocks = new TreeMap<>();

    private final Map<OfficeSet, ByteWriter> partitions = new LinkedHashMap<>();
    private long blockBytes;
    private long partitionBytes;

    synchronized SegmentBuffer copyBuffer() {
        SegmentBuffer copy = new SegmentBuffer();
        copy.blocks.putAll(blocks);
        partitions.forEach((offices, partition) -> {
            ByteWriter entries = new ByteWriter(partition.size());
            entries.writeRaw(partition.getArray(), 0, partition.size());
            copy.partitions.put(offices, entries);
        });
        copy.blockBytes = blockBytes;
        copy.partitionBytes = partitionBytes;
        return copy;
    }

    synchronized long getByteCount() {
        return blockBytes + partitionBytes;
    }

    /** Returns the form of {@code value} for an entry of this segment. */
    synchronized LogValue storeValue(LogValue value) {
        if (value instanceof LogValue.Inline(byte[] bytes) && (bytes.length == 0 || bytes.length > MAX_INLINE_BYTES)) {
            long offset = blockBytes;
            blocks.put(offset, bytes);
            blockBytes += (long) bytes.length + ChecksummedBlocks.CHECKSUM_BYTES;
            return new LogValue.Block(offset, bytes.length);
        }
        return value;
    }

    /** Appends an entry whose values come from {@link #storeValue}. */
    synchronized void appendEntry(OfficeSet offices, LogEntry entry) {
        ByteWriter partition = partitions.computeIfAbsent(offices, _ -> new ByteWriter());
        int oldSize = partition.size();
        entry.writeTo(partition);
        partitionBytes += (long) partition.size() - oldSize;
        if (oldSize == 0) {
            partitionBytes += LOCATION_BYTES * offices.slots().getCardinality()
                    + offices.slots().getSizeInBytes()
                    + PARTITION_OVERHEAD_BYTES;
        }
    }

    /** Visits the entries of the offices with {@code slots}, and returns false as soon as {@code visitor} does. */
    boolean scanEntries(RoaringBitmap slots, LogEntry.Visitor visitor) throws IOException {
        ByteWriter entries = new ByteWriter();
        synchronized (this) {
            partitions.forEach((offices, partition) -> {
                if (slots.getCardinality() == 1
                        ? offices.slots().contains(slots.first())
                        : RoaringBitmap.intersects(offices.slots(), slots)) {
                    entries.writeRaw(partition.getArray(), 0, partition.size());
                }
            });
        }
        return LogEntry.scanEntries(entries.toByteArray(), (offset, _) -> getBlock(offset), visitor);
    }

    private synchronized byte[] getBlock(long offset) {
        return requireNonNull(blocks.get(offset));
    }

    /** Returns the blocks in file order. No thread may append any more. */
    Collection<byte[]> getBlocks() {
        return blocks.values();
    }

    /** Returns the entries by set of offices. No thread may append any more. */
    Map<OfficeSet, ByteWriter> getPartitions() {
        return partitions;
    }
}
