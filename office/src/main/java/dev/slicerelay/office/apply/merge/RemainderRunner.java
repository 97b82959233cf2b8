package dev.slicerelay.office.apply.merge;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.office.apply.sqlite.PageAccess;
import dev.slicerelay.sqlitefile.ConcurrentChanges;
import dev.slicerelay.sqlitefile.DatabaseEditor;
import dev.slicerelay.sqlitefile.OverlayEdit;
import dev.slicerelay.sqlitefile.ShadowEditor;
import java.io.Closeable;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the {@link Remainder} of one merge, and again whenever other connections have invalidated its overlay. A slow one is repeated
 * beside them at first. The write lock is the last resort, because they could otherwise keep the delivery from ever committing. Not
 * thread-safe.
 */
final class RemainderRunner implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(RemainderRunner.class);
    private static final int MAX_UNLOCKED_RUN_COUNT = 3;
    private static final Duration MAX_LOCKED_DURATION = Duration.ofMillis(200);

    /** SQL takes at least this many times as long for a row as a merge. */
    private static final int SQL_ROW_WEIGHT = 20;

    private final Remainder remainder;
    private final MergeRequest request;
    private final PageAccess access;
    private @Nullable LocalChildren localChildren;
    /** Null unless the last run is valid. */
    private @Nullable OverlayEdit overlay;
    /** The number of violations that {@link #overlay} accounts for, without those of {@link #localChildren}. */
    private long violationCount;

    private long mergedRowCountDelta;
    private MergeOutcome.@Nullable Merged outcome;
    private int runCount;
    private Duration lastDuration = Duration.ZERO;

    RemainderRunner(Remainder remainder, MergeRequest request, PageAccess access) {
        this.remainder = remainder;
        this.request = request;
        this.access = access;
    }

    /** Returns the number of merged rows that take as long as the tables that are not merged. */
    long estimateEquivalentRowCount() {
        return SQL_ROW_WEIGHT * remainder.countSqlRows();
    }

    /** Follows the merge, which alone would have the outcome {@code merged}. */
    MergeOutcome.Merged startRemainder(DatabaseEditor editor, MergeOutcome.Merged merged)
            throws IOException, SQLException {
        mergedRowCountDelta = merged.rowCountDelta();
        outcome = merged;
        if (!remainder.isEmpty()) {
            runRemainder(editor);
        }
        return outcome;
    }

    private void runRemainder(DatabaseEditor editor) throws IOException, SQLException {
        long startNanos = System.nanoTime();
        localChildren = localChildren == null ? new LocalChildren(remainder) : localChildren;
        violationCount = countViolations();
        overlay = editor.openOverlay(access.getDirectory());
        long rowCountDelta =
                RemainderTransaction.applyRemainder(remainder, request, mergedRowCountDelta, overlay, access);
        editor.stageOverlay(overlay);
        outcome = new MergeOutcome.Merged(
                request.nextState().apply(rowCountDelta), rowCountDelta, remainder.findLargestSqlTable());
        runCount++;
        lastDuration = Duration.ofNanos(System.nanoTime() - startNanos);
    }

    private long countViolations() {
        return remainder.countViolations(
                reference -> !requireNonNull(localChildren).includesChild(reference));
    }

    /** Follows each rebase of {@code editor}, and the check of its foreign keys. Returns whether the remainder has run again. */
    boolean rebaseRemainder(ShadowEditor editor, ConcurrentChanges changes) throws IOException, SQLException {
        if (overlay == null
                || (violationCount == countViolations()
                        && requireNonNull(localChildren).revalidateOverlay(overlay, changes))) {
            return false;
        }
        close();
        if (!editor.hasWriteLock() && runCount < MAX_UNLOCKED_RUN_COUNT && isSlow()) {
            LOG.info("Repeating the SQL of a page merge, because another program has changed what it uses");
            runRemainder(editor);
            return true;
        }
        return false;
    }

    private boolean isSlow() {
        return lastDuration.compareTo(MAX_LOCKED_DURATION) > 0;
    }

    /** Runs under the write lock, and adds the remainder to the commit of {@code editor}. */
    MergeOutcome.Merged completeRemainder(DatabaseEditor editor) throws IOException, SQLException {
        if (overlay == null && !remainder.isEmpty()) {
            if (isSlow()) {
                LOG.info(
                        "Repeating the SQL of a page merge under the write lock, for about {} ms",
                        lastDuration.toMillis());
            }
            runRemainder(editor);
        }
        if (overlay != null && !editor.tryAdoptOverlay(overlay)) {
            throw new IllegalStateException("an overlay has become invalid after the last rebase");
        }
        return requireNonNull(outcome);
    }

    @Override
    public void close() throws IOException {
        try (OverlayEdit _ = overlay) {
            overlay = null;
        }
    }
}
