package dev.slicerelay.office.apply.merge;

import dev.slicerelay.office.apply.sql.TableName;

/** Abandons a merge before its commit. The message becomes the reason of a {@link MergeOutcome.Declined}. */
final class MergeDeclinedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    MergeDeclinedException(String reason) {
        super(reason, null, false, false);
    }

    /** {@code predicate} completes a sentence whose subject is {@code table}. */
    MergeDeclinedException(TableName table, String predicate) {
        this("table " + table + " " + predicate);
    }
}
