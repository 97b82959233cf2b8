package dev.slicerelay.protocol;

import dev.slicerelay.model.Position;
import java.util.List;

/**
 * An office's committed state.
 *
 * @param rowCount the number of replicated rows in the office database
 * @param exceptionTables a superset of the tables with parked, held or retained rows, as indexes into the office's schema
 * @param auditRequested true if something other than a delivery may have changed replicated rows since the last inspection
 * @param error why the last delivery could not be applied, or empty
 */
public record OfficeReport(
        Position position,
        long rowCount,
        long parkedCount,
        long heldCount,
        long retainedCount,
        List<Integer> exceptionTables,
        boolean auditRequested,
        String error) {
    public long countExceptions() {
        return parkedCount + heldCount + retainedCount;
    }
}
