package dev.slicerelay.writes;

import static dev.slicerelay.writes.Rejection.quoteText;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.slicerelay.model.OfficeWrite;
import dev.slicerelay.model.Position;
import dev.slicerelay.rules.WriteRules.WritableTable;
import dev.slicerelay.writes.DeviceBatch.Obstacle;
import dev.slicerelay.writes.LogEntry.State;
import dev.slicerelay.writes.WriteRunner.Failure;
import dev.slicerelay.writes.WriteRunner.Outcome;
import dev.slicerelay.writes.WriteRunner.Request;
import dev.slicerelay.writes.WriteRunner.Success;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides the writes of several devices in one source transaction.
 *
 * <p>It works in rounds of one round trip each. A round has each device's next writes, up to one that needs the decision on another of
 * that round: a duplicate of it, or a user of its result. Most transactions have one round.
 */
final class WriteTransaction {
    /** How long the source remembers a decision, counted from the write's position. */
    static final Duration RETENTION = Duration.ofDays(90);

    /** No write starts later than this, which bounds how long the transaction holds its locks. */
    private static final Duration TIME_LIMIT = Duration.ofMillis(100);

    private final SourceRules rules;
    private final AttemptPlanner planner;
    private final WriteRunner runner;
    private final WriteLog log;
    private final LostKeys lostKeys;
    private final List<DeviceBatch> batches;
    private final long startNanos = System.nanoTime();

    /** What a round does with one write. */
    private sealed interface Action {}

    private record Repeat(LogEntry entry) implements Action {}

    private record Reject(Rejection rejection) implements Action {}

    private record Run(int requestIndex) implements Action {}

    /** Begins the transaction. The writes of {@code batches} are planned. */
    WriteTransaction(
            Connection connection,
            SourceRules rules,
            AttemptPlanner planner,
            WriteRunner runner,
            List<DeviceBatch> batches)
            throws SQLException {
        this.rules = rules;
        this.planner = planner;
        this.runner = runner;
        this.batches = batches;
        lostKeys = new LostKeys(connection, rules.rules().sequencedColumns());
        Set<UUID> keys = new HashSet<>();
        for (DeviceBatch batch : batches) {
            batch.attempts.forEach(attempt -> keys.addAll(attempt.listKeys()));
        }
        log = WriteLog.beginTransaction(
                connection, batches.stream().map(batch -> batch.device).toList(), keys);
    }

    /** Decides writes until none is left that can be decided now, and commits unless a proof fails. Only then do the batches' counts hold. */
    void decideWrites() throws SQLException {
        for (DeviceBatch batch : batches) {
            if (!log.hasLock(batch.device)) {
                batch.obstacle = Obstacle.BUSY;
            } else if (hasLostDecision(batch.previous)
                    || batch.senderPositions.stream().anyMatch(planner::isLost)
                    || batch.attempts.stream().anyMatch(this::awaitsAcceptance)) {
                batch.obstacle = Obstacle.NEW_HISTORY;
            }
        }
        Duration remaining = TIME_LIMIT;
        while (remaining.isPositive() && runRound(remaining)) {
            remaining = TIME_LIMIT.minusNanos(System.nanoTime() - startNanos);
        }
        Set<Proof> invalidProofs = planner.findInvalidProofs(
                batches.stream().flatMap(WriteTransaction::streamUsedProofs).toList(), this::mayHaveReusedKey);
        if (invalidProofs.isEmpty()) {
            log.commitTransaction(rules);
            return;
        }
        log.rollBackTransaction();
        for (DeviceBatch batch : batches) {
            if (batch.decidedCount > 0) {
                batch.obstacle =
                        streamUsedProofs(batch).anyMatch(invalidProofs::contains) ? Obstacle.UNPROVEN : Obstacle.NONE;
                batch.decidedCount = 0;
                batch.exhaustedOperation = null;
            }
        }
    }

