package dev.slicerelay.writes;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.OfficeWrite;
import dev.slicerelay.model.Position;
import dev.slicerelay.rules.WriteRules.WrittenReference;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.StatementPipeline;
import dev.slicerelay.writes.DeviceBatch.Refusal;
import dev.slicerelay.writes.ReferenceProver.Test;
import dev.slicerelay.writes.ReferenceProver.Verdict;
import dev.slicerelay.writes.SliceHistory.Answer;
import dev.slicerelay.writes.SliceHistory.Question;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Plans writes before their transaction begins, because the ledger may take long. Not thread-safe. */
final class AttemptPlanner {
    /** If a relay keeps lagging, the source then searches the children of a row that the ledger has in the slice. */
    private static final Duration MAX_LEDGER_WAIT = Duration.ofSeconds(15);

    private final Connection connection;
    private final SourceRules rules;
    private final SliceHistory history;
    private final ProofVerifier verifier;
    private final Map<Long, NameScope> scopes = new HashMap<>();

    /** The tables for whose rows a bounded test has not been enough. A proof at the head delays the commit, so only they get one. */
    private final Set<Long> popularTableIds = new HashSet<>();

    /** Where the ledger was before the last planning. */
    private Position head = Position.NONE;

    /**
     * What the planning of one write may use.
     *
     * @param hasLedger whether the ledger can know the office at the write's position
     * @param refusal null for a first attempt, which searches nothing
     * @param acceptsProofs false if the ledger lacks the present version of a row that the write names
     */
    private record Means(
            Attempt attempt, boolean hasLedger, @Nullable Refusal refusal, boolean acceptsProofs) {}

    AttemptPlanner(Connection connection, SourceRules rules, SliceHistory history) {
        this.connection = connection;
        this.rules = rules;
        this.history = history;
        verifier = new ProofVerifier(connection, history);
    }

    NameScope getScope(long namesId) {
        long knownId = hasNames(namesId) ? namesId : 0;
        return scopes.computeIfAbsent(knownId, _ -> new NameScope(rules.rules(), rules.names(), knownId));
    }

    private boolean hasNames(long namesId) {
        return rules.names().stream().anyMatch(names -> names.id() == namesId);
    }

    boolean isLost(Position position) {
        return !position.equals(Position.NONE) && !rules.history().containsPosition(position);
    }

    void planBatches(List<DeviceBatch> batches) throws SQLException {
        head = history.getHead();
        for (DeviceBatch batch : batches) {
            for (Attempt attempt : batch.attempts) {
                planAttempt(batch, attempt, true);
            }
        }
        if (verifier.isLedgerLagging()) {
            // One proof that needs a wait would make the whole transaction fail.
            Set<Proof> unsettled = verifier.findUnsettledProofs(
                    batches.stream()
                            .flatMap(batch -> batch.attempts.stream())
                            .flatMap(attempt -> attempt.proofs.stream())
                            .toList(),
                    head);
            for (DeviceBatch batch : batches) {
                for (Attempt attempt : batch.attempts) {
                    if (attempt.proofs.stream().anyMatch(unsettled::contains)) {
                        planAttempt(batch, attempt, false);
                    }
                }
            }
        }
    }

    long getLastWaitNanos() {
        return verifier.getLastWaitNanos();
    }

    /** Records that the source has refused {@code attempt} without reading all children. */
    void recordOmission(Attempt attempt) {
        popularTableIds.addAll(attempt.boundedParentIds);
    }

    /** See {@link ProofVerifier#findInvalidProofs}. {@code proofs} are from the last planning. */
    Set<Proof> findInvalidProofs(List<Proof> proofs, Predicate<Proof> mayBeReusedHere) throws SQLException {
        return verifier.findInvalidProofs(proofs, head, mayBeReusedHere);
    }

    private void planAttempt(DeviceBatch batch, Attempt attempt, boolean acceptsProofs) throws SQLException {
        attempt.proofs.clear();
        attempt.deferredOperations.clear();
        OfficeWrite write = attempt.write;
        try {
            if (write.isOversized()) {
                throw new RejectedException(
                        Cause.TOO_LARGE,
                        "operations has " + write.byteCount() + " bytes, and the limit is "
                                + OfficeWrite.MAX_OPERATIONS_BYTES);
            }
            boolean isLost = isLost(write.position());
            if (isLost && !hasNames(write.namesId()) && !attempt.isWaived(Cause.LOST_SCHEMA)) {
                throw new RejectedException(
                        Cause.LOST_SCHEMA,
                        "a restore of the source has lost the schema under which it was made, so its names may now denote other tables or columns");
            }
            Means means = new Means(
                    attempt,
                    !isLost && write.position().horizon() >= batch.firstHorizon,
                    attempt.equals(batch.attempts.getFirst()) ? batch.refusal : null,
                    acceptsProofs);
            attempt.plan = WritePlanner.planWrite(
                    OperationParser.parseOperations(write.operations()),
                    new WritePlanner.Context(
                            attempt.device.officeId(),
                            getScope(write.namesId()),
                            (operation, reference, values, isInsert) ->
                                    proveReference(means, operation, new Parent(attempt, reference, values), isInsert),
                            isLost,
                            attempt.isWaived(Cause.DROPPED_COLUMN),
                            attempt.isWaived(Cause.UNPROVEN_REFERENCE)));
        } catch (RejectedException e) {
            attempt.rejection = e.getRejection();
        } catch (CompletionException e) {
            if (e.getCause() instanceof SQLException cause) {
                throw cause;
            }
            throw e;
        }
    }

