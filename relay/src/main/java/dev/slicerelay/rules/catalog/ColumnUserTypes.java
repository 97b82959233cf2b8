package dev.slicerelay.rules.catalog;

import dev.slicerelay.model.UserType;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The {@link UserType}s of the source's columns, in a connection's current snapshot. */
final class ColumnUserTypes {
    private final Map<Attribute, UserType> types;

    private record Attribute(long tableId, int number) {}

    ColumnUserTypes(Connection connection, long[] tableIds) throws SQLException {
        types = Sql.queryRows(
                        connection,
                        Sql.getResource(ColumnUserTypes.class, "read-user-types.sql"),
                        row -> Map.entry(readAttribute(row), readType(row)),
                        (Object) tableIds)
                .stream()
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    /** Returns the type for a row of {@code read-columns.sql}. */
    @Nullable
    UserType findType(ResultSet row) throws SQLException {
        return types.get(readAttribute(row));
    }

    private static Attribute readAttribute(ResultSet row) throws SQLException {
        return new Attribute(row.getLong("table_id"), row.getInt("number"));
    }

    private static UserType readType(ResultSet row) throws SQLException {
        Long[] ids = (Long[]) row.getArray("label_ids").getArray();
        String[] labels = (String[]) row.getArray("labels").getArray();
        return new UserType(
                row.getString("nspname"),
                row.getString("typname"),
                row.getString("extname"),
                row.getString("modifier"),
                row.getBoolean("is_array"),
                IntStream.range(0, ids.length)
                        .mapToObj(index -> new UserType.Label(ids[index], labels[index]))
                        .toList());
    }
}
