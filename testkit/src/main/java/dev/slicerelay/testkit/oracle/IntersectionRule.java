package dev.slicerelay.testkit.oracle;

import java.util.List;

/**
 * An {@code all_of} rule, which selects the rows of {@code relation} that all its selectors do.
 *
 * @param edgeGroups for each {@code child_of} or {@code parent_of} selector, the edges of which any may select a row
 */
record IntersectionRule(Relation relation, List<RootRule> roots, List<List<JoinEdge>> edgeGroups) {}
