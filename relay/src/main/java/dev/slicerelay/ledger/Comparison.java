package dev.slicerelay.ledger;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.protocol.InventoryQuery;
import dev.slicerelay.protocol.InventoryQuery.Scope;
import dev.slicerelay.protocol.InventoryScanner;
import dev.slicerelay.protocol.RowSource;
import dev.slicerelay.store.RowImages;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Finds the difference between a {@link SliceView} and a remote set of rows, with traffic that follows its size.
 *
 * <p>It compares a digest of each table, splits the tables that differ into buckets by key hash, splits the buckets that
 * differ again, and lists keys only in buckets of about {@value #LEAF_ROW_COUNT} rows. A bucket that is empty on the remote
 * side needs no further question, so a first load takes one round trip.
 */
public final class Comparison {
    private static final int LEAF_ROW_COUNT = 16;
    private static final int FIRST_SPLIT_BITS = 10;
    private static final int MAX_SPLIT_BITS = 16;
    private static final int ALWAYS_LISTED_ROW_COUNT = 64;
    private static final int MAX_ANSWER_ENTRY_COUNT = 1 << 19;

    private final SliceView view;
    private final DifferenceSink sink;
    private final Deque<PendingScope> pending = new ArrayDeque<>();
    private InventoryQuery query;
    private long remoteRowCount;

    private record PendingScope(Scope scope, long entryCount) {}

    /** Starts a comparison that expects the answer to {@link #createFirstQuery}. */
    public Comparison(SliceView view, DifferenceSink sink) {
        this.view = view;
        this.sink = sink;
        query = createFirstQuery(view.getSchema());
    }

    public static InventoryQuery createFirstQuery(Schema schema) {
        return new InventoryQuery(IntStream.range(0, schema.tables().size())
                .mapToObj(table -> new Scope(table, 0, new int[] {0}, 0))
                .toList());
    }

    /** Compares {@code view} with rows that this process can read. */
    public static void compareRows(SliceView view, RowSource rows, DifferenceSink sink) {
        Comparison comparison = new Comparison(view, sink);
        while (!comparison.isComplete()) {
            comparison.processAnswer(computeAnswer(view.getSchema(), rows, comparison.getQuery()));
        }
    }

    /** Returns the query whose answer is expected next. */
    public InventoryQuery getQuery() {
        return query;
    }

    public boolean isComplete() {
        return query.scopes().isEmpty();
    }

    public long getRemoteRowCount() {
        return remoteRowCount;
    }

    /** Processes the concatenated pages of the answer to {@link #getQuery}. */
    public void processAnswer(byte[] answer) {
        ByteReader input = new ByteReader(answer);
        for (Scope scope : query.scopes()) {
            if (scope.splitBits() == InventoryQuery.LIST_KEYS) {
                compareKeys(scope, readKeys(scope, input));
            } else {
                compareDigests(scope, input);
            }
        }
        List<Scope> scopes = new ArrayList<>();
        for (long entryCount = 0; entryCount < MAX_ANSWER_ENTRY_COUNT && !pending.isEmpty(); ) {
            PendingScope next = pending.removeLast();
            scopes.add(next.scope());
            entryCount += next.entryCount();
        }
        query = new InventoryQuery(scopes);
    }

    private void compareDigests(Scope scope, ByteReader remote) {
        int splitBits = scope.splitBits();
        IntArrayList missingBuckets = new IntArrayList();
        IntArrayList differentBuckets = new IntArrayList();
        long differentRowCount = 0;
        ByteReader local = null;
        for (int index = 0; index < (scope.buckets().length << splitBits); index++) {
            int bucket = (scope.buckets()[index >>> splitBits] << splitBits) | (index & ((1 << splitBits) - 1));
            int count = remote.readInt(Integer.MAX_VALUE);
            long sum = remote.readFixedLong();
            boolean wholeTable = scope.depth() + splitBits == 0;
            remoteRowCount += wholeTable ? count : 0;
            if (wholeTable && count == 0) {
                SortedInserts.insertTable(view, scope.table(), sink);
                return;
            }
            if (local == null) {
                local = new ByteReader(computeAnswer(view.getSchema(), view, new InventoryQuery(List.of(scope))));
            }
            long localCount = local.readVarint();
            if (local.readFixedLong() != sum || localCount != count) {
                (count == 0 ? missingBuckets : differentBuckets).add(bucket);
                differentRowCount += count;
            }
        }
        int depth = scope.depth() + splitBits;
        if (!missingBuckets.isEmpty()) {
            compareKeys(
                    new Scope(scope.table(), depth, missingBuckets.toIntArray(), InventoryQuery.LIST_KEYS),
                    new HashMap<>());
        }
        if (!differentBuckets.isEmpty()) {
            enqueueScopes(scope.table(), depth, differentBuckets.toIntArray(), differentRowCount);
        }
    }

    private void enqueueScopes(int table, int depth, int[] buckets, long rowCount) {
        long rowsPerBucket = Math.ceilDiv(rowCount, buckets.length);
        int neededBits = Long.SIZE - 1 - Long.numberOfLeadingZeros(rowsPerBucket / LEAF_ROW_COUNT);
        int splitBits = Math.min(
                neededBits, Math.min(depth == 0 ? FIRST_SPLIT_BITS : MAX_SPLIT_BITS, InventoryQuery.MAX_DEPTH - depth));
        boolean listKeys = splitBits <= 0 || rowCount <= ALWAYS_LISTED_ROW_COUNT;
        long entriesPerBucket = listKeys ? rowsPerBucket : 1L << splitBits;
        int bucketsPerScope = (int)
                Math.max(1, (listKeys ? MAX_ANSWER_ENTRY_COUNT : InventoryQuery.MAX_DIGEST_COUNT) / entriesPerBucket);
        for (int start = 0; start < buckets.length; start += bucketsPerScope) {
            int[] part = Arrays.copyOfRange(buckets, start, Math.min(buckets.length, start + bucketsPerScope));
            pending.add(new PendingScope(
                    new Scope(table, depth, part, listKeys ? InventoryQuery.LIST_KEYS : splitBits),
                    part.length * entriesPerBucket));
        }
    }

    private Map<ByteBuffer, Long> readKeys(Scope scope, ByteReader input) {
        RowReader validator = RowReader.forKeys(view.getSchema().getTable(scope.table()));
        Map<ByteBuffer, Long> hashes = new LinkedHashMap<>();
        for (byte[] key = input.readBytes(); key.length > 0; key = input.readBytes()) {
            validator.wrap(key);
            hashes.put(ByteBuffer.wrap(key), input.readFixedLong());
        }
        return hashes;
    }

    private void compareKeys(Scope scope, Map<ByteBuffer, Long> remoteHashes) {
        Table table = view.getSchema().getTable(scope.table());
        RowReader reader = new RowReader(table.columns());
        view.scanRows(scope.table(), -1, (row, address) -> {
            reader.wrap(view.getImages().readImage(address));
            if (Arrays.binarySearch(scope.buckets(), InventoryScanner.computeBucket(table, reader, scope.depth()))
                    >= 0) {
                Long remoteHash = remoteHashes.remove(ByteBuffer.wrap(RowWriter.encodeKey(table, reader)));
                if (remoteHash == null) {
                    sink.insertRow(scope.table(), row, address);
                } else if (remoteHash != reader.computeHash()) {
                    sink.updateRow(scope.table(), row, RowImages.ABSENT, address);
                }
            }
        });
        remoteHashes.keySet().forEach(key -> sink.deleteKey(scope.table(), key.array()));
    }

    private static byte[] computeAnswer(Schema schema, RowSource rows, InventoryQuery query) {
        ByteWriter answer = new ByteWriter();
        InventoryScanner.answerQuery(schema, rows, query, (page, _) -> answer.writeRaw(page, 0, page.length));
        return answer.toByteArray();
    }
}
