package dev.slicerelay.closure;

import static dev.slicerelay.store.rows.RowImages.ABSENT;
import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.Table;
import dev.slicerelay.rules.Rule;
import dev.slicerelay.store.Region;
import dev.slicerelay.store.StoreResources;
import dev.slicerelay.store.memory.Prefetcher;
import dev.slicerelay.store.rows.KeyIndex;
import dev.slicerelay.store.rows.RowCursor;
import dev.slicerelay.store.rows.RowImages;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The parts of the key graph that the values of one table's rows determine. The commit links each written row once, from its
 * final values, so the order of a batch's writes does not matter.
 */
final class TableGraph {
    final Region region;
    final StoredTable rows;

    final KeyIndex index;
    final TableChanges changes;

    /** The tracked foreign keys of this table. */
    final List<Edge> edges = new ArrayList<>();

    final List<UniqueKeyDomain> domains = new ArrayList<>();
    final List<Layer> layers = new ArrayList<>();

    /** The masks that depend on row values. */
    final List<RuleMask> masks = new ArrayList<>();

    private final StoreResources resources;
    private RowReader reader;

    /** The region of the layer that determines the slices, or null until the batch that adds the table commits. */
    private @Nullable Region sliceRegion;

    private TableGraph(Region region, Table table, StoreResources resources) {
        this.region = region;
        this.resources = resources;
        rows = new StoredTable(region, table, resources);
        index = rows.index;
        changes = rows.changes;
        reader = createReader();
    }

    static TableGraph createEmpty(Table table, StoreResources resources) {
        return new TableGraph(resources.getRegions().createRegion(Region.Kind.INDEX), table, resources);
    }

    /** Returns the restored table that {@link #writeState} described, with its slices and without nodes. */
    static TableGraph readState(ByteReader input, Table table, StoreResources resources) {
        TableGraph restored =
                new TableGraph(resources.getRegions().getRegion((int) input.readVarint()), table, resources);
        restored.setSliceRegion(resources.getRegions().getRegion((int) input.readVarint()));
        return restored;
    }

    void writeState(ByteWriter output) {
        output.writeVarint(getId());
        output.writeVarint(requireNonNull(sliceRegion).getId());
    }

    /** Implements {@link Slices#getTableId}. */
    int getId() {
        return region.getId();
    }

    void bindTable(Table next) {
        rows.bindTable(next);
        reader = createReader();
    }

    RowReader createReader() {
        return new RowReader(rows.table.columns());
    }

    boolean isPublished() {
        return sliceRegion != null;
    }

    /**
     * Lets the complete {@code layer} determine the slices, and adds the rows in which it differs from the previous one to the
     * batch's changes. A new table has no changes, because offices get its rows from a comparison.
     */
    void publishLayer(Layer layer) {
        if (sliceRegion == null) {
            changes.clear();
        } else if (!sliceRegion.equals(layer.region)) {
            LayerDifference.recordRows(rows, layer, resources.getWorkers());
        }
        setSliceRegion(layer.region);
    }

    /** Returns the regions of a published table's rows and slices. */
    Stream<Region> streamRegions() {
        return Stream.of(region, requireNonNull(sliceRegion));
    }

    void setSliceRegion(Region layerRegion) {
        sliceRegion = layerRegion;
        rows.sliceSets = Layer.getSetsByRow(layerRegion);
    }

    /** Adds rows while no node covers any row of the table. */
    void loadPendingRows(int partition, List<byte[]> images) {
        images.forEach(image -> rows.queueWrite(partition, null, image));
        applyQueuedWrites(resources.getWorkers().getWriter().prefetcher());
        changes.clear();
        rows.clearValueUpdates();
    }

    /** Adds tasks that compare the queued writes with the stored rows, and load the keys of the parents that they reference. */
    void addReadTasks(List<Runnable> tasks) {
        if (rows.getQueuedWriteCount() == 0) {
            return;
        }
        int[] linkedColumns = listLinkedColumns();
        for (WriteGroup group : rows.getComparableGroups()) {
            tasks.add(() -> {
                List<WriteGroup.Write> writes = group.compareWrites(rows.table, index, linkedColumns);
                edges.forEach(edge -> edge.prefetchParentKeys(writes));
            });
        }
    }

