package dev.slicerelay.writes;

import dev.slicerelay.rules.WriteRules.WrittenReference;
import java.util.List;

/** Says whether a reference in an insert of one write qualified at the write's position. The source tests one that is not proven. */
@FunctionalInterface
interface ReferenceProver {
    enum Proof {
        PROVEN,
        DISPROVEN,
        /** The ledger cannot tell. */
        UNKNOWN,
        /** The ledger has not been searched, which is expensive and rarely needed, or cannot answer yet. */
        DEFERRED
    }

    /** {@code values} has the text of each referencing column, or is empty if the planner does not know them all. */
    Proof proveReference(int operation, WrittenReference reference, List<String> values);
}
