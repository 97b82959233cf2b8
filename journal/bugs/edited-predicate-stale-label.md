# `init` accepted a label's former name in an edited predicate

**Found by** an independent tester of the rules (a model). A label was renamed, and its column became text and was renamed. The operator corrected only the column, and offices received the excluded rows.

**Cause.** [The check](renamed-label-retyped-column.md) applied only to an unchanged predicate.

**Fix.** It also refuses a predicate at the same index that keeps the former name and lacks the current one. Other predicates are not searched, because a new rule may mean a label that has taken the former name.

**Test.** `EditedPredicateTest`.