    void applyQueuedWrites(Prefetcher prefetcher) {
        rows.applyQueuedWrites(listLinkedColumns(), prefetcher);
    }

    void writeDistinctRows(int partition, List<byte[]> images) {
        rows.writeDistinctRows(partition, images, listLinkedColumns());
    }

    /** Returns the columns that a {@link LinkGroup} depends on. A predicate counts as reading all of them. */
    private int[] listLinkedColumns() {
        BitSet columns = new BitSet();
        int columnCount = rows.table.columns().size();
        for (Edge edge : edges) {
            edge.foreignKey.childColumns().forEach(columns::set);
            columns.set(0, edge.foreignKey.where() == null ? 0 : columnCount);
        }
        for (RuleMask mask : masks) {
            if (mask.rule.filter() == null && mask.rule.selector() instanceof Rule.OfficeColumn(int column)) {
                columns.set(column);
            } else {
                columns.set(0, columnCount);
            }
        }
        return columns.stream().toArray();
    }

    int getRowLimit() {
        return index.getIdLimit();
    }

    byte[] readImage(int row) {
        return rows.readImage(row);
    }

    /** Gives {@code entryCount} written rows their values of the referenced unique keys. */
    void updateDomains(int firstEntry, int entryCount) {
        for (int entry = firstEntry; !domains.isEmpty() && entry < firstEntry + entryCount; entry++) {
            int row = changes.getRow(entry);
            Row columns = readColumns(row, reader);
            domains.forEach(domain -> updateDomain(domain, row, columns));
        }
    }

    private void updateDomain(UniqueKeyDomain domain, int row, @Nullable Row columns) {
        int oldValue = domain.getValue(row);
        if (domain.coversRow(row) && domain.updateRow(row, columns)) {
            invalidateOwner(row);
            if (oldValue != KeyIndex.NOT_FOUND && domain.getOwner(oldValue) != KeyIndex.NOT_FOUND) {
                invalidateOwner(domain.getOwner(oldValue));
            }
            for (Edge edge : domain.edges) {
                edge.handleOwnerChange(oldValue);
                edge.handleOwnerChange(domain.getValue(row));
            }
        }
    }

    /** States that the references to a value of a unique key may lead to {@code row} now, or no longer. */
    private void invalidateOwner(int row) {
        invalidateRow(row);
        layers.forEach(layer -> layer.checkCycles(row));
    }

    /** Returns the row's values in {@code threadReader}, or null if it is absent. */
    @Nullable
    Row readColumns(int row, RowReader threadReader) {
        return index.getAddress(row) == ABSENT ? null : threadReader.wrap(readImage(row));
    }

    RowCursor createCursor() {
        return new RowCursor(resources.getImages(), rows.table.columns());
    }

    /** As {@link #readColumns(int, RowReader)}, for a scan that needs few of the columns. */
    @Nullable
    Row readColumns(int row, RowCursor cursor) {
        long address = index.getAddress(row);
        return address == ABSENT ? null : cursor.readRow(address);
    }

    RowImages getImages() {
        return resources.getImages();
    }

    void setClock(RuleMask mask, long nowMicros) {
        mask.setClock(nowMicros, row -> updateMask(mask, row, readColumns(row, reader)));
    }

    /** {@code image} is null for a deleted row. */
    void updateMask(RuleMask mask, int row, byte @Nullable [] image) {
        updateMask(mask, row, image == null ? null : reader.wrap(image));
    }

    private void updateMask(RuleMask mask, int row, @Nullable Row columns) {
        if (mask.coversRow(row) && mask.updateRow(row, columns)) {
            invalidateRow(row);
        }
    }

    void invalidateRow(int row) {
        for (Layer layer : layers) {
            layer.invalidateRow(row, true);
        }
    }

    /** Gives the offices that this batch created the rows that already named them. The written rows must be linked. */
    void resolveNewOffices() {
        for (RuleMask mask : masks) {
            mask.findResolvedRows(getRowLimit(), row -> updateMask(mask, row, reader.wrap(readImage(row))));
        }
    }
}
