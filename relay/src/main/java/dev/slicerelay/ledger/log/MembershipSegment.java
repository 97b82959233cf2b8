package dev.slicerelay.ledger.log;

import dev.slicerelay.io.ChecksummedBlocks;
import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.roaringbitmap.RoaringBitmap;

/**
 * A sealed file of the membership log: the blocks and the partitions of a {@link SegmentBuffer}, a partition list for each
 * office, and a footer that locates those lists, each with a checksum.
 *
 * @param previousId the id of the preceding segment, which exposes a missing or stale file
 * @param afterHorizon this and the later segments hold every entry after that horizon
 * @param complete false if more entries of {@code lastHorizon} follow in the next segment
 */
record MembershipSegment(
        Path file,
        long storeId,
        long id,
        long previousId,
        long afterHorizon,
        long lastHorizon,
        boolean complete,
        long lastMicros,
        List<Gap> gaps) {
    private static final long FORMAT_VERSION = 2;
    private static final int TRAILER_BYTES = 3 * Long.BYTES;

    /** A batch that spans several horizons. The log knows nothing about the horizons strictly between its ends. */
    record Gap(long fromHorizon, long toHorizon) {}

    /** The partitions of one office: the distance of each from the previous one, and its length. */
    private static final class PartitionList {
        final ByteWriter locations = new ByteWriter();
        private long previousOffset;

        void addLocation(long offset, int length) {
            writeVarints(locations, offset - previousOffset, length);
            previousOffset = offset;
        }
    }

    void writeFile(SegmentBuffer buffer) throws IOException {
        try (FileChannel channel = FileChannel.open(
                file, StandardOpenOption.CREATE, StandardOpenOption.TRUNCATE_EXISTING, StandardOpenOption.WRITE)) {
            for (byte[] block : buffer.getBlocks()) {
                ChecksummedBlocks.appendBlock(channel, block, block.length);
            }
            List<PartitionList> partitionLists = new ArrayList<>();
            for (Map.Entry<OfficeSet, ByteWriter> partition :
                    buffer.getPartitions().entrySet()) {
                long offset = appendBlock(channel, partition.getValue());
                while (partitionLists.size() <= partition.getKey().slots().last()) {
                    partitionLists.add(new PartitionList());
                }
                partition.getKey().slots().stream()
                        .forEach(slot -> partitionLists
                                .get(slot)
                                .addLocation(offset, partition.getValue().size()));
            }
            ByteWriter footer = new ByteWriter();
            writeVarints(footer, storeId, id, previousId, afterHorizon, lastHorizon, complete ? 1 : 0, lastMicros);
            footer.writeList(gaps, gap -> writeVarints(footer, gap.fromHorizon(), gap.toHorizon()));
            footer.writeVarint(channel.size());
            for (PartitionList list : partitionLists) {
                footer.writeVarint(list.locations.size());
                if (list.locations.size() > 0) {
                    appendBlock(channel, list.locations);
                }
            }
            ByteWriter trailer = new ByteWriter();
            trailer.writeFixedLong(FORMAT_VERSION);
            trailer.writeFixedLong(appendBlock(channel, footer));
            trailer.writeFixedLong(footer.size());
            appendBlock(channel, trailer);
            channel.force(true);
        }
    }

    static MembershipSegment readFile(Path file) throws IOException {
        try (SegmentReader reader = new SegmentReader(file)) {
            return readHeader(file, readFooter(reader));
        }
    }

    /** Visits the entries of the offices with {@code slots}, and returns false as soon as {@code visitor} does. */
    boolean scanEntries(RoaringBitmap slots, LogEntry.Visitor visitor) throws IOException {
        try (SegmentReader reader = new SegmentReader(file)) {
            for (Map.Entry<Long, Integer> partition :
                    readPartitionLengths(reader, slots).entrySet()) {
                if (!LogEntry.scanEntries(
                        reader.readBlock(partition.getKey(), partition.getValue()), reader, visitor)) {
                    return false;
                }
            }
            return true;
        }
    }

    /** Returns the length of each partition of the offices, by its offset. */
    private Map<Long, Integer> readPartitionLengths(SegmentReader reader, RoaringBitmap slots) throws IOException {
        ByteReader footer = readFooter(reader);
        if (!readHeader(file, footer).equals(this)) {
            throw new IOException("log segment " + file + " was replaced");
        }
        Map<Long, Integer> lengths = new TreeMap<>();
        long offset = footer.readVarint();
        int slotLimit = slots.isEmpty() ? 0 : slots.last() + 1;
        for (int slot = 0; slot < slotLimit && footer.hasRemaining(); slot++) {
            long length = footer.readVarint();
            if (length > 0 && slots.contains(slot)) {
                ByteReader locations = new ByteReader(reader.readBlock(offset, (int) length));
                for (long partitionOffset = 0; locations.hasRemaining(); ) {
                    partitionOffset += locations.readVarint();
                    lengths.put(partitionOffset, (int) locations.readVarint());
                }
            }
            offset += length == 0 ? 0 : length + ChecksummedBlocks.CHECKSUM_BYTES;
        }
        return lengths;
    }

    private static ByteReader readFooter(SegmentReader reader) throws IOException {
        ByteReader trailer = new ByteReader(reader.readBlock(
                reader.getFileSize() - TRAILER_BYTES - ChecksummedBlocks.CHECKSUM_BYTES, TRAILER_BYTES));
        long version = trailer.readFixedLong();
        if (version != FORMAT_VERSION) {
            throw new IOException("log segment has format version " + version + ", expected " + FORMAT_VERSION);
        }
        return new ByteReader(reader.readBlock(trailer.readFixedLong(), (int) trailer.readFixedLong()));
    }

    private static MembershipSegment readHeader(Path file, ByteReader footer) {
        return new MembershipSegment(
                file,
                footer.readVarint(),
                footer.readVarint(),
                footer.readVarint(),
                footer.readVarint(),
                footer.readVarint(),
                footer.readBoolean(),
                footer.readVarint(),
                footer.readList(() -> new Gap(footer.readVarint(), footer.readVarint())));
    }

    private static long appendBlock(FileChannel channel, ByteWriter block) throws IOException {
        return ChecksummedBlocks.appendBlock(channel, block.getArray(), block.size());
    }

    private static void writeVarints(ByteWriter output, long... values) {
        for (long value : values) {
            output.writeVarint(value);
        }
    }
}
