package dev.slicerelay.edge;

import dev.slicerelay.capture.DeliveryPolicy;
import dev.slicerelay.closure.ChangeSet;
import dev.slicerelay.closure.Slices;
import dev.slicerelay.closure.TableStore;
import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.replica.StoreReplica;
import dev.slicerelay.store.memory.Prefetcher;
import dev.slicerelay.store.sets.OfficeSets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** The store that a parent reads for an edge, under one schema. Thread-safe. */
record ParentStore(StoreReplica.Published<?> published) {
    /** Up to this many offices are scanned one by one, which skips most pages and reads no other office's sets. */
    static final int MAX_SINGLY_SCANNED_COUNT = 8;

    /** The store has changed its schema, or no longer has the changes that an update needs. The update starts again. */
    static final class ObsoleteUpdateException extends RuntimeException {
        private static final long serialVersionUID = 1;

        ObsoleteUpdateException(String message) {
            super(message);
        }
    }

    TableStore getStore() {
        return published.store();
    }

    Ledger getLedger() {
        return published.ledger();
    }

    Schema getSchema() {
        return getLedger().getSchema();
    }

    /** Returns the index of the table of a {@link ChangeSet#packRow packed row}, or {@link Slices#NOT_FOUND} if offices do not have it. */
    int findTable(long packedRow) {
        return getLedger().getTableIndexes().findIndex((int) (packedRow >>> Integer.SIZE));
    }

    byte[] readKey(int table, long address) {
        return RowWriter.extractKey(
                getSchema().getTable(table), getLedger().getImages().readImage(address));
    }

    /** Returns the policy of the batch after {@code horizon}, with the pauses that have begun since, or null if it is not known. */
    @Nullable
    DeliveryPolicy findPolicy(long horizon) {
        Map.Entry<Long, DeliveryPolicy> entry = published.policies().floorEntry(horizon);
        if (entry == null) {
            return null;
        }
        DeliveryPolicy latest = published.policies().lastEntry().getValue();
        return latest.equals(entry.getValue()) ? latest : entry.getValue().withPausesOf(latest);
    }

    /** Passing this check shows that every batch that was seen before it has this schema. */
    void checkSchema() {
        if (getLedger().hasSuccessor()) {
            throw new ObsoleteUpdateException("the schema has changed");
        }
    }

    /** Runs {@code reader} while the store is at the ledger's head. */
    void readHead(Runnable reader) {
        published.readLock().lock();
        try {
            checkSchema();
            reader.run();
        } finally {
            published.readLock().unlock();
        }
    }

    /**
     * Visits the rows of the offices with {@code slots}, which are in {@code scope}, as {@link Slices#scanRows} does. It may repeat a row, and
     * visits others too beyond {@link #MAX_SINGLY_SCANNED_COUNT} offices. Only for {@link #readHead}.
     */
    void scanRange(
            Scope scope,
            BitSet slots,
            int table,
            int fromRow,
            int toRow,
            long changedAfter,
            Slices.RowConsumer consumer) {
        if (slots.cardinality() <= MAX_SINGLY_SCANNED_COUNT) {
            slots.stream().forEach(slot -> getStore().scanRows(table, fromRow, toRow, slot, changedAfter, consumer));
        } else {
            getStore().scanSets(table, fromRow, toRow, scope.getProjection()::mayHaveTargets, changedAfter, consumer);
        }
    }

    /** Returns the sets of the rows with the indexes below {@code rowCount}. Only for {@link #readHead}. */
    int[] readSets(int rowCount, IntUnaryOperator tables, IntUnaryOperator rows) {
        int[] sets = new int[rowCount];
        Arrays.setAll(sets, index -> getStore().getSet(tables.applyAsInt(index), rows.applyAsInt(index)));
        return sets;
    }

    /** Loads the elements of {@code sets} in [start, start + {@link Prefetcher#GROUP_SIZE}) into the cache. Only for {@link #readHead}. */
    void prefetchSets(int[] sets, int start) {
        getStore()
                .getSets()
                .prefetchSets(
                        new Prefetcher().startAt(sets, start, Math.min(sets.length, start + Prefetcher.GROUP_SIZE)));
    }

    /** Returns the set of a row, which may be {@link Slices#NOT_FOUND}. Only for {@link #readHead}. */
    int readSet(int table, int row) {
        return row == Slices.NOT_FOUND ? OfficeSets.EMPTY : getStore().getSet(table, row);
    }
}
