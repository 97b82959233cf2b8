package dev.slicerelay.store.rows;

import static dev.slicerelay.store.blocks.PackedBlock.MAX_ROW_COUNT;
import static java.util.Objects.requireNonNull;

import dev.slicerelay.store.blocks.PackedBlock;
import dev.slicerelay.store.blocks.PackedBlockWriter;
import dev.slicerelay.store.rows.LogAppender.Frame;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The packing of one group's versions into a new block, as part of a {@link CompactionJob} or of a batch that writes many of its rows. */
final class GroupRewrite {
    private static final RowWrite[] NO_WRITES = {};

    final BlockFormats.Layout layout;

    private final int group;

    /** By offset in the group, the entry of {@link RowLocations}. */
    private final long[] entries;

    private final @Nullable Frame[] packedRecords = new Frame[MAX_ROW_COUNT];
    /** The group's block when {@link #entries} were read. */
    private final long blockAddress;

    /** By offset in the group, the version that a batch writes, or null. */
    private @Nullable RowWrite[] writes = NO_WRITES;

    private long writtenRows;
    private long presentRows;
    private boolean isAbandoned;

    /** The result of {@link #encodeBlock}, until it is written. */
    private byte @Nullable [] bytes;

    private @Nullable Frame block;

    GroupRewrite(BlockFormats.Layout layout, int group, long blockAddress, long[] entries) {
        this.blockAddress = blockAddress;
        this.layout = layout;
        this.group = group;
        this.entries = entries;
    }

    /** Replaces the versions of the rows of {@code groupWrites}. */
    void addWrites(List<RowWrite> groupWrites) {
        writes = new RowWrite[MAX_ROW_COUNT];
        for (RowWrite write : groupWrites) {
            writes[Addresses.getGroupOffset(write.id())] = write;
            writtenRows |= 1L << write.id();
        }
    }

    private Stream<byte[]> readImages(ImageView view) {
        return writtenRows != 0
                ? Arrays.stream(writes)
                        .filter(Objects::nonNull)
                        .map(write -> requireNonNull(write).image())
                : Arrays.stream(entries)
                        .map(GroupRewrite::toImageAddress)
                        .filter(address -> address != 0 && isSmall(view, address))
                        .mapToObj(view::readImage);
    }

    /** Returns the number of written ids that have no row yet. */
    int countNewRows() {
        int count = 0;
        for (long rows = writtenRows; rows != 0; rows &= rows - 1) {
            count += (entries[Long.numberOfTrailingZeros(rows)] & RowLocations.HAS_ROW) == 0 ? 1 : 0;
        }
        return count;
    }

    /** Returns 0 for an entry without an image. */
    private static long toImageAddress(long entry) {
        return (entry & RowLocations.KEY_ONLY) != 0 ? 0 : entry & RowLocations.ADDRESS_MASK;
    }

    private static boolean isSmall(ImageView view, long address) {
        return view.getStoredBytes(address) <= 2 * PackedBlock.MAX_IMAGE_BYTES;
    }

    /** {@code view} and {@code writer} have the rewrite's layout. */
    private void encodeBlock(ImageLog log, ImageView view, PackedBlockWriter writer) {
        for (int offset = 0; offset < MAX_ROW_COUNT && !isAbandoned; offset++) {
            if (((writtenRows >>> offset) & 1) != 0) {
                RowWrite write = requireNonNull(writes[offset]);
                isAbandoned = !writer.addRow(offset, write.image(), write.changedHorizon(), write.createdHorizon());
                long replaced = entries[offset] & RowLocations.ADDRESS_MASK;
                packedRecords[offset] = RowLocations.isRecord(replaced) ? log.getFrame(replaced) : null;
                continue;
            }
            long address = toImageAddress(entries[offset]);
            if (address == 0 || !isSmall(view, address)) {
                continue;
            }
            LogRecord record = log.readRecord(address);
            boolean isPacked =
                    writer.addRow(offset, view.getImage(record), record.changedHorizon(), record.createdHorizon());
            if (Addresses.isInBlock(address)) {
                // An added column can make a row too large, and the row then needs its old block.
                isAbandoned = !isPacked;
            } else if (isPacked) {
                packedRecords[offset] = log.getFrame(address);
            }
        }
        presentRows = writer.getPresentRows();
        bytes = isAbandoned || presentRows == 0 ? null : writer.finishBlock(group);
        writer.clearRows();
    }

    /** Returns false if a row does not fit a block, or if a batch has given the group another block meanwhile. */
    boolean tryInstallBlock(RowLocations locations) {
        if (isAbandoned || locations.getBlockAddress(group) != blockAddress) {
            return false;
        }
        locations.installBlock(group, block, presentRows, writtenRows, packedRecords);
        return true;
    }

    /** Encodes and writes the blocks of {@code rewrites}, which belong to one table. Calls with the same {@code appenderLock} share an appender. */
    static void writeBlocks(List<GroupRewrite> rewrites, ImageLog log, ImageView view, Object appenderLock) {
        PackedBlockWriter writer = new PackedBlockWriter(log.formats.chooseFormat(
                rewrites.getFirst().layout,
                rewrites.size() * MAX_ROW_COUNT,
                rewrites.stream().flatMap(rewrite -> rewrite.readImages(view))));
        rewrites.forEach(rewrite -> rewrite.encodeBlock(log, view, writer));
        List<GroupRewrite> encoded =
                rewrites.stream().filter(rewrite -> rewrite.bytes != null).toList();
        // One appender suffices, and more would leave more open segments.
        synchronized (appenderLock) {
            Iterator<Frame> frames = log.writeFrames(
                            true,
                            encoded.stream()
                                    .map(rewrite -> requireNonNull(rewrite.bytes))
                                    .toList())
                    .iterator();
            for (GroupRewrite rewrite : encoded) {
                rewrite.block = frames.next();
                rewrite.bytes = null;
            }
        }
    }
}
