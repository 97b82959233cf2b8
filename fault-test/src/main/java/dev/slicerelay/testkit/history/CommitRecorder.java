package dev.slicerelay.testkit.history;

import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.Queries;
import dev.slicerelay.testkit.oracle.ResolvedRules;
import dev.slicerelay.testkit.oracle.SourceState;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/**
 * Commits writers' transactions and records every office's slice after each, with no help from the product.
 *
 * <p>Transactions run their statements concurrently. To commit, a transaction takes the evaluation lock, so no other
 * can commit, and at READ COMMITTED it sees exactly the state that its own commit will create. It computes the slices
 * of that state and stores them in the same transaction. PostgreSQL releases locks only after a commit is visible, so
 * every snapshot of the source is a prefix of the recorded order.
 *
 * <p>The evaluation limits the commit rate. Transactions on {@link #LOAD_TABLE} provide volume instead: they know the
 * change of its digest, and take only the short lock that orders commits. Thread-safe.
 */
public final class CommitRecorder {
    /** A table outside the recorded rules, of which every office holds the same rows. */
    public static final String LOAD_TABLE = "fault_test_load";

    // Deferred triggers may change rows or wait for row locks, so they run before the lock is taken.
    private static final String BEGIN_EVALUATION = "SET CONSTRAINTS ALL IMMEDIATE; RESET ROLE; SET TimeZone = UTC;"
            + " RESET IntervalStyle; RESET extra_float_digits; RESET bytea_output; SELECT pg_advisory_xact_lock(7001, 1)";
    private static final String UPDATE_DEFINITIONS =
            Queries.loadResource(CommitRecorder.class, "update-definitions.sql");
    private static final String KEY_SET_QUERY = Queries.loadResource(CommitRecorder.class, "read-key-set.sql");
    private static final String INSERT_COMMIT = "SELECT pg_advisory_xact_lock(7001, 2); INSERT INTO fault_test.commit ";

    /** A recorded rules version is that of the rules file times this factor, plus that of the foreign keys. */
    private static final int RULES_VERSION_FACTOR = 10_000;

    private final List<String> officeIds;
    private final Map<SliceKey, TrackedRows> recordedSlices = new HashMap<>();

    private record SliceKey(String officeId, int rulesVersion) {}

    public CommitRecorder(List<String> officeIds) {
        this.officeIds = List.copyOf(officeIds);
    }

    /** Creates the schema {@code fault_test}, which holds the record. */
    public static void createTables(Connection connection) throws SQLException {
        Queries.execute(connection, Queries.loadResource(CommitRecorder.class, "install.sql"));
    }

    /** Accepts slices under {@code rulesText} too, from the commit of the open transaction on. Call before {@code init}. */
    public static void addRules(Connection connection, String rulesText) throws SQLException {
        Queries.execute(
                connection,
                "INSERT INTO fault_test.rules (rules_text) VALUES (" + Queries.quoteLiteral(rulesText)
                        + "); INSERT INTO fault_test.original_name SELECT lastval(), * FROM fault_test.current_name");
    }

    /** Accepts only the newest rules, from the first commit after their activation on. Call after {@code init}. */
    public static void removeOldRules(Connection connection) throws SQLException {
        Queries.execute(connection, "UPDATE fault_test.rules SET stored = true WHERE NOT stored");
    }

    /**
     * Runs {@code awaitActivation}. If it returns true, later commits accept no rules and foreign keys that had been replaced
     * before it, even if the product still reports a pending change.
     */
    public static void requireActivation(Database source, BooleanSupplier awaitActivation) {
        long rulesVersion = source.queryLong("SELECT coalesce(max(version), 0) FROM fault_test.rules WHERE stored");
        long keyVersion = source.queryLong("SELECT max(version) FROM fault_test.key_set");
        if (awaitActivation.getAsBoolean()) {
            source.execute("BEGIN; " + BEGIN_EVALUATION + "; DELETE FROM fault_test.rules WHERE version < "
                    + rulesVersion + "; DELETE FROM fault_test.key_set WHERE version < " + keyVersion + "; COMMIT");
        }
    }

    /** Returns the newest rules for the oracle, with the current names of their tables and columns. */
    public static String readCurrentRules(Database source) {
        int version = (int) source.queryLong("SELECT max(version) FROM fault_test.rules");
        try (Connection connection = source.connect()) {
            return new RulesRenamer(connection, version)
                    .rewriteRules(source.queryRows("SELECT rules_text FROM fault_test.rules WHERE version = " + version)
                            .getFirst());
        } catch (SQLException e) {
            throw new IllegalStateException("Cannot read the recorded rules: " + e.getMessage(), e);
        }
    }

