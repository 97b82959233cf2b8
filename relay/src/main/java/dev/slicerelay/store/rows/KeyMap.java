package dev.slicerelay.store.rows;

import static dev.slicerelay.store.rows.KeyIndex.NOT_FOUND;
import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.store.memory.PackedArray;
import dev.slicerelay.store.memory.PagedArray;
import dev.slicerelay.store.memory.PagedMemory;
import dev.slicerelay.store.memory.Prefetcher;
import dev.slicerelay.store.memory.Scalar;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Allocates the dense ids of a {@link KeyIndex} and finds them by key.
 *
 * <p>If the keys are integers that fill at least an eighth of their range, as those of a sequence do, a {@link PackedArray} holds
 * the id of each value in that range. It takes almost no memory while the ids follow the keys. All other keys are in {@link HashChains},
 * which hold 32 bits of hash for each. That identifies one 32-bit integer, and any other match is confirmed against the log.
 */
final class KeyMap {
    /** The result of {@link #parseInteger} for any other key. The one integer with this value is hashed too. */
    static final long NOT_INTEGER = Long.MIN_VALUE;

    private static final long INEXACT_HASH = 1L << 32;
    private static final int MAX_VALUES_PER_ID = 8;
    private static final int MIN_RANGE_LENGTH = 1 << 16;
    private static final int MEDIAN_SAMPLE_COUNT = 101;

    private final IntFunction<byte[]> keysById;
    private final HashChains chains;
    private final Scalar hasInexactHashes;

    /** Without a range, each node of {@link #chains} is an id, and the remaining fields are unused. */
    private final Scalar hasRange;

    private final Scalar rangeStart;

    /** By a key's offset in the range, its id plus one. */
    private final PackedArray idsByOffset;

    private final PagedArray idsByNode;
    private final PagedArray freeIds;
    private final Scalar freeIdCount;
    private final Scalar idLimit;

    KeyMap(PagedMemory memory, IntFunction<byte[]> keysById) {
        this.keysById = keysById;
        chains = new HashChains(memory);
        hasInexactHashes = memory.createScalar();
        hasRange = memory.createScalar();
        rangeStart = memory.createScalar();
        idsByOffset = memory.createPackedArray();
        idsByNode = memory.createArray();
        freeIds = memory.createArray();
        freeIdCount = memory.createScalar();
        idLimit = memory.createScalar();
    }

    /** Returns the value of a key that is the canonical image of one long. */
    private static long parseInteger(byte[] key) {
        long zigzag = 0;
        int last = key.length - 1;
        boolean isInteger = last >= 1 && last <= 9 && key[0] == 0 && (last == 1 || key[last] != 0);
        for (int index = last; isInteger && index > 0; index--) {
            isInteger = (key[index] >= 0) == (index == last);
            zigzag = (zigzag << 7) | (key[index] & 0x7F);
        }
        return isInteger ? ByteReader.decodeZigzag(zigzag) : NOT_INTEGER;
    }

    /** Returns what {@link #parseInteger} gives for the key of one long, which is no integer if its image needs ten bytes. */
    static long toInteger(long value) {
        return ByteWriter.toZigzag(value) < 0 ? NOT_INTEGER : value;
    }

    private static long hashKey(byte[] key, long integer) {
        return integer == NOT_INTEGER ? INEXACT_HASH | (Hashing.hashBytes(key) >>> 32) : hashInteger(integer);
    }

    /** Returns 32 bits of hash, and {@link #INEXACT_HASH} unless they are a bijection of {@code integer}. */
    private static long hashInteger(long integer) {
        int value = (int) integer;
        if (value != integer) {
            return INEXACT_HASH | (Hashing.addLong(0, integer) >>> 32);
        }
        // Each step is invertible. Runs of 16 consecutive values share a cache line of buckets.
        int mixed = ((value >>> 4) * 0x9E3779B1) & 0xFFFFFFF;
        mixed = ((mixed ^ (mixed >>> 14)) * 0x85EBCA6B) & 0xFFFFFFF;
        mixed ^= mixed >>> 14;
        return Integer.toUnsignedLong((mixed << 4) | ((value + (mixed >>> 24)) & 15));
    }

    int getIdLimit() {
        return hasRange.get() == 0 ? chains.getIdLimit() : (int) idLimit.get();
    }

