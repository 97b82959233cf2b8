package dev.slicerelay.store.rows;

import static dev.slicerelay.store.blocks.PackedBlock.GROUP_SHIFT;
import static dev.slicerelay.store.blocks.PackedBlock.MAX_ROW_COUNT;

import dev.slicerelay.store.blocks.PackedBlockWriter;
import dev.slicerelay.store.rows.LogAppender.Frame;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/** Writes the rows of a table's first load straight into blocks. Thread-safe. */
final class BlockLoader {
    private final ImageLog log;

    /** Its monitor guards it during the load. */
    private final RowLocations locations;

    private final BlockFormats.Layout layout;

    /** The groups at the ends of the ranges of ids, which wait for their other rows. */
    private final Map<Integer, Group> incompleteGroups = new HashMap<>();

    private static final class Group {
        final int number;
        final byte[][] images = new byte[MAX_ROW_COUNT][];
        int rowCount;

        Group(int number) {
            this.number = number;
        }
    }

    BlockLoader(ImageLog log, RowLocations locations, BlockFormats.Layout layout) {
        this.log = log;
        this.locations = locations;
        this.layout = layout;
    }

    /** Adds the rows with the consecutive ids from {@code firstId}. */
    void addRows(int firstId, List<byte[]> images) {
        List<Group> completeGroups = new ArrayList<>();
        synchronized (incompleteGroups) {
            for (int index = 0; index < images.size(); ) {
                int id = firstId + index;
                Group group = incompleteGroups.computeIfAbsent(id >> GROUP_SHIFT, Group::new);
                for (int offset = Addresses.getGroupOffset(id);
                        offset < MAX_ROW_COUNT && index < images.size();
                        offset++) {
                    group.images[offset] = images.get(index++);
                    group.rowCount++;
                }
                if (group.rowCount == MAX_ROW_COUNT) {
                    incompleteGroups.remove(group.number);
                    completeGroups.add(group);
                }
            }
        }
        writeGroups(completeGroups);
    }

    /** Writes the last group. No other call may be running. */
    void finishLoad() {
        writeGroups(List.copyOf(incompleteGroups.values()));
        incompleteGroups.clear();
    }

    private void writeGroups(List<Group> groups) {
        if (groups.isEmpty()) {
            return;
        }
        PackedBlockWriter writer = new PackedBlockWriter(log.formats.chooseFormat(
                layout,
                groups.size() * MAX_ROW_COUNT,
                groups.stream().flatMap(group -> Arrays.stream(group.images, 0, group.rowCount))));
        List<byte[]> blocks = new ArrayList<>();
        List<byte[]> records = new ArrayList<>();
        long[] presentRows = new long[groups.size()];
        for (int index = 0; index < groups.size(); index++) {
            Group group = groups.get(index);
            for (int offset = 0; offset < group.rowCount; offset++) {
                if (!writer.addRow(offset, group.images[offset], 0, 0)) {
                    int id = (group.number << GROUP_SHIFT) + offset;
                    records.add(new LogRecord(layout.owner(), layout.version(), id, 0, 0, group.images[offset])
                            .toByteArray());
                }
            }
            presentRows[index] = writer.getPresentRows();
            if (presentRows[index] != 0) {
                blocks.add(writer.finishBlock(group.number));
            }
        }
        storeLocations(
                groups,
                presentRows,
                log.writeFrames(true, blocks).iterator(),
                log.writeFrames(false, records).iterator());
    }

    private void storeLocations(
            List<Group> groups, long[] presentRows, Iterator<Frame> blocks, Iterator<Frame> records) {
        synchronized (locations) {
            for (int index = 0; index < groups.size(); index++) {
                Group group = groups.get(index);
                if (presentRows[index] != 0) {
                    locations.loadBlock(group.number, blocks.next(), presentRows[index]);
                }
                for (long rows = ~presentRows[index] & (-1L >>> -group.rowCount); rows != 0; rows &= rows - 1) {
                    locations.loadRecord(
                            (group.number << GROUP_SHIFT) + Long.numberOfTrailingZeros(rows), records.next());
                }
            }
        }
    }
}
