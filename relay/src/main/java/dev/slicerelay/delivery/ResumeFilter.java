package dev.slicerelay.delivery;

import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.ledger.OmittedRows;
import dev.slicerelay.ledger.plan.Plan;
import dev.slicerelay.ledger.plan.RowGroup;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Table;
import dev.slicerelay.protocol.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.roaringbitmap.RoaringBitmap;

/**
 * Keeps a plan that is older than the office's connection from sending what has since left its slice.
 *
 * <p>A row that left or changed is omitted. The catch-up that follows the plan gets the ids of those rows. It sends them if they
 * are in the slice by then, and does not delete one that the office never got, because that would reveal its key.
 */
final class ResumeFilter {
    private final Ledger ledger;
    private final String officeId;
    private final List<Omission> omissions = new ArrayList<>();

    private record Omission(Plan plan, int chunkIndex, OmittedRows rows) {}

    ResumeFilter(Ledger ledger, String officeId) {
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

    /** Returns which of {@code entries}, the rows of {@code group} from {@code firstRow} on, to send in chunk {@code chunkIndex}. The office has those that are not needed. */
    List<RowGroup.Entry> filterEntries(
            Plan plan,
            RowGroup group,
            int firstRow,
            List<RowGroup.Entry> entries,
            Predicate<RowGroup.Entry> isNeeded,
            int chunkIndex) {
        if (group.operation() == Operation.DELETE) {
            return entries;
        }
        Table table = ledger.getSchema().getTable(group.table());
        RowReader reader = new RowReader(table.columns());
        List<RowGroup.Reference> references = group.readReferences(firstRow);
        List<RowGroup.Entry> kept = new ArrayList<>();
        RoaringBitmap omittedRows = new RoaringBitmap();
        for (int index = 0; index < entries.size(); index++) {
            if (!isNeeded.test(entries.get(index))) {
                continue;
            }
            byte[] key =
                    RowWriter.encodeKey(table, reader.wrap(entries.get(index).image()));
            if (ledger.isRowCurrent(
                    officeId, group.table(), key, plan.getTarget().horizon())) {
                kept.add(entries.get(index));
            } else {
                omittedRows.add(
                        ledger.getImages().getRowId(references.get(index).address()));
            }
        }
        if (!omittedRows.isEmpty()) {
            omittedRows.runOptimize();
            omittedRows.trim();
            omissions.add(
                    new Omission(plan, chunkIndex, new OmittedRows(group.table(), group.operation(), omittedRows)));
        }
        return kept;
    }
}
