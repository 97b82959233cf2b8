package dev.slicerelay.protocol;

import dev.slicerelay.model.Position;
import dev.slicerelay.model.Warning;
import java.util.List;

/**
 * An office's committed state.
 *
 * @param rowCount the number of replicated rows in the office database
 * @param exceptionTables a superset of the tables with parked, held or retained rows, as indexes into the office's schema
 * @param auditRequested true if something other than a delivery may have changed replicated rows since the last inspection
 * @param error why the last delivery could not be applied, or empty
 * @param warnings what {@code status} shows for the office. Each change is written to the source, so round figures.
 */
public record OfficeReport(
        Position position,
        long rowCount,
        long parkedCount,
        long heldCount,
        long retainedCount,
        List<Integer> exceptionTables,
        boolean auditRequested,
        String error,
        List<Warning> warnings) {
    /** Creates a report without warnings. */
    public OfficeReport(
            Position position,
            long rowCount,
            long parkedCount,
            long heldCount,
            long retainedCount,
            List<Integer> exceptionTables,
            boolean auditRequested,
            String error) {
        this(
                position,
                rowCount,
                parkedCount,
                heldCount,
                retainedCount,
                exceptionTables,
                auditRequested,
                error,
                List.of());
    }

    public OfficeReport withoutWarnings() {
        return new OfficeReport(
                position, rowCount, parkedCount, heldCount, retainedCount, exceptionTables, auditRequested, error);
    }

    public long countExceptions() {
        return parkedCount + heldCount + retainedCount;
    }
}
