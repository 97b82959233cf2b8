package dev.slicerelay.protocol;

import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import java.util.Arrays;

/**
 * Answers an {@link InventoryQuery}. Offices, relays and the source are all compared through this one computation.
 *
 * <p>The answer is a byte stream, cut into pages. A digest scope contributes a row count and a sum of row hashes for each
 * sub-bucket. A key scope contributes a key and a row hash for each row, and then an empty key.
 */
public final class InventoryScanner {
    private static final int PAGE_BYTES = 32 * 1024;

    private final Schema schema;
    private final RowSource rows;
    private final PageConsumer pages;
    private final ByteWriter output = new ByteWriter();

    /** Receives the pages of an answer. */
    @FunctionalInterface
    public interface PageConsumer {
        void accept(byte[] data, boolean last);
    }

    private InventoryScanner(Schema schema, RowSource rows, PageConsumer pages) {
        this.schema = schema;
        this.rows = rows;
        this.pages = pages;
    }

    public static void answerQuery(Schema schema, RowSource rows, InventoryQuery query, PageConsumer pages) {
        InventoryScanner scanner = new InventoryScanner(schema, rows, pages);
        for (InventoryQuery.Scope scope : query.scopes()) {
            if (scope.splitBits() == InventoryQuery.LIST_KEYS) {
                scanner.writeKeys(scope);
            } else {
                scanner.writeDigests(scope);
            }
        }
        pages.accept(scanner.output.toByteArray(), true);
    }

    /** Returns the bucket at {@code depth} of {@code row}, which has all columns of {@code table}. */
    public static int computeBucket(Table table, Row row, int depth) {
        if (depth == 0) {
            return 0;
        }
        long hash = 0;
        for (int column : table.keyColumns()) {
            hash = row.addToHash(hash, column);
        }
        return (int) (hash >>> (Long.SIZE - depth));
    }

    private void writeKeys(InventoryQuery.Scope scope) {
        Table table = schema.getTable(scope.table());
        rows.scanTable(scope.table(), row -> {
            if (Arrays.binarySearch(scope.buckets(), computeBucket(table, row, scope.depth())) >= 0) {
                output.writeBytes(RowWriter.encodeKey(table, row));
                output.writeFixedLong(row.computeHash());
                flushFullPage();
            }
        });
        output.writeVarint(0);
    }

    private void writeDigests(InventoryQuery.Scope scope) {
        Table table = schema.getTable(scope.table());
        int splitBits = scope.splitBits();
        int[] counts = new int[scope.buckets().length << splitBits];
        long[] sums = new long[counts.length];
        rows.scanTable(scope.table(), row -> {
            int bucket = computeBucket(table, row, scope.depth() + splitBits);
            int parentIndex = Arrays.binarySearch(scope.buckets(), bucket >>> splitBits);
            if (parentIndex >= 0) {
                int index = (parentIndex << splitBits) | (bucket & ((1 << splitBits) - 1));
                counts[index]++;
                sums[index] += row.computeHash();
            }
        });
        for (int index = 0; index < counts.length; index++) {
            output.writeVarint(counts[index]);
            output.writeFixedLong(sums[index]);
            flushFullPage();
        }
    }

    private void flushFullPage() {
        if (output.size() >= PAGE_BYTES) {
            pages.accept(output.toByteArray(), false);
            output.clear();
        }
    }
}