    /** Returns whether another office's write has freed a key here, and a write has changed the table of {@code proof}. */
    private boolean mayHaveReusedKey(Proof proof) {
        List<Attempt> attempts = batches.stream()
                .flatMap(batch -> batch.attempts.subList(0, batch.decidedCount).stream())
                .toList();
        return attempts.stream()
                        .anyMatch(attempt -> attempt.plan != null
                                && attempt.plan.freesKeys()
                                && !attempt.device
                                        .officeId()
                                        .equals(proof.question().officeId()))
                && attempts.stream()
                        .anyMatch(attempt -> attempt.plan != null
                                && attempt.plan
                                        .listTableIds()
                                        .contains(proof.reference().parentId()));
    }

    /** A rejection counts too, because a constraint's error could reveal a foreign row. */
    private static Stream<Proof> streamUsedProofs(DeviceBatch batch) {
        return batch.attempts.subList(0, batch.decidedCount).stream().flatMap(attempt -> attempt.proofs.stream());
    }

    private boolean hasLostDecision(DeviceBatch.@Nullable Decision decision) throws SQLException {
        return decision != null && decision.epoch() != rules.epoch() && log.findEntry(decision.key()) == null;
    }

    private boolean awaitsAcceptance(Attempt attempt) {
        Position position = attempt.write.position();
        return attempt.retried == null
                && planner.isLost(position)
                && !rules.history().supersedesPosition(position)
                && rules.history().acceptedMicros() < position.createdMicros();
    }

    /** Returns whether the round decided a write. */
    private boolean runRound(Duration timeLimit) throws SQLException {
        List<Request> requests = new ArrayList<>();
        List<List<Action>> actions = new ArrayList<>();
        Set<UUID> undecidedKeys = new HashSet<>();
        for (DeviceBatch batch : batches) {
            List<Action> deviceActions = new ArrayList<>();
            for (Attempt attempt : batch.attempts.subList(batch.decidedCount, batch.attempts.size())) {
                if (batch.obstacle != Obstacle.NONE || !Collections.disjoint(undecidedKeys, attempt.listKeys())) {
                    break;
                }
                undecidedKeys.add(attempt.key);
                deviceActions.add(chooseAction(attempt, actions.size(), requests));
                if (attempt.write.lostResult() != null) {
                    // The next write may name a key that this one generates anew.
                    break;
                }
            }
            actions.add(deviceActions);
        }
        Map<Integer, Outcome> outcomes = runner.runWrites(requests, timeLimit);
        boolean hasProgress = false;
        for (int index = 0; index < batches.size(); index++) {
            DeviceBatch batch = batches.get(index);
            for (Action action : actions.get(index)) {
                if (!tryDecideNext(batch, action, outcomes)) {
                    break;
                }
                batch.decidedCount++;
                hasProgress = true;
            }
        }
        return hasProgress;
    }

    private Action chooseAction(Attempt attempt, int deviceIndex, List<Request> requests) throws SQLException {
        LogEntry entry = log.findEntry(attempt.key);
        if (entry != null && entry.digest() != attempt.digest) {
            if (entry.device().equals(attempt.device.name()) && !entry.isReused()) {
                log.putEntry(entry.markReused());
            }
            LogEntry reuse = log.findEntry(WriteKeys.computeReusedKey(attempt.key, attempt.digest));
            return reuse != null ? new Repeat(reuse) : new Reject(createReuseRejection(attempt.write));
        }
        if (entry != null && (attempt.retried == null || entry.state() != State.REJECTED)) {
            return new Repeat(entry);
        }
        if (isExpired(attempt.write.position()) && attempt.retried == null) {
            return new Reject(new Rejection(
                    Cause.EXPIRED,
                    "the write is more than " + RETENTION.toDays()
                            + " days old, so the source cannot tell whether it has applied it before"));
        }
        WritePlan plan = attempt.plan;
        if (plan == null) {
            return new Reject(requireNonNull(attempt.rejection));
        }
        try {
            requests.add(new Request(
                    deviceIndex,
                    attempt.device.officeId(),
                    plan,
                    resolveArguments(attempt, plan),
                    plan.dependsOnProof()));
            return new Run(requests.size() - 1);
        } catch (RejectedException e) {
            return new Reject(e.getRejection());
        }
    }

