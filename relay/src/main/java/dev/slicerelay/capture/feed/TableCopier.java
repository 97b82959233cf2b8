package dev.slicerelay.capture.feed;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.capture.catalog.LeafRelation;
import dev.slicerelay.capture.horizon.PinnedHorizon;
import dev.slicerelay.capture.rows.RowStream;
import dev.slicerelay.model.Schema;
import dev.slicerelay.source.Retries;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Copies relations at a pinned horizon, in ranges of pages that several connections read in parallel. */
final class TableCopier {

    static final long PAGES_PER_RANGE = 2048;
    private static final int BLOCK_BYTES = 256 << 10;

    private final Source source;
    private final PinnedHorizon pinned;

    @FunctionalInterface
    interface BlockConsumer {
        void acceptRows(int table, int partition, List<byte[]> images);
    }

    private record Relation(
            LeafRelation leaf, String accessTarget, long pageCount, String sqlName, String rowCondition) {}

    private record PageRange(Relation relation, long firstPage) {}

    TableCopier(Source source, PinnedHorizon pinned) {
        this.source = source;
        this.pinned = pinned;
    }

    /**
     * Copies the relations of {@code tables} that it can lock, and returns the others. It fails before {@code startListener} runs
     * if one with more than {@code maxOmittedPageCount} pages is locked.
     */
    Set<LeafRelation> copyTables(
            BitSet tables, long maxOmittedPageCount, Runnable startListener, BlockConsumer consumer)
            throws SQLException {
        List<LeafRelation> relations = pinned.getPoint().listRelations(tables);
        List<LeafRelation> locked = new ArrayList<>();
        pinned.readInGroups(relations, locked::addAll);
        Optional<String> largeName = Sql.queryFirstRow(
                pinned.getConnection(),
                Sql.getResource(TableCopier.class, "find-large-relation.sql"),
                row -> row.getString(1),
                subtractRelations(relations, locked).stream()
                        .mapToLong(LeafRelation::id)
                        .toArray(),
                maxOmittedPageCount);
        if (largeName.isPresent()) {
            throw Retries.createLockFailure(largeName.get());
        }
        startListener.run();
        List<LeafRelation> copied = new ArrayList<>();
        pinned.readInGroups(locked, group -> copied.addAll(copyRelations(group, consumer)));
        return subtractRelations(relations, copied);
    }

    private static Set<LeafRelation> subtractRelations(List<LeafRelation> relations, List<LeafRelation> removed) {
        Set<LeafRelation> difference = new LinkedHashSet<>(relations);
        removed.forEach(difference::remove);
        return difference;
    }

    /**
     * Copies relations that {@link PinnedHorizon#lockRelations} has returned. The small ones come first and are then unlocked, so that
     * their DDL does not cancel a long copy.
     *
     * @return the copied relations, which lack a large one if DDL took its lock between the two phases
     */
    List<LeafRelation> copyRelations(List<LeafRelation> leaves, BlockConsumer consumer) throws SQLException {
        Map<Boolean, List<Relation>> byLargeSize = Sql.queryRows(
                        pinned.getConnection(),
                        Sql.getResource(TableCopier.class, "read-page-counts.sql"),
                        row -> new Relation(
                                leaves.get(row.getInt(1)),
                                row.getString(2),
                                row.getLong(3),
                                row.getString(4),
                                row.getString(5)),
                        (Object) leaves.stream().mapToLong(LeafRelation::id).toArray())
                .stream()
                .collect(Collectors.partitioningBy(relation -> relation.pageCount() > PAGES_PER_RANGE));
        List<LeafRelation> copied = new ArrayList<>(copyInParallel(requireNonNull(byLargeSize.get(false)), consumer));
        List<Relation> large = requireNonNull(byLargeSize.get(true));
        if (!large.isEmpty()) {
            pinned.releaseLocks();
            Set<LeafRelation> locked = Set.copyOf(
                    pinned.lockRelations(large.stream().map(Relation::leaf).toList()));
            copied.addAll(copyInParallel(
                    large.stream()
                            .filter(relation -> locked.contains(relation.leaf()))
                            .toList(),
                    consumer));
        }
        return copied;
    }

    private List<LeafRelation> copyInParallel(List<Relation> relations, BlockConsumer consumer) throws SQLException {
        // Interleaving the relations keeps the threads from contending for one table of the consumer.
        List<PageRange> ranges = relations.stream()
                .flatMap(relation -> LongStream.range(0, Math.ceilDiv(relation.pageCount(), PAGES_PER_RANGE))
                        .mapToObj(index -> new PageRange(relation, index * PAGES_PER_RANGE)))
                .sorted(Comparator.comparingDouble(
                        range -> (double) range.firstPage() / range.relation().pageCount()))
                .toList();
        long pageCount = relations.stream().mapToLong(Relation::pageCount).sum();
        long connectionCount = Math.min(Math.ceilDiv(pageCount, PAGES_PER_RANGE), pinned.computeMaxConnectionCount());
        new ParallelRead<>(source, ranges, (connection, range) -> copyRange(connection, range, consumer))
                .readRanges(pinned.getConnection(), connectionCount, pinned::shareSnapshot);
        List<LeafRelation> leaves = relations.stream().map(Relation::leaf).toList();
        pinned.requireUnchangedTypes(leaves);
        return leaves;
    }

    private void copyRange(Connection connection, PageRange range, BlockConsumer consumer) throws SQLException {
        Schema schema = pinned.getDefinition().schema();
        Relation relation = range.relation();
        String fromClause = relation.accessTarget() + " member WHERE " + relation.rowCondition() + " AND ctid >= '("
                + range.firstPage() + ",0)' AND ctid < '(" + (range.firstPage() + PAGES_PER_RANGE) + ",0)'";
        BlockBuffer buffer = new BlockBuffer(relation.leaf(), consumer);
        Sql.executeScript(connection, "SAVEPOINT page_range");
        try {
            RowStream.streamRows(connection, schema, relation.leaf().table(), fromClause, buffer::addImage);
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
        RelationNames.requireSameRelation(
                connection, relation.accessTarget(), relation.leaf().id());
        // This releases the locks that the query took on the relation's indexes.
        Sql.executeScript(connection, "ROLLBACK TO SAVEPOINT page_range; RELEASE SAVEPOINT page_range");
    }

    private static final class BlockBuffer {
        private final LeafRelation leaf;
        private final BlockConsumer consumer;
        private List<byte[]> images = new ArrayList<>();
        private long byteCount;

        BlockBuffer(LeafRelation leaf, BlockConsumer consumer) {
            this.leaf = leaf;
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
                consumer.acceptRows(leaf.table(), leaf.getPartition(), images);
                images = new ArrayList<>(images.size());
                byteCount = 0;
            }
        }
    }
}
