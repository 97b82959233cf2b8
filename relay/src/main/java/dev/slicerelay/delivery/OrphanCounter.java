package dev.slicerelay.delivery;

import dev.slicerelay.ledger.window.SliceView;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.ReferenceKey;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.Schema;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.roaringbitmap.RoaringBitmap;

/** Finds the rows of a slice that an office holds because they, or one of their ancestors, lack a parent. */
final class OrphanCounter {
    private static final int NO_PARENT = -1;

    private OrphanCounter() {}

    private record TableRows(int table, IntList rows) {}

    /** Returns by table index the number of rows that violate one of {@code keys}, or descend from such a row. */
    static long[] countOrphans(SliceView view, List<ForeignKey> keys) {
        Schema schema = view.getSchema();
        Map<ForeignKey, Int2ObjectMap<IntList>> indexes = new HashMap<>();
        List<RoaringBitmap> orphans =
                schema.tables().stream().map(_ -> new RoaringBitmap()).toList();
        Queue<TableRows> queue = new ArrayDeque<>();
        for (ForeignKey key : keys) {
            queue.add(new TableRows(key.childTable(), indexChildren(view, key).getOrDefault(NO_PARENT, IntList.of())));
        }
        for (TableRows found = queue.poll(); found != null; found = queue.poll()) {
            int[] newRows = found.rows()
                    .intStream()
                    .filter(orphans.get(found.table())::checkedAdd)
                    .toArray();
            for (ForeignKey key : schema.foreignKeys()) {
                if (newRows.length > 0 && key.enforced() && key.parentTable() == found.table()) {
                    Int2ObjectMap<IntList> index = indexes.computeIfAbsent(key, _ -> indexChildren(view, key));
                    IntList children = new IntArrayList();
                    for (int row : newRows) {
                        children.addAll(index.getOrDefault(row, IntList.of()));
                    }
                    queue.add(new TableRows(key.childTable(), children));
                }
            }
        }
        return orphans.stream().mapToLong(RoaringBitmap::getLongCardinality).toArray();
    }

    /** Returns the row ids of the children of {@code key}, by the row id of their parent or {@link #NO_PARENT}. */
    private static Int2ObjectMap<IntList> indexChildren(SliceView view, ForeignKey key) {
        Schema schema = view.getSchema();
        ReferenceKey encoder = ReferenceKey.forForeignKey(schema, key);
        RowReader parent = new RowReader(schema.getTable(key.parentTable()).columns());
        Long2IntMap parentsByHash = new Long2IntOpenHashMap();
        view.scanRows(key.parentTable(), -1, (row, address) -> {
            byte[] values = encoder.encodeParent(parent.wrap(view.getImages().readImage(address)));
            if (values != null) {
                parentsByHash.put(Hashing.hashBytes(values), row);
            }
        });
        RowReader child = new RowReader(schema.getTable(key.childTable()).columns());
        Int2ObjectMap<IntList> children = new Int2ObjectOpenHashMap<>();
        view.scanRows(key.childTable(), -1, (row, address) -> {
            byte[] values = encoder.encodeChild(child.wrap(view.getImages().readImage(address)));
            if (values != null) {
                children.computeIfAbsent(
                                parentsByHash.getOrDefault(Hashing.hashBytes(values), NO_PARENT),
                                (int _) -> new IntArrayList(1))
                        .add(row);
            }
        });
        return children;
    }
}
