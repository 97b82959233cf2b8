package dev.slicerelay.office.apply.strategy;

import java.util.Optional;

/** How one delivery is written. {@link StrategySelector} selects it. */
public sealed interface ApplyStrategy {
    /** Sorted rows are merged into SQLite's pages. If the merge is declined, {@code fallback} applies the same chunks. */
    record PageMerge(Sql fallback) implements ApplyStrategy {}

    /** A strategy that runs statements in one transaction. */
    sealed interface Sql extends ApplyStrategy {
        /** Returns the strategy that repeats the transaction after the database has rejected one of its rows. */
        default Optional<Sql> findFallback() {
            return switch (this) {
                case Bulk _, Direct _ -> Optional.of(Isolating.SAVEPOINTS);
                case Isolating.SAVEPOINTS -> Optional.of(Isolating.IMMEDIATE_CONSTRAINTS);
                case Isolating.IMMEDIATE_CONSTRAINTS -> Optional.of(Isolating.ORPHAN_SCAN);
                case Isolating.ORPHAN_SCAN -> Optional.empty();
            };
        }
    }

    /**
     * Multi-row statements with no savepoints, for a delivery in which no row is refused.
     *
     * @param firesManyTriggers whether many of its rows belong to tables with triggers, which are written and checked one by one
     */
    record Direct(boolean firesManyTriggers) implements Sql {}

    /** As {@link Direct}, with foreign keys suspended, and validated for whole tables before the commit. */
    record Bulk() implements Sql {}

    /** Strategies that find the refused rows. Each one includes those before it. */
    enum Isolating implements Sql {
        /** References are checked before each write, and savepoints undo the writes that fail. */
        SAVEPOINTS,
        /** Local constraints that would fail the whole transaction fail one statement instead. */
        IMMEDIATE_CONSTRAINTS,
        /**
         * A scan for orphans replaces SQLite's count of deferred violations. That count can stay above zero with no
         * orphan left, when rows of one table swap the values by which they reference each other.
         */
        ORPHAN_SCAN
    }
}