    private static Rejection createReuseRejection(OfficeWrite write) {
        return new Rejection(
                Cause.REUSED_WRITE_ID,
                "the office has already sent a write with the id " + quoteText(write.writeId())
                        + " and other operations");
    }

    private boolean isExpired(Position position) {
        return !position.equals(Position.NONE)
                && position.createdMicros() < log.getNowMicros() - TimeUnit.MICROSECONDS.convert(RETENTION);
    }

    private Map<Argument, Argument.Text> resolveArguments(Attempt attempt, WritePlan plan) throws SQLException {
        Map<Argument, Argument.Text> values = new HashMap<>();
        for (Step step : plan.steps()) {
            try {
                for (Argument argument : step.getArguments()) {
                    if (argument instanceof Argument.Earlier earlier && !values.containsKey(argument)) {
                        values.put(argument, new Argument.Text(readEarlierValue(attempt, earlier)));
                    } else if (argument instanceof Argument.PossibleKey key && !values.containsKey(argument)) {
                        values.put(
                                argument,
                                new Argument.Text(lostKeys.translateKey(
                                        attempt.device.officeId(),
                                        attempt.write.position(),
                                        key,
                                        attempt.isWaived(Cause.LOST_KEY))));
                    }
                }
            } catch (RejectedException e) {
                throw e.inOperation(step.getOperation());
            }
        }
        return values;
    }

    private @Nullable String readEarlierValue(Attempt attempt, Argument.Earlier earlier) throws SQLException {
        LogEntry entry = log.findEntry(WriteKeys.computeKey(attempt.device.officeId(), earlier.writeId()));
        String subject = "the write " + quoteText(earlier.writeId()) + ", from which it takes a value, ";
        if (entry == null || !entry.device().equals(attempt.device.name())) {
            throw new RejectedException(Cause.MISSING_INPUT, subject + "is no earlier write of this device");
        }
        if (entry.isReused() || entry.result() == null) {
            throw new RejectedException(
                    Cause.MISSING_INPUT,
                    subject + (entry.isReused() ? "has an id that was used twice" : "was rejected"));
        }
        JsonNode result = OperationParser.parseJson(entry.result()).path(earlier.operation());
        JsonNode value = NameScope.findMatch(
                        findResultName(attempt, earlier, entry), result.properties(), field -> List.of(field.getKey()))
                .map(Map.Entry::getValue)
                .orElseThrow(() -> new RejectedException(
                        Cause.MISSING_INPUT,
                        subject + "has no " + quoteText(earlier.column()) + " in the result of operation "
                                + earlier.operation()));
        return value.isNull() ? null : value.asText();
    }

    /** Returns the name that the column had for the write of {@code entry}. */
    private String findResultName(Attempt attempt, Argument.Earlier earlier, LogEntry entry) {
        WritableTable table = entry.namesId() == attempt.write.namesId()
                        || earlier.operation() >= entry.tableIds().size()
                ? null
                : rules.rules()
                        .findTable(entry.tableIds().get(earlier.operation()))
                        .orElse(null);
        return table == null
                ? earlier.column()
                : planner.getScope(entry.namesId())
                        .getName(
                                table,
                                planner.getScope(attempt.write.namesId()).resolveColumn(table, earlier.column()));
    }

    /** Records the decision on the next write of {@code batch}, or returns false if it stays undecided. */
    private boolean tryDecideNext(DeviceBatch batch, Action action, Map<Integer, Outcome> outcomes)
            throws SQLException {
        Attempt attempt = batch.attempts.get(batch.decidedCount);
        switch (action) {
            case Repeat(LogEntry entry) -> {
                if (entry.state() == State.REJECTED) {
                    log.addRejectedNonce(entry.key(), attempt.write.nonce());
                }
                issueReceipts(attempt, entry);
            }
            case Reject(Rejection rejection) -> recordRejection(attempt, rejection);
            case Run(int requestIndex) -> {
                Outcome outcome = outcomes.get(requestIndex);
                if (outcome instanceof Success success) {
                    recordSuccess(attempt, success);
                } else {
                    return outcome instanceof Failure failure && tryReject(batch, attempt, failure);
                }
            }
        }
        return true;
    }

