package dev.slicerelay.rules.plan;

import dev.slicerelay.rules.compile.ReferenceSuggester.Suggestion;
import java.util.List;
import java.util.stream.Stream;

/**
 * The effect that installing a rules file would have.
 *
 * @param tables the replicated tables, parents first
 * @param removedTables the tables that only the installed rules reach
 * @param blobColumns the numeric and money columns with a value that SQLite offices store as a BLOB
 * @param suggestions likely references that neither the schema nor the rules declare
 */
public record RulesPlan(
        String officesTable,
        long officeCount,
        List<TablePlan> tables,
        List<String> removedTables,
        List<String> blobColumns,
        List<OfficePlan> offices,
        List<ReferenceCost> referenceCosts,
        List<Suggestion> suggestions) {
    /**
     * The tables that a reference brings.
     *
     * @param tableCount the tables to which a shortest path from a rule leads through it, its parent included
     * @param removedByUnfollowing the tables that {@code follow: false} for it alone would remove
     * @param removedByExclusion the tables that {@code exclude: true} for its parent would remove
     */
    public record ReferenceCost(
            String table,
            List<String> columns,
            String parent,
            long tableCount,
            long removedByUnfollowing,
            long removedByExclusion) {}

    /**
     * A replicated table.
     *
     * @param reasons one description for each rule and foreign key that reaches the table. Foreign keys come last, the nearest to a rule first.
     */
    public record TablePlan(String table, List<String> reasons, List<String> excludedColumns) {
        static final String REFERENCE_PREFIX = "referenced by ";
        private static final int MAX_REFERENCE_LINE_COUNT = 3;

        /** Returns {@code reasons}, with a count in place of the later references if there are many. */
        public List<String> abbreviateReasons() {
            long referenceCount = reasons.stream()
                    .filter(reason -> reason.startsWith(REFERENCE_PREFIX))
                    .count();
            if (referenceCount <= MAX_REFERENCE_LINE_COUNT) {
                return reasons;
            }
            long omittedCount = referenceCount - MAX_REFERENCE_LINE_COUNT + 1;
            return Stream.concat(
                            reasons.stream().limit(reasons.size() - omittedCount),
                            Stream.of("and " + omittedCount + " more references"))
                    .toList();
        }
    }

    /** One office's rows in each replicated or removed table. */
    public record OfficePlan(String officeId, List<RowCounts> tables) {}

    /** The rows that an office would hold, and the difference from the installed rules. */
    public record RowCounts(String table, long rowCount, long gainedCount, long lostCount) {}
}
