package dev.slicerelay.writes;

import dev.slicerelay.rules.WriteRules.WrittenReference;
import dev.slicerelay.writes.SliceHistory.Question;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An answer of the ledger that replaces the source's test of a reference. The ledger lags, so {@link ProofVerifier} checks it before the commit.
 *
 * @param values the text of each referencing column
 * @param resolvedKey the source's text of the parent's key, or null if {@code values} are that key
 * @param isAtHead whether the row qualifies at the ledger's head, and not at the write's position
 */
record Proof(
        WrittenReference reference,
        List<String> values,
        @Nullable List<String> resolvedKey,
        Question question,
        boolean isAtHead) {}
