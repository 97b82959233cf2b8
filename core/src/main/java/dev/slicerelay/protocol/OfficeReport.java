package dev.slicerelay.protocol;

import dev.slicerelay.model.Position;
import dev.slicerelay.model.Warning;
import java.util.List;

/**
 * An office's committed state.
 *
 * @param rowCount the number of replicated rows in the office database
 * @param stubTableIds a superset of the tables with a parked {@link RowStub}. A migration cannot convert those.
 * @param auditRequested true if something other than a delivery may have changed replicated rows since the last comparison
 * @param error why the last delivery could not be applied, or empty
 * @param warnings what {@code status} shows for the office. Each change is written to the source, so round figures.
 * @param pendingWriteCount the number of the office's own writes that have no receipt yet
 */
public record OfficeReport(
        Position position,
        long rowCount,
        long parkedCount,
        long heldCount,
        long retainedCount,
        List<Long> stubTableIds,
        boolean auditRequested,
        String error,
        List<Warning> warnings,
        long pendingWriteCount) {
    /** Creates a report without pending writes. */
    public OfficeReport(
            Position position,
            long rowCount,
            long parkedCount,
            long heldCount,
            long retainedCount,
            List<Long> stubTableIds,
            boolean auditRequested,
            String error,
            List<Warning> warnings) {
        this(
                position,
                rowCount,
                parkedCount,
                heldCount,
                retainedCount,
                stubTableIds,
                auditRequested,
                error,
                warnings,
                0);
    }

    /** Creates a report without warnings. */
    public OfficeReport(
            Position position,
            long rowCount,
            long parkedCount,
            long heldCount,
            long retainedCount,
            List<Long> stubTableIds,
            boolean auditRequested,
            String error) {
        this(position, rowCount, parkedCount, heldCount, retainedCount, stubTableIds, auditRequested, error, List.of());
    }

    public OfficeReport withoutWarnings() {
        return new OfficeReport(
                position,
                rowCount,
                parkedCount,
                heldCount,
                retainedCount,
                stubTableIds,
                auditRequested,
                error,
                List.of(),
                pendingWriteCount);
    }

    public OfficeReport withError(String newError) {
        return new OfficeReport(
                position,
                rowCount,
                parkedCount,
                heldCount,
                retainedCount,
                stubTableIds,
                auditRequested,
                newError,
                warnings,
                pendingWriteCount);
    }

    public long countExceptions() {
        return parkedCount + heldCount + retainedCount;
    }
}
