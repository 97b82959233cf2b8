package dev.slicerelay.testkit.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.history.SliceHistory.CommittedState;
import dev.slicerelay.testkit.history.SliceHistory.StateDigest;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Checks that each state that an {@link OfficeObserver} saw is the office's slice after one recorded commit, and that
 * neither the commits nor the rules versions go backwards. A slice includes every referenced row, so this implies
 * that no reader saw an orphan, a partial transaction or an older row version.
 *
 * <p>After a failover there are several branches of commits. An office's states must all lie on one of them, until that
 * branch is superseded. It may then change to a later branch, and never back.
 */
public final class HistoryChecker {
    private static final int MAX_DESCRIBED_VIOLATIONS = 1;
    private static final Pattern CORRUPTION_ERROR = Pattern.compile("error .*SQLITE_(CORRUPT|NOTADB)");

    private final String officeId;
    private final List<BranchCursor> branches;
    private final TrackedRows observedRows = new TrackedRows();
    private final List<String> violations = new ArrayList<>();

    private int stateCount;
    private int violationCount;

    /** The result for one office. {@code violations} describes only the first. */
    public record CheckResult(int stateCount, int violationCount, List<String> violations) {}

    /** How far the observations have advanced on one branch. */
    private static final class BranchCursor {
        private final SliceHistory history;
        private final Instant supersededAt;

        /** For each rules version, the earliest state that explains the observations so far. Empty if none does. */
        private Collection<CommittedState> earliestStates = List.of(CommittedState.INITIAL);

        BranchCursor(SliceHistory history, Instant supersededAt) {
            this.history = history;
            this.supersededAt = supersededAt;
        }

        Collection<CommittedState> findSuccessors(StateDigest digest, boolean mayEnter) {
            Map<Integer, CommittedState> successors = new HashMap<>();
            for (CommittedState state : history.findStates(digest)) {
                if (earliestStates.isEmpty()
                        ? mayEnter
                        : earliestStates.stream().anyMatch(state::isAtOrAfter)) {
                    successors.putIfAbsent(state.rulesVersion(), state);
                }
            }
            return successors.values();
        }
    }

    private HistoryChecker(List<BranchCursor> branches, String officeId) {
        this.officeId = officeId;
        this.branches = branches;
    }

    public static CheckResult checkOffice(Database source, String officeId, Path observationLog) {
        return checkOffice(List.of(new SourceBranch(source, Instant.MAX)), officeId, observationLog);
    }

    /** Checks an office against {@code sources}, which are in the order of their promotion. */
    public static CheckResult checkOffice(List<SourceBranch> sources, String officeId, Path observationLog) {
        try {
            return checkBranches(sources, new ArrayList<>(), officeId, observationLog);
        } catch (IOException | SQLException e) {
            throw new IllegalStateException("Cannot check " + observationLog + ": " + e.getMessage(), e);
        }
    }

    /** Each level of the recursion holds the connection of one branch. */
    private static CheckResult checkBranches(
            List<SourceBranch> sources, List<BranchCursor> branches, String officeId, Path observationLog)
            throws IOException, SQLException {
        if (branches.size() < sources.size()) {
            SourceBranch source = sources.get(branches.size());
            try (Connection connection = source.database().connect()) {
                connection.setAutoCommit(false);
                branches.add(new BranchCursor(new SliceHistory(connection, officeId), source.supersededAt()));
                return checkBranches(sources, branches, officeId, observationLog);
            }
        }
        try (BufferedReader reader =
                new BufferedReader(new InputStreamReader(Files.newInputStream(observationLog), UTF_8))) {
            HistoryChecker checker = new HistoryChecker(branches, officeId);
            for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                checker.checkLine(line);
            }
            return new CheckResult(checker.stateCount, checker.violationCount, checker.violations);
        }
    }

    private void checkLine(String line) throws SQLException {
        if (line.startsWith(OfficeObserver.STATE) && line.endsWith("Z")) {
            String[] fields = line.split(" ", -1);
            checkState(new StateDigest(Long.parseLong(fields[1]), Long.parseLong(fields[2])), fields[3]);
        } else if (line.equals(OfficeObserver.RESTORED)) {
            branches.forEach(branch -> branch.earliestStates = List.of(CommittedState.INITIAL));
        } else if (CORRUPTION_ERROR.matcher(line).lookingAt()) {
            if (++violationCount <= MAX_DESCRIBED_VIOLATIONS) {
                violations.add("A reader found the database of office " + officeId + " corrupt: " + line);
            }
        } else {
            observedRows.applyLine(line);
        }
    }

    private void checkState(StateDigest digest, String time) throws SQLException {
        stateCount++;
        Map<BranchCursor, Collection<CommittedState>> successors = new HashMap<>();
        BranchCursor current = branches.getFirst();
        boolean isSuperseded = false;
        for (BranchCursor branch : branches) {
            successors.put(branch, branch.findSuccessors(digest, isSuperseded));
            if (!branch.earliestStates.isEmpty()) {
                current = branch;
                isSuperseded |= Instant.parse(time).isAfter(branch.supersededAt);
            }
        }
        if (!successors.values().stream().allMatch(Collection::isEmpty)) {
            successors.forEach((branch, states) -> branch.earliestStates = states);
        } else if (++violationCount <= MAX_DESCRIBED_VIOLATIONS) {
            violations.add("Office " + officeId + " at " + time + " " + describeViolation(current, digest));
        }
    }

    private String describeViolation(BranchCursor current, StateDigest digest) throws SQLException {
        List<CommittedState> equalStates = current.history.findStates(digest);
        if (!equalStates.isEmpty()) {
            return "went backwards from " + current.earliestStates + " to " + equalStates.getLast();
        }
        if (branches.stream()
                .anyMatch(branch -> !branch.history.findStates(digest).isEmpty())) {
            return "changed from " + current.earliestStates + " to a history that was not accepted in its place";
        }
        return "held a state that the source never had. "
                + current.history.describeNearestState(observedRows.getRows(), digest.loadDigest());
    }
}
