package dev.slicerelay.capture.horizon;

import dev.slicerelay.capture.Definitions;
import dev.slicerelay.capture.History;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.Position;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.WriteRules;
import dev.slicerelay.rules.compile.Compilation;
import dev.slicerelay.rules.compile.RulesCompiler;
import dev.slicerelay.rules.compile.RulesRewriter;
import dev.slicerelay.rules.syntax.RulesFile;
import dev.slicerelay.source.CaptureConnections;
import dev.slicerelay.source.Migrations;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.SourceFormat;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads what {@code Installer} stored. Each method throws {@link ConfigurationException} if that is unusable. */
public final class Installation {
    public static final int NOT_INSTALLED = 0;

    private Installation() {}

    public record StoredRules(String text, String bindings) {
        public Compilation compileRules(Connection connection) throws SQLException {
            return RulesCompiler.compile(connection, RulesFile.parse(text), bindings);
        }
    }

    public record BoundText(String text, @Nullable String bindings) {}

    public static void requireInstalled(Source source) throws SQLException {
        try (Connection connection = source.getConnection()) {
            readRules(connection);
            source.refreshFormat(connection);
        }
    }

    public static Definitions readDefinitions(Source source) throws SQLException {
        try (Connection connection = CaptureConnections.openSnapshotConnection(source)) {
            return Compilations.compileRules(connection).getDefinitions();
        }
    }

    /** Compiles the rules of the last init against the current catalog. The result may still be pending. */
    public static Definition readDefinition(Source source) throws SQLException {
        try (Connection connection = CaptureConnections.openSnapshotConnection(source)) {
            return readRules(connection).compileRules(connection).definition();
        }
    }

    /** Compiles what the rules of the last init permit offices to write, which never waits for their activation. */
    public static WriteRules compileWriteRules(Connection snapshot) throws SQLException {
        StoredRules rules = readRules(snapshot);
        return RulesCompiler.compileWrites(snapshot, RulesFile.parse(rules.text()), rules.bindings());
    }

    public static boolean hasRules(Source source) throws SQLException {
        try (Connection connection = source.getConnection()) {
            return findRules(connection).isPresent();
        }
    }

    /** Returns the installed rules file, or the {@code previous} one, with current names, also from a schema that awaits its migration. */
    public static Optional<String> findRulesText(Source source, boolean previous) throws SQLException {
        try (Connection connection = source.getConnection()) {
            Optional<BoundText> stored = findBoundText(connection, previous);
            return stored.isEmpty()
                    ? Optional.empty()
                    : Optional.of(RulesRewriter.updateNames(
                            connection, stored.get().text(), stored.get().bindings()));
        }
    }

    /** Returns the installed rules or the {@code previous} ones as they are stored, also from a schema that awaits its migration. */
    public static Optional<BoundText> findBoundText(Connection connection, boolean previous) throws SQLException {
        return readVersion(connection) == NOT_INSTALLED
                ? Optional.empty()
                : Sql.queryFirstRow(
                        connection,
                        Sql.getResource(Installation.class, "read-rules-text.sql"),
                        row -> new BoundText(row.getString(1), row.getString(2)),
                        previous ? "previous_" : "");
    }

    public static History readHistory(Source source) throws SQLException {
        try (Connection connection = source.getConnection()) {
            readRules(connection);
            return readHistory(connection);
        }
    }

    public static History readHistory(Connection connection) throws SQLException {
        record Epoch(
                long id,
                long lastHorizon,
                long acceptedMicros,
                boolean superseded,
                long supersededMicros,
                Set<Long> lostLineages) {}
        List<Epoch> epochs = Sql.queryRows(
                connection,
                Sql.getResource(Installation.class, "read-epochs.sql"),
                row -> new Epoch(
                        row.getLong(1), row.getLong(2), row.getLong(3), row.getBoolean(4), row.getLong(5), Set.of((Long
                                        [])
                                row.getArray(6).getArray())),
                Long.MAX_VALUE);
        long acceptedMicros = epochs.isEmpty() ? 0 : epochs.getFirst().acceptedMicros();
        return new History(
                epochs.stream().collect(Collectors.toMap(Epoch::id, Epoch::lastHorizon)),
                acceptedMicros,
                epochs.isEmpty() ? 0 : epochs.getFirst().supersededMicros(),
                Stream.concat(
                                epochs.stream().filter(Epoch::superseded).map(epoch -> History.getLineage(epoch.id())),
                                epochs.stream().limit(1).flatMap(epoch -> epoch.lostLineages().stream()))
                        .collect(Collectors.toSet()),
                epochs.stream()
                        .filter(epoch -> !epoch.superseded())
                        .map(epoch -> History.getLineage(epoch.id()))
                        .collect(Collectors.toSet()));
    }

