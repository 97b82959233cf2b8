package dev.slicerelay.testkit.oracle;

/**
 * An {@code all_offices} or {@code office_column} rule.
 *
 * @param query SQL with the columns {@code tableoid}, {@code ctid} and {@code office_id} (text)
 */
record RootRule(Relation relation, String query) {}
