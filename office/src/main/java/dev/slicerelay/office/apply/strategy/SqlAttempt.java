package dev.slicerelay.office.apply.strategy;

/**
 * An open transaction that applies rows with {@code strategy}.
 *
 * @param trustsForeignKeys whether the database is certain to reject a commit that adds an orphan
 */
public record SqlAttempt(ApplyStrategy.Sql strategy, boolean trustsForeignKeys) {}
