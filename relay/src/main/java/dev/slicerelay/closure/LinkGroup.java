package dev.slicerelay.closure;

import static dev.slicerelay.store.rows.RowImages.ABSENT;

import dev.slicerelay.model.ReferenceKey;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.store.memory.Prefetcher;
import dev.slicerelay.store.sets.OfficeSets;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * What up to {@link Prefetcher#GROUP_SIZE} written rows of one table change in its edges and masks. Reading that is most of the cost and
 * changes no other state, so several groups can be read at once.
 */
final class LinkGroup {
    private final TableGraph table;
    private final int firstEntry;
    private final int endEntry;

    /** The entries of the rows that have their old values again. */
    private final IntArrayList unchangedEntries = new IntArrayList();

    private final IntArrayList insertedOrDeletedRows = new IntArrayList();

    /** The rows whose masks are evaluated, and their images, which are null for a deleted row. */
    private final IntArrayList rows = new IntArrayList();

    private final List<byte @Nullable []> images = new ArrayList<>();
    private final List<EdgeLinks> edgeLinks = new ArrayList<>();
    private final List<MaskValues> maskValues = new ArrayList<>();

    private static final class EdgeLinks {
        final Edge edge;
        final ReferenceKey encoder;
        final IntArrayList children = new IntArrayList();
        final List<byte @Nullable []> keys = new ArrayList<>();
        int[] valueIds = {};

        EdgeLinks(Edge edge) {
            this.edge = edge;
            encoder = edge.createEncoder();
        }
    }

    /** {@code values} correspond to {@link #rows}. */
    private record MaskValues(RuleMask mask, ToIntFunction<Row> evaluator, IntArrayList values) {}

    /** The rows are those of the table's changes in [firstEntry, endEntry). */
    LinkGroup(TableGraph table, int firstEntry, int endEntry) {
        this.table = table;
        this.firstEntry = firstEntry;
        this.endEntry = endEntry;
    }

    void readLinks() {
        int entry = firstEntry;
        while (entry < endEntry && table.rows.isValueUpdate(table.changes.getRow(entry))) {
            entry++;
        }
        if (entry == endEntry) {
            return;
        }
        table.edges.forEach(edge -> edgeLinks.add(new EdgeLinks(edge)));
        for (RuleMask mask : table.masks) {
            if (!mask.readsClock()) {
                maskValues.add(new MaskValues(mask, mask.createEvaluator(), new IntArrayList()));
            }
        }
        RowReader reader = table.createReader();
        RowReader oldReader = table.createReader();
        for (; entry < endEntry; entry++) {
            if (!table.rows.isValueUpdate(table.changes.getRow(entry))) {
                readEntry(entry, reader, oldReader);
            }
        }
        for (EdgeLinks links : edgeLinks) {
            if (!links.keys.isEmpty()) {
                links.valueIds = links.edge.domain.index().findIds(links.keys);
            }
        }
    }

    private void readEntry(int entry, RowReader reader, RowReader oldReader) {
        int row = table.changes.getRow(entry);
        long oldAddress = table.changes.getOldAddress(entry);
        Row columns = table.readColumns(row, reader);
        boolean isUpdate = columns != null && oldAddress != ABSENT;
        if (!isUpdate) {
            insertedOrDeletedRows.add(row);
        } else if (Arrays.equals(
                reader.getArray(),
                oldReader.wrap(table.getImages().readImage(oldAddress)).getArray())) {
            unchangedEntries.add(entry);
            return;
        }
        for (EdgeLinks links : edgeLinks) {
            if (links.edge.coversRow(row) && (!isUpdate || mayReferenceOtherKey(links.edge, reader, oldReader))) {
                links.children.add(row);
                links.keys.add(links.edge.encodeReference(links.encoder, columns));
            }
        }
        rows.add(row);
        images.add(columns == null ? null : reader.getArray());
        for (MaskValues mask : maskValues) {
            mask.values.add(
                    columns == null || !mask.mask.coversRow(row)
                            ? OfficeSets.EMPTY
                            : mask.evaluator.applyAsInt(columns));
        }
    }

    private static boolean mayReferenceOtherKey(Edge edge, Row columns, Row oldColumns) {
        for (int column : edge.foreignKey.childColumns()) {
            if (!columns.hasEqualValue(oldColumns, column)) {
                return true;
            }
        }
        return edge.foreignKey.where() != null;
    }

    /** Updates the table's edges and masks. {@link Edge#updateParents} must follow. */
    void applyLinks(Prefetcher prefetcher) {
        unchangedEntries.forEach((int entry) ->
                table.index.restoreAddress(table.changes.getRow(entry), table.changes.getOldAddress(entry)));
        insertedOrDeletedRows.forEach((int row) -> table.invalidateRow(row));
        for (MaskValues mask : maskValues) {
            for (int index = 0; index < rows.size(); index++) {
                int row = rows.getInt(index);
                if (mask.mask.coversRow(row) && mask.mask.setValue(row, mask.values.getInt(index))) {
                    table.invalidateRow(row);
                }
            }
        }
        for (RuleMask mask : table.masks) {
            for (int index = 0; mask.readsClock() && index < rows.size(); index++) {
                table.updateMask(mask, rows.getInt(index), images.get(index));
            }
        }
        for (EdgeLinks links : edgeLinks) {
            links.edge.linkChildren(links.children, links.keys, links.valueIds, prefetcher);
        }
    }
}
