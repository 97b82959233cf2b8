package dev.slicerelay.writes;

import dev.slicerelay.capture.History;
import dev.slicerelay.capture.horizon.Installation;
import dev.slicerelay.capture.horizon.WriteNames;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.rules.WriteRules;
import dev.slicerelay.source.CaptureConnections;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.Sql;
import dev.slicerelay.source.StatementPipeline;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What decides writes besides the rows, from one snapshot of the source. A transaction commits only if {@code checksum} still holds
 * once it has its locks, so no write is decided under outdated names, permissions or history, however far its relay lags.
 *
 * @param watchedObjects the parameters of the checksum
 */
record SourceRules(
        WriteRules rules,
        List<WriteNames> names,
        History history,
        long epoch,
        List<Object> watchedObjects,
        long checksum) {
    private static final String CHECKSUM = Sql.getResource(SourceRules.class, "compute-checksum.sql");

    /** Shares one instance between threads, until one of them finds it outdated. Thread-safe. */
    static final class Cache {
        private static final Duration REFUSAL_LIFETIME = Duration.ofMillis(500);

        private final Source source;
        private @Nullable SourceRules current;

        /** Spares the source a compilation for each upload while the rules do not fit. */
        private @Nullable ConfigurationException refusal;

        private long refusalNanos;

        Cache(Source source) {
            this.source = source;
        }

        synchronized SourceRules getRules() throws SQLException {
            if (current == null) {
                if (refusal != null && System.nanoTime() - refusalNanos < REFUSAL_LIFETIME.toNanos()) {
                    throw refusal;
                }
                try {
                    current = readRules(source);
                } catch (ConfigurationException e) {
                    refusal = e;
                    refusalNanos = System.nanoTime();
                    throw e;
                }
            }
            return current;
        }

        /** Remembers no refusal, so that background work during an {@code init} cannot fail an upload after it. */
        synchronized SourceRules getRulesForMaintenance() throws SQLException {
            if (current == null) {
                current = readRules(source);
            }
            return current;
        }

        @SuppressWarnings("ReferenceEquality")
        synchronized void discardRules(SourceRules outdated) {
            if (current == outdated) {
                current = null;
            }
        }
    }

    /** Throws {@link ConfigurationException} if no write can be decided until an operator or a relay has acted. */
    private static SourceRules readRules(Source source) throws SQLException {
        try (Connection snapshot = CaptureConnections.openSnapshotConnection(source)) {
            WriteRules rules = Installation.compileWriteRules(snapshot);
            if (!rules.hasReceipts()) {
                throw new ConfigurationException("the rules have no \"writes\" section");
            }
            Installation.requireSameOrigin(snapshot);
            long epoch = Sql.queryFirstRow(
                            snapshot, Sql.getResource(SourceRules.class, "read-epoch.sql"), row -> row.getLong(1))
                    .orElseThrow(() -> new ConfigurationException("no relay has captured the source since its start"));
            long[] relationIds =
                    rules.relationIds().stream().mapToLong(Long::longValue).toArray();
            String typeIds = Sql.queryOneRow(
                    snapshot, Sql.getResource(SourceRules.class, "list-types.sql"), row -> row.getString(1), (Object)
                            relationIds);
            List<Object> watchedObjects = List.of(
                    ValueText.formatArray(
                            rules.relationIds().stream().map(String::valueOf).toList()),
                    typeIds,
                    ValueText.formatArray(rules.vacantNames()),
                    ValueText.formatArray(rules.functionNames()));
            return new SourceRules(
                    rules,
                    WriteNames.readAll(snapshot),
                    Installation.readHistory(snapshot),
                    epoch,
                    watchedObjects,
                    Sql.queryLong(snapshot, CHECKSUM, watchedObjects.toArray()));
        }
    }

    /** Adds a query that fails with {@link Step#REFUSAL_STATE} if this instance is outdated. */
    void addCheck(StatementPipeline pipeline) {
        pipeline.addStatements(
                "SELECT CASE WHEN (" + CHECKSUM + ") = ? THEN true ELSE slicerelay.refuse_write(-1) END",
                watchedObjects.get(0),
                watchedObjects.get(1),
                watchedObjects.get(2),
                watchedObjects.get(3),
                checksum);
    }
}