    private Verdict proveReference(Means means, int operation, Parent parent, boolean isInsert) {
        Attempt attempt = means.attempt;
        if (attempt.retried != null) {
            boolean isConclusive =
                    !isInsert || attempt.retried.disprovenOperations().contains(operation);
            return new Verdict(
                    !isConclusive && attempt.isWaived(Cause.UNPROVEN_REFERENCE) ? Test.NONE : Test.COMPLETE,
                    isConclusive);
        }
        Answer past = isInsert ? askAtPosition(means, parent) : Answer.NO;
        if (isInsert && past == Answer.NO) {
            attempt.disprovenOperations.add(operation);
        }
        Test test;
        if (past == Answer.YES) {
            test = acceptProof(means, parent, false);
        } else if (!parent.readsChildren()) {
            test = past == Answer.LATER ? Test.PROVISIONAL : Test.COMPLETE;
        } else {
            test = askAtHead(means, parent, past == Answer.LATER);
        }
        if (test == Test.PROVISIONAL && (past == Answer.LATER || past == Answer.YES)) {
            attempt.deferredOperations.add(operation);
        }
        return new Verdict(test, past == Answer.NO);
    }

    private Answer askAtPosition(Means means, Parent parent) {
        boolean maySearch = means.refusal != null;
        if (!means.hasLedger || parent.values.isEmpty()) {
            return Answer.UNKNOWN;
        }
        Answer answer = history.findAnswer(parent.question, maySearch);
        if (answer == Answer.YES || answer == Answer.LATER) {
            return answer;
        }
        // The values may be those of another unique key, or have another spelling.
        boolean resolvesKey = maySearch || (answer == Answer.UNKNOWN && parent.readsChildren());
        Answer keyAnswer =
                resolvesKey && parent.tryResolveKey() ? history.findAnswer(parent.question, maySearch) : answer;
        if (keyAnswer == Answer.YES || keyAnswer == Answer.LATER) {
            return keyAnswer;
        }
        // A missing row must look like a foreign one.
        return maySearch ? answer : Answer.LATER;
    }

    /** Lets the ledger stand in for a test that would read all children of {@code parent}. */
    private Test askAtHead(Means means, Parent parent, boolean awaitsPastAnswer) {
        if (parent.values.isEmpty()) {
            return Test.COMPLETE;
        }
        if (!popularTableIds.contains(parent.reference.parentId())) {
            means.attempt.boundedParentIds.add(parent.reference.parentId());
            return Test.PROVISIONAL;
        }
        Refusal refusal = means.refusal;
        // The ledger then also has the device's earlier writes.
        boolean isCurrent = refusal != null && history.getConfirmedNanos() - refusal.startNanos() >= 0;
        Answer answer = history.findAnswerAtHead(parent.question);
        if (answer == Answer.UNKNOWN) {
            answer = parent.tryResolveKey() ? history.findAnswerAtHead(parent.question) : Answer.NO;
        }
        boolean isOverdue = refusal != null && System.nanoTime() - refusal.startNanos() > MAX_LEDGER_WAIT.toNanos();
        return switch (answer) {
            case YES -> {
                if (verifier.isLedgerLagging()) {
                    yield isOverdue && !awaitsPastAnswer ? Test.COMPLETE : Test.PROVISIONAL;
                }
                yield acceptProof(means, parent, true);
            }
            case NO -> isCurrent && !awaitsPastAnswer ? Test.BOUNDED : Test.PROVISIONAL;
            case UNKNOWN -> awaitsPastAnswer ? Test.PROVISIONAL : Test.COMPLETE;
            case LATER -> Test.PROVISIONAL;
        };
    }

    private static Test acceptProof(Means means, Parent parent, boolean isAtHead) {
        if (!means.acceptsProofs) {
            return Test.PROVISIONAL;
        }
        means.attempt.proofs.add(
                new Proof(parent.reference, parent.values, parent.resolvedKey, parent.question, isAtHead));
        return Test.NONE;
    }

    /** The row that one reference of a write names. */
    private final class Parent {
        private final Attempt attempt;
        private final WrittenReference reference;
        private final List<String> values;
        private Question question;
        private @Nullable List<String> resolvedKey;
        private boolean hasReadKey;

        Parent(Attempt attempt, WrittenReference reference, List<String> values) {
            this.attempt = attempt;
            this.reference = reference;
            this.values = values;
            question = createQuestion(
                    reference.parentColumns().stream()
                            .limit(values.size())
                            .map(Column::id)
                            .toList(),
                    values);
        }

        boolean readsChildren() {
            return reference.boundedTests() != null;
        }

        private Question createQuestion(List<Integer> columnIds, List<String> texts) {
            return new Question(
                    attempt.device.officeId(),
                    attempt.write.position(),
                    reference.parentId(),
                    Question.createKey(columnIds, texts),
                    reference.needsSelection());
        }

        /** Puts the row's key at the source in {@link #question}, or returns false if the source has no such row. */
        boolean tryResolveKey() {
            if (!hasReadKey) {
                hasReadKey = true;
                ParentVersion version = readVersion();
                if (version != null) {
                    resolvedKey = version.key();
                    question = createQuestion(
                            reference.parentKey().stream().map(Column::id).toList(), version.key());
                }
            }
            return resolvedKey != null;
        }

        private @Nullable ParentVersion readVersion() {
            try (StatementPipeline pipeline = new StatementPipeline(connection)) {
                ParentVersion.addQuery(pipeline, reference, List.of(values));
                return ParentVersion.readVersions(pipeline, List.of(values)).get(values);
            } catch (SQLException e) {
                if (Source.isDataError(e)) {
                    // The write's own statement reports it.
                    return null;
                }
                throw new CompletionException(e);
            }
        }
    }
}
