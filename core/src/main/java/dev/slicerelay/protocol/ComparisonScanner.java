package dev.slicerelay.protocol;

import dev.slicerelay.io.SpillBuffer;
import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Answers the {@link ComparisonQuery queries} of one comparison. Offices and the source are both compared through this one
 * computation. Not thread-safe.
 *
 * <p>The answer is a byte stream, cut into pages. A digest scope contributes a row count and a sum of row hashes for each
 * sub-bucket. A key scope contributes a key and a row hash for each row, and then an empty key.
 *
 * <p>A scan for a query that expects differences caches each row's bucket, hash and key, so the table is not read again.
 */
public final class ComparisonScanner implements AutoCloseable {
    private static final int PAGE_BYTES = 32 * 1024;
    private static final byte[] NO_KEY = new byte[0];

    private final Schema schema;
    private final RowSource rows;
    private final SpillBuffer cache;
    private final Map<Integer, List<SpillBuffer.Handle>> cachedBlocksByTable = new HashMap<>();
    private final ByteWriter output = new ByteWriter();

    /** Receives the pages of an answer. */
    @FunctionalInterface
    public interface PageConsumer {
        void accept(byte[] data, boolean last);
    }

    /** Receives a row's bucket at {@link ComparisonQuery#MAX_DEPTH}, its hash and its key. */
    @FunctionalInterface
    private interface EntryConsumer {
        void accept(int bucket, long rowHash, byte[] key);
    }

    /** Takes ownership of {@code cache}. */
    public ComparisonScanner(Schema schema, RowSource rows, SpillBuffer cache) {
        this.schema = schema;
        this.rows = rows;
        this.cache = cache;
    }

    /** Returns the bucket at {@code depth} of {@code row}, which has all columns of {@code table}. */
    public static int computeBucket(Table table, Row row, int depth) {
        if (depth == 0) {
            return 0;
        }
        long hash = 0;
        for (int index = 0; index < table.keyColumns().size(); index++) {
            hash = row.addToHash(hash, table.keyColumns().get(index));
        }
        return (int) (hash >>> (Long.SIZE - depth));
    }

    /** Reads the answer to one key scope of {@code table}: the hash of each row, by its key. */
    public static Map<ByteBuffer, Long> readKeys(Table table, ByteReader answer) {
        RowReader validator = RowReader.forKeys(table);
        Map<ByteBuffer, Long> hashes = new LinkedHashMap<>();
        for (byte[] key = answer.readBytes(); key.length > 0; key = answer.readBytes()) {
            validator.wrap(key);
            hashes.put(ByteBuffer.wrap(key), answer.readFixedLong());
        }
        return hashes;
    }

    /** Throws {@link ProtocolViolationException} unless {@code answer} has the structure that {@code query} requires. */
    public static void checkAnswer(Schema schema, ComparisonQuery query, byte[] answer) {
        ByteReader input = new ByteReader(answer);
        try {
            for (ComparisonQuery.Scope scope : query.scopes()) {
                if (scope.splitBits() == ComparisonQuery.LIST_KEYS) {
                    readKeys(schema.getTable(scope.table()), input);
                    continue;
                }
                for (int index = 0; index < scope.buckets().length << scope.splitBits(); index++) {
                    input.readInt(Integer.MAX_VALUE);
                    input.readFixedLong();
                }
            }
            DiscardedRows.readTrailer(input);
        } catch (MalformedDataException e) {
            throw new ProtocolViolationException("malformed answer to a comparison query: " + e.getMessage(), e);
        }
    }

    public void answerQuery(ComparisonQuery query, PageConsumer pages) {
        output.clear();
        if (query.scopes().isEmpty()) {
            byte[] encoded = SchemaCodec.encodeSchema(schema);
            for (int offset = 0; offset < encoded.length; offset += PAGE_BYTES) {
                output.writeRaw(encoded, offset, Math.min(PAGE_BYTES, encoded.length - offset));
                flushFullPage(pages);
            }
        }
        for (ComparisonQuery.Scope scope : query.scopes()) {
            if (query.expectsDifferences()) {
                cachedBlocksByTable.computeIfAbsent(scope.table(), this::cacheTable);
            }
            if (scope.splitBits() == ComparisonQuery.LIST_KEYS) {
                writeKeys(scope, pages);
            } else {
                writeDigests(scope, pages);
            }
        }
        pages.accept(output.toByteArray(), true);
    }

