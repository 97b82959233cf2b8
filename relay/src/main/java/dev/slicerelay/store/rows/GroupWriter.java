package dev.slicerelay.store.rows;

import static dev.slicerelay.store.blocks.PackedBlock.GROUP_SHIFT;

import dev.slicerelay.store.memory.ParallelTasks;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.List;

/**
 * Implements {@link KeyIndex#writeImages}. A group with enough writes to become stale gets its next block at once, so the writer thread
 * takes one step for it instead of one for each row, and compaction has nothing left to do.
 */
final class GroupWriter {
    private static final int GROUPS_PER_TASK = 32;

    private final KeyIndex index;
    private final ImageLog log;

    GroupWriter(KeyIndex index, ImageLog log) {
        this.index = index;
        this.log = log;
    }

    void writeRows(List<RowWrite> writes) {
        Int2ObjectMap<List<RowWrite>> writesByGroup = new Int2ObjectLinkedOpenHashMap<>();
        for (int start = 0; start < writes.size(); ) {
            int group = writes.get(start).id() >> GROUP_SHIFT;
            int end = start + 1;
            while (end < writes.size() && writes.get(end).id() >> GROUP_SHIFT == group) {
                end++;
            }
            writesByGroup.computeIfAbsent(group, _ -> new ArrayList<>()).addAll(writes.subList(start, end));
            start = end;
        }
        List<List<RowWrite>> denseGroups = new ArrayList<>();
        for (List<RowWrite> groupWrites : writesByGroup.values()) {
            if (groupWrites.size() >= RowLocations.STALE_ROW_COUNT) {
                denseGroups.add(groupWrites);
            } else {
                writeRecords(groupWrites);
            }
        }
        packGroups(denseGroups);
    }

    private void packGroups(List<List<RowWrite>> denseGroups) {
        GroupRewrite[] rewrites = new GroupRewrite[denseGroups.size()];

        ParallelTasks.runTasks(Math.ceilDiv(denseGroups.size(), GROUPS_PER_TASK), task -> {
            List<GroupRewrite> part = new ArrayList<>();
            for (int item = task * GROUPS_PER_TASK;
                    item < Math.min(denseGroups.size(), (task + 1) * GROUPS_PER_TASK);
                    item++) {
                rewrites[item] =
                        index.createRewrite(denseGroups.get(item).getFirst().id() >> GROUP_SHIFT);
                rewrites[item].addWrites(denseGroups.get(item));

                part.add(rewrites[item]);
            }
            GroupRewrite.writeBlocks(part, log, log.getView(), this);
        });
        for (int item = 0; item < rewrites.length; item++) {
            if (rewrites[item].tryInstallBlock(index.locations)) {
                index.countNewRows(rewrites[item].countNewRows());
            } else {
                writeRecords(denseGroups.get(item));
            }
        }
    }

    private void writeRecords(List<RowWrite> writes) {
        for (RowWrite write : writes) {
            index.writeImage(write.id(), write.image(), write.changedHorizon(), write.createdHorizon());
        }
    }
}
