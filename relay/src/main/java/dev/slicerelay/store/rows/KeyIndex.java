package dev.slicerelay.store.rows;

import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.TableDiff;
import dev.slicerelay.store.blocks.PackedBlock;
import java.util.stream.IntStream;
import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.Table;
import dev.slicerelay.store.memory.PagedArray;
import dev.slicerelay.store.memory.PagedMemory;
import dev.slicerelay.store.memory.Prefetcher;
import dev.slicerelay.store.memory.Scalar;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Maps keys to dense ids, and each id to a record of the image log. The record is the row's image, or only the key if
 * the id was created for a reference. An id without a row keeps its key until it is {@link #retireId retired} and
 * reclaimed.
 *
 * <p>Memory holds 32 bits of hash for each key. That is a bijection of a key that is one 32-bit integer, so a table of
 * such keys needs no comparison; any other match is confirmed against the log.
 */
public final class KeyIndex {
    public static final int NOT_FOUND = -1;

    private static final long HAS_ROW = RowLocations.HAS_ROW;
    private static final long KEY_ONLY = 1L << 62;
    private static final long QUEUED = 1L << 61;
    /** The id was retired again while queued, so its queue entry has too early a horizon. */
    private static final long REQUEUE = 1L << 60;

    private static final long ADDRESS_MASK = RowLocations.ADDRESS_MASK;
    private static final long INEXACT_HASH = 1L << 32;

    final RowLocations locations;

private final int owner;
    private final ImageLog log;

    private final IntConsumer retirementQueue;
    private final HashChains chains;
    
    private final Scalar rowCount;
    private final Scalar hasInexactHashes;
    private final List<PagedArray> useMarkers = new ArrayList<>();
    /** Null in an index of keys without rows. */
private @Nullable Table table;

private @Nullable BlockLoader loader;

    public KeyIndex(int owner, PagedMemory memory, ImageLog log, IntConsumer retirementQueue) {
        this.owner = owner;
        this.log = log;
        this.retirementQueue = retirementQueue;
        chains = new HashChains(memory);
        locations = new RowLocations(memory, log);
        rowCount = memory.createScalar();
        hasInexactHashes = memory.createScalar();
    }

    /** Sets the table before any row is read or written, or switches to one with the same key. No image is rewritten. */
    public void bindTable(Table next) {
        if (table == null) {
            locations.findStaleGroups(getIdLimit());
        } else if (!TableDiff.between(table, next).keepsImages()) {
            log.changeLayout(owner, table, next);
        }
        table = next;
    }

    private BlockFormats.Layout getLayout() {
        return new BlockFormats.Layout(owner, log.getView().getLayoutVersion(owner), requireNonNull(table).columns());
    }

    /** Returns 32 bits of hash, and {@link #INEXACT_HASH} unless the key is the canonical image of one int. */
    private static long hashKey(byte[] key) {
        long zigzag = 0;
        int last = key.length - 1;
        boolean isInteger = last >= 1 && last <= 5 && key[0] == 0 && (last == 1 || key[last] != 0);
        for (int index = last; isInteger && index > 0; index--) {
            isInteger = (key[index] >= 0) == (index == last);
            zigzag = (zigzag << 7) | (key[index] & 0x7F);
        }
        if (!isInteger || zigzag >>> 32 != 0) {
            return INEXACT_HASH | (Hashing.hashBytes(key) >>> 32);
        }
        // Each step is invertible. Runs of 16 consecutive values share a cache line of buckets.
        int value = Integer.rotateRight((int) zigzag, 1);
        int mixed = ((value >>> 4) * 0x9E3779B1) & 0xFFFFFFF;
        mixed = ((mixed ^ (mixed >>> 14)) * 0x85EBCA6B) & 0xFFFFFFF;
        mixed ^= mixed >>> 14;
        return Integer.toUnsignedLong((mixed << 4) | ((value + (mixed >>> 24)) & 15));
    }

    /** Returns the id of {@code key}, or {@link #NOT_FOUND}. Several threads may call it while none writes. */
    public int findId(byte[] key) {
        long hash = hashKey(key);
        return confirmId(key, hash, chains.findFirst((int) hash));
    }

    /**
     * As {@link #findId(byte[])} for at most {@link Prefetcher#GROUP_SIZE} keys, and faster. A null key is not found.
     */
    public int[] findIds(List<byte @Nullable []> keys) {
        long[] hashes = new long[keys.size()];
        int[] storedHashes = new int[keys.size()];
        for (int index = 0; index < hashes.length; index++) {
            byte[] key = keys.get(index);
            hashes[index] = key == null ? 0 : hashKey(key);
            storedHashes[index] = (int) hashes[index];
        }
        int[] ids = chains.findFirstIds(storedHashes);
        if (hasInexactHashes.get() != 0) {
            prefetchImages(ids);
        }
        for (int index = 0; index < ids.length; index++) {
            byte[] key = keys.get(index);
            // Siblings are usually adjacent, which saves their look-ups.
            boolean isRepeated =
                    index > 0 && hashes[index] == hashes[index - 1] && Arrays.equals(key, keys.get(index - 1));
            ids[index] =
                    key == null ? NOT_FOUND : isRepeated ? ids[index - 1] : confirmId(key, hashes[index], ids[index]);
        }
        return ids;
    }

    public boolean readsRecordsForLookups() {
        return hasInexactHashes.get() != 0;
    }

    /** Ends a chain of ids at their addresses. */
    public void prefetchAddresses(Prefetcher ids) {
        locations.prefetchGroups(ids);
    }

    /** Loads the start of the record of each id that is not {@link #NOT_FOUND}. */
    public void prefetchImages(int[] ids) {
        long[] addresses = new long[ids.length];
        for (int index = 0; index < ids.length; index++) {
            addresses[index] = ids[index] == NOT_FOUND ? RowImages.ABSENT : locations.getEntry(ids[index]) & ADDRESS_MASK;
        }
        log.prefetchImages(addresses);
    }

    /** Returns the id of {@code key} among those with its hash, of which {@code firstId} is the first. */
    private int confirmId(byte[] key, long hash, int firstId) {
        boolean isExact = hash < INEXACT_HASH && hasInexactHashes.get() == 0;
        int id = firstId;
        while (id != NOT_FOUND && !isExact && !Arrays.equals(key, readKey(id))) {
            id = chains.findNext(id);
        }
        return id;
    }

    public byte[] readKey(int id) {
        long entry = locations.getEntry(id);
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
        return chains.addId(registerHash(hashKey(key)));
    }

    private int registerHash(long hash) {
        if (hash >= INEXACT_HASH) {
            hasInexactHashes.set(1);
        }
        return (int) hash;
    }

    /** Adds rows that cannot be found until {@link #finishLoad}, and returns the first of their consecutive ids. Thread-safe. */
    public int loadRows(List<byte[]> keys, List<byte[]> images) {
        long[] hashes = new long[keys.size()];
        for (int index = 0; index < hashes.length; index++) {
            hashes[index] = hashKey(keys.get(index));
        }
        int firstId;
BlockLoader blockLoader;
synchronized (chains) {
loader = loader == null ? new BlockLoader(log, locations, getLayout()) : loader;
blockLoader = loader;
            firstId = chains.getIdLimit();
            for (long hash : hashes) {
                chains.addUnlinkedId(registerHash(hash));
            }
            rowCount.getAndAdd(hashes.length);
        }
blockLoader.addRows(firstId, images);
        return firstId;
    }

    public void finishLoad() {
        if (loader != null) { loader.finishLoad(); loader = null; }
chains.linkAllIds();
    }

    /** Returns the exclusive upper bound of the ids. */
    public int getIdLimit() {
        return chains.getIdLimit();
    }

    public long getRowCount() {
        return rowCount.get();
    }

    /** Returns the address of the row's image, or {@link RowImages#ABSENT}. */
    public long getAddress(int id) {
        long entry = locations.getEntry(id);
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
        long address = log.appendRecord(new LogRecord(owner, log.getView().getLayoutVersion(owner), id, horizon, createdHorizon, image));
        locations.setEntry(id, (entry & (QUEUED | REQUEUE)) | HAS_ROW | address);
    }

    /** Returns a row to the version that it had at the start of the batch. */
    public void restoreAddress(int id, long address) {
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

    /** Declares that an id is in use while its int in {@code array} is not 0. */
    public void addUseMarker(PagedArray array) {
        useMarkers.add(array);
    }

    public void removeUseMarker(PagedArray array) {
        useMarkers.remove(array);
    }

    private boolean isUsed(int id) {
        for (PagedArray marker : useMarkers) {
            if (marker.getInt(id) != 0) {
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
        IntStream.range(fromId >> PackedBlock.GROUP_SHIFT, Math.ceilDiv(toId, PackedBlock.MAX_ROW_COUNT)).forEach(locations::discardGroup);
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
        if (entry == 0 || isUsed(id)) {
            return;
        }
        if ((entry & (HAS_ROW | REQUEUE)) != 0) {
            retireId(id);
        } else {
            locations.setEntry(id, 0);
            chains.removeId(id);
        }
    }

    /** Adds up to {@code maxCount} groups that should be packed again to {@code rewrites}. */
    void addRewrites(List<GroupRewrite> rewrites, int maxCount) {
        for (int group : locations.takeStaleGroups(getIdLimit(), maxCount)) {
            if (table != null) {
                long[] addresses = new long[PackedBlock.MAX_ROW_COUNT];
                Arrays.setAll(addresses, offset -> {
                    long entry = locations.getEntry((group << PackedBlock.GROUP_SHIFT) + offset);
                    return (entry & KEY_ONLY) != 0 ? 0 : entry & ADDRESS_MASK;
                });
                rewrites.add(new GroupRewrite(getLayout(), group, addresses));
            }
        }
    }

    /** Must precede a checkpoint. */
    public void flushAllocator() {
        locations.flushAllocator();
    }
}
