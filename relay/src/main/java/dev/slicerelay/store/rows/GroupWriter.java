package dev.slicerelay.store.rows;

import static dev.slicerelay.store.blocks.PackedBlock.GROUP_SHIFT;

import dev.slicerelay.store.memory.ParallelTasks;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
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
        List<List<RowWrite>> runs = new ArrayList<>();
        IntSet packedGroups = new IntOpenHashSet();
        for (int start = 0; start < writes.size(); ) {
            int group = writes.get(start).id() >> GROUP_SHIFT;
            int end = start + 1;
            while (end < writes.size() && writes.get(end).id() >> GROUP_SHIFT == group) {
                end++;
            }
            if (end - start >= RowLocations.STALE_ROW_COUNT && packedGroups.add(group)) {
                runs.add(writes.subList(start, end));
            } else {
                writeRecords(writes.subList(start, end));
            }
            start = end;
        }
        packRuns(runs);
    }

    private void packRuns(List<List<RowWrite>> runs) {
        GroupRewrite[] rewrites = new GroupRewrite[runs.size()];

        ParallelTasks.runTasks(Math.ceilDiv(runs.size(), GROUPS_PER_TASK), task -> {
            List<GroupRewrite> part = new ArrayList<>();
            for (int run = task * GROUPS_PER_TASK; run < Math.min(runs.size(), (task + 1) * GROUPS_PER_TASK); run++) {
                rewrites[run] = index.createRewrite(runs.get(run).getFirst().id() >> GROUP_SHIFT);
                rewrites[run].addWrites(runs.get(run));

                part.add(rewrites[run]);
            }
            GroupRewrite.writeBlocks(part, log, log.getView(), this);
        });
        for (int run = 0; run < rewrites.length; run++) {
            if (rewrites[run].tryInstallBlock(index.locations)) {
                index.countNewRows(rewrites[run].countNewRows());
            } else {
                writeRecords(runs.get(run));
            }
        }
    }

    private void writeRecords(List<RowWrite> writes) {
        for (RowWrite write : writes) {
            index.writeImage(write.id(), write.image(), write.changedHorizon(), write.createdHorizon());
        }
    }
}
