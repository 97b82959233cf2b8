package dev.slicerelay.security;

import dev.slicerelay.model.Position;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Collections;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Reads and writes the source's security tables as a whole. */
final class CredentialTables {
    private CredentialTables() {}

    @FunctionalInterface
    interface TransactionWork<T> {
        T runWork() throws SQLException;
    }

    static String getSql(String resourceName) {
        return Sql.getResource(CredentialTables.class, resourceName);
    }

    /** Runs {@code work} in a transaction that excludes other writers of credentials. */
    static <T> T runLocked(Connection connection, TransactionWork<T> work) throws SQLException {
        return runTransaction(connection, getSql("lock-credentials.sql"), work);
    }

    static <T> T runInSnapshot(Connection connection, TransactionWork<T> work) throws SQLException {
        return runTransaction(connection, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ", work);
    }

    /** The caller uses {@link #runLocked} or {@link #runInSnapshot}. */
    static Credentials readCredentials(Connection connection) throws SQLException {
        Map<String, Credential> tokens = new LinkedHashMap<>();
        Sql.queryRows(connection, getSql("read-credentials.sql"), CredentialTables::mapCredential)
                .forEach(token -> tokens.put(token.uid(), token));
        return new Credentials(
                SecurityStore.readSettings(connection),
                tokens,
                Set.copyOf(Sql.queryRows(
                        connection,
                        getSql("read-revocations.sql"),
                        row -> new Credentials.Revocation(row.getString(1), row.getString(2)))),
                Set.copyOf(Sql.queryRows(connection, getSql("read-restore-request.sql"), row -> row.getString(1))));
    }

    /** Returns whether a relay has reported credentials that the source lacks. */
    static boolean isRestorePending(Connection connection) throws SQLException {
        return Sql.queryOneRow(connection, getSql("read-restore-pending.sql"), row -> row.getBoolean(1));
    }

    /** Returns false while a restore may still load rows, which changes no revision and fails on a row that a relay has inserted. */
    static boolean hasLoadedTables(Connection connection) throws SQLException {
        return Sql.queryOneRow(connection, getSql("has-loaded-tables.sql"), row -> row.getBoolean(1));
    }

    static void setRestorePending(Connection connection, boolean pending) throws SQLException {
        Sql.executeUpdate(connection, getSql("store-restore-pending.sql"), pending);
    }

    /** Stores and applies the revocations of {@code merged}. The caller uses {@link #runLocked}. */
    static void restoreRevocations(Connection connection, Credentials merged, Credentials stored) throws SQLException {
        Sql.executeUpdate(
                connection,
                getSql("restore-revocations.sql"),
                merged.revocations().stream().map(Credentials.Revocation::id).toArray(String[]::new),
                merged.revocations().stream()
                        .map(Credentials.Revocation::officeId)
                        .toArray(String[]::new));
        Sql.executeUpdate(
                connection,
                getSql("rotate-secrets.sql"),
                merged.settings().adminPassword(),
                HexFormat.of().formatHex(merged.settings().commandSecret()));
        // Commands need a certificate to reach a relay, and all that the source had may have been retired.
        // A source that had none is in the middle of a restore.
        List<TlsIdentity> storedIdentities = stored.settings().identities();
        List<TlsIdentity> identities = merged.settings().identities();
        if (!storedIdentities.isEmpty()
                && !identities.isEmpty()
                && Collections.disjoint(storedIdentities, identities)) {
            insertIdentity(connection, identities.getLast());
        }
    }

    /** Stores the certificates and tokens of {@code merged} that {@code stored} lacks. The caller uses {@link #runLocked}. */
    static void restoreAdditions(Connection connection, Credentials merged, Credentials stored) throws SQLException {
        for (TlsIdentity identity : merged.settings().identities()) {
            if (Sql.executeUpdate(connection, getSql("promote-identity.sql"), (Object) identity.certificate()) == 0) {
                insertIdentity(connection, identity);
            }
        }
        List<Credential> tokens = merged.tokens().values().stream()
                .filter(token -> !token.equals(stored.tokens().get(token.uid())))
                .toList();
        List<Credential.Secret> secrets =
                tokens.stream().map(Credential::secret).toList();
        Sql.executeUpdate(connection, getSql("advance-token-ids.sql"));
        Sql.executeUpdate(
                connection,
                formatComparison("restore-tokens.sql"),
                tokens.stream().map(Credential::uid).toArray(String[]::new),
                tokens.stream().map(Credential::officeId).toArray(String[]::new),
                secrets.stream().mapToLong(Credential.Secret::generation).toArray(),
                secrets.stream().map(Credential.Secret::hash).toArray(String[]::new),
                secrets.stream().map(Credential.Secret::fingerprint).toArray(String[]::new),
                secrets.stream().map(Credential.Secret::rotationNonce).toArray(String[]::new),
                secrets.stream().map(Credential.Secret::nextHash).toArray(String[]::new),
                tokens.stream().map(token -> token.presence().officeExists()).toArray(Boolean[]::new),
                tokens.stream().mapToLong(Credential::createdMicros).toArray(),
                tokens.stream()
                        .mapToLong(token -> token.presence().absentSinceMicros())
                        .toArray(),
                tokens.stream()
                        .mapToLong(token -> token.presence().reinstatementCount())
                        .toArray(),
                tokens.stream().map(Credential::officeRow).toArray(String[]::new));
    }

    /** Returns by uid the presence that applies to each of {@code lostTokens} whose office id lacks the row that it had. */
    static Map<String, Credential.Presence> checkLostTokens(Connection connection, List<Credential> lostTokens)
            throws SQLException {
        if (lostTokens.isEmpty()) {
            return Map.of();
        }
        return Sql.queryRows(
                        connection,
                        formatComparison("check-lost-tokens.sql"),
                        row -> Map.entry(row.getString(1), Credential.Presence.createUnverified(!row.getBoolean(2))),
                        lostTokens.stream().map(Credential::uid).toArray(String[]::new),
                        lostTokens.stream().map(Credential::officeId).toArray(String[]::new),
                        lostTokens.stream().map(Credential::officeRow).toArray(String[]::new))
                .stream()
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    private static String formatComparison(String resourceName) {
        return String.format(Locale.ROOT, getSql(resourceName), getSql("compare-office-row.sql"));
    }

    /** Makes {@code identity} the current one and returns its fingerprint. The caller uses {@link #runLocked}. */
    static String insertIdentity(Connection connection, TlsIdentity identity) throws SQLException {
        Sql.executeUpdate(connection, getSql("insert-identity.sql"), identity.certificate(), identity.privateKey());
        return identity.computeFingerprint();
    }

    /** Updates the tokens of {@code stored} to {@code officeIds}, the offices at {@code position}. Returns whether any changed. */
    static boolean recordPresence(Connection connection, Credentials stored, Position position, Set<String> officeIds)
            throws SQLException {
        List<String> changedIds = stored.tokens().values().stream()
                .filter(token -> token.presence().officeExists() != officeIds.contains(token.officeId())
                        && token.presence().observedHorizon() <= position.horizon())
                .map(Credential::officeId)
                .distinct()
                .toList();
        return !changedIds.isEmpty()
                && Sql.executeUpdate(
                                connection,
                                getSql("record-presence.sql"),
                                changedIds.toArray(String[]::new),
                                changedIds.stream().map(officeIds::contains).toArray(Boolean[]::new),
                                position.horizon(),
                                position.epoch())
                        > 0;
    }

    private static Credential mapCredential(ResultSet row) throws SQLException {
        return new Credential(
                row.getString(1),
                row.getString(2),
                row.getLong(3),
                new Credential.Secret(
                        row.getLong(4), row.getString(5), row.getString(6), row.getString(7), row.getString(8)),
                new Credential.Presence(
                        row.getLong(9),
                        row.getLong(10),
                        row.getBoolean(11),
                        row.getLong(12),
                        row.getBoolean(13),
                        row.getLong(14)),
                row.getString(15));
    }

    /** After a failure the caller closes {@code connection}, which rolls the transaction back. */
    private static <T> T runTransaction(Connection connection, String setupSql, TransactionWork<T> work)
            throws SQLException {
        connection.setAutoCommit(false);
        Sql.executeScript(connection, setupSql);
        T result = work.runWork();
        connection.commit();
        connection.setAutoCommit(true);
        return result;
    }
}
