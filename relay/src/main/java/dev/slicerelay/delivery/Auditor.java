package dev.slicerelay.delivery;

import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.ledger.compare.Comparison;
import dev.slicerelay.ledger.compare.DifferenceReport;
import dev.slicerelay.ledger.window.SliceView;
import dev.slicerelay.model.SchemaDiff;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.OfficeReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares what a current office really holds with its slice, while deliveries continue, and requests a repair if they
 * differ. The link's thread owns all state.
 */
final class Auditor {
    private static final Logger LOG = LoggerFactory.getLogger(Auditor.class);

    /** An office reads 250,000 to 400,000 rows a second, so routine audits take under 0.5% of its time. */
    private static final long ROUTINE_INTERVAL_NANOS_PER_ROW = 1_000_000;

    /** A large office is audited more often, so that a whole fleet is within an hour, while that takes under 2% of its time. */
    private static final Duration MAX_ROUTINE_INTERVAL = Duration.ofMinutes(50);

    private static final long MIN_ROUTINE_INTERVAL_NANOS_PER_ROW = 200_000;

    /** How much more often an office is audited when it reports writes by another program. */
    private static final int REQUESTED_FREQUENCY_FACTOR = 30;

    /** Each requested audit that finds no difference, as after a write to a local column, doubles the interval up to this often. */
    private static final int MAX_BACKOFF_COUNT = 4;
    /** Leaves time to find and repair an edit within five minutes. */
    private static final Duration MAX_REQUESTED_INTERVAL = Duration.ofMinutes(3);

    private final DeliveryRuntime runtime;
    private final Duration minInterval;
    private final AuditBudget budget;
    private final Link link;
    private final SessionExecutor executor;

    private final String officeId;
    private final Supplier<OfficeReport> latestReport;
    private final AuditBudget.OfficeHistory history;
    private final List<Request> queuedRequests = new ArrayList<>();
    private final List<Request> activeRequests = new ArrayList<>();
    private Ledger ledger;
    private @Nullable Audit audit;
    private @Nullable AuditResult unrepairedResult;
    private BitSet unrepairedTables = new BitSet();
    private CompletableFuture<?> runningTask = CompletableFuture.completedFuture(null);

    /** Whether the ledger revoked the last audit's view, so that another audit must start with a detached one. */
    private boolean wasRevoked;

    private long lastQueryNanos;
    private long repairedRowCount;
    private int backoffCount;

    private record Request(boolean repair, CompletableFuture<AuditResult> result) {}

    private record Audit(SliceView view, Comparison comparison, DifferenceReport report, ComparisonExchange exchange) {
        boolean tryProcessAnswer(byte[] answer) {
            if (!view.tryResume()) {
                return false;
            }
            comparison.processAnswer(answer);
            view.suspend();
            return true;
        }

        void close() {
            comparison.close();
            view.close();
        }
    }

    Auditor(
            DeliveryRuntime runtime,
            Duration minInterval,
            AuditBudget budget,
            Link link,
            SessionExecutor executor,
            Ledger ledger,
            String officeId,
            Supplier<OfficeReport> latestReport) {
        this.runtime = runtime;
        this.minInterval = minInterval;
        this.budget = budget;
        this.link = link;
        this.executor = executor;
        this.ledger = ledger;
        this.officeId = officeId;
        this.latestReport = latestReport;
        history = budget.getHistory(officeId);
    }

    long getRepairedRowCount() {
        return repairedRowCount;
    }

    /** Returns whether an audit found a difference that no reconciliation has repaired yet. */
    boolean isRepairRequired() {
        return unrepairedResult != null;
    }

    /** Returns the tables in which an audit found a difference that no reconciliation has repaired yet. */
    BitSet getUnrepairedTables() {
        return unrepairedTables;
    }

    long getStalledNanos() {
        return audit == null ? 0 : runtime.getNanos() - lastQueryNanos;
    }

    /** Queues an operator's audit. With {@code repair}, {@code result} completes once the office has applied the repair. */
    void requestAudit(boolean repair, CompletableFuture<AuditResult> result) {
        queuedRequests.add(new Request(repair, result));
    }

    /** Starts an audit if one is due. No delivery may be in flight, so that the office is at {@code horizon}. */
    void startIfDue(long horizon, int slot) {
        if (audit != null || (!wasRevoked && queuedRequests.isEmpty() && !reserveBackgroundAudit())) {
            return;
        }
        SliceView view = ledger.findView(horizon, slot);
        if (view != null) {
            DifferenceReport report = new DifferenceReport(view);
            audit = new Audit(
                    view,
                    ledger.startComparison(
                            view,
                            Comparison.createFirstQuery(view.getSchema(), false),
                            queuedRequests.isEmpty() ? Comparison.Method.DIGEST_OR_SCAN : Comparison.Method.SHARED_SCAN,
                            report),
                    report,
                    new ComparisonExchange(link, runtime.createId()));
            backoffCount = latestReport.get().auditRequested() ? Math.min(MAX_BACKOFF_COUNT, backoffCount + 1) : 0;
            activeRequests.addAll(queuedRequests);
            queuedRequests.clear();
            if (wasRevoked) {
                wasRevoked = false;
                runningTask = CompletableFuture.runAsync(() -> ledger.detachView(view), runtime.auditExecutor());
            } else {
                view.suspend();
                runningTask = CompletableFuture.completedFuture(null);
            }
            continueAudit(audit);
        }
    }

