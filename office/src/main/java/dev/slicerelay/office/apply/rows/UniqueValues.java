package dev.slicerelay.office.apply.rows;

import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.catalog.LocalTable.LocalIndex;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Predicts which change must wait for another one to release a value of a unique index, from hashes of the values.
 *
 * <p>Collations, predicates and expressions are not evaluated, so a prediction can be wrong. It selects the order and the
 * grouping of writes, and only the database refuses one.
 */
final class UniqueValues {
    private final Map<BoundTable, List<UniqueKey>> keysByTable = new HashMap<>();
    private final HashList acquired = new HashList();
    private final HashList released = new HashList();

    private record UniqueKey(List<Integer> columns, boolean ignoresCase) {}

    /** Pairs of a hash and a change id. */
    private static final class HashList {
        private long[] hashes = new long[16];
        private int[] ids = new int[16];
        private int size;
        private long @Nullable [] sortedHashes;

        void addPair(long hash, int id) {
            if (size == ids.length) {
                hashes = Arrays.copyOf(hashes, size + size / 2);
                ids = Arrays.copyOf(ids, hashes.length);
            }
            hashes[size] = hash;
            ids[size++] = id;
            sortedHashes = null;
        }

        /** Returns an index below {@link #size} that only {@code hash} has, or a negative number if no pair has it. */
        int findRank(long hash) {
            if (sortedHashes == null) {
                sortedHashes = Arrays.copyOf(hashes, size);
                Arrays.sort(sortedHashes);
            }
            return Arrays.binarySearch(sortedHashes, hash);
        }
    }

    /** Records the values that {@code change}, whose stored image has been read, acquires and releases. */
    void addChange(BoundTable table, Change change) {
        for (UniqueKey key : getKeys(table)) {
            OptionalLong before = hashValue(table, key, change.storedImage);
            OptionalLong after = hashValue(table, key, change.image);
            if (!before.equals(after)) {
                before.ifPresent(hash -> released.addPair(hash, change.id));
                after.ifPresent(hash -> acquired.addPair(hash, change.id));
            }
        }
    }

    /** Returns whether {@code update} would give its row a new value that a recorded change acquires. */
    boolean takesAcquiredValue(BoundTable table, Change update) {
        return getKeys(table).stream().anyMatch(key -> {
            OptionalLong hash = hashValue(table, key, update.image);
            return hash.isPresent()
                    && acquired.findRank(hash.getAsLong()) >= 0
                    && !hash.equals(hashValue(table, key, update.storedImage));
        });
    }

    /** Returns a {@link ChangeGraph} edge from each change that acquires a value to one that releases it. */
    LongStream streamEdges() {
        int[] releaserIds = new int[released.size];
        for (int index = 0; index < released.size; index++) {
            releaserIds[released.findRank(released.hashes[index])] = released.ids[index];
        }
        LongStream.Builder edges = LongStream.builder();
        for (int index = 0; index < acquired.size; index++) {
            int rank = released.findRank(acquired.hashes[index]);
            if (rank >= 0) {
                edges.add(ChangeGraph.encodeEdge(acquired.ids[index], releaserIds[rank]));
            }
        }
        return edges.build();
    }

    private List<UniqueKey> getKeys(BoundTable table) {
        return keysByTable.computeIfAbsent(table, UniqueValues::listKeys);
    }

    /** An expression counts as any one column without its case, as in {@code lower(name)}. */
    private static List<UniqueKey> listKeys(BoundTable table) {
        List<UniqueKey> keys = new ArrayList<>();
        for (LocalIndex index : table.getLocal().indexes()) {
            List<Integer> columns = table.findColumns(index.columns()).stream()
                    .filter(column -> column >= 0)
                    .toList();
            if (index.unique() && !columns.isEmpty()) {
                keys.add(new UniqueKey(columns, false));
            }
            if (index.unique() && columns.size() < index.columns().size()) {
                for (int column : table.getWritableColumns()) {
                    keys.add(new UniqueKey(
                            Stream.concat(columns.stream(), Stream.of(column)).toList(), true));
                }
            }
        }
        return keys;
    }

    private static OptionalLong hashValue(BoundTable table, UniqueKey key, byte @Nullable [] image) {
        if (image == null) {
            return OptionalLong.empty();
        }
        Row row = table.parseImage(image);
        RowWriter value = new RowWriter(key.columns().size());
        long hash = Hashing.addLong(table.getIndex(), key.ignoresCase() ? 1 : 0);
        for (int column : key.columns()) {
            hash = Hashing.addLong(hash, column);
            if (row.isNull(column)) {
                return OptionalLong.empty();
            } else if (row.getKind(column) == ValueKind.AMOUNT) {
                value.addBytes(row.getArray(), row.getOffset(column), row.getSignificantLength(column));
            } else if (key.ignoresCase() && !row.isLong(column)) {
                value.addString(row.getString(column).toLowerCase(Locale.ROOT));
            } else {
                value.addValue(row, column);
            }
        }
        return OptionalLong.of(Hashing.addLong(hash, Hashing.hashBytes(value.finishRow())));
    }
}
