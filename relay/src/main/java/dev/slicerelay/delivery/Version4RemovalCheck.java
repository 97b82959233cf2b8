package dev.slicerelay.delivery;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.slicerelay.ledger.window.SliceView;
import dev.slicerelay.protocol.Message.RemovalLimits;
import dev.slicerelay.protocol.Message.RemovalRefused;
import dev.slicerelay.protocol.OfficeReport;
import dev.slicerelay.protocol.TableLimit;
import dev.slicerelay.protocol.TableLimit.RowChanges;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The part of {@code max_removal_percent} that an office of 0.3.0 leaves to its relay. That office counts nothing in a page merge or
 * for a removed table, knows no resume, and counts whole tables for every limit that it receives.
 */
final class Version4RemovalCheck {
    private final Transfer transfer;
    private final OfficeReport report;

    Version4RemovalCheck(Transfer transfer, OfficeReport report) {
        this.transfer = transfer;
        this.report = report;
    }

    /** Only the answer to a comparison, of whichever table, has the row counts of the office's removed tables. */
    static BitSet findTablesToCompare(List<Long> removedTableIds) {
        BitSet tables = new BitSet();
        tables.set(0, !removedTableIds.isEmpty());
        return tables;
    }

    /** Evaluates {@code limits} as if the office held exactly its slice. */
    Optional<RemovalRefused> findRefusal(RemovalLimits limits) {
        for (TableLimit limit : limits.limits()) {
            RowChanges changes = requireNonNull(limit.changes());
            long minCount = limit.computeMinRemainingCount(
                    requireNonNullElse(limit.changesAfterResume(), changes).countNetRemovals());
            long remainingCount = countRows(limit, minCount);
            if (remainingCount < minCount) {
                long removedCount = Math.max(0, changes.countNetRemovals());
                return Optional.of(
                        new RemovalRefused(limit.table(), removedCount, removedCount + remainingCount, null));
            }
        }
        return transfer.getDiscardedRows().stream()
                .filter(rows -> rows.rowCount() > 0 && limits.removedTableIds().contains(rows.tableId()))
                .map(rows -> new RemovalRefused(0, rows.rowCount(), rows.rowCount(), rows.tableName()))
                .findFirst();
    }

    /** Returns the limits that a migration or refused rows could exceed, if any. */
    @Nullable
    RemovalLimits selectOfficeLimits(List<TableLimit> limits, boolean isMigration) {
        List<TableLimit> selected = limits.stream()
                .filter(limit -> limit.changesAfterResume() == null && (isMigration || mayBeExceededByRefusals(limit)))
                .toList();
        return selected.isEmpty() ? null : new RemovalLimits(selected, List.of());
    }

    /** Assumes that the office refuses every insert, and has all its exceptions in that table. */
    private boolean mayBeExceededByRefusals(TableLimit limit) {
        RowChanges changes = requireNonNull(limit.changes());
        long absentCount = changes.insertCount() + report.parkedCount() + report.heldCount();
        long minCount = limit.computeMinRemainingCount(changes.deleteCount()) + absentCount;
        return absentCount > 0 && countRows(limit, minCount) < minCount;
    }

    private long countRows(TableLimit limit, long maxRowCount) {
        if (maxRowCount == 0) {
            return 0;
        }
        try (SliceView view = transfer.openTargetView()) {
            return view.countRows(limit.table(), maxRowCount);
        }
    }
}
