package dev.slicerelay.office;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.Schema;
import dev.slicerelay.office.apply.OfficeDatabase;
import dev.slicerelay.protocol.InventoryQuery;
import dev.slicerelay.protocol.Message;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Starts and ends the inspections that relays request, and records which of them a lost connection or a new schema left incomplete.
 * Owned by the thread that drives the {@link OfficeSession}.
 */
final class InspectionManager {
    private final OfficeDatabase database;
    private final Spool spool;
    private final Executor executor;
    private final Consumer<Throwable> errorListener;

    private @Nullable Inspector inspector;

    /** True from the start of an inspection until the first commit after its end, which contains any repair. */
    private boolean mayAwaitRepair;

    private boolean auditInterrupted;
    private boolean inspectedForMigration;
    private long lastInspectionId;

    InspectionManager(OfficeDatabase database, Spool spool, Executor executor, Consumer<Throwable> errorListener) {
        this.database = database;
        this.spool = spool;
        this.executor = executor;
        this.errorListener = errorListener;
    }

    boolean isInspecting() {
        return inspector != null;
    }

    boolean isOpen(long inspectionId) {
        return inspector != null && inspector.getInspectionId() == inspectionId;
    }

    /** Returns whether a later connection could continue the open inspection. After a commit it is an audit, and cannot. */
    boolean isResumable() {
        return inspector != null && lastInspectionId != 0;
    }

    boolean isAuditInterrupted() {
        return auditInterrupted;
    }

    /** Returns true from an inspection under a new schema, which omits the exceptions, until the commit. */
    boolean isInspectedForMigration() {
        return inspectedForMigration;
    }

    /** Returns the last inspection since the last commit, or 0. Hello names it, so that its reconciliation can continue. */
    long getLastInspectionId() {
        return lastInspectionId;
    }

    /** Opens the inspection whose first query is {@code request}. No other may be open. */
    void openInspection(Message.InventoryRequest request, Schema schema, RelayLink link) {
        lastInspectionId = request.inspectionId();

        // A comparison that continues from an earlier connection misses the edits made since it began.
        boolean isContinued = request.query().scopes().stream().anyMatch(scope -> scope.splitBits() != 0);
        boolean isPartial = request.query().scopes().size() < schema.tables().size();
        // A partial inspection clears no audit request.
        mayAwaitRepair |= !isPartial;
        auditInterrupted = isContinued || (auditInterrupted && isPartial);
        inspectedForMigration = !schema.equals(database.getSchema());
        inspector = new Inspector(request.inspectionId(), schema, database, spool.createSpillBuffer(), executor, link);
    }

    void submitQuery(InventoryQuery query) {
        requireNonNull(inspector).submitQuery(query, errorListener);
    }

    void closeInspection() {
        if (inspector != null) {
            inspector.close();
            inspector = null;
        }
    }

    void onCommit() {
        mayAwaitRepair = inspector != null;
        if (!mayAwaitRepair && !auditInterrupted) {
            database.confirmRepair();
        }
        inspectedForMigration = false;
        lastInspectionId = 0;
    }

    void interruptInspection() {
        auditInterrupted |= mayAwaitRepair;
        closeInspection();
    }
}