    boolean readsRecordsForLookups() {
        return hasInexactHashes.get() != 0;
    }

    /** Returns the offset of {@code integer} in the range, which grows with the ids, or a negative number. */
    private int findOffset(long integer) {
        long offset = integer - rangeStart.get();
        long length = Math.min(Integer.MAX_VALUE, MIN_RANGE_LENGTH + MAX_VALUES_PER_ID * idLimit.get());
        return hasRange.get() != 0 && integer != NOT_INTEGER && offset >= 0 && offset < length
                ? (int) offset
                : NOT_FOUND;
    }

    private int findInRange(long integer) {
        int offset = findOffset(integer);
        return offset < 0 ? NOT_FOUND : idsByOffset.getInt(offset) - 1;
    }

    private int toId(int node) {
        return hasRange.get() == 0 || node == NOT_FOUND ? node : idsByNode.getInt(node);
    }

    int findId(byte[] key) {
        long integer = parseInteger(key);
        int id = findInRange(integer);
        // A key stays hashed when the range grows over it.
        if (id != NOT_FOUND || chains.getIdLimit() == 0) {
            return id;
        }
        long hash = hashKey(key, integer);
        return confirmId(key, hash, chains.findFirst((int) hash));
    }

    /** As {@link #findId} for each key that is not null. {@code recordPrefetcher} gets the ids whose keys it is about to read. */
    int[] findIds(List<byte @Nullable []> keys, Consumer<int[]> recordPrefetcher) {
        long[] integers = new long[keys.size()];
        for (int index = 0; index < integers.length; index++) {
            byte[] key = keys.get(index);
            integers[index] = key == null ? NOT_INTEGER : parseInteger(key);
        }
        int[] ids = new int[integers.length];
        Arrays.setAll(ids, index -> findOffset(integers[index]));
        new Prefetcher().startAt(ids, 0, ids.length).followLinks(idsByOffset).copyIds(ids);
        if (chains.getIdLimit() > 0) {
            findHashedIds(keys, integers, ids, recordPrefetcher);
        }
        return ids;
    }

    /** Returns the id of each of {@code integers} that the range has, and {@link KeyIndex#NOT_FOUND} for the others. */
    int[] findIdsInRange(long[] integers) {
        int[] ids = new int[integers.length];
        for (int index = 0; index < ids.length; index++) {
            ids[index] = findOffset(toInteger(integers[index]));
        }
        new Prefetcher().mapIds(ids, offsets -> offsets.followLinks(idsByOffset));
        return ids;
    }

    private void findHashedIds(
            List<byte @Nullable []> keys, long[] integers, int[] ids, Consumer<int[]> recordPrefetcher) {
        int[] indexes = new int[ids.length];
        long[] hashes = new long[ids.length];
        int count = 0;
        for (int index = 0; index < ids.length; index++) {
            byte[] key = keys.get(index);
            if (key != null && ids[index] == NOT_FOUND) {
                indexes[count] = index;
                hashes[count++] = hashKey(key, integers[index]);
            }
        }
        int[] storedHashes = new int[count];
        Arrays.setAll(storedHashes, item -> (int) hashes[item]);
        int[] nodes = chains.findFirstIds(storedHashes);
        if (readsRecordsForLookups()) {
            recordPrefetcher.accept(Arrays.stream(nodes).map(this::toId).toArray());
        }
        for (int item = 0; item < count; item++) {
            byte[] key = requireNonNull(keys.get(indexes[item]));
            // Siblings are usually adjacent, which saves their look-ups.
            boolean isRepeated =
                    item > 0 && hashes[item] == hashes[item - 1] && Arrays.equals(key, keys.get(indexes[item - 1]));
            ids[indexes[item]] = isRepeated ? ids[indexes[item - 1]] : confirmId(key, hashes[item], nodes[item]);
        }
    }

    /** Returns the id of {@code key} among the nodes with its hash, of which {@code firstNode} is the first. */
    private int confirmId(byte[] key, long hash, int firstNode) {
        boolean isExact = hash < INEXACT_HASH && !readsRecordsForLookups();
        int node = firstNode;
        while (node != NOT_FOUND && !isExact && !Arrays.equals(key, keysById.apply(toId(node)))) {
            node = chains.findNext(node);
        }
        return toId(node);
    }

