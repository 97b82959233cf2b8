package dev.slicerelay.capture;

import dev.slicerelay.model.Schema;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/** Copies relations at a pinned horizon, in ranges of pages that several connections read in parallel. */
final class TableCopier {

    private static final long PAGES_PER_RANGE = 2048;
    private static final int BLOCK_BYTES = 256 << 10;

    private final Source source;
    private final PinnedHorizon pinned;
    private final List<PageRange> ranges = new ArrayList<>();
    private long totalPageCount;

    @FunctionalInterface
    interface BlockConsumer {
        void acceptRows(int table, List<byte[]> images);
    }

    private record Relation(long id, String sqlName, long pageCount) {}

    private record PageRange(int table, Relation relation, long firstPage) {}

    TableCopier(Source source, PinnedHorizon pinned) {
        this.source = source;
        this.pinned = pinned;
    }

    /** Schedules the leaf relations {@code leafIds} of the table at index {@code table}. */
    void addRelations(int table, Set<Long> leafIds) throws SQLException {
        if (leafIds.isEmpty()) {
            return;
        }
        List<Relation> relations = Sql.queryRows(
                pinned.getConnection(),
                Sql.getResource(TableCopier.class, "read-page-counts.sql"),
                row -> new Relation(row.getLong(1), row.getString(2), row.getLong(3)),
                (Object) leafIds.stream().mapToLong(Long::longValue).toArray());
        for (Relation relation : relations) {
            totalPageCount += relation.pageCount();
            for (long page = 0; page < relation.pageCount(); page += PAGES_PER_RANGE) {
                ranges.add(new PageRange(table, relation, page));
            }
        }
    }

    /** Lets DDL proceed on the relations that have no scheduled pages. */
    void releaseUnusedLocks() throws SQLException {
        List<TableFingerprint> tables = pinned.getCatalogState().tables();
        try (Connection connection = source.getPeerConnection(pinned.getConnection())) {
            pinned.restrictLocks(
                    ranges.stream()
                            .mapToLong(range -> tables.get(range.table()).id())
                            .distinct()
                            .toArray(),
                    ranges.stream()
                            .mapToLong(range -> range.relation().id())
                            .distinct()
                            .toArray(),
                    connection);
        }
    }

    /** Output functions read the latest enum labels and composite types, whatever the snapshot is. */
    private void requireUnchangedTypes() throws SQLException {
        try (Connection connection = source.getPeerConnection(pinned.getConnection())) {
            for (TableFingerprint table : pinned.getCatalogState().tables()) {
                if (!table.typeVersions().isEmpty()
                        && !TableFingerprint.readTypeVersions(connection, table.id())
                                .containsAll(table.typeVersions())) {
                    throw Retries.createConflict("a column's type was altered during a table copy");
                }
            }
        }
    }

    /** Copies the scheduled relations on several threads, all of which have ended when this method returns. */
    void copyInParallel(BlockConsumer consumer) throws SQLException {
        // Interleaving the relations keeps the threads from contending for one table of the consumer.
        List<PageRange> interleaved = ranges.stream()
                .sorted(Comparator.comparingDouble(
                        range -> (double) range.firstPage() / range.relation().pageCount()))
                .toList();
        String importScript = pinned.exportSnapshot();
        new ParallelRead<>(source, interleaved, (connection, range) -> copyRange(connection, range, consumer))
                .readRanges(pinned.getConnection(), Math.ceilDiv(totalPageCount, PAGES_PER_RANGE), connection -> {
                    pinned.getWatchdog().addSession(connection);
                    Sql.executeScript(connection, importScript);
                });
        requireUnchangedTypes();
    }

    private void copyRange(Connection connection, PageRange range, BlockConsumer consumer) throws SQLException {
        Schema schema = pinned.getDefinition().schema();
        Relation relation = range.relation();
        String fromClause = "ONLY " + relation.sqlName() + " member WHERE ctid >= '(" + range.firstPage()
                + ",0)' AND ctid < '(" + (range.firstPage() + PAGES_PER_RANGE) + ",0)'";
        BlockBuffer buffer = new BlockBuffer(range.table(), consumer);
        try {
            RowStream.streamRows(connection, schema, range.table(), fromClause, buffer::addImage);
        } catch (SQLException e) {
            throw Source.isDataError(e)
                    ? new SQLException(
                            "a row of table " + relation.sqlName()
                                    + " cannot be read; correct it, or exclude the column: " + e.getMessage(),
                            e.getSQLState(),
                            e)
                    : e;
        }
        buffer.flushBlock();
        // A table lock does not prevent renaming the table's schema, after which the name may denote another table.
        if (!Sql.queryRows(
                        connection,
                        Sql.getResource(TableCopier.class, "resolve-relation.sql"),
                        row -> row.getLong(1),
                        relation.sqlName())
                .contains(relation.id())) {
            throw Retries.createConflict("the schema of table " + relation.sqlName() + " was renamed during its copy");
        }
    }

    private static final class BlockBuffer {
        private final int table;
        private final BlockConsumer consumer;
        private List<byte[]> images = new ArrayList<>();
        private long byteCount;

        BlockBuffer(int table, BlockConsumer consumer) {
            this.table = table;
            this.consumer = consumer;
        }

        void addImage(byte[] image) {
            images.add(image);
            byteCount += image.length;
            if (byteCount >= BLOCK_BYTES) {
                flushBlock();
            }
        }

        void flushBlock() {
            if (!images.isEmpty()) {
                consumer.acceptRows(table, images);
                images = new ArrayList<>(images.size());
                byteCount = 0;
            }
        }
    }
}