    /** Commits a transaction that changed only {@link #LOAD_TABLE}, and its digest by {@code digestDelta}. */
    public static void commitLoadTransaction(Connection connection, long digestDelta) throws SQLException {
        Queries.execute(connection, INSERT_COMMIT + "(name, load_digest_delta) VALUES ('load', " + digestDelta + ")");
        connection.commit();
    }

    /** Records and commits the open READ COMMITTED transaction of {@code connection}. */
    public void commitTransaction(Connection connection, String name) throws SQLException {
        Queries.execute(connection, BEGIN_EVALUATION);
        synchronized (this) {
            try {
                recordSlices(connection, name);
                connection.commit();
            } catch (SQLException | RuntimeException e) {
                // The outcome may be unknown, so the next record must not be relative to this one.
                recordedSlices.clear();
                throw e;
            }
        }
    }

    /** Runs {@code moveWriters} between two commits. The server that it moves them to may lack earlier records. */
    public synchronized void switchSource(Runnable moveWriters) {
        moveWriters.run();
        recordedSlices.clear();
    }

    private void recordSlices(Connection connection, String name) throws SQLException {
        Queries.execute(connection, UPDATE_DEFINITIONS);
        SourceState state = new SourceState(connection);
        SortedMap<Integer, ResolvedRules> rulesByVersion = resolveRules(connection);
        Map<SliceKey, Set<String>> slices = new HashMap<>();
        StringJoiner existingOffices = new StringJoiner(", ", "ARRAY[", "]::text[]");
        for (String officeId : officeIds) {
            for (Map.Entry<Integer, ResolvedRules> rules : rulesByVersion.entrySet()) {
                slices.put(new SliceKey(officeId, rules.getKey()), state.computeSlice(rules.getValue(), officeId));
            }
            if (state.hasOffice(rulesByVersion.lastEntry().getValue(), officeId)) {
                existingOffices.add(Queries.quoteLiteral(officeId));
            }
        }
        try (PreparedStatement insert =
                connection.prepareStatement("INSERT INTO fault_test.slice_change VALUES (?, lastval(), ?, ?, ?)")) {
            for (Map.Entry<SliceKey, Set<String>> slice : slices.entrySet()) {
                String changes = recordedSlices
                        .computeIfAbsent(slice.getKey(), _ -> new TrackedRows())
                        .replaceRows(slice.getValue());
                if (!changes.isEmpty()) {
                    insert.setString(1, slice.getKey().officeId());
                    insert.setInt(2, slice.getKey().rulesVersion());
                    insert.setLong(3, TrackedRows.computeDigest(slice.getValue()));
                    insert.setString(4, changes);
                    insert.addBatch();
                }
            }
            Queries.execute(
                    connection,
                    INSERT_COMMIT + "(name, rules_versions, existing_offices) VALUES (" + Queries.quoteLiteral(name)
                            + ", ARRAY" + rulesByVersion.keySet() + ", " + existingOffices + ")");
            insert.executeBatch();
        }
    }

    /**
     * The newest rules must fit the schema. Older rules define no slice if a schema change has invalidated them, or once
     * {@code init} has stored an exclusion of their data, which cannot be pending.
     */
    private static SortedMap<Integer, ResolvedRules> resolveRules(Connection connection) throws SQLException {
        SortedMap<Integer, ResolvedRules> rulesByVersion = new TreeMap<>();
        List<ResolvedRules> storedRules = new ArrayList<>();
        String query =
                "SELECT rules.*, key_set.version AS key_version FROM fault_test.rules, fault_test.key_set ORDER BY rules.version DESC, key_version DESC";
        Queries.forEachRow(connection, query, result -> {
            String rulesText =
                    new RulesRenamer(connection, result.getInt("version")).rewriteRules(result.getString("rules_text"));
            String keyQuery = KEY_SET_QUERY.replace(":version", result.getString("key_version"));
            if (rulesByVersion.isEmpty() || fitsSchema(connection, rulesText, keyQuery)) {
                ResolvedRules rules = new ResolvedRules(connection, rulesText, keyQuery);
                if (storedRules.stream().noneMatch(newer -> newer.excludesDataOf(rules))) {
                    rulesByVersion.put(
                            result.getInt("version") * RULES_VERSION_FACTOR + result.getInt("key_version"), rules);
                }
                if (result.getBoolean("stored")) {
                    storedRules.add(rules);
                }
            }
        });
        return rulesByVersion;
    }

    private static boolean fitsSchema(Connection connection, String rulesText, String keyQuery) throws SQLException {
        Savepoint savepoint = connection.setSavepoint();
        try {
            new ResolvedRules(connection, rulesText, keyQuery).validatePredicates(connection);
            return true;
        } catch (IllegalArgumentException e) {
            return false;
        } catch (SQLException e) {
            if (Queries.isTransient(e)) {
                throw e;
            }
            connection.rollback(savepoint);
            return false;
        }
    }
}
