package dev.slicerelay.security;

import dev.slicerelay.source.Sql;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps what a relay knows of the credentials current and durable, and writes to the source what that has lost: revocations
 * at once, and everything else after {@code accept-history}. One thread refreshes it, and any may call {@link #getView}.
 */
final class CredentialSynchronizer {
    private static final Logger LOG = LoggerFactory.getLogger(CredentialSynchronizer.class);

    private final CredentialFiles files;
    private Credentials stored;
    private String revision = "";
    private boolean isSourceLoaded;
    private boolean saveFailed;
    private volatile View view;

    /** The tokens that the source has lost, and that were valid. The source cannot suspend them, so each refresh checks their rows. */
    private List<Credential> lostTokens = List.of();

    /** The result of {@link CredentialTables#checkLostTokens} that the view has. */
    private Map<String, Credential.Presence> unverifiedPresences = Map.of();

    /**
     * The credentials that apply to connections.
     *
     * @param bySecretHash each token under the hash of its secret and, during a rotation, of its next secret, with the
     *     presence that applies now
     * @param aheadOfSource whether the source lacks some of them
     * @param restorePending whether any relay has reported that it is ahead of the source, or a restore is loading the tables
     */
    record View(
            Credentials credentials,
            Map<String, Credential> bySecretHash,
            boolean aheadOfSource,
            boolean restorePending) {}

    CredentialSynchronizer(CredentialFiles files, Connection connection) throws SQLException {
        this.files = files;
        stored = CredentialTables.runInSnapshot(connection, () -> CredentialTables.readCredentials(connection));
        view = new View(
                files.readCredentials(stored.settings().installationId()).orElse(stored), Map.of(), false, false);
        readChanges(connection);
    }

    View getView() {
        return view;
    }

    /** Returns the source's credentials as they were last read. */
    Credentials getStored() {
        return stored;
    }

    /** Merges the source's credentials into the view. Returns false if they have not changed since the last call. */
    boolean readChanges(Connection connection) throws SQLException {
        String storedRevision = readRevision(connection);
        if (storedRevision.equals(revision)
                && CredentialTables.checkLostTokens(connection, lostTokens).equals(unverifiedPresences)) {
            return false;
        }
        CredentialTables.runInSnapshot(connection, () -> mergeStored(connection));
        revision = isSourceLoaded ? storedRevision : "";
        saveCredentials();
        return true;
    }

    /** Writes what the file and the source lack. Returns whether the source lacked anything. */
    boolean writeChanges(Connection connection) throws SQLException {
        if (saveFailed) {
            saveCredentials();
        }
        boolean repairDue =
                isSourceLoaded && (view.credentials().hasRevocationsFor(stored) || isRestoreDue() || isReportDue());
        if (repairDue) {
            CredentialTables.runLocked(connection, () -> repairSource(connection));
        }
        return repairDue;
    }

    private Credentials repairSource(Connection connection) throws SQLException {
        Credentials merged = mergeStored(connection);
        if (!isSourceLoaded) {
            revision = "";
            return merged;
        }
        if (merged.hasRevocationsFor(stored)) {
            LOG.info("Repeating the revocations that the source has lost");
            CredentialTables.restoreRevocations(connection, merged, stored);
        }
        if (isRestoreDue()) {
            LOG.info("Restoring the tokens and certificates that the source has lost");
            CredentialTables.restoreAdditions(connection, merged, stored);
            CredentialTables.setRestorePending(connection, false);
        } else if (isReportDue()) {
            CredentialTables.setRestorePending(connection, true);
        }
        return merged;
    }

    private boolean isRestoreDue() {
        return view.aheadOfSource() && !view.credentials().restoreRequests().containsAll(stored.restoreRequests());
    }

    private boolean isReportDue() {
        return view.aheadOfSource() && !view.restorePending();
    }

    private Credentials mergeStored(Connection connection) throws SQLException {
        isSourceLoaded = CredentialTables.hasLoadedTables(connection);
        boolean restorePending = !isSourceLoaded || CredentialTables.isRestorePending(connection);
        stored = CredentialTables.readCredentials(connection);
        long installationId = stored.settings().installationId();
        Credentials known = view.credentials().settings().installationId() == installationId
                ? view.credentials()
                : files.readCredentials(installationId).orElse(stored);
        Credentials merged = known.mergeStored(stored);
        boolean aheadOfSource = merged.hasAdditionsTo(stored);
        if (isSourceLoaded) {
            lostTokens = merged.tokens().values().stream()
                    .filter(token -> !stored.tokens().containsKey(token.uid())
                            && token.presence().absentSinceMicros() == 0)
                    .toList();
            unverifiedPresences = CredentialTables.checkLostTokens(connection, lostTokens);
        }
        Map<String, Credential> bySecretHash = new HashMap<>();
        for (Credential mergedToken : merged.tokens().values()) {
            Credential token = mergedToken.withPresence(
                    unverifiedPresences.getOrDefault(mergedToken.uid(), mergedToken.presence()));
            bySecretHash.put(token.secret().hash(), token);
            if (token.secret().nextHash() != null) {
                bySecretHash.put(token.secret().nextHash(), token);
            }
        }
        view = new View(
                aheadOfSource ? merged : merged.addRestoreRequests(stored.restoreRequests()),
                bySecretHash,
                aheadOfSource,
                restorePending);
        return merged;
    }

    private void saveCredentials() {
        try {
            files.writeCredentials(view.credentials());
            saveFailed = false;
        } catch (IOException e) {
            // The shutdown of the relay interrupts a write.
            if (!saveFailed && !Thread.currentThread().isInterrupted()) {
                LOG.warn("Cannot save the credentials, will retry: {}", e.toString());
            }
            saveFailed = true;
        }
    }

    private static String readRevision(Connection connection) throws SQLException {
        return Sql.queryFirstRow(connection, CredentialTables.getSql("read-revision.sql"), row -> row.getString(1))
                .orElseThrow(SecurityStore::createUninitializedError);
    }
}
