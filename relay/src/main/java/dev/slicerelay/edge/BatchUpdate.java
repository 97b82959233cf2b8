package dev.slicerelay.edge;

import dev.slicerelay.closure.ChangeSet;
import dev.slicerelay.ledger.window.Batch;
import dev.slicerelay.ledger.window.BatchWindow;
import dev.slicerelay.model.Position;
import dev.slicerelay.protocol.ChunkCodec;
import dev.slicerelay.store.memory.ParallelTasks;
import dev.slicerelay.store.sets.SetProjection;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** One batch of the parent, as the offices of a scope lose, gain and keep its rows. Several threads convert a large one, a {@link BatchPart} each. */
final class BatchUpdate implements Update {
    private static final int BLOCKS_PER_PART = ChunkCodec.MAX_ROW_COUNT / ChangeSet.BLOCK_SIZE;
    private static final int MAX_THREAD_COUNT = Math.min(8, ParallelTasks.MAX_THREAD_COUNT);

    /** The threads wait for each other once in this many parts. */
    private static final int PARTS_PER_STEP = 2 * MAX_THREAD_COUNT;

    private final ParentStore parent;
    private final Scope scope;
    private final BatchWindow.Pin pin;
    private final Batch batch;
    private final Executor helpers;

    /** By thread index. */
    private final List<SetProjection> projections = new ArrayList<>();

    private int nextBlock;

    /** {@code batch} follows {@code pin}, which the caller keeps active during each call. No call waits for {@code helpers} to start a task. */
    BatchUpdate(ParentStore parent, Scope scope, BatchWindow.Pin pin, Batch batch, Executor helpers) {
        this.parent = parent;
        this.scope = scope;
        this.pin = pin;
        this.batch = batch;
        this.helpers = helpers;
        projections.add(scope.getProjection());
    }

    @Override
    public void collectRows(RowQueue rows) {
        int firstBlock = nextBlock;
        nextBlock = Math.min(batch.getChanges().getBlockCount(), firstBlock + PARTS_PER_STEP * BLOCKS_PER_PART);
        RowList[] lists = new RowList[Math.ceilDiv(nextBlock - firstBlock, BLOCKS_PER_PART)];
        while (projections.size() < Math.min(lists.length, MAX_THREAD_COUNT)) {
            projections.add(parent.getStore().getSets().createProjection(scope.getMapping()));
        }
        ParallelTasks.runTasks(lists.length, projections.size(), helpers, (threadIndex, part) -> {
            int fromBlock = firstBlock + part * BLOCKS_PER_PART;
            int toBlock = Math.min(nextBlock, fromBlock + BLOCKS_PER_PART);
            lists[part] = new BatchPart(parent, scope.getMapping(), batch, fromBlock, toBlock)
                    .listRows(projections.get(threadIndex));
            lists[part].encodeRecords(FeedCodec.MAX_CHUNK_BYTES);
        });
        List.of(lists).forEach(rows::addList);
        rows.finishGroup(pin);
    }

    @Override
    public @Nullable Position findTarget() {
        return nextBlock < batch.getChanges().getBlockCount() ? null : batch.getPosition();
    }

    @Override
    public Scope getScope() {
        return scope;
    }
}
