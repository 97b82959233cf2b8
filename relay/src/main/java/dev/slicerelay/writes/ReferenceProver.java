package dev.slicerelay.writes;

import dev.slicerelay.rules.WriteRules.WrittenReference;
import java.util.List;

/** Says what the relay knows about the references of one write, and so which test each needs at the source. */
@FunctionalInterface
interface ReferenceProver {
    enum Test {
        /** The ledger has proven the reference, or an operator has accepted it. */
        NONE,
        /** The bounded test. Its failure leaves the write undecided, because the ledger may yet prove the reference. */
        PROVISIONAL,
        /** The bounded test. The ledger has shown that the complete one would find no more. */
        BOUNDED,
        COMPLETE
    }

    /** {@code isConclusive} is false if the row may have qualified when the write was made. */
    record Verdict(Test test, boolean isConclusive) {}

    /** {@code values} has the text of each referencing column, or is empty if the planner does not know them all. */
    Verdict proveReference(int operation, WrittenReference reference, List<String> values, boolean isInsert);
}
