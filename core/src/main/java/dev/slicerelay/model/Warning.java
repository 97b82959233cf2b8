package dev.slicerelay.model;

import java.util.Arrays;
import java.util.List;

/**
 * A condition that needs an operator but does not stop deliveries.
 *
 * @param text full sentences that name the object and the fix. The text must not quote a row's key or values.
 */
public record Warning(Kind kind, String text) {
    /** In lower case, the {@code kind} in JSON and in the metric {@code slicerelay_warnings}. The wire has the name. */
    public enum Kind {
        /** A replicated table references one that the last {@code init} did not reach. It makes {@code verify} fail. */
        TABLE_AWAITS_INIT,
        TABLES_PUBLISHED,
        SYNCHRONOUS_STANDBY_WAIT,
        ROTATION_OVERDUE,
        JOURNAL_PINNED,
        NUMERIC_BLOB,
        TOKENS_SUSPENDED,
        OFFICE_WAL_LARGE,
        FOREIGN_KEY_UNMET,
        OFFICE_NEEDS_UPGRADE,
        CHECKPOINT_FAILED,
        PAGE_MERGE_DECLINED,
        VALUE_NOT_CONVERTED,

        /** It stays listed while its relay is down, because it is the likely cause. */
        STORE_TOO_LARGE,
        TYPE_NOT_CONVERTED,
        LOCAL_WRITES_OVERWRITTEN,
        LOCAL_VALUES_UNMATCHED,
        WRITES_FAILING,
        WRITES_REJECTED,
        EDGE_OUTDATED,
        EDGE_REFUSED_OFFICE,
        LOGGED_TABLE_UNKNOWN,

        /** A kind that a node of another release has reported, and this one does not know. */
        OTHER;

        public static Kind fromName(String name) {
            return Arrays.stream(values())
                    .filter(kind -> kind.name().equals(name))
                    .findFirst()
                    .orElse(OTHER);
        }
    }

    /** {@code columns} have the form {@code table.column}. */
    public static Warning forNumericBlobs(List<String> columns) {
        return new Warning(
                Kind.NUMERIC_BLOB,
                "These columns hold values that no SQLite number keeps exactly: " + String.join(", ", columns)
                        + ". A local unique index or foreign key compares them, so they are stored as BLOBs, which sort after all"
                        + " numbers. Drop that constraint, or compare CAST(column AS NUMERIC).");
    }

    /** Returns this warning as reported by {@code node}, such as "Office 7". */
    public Warning withReporter(String node) {
        return new Warning(kind, node + ": " + text);
    }
}
