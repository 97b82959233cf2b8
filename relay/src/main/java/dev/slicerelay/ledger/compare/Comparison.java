package dev.slicerelay.ledger.compare;

import dev.slicerelay.io.SpillBuffer;
import dev.slicerelay.ledger.window.DifferenceSink;
import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.Schema;
import dev.slicerelay.protocol.ComparisonQuery;
import dev.slicerelay.protocol.ComparisonQuery.Scope;
import dev.slicerelay.protocol.ComparisonScanner;
import dev.slicerelay.protocol.DiscardedRows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Finds the difference between a {@code SliceView} and a remote set of rows, with traffic that follows its size. It merges
 * the scopes of each {@link TableComparison} into queries with answers of bounded size. Not thread-safe.
 */
public final class Comparison implements AutoCloseable {
    static final int MAX_ANSWER_ENTRY_COUNT = 1 << 19;

    private final Schema schema;
    private final SpillBuffer storage;
    private final List<TableComparison> tables;
    private final Deque<TableComparison.PendingScope> pending = new ArrayDeque<>();
    private ComparisonQuery query;
    private List<DiscardedRows> discardedRows = List.of();

    /** How a comparison may avoid reading the rows of its slice. */
    public enum Method {
        /** It reads them by itself. */
        SCAN,
        /** It spends memory on scans that the comparisons of other offices can use too. */
        SHARED_SCAN,
        /** It trusts a maintained digest that equals the remote one, and otherwise is a {@link #SCAN}. */
        DIGEST_OR_SCAN,
        DIGEST_OR_SHARED_SCAN;

        public boolean usesDigests() {
            return this == DIGEST_OR_SCAN || this == DIGEST_OR_SHARED_SCAN;
        }

        public boolean sharesScans() {
            return this == SHARED_SCAN || this == DIGEST_OR_SHARED_SCAN;
        }
    }

    /** Takes ownership of {@code storage}, and expects the answer to {@code firstQuery}. */
    public Comparison(SliceHasher hasher, ComparisonQuery firstQuery, DifferenceSink sink, SpillBuffer storage) {
        this.storage = storage;
        query = firstQuery;
        schema = hasher.getView().getSchema();
        tables = IntStream.range(0, schema.tables().size())
                .mapToObj(table -> new TableComparison(hasher, table, sink, storage))
                .toList();
    }

    /** Returns the query that starts a comparison of all tables of {@code schema}. */
    public static ComparisonQuery createFirstQuery(Schema schema, boolean expectsDifferences) {
        return new ComparisonQuery(
                IntStream.range(0, schema.tables().size())
                        .mapToObj(Scope::forTable)
                        .toList(),
                expectsDifferences);
    }

    /** Returns the query whose answer is expected next. */
    public ComparisonQuery getQuery() {
        return query;
    }

    public boolean isComplete() {
        return query.scopes().isEmpty();
    }

    public long getRemoteRowCount() {
        return tables.stream().mapToLong(TableComparison::getRemoteRowCount).sum();
    }

    /** Returns the remote rows that the difference does not cover. */
    public List<DiscardedRows> getDiscardedRows() {
        return discardedRows;
    }

    /** Processes the concatenated pages of the answer to {@link #getQuery}. */
    public void processAnswer(byte[] answer) {
        ByteReader input = new ByteReader(answer);
        try {
            for (Scope scope : query.scopes()) {
                pending.addAll(tables.get(scope.table()).processAnswer(scope, input));
            }
            discardedRows = DiscardedRows.readTrailer(input);
        } catch (MalformedDataException e) {
            // The cause is either the answer or a damaged store.
            ComparisonScanner.checkAnswer(schema, query, answer);
            throw e;
        }
        List<Scope> scopes = new ArrayList<>();
        for (long entryCount = 0; entryCount < MAX_ANSWER_ENTRY_COUNT && !pending.isEmpty(); ) {
            TableComparison.PendingScope next = pending.removeLast();
            scopes.add(next.scope());
            entryCount += next.entryCount();
        }
        query = new ComparisonQuery(scopes, true);
    }

    @Override
    public void close() {
        storage.close();
    }
}
