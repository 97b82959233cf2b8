package dev.slicerelay.office;

import dev.slicerelay.model.ExceptionEntry;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.Schema;
import dev.slicerelay.office.apply.ArrivingChunks;
import dev.slicerelay.office.apply.OfficeDatabase;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.OfficeReport;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Records what a session asks of its database. */
final class FakeOfficeDatabase implements OfficeDatabase {
    final List<Message.Chunk> appliedChunks = new ArrayList<>();
    Position position = Position.NONE;

    @Nullable
    RuntimeException failure;

    boolean blocksLocalWriters;
    boolean expectsPageMerge;
    int transactionCount;
    int retryCount;
    int remainingRetryStepCount;
    int openComparisonCount;

    private @Nullable Schema schema;
    private List<ExceptionEntry> exceptions = List.of();
    private long exceptionVersion;

    void setExceptions(int count, String reason) {
        exceptions = IntStream.range(0, count)
                .mapToObj(key -> new ExceptionEntry(
                        "item",
                        List.of(Integer.toString(key)),
                        ExceptionEntry.State.PARKED,
                        reason,
                        "",
                        ExceptionEntry.Effect.MISSING))
                .toList();
        exceptionVersion++;
    }

    @Override
    public OfficeReport getReport() {
        return new OfficeReport(position, 0, exceptions.size(), 0, 0, List.of(), false, "");
    }

    @Override
    public @Nullable Schema getSchema() {
        return schema;
    }

    @Override
    public void applyDelivery(
            Schema newSchema,
            Position from,
            Supplier<Position> to,
            Iterable<Message.Chunk> chunks,
            long expectedRowCount) {
        throwFailure();
        ArrivingChunks.awaitWriteLockPermission(chunks);
        transactionCount++;
        List<Message.Chunk> uncommitted = new ArrayList<>();
        chunks.forEach(uncommitted::add);
        appliedChunks.addAll(uncommitted);
        schema = newSchema;
        position = to.get();
    }

    @Override
    public boolean expectsPageMerge(long rowCount) {
        return expectsPageMerge;
    }

    @Override
    public boolean blocksLocalWriters() {
        return blocksLocalWriters;
    }

    @Override
    public boolean retryExceptions() {
        retryCount++;
        return remainingRetryStepCount-- > 0;
    }

    @Override
    public long getExceptionVersion() {
        return exceptionVersion;
    }

    @Override
    public ExceptionPage readExceptions(long cursor, int limit) {
        int end = Math.min(exceptions.size(), (int) cursor + limit);
        return new ExceptionPage(exceptions.subList((int) cursor, end), end, end == exceptions.size());
    }

    @Override
    public ComparisonSnapshot openComparison(Schema comparedSchema) {
        openComparisonCount++;
        return new ComparisonSnapshot() {
            @Override
            public void scanTable(int table, Consumer<Row> consumer) {
                throwFailure();
            }

            @Override
            public void close() {
                openComparisonCount--;
            }
        };
    }

    @Override
    public void close() {}

    private void throwFailure() {
        if (failure != null) {
            throw failure;
        }
    }
}
