package dev.slicerelay.office.apply.jdbc;

import dev.slicerelay.model.Warning;
import dev.slicerelay.office.apply.merge.MergeOutcome.SqlTable;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells operators which path each large delivery takes, and why. Not thread-safe. */
final class MergeReporter {
    private static final Logger LOG = LoggerFactory.getLogger(MergeReporter.class);
    private static final String REPETITION = "repeated, because the database refused a row";
    private static final long WARNING_NANOS = TimeUnit.HOURS.toNanos(1);

    private final long minMergedRowCount;
    private List<Warning> warnings = List.of();
    private long declineNanos;
    private String slowPath = "";

    MergeReporter(long minMergedRowCount) {
        this.minMergedRowCount = minMergedRowCount;
    }

    void reportMerge(long rowCount, long elapsedNanos, @Nullable SqlTable sqlTable) {
        LOG.info("Applied a delivery of {} rows as a page merge in {} ms", rowCount, elapsedNanos / 1_000_000);
        warnings = List.of();
        slowPath = "";
        if (sqlTable != null && sqlTable.rowCount() >= minMergedRowCount) {
            LOG.info("It has applied {} of those rows through SQL: {}", sqlTable.rowCount(), sqlTable.reason());
            slowPath = "partly applied through SQL: " + sqlTable.reason();
            setWarning("A table of the last large delivery", sqlTable.reason());
        }
    }

    void reportSchemaChange(long rowCount) {
        LOG.info("Applying a delivery of {} rows through SQL: it changes or removes a table or column", rowCount);
        slowPath = "applied through SQL: it changes or removes a table or column";
    }

    void reportDecline(long rowCount, String reason) {
        LOG.info("Applying a delivery of {} rows through SQL: {}", rowCount, reason);
        slowPath = "applied through SQL: " + reason;
        setWarning("The last large delivery", reason);
    }

    private void setWarning(String subject, String reason) {
        declineNanos = System.nanoTime();
        warnings = List.of(new Warning(
                Warning.Kind.PAGE_MERGE_DECLINED,
                subject + " was applied through SQL, which is slower than a page merge: " + reason + "."));
    }

    /** A transaction is repeated, to find the rows that the database has refused. */
    void reportRepetition() {
        if (!slowPath.endsWith(REPETITION)) {
            slowPath += (slowPath.isEmpty() ? "" : "; ") + REPETITION;
        }
    }

    /** See {@link dev.slicerelay.office.apply.OfficeDatabase#pollSlowPath}. */
    String pollSlowPath() {
        String last = slowPath;
        slowPath = "";
        return last;
    }

    /** Returns whether the last attempted merge was declined. */
    boolean wasDeclined() {
        return !warnings.isEmpty();
    }

    List<Warning> listWarnings() {
        return System.nanoTime() - declineNanos < WARNING_NANOS ? warnings : List.of();
    }
}