    /** Creates an id for a key that has none. The first key of an empty map decides whether it has a range. */
    int addId(byte[] key) {
        long integer = parseInteger(key);
        if (getIdLimit() == 0 && integer == (int) integer) {
            hasRange.set(1);
            // The rows of a new table may arrive somewhat out of order.
            rangeStart.set(integer >= 0 && integer < 64L * MIN_RANGE_LENGTH ? 0 : integer - MIN_RANGE_LENGTH / 2);
        }
        if (hasRange.get() == 0) {
            return chains.addId(registerHash(hashKey(key, integer)));
        }
        HashChains.requireIdLimit(getIdLimit() + 1L);
        int id = freeIdCount.get() > 0 ? freeIds.getInt(freeIdCount.getAndAdd(-1) - 1) : (int) idLimit.getAndAdd(1);
        if (findOffset(integer) >= 0) {
            idsByOffset.setInt(findOffset(integer), id + 1);
        } else {
            idsByNode.setInt(chains.addId(registerHash(hashKey(key, integer))), id);
        }
        return id;
    }

    private int registerHash(long hash) {
        if (hash >= INEXACT_HASH) {
            hasInexactHashes.set(1);
        }
        return (int) hash;
    }

    /** Frees an id, whose key must still be readable. */
    void removeId(int id) {
        if (hasRange.get() == 0) {
            chains.removeId(id);
            return;
        }
        byte[] key = keysById.apply(id);
        long integer = parseInteger(key);
        if (findInRange(integer) == id) {
            idsByOffset.setInt(findOffset(integer), 0);
        } else {
            int node = chains.findFirst((int) hashKey(key, integer));
            while (idsByNode.getInt(node) != id) {
                node = chains.findNext(node);
            }
            chains.removeId(node);
        }
        freeIds.setInt(freeIdCount.getAndAdd(1), id);
    }

    /** Returns the element of {@link #loadHashes} for a key. */
    static long computeLoadedHash(byte[] key) {
        return hashKey(key, parseInteger(key));
    }

    /** Fills an empty map with {@code idCount} ids, from the {@link #computeLoadedHash hash} of each. */
    void loadHashes(IntToLongFunction hashesById, int idCount) {
        chains.reserveIds(idCount);
        for (int id = 0; id < idCount; id++) {
            chains.addUnlinkedId(registerHash(hashesById.applyAsLong(id)));
        }
        chains.linkAllIds();
    }

    /** Fills an empty map with {@code idCount} ids, from the {@link #toInteger integer} of each. */
    void loadIntegers(PagedArray integersById, int idCount) {
        IntToLongFunction hashesById = id -> integersById.getLong(id) == NOT_INTEGER
                ? computeLoadedHash(keysById.apply(id))
                : hashInteger(integersById.getLong(id));
        long median = IntStream.range(0, MEDIAN_SAMPLE_COUNT)
                .mapToLong(sample -> integersById.getLong((long) sample * idCount / MEDIAN_SAMPLE_COUNT))
                .sorted()
                .toArray()[MEDIAN_SAMPLE_COUNT / 2];
        long radius = Math.min(Integer.MAX_VALUE, (long) MAX_VALUES_PER_ID * idCount) / 2 - 1;
        long minimum = median;
        long nearCount = 0;
        for (int id = 0; id < idCount && median != NOT_INTEGER; id++) {
            long integer = integersById.getLong(id);
            if (integer >= median - radius && integer <= median + radius) {
                minimum = Math.min(minimum, integer);
                nearCount++;
            }
        }
        if (4 * nearCount < 3L * idCount) {
            loadHashes(hashesById, idCount);
            return;
        }
        hasRange.set(1);
        rangeStart.set(minimum);
        idLimit.set(idCount);
        try (PagedMemory temporary = new PagedMemory()) {
            PagedArray plainIds = temporary.createArray();
            int length = 0;
            for (int id = 0; id < idCount; id++) {
                int offset = findOffset(integersById.getLong(id));
                if (offset >= 0) {
                    plainIds.setInt(offset, id + 1);
                    length = Math.max(length, offset + 1);
                } else {
                    idsByNode.setInt(chains.addId(registerHash(hashesById.applyAsLong(id))), id);
                }
            }
            idsByOffset.loadInts(plainIds, length);
        }
    }
}
