package dev.slicerelay.ledger;

import dev.slicerelay.io.ChecksummedBlocks;
import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A sealed file of the membership log: the partitions, a partition list for each office, a directory of those lists and a
 * footer, each with a checksum.
 *
 * @param previousId the id of the preceding segment, which exposes a missing or stale file
 * @param afterHorizon this and the later segments hold every event after that horizon
 * @param complete false if more events of {@code lastHorizon} follow in the next segment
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
    private static final long FORMAT_VERSION = 1;
    private static final int TRAILER_BYTES = 3 * Long.BYTES;

    /** A batch that spans several horizons. The log knows nothing about the horizons strictly between its ends. */
    record Gap(long fromHorizon, long toHorizon) {}

    void writeFile(Collection<LogPartition> partitions) throws IOException {
        try (FileChannel channel = FileChannel.open(
                file, StandardOpenOption.CREATE, StandardOpenOption.TRUNCATE_EXISTING, StandardOpenOption.WRITE)) {
            Map<Integer, ByteWriter> partitionLists = new TreeMap<>();
            for (LogPartition partition : partitions) {
                long offset = appendBlock(channel, partition.getData());
                int[] slots = partition.getSlots();
                for (int rank = 0; rank < slots.length; rank++) {
                    writeVarints(
                            partitionLists.computeIfAbsent(slots[rank], _ -> new ByteWriter()),
                            offset,
                            partition.getData().size(),
                            slots.length,
                            rank);
                }
            }
            ByteWriter footer = new ByteWriter();
            writeVarints(footer, storeId, id, previousId, afterHorizon, lastHorizon, complete ? 1 : 0, lastMicros);
            footer.writeList(gaps, gap -> writeVarints(footer, gap.fromHorizon(), gap.toHorizon()));
            for (Map.Entry<Integer, ByteWriter> list : partitionLists.entrySet()) {
                writeVarints(
                        footer,
                        list.getKey(),
                        appendBlock(channel, list.getValue()),
                        list.getValue().size());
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
        try (FileChannel channel = FileChannel.open(file)) {
            return readHeader(file, readFooter(channel));
        }
    }

    /** Reads only the partitions whose recipient set includes {@code slot}. */
    List<LogPartition.Cursor> openCursors(int slot) throws IOException {
        List<LogPartition.Cursor> cursors = new ArrayList<>();
        try (FileChannel channel = FileChannel.open(file)) {
            ByteReader footer = readFooter(channel);
            if (!readHeader(file, footer).equals(this)) {
                throw new IOException("log segment " + file + " was replaced");
            }
            while (footer.hasRemaining()) {
                boolean matches = footer.readVarint() == slot;
                long offset = footer.readVarint();
                int length = (int) footer.readVarint();
                ByteReader list =
                        new ByteReader(matches ? ChecksummedBlocks.readBlock(channel, offset, length) : new byte[0]);
                while (list.hasRemaining()) {
                    byte[] data = ChecksummedBlocks.readBlock(channel, list.readVarint(), (int) list.readVarint());
                    cursors.add(new LogPartition.Cursor(data, (int) list.readVarint(), (int) list.readVarint()));
                }
            }
        }
        return cursors;
    }

    private static ByteReader readFooter(FileChannel channel) throws IOException {
        ByteReader trailer = new ByteReader(ChecksummedBlocks.readBlock(
                channel, channel.size() - TRAILER_BYTES - ChecksummedBlocks.CHECKSUM_BYTES, TRAILER_BYTES));
        long version = trailer.readFixedLong();
        if (version != FORMAT_VERSION) {
            throw new IOException("log segment has format version " + version + ", expected " + FORMAT_VERSION);
        }
        return new ByteReader(
                ChecksummedBlocks.readBlock(channel, trailer.readFixedLong(), (int) trailer.readFixedLong()));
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
