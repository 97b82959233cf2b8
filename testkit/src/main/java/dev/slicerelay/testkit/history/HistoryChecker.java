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
 */
public final class HistoryChecker {
    private static final int MAX_DESCRIBED_VIOLATIONS = 1;
    private static final Pattern CORRUPTION_ERROR = Pattern.compile("error .*SQLITE_(CORRUPT|NOTADB)");

    private final String officeId;
    private final SliceHistory history;
    private final TrackedRows observedRows = new TrackedRows();
    private final List<String> violations = new ArrayList<>();
    /** For each rules version, the earliest state that explains the observations so far. */
    private Collection<CommittedState> earliestStates = List.of(CommittedState.INITIAL);

    private int stateCount;
    private int violationCount;

    /** The result for one office. {@code violations} describes only the first. */
    public record CheckResult(int stateCount, int violationCount, List<String> violations) {}

    private HistoryChecker(Connection connection, String officeId) throws SQLException {
        this.officeId = officeId;
        history = new SliceHistory(connection, officeId);
    }

    public static CheckResult checkOffice(Database source, String officeId, Path observationLog) {
        try (Connection connection = source.connect();
                BufferedReader reader =
                        new BufferedReader(new InputStreamReader(Files.newInputStream(observationLog), UTF_8))) {
            connection.setAutoCommit(false);
            HistoryChecker checker = new HistoryChecker(connection, officeId);
            for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                checker.checkLine(line);
            }
            return new CheckResult(checker.stateCount, checker.violationCount, checker.violations);
        } catch (IOException | SQLException e) {
            throw new IllegalStateException("Cannot check " + observationLog + ": " + e.getMessage(), e);
        }
    }

    private void checkLine(String line) throws SQLException {
        if (line.startsWith(OfficeObserver.STATE) && line.endsWith("Z")) {
            String[] fields = line.split(" ", -1);
            checkState(new StateDigest(Long.parseLong(fields[1]), Long.parseLong(fields[2])), fields[3]);
        } else if (line.equals(OfficeObserver.RESTORED)) {
            earliestStates = List.of(CommittedState.INITIAL);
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
        List<CommittedState> equalStates = history.findStates(digest);
        Map<Integer, CommittedState> successors = new HashMap<>();
        for (CommittedState state : equalStates) {
            if (earliestStates.stream().anyMatch(state::isAtOrAfter)) {
                successors.putIfAbsent(state.rulesVersion(), state);
            }
        }
        if (!successors.isEmpty()) {
            earliestStates = successors.values();
        } else if (++violationCount <= MAX_DESCRIBED_VIOLATIONS) {
            String violation = equalStates.isEmpty()
                    ? "held a state that the source never had. "
                            + history.describeNearestState(observedRows.getRows(), digest.loadDigest())
                    : "went backwards from " + earliestStates + " to " + equalStates.getLast();
            violations.add("Office " + officeId + " at " + time + " " + violation);
        }
    }
}
