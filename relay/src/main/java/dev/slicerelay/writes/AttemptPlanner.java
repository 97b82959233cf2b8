package dev.slicerelay.writes;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.OfficeWrite;
import dev.slicerelay.model.Position;
import dev.slicerelay.rules.WriteRules.WrittenReference;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.Sql;
import dev.slicerelay.writes.ReferenceProver.Proof;
import dev.slicerelay.writes.SliceHistory.Answer;
import dev.slicerelay.writes.SliceHistory.Question;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionException;

/** Plans writes before their transaction begins, because the ledger may take long. Not thread-safe. */
final class AttemptPlanner {
    private final Connection connection;
    private final SourceRules rules;
    private final SliceHistory history;
    private final Map<Long, NameScope> scopes = new HashMap<>();

    AttemptPlanner(Connection connection, SourceRules rules, SliceHistory history) {
        this.connection = connection;
        this.rules = rules;
        this.history = history;
    }

    NameScope getScope(long namesId) {
        long knownId = rules.names().stream().anyMatch(names -> names.id() == namesId) ? namesId : 0;
        return scopes.computeIfAbsent(knownId, _ -> new NameScope(rules.rules(), rules.names(), knownId));
    }

    boolean isLost(Position position) {
        return !position.equals(Position.NONE) && !rules.history().containsPosition(position);
    }

    void planAttempt(Attempt attempt, long firstHorizon, boolean searchesLedger) throws SQLException {
        OfficeWrite write = attempt.write;
        try {
            if (write.isOversized()) {
                throw new RejectedException(
                        Cause.TOO_LARGE,
                        "operations has " + write.byteCount() + " bytes, and the limit is "
                                + OfficeWrite.MAX_OPERATIONS_BYTES);
            }
            boolean isLost = isLost(write.position());
            boolean hasLedger = !isLost && write.position().horizon() >= firstHorizon;
            attempt.plan = WritePlanner.planWrite(
                    OperationParser.parseOperations(write.operations()),
                    new WritePlanner.Context(
                            attempt.device.officeId(),
                            getScope(write.namesId()),
                            (operation, reference, values) -> proveReference(
                                    attempt, operation, reference, hasLedger ? values : List.of(), searchesLedger),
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

    private Proof proveReference(
            Attempt attempt, int operation, WrittenReference reference, List<String> values, boolean maySearch) {
        if (attempt.retried != null) {
            if (attempt.retried.disprovenOperations().contains(operation)) {
                return Proof.DISPROVEN;
            }
            return attempt.isWaived(Cause.UNPROVEN_REFERENCE) ? Proof.PROVEN : Proof.UNKNOWN;
        }
        Answer answer = values.isEmpty() ? Answer.UNKNOWN : askLedger(attempt, reference, values, maySearch);
        if (answer == Answer.NO) {
            attempt.disprovenOperations.add(operation);
        }
        return switch (answer) {
            case YES -> Proof.PROVEN;
            case NO -> Proof.DISPROVEN;
            case UNKNOWN -> Proof.UNKNOWN;
            case LATER -> Proof.DEFERRED;
        };
    }

    private Answer askLedger(Attempt attempt, WrittenReference reference, List<String> values, boolean maySearch) {
        List<Integer> columnIds =
                reference.parentColumns().stream().map(Column::id).toList();
        Answer answer = history.findAnswer(createQuestion(attempt, reference, columnIds, values), maySearch);
        if (!maySearch) {
            // Another spelling may still qualify.
            return answer == Answer.YES ? answer : Answer.LATER;
        } else if (answer == Answer.YES || answer == Answer.LATER) {
            return answer;
        }
        // The values may be those of another unique key, or have another spelling.
        Answer keyAnswer = readParentKey(reference, values)
                .map(key -> history.findAnswer(
                        createQuestion(attempt, reference, reference.parentKeyColumnIds(), key), true))
                .orElse(answer);
        // A missing row must look like a foreign one.
        return keyAnswer == Answer.YES || keyAnswer == Answer.LATER ? keyAnswer : answer;
    }

    private static Question createQuestion(
            Attempt attempt, WrittenReference reference, List<Integer> columnIds, List<String> values) {
        return new Question(
                attempt.device.officeId(),
                attempt.write.position(),
                reference.parentId(),
                Question.createKey(columnIds, values),
                reference.needsSelection());
    }

    private Optional<List<String>> readParentKey(WrittenReference reference, List<String> values) {
        try {
            return Sql.queryFirstRow(
                    connection,
                    reference.keyQuery(),
                    row -> List.of((String[]) row.getArray(1).getArray()),
                    values.toArray());
        } catch (SQLException e) {
            if (Source.isDataError(e)) {
                // The write's own statement reports it.
                return Optional.empty();
            }
            throw new CompletionException(e);
        }
    }
}
