package dev.slicerelay.ledger;

import dev.slicerelay.closure.ChangeSet;
import dev.slicerelay.closure.Slices;
import dev.slicerelay.model.Position;
import dev.slicerelay.store.OfficeSets;
import dev.slicerelay.store.RowImages;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One horizon's changes, linked to the next horizon, with an index from offices to the entries that concern them. */
final class Batch {
    private static final int MIN_BLOCK_SIZE = 8;
    private static final int MAX_BLOCK_COUNT = 2048;
    private static final int BLOCKS_PER_TASK = 8;
    private static final int MIN_PARALLEL_ENTRY_COUNT = 1 << 15;

    private final Position position;
    private final ChangeSet changes;
    private final OfficeSets sets;
    private final long publishedNanos;
    private final int[] toggledSlots;
    private final int blockSize;
    private final int blockCount;
    /** The union of the old and new office sets of each block of entries, at {@code word * blockCount + block}. */
    private final long[] blockOffices;

    private volatile @Nullable Batch next;

    Batch(Position position, ChangeSet changes, Slices slices, long publishedNanos) {
        this.position = position;
        this.changes = changes;
        this.sets = slices.getSets();
        this.publishedNanos = publishedNanos;
        toggledSlots = changes.getToggledSlots();
        blockSize = Math.max(MIN_BLOCK_SIZE, Math.ceilDiv(changes.size(), MAX_BLOCK_COUNT));
        blockCount = Math.ceilDiv(changes.size(), blockSize);
        int wordCount = Math.ceilDiv(slices.getSlotLimit(), Long.SIZE);
        blockOffices = new long[wordCount * blockCount];
        IntStream tasks = IntStream.range(0, Math.ceilDiv(blockCount, BLOCKS_PER_TASK));
        (changes.size() < MIN_PARALLEL_ENTRY_COUNT ? tasks : tasks.parallel())
                .forEach(task -> indexBlocks(task * BLOCKS_PER_TASK, new long[wordCount]));
    }

    Position getPosition() {
        return position;
    }

    ChangeSet getChanges() {
        return changes;
    }

    long getPublishedNanos() {
        return publishedNanos;
    }

    @Nullable
    Batch getNext() {
        return next;
    }

    void setNext(Batch batch) {
        next = batch;
    }

    /** Returns whether the batch may have created or deleted the office, whose slot may be {@link Slices#NOT_FOUND}. */
    boolean togglesOffice(int slot) {
        for (int toggled : toggledSlots) {
            if (toggled == slot || slot == Slices.NOT_FOUND) {
                return true;
            }
        }
        return false;
    }

    /** Returns an upper bound of the number of entries that concern the office. */
    int estimateEntryCount(int slot) {
        int count = 0;
        for (int block = 0; block < blockCount; block++) {
            count += concernsOffice(block, slot) ? blockSize : 0;
        }
        return count;
    }

    /** Visits the rows that were in the office's slice before or after the batch, by table and row id. */
    void scanChanges(int slot, RowChangeConsumer consumer) {
        for (int block = 0; block < blockCount; block++) {
            if (concernsOffice(block, slot)) {
                scanBlock(block, slot, consumer);
            }
        }
    }

    private void scanBlock(int block, int slot, RowChangeConsumer consumer) {
        int oldSet = OfficeSets.EMPTY;
        int newSet = OfficeSets.EMPTY;
        boolean before = false;
        boolean after = false;
        for (int entry = block * blockSize, end = getBlockEnd(block); entry < end; entry++) {
            if (changes.getOldSet(entry) != oldSet || changes.getNewSet(entry) != newSet) {
                oldSet = changes.getOldSet(entry);
                newSet = changes.getNewSet(entry);
                before = sets.containsOffice(oldSet, slot);
                after = oldSet == newSet ? before : sets.containsOffice(newSet, slot);
            }
            long oldAddress = before ? changes.getOldAddress(entry) : RowImages.ABSENT;
            long newAddress = after ? changes.getNewAddress(entry) : RowImages.ABSENT;
            if (oldAddress != newAddress) {
                consumer.accept(changes.getTable(entry), changes.getRow(entry), oldAddress, newAddress);
            }
        }
    }

    private boolean concernsOffice(int block, int slot) {
        int index = (slot >> 6) * blockCount + block;
        return slot >= 0 && index < blockOffices.length && (blockOffices[index] & (1L << slot)) != 0;
    }

    private int getBlockEnd(int block) {
        return Math.min(changes.size(), (block + 1) * blockSize);
    }

    private void indexBlocks(int firstBlock, long[] words) {
        int endBlock = Math.min(blockCount, firstBlock + BLOCKS_PER_TASK);
        changes.prefetchSets(sets, firstBlock * blockSize, getBlockEnd(endBlock - 1));
        for (int block = firstBlock; block < endBlock; block++) {
            indexBlock(block, words);
        }
    }

    private void indexBlock(int block, long[] words) {
        int oldSet = OfficeSets.EMPTY;
        int newSet = OfficeSets.EMPTY;
        for (int entry = block * blockSize, end = getBlockEnd(block); entry < end; entry++) {
            if (changes.getOldSet(entry) != oldSet) {
                oldSet = changes.getOldSet(entry);
                addOffices(block, oldSet, words);
            }
            if (changes.getNewSet(entry) != newSet && changes.getNewSet(entry) != oldSet) {
                newSet = changes.getNewSet(entry);
                addOffices(block, newSet, words);
            }
        }
    }

    private void addOffices(int block, int set, long[] words) {
        sets.copyWords(set, words);
        for (int word = 0; word < words.length; word++) {
            blockOffices[word * blockCount + block] |= words[word];
        }
    }

    /** Receives a row's versions as one office sees them: {@link RowImages#ABSENT} outside its slice. */
    @FunctionalInterface
    interface RowChangeConsumer {
        void accept(int table, int row, long oldAddress, long newAddress);
    }
}
