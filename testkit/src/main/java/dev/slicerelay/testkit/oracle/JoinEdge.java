package dev.slicerelay.testkit.oracle;

/**
 * A foreign key, followed in one direction.
 *
 * @param joinCondition SQL over the aliases {@code parent} and {@code child}
 * @param predicate SQL that a row of {@code to} must satisfy
 * @param childPredicate SQL that a child must satisfy to hold the reference
 */
record JoinEdge(
        Relation from,
        Relation to,
        boolean leadsToParent,
        String joinCondition,
        String childPredicate,
        String predicate) {
    /** Returns this edge, which leads to the parent, as that of a rule. */
    JoinEdge forRule(boolean selectsParent, String rulePredicate) {
        return new JoinEdge(
                selectsParent ? from : to,
                selectsParent ? to : from,
                selectsParent,
                joinCondition,
                childPredicate,
                rulePredicate);
    }

    private String addChildPredicate(String other, boolean isChild) {
        return isChild ? "(" + other + "\n) AND (" + childPredicate + "\n)" : other;
    }

    /** Returns a query for the pairs of {@link TupleId}s (from, to) whose first row satisfies {@code fromPredicate}. */
    String formatQuery(String fromPredicate) {
        String fromAlias = leadsToParent ? "child" : "parent";
        String toAlias = leadsToParent ? "parent" : "child";
        return "SELECT " + fromAlias + ".tableoid, " + fromAlias + ".ctid, " + toAlias + ".tableoid AS to_table, "
                + toAlias
                + ".ctid AS to_row FROM "
                + from.formatSubquery(addChildPredicate(fromPredicate, leadsToParent), fromAlias) + " JOIN "
                + to.formatSubquery(addChildPredicate(predicate, !leadsToParent), toAlias) + " ON " + joinCondition;
    }

    /** Returns a query for the distinct second rows of the pairs of {@link #formatQuery}. */
    String formatTargetQuery(String fromPredicate) {
        return "SELECT DISTINCT to_table, to_row FROM (" + formatQuery(fromPredicate) + ") pair";
    }
}
