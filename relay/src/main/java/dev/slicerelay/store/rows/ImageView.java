package dev.slicerelay.store.rows;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.Table;
import dev.slicerelay.store.blocks.PackedBlock;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The images of the log in the layouts that the tables had at one time. Immutable. */
final class ImageView implements RowImages {
    private final ImageLog log;
    /** By the id of the owning {@link KeyIndex}. A table whose columns have never changed has none, and the version 0. */
    private final @Nullable ImageLayouts[] layouts;

    ImageView(ImageLog log) {
        this(log, new ImageLayouts[0]);
    }

    private ImageView(ImageLog log, @Nullable ImageLayouts[] layouts) {
        this.log = log;
        this.layouts = layouts;
    }

    /** Returns the view in which the table of {@code owner} is {@code next} instead of {@code previous}. */
    ImageView changeLayout(int owner, Table previous, Table next) {
        @Nullable ImageLayouts[] nextLayouts = Arrays.copyOf(layouts, Math.max(layouts.length, owner + 1));
        nextLayouts[owner] = Objects.requireNonNullElseGet(findLayouts(owner), () -> ImageLayouts.startWith(previous))
                .addVersion(previous, next);
        return new ImageView(log, nextLayouts);
    }

    private @Nullable ImageLayouts findLayouts(int owner) {
        return owner < layouts.length ? layouts[owner] : null;
    }

    int getLayoutVersion(int owner) {
        ImageLayouts tableLayouts = findLayouts(owner);
        return tableLayouts == null ? 0 : tableLayouts.getLatestVersion();
    }

    byte[] getImage(LogRecord record) {
        return record.layoutVersion() == getLayoutVersion(record.owner()) ? record.payload() : convertImage(record);
    }

    private byte[] convertImage(LogRecord record) {
        ImageLayouts tableLayouts = findLayouts(record.owner());
        if (tableLayouts == null || record.layoutVersion() > tableLayouts.getLatestVersion()) {
            throw new IllegalStateException("row " + record.row() + " has layout version " + record.layoutVersion()
                    + ", but its reader expects at most " + getLayoutVersion(record.owner()));
        }
        return tableLayouts.convertImage(record.layoutVersion(), record.payload());
    }

    @Override
    public byte[] readImage(long address) {
        PackedBlock block = findBlock(address);
        return block == null
                ? getImage(log.readRecord(address))
                : block.readImage(block.getRank(Addresses.getGroupOffset(address)));
    }

    /** As {@link #findUncachedBlock}, through the log's cache. */
    @Nullable
    PackedBlock findBlock(long address) {
        return Addresses.isInBlock(address) ? filterByLayout(log.readBlock(address)) : null;
    }

    @Override
    public @Nullable PackedBlock findUncachedBlock(long address) {
        return Addresses.isInBlock(address) ? filterByLayout(log.readUncachedBlock(address)) : null;
    }

    private @Nullable PackedBlock filterByLayout(PackedBlock block) {
        return block.getFormat().getLayoutVersion()
                        == getLayoutVersion(block.getFormat().getOwner())
                ? block
                : null;
    }

    @Override
    public int getStoredBytes(long address) {
        return Addresses.isInBlock(address) ? 0 : log.getFrameBytes(address);
    }

    @Override
    public void prefetchImages(long[] addresses) {
        log.prefetchImages(addresses);
    }

    @Override
    public int getRowId(long address) {
        return Addresses.isInBlock(address)
                ? log.readBlock(address).getRowId(Addresses.getGroupOffset(address))
                : log.readRecord(address).row();
    }

    @Override
    public long getChangedHorizon(long address) {
        if (!Addresses.isInBlock(address)) {
            return log.readRecord(address).changedHorizon();
        }
        PackedBlock block = log.readBlock(address);
        return block.getChangedHorizon(block.getRank(Addresses.getGroupOffset(address)));
    }

    @Override
    public boolean mayHaveChangedAfter(long address, long horizon) {
        return log.mayHaveChangedAfter(address, horizon);
    }

    @Override
    public long getCreatedHorizon(long address) {
        if (!Addresses.isInBlock(address)) {
            return log.readRecord(address).createdHorizon();
        }
        PackedBlock block = log.readBlock(address);
        return block.getCreatedHorizon(block.getRank(Addresses.getGroupOffset(address)));
    }

    void writeState(ByteWriter output) {
        output.writeVarint(layouts.length);
        for (ImageLayouts tableLayouts : layouts) {
            output.writeBoolean(tableLayouts != null);
            if (tableLayouts != null) {
                tableLayouts.writeTo(output);
            }
        }
    }

    static ImageView readState(ImageLog log, ByteReader input) {
        @Nullable ImageLayouts[] layouts = new ImageLayouts[input.readLength()];
        for (int owner = 0; owner < layouts.length; owner++) {
            layouts[owner] = input.readBoolean() ? ImageLayouts.readFrom(input) : null;
        }
        return new ImageView(log, layouts);
    }
}
