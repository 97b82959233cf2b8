package dev.slicerelay.delivery;

import dev.slicerelay.closure.Slices;
import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.ledger.OmittedRows;
import dev.slicerelay.ledger.plan.Plan;
import dev.slicerelay.ledger.plan.RowGroup;
import dev.slicerelay.ledger.window.SliceView;
import dev.slicerelay.protocol.Message.Chunk;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.store.rows.RowImages;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Keeps a plan that is older than the office's connection from sending what has since left its slice.
 *
 * <p>A row that left or changed is omitted. The catch-up that follows the plan gets the ids of those rows. It sends them if they
 * are in the slice by then, and does not delete one that the office never got, because that would reveal its key.
 */
final class ResumeFilter {
    private final Ledger ledger;
    private final ChunkEncoder encoder;
    private final String officeId;
    private final List<Omission> omissions = new ArrayList<>();

    private record Omission(Plan plan, int chunkIndex, OmittedRows rows) {}

    ResumeFilter(Ledger ledger, ChunkEncoder encoder, String officeId) {
        this.encoder = encoder;
        this.ledger = ledger;
        this.officeId = officeId;
    }

    /** Records that the office did not receive the chunks from {@code chunkIndex} on. */
    void rewindTo(int chunkIndex) {
        omissions.removeIf(omission -> omission.chunkIndex() >= chunkIndex);
    }

    List<OmittedRows> listOmittedRows(Plan plan) {
        return omissions.stream()
                .filter(omission -> omission.plan().equals(plan))
                .map(Omission::rows)
                .toList();
    }

    long countOmittedInserts(int table) {
        return omissions.stream()
                .map(Omission::rows)
                .filter(omitted -> omitted.table() == table && omitted.operation() == Operation.INSERT)
                .mapToLong(omitted -> omitted.rows().getLongCardinality())
                .sum();
    }

    /** A chunk, and the number of the group's rows that it sends or omits. */
    record FilteredChunk(Chunk chunk, int rowCount) {}

    /**
     * Encodes chunk {@code chunkIndex} from the inserts or updates of {@code group}, from {@code firstRow} on.
     *
     * @param rowFilter rejects the rows that the office has
     */
    FilteredChunk encodeChunk(
            Plan plan, RowGroup group, int firstRow, Optional<Predicate<RowGroup.Entry>> rowFilter, int chunkIndex) {
        int[] rowIds = encoder.readRowIds(group, firstRow);
        BitSet omitted =
                findOutdatedRows(group.table(), rowIds, plan.getTarget().horizon());
        int[] currentRows = IntStream.range(0, rowIds.length)
                .filter(index -> !omitted.get(index))
                .map(index -> firstRow + index)
                .toArray();
        Optional<Chunk> gathered = rowFilter.isEmpty() && currentRows.length > 0
                ? encoder.gatherRows(group, currentRows)
                : Optional.empty();
        FilteredChunk result = gathered.map(chunk -> new FilteredChunk(
                        chunk,
                        chunk.rowCount() == currentRows.length
                                ? rowIds.length
                                : currentRows[chunk.rowCount()] - firstRow))
                .orElseGet(() -> encodeEntries(group, firstRow, rowIds.length, rowFilter.orElse(_ -> true), omitted));
        RoaringBitmap omittedRows = new RoaringBitmap();
        omitted.get(0, result.rowCount()).stream().forEach(index -> omittedRows.add(rowIds[index]));
        if (!omittedRows.isEmpty()) {
            omittedRows.runOptimize();
            omittedRows.trim();
            omissions.add(
                    new Omission(plan, chunkIndex, new OmittedRows(group.table(), group.operation(), omittedRows)));
        }
        return result;
    }

    /** Clears the rows that are not needed in {@code omitted}, because the office has them. */
    private FilteredChunk encodeEntries(
            RowGroup group, int firstRow, int maxRowCount, Predicate<RowGroup.Entry> isNeeded, BitSet omitted) {
        List<RowGroup.Entry> entries =
                encoder.readEntries(group, firstRow).stream().limit(maxRowCount).toList();
        List<RowGroup.Entry> kept = new ArrayList<>();
        for (int index = 0; index < entries.size(); index++) {
            if (!isNeeded.test(entries.get(index))) {
                omitted.clear(index);
            } else if (!omitted.get(index)) {
                kept.add(entries.get(index));
            }
        }
        return new FilteredChunk(encoder.encodeEntries(group, kept, false), entries.size());
    }

    /** Returns the indexes of the {@code rowIds} that are outside the slice at the head, or have changed after {@code horizon}. A reused id has. */
    private BitSet findOutdatedRows(int table, int[] rowIds, long horizon) {
        BitSet outdated = new BitSet();
        RowImages images = ledger.getImages();
        try (SliceView view = ledger.openView(officeId)) {
            if (view.getSlot() == Slices.NOT_FOUND) {
                outdated.set(0, rowIds.length);
                return outdated;
            }
            long[] addresses = view.findAddresses(table, rowIds);
            for (int index = 0; index < addresses.length; index++) {
                long address = addresses[index];
                if (address == RowImages.ABSENT
                        || (images.mayHaveChangedAfter(address, horizon)
                                && images.getChangedHorizon(address) > horizon)) {
                    outdated.set(index);
                }
            }
        }
        return outdated;
    }
}
