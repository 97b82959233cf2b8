package dev.slicerelay.testkit.history;

import dev.slicerelay.testkit.Queries;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Every state of one office's slice that {@link CommitRecorder} has recorded. */
final class SliceHistory {
    private static final int MAX_REPORTED_ROWS = 5;

    private final Connection connection;
    private final String officeLiteral;
    private final Map<StateDigest, List<CommittedState>> statesByDigest = new HashMap<>();
    private final Map<Long, Long> firstCommitByLoadDigest = new HashMap<>();
    private final Map<Integer, Long> digestByRulesVersion = new HashMap<>();
    private long loadDigest;
    private boolean officeExists;

    record StateDigest(long digest, long loadDigest) {}

    /** The source after commit {@code commitNumber}, under one version of the rules. */
    record CommittedState(long commitNumber, int rulesVersion) {
        /** The empty database of an office before its first load. */
        static final CommittedState INITIAL = new CommittedState(0, 0);

        boolean isAtOrAfter(CommittedState other) {
            return commitNumber >= other.commitNumber && rulesVersion >= other.rulesVersion;
        }
    }

    SliceHistory(Connection connection, String officeId) throws SQLException {
        this.connection = connection;
        officeLiteral = Queries.quoteLiteral(officeId);
        statesByDigest.put(new StateDigest(0, 0), new ArrayList<>(List.of(CommittedState.INITIAL)));
        Queries.forEachRow(
                connection,
                Queries.loadResource(SliceHistory.class, "read-commits.sql").replace(":office_id", officeLiteral),
                this::addCommit);
    }

    private void addCommit(ResultSet commit) throws SQLException {
        long number = commit.getLong("number");
        loadDigest += commit.getLong("load_digest_delta");
        firstCommitByLoadDigest.putIfAbsent(loadDigest, number);
        if (commit.getArray("rules_versions") != null) {
            officeExists = commit.getBoolean("office_exists");
            Integer[] changedVersions =
                    (Integer[]) commit.getArray("changed_versions").getArray();
            Long[] changedDigests = (Long[]) commit.getArray("changed_digests").getArray();
            for (int index = 0; index < changedVersions.length; index++) {
                digestByRulesVersion.put(changedVersions[index], changedDigests[index]);
            }
            digestByRulesVersion.keySet().retainAll(List.of((Integer[])
                    commit.getArray("rules_versions").getArray()));
        }
        digestByRulesVersion.forEach((version, digest) -> statesByDigest
                .computeIfAbsent(new StateDigest(digest, officeExists ? loadDigest : 0), _ -> new ArrayList<>(1))
                .add(new CommittedState(number, version)));
    }

    /** Returns the states with {@code digest}, in commit order. */
    List<CommittedState> findStates(StateDigest digest) {
        return statesByDigest.getOrDefault(digest, List.of());
    }

    /** Describes how {@code observedRows} differ from the most similar recorded state; the latest, if several tie. */
    String describeNearestState(Set<String> observedRows, long observedLoadDigest) throws SQLException {
        NearestStateSearch search = new NearestStateSearch(observedRows);
        Queries.forEachRow(
                connection,
                "SELECT * FROM fault_test.slice_change JOIN fault_test.commit ON number = commit_number WHERE office_id = "
                        + officeLiteral + " ORDER BY number",
                search::applyChange);
        Long loadCommit = firstCommitByLoadDigest.get(observedLoadDigest);
        return "The load table matches " + (loadCommit == null ? "no commit" : "commit " + loadCommit)
                + "; the other tables are nearest to " + search.description;
    }

    private static final class NearestStateSearch {
        private final Set<String> observedRows;
        private final Map<Integer, TrackedRows> rowsByRulesVersion = new HashMap<>();
        private long smallestDistance = Long.MAX_VALUE;
        private String description = "no commit";

        NearestStateSearch(Set<String> observedRows) {
            this.observedRows = observedRows;
        }

        void applyChange(ResultSet change) throws SQLException {
            TrackedRows tracked =
                    rowsByRulesVersion.computeIfAbsent(change.getInt("rules_version"), _ -> new TrackedRows());
            change.getString("changes").lines().forEach(tracked::applyLine);
            Set<String> rows = tracked.getRows();
            long distance = (long) rows.size()
                    + observedRows.size()
                    - 2 * rows.stream().filter(observedRows::contains).count();
            if (distance <= smallestDistance) {
                smallestDistance = distance;
                description = "commit " + change.getLong("number") + " (" + change.getString("name") + ", "
                        + change.getString("committed_at") + ", rules version " + change.getInt("rules_version")
                        + "), with " + distance + " differing rows" + formatRowsNotIn("missing", rows, observedRows)
                        + formatRowsNotIn("unexpected", observedRows, rows);
            }
        }

        private static String formatRowsNotIn(String label, Set<String> rows, Set<String> excludedRows) {
            return rows.stream()
                    .filter(row -> !excludedRows.contains(row))
                    .sorted()
                    .limit(MAX_REPORTED_ROWS)
                    .map(row -> "\n    " + label + " " + row)
                    .collect(Collectors.joining());
        }
    }
}