    void onComparisonPage(Message.ComparisonPage page) {
        Audit current = audit;
        lastQueryNanos = runtime.getNanos();
        byte[] answer = current == null ? null : current.exchange().addPage(page);
        if (current != null && answer != null) {
            processAnswer(current, answer);
        }
    }

    /** Processes {@code answer} on a worker and continues the audit, unless its view was revoked. */
    private void processAnswer(Audit current, byte[] answer) {
        CompletableFuture<Boolean> task =
                runningTask.thenApplyAsync(_ -> current.tryProcessAnswer(answer), runtime.auditExecutor());
        runningTask = task;
        executor.continueAfter(task.exceptionally(_ -> false), _ -> {
            if (current.equals(audit) && ledger.hasSuccessor()) {
                cancelAudit();
            } else if (current.equals(audit) && task.join()) {
                continueAudit(current);
            } else if (current.equals(audit)) {
                cancelAudit();
                wasRevoked = true;
            }
        });
    }

    /** Continues with {@code successor}. Requested audits start again, and a due repair stays due. */
    void switchLedger(Ledger successor) {
        cancelAudit();
        if (isRepairRequired()) {
            unrepairedTables = unrepairedTables.stream()
                    .map(SchemaDiff.between(ledger.getSchema(), successor.getSchema())::getNextIndex)
                    .filter(table -> table != SchemaDiff.ABSENT)
                    .collect(BitSet::new, BitSet::set, BitSet::or);
        }
        ledger = successor;
    }

    boolean isAuditing() {
        return audit != null;
    }

    /** Abandons the audit in progress, and queues its requests again. The caller ends the office's comparison. */
    void cancelAudit() {
        Audit current = audit;
        if (current != null) {
            audit = null;
            runningTask = runningTask.whenComplete((_, _) -> current.close());
            queuedRequests.addAll(activeRequests);
            activeRequests.clear();
        }
    }

    void onReconciled(boolean comparedAllTables) {
        if (comparedAllTables) {
            history.recordAudit(runtime.getNanos());
        }
        if (unrepairedResult != null) {
            repairedRowCount += unrepairedResult.differences().getDifferenceCount();
            completeRequests(unrepairedResult);
            unrepairedResult = null;
            unrepairedTables = new BitSet();
        }
    }

    void stop() {
        cancelAudit();
        queuedRequests.addAll(activeRequests);
        failQueuedRequests("disconnected");
    }

    void failQueuedRequests(String cause) {
        queuedRequests.forEach(request ->
                request.result().completeExceptionally(new IllegalStateException("office " + officeId + " " + cause)));
        queuedRequests.clear();
    }

    private boolean reserveBackgroundAudit() {
        OfficeReport report = latestReport.get();
        long intervalNanos = computeIntervalNanos(minInterval, report, backoffCount);
        long elapsedNanos = runtime.getNanos() - history.getLastAuditNanos();
        if (report.auditRequested()) {
            return elapsedNanos >= intervalNanos
                    && budget.tryReserveRequested(officeId, backoffCount > 0, report.rowCount());
        }
        return elapsedNanos >= Math.max(minInterval.toNanos(), history.getDueNanos(intervalNanos))
                && budget.tryReserveRoutine(intervalNanos, report.rowCount(), ledger.hasDigests());
    }

    static long computeIntervalNanos(Duration minInterval, OfficeReport report, int backoffCount) {
        long routineNanos = report.rowCount() * ROUTINE_INTERVAL_NANOS_PER_ROW;
        if (!report.auditRequested()) {
            long maxNanos =
                    Math.max(MAX_ROUTINE_INTERVAL.toNanos(), report.rowCount() * MIN_ROUTINE_INTERVAL_NANOS_PER_ROW);
            return Math.max(minInterval.toNanos(), Math.min(routineNanos, maxNanos));
        }
        return Math.min(
                MAX_REQUESTED_INTERVAL.toNanos(),
                Math.max(minInterval.toNanos(), routineNanos << backoffCount) / REQUESTED_FREQUENCY_FACTOR);
    }

    private void continueAudit(Audit current) {
        lastQueryNanos = runtime.getNanos();
        if (!current.comparison().isComplete()) {
            current.exchange().sendQuery(current.comparison().getQuery());
            return;
        }
        audit = null;
        current.close();
        history.recordAudit(lastQueryNanos);
        DifferenceReport report = current.report();
        AuditResult result = new AuditResult(current.comparison().getRemoteRowCount(), report);
        // An operator's audit clears the office's request like any other, so it must lead to a repair too.
        if (report.getDifferenceCount() > 0) {
            LOG.warn(
                    "Office {} differs from its slice in {} rows of tables {}; repairing",
                    officeId,
                    report.getDifferenceCount(),
                    report.getSamples().stream()
                            .map(DifferenceReport.Sample::table)
                            .distinct()
                            .toList());
            // The repair's comparison ends this one. An office that disconnects before then requests a new audit.
            unrepairedResult = result;
            unrepairedTables = report.getTables();
            backoffCount = 0;
            if (activeRequests.stream().noneMatch(Request::repair)) {
                completeRequests(result);
            }
        } else {
            current.exchange().sendEnd();
            completeRequests(result);
        }
    }

    private void completeRequests(AuditResult result) {
        activeRequests.forEach(request -> request.result().complete(result));
        activeRequests.clear();
    }
}
