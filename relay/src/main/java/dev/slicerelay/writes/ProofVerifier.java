package dev.slicerelay.writes;

import dev.slicerelay.model.Position;
import dev.slicerelay.rules.WriteRules.WrittenReference;
import dev.slicerelay.source.StatementPipeline;
import dev.slicerelay.writes.SliceHistory.Answer;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Closes the gap between the ledger and the source, in which a key can pass to another row, and a row can leave a slice.
 *
 * <p>It runs after a transaction's writes, whose foreign keys then lock each parent's key. A proof at a write's position holds if the parent's
 * version at the source is one that the ledger had, or if the journal shows that no later transaction has freed its key.
 * For every other proof, the transaction waits until the ledger has all commits so far, and asks again. Not thread-safe.
 */
final class ProofVerifier {
    /** No transaction relies on waiting for a ledger that lags more. */
    static final Duration MAX_LAG = Duration.ofMillis(400);

    private static final Duration WAIT_TIMEOUT = MAX_LAG.multipliedBy(2);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

    private final Connection connection;
    private final SliceHistory history;

    /** The last head after which the journal was of no use. */
    private @Nullable Position unreadableHead;

    private long lastWaitNanos;

    /** Transaction ids from {@code first} to before {@code end}, with their epochs. */
    private record IdRange(long first, long end) {
        /** An {@code xmin} has 32 bits, so a very old version may count as included. */
        boolean containsVersion(ParentVersion version) {
            return ((version.transactionId() - first) & 0xFFFF_FFFFL) < end - first;
        }
    }

    /** Proofs that do not hold by their rows' versions. {@code misnamed} have values that may now name another row. */
    private record Doubts(Set<Proof> changed, Set<Proof> misnamed) {}

    ProofVerifier(Connection connection, SliceHistory history) {
        this.connection = connection;
        this.history = history;
    }

    /** Returns how long the last {@link #findInvalidProofs} spent on the journal and the ledger. */
    long getLastWaitNanos() {
        return lastWaitNanos;
    }

    boolean isLedgerLagging() {
        return System.nanoTime() - history.getConfirmedNanos() > MAX_LAG.toNanos();
    }

    /** Returns those of {@code proofs} that would need a wait. The ledger was at {@code head} before it gave them. */
    Set<Proof> findUnsettledProofs(Collection<Proof> proofs, Position head) throws SQLException {
        Set<Proof> changed = findDoubts(proofs, head).changed;
        removeContinuousRows(changed, head);
        proofs.stream().filter(Proof::isAtHead).forEach(changed::add);
        return changed;
    }

    /**
     * Returns those of {@code proofs} with which the open transaction must not commit.
     *
     * @param mayBeReusedHere whether the transaction itself, which the ledger cannot see, may have given a proof's key to another row
     */
    Set<Proof> findInvalidProofs(Collection<Proof> proofs, Position head, Predicate<Proof> mayBeReusedHere)
            throws SQLException {
        Doubts doubts = findDoubts(proofs, head);
        long nowNanos = System.nanoTime();
        doubts.changed.stream().filter(mayBeReusedHere).forEach(doubts.misnamed::add);
        Set<Proof> unsettled = doubts.changed;
        removeContinuousRows(unsettled, head);
        proofs.stream().filter(Proof::isAtHead).forEach(unsettled::add);
        if (!unsettled.isEmpty() && awaitLedger(nowNanos)) {
            unsettled.removeIf(proof -> proof.isAtHead()
                    ? history.findAnswerAtHead(proof.question()) == Answer.YES
                    : history.isSameRow(proof.question()));
        }
        unsettled.addAll(doubts.misnamed);
        lastWaitNanos = System.nanoTime() - nowNanos;
        return unsettled;
    }

    /** Removes the proofs whose rows have only been updated since {@code head}. */
    private void removeContinuousRows(Set<Proof> changed, Position head) throws SQLException {
        Map<Long, List<Proof>> proofsByTable = changed.stream()
                .collect(Collectors.groupingBy(proof -> proof.reference().parentId()));
        for (List<Proof> proofs : proofsByTable.values()) {
            FreedKeys freed = head.equals(unreadableHead)
                    ? null
                    : FreedKeys.readKeys(connection, proofs.getFirst().reference(), head)
                            .orElse(null);
            if (freed == null) {
                unreadableHead = head;
                return;
            }
            proofs.stream()
                    .filter(proof -> !freed.mayContainKey(proof.question()) && history.isSameRow(proof.question()))
                    .forEach(changed::remove);
        }
    }

    /** Returns whether the ledger has got every commit before {@code startNanos} in time. */
    private boolean awaitLedger(long startNanos) {
        while (history.getConfirmedNanos() - startNanos < 0) {
            if (System.nanoTime() - startNanos > WAIT_TIMEOUT.toNanos()
                    || Thread.currentThread().isInterrupted()) {
                return false;
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
        return true;
    }

    private Doubts findDoubts(Collection<Proof> proofs, Position head) throws SQLException {
        Doubts doubts = new Doubts(createProofSet(), createProofSet());
        // A reference has long texts, which makes its hash expensive.
        IdentityHashMap<WrittenReference, List<Proof>> proofsByReference = proofs.stream()
                .filter(proof -> !proof.isAtHead() || proof.resolvedKey() != null)
                .collect(Collectors.groupingBy(Proof::reference, IdentityHashMap::new, Collectors.toList()));
        if (proofsByReference.isEmpty()) {
            return doubts;
        }
        // The driver prepares each order of the queries by itself.
        List<List<Proof>> groups = new ArrayList<>(proofsByReference.values());
        groups.sort(Comparator.comparing(group -> group.getFirst().reference().parentQuery()));
        try (StatementPipeline pipeline = new StatementPipeline(connection)) {
            pipeline.addStatements(WriteLog.getSql("prepare-commit.sql"));
            groups.forEach(
                    group -> ParentVersion.addQuery(pipeline, group.getFirst().reference(), listValues(group)));
            pipeline.addStatements(WriteLog.getSql("read-unseen-ids.sql"), head.epoch(), head.horizon());
            var _ = pipeline.readRows(_ -> true);
            IdentityHashMap<Proof, ParentVersion> versions = new IdentityHashMap<>();
            for (List<Proof> group : groups) {
                Map<List<String>, ParentVersion> found = ParentVersion.readVersions(pipeline, listValues(group));
                group.forEach(proof -> versions.put(proof, found.get(proof.values())));
            }
            Optional<IdRange> unseenIds = pipeline.readRows(row -> new IdRange(row.getLong(1), row.getLong(2))).stream()
                    .findAny();
            versions.forEach((proof, version) -> {
                if (version == null) {
                    // Nothing is referenced.
                    return;
                }
                if (proof.resolvedKey() != null && !version.key().equals(proof.resolvedKey())) {
                    doubts.misnamed.add(proof);
                } else if (unseenIds.map(ids -> ids.containsVersion(version)).orElse(true)) {
                    doubts.changed.add(proof);
                }
            });
        }
        return doubts;
    }

    private static List<List<String>> listValues(List<Proof> proofs) {
        return proofs.stream().map(Proof::values).distinct().toList();
    }

    private static Set<Proof> createProofSet() {
        return Collections.newSetFromMap(new IdentityHashMap<>());
    }
}
