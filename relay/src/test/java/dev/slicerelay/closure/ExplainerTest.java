package dev.slicerelay.closure;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.closure.SyntheticFinvale.Entity;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExplainerTest {
    private static final int PRICE_COUNT = 100_000;

    /** Only the last price references product 1. Once the scan has found it, a batch moves the reference to the first price. */
    @Test
    void letsBatchesCommitDuringItsScanAndExplainsTheirResult(@TempDir Path directory) {
        try (SliceStore sliceStore = SliceStore.create(directory, SyntheticFinvale.createDefinition())) {
            sliceStore.loadRows(Entity.BRANCH.ordinal(), List.of(SyntheticFinvale.encodeRow(0, 0)));
            sliceStore.loadRows(Entity.PRICE_LIST.ordinal(), List.of(SyntheticFinvale.encodeRow(0, 0, 0)));
            sliceStore.loadRows(Entity.ASSIGNMENT.ordinal(), List.of(SyntheticFinvale.encodeRow(0, 0, 0, 0)));
            sliceStore.loadRows(Entity.PRODUCT.ordinal(), List.of(SyntheticFinvale.encodeRow(1, 0, 0, 0, 0)));
            sliceStore.loadRows(
                    Entity.PRICE.ordinal(),
                    LongStream.rangeClosed(1, PRICE_COUNT)
                            .mapToObj(id -> SyntheticFinvale.encodeRow(id, 0, 0, id / PRICE_COUNT, 0))
                            .toList());
            SliceStorePropertyTest.commitNext(sliceStore);

            ObservedLock idleLock = new ObservedLock(_ -> {});
            assertThat(explainProduct(sliceStore, idleLock)).contains("price (" + PRICE_COUNT + ")");
            assertThat(idleLock.unlockCount).isGreaterThan(5);

            ObservedLock busyLock = new ObservedLock(unlockCount -> {
                if (unlockCount == idleLock.unlockCount - 1) {
                    sliceStore.upsertRow(Entity.PRICE.ordinal(), SyntheticFinvale.encodeRow(PRICE_COUNT, 1, 0, 0, 0));
                    sliceStore.upsertRow(Entity.PRICE.ordinal(), SyntheticFinvale.encodeRow(1, 1, 0, 1, 0));
                    SliceStorePropertyTest.commitNext(sliceStore);
                }
            });
            assertThat(explainProduct(sliceStore, busyLock)).contains("price (1)");
        }
    }

    private static String explainProduct(SliceStore sliceStore, Lock readLock) {
        return sliceStore
                .explainRow(0, Entity.PRODUCT.ordinal(), SyntheticFinvale.encodeKey(1), readLock)
                .lines()
                .getFirst();
    }

    @SuppressWarnings("serial")
    private static final class ObservedLock extends ReentrantLock {
        private final IntConsumer unlockListener;
        private int unlockCount;

        ObservedLock(IntConsumer unlockListener) {
            this.unlockListener = unlockListener;
        }

        @Override
        public void unlock() {
            super.unlock();
            unlockListener.accept(++unlockCount);
        }
    }
}
