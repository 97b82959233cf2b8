package dev.slicerelay.store.rows;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.TableDiff;
import dev.slicerelay.store.blocks.PackedBlock;
import dev.slicerelay.store.memory.PagedMemory;
import dev.slicerelay.store.memory.Prefetcher;
import dev.slicerelay.store.memory.Scalar;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Maps keys to dense ids, and each id to a record of the image log. The record is the row's image, or only the key if
 * the id was created for a reference. An id without a row keeps its key until it is {@link #retireId retired} and
 * reclaimed.
 */
public final class KeyIndex {
    public static final int NOT_FOUND = -1;

    private static final long HAS_ROW = RowLocations.HAS_ROW;
    private static final long KEY_ONLY = RowLocations.KEY_ONLY;
    private static final long QUEUED = 1L << 61;
    /** The id was retired again while queued, so its queue entry has too early a horizon. */
    private static final long REQUEUE = 1L << 60;

    private static final long ADDRESS_MASK = RowLocations.ADDRESS_MASK;

    final RowLocations locations;

    private final int owner;
    private final ImageLog log;

    private final IntConsumer retirementQueue;
    private final KeyMap keyMap;

    private final Scalar rowCount;

    private final List<IntPredicate> useMarkers = new ArrayList<>();
    /** Null in an index of keys without rows. */
    private @Nullable Table table;

    private int[] keyColumns = {};
    private @Nullable IndexLoader loader;

    public KeyIndex(int owner, PagedMemory memory, ImageLog log, IntConsumer retirementQueue) {
        this.owner = owner;
        this.log = log;
        this.retirementQueue = retirementQueue;
        keyMap = new KeyMap(memory, this::readKey);
        locations = new RowLocations(memory, log);
        rowCount = memory.createScalar();
    }

    /** Sets the table before any row is read or written, or switches to one with the same key. No image is rewritten. */
    public void bindTable(Table next) {
        if (table == null) {
            locations.findStaleGroups(getIdLimit());
        } else if (!TableDiff.between(table, next).keepsImages()) {
            log.changeLayout(owner, table, next);
        }
        table = next;
        keyColumns = next.keyColumns().stream().mapToInt(Integer::intValue).toArray();
    }

    private BlockFormats.Layout getLayout() {
        return new BlockFormats.Layout(
                owner,
                log.getView().getLayoutVersion(owner),
                requireNonNull(table).columns());
    }

    /** Returns the id of {@code key}, or {@link #NOT_FOUND}. Several threads may call it while none writes. */
    public int findId(byte[] key) {
        return keyMap.findId(key);
    }

    /**
     * As {@link #findId(byte[])} for at most {@link Prefetcher#GROUP_SIZE} keys, and faster. A null key is not found.
     */
    public int[] findIds(List<byte @Nullable []> keys) {
        return keyMap.findIds(keys, this::prefetchImages);
    }

    /** A shortcut of {@link #findIds} for keys of one long. A key that it does not find may still have an id. It never finds the least long. */
    public int[] findDenseIds(long[] keys) {
        return keyMap.findIdsInRange(keys);
    }

    public boolean readsRecordsForLookups() {
        return keyMap.readsRecordsForLookups();
    }

    /** Ends a chain of ids at their addresses. */
    public void prefetchAddresses(Prefetcher ids) {
        locations.prefetchEntries(ids);
    }

    /** Loads the start of the record of each id that is not {@link #NOT_FOUND}. They are at most {@link Prefetcher#GROUP_SIZE}. */
    public void prefetchImages(int[] ids) {
        if (ids.length > 1) {
            prefetchAddresses(new Prefetcher().startAt(ids, 0, ids.length));
        }
        long[] addresses = new long[ids.length];
        for (int index = 0; index < ids.length; index++) {
            addresses[index] =
                    ids[index] == NOT_FOUND ? RowImages.ABSENT : locations.getEntry(ids[index]) & ADDRESS_MASK;
        }
        log.prefetchImages(addresses);
    }

    public byte[] readKey(int id) {
        long entry = locations.getEntry(id);
        PackedBlock block = log.getView().findBlock(entry & ADDRESS_MASK);
        if (block != null) {
            return block.readColumns(block.getRank(Addresses.getGroupOffset(id)), keyColumns);
        }
        LogRecord record = log.readRecord(entry & ADDRESS_MASK);
        return (entry & KEY_ONLY) != 0
                ? record.payload()
                : RowWriter.extractKey(requireNonNull(table), log.getView().getImage(record));
    }

    /** Returns the id of {@code key}, and creates one without a row if there is none. */
    public int findOrAddId(byte[] key) {
        int id = findId(key);
        if (id == NOT_FOUND) {
            id = addId(key);
            locations.setEntry(id, KEY_ONLY | log.appendRecord(new LogRecord(owner, 0, id, 0, 0, key)));
        }
        return id;
    }

    /** Creates an id for a key that has none. {@link #writeImage} must follow before the next look-up. */
    public int addId(byte[] key) {
        return keyMap.addId(key);
    }

    /** Adds rows that cannot be found until {@link #finishLoad}, and returns the first of their consecutive ids. Thread-safe. */
    public int loadRows(List<byte[]> images) {
        return startLoad(images.size()).addRows(images);
    }

    private synchronized IndexLoader startLoad(int addedRowCount) {
        rowCount.getAndAdd(addedRowCount);
        if (loader == null) {
            loader = new IndexLoader(requireNonNull(table), new BlockLoader(log, locations, getLayout()));
        }
        return loader;
    }

    public void finishLoad() {
        if (loader != null) {
            loader.finishLoad(keyMap);
        }
        closeLoader();
    }

    /** Frees the memory of an unfinished load. */
    public void closeLoader() {
        try (IndexLoader _ = loader) {
            loader = null;
        }
    }

    /** Returns the exclusive upper bound of the ids. */
    public int getIdLimit() {
        return keyMap.getIdLimit();
    }

    public long getRowCount() {
        return rowCount.get();
    }

    /** Returns the address of the row's image, or {@link RowImages#ABSENT}. */
    public long getAddress(int id) {
        return toAddress(locations.getEntry(id));
    }

    /** As {@link #getAddress} for the first {@code count} of {@code ids}, and faster if they ascend. */
    public void copyAddresses(int[] ids, int count, long[] addresses) {
        locations.copyEntries(ids, count, addresses);
        for (int index = 0; index < count; index++) {
            addresses[index] = toAddress(addresses[index]);
        }
    }

    private static long toAddress(long entry) {
        return (entry & HAS_ROW) != 0 ? entry & ADDRESS_MASK : RowImages.ABSENT;
    }

    /** A row's image in the current layout, and the horizon at which the row was created. */
    @SuppressWarnings("ArrayRecordComponent")
    public record RowVersion(byte[] image, long createdHorizon) {}

    /** Reads an existing row. Several threads may call it while none writes. */
    public RowVersion readVersion(int id) {
        LogRecord current = log.readRecord(getAddress(id));
        return new RowVersion(log.getView().getImage(current), current.createdHorizon());
    }

    /** Stores a version from {@code horizon} of a row that exists since {@code createdHorizon}. */
    public void writeImage(int id, byte[] image, long horizon, long createdHorizon) {
        long entry = locations.getEntry(id);
        if ((entry & HAS_ROW) == 0) {
            rowCount.getAndAdd(1);
        }
        long address = log.appendRecord(
                new LogRecord(owner, log.getView().getLayoutVersion(owner), id, horizon, createdHorizon, image));
        locations.setEntry(id, (entry & (QUEUED | REQUEUE)) | HAS_ROW | address);
    }

    /**
     * As {@link #writeImage} for distinct rows. Where many are in one group, it packs that group at once, on all
     * processors. That changes the addresses of the group's other rows too.
     */
    public void writeImages(List<RowWrite> writes) {
        new GroupWriter(this, log).writeRows(writes);
    }

    void countNewRows(int count) {
        rowCount.getAndAdd(count);
    }

    /** Returns a row to the version that it had at the start of the batch, unless the batch has replaced that version's block. */
    public void restoreAddress(int id, long address) {
        if (Addresses.isInBlock(address)
                && Addresses.getBlockAddress(address) != locations.getBlockAddress(id >> PackedBlock.GROUP_SHIFT)) {
            return;
        }
        if (RowLocations.isRecord(address)) {
            log.addLiveFrame(log.getFrame(address));
        }
        locations.setEntry(id, (locations.getEntry(id) & ~ADDRESS_MASK) | address);
    }

    /** Deletes an existing row and retires its id. The last image stays as the record of the key. */
    public void deleteRow(int id) {
        locations.setEntry(id, locations.getEntry(id) & ~HAS_ROW);
        rowCount.getAndAdd(-1);
        retireId(id);
    }

    /** Declares that an id is in use while {@code marker} is true for it. */
    public void addUseMarker(IntPredicate marker) {
        useMarkers.add(marker);
    }

    public void removeUseMarker(IntPredicate marker) {
        useMarkers.remove(marker);
    }

    private boolean isUsed(int id) {
        for (IntPredicate marker : useMarkers) {
            if (marker.test(id)) {
                return true;
            }
        }
        return false;
    }

    /** Retires the ids in [fromId, toId) that have no row and are not in use, as after {@link #removeUseMarker}. */
    public void retireUnusedIds(int fromId, int toId) {
        for (int id = fromId; id < toId; id++) {
            long entry = locations.getEntry(id);
            if (entry != 0 && (entry & (HAS_ROW | QUEUED)) == 0 && !isUsed(id)) {
                retireId(id);
            }
        }
    }

    /** Makes the versions of the ids in [fromId, toId) garbage, in an index that gets no more look-ups. The range has whole groups. */
    public void discardIds(int fromId, int toId) {
        IntStream.range(fromId >> PackedBlock.GROUP_SHIFT, Math.ceilDiv(toId, PackedBlock.MAX_ROW_COUNT))
                .forEach(locations::discardGroup);
    }

    /** Frees the id once the committed horizon is released, unless it then has a row or is in use. */
    public void retireId(int id) {
        long entry = locations.getEntry(id);
        if ((entry & HAS_ROW) != 0) {
            return;
        }
        if ((entry & QUEUED) == 0) {
            retirementQueue.accept(id);
        }
        locations.setEntry(id, entry | ((entry & QUEUED) == 0 ? QUEUED : REQUEUE));
    }

    /** Processes an id that has left the retirement queue. */
    public void reclaimId(int id) {
        long entry = locations.getEntry(id);
        locations.setEntry(id, entry & ~(QUEUED | REQUEUE));
        // A restored index that has images and no table is being discarded, and cannot read their keys.
        if (entry == 0 || isUsed(id) || (table == null && (entry & KEY_ONLY) == 0)) {
            return;
        }
        if ((entry & (HAS_ROW | REQUEUE)) != 0) {
            retireId(id);
        } else {
            keyMap.removeId(id);
            locations.setEntry(id, 0);
        }
    }

    /** Adds up to {@code maxCount} groups that should be packed again to {@code rewrites}. */
    void addRewrites(List<GroupRewrite> rewrites, int maxCount) {
        for (int group : locations.takeStaleGroups(getIdLimit(), maxCount)) {
            addRewrite(rewrites, group);
        }
    }

    void addRewrite(List<GroupRewrite> rewrites, int group) {
        if (table != null) {
            rewrites.add(createRewrite(group));
        }
    }

    /** Several threads may call it while none writes. */
    GroupRewrite createRewrite(int group) {
        int[] ids = new int[PackedBlock.MAX_ROW_COUNT];
        Arrays.setAll(ids, offset -> (group << PackedBlock.GROUP_SHIFT) + offset);
        long[] entries = new long[ids.length];
        locations.copyEntries(ids, ids.length, entries);
        return new GroupRewrite(getLayout(), group, locations.getBlockAddress(group), entries);
    }

    /** Must precede a checkpoint. */
    public void flushAllocator() {
        locations.flushAllocator();
    }
}
