package dev.slicerelay.admin;

import dev.slicerelay.capture.Installation;
import dev.slicerelay.control.ControlLog;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.security.TokenStore;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Converts office ids as operators type them to the text form that relays use, such as {@code 007} to {@code 7}. */
public final class OfficeIds {
    private OfficeIds() {}

    public static String resolveId(Source source, String officeId) throws SQLException {
        return resolveIds(source, List.of(officeId)).getFirst();
    }

    /** Throws {@link ConfigurationException} for an id that has no token, no published state and no row in the offices table. */
    public static List<String> resolveIds(Source source, List<String> officeIds) throws SQLException {
        Installation.requireInstalled(source);
        Set<String> knownIds;
        try (Connection connection = source.getConnection()) {
            knownIds = Set.copyOf(Sql.queryRows(
                    connection,
                    ControlLog.open(connection)
                            .expandQuery(
                                    "SELECT office_id FROM {entries} entry WHERE kind = 'token' UNION SELECT office_id FROM slicerelay.office_state"),
                    row -> row.getString(1)));
        }
        if (knownIds.containsAll(officeIds)) {
            return officeIds;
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
}
