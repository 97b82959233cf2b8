package dev.slicerelay.store.rows;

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

    private static final long HAS_ROW = 1L << 63;
    private static final long KEY_ONLY = 1L << 62;
    private static final long QUEUED = 1L << 61;
    /** The id was retired again while queued, so its queue entry has too early a horizon. */
    private static final long REQUEUE = 1L << 60;

    private static final long ADDRESS_MASK = REQUEUE - 1;
    private static final long INEXACT_HASH = 1L << 32;

    private final int owner;
    private final ImageLog log;

    private final IntConsumer retirementQueue;
    private final HashChains chains;
    private final PagedArray entries;
    private final Scalar rowCount;
    private final Scalar hasInexactHashes;
    private final List<PagedArray> useMarkers = new ArrayList<>();
    private UnaryOperator<byte[]> keyExtractor = UnaryOperator.identity();

    public KeyIndex(int owner, PagedMemory memory, ImageLog log, IntConsumer retirementQueue) {
        this.owner = owner;
        this.log = log;
        this.retirementQueue = retirementQueue;
        chains = new HashChains(memory);
        entries = memory.createArray();
        rowCount = memory.createScalar();
        hasInexactHashes = memory.createScalar();
    }

    /** Sets the thread-safe function from a row image to its key, before any row is read. */
    public void setKeyExtractor(UnaryOperator<byte[]> extractor) {
        keyExtractor = extractor;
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
        ids.followRecords(entries, 2, 0, 0);
    }

    /** Loads the start of the record of each id that is not {@link #NOT_FOUND}. */
    public void prefetchImages(int[] ids) {
        long[] addresses = new long[ids.length];
        for (int index = 0; index < ids.length; index++) {
            addresses[index] = ids[index] == NOT_FOUND ? RowImages.ABSENT : entries.getLong(ids[index]) & ADDRESS_MASK;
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
        long entry = entries.getLong(id);
        LogRecord record = log.readRecord(entry & ADDRESS_MASK);
        return (entry & KEY_ONLY) != 0
                ? record.payload()
                : keyExtractor.apply(log.getView().getImage(record));
    }

    /** Returns the id of {@code key}, and creates one without a row if there is none. */
    public int findOrAddId(byte[] key) {
        int id = findId(key);
        if (id == NOT_FOUND) {
            id = addId(key);
            entries.setLong(id, KEY_ONLY | log.appendRecord(new LogRecord(owner, 0, id, 0, 0, key)));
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
        synchronized (chains) {
            firstId = chains.getIdLimit();
            for (long hash : hashes) {
                chains.addUnlinkedId(registerHash(hash));
            }
            rowCount.getAndAdd(hashes.length);
        }
        int layoutVersion = log.getView().getLayoutVersion(owner);
        long[] addresses = log.loadRecords(
                images.size(), index -> new LogRecord(owner, layoutVersion, firstId + index, 0, 0, images.get(index)));
        synchronized (entries) {
            for (int index = 0; index < addresses.length; index++) {
                entries.setLong((long) firstId + index, HAS_ROW | addresses[index]);
            }
        }
        return firstId;
    }

    public void finishLoad() {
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
        long entry = entries.getLong(id);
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
        ImageView view = log.getView();
        if (getAddress(id) == RowImages.ABSENT) {
            rowCount.getAndAdd(1);
        }
        replaceAddress(
                id,
                log.appendRecord(
                        new LogRecord(owner, view.getLayoutVersion(owner), id, horizon, createdHorizon, image)));
        entries.setLong(id, (entries.getLong(id) & ~KEY_ONLY) | HAS_ROW);
    }

    /** Makes later reads and writes use the layout of {@code next}, which has the key of {@code previous}. No image is rewritten. */
    public void changeLayout(Table previous, Table next) {
        log.changeLayout(owner, previous, next);
    }

    /** Returns a row to the version that it had at the start of the batch. */
    public void restoreAddress(int id, long address) {
        log.setLive(address, true);
        replaceAddress(id, address);
    }

    private void replaceAddress(int id, long address) {
        long entry = entries.getLong(id);
        if ((entry & ADDRESS_MASK) != 0) {
            log.setLive(entry & ADDRESS_MASK, false);
        }
        entries.setLong(id, (entry & ~ADDRESS_MASK) | address);
    }

    /** Deletes an existing row and retires its id. The last image stays as the record of the key. */
    public void deleteRow(int id) {
        entries.setLong(id, entries.getLong(id) & ~HAS_ROW);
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
            long entry = entries.getLong(id);
            if (entry != 0 && (entry & (HAS_ROW | QUEUED)) == 0 && !isUsed(id)) {
                retireId(id);
            }
        }
    }

    /** Makes the id's record garbage, in an index that gets no more look-ups. */
    public void discardRecord(int id) {
        replaceAddress(id, 0);
        entries.setLong(id, 0);
    }

    /** Frees the id once the committed horizon is released, unless it then has a row or is in use. */
    public void retireId(int id) {
        long entry = entries.getLong(id);
        if ((entry & HAS_ROW) != 0) {
            return;
        }
        if ((entry & QUEUED) == 0) {
            retirementQueue.accept(id);
        }
        entries.setLong(id, entry | ((entry & QUEUED) == 0 ? QUEUED : REQUEUE));
    }

    /** Processes an id that has left the retirement queue. */
    public void reclaimId(int id) {
        long entry = entries.getLong(id);
        entries.setLong(id, entry & ~(QUEUED | REQUEUE));
        if (entry == 0 || isUsed(id)) {
            return;
        }
        if ((entry & (HAS_ROW | REQUEUE)) != 0) {
            retireId(id);
        } else {
            log.setLive(entry & ADDRESS_MASK, false);
            entries.setLong(id, 0);
            chains.removeId(id);
        }
    }

    /** Copies the record at {@code address} to the end of the log, if its id still points to it. */
    void relocateRecord(long address, LogRecord record) {
        if ((entries.getLong(record.row()) & ADDRESS_MASK) == address) {
            replaceAddress(record.row(), log.appendRecord(record));
        }
    }
}
