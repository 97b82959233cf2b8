package dev.slicerelay.capture.policy;

import dev.slicerelay.capture.horizon.Horizons;
import dev.slicerelay.capture.horizon.PolicyReader;
import dev.slicerelay.control.ControlLog;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.Position;
import dev.slicerelay.protocol.DeviceId;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Changes the pauses of the {@code DeliveryPolicy} in the source.
 *
 * <p>Each change alters the catalog's checksum, so every horizon that includes a later commit has a new {@code CatalogState}.
 * That state stores the policy, and a relay follows the one of its own horizon. No relay can therefore deliver a commit that
 * follows a pause until it has applied the resume, and the command need not reach any relay.
 */
public final class PauseStore {
    private PauseStore() {}

    /** Makes relays ignore the pauses and rules that release 0.3.0 has saved, because the source has become another installation. */
    public static void replaceScope(Source source) throws SQLException {
        try (Connection connection = source.getConnection()) {
            changePolicy(connection, "replace-pause-scope.sql", List.of());
        }
    }

    /** Pauses or resumes each of {@code keys}, which are {@link DeviceId#formatKey}s. One without a device's name covers all of that office's. */
    public static void setPaused(Source source, List<String> keys, boolean paused) throws SQLException {
        try (Connection connection = source.getConnection()) {
            Set<String> keySet = Set.copyOf(keys);
            List<String> officeIds = Stream.concat(
                            keys.stream(),
                            PolicyReader.readPolicy(connection).offices().keySet().stream()
                                    .filter(key -> keySet.contains(DeviceId.formatOfficeKey(
                                            DeviceId.parseKey(key).officeId()))))
                    .distinct()
                    .toList();
            String[] ids = officeIds.toArray(String[]::new);
            changePolicy(connection, "pause-offices.sql", officeIds, paused, ids);
        }
        appendResumeHorizon(source);
    }

    /** Pauses or resumes every office, including those that are created later. */
    public static void setAllPaused(Source source, boolean paused) throws SQLException {
        try (Connection connection = source.getConnection()) {
            changePolicy(connection, "pause-all-offices.sql", Collections.singletonList(null), paused, paused);
        }
        appendResumeHorizon(source);
    }

    /** A resume permits the removals up to the next horizon. If no relay runs, that horizon would include later ones. */
    private static void appendResumeHorizon(Source source) throws SQLException {
        try (Connection connection = source.getConnection()) {
            if (!Sql.queryOneRow(
                    connection, Sql.getResource(PauseStore.class, "has-future-resume.sql"), row -> row.getBoolean(1))) {
                return;
            }
        }
        try {
            Horizons.appendHorizon(source);
        } catch (ConfigurationException | SQLException _) {
            // Capture is blocked, so no horizon separates the permitted removals from later ones. They pause the office
            // again.
            try (Connection connection = source.getConnection()) {
                changePolicy(connection, "withdraw-removal-permits.sql", List.of());
            }
        }
    }

    /** Pauses an office at {@code position} because of {@code removal} up to {@code targetHorizon}, unless that has happened before. */
    public static void pauseForRemoval(
            Connection connection, String officeId, Position position, long targetHorizon, String removal)
            throws SQLException {
        changePolicy(
                connection,
                "pause-for-removal.sql",
                List.of(officeId),
                officeId,
                position.epoch(),
                position.horizon(),
                removal,
                targetHorizon);
    }

    /**
     * Runs {@code resource}, and appends the resulting pauses of {@code officeIds}, in which null stands for all offices, to the control log.
     * The statements form one transaction, and the first one serializes the callers.
     */
    private static void changePolicy(
            Connection connection, String resource, List<? extends @Nullable String> officeIds, Object... parameters)
            throws SQLException {
        Object[] allParameters = Arrays.copyOf(parameters, parameters.length + 1);
        allParameters[parameters.length] = officeIds.toArray(String[]::new);
        Sql.executeUpdate(
                connection,
                Sql.getResource(PauseStore.class, "advance-pause-revision.sql")
                        + Sql.getResource(PauseStore.class, resource) + ";\n"
                        + ControlLog.open(connection)
                                .formatAppend(Sql.getResource(PauseStore.class, "record-pauses.sql")),
                allParameters);
    }
}