    /** Returns the concatenated pages of the answer to {@code query}. */
    public byte[] computeAnswer(ComparisonQuery query) {
        ByteWriter answer = new ByteWriter();
        answerQuery(query, (page, _) -> answer.writeRaw(page, 0, page.length));
        return answer.toByteArray();
    }

    @Override
    public void close() {
        cache.close();
    }

    private void writeKeys(ComparisonQuery.Scope scope, PageConsumer pages) {
        BitSet buckets = new BitSet();
        Arrays.stream(scope.buckets()).forEach(buckets::set);
        int shift = ComparisonQuery.MAX_DEPTH - scope.depth();
        scanEntries(scope.table(), true, (bucket, rowHash, key) -> {
            if (buckets.get(bucket >>> shift)) {
                output.writeBytes(key);
                output.writeFixedLong(rowHash);
                flushFullPage(pages);
            }
        });
        output.writeVarint(0);
    }

    private void writeDigests(ComparisonQuery.Scope scope, PageConsumer pages) {
        int splitBits = scope.splitBits();
        int shift = ComparisonQuery.MAX_DEPTH - scope.depth() - splitBits;
        int[] counts = new int[scope.buckets().length << splitBits];
        long[] sums = new long[counts.length];
        scanEntries(scope.table(), false, (bucket, rowHash, _) -> {
            int parentIndex = Arrays.binarySearch(scope.buckets(), bucket >>> (shift + splitBits));
            if (parentIndex >= 0) {
                int index = (parentIndex << splitBits) | ((bucket >>> shift) & ((1 << splitBits) - 1));
                counts[index]++;
                sums[index] += rowHash;
            }
        });
        for (int index = 0; index < counts.length; index++) {
            output.writeVarint(counts[index]);
            output.writeFixedLong(sums[index]);
            flushFullPage(pages);
        }
    }

    private List<SpillBuffer.Handle> cacheTable(int table) {
        List<SpillBuffer.Handle> blocks = new ArrayList<>();
        ByteWriter block = new ByteWriter();
        scanRows(table, true, (bucket, rowHash, key) -> {
            block.writeVarint(bucket);
            block.writeFixedLong(rowHash);
            block.writeBytes(key);
            if (block.size() >= PAGE_BYTES) {
                blocks.add(cache.writeBytes(block.toByteArray()));
                block.clear();
            }
        });
        blocks.add(cache.writeBytes(block.toByteArray()));
        return blocks;
    }

    private void scanEntries(int table, boolean needsKeys, EntryConsumer consumer) {
        List<SpillBuffer.Handle> blocks = cachedBlocksByTable.get(table);
        if (blocks == null) {
            scanRows(table, needsKeys, consumer);
            return;
        }
        for (SpillBuffer.Handle block : blocks) {
            ByteReader input = new ByteReader(cache.readBytes(block));
            while (input.hasRemaining()) {
                consumer.accept((int) input.readVarint(), input.readFixedLong(), input.readBytes());
            }
        }
    }

    private void scanRows(int tableIndex, boolean needsKeys, EntryConsumer consumer) {
        Table table = schema.getTable(tableIndex);
        rows.scanTable(
                tableIndex,
                row -> consumer.accept(
                        computeBucket(table, row, ComparisonQuery.MAX_DEPTH),
                        row.computeHash(),
                        needsKeys ? RowWriter.encodeKey(table, row) : NO_KEY));
    }

    private void flushFullPage(PageConsumer pages) {
        if (output.size() >= PAGE_BYTES) {
            pages.accept(output.toByteArray(), false);
            output.clear();
        }
    }
}
