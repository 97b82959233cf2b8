package dev.slicerelay.ledger.compare;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.io.SpillBuffer;
import dev.slicerelay.ledger.window.DifferenceSink;
import dev.slicerelay.ledger.window.SliceView;
import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Table;
import dev.slicerelay.protocol.ComparisonQuery;
import dev.slicerelay.protocol.ComparisonQuery.Scope;
import dev.slicerelay.protocol.ComparisonScanner;
import dev.slicerelay.store.memory.Prefetcher;
import dev.slicerelay.store.rows.RowImages;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares one table of a {@link SliceView} with a remote one, in at most one scan of the view if they are equal and two otherwise.
 *
 * <p>It descends a tree of key hash buckets: the whole table, up to 2^{@value #MIDDLE_DEPTH} buckets, and leaves of at least
 * {@value #LEAF_ROW_COUNT} rows on average. The remote row count sets the depth of the leaves, so the first scan computes
 * their digests, whose sums are those of the other levels. The second scan finds the rows of the differing leaves, which
 * are compared by key. A table that is empty on the remote side needs no further query.
 */
final class TableComparison {
    private static final int LEAF_ROW_COUNT = 8;
    private static final int MIDDLE_DEPTH = 10;
    private static final int ALWAYS_LISTED_ROW_COUNT = 64;

    private final SliceHasher hasher;
    private final SliceView view;
    private final int tableIndex;
    private final Table table;
    private final DifferenceSink sink;
    private final SpillBuffer storage;

    /** The row ids of each unanswered key scope, by the scope's first bucket. */
    private final Map<Integer, SpillBuffer.Handle> localRowsByScope = new HashMap<>();

    /** The differing buckets found so far at the current depth. */
    private final BitSet differentBuckets = new BitSet();

    private long differentRowCount;
    private int unansweredScopeCount = 1;
    private SpillBuffer.@Nullable Handle leafDigests;
    private int leafDepth;
    private int remoteRowCount;

    /** A scope to ask for, and the estimated number of digests or keys in its answer. */
    record PendingScope(Scope scope, long entryCount) {}

    TableComparison(SliceHasher hasher, int tableIndex, DifferenceSink sink, SpillBuffer storage) {
        this.hasher = hasher;
        view = hasher.getView();
        this.tableIndex = tableIndex;
        this.sink = sink;
        this.storage = storage;
        table = view.getSchema().getTable(tableIndex);
    }

    long getRemoteRowCount() {
        return remoteRowCount;
    }

    /** Reads the answer to {@code scope}, which is {@link Scope#forTable} at first, and returns the scopes that follow. */
    List<PendingScope> processAnswer(Scope scope, ByteReader answer) {
        if (scope.splitBits() == ComparisonQuery.LIST_KEYS) {
            compareKeys(scope, ComparisonScanner.readKeys(table, answer));
            return List.of();
        }
        if (leafDigests == null) {
            compareWholeTable(answer);
        } else {
            compareDigests(
                    scope,
                    answer,
                    ByteBuffer.wrap(storage.readBytes(leafDigests)).asLongBuffer());
        }
        return --unansweredScopeCount > 0 || differentBuckets.isEmpty()
                ? List.of()
                : createScopes(scope.depth() + scope.splitBits());
    }

    /** A local digest is the sum of the row hashes plus the row count. */
    private void compareWholeTable(ByteReader answer) {
        remoteRowCount = answer.readInt(Integer.MAX_VALUE);
        long remoteDigest = answer.readFixedLong() + remoteRowCount;
        if (remoteRowCount == 0 && !hasher.isKnownEmpty(tableIndex)) {
            view.scanRows(tableIndex, -1, (row, address) -> sink.insertRow(tableIndex, row, address));
            return;
        }
        if (remoteRowCount == 0 || hasher.findDigest(tableIndex).equals(OptionalLong.of(remoteDigest))) {
            return;
        }
        int leafCount =
                Math.clamp(Integer.highestOneBit(remoteRowCount / LEAF_ROW_COUNT), 1, 1 << ComparisonQuery.MAX_DEPTH);
        leafDepth = Integer.numberOfTrailingZeros(leafCount);
        ByteBuffer bytes = ByteBuffer.allocate(leafCount * Long.BYTES);
        LongBuffer digests = bytes.asLongBuffer();
        hasher.scanHashes(tableIndex, (_, bucket, hash) -> {
            int leaf = bucket >>> (ComparisonQuery.MAX_DEPTH - leafDepth);
            digests.put(leaf, digests.get(leaf) + hash + 1);
        });
        long localDigest = sumDigests(digests, 0, 0);
        hasher.verifyDigest(tableIndex, localDigest);
        if (localDigest != remoteDigest) {
            leafDigests = storage.writeBytes(bytes.array());
            differentBuckets.set(0);
            differentRowCount = remoteRowCount;
        }
    }

    private void compareDigests(Scope scope, ByteReader answer, LongBuffer digests) {
        for (int parent : scope.buckets()) {
            for (int bucket = parent << scope.splitBits(); bucket < (parent + 1) << scope.splitBits(); bucket++) {
                int rowCount = answer.readInt(Integer.MAX_VALUE);
                if (answer.readFixedLong() + rowCount
                        != sumDigests(digests, scope.depth() + scope.splitBits(), bucket)) {
                    differentBuckets.set(bucket);
                    differentRowCount += rowCount;
                }
            }
        }
    }

    private long sumDigests(LongBuffer digests, int depth, int bucket) {
        long sum = 0;
        for (int leaf = bucket << (leafDepth - depth); leaf < (bucket + 1) << (leafDepth - depth); leaf++) {
            sum += digests.get(leaf);
        }
        return sum;
    }

    /** Returns the query scopes of the differing buckets, which have {@code depth}. */
    private List<PendingScope> createScopes(int depth) {
        int[] buckets = differentBuckets.stream().toArray();
        boolean listsKeys = depth == leafDepth || differentRowCount <= ALWAYS_LISTED_ROW_COUNT;
        int splitBits = depth == 0 ? Math.min(leafDepth, MIDDLE_DEPTH) : leafDepth - depth;
        long entriesPerBucket = listsKeys ? differentRowCount / buckets.length + 1 : 1L << splitBits;
        int bucketsPerScope = Math.clamp(
                (listsKeys ? Comparison.MAX_ANSWER_ENTRY_COUNT : ComparisonQuery.MAX_DIGEST_COUNT) / entriesPerBucket,
                1,
                ComparisonQuery.MAX_DIGEST_COUNT);
        List<Scope> scopes = new ArrayList<>();
        for (int start = 0; start < buckets.length; start += bucketsPerScope) {
            int[] part = Arrays.copyOfRange(buckets, start, Math.min(buckets.length, start + bucketsPerScope));
            scopes.add(new Scope(tableIndex, depth, part, listsKeys ? ComparisonQuery.LIST_KEYS : splitBits));
        }
        if (listsKeys) {
            partitionLocalRows(
                    depth, scopes.stream().mapToInt(scope -> scope.buckets()[0]).toArray());
        }
        differentBuckets.clear();
        differentRowCount = 0;
        unansweredScopeCount = scopes.size();
        return scopes.stream()
                .map(scope -> new PendingScope(scope, scope.buckets().length * entriesPerBucket))
                .toList();
    }

    /** Assigns the rows of the differing buckets to the key scopes that start at {@code firstBuckets}. */
    private void partitionLocalRows(int depth, int[] firstBuckets) {
        List<ByteWriter> partitions =
                Stream.generate(ByteWriter::new).limit(firstBuckets.length).toList();
        hasher.scanHashes(tableIndex, (row, deepestBucket, _) -> {
            int bucket = deepestBucket >>> (ComparisonQuery.MAX_DEPTH - depth);
            if (differentBuckets.get(bucket)) {
                int index = Arrays.binarySearch(firstBuckets, bucket);
                partitions.get(index >= 0 ? index : -index - 2).writeVarint(row);
            }
        });
        for (int index = 0; index < firstBuckets.length; index++) {
            localRowsByScope.put(
                    firstBuckets[index],
                    storage.writeBytes(partitions.get(index).toByteArray()));
        }
    }

    private void compareKeys(Scope scope, Map<ByteBuffer, Long> remoteHashes) {
        ByteReader localRows =
                new ByteReader(storage.readBytes(requireNonNull(localRowsByScope.remove(scope.buckets()[0]))));
        while (localRows.hasRemaining()) {
            IntArrayList rows = new IntArrayList();
            while (localRows.hasRemaining() && rows.size() < Prefetcher.GROUP_SIZE) {
                rows.add((int) localRows.readVarint());
            }
            compareRows(rows.toIntArray(), remoteHashes);
        }
        remoteHashes.keySet().forEach(key -> sink.deleteKey(tableIndex, key.array()));
    }

    /** Removes the keys of {@code rows} from {@code remoteHashes}. */
    private void compareRows(int[] rows, Map<ByteBuffer, Long> remoteHashes) {
        RowReader reader = new RowReader(table.columns());
        long[] addresses = view.findAddresses(tableIndex, rows);
        view.getImages().prefetchImages(addresses.clone());
        for (int index = 0; index < rows.length; index++) {
            int row = rows[index];
            long address = addresses[index];
            reader.wrap(view.getImages().readImage(address));
            Long remoteHash = remoteHashes.remove(ByteBuffer.wrap(RowWriter.encodeKey(table, reader)));
            if (remoteHash == null) {
                sink.insertRow(tableIndex, row, address);
            } else if (remoteHash != reader.computeHash()) {
                sink.updateRow(tableIndex, row, RowImages.ABSENT, address);
            }
        }
    }
}
