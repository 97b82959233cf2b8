package dev.slicerelay.capture.horizon;

import dev.slicerelay.capture.Declaration;
import dev.slicerelay.capture.DeliveryPolicy;
import dev.slicerelay.capture.DeliveryPolicy.OfficePause;
import dev.slicerelay.rules.compile.Compilation;
import dev.slicerelay.source.SourceFormat;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads the pauses, limits and declarations of a {@link DeliveryPolicy} from the source. */
public final class PolicyReader {
    private PolicyReader() {}

    /** The row with a null {@code officeId} has the installation's values. */
    private record PolicyRow(
            @Nullable String officeId,
            OfficePause pause,
            @Nullable String bindings) {}

    public static DeliveryPolicy readPolicy(Connection connection) throws SQLException {
        List<PolicyRow> rows = Sql.queryRows(
                connection,
                Sql.getResource(PolicyReader.class, "read-delivery-policy.sql"),
                row -> new PolicyRow(
                        row.getString(1),
                        new OfficePause(
                                row.getBoolean(2),
                                row.getLong(7),
                                row.getLong(3),
                                row.getLong(6),
                                Set.of((Long[]) row.getArray(8).getArray()),
                                row.getString(4)),
                        row.getString(5)));
        return new DeliveryPolicy(
                rows.getFirst().pause().paused(),
                rows.stream().skip(1).collect(Collectors.toUnmodifiableMap(PolicyRow::officeId, PolicyRow::pause)),
                Compilation.readRemovalPercents(rows.getFirst().bindings()),
                Set.of());
    }

    static List<Declaration> readDeclarations(Connection connection) throws SQLException {
        return SourceFormat.readFormat(connection).isAtLeast(SourceFormat.V7)
                ? Sql.queryRows(
                        connection,
                        "SELECT kind, subject, value::text, id FROM slicerelay.declaration ORDER BY kind, subject",
                        row -> new Declaration(row.getString(1), row.getString(2), row.getString(3), row.getString(4)))
                : List.of();
    }
}