    private boolean tryReject(DeviceBatch batch, Attempt attempt, Failure failure) throws SQLException {
        boolean isTimeout = failure.state().equals(SqlStates.QUERY_CANCELED);
        Integer exhausted = failure.step() == null || failure.hasOmittedRows()
                ? null
                : Integer.valueOf(failure.step().getOperation());
        // As in the source's own attempts, a check must fail twice.
        boolean isFinal = exhausted != null
                && batch.decidedCount == 0
                && batch.refusal != null
                && batch.refusal.exhaustedOperations().contains(exhausted)
                && !attempt.deferredOperations.contains(exhausted);
        if (failure.isRefusal() && requireNonNull(attempt.plan).dependsOnProof() && !isFinal) {
            batch.obstacle = Obstacle.UNPROVEN;
            batch.exhaustedOperation = exhausted;
            if (failure.hasOmittedRows()) {
                planner.recordOmission(attempt);
            }
        } else if (SqlStates.isContention(failure.state())) {
            batch.obstacle = Obstacle.LOCKED;
        } else if (isTimeout && !(batch.mayTimeOut && batch.decidedCount == 0)) {
            batch.obstacle = Obstacle.SLOW;
        } else if (!isTimeout && failure.isTransient() && !(batch.isLastAttempt && batch.decidedCount == 0)) {
            batch.obstacle = Obstacle.FAILED;
        } else {
            recordRejection(attempt, failure.toRejection());
            return true;
        }
        return false;
    }

    private void recordSuccess(Attempt attempt, Success success) throws SQLException {
        WritePlan plan = requireNonNull(attempt.plan);
        JsonNode result = plan.createResult(success.results());
        if (attempt.write.lostResult() != null) {
            lostKeys.recordKeys(attempt.device.officeId(), plan, result, attempt.write.lostResult());
        }
        if (attempt.retried != null) {
            log.deleteRejectedWrite(attempt.key);
        }
        var _ = recordEntry(attempt, State.APPLIED, null, result.toString(), plan.listTableIds());
    }

    private void recordRejection(Attempt attempt, Rejection rejection) throws SQLException {
        if (rejection.cause() == Cause.REUSED_WRITE_ID) {
            attempt.key = WriteKeys.computeReusedKey(attempt.key, attempt.digest);
        }
        long number = recordEntry(attempt, State.REJECTED, rejection.formatReason(), null, List.of());
        log.storeRejectedWrite(new RejectedWrite(
                attempt.key,
                number,
                Instant.EPOCH.plus(log.getNowMicros(), ChronoUnit.MICROS),
                attempt.device.officeId(),
                attempt.device.name(),
                attempt.write,
                List.of(attempt.write.nonce()),
                rejection.cause(),
                rejection.formatReason(),
                rejection.serverMessage(),
                attempt.retried == null ? Set.of() : attempt.retried.listRetryWaivers(),
                attempt.disprovenOperations));
    }

    private long recordEntry(
            Attempt attempt, State state, @Nullable String reason, @Nullable String result, List<Long> tableIds)
            throws SQLException {
        LogEntry previous = log.findEntry(attempt.key);
        LogEntry entry = new LogEntry(
                attempt.key,
                attempt.digest,
                attempt.write.namesId(),
                previous != null && previous.isReused(),
                attempt.device.name(),
                state,
                reason,
                result,
                tableIds);
        log.putEntry(entry);
        return issueReceipts(attempt, entry);
    }

    /** Returns the number of the last receipt. */
    private long issueReceipts(Attempt attempt, LogEntry entry) {
        long number = 0;
        for (long nonce : attempt.retried == null ? List.of(attempt.write.nonce()) : attempt.retried.nonces()) {
            number = log.addReceipt(attempt.device, nonce, entry);
        }
        return number;
    }
}