    /** Stores the lineages of {@code positions} that the source has lost, so that an acceptance covers them whatever the clocks are. */
    public static void recordLostLineages(Connection connection, List<Position> positions) throws SQLException {
        List<Position> applied = positions.stream()
                .filter(position -> !position.equals(Position.NONE))
                .toList();
        if (!applied.isEmpty()) {
            Sql.executeUpdate(
                    connection,
                    Sql.getResource(Installation.class, "record-lost-lineages.sql"),
                    applied.stream().mapToLong(Position::epoch).toArray(),
                    applied.stream().mapToLong(Position::createdMicros).toArray());
        }
    }

    public static boolean hasSchema(Connection connection) throws SQLException {
        Optional<Map.Entry<Boolean, String>> access = Sql.queryFirstRow(
                connection,
                Sql.getResource(Installation.class, "read-owner.sql"),
                row -> Map.entry(row.getBoolean(1), row.getString(2)));
        if (access.isPresent() && !access.get().getKey()) {
            throw new ConfigurationException("slicerelay was installed by the role "
                    + access.get().getValue() + "; connect as that role or as a member of it");
        }
        return access.isPresent();
    }

    /** Returns the format version or {@link #NOT_INSTALLED}, and refuses a version that cannot be migrated. */
    public static int readVersion(Connection connection) throws SQLException {
        if (!hasSchema(connection)) {
            return NOT_INSTALLED;
        }
        int version = SourceFormat.readStoredVersion(connection);
        if (version != NOT_INSTALLED
                && (version < Migrations.OLDEST_VERSION || version > SourceFormat.CURRENT.getVersion())) {
            throw new ConfigurationException("the source's slicerelay schema has format version " + version
                    + ", but this program reads versions up to " + SourceFormat.CURRENT.getVersion()
                    + "; use the release that installed it");
        }
        return version;
    }

    /** Returns the bindings of the installed rules, also from a schema that awaits its migration. */
    public static Optional<String> findBindings(Connection connection) throws SQLException {
        return readVersion(connection) == NOT_INSTALLED
                ? Optional.empty()
                : Sql.queryFirstRow(
                        connection, Sql.getResource(Installation.class, "read-bindings.sql"), row -> row.getString(1));
    }

    public static Optional<StoredRules> findRules(Connection connection) throws SQLException {
        int version = readVersion(connection);
        if (version == NOT_INSTALLED) {
            return Optional.empty();
        }
        if (version < SourceFormat.V6.getVersion()) {
            throw new ConfigurationException(
                    "the source's slicerelay schema has format version " + version + "; to migrate it to version "
                            + SourceFormat.CURRENT.getVersion() + ", run: slicerelay init --source URL --rules FILE");
        }
        return Sql.queryFirstRow(
                connection,
                Sql.getResource(Installation.class, "read-rules.sql"),
                row -> new StoredRules(row.getString(1), row.getString(2)));
    }

    public static StoredRules readRules(Connection connection) throws SQLException {
        return findRules(connection)
                .orElseThrow(
                        () -> new ConfigurationException(
                                "slicerelay is not installed in this database; run: slicerelay init --source URL --rules FILE"));
    }

    /** Returns the installed rules file as it is stored. */
    public static String readRulesText(Connection connection) throws SQLException {
        return readRules(connection).text();
    }

    public static boolean hasNewOrigin(Connection connection) throws SQLException {
        return Sql.queryFirstRow(
                        connection, Sql.getResource(Installation.class, "has-new-origin.sql"), row -> row.getBoolean(1))
                .orElse(false);
    }

    /** Refuses a schema that a dump copied, because its transaction ids are not comparable with the cluster's. */
    public static void requireSameOrigin(Connection connection) throws SQLException {
        if (hasNewOrigin(connection)) {
            throw new ConfigurationException(
                    "the source was restored from a dump, copied or upgraded, so it has a new history;"
                            + " once its data is complete, run: slicerelay accept-history --source URL");
        }
    }
}
