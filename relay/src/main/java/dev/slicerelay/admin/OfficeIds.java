package dev.slicerelay.admin;

import dev.slicerelay.capture.horizon.Installation;
import dev.slicerelay.control.ControlLog;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.protocol.DeviceId;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.security.TokenStore;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Converts office ids as operators type them to the text form that relays use, such as {@code 007} to {@code 7}. */
public final class OfficeIds {
    private OfficeIds() {}

    public static String resolveId(Source source, String officeId) throws SQLException {
        return resolveIds(source, List.of(officeId)).getFirst();
    }

    /** Throws {@link ConfigurationException} for an id that has no token, no published state and no row in the offices table. */
    public static List<String> resolveIds(Source source, List<String> officeIds) throws SQLException {
        Installation.requireInstalled(source);
        if (officeIds.isEmpty()) {
            return officeIds;
        }
        Set<String> knownIds;
        try (Connection connection = source.getConnection()) {
            knownIds = listKnownDevices(connection, officeIds, true).keySet();
        }
        if (knownIds.containsAll(officeIds)) {
            return officeIds;
        }
        if (source.isRestricted()) {
            throw new ConfigurationException("office "
                    + officeIds.stream()
                            .filter(id -> !knownIds.contains(id))
                            .findFirst()
                            .orElseThrow() + " has no token and has never connected; write its id as status prints it");
        }
        Definition definition = Installation.readDefinition(source);
        List<String> resolvedIds = new ArrayList<>();
        for (String officeId : officeIds) {
            resolvedIds.add(
                    knownIds.contains(officeId)
                            ? officeId
                            : new TokenStore(source).resolveOfficeId(definition.getOfficesTable(), officeId));
        }
        return resolvedIds;
    }

    /**
     * Returns the devices of {@code officeIds}, as {@link #resolveIds} resolves those: the one named {@code device} of each, or for null all
     * that have a token. An office without a token yields those that have connected, or else the one without a name.
     */
    public static List<DeviceId> resolveDevices(Source source, List<String> officeIds, @Nullable String device)
            throws SQLException {
        if (device != null && officeIds.isEmpty()) {
            throw new ConfigurationException("--device needs --office, because each office names its own devices");
        }
        List<String> resolvedIds = resolveIds(source, officeIds);
        if (resolvedIds.isEmpty()) {
            return List.of();
        }
        Map<String, List<KnownDevice>> known;
        try (Connection connection = source.getConnection()) {
            known = listKnownDevices(connection, resolvedIds, false);
        }
        return resolvedIds.stream()
                .distinct()
                .flatMap(officeId -> selectDevices(officeId, known.getOrDefault(officeId, List.of()), device).stream())
                .toList();
    }

    private record KnownDevice(DeviceId id, boolean hasToken) {}

    /** If {@code includesEdges}, the token of an office's edge counts as that of its device without a name. */
    private static Map<String, List<KnownDevice>> listKnownDevices(
            Connection connection, List<String> officeIds, boolean includesEdges) throws SQLException {
        String[] ids = officeIds.toArray(String[]::new);
        return Sql.queryRows(
                        connection,
                        ControlLog.open(connection).expandQuery(Sql.getResource(OfficeIds.class, "list-devices.sql")),
                        row -> new KnownDevice(DeviceId.parseKey(row.getString(1)), row.getBoolean(2)),
                        includesEdges,
                        ids,
                        ids)
                .stream()
                .collect(Collectors.groupingBy(found -> found.id.officeId()));
    }

    private static List<DeviceId> selectDevices(String officeId, List<KnownDevice> known, @Nullable String device) {
        if (device != null) {
            List<String> names = known.stream()
                    .map(found -> found.id.device())
                    .filter(name -> !name.isEmpty())
                    .toList();
            if (!names.contains(device)) {
                throw new ConfigurationException("office " + officeId + " has no device '" + device + "'"
                        + (names.isEmpty() ? "" : "; its devices are " + String.join(", ", names)));
            }
            return List.of(new DeviceId(officeId, device));
        }
        boolean hasToken = known.stream().anyMatch(KnownDevice::hasToken);
        return known.isEmpty()
                ? List.of(new DeviceId(officeId, ""))
                : known.stream()
                        .filter(found -> found.hasToken == hasToken)
                        .map(KnownDevice::id)
                        .toList();
    }
}
