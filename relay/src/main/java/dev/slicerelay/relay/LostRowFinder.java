package dev.slicerelay.relay;

import dev.slicerelay.admin.RelayOperations.Difference;
import dev.slicerelay.admin.RelayOperations.DifferenceKind;
import dev.slicerelay.capture.horizon.Installation;
import dev.slicerelay.capture.rows.SourceSlice;
import dev.slicerelay.delivery.ComparedOffice;
import dev.slicerelay.delivery.ComparisonSession;
import dev.slicerelay.delivery.DeliveryHub;
import dev.slicerelay.edge.control.RemoteEdge;
import dev.slicerelay.io.SpillBuffer;
import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.PostgresText;
import dev.slicerelay.model.ReceiptTable;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.protocol.ComparisonQuery;
import dev.slicerelay.protocol.ComparisonQuery.Scope;
import dev.slicerelay.protocol.ComparisonScanner;
import dev.slicerelay.protocol.DeviceId;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.source.Source;
import dev.slicerelay.writes.LostWrites;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the tables, columns and rows that an office holds and its slice at the source lacks, or has in another version. It does not use the
 * relay's store, which cannot follow a restored dump until its history is accepted. Thread-safe.
 */
final class LostRowFinder {
    /** A refused office connects again within 30 seconds. */
    private static final Duration CONNECTION_TIMEOUT = Duration.ofSeconds(45);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final int MAX_OPERATIONS_LENGTH = 4096;
    private static final int BUCKET_DEPTH = 12;
    private static final int BUCKETS_PER_QUERY = 128;

    private final Source source;
    private final DeliveryHub hub;
    private final Path spillDirectory;

    LostRowFinder(Source source, DeliveryHub hub, Path spillDirectory) {
        this.source = source;
        this.hub = hub;
        this.spillDirectory = spillDirectory;
    }

    /** See {@link dev.slicerelay.admin.SessionHost#findLostRows}. {@code edge} is null for a connection to this relay. */
    void findLostRows(String key, @Nullable RemoteEdge edge, Consumer<List<Difference>> parts) throws SQLException {
        Definition definition = Installation.readDefinition(source);
        String officeId = DeviceId.parseKey(key).officeId();
        try (ComparedOffice office = edge == null ? awaitOffice(key, parts) : edge.openComparison(key)) {
            Schema schema = office.start(definition.getOfficeSchema());
            LostWrites writes = LostWrites.findWrites(source, officeId, office, schema);
            writes.getWrites()
                    .forEach(write -> parts.accept(List.of(new Difference(
                            "",
                            List.of(write.writeId(), abbreviateText(write.operations())),
                            DifferenceKind.RESENT_WRITE,
                            false))));
            SourceSlice.readSlice(source, definition, officeId, rows -> {
                ProjectedSlice projected = new ProjectedSlice(schema, definition.getOfficeSchema(), rows);
                try (ComparisonScanner slice = new ComparisonScanner(
                        schema, projected, SpillBuffer.createWithDiskReserve(spillDirectory, 1 << 20))) {
                    for (int table = 0; table < schema.tables().size(); table++) {
                        if (!ReceiptTable.isReceiptTable(schema.getTable(table))) {
                            parts.accept(listExtraObjects(schema.getTable(table), table, projected));
                            compareTable(schema.getTable(table), table, office, slice, writes, parts);
                        }
                    }
                }
            });
        }
    }

    private static String abbreviateText(String text) {
        return text.length() <= MAX_OPERATIONS_LENGTH ? text : text.substring(0, MAX_OPERATIONS_LENGTH) + "...";
    }

    private ComparedOffice awaitOffice(String key, Consumer<List<Difference>> parts) {
        CompletableFuture<ComparisonSession> request = hub.requestComparison(key);
        try {
            long startNanos = System.nanoTime();
            while (!request.isDone()) {
                if (System.nanoTime() - startNanos > CONNECTION_TIMEOUT.toNanos()) {
                    throw new IllegalStateException("office " + DeviceId.parseKey(key) + " did not connect within "
                            + CONNECTION_TIMEOUT.toSeconds() + " s");
                }
                // This throws once the command has disconnected, as when another relay has answered.
                parts.accept(List.of());
                LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            }
            return request.join();
        } catch (RuntimeException e) {
            if (!request.cancel(false)) {
                request.join().close();
            }
            throw e;
        }
    }

    private static List<Difference> listExtraObjects(Table table, int tableIndex, ProjectedSlice slice) {
        if (!slice.hasTable(tableIndex)) {
            return List.of(new Difference(table.getDisplayName(), List.of(), DifferenceKind.EXTRA_TABLE, false));
        }
        return slice.listAbsentColumns(tableIndex).stream()
                .map(column -> new Difference(
                        table.getDisplayName(), List.of(column.name()), DifferenceKind.EXTRA_COLUMN, false))
                .toList();
    }

    private static void compareTable(
            Table table,
            int tableIndex,
            ComparedOffice office,
            ComparisonScanner slice,
            LostWrites writes,
            Consumer<List<Difference>> parts) {
        int[] root = findDifferentBuckets(Scope.forTable(tableIndex), office, slice);
        int[] buckets = root.length == 0
                ? root
                : findDifferentBuckets(new Scope(tableIndex, 0, root, BUCKET_DEPTH), office, slice);
        for (int start = 0; start < buckets.length; start += BUCKETS_PER_QUERY) {
            int[] listed = Arrays.copyOfRange(buckets, start, Math.min(buckets.length, start + BUCKETS_PER_QUERY));
            ComparisonQuery query = createQuery(new Scope(tableIndex, BUCKET_DEPTH, listed, ComparisonQuery.LIST_KEYS));
            Map<ByteBuffer, Long> sliceHashes =
                    ComparisonScanner.readKeys(table, new ByteReader(slice.computeAnswer(query)));
            List<Difference> differences = new ArrayList<>();
            ComparisonScanner.readKeys(table, new ByteReader(office.requestAnswer(query)))
                    .forEach((key, hash) -> {
                        if (!hash.equals(sliceHashes.get(key))) {
                            List<String> keyValues = PostgresText.formatKey(table, key.array());
                            DifferenceKind kind =
                                    sliceHashes.containsKey(key) ? DifferenceKind.CHANGED : DifferenceKind.EXTRA;
                            differences.add(new Difference(
                                    table.getDisplayName(),
                                    keyValues,
                                    writes.hasWrittenRow(table, keyValues) ? DifferenceKind.RESENT_ROW : kind,
                                    false));
                        }
                    });
            parts.accept(differences);
        }
    }

    /** {@code scope} splits the bucket of the whole table. */
    private static int[] findDifferentBuckets(Scope scope, ComparedOffice office, ComparisonScanner slice) {
        ByteReader officeDigests = new ByteReader(office.requestAnswer(createQuery(scope)));
        ByteReader sliceDigests = new ByteReader(slice.computeAnswer(createQuery(scope)));
        IntStream.Builder buckets = IntStream.builder();
        for (int bucket = 0; bucket < 1 << scope.splitBits(); bucket++) {
            if (officeDigests.readVarint() + officeDigests.readFixedLong()
                    != sliceDigests.readVarint() + sliceDigests.readFixedLong()) {
                buckets.add(bucket);
            }
        }
        return buckets.build().toArray();
    }

    private static ComparisonQuery createQuery(Scope scope) {
        return new ComparisonQuery(List.of(scope), true);
    }
}
