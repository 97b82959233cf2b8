package dev.slicerelay.office.apply.merge;

import dev.slicerelay.office.apply.sql.TableName;
import java.util.List;

/**
 * Abandons a merge before its commit. The delivery is merged again without the tables that it names, if there are any. Otherwise the
 * message becomes the reason of a {@link MergeOutcome.Declined}.
 */
final class MergeDeclinedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final transient List<TableName> tables;

    MergeDeclinedException(String reason) {
        this(List.of(), reason);
    }

    /** {@code predicate} completes a sentence whose subject is {@code table}. */
    MergeDeclinedException(TableName table, String predicate) {
        this(List.of(table), "table " + table + " " + predicate);
    }

    /** {@code predicate} completes a sentence whose subject is the child of {@code reference}. */
    MergeDeclinedException(KeyReference reference, String predicate) {
        this(List.of(reference.child(), reference.parent()), "table " + reference.child() + " " + predicate);
    }

    MergeDeclinedException(List<TableName> tables, String reason) {
        super(reason, null, false, false);
        this.tables = tables;
    }

    List<TableName> getTables() {
        return tables;
    }
}
