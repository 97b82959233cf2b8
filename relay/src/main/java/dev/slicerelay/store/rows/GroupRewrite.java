package dev.slicerelay.store.rows;

import static dev.slicerelay.store.blocks.PackedBlock.MAX_ROW_COUNT;

import dev.slicerelay.store.blocks.PackedBlock;
import dev.slicerelay.store.blocks.PackedBlockWriter;
import dev.slicerelay.store.rows.LogAppender.Frame;
import java.util.Arrays;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The packing of one group's versions into a new block, as part of a {@link CompactionJob}. */
final class GroupRewrite {
    final BlockFormats.Layout layout;

    private final int group;

    /** By offset in the group, the address of an image, or 0. */
    private final long[] addresses;

    private final @Nullable Frame[] packedRecords = new Frame[MAX_ROW_COUNT];
    private long presentRows;
    private boolean isAbandoned;

    /** The result of {@link #encodeBlock}, until it is written. */
    byte @Nullable [] bytes;

    @Nullable
    Frame block;

    GroupRewrite(BlockFormats.Layout layout, int group, long[] addresses) {
        this.layout = layout;
        this.group = group;
        this.addresses = addresses;
    }

    Stream<byte[]> readImages(ImageView view) {
        return Arrays.stream(addresses)
                .filter(address -> address != 0 && isSmall(view, address))
                .mapToObj(view::readImage);
    }

    private static boolean isSmall(ImageView view, long address) {
        return view.getStoredBytes(address) <= 2 * PackedBlock.MAX_IMAGE_BYTES;
    }

    /** {@code view} and {@code writer} have the rewrite's layout. */
    void encodeBlock(ImageLog log, ImageView view, PackedBlockWriter writer) {
        for (int offset = 0; offset < MAX_ROW_COUNT && !isAbandoned; offset++) {
            long address = addresses[offset];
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

    void installBlock(RowLocations locations) {
        if (!isAbandoned) {
            locations.installBlock(group, block, presentRows, packedRecords);
        }
    }
}
