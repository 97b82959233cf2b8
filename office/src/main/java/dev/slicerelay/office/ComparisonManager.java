package dev.slicerelay.office;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.Schema;
import dev.slicerelay.office.apply.OfficeDatabase;
import dev.slicerelay.protocol.ComparisonQuery;
import dev.slicerelay.protocol.Message;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Starts and ends the comparisons that relays request, and records which of them a lost connection or a new schema left incomplete.
 * Owned by the thread that drives the {@link OfficeSession}.
 */
final class ComparisonManager {
    private final OfficeDatabase database;
    private final Spool spool;
    private final Executor executor;
    private final Consumer<Throwable> errorListener;

    private @Nullable ComparisonResponder responder;

    /** True from the start of a comparison until the first commit after its end, which contains any repair. */
    private boolean mayAwaitRepair;

    private boolean auditInterrupted;
    private boolean comparedForMigration;
    private long lastComparisonId;

    ComparisonManager(OfficeDatabase database, Spool spool, Executor executor, Consumer<Throwable> errorListener) {
        this.database = database;
        this.spool = spool;
        this.executor = executor;
        this.errorListener = errorListener;
    }

    boolean isComparing() {
        return responder != null;
    }

    boolean isOpen(long comparisonId) {
        return responder != null && responder.getComparisonId() == comparisonId;
    }

    /** Returns whether a later connection could continue the open comparison. After a commit it is an audit, and cannot. */
    boolean isResumable() {
        return responder != null && lastComparisonId != 0;
    }

    boolean isAuditInterrupted() {
        return auditInterrupted;
    }

    /** Returns true from a comparison under a new schema, which omits the exceptions, until the commit. */
    boolean isComparedForMigration() {
        return comparedForMigration;
    }

    /** Returns the last comparison since the last commit, or 0. Hello names it, so that its reconciliation can continue. */
    long getLastComparisonId() {
        return lastComparisonId;
    }

    /** Opens the comparison whose first query is {@code request}. No other may be open. */
    void openComparison(Message.ComparisonRequest request, Schema schema, RelayLink link) {
        lastComparisonId = request.comparisonId();

        // A comparison that continues from an earlier connection misses the edits made since it began.
        boolean isContinued = request.query().scopes().stream().anyMatch(scope -> scope.splitBits() != 0);
        boolean isPartial = request.query().scopes().size() < schema.tables().size();
        // A partial comparison clears no audit request.
        mayAwaitRepair |= !isPartial;
        auditInterrupted = isContinued || (auditInterrupted && isPartial);
        comparedForMigration = !schema.equals(database.getSchema());
        responder = new ComparisonResponder(
                request.comparisonId(), schema, database, spool.createSpillBuffer(), executor, link);
    }

    void submitQuery(ComparisonQuery query) {
        requireNonNull(responder).submitQuery(query, errorListener);
    }

    void closeComparison() {
        if (responder != null) {
            responder.close();
            responder = null;
        }
    }

    void onCommit() {
        mayAwaitRepair = responder != null;
        if (!mayAwaitRepair && !auditInterrupted) {
            database.confirmRepair();
        }
        comparedForMigration = false;
        lastComparisonId = 0;
    }

    void interruptComparison() {
        auditInterrupted |= mayAwaitRepair;
        closeComparison();
    }
}
