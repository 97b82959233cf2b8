package dev.slicerelay.io;

import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Quotes identifiers, and binds and queries prepared statements, which the caller owns. */
public final class Statements {
    private Statements() {}

    /** Quotes a name for PostgreSQL or SQLite. */
    public static String quoteIdentifier(String identifier) {
        return '"' + identifier.replace("\"", "\"\"") + '"';
    }

    /** Converts ASCII letters to lower case. Neither PostgreSQL under UTF-8 nor SQLite folds other letters in identifiers. */
    public static String foldAsciiCase(String identifier) {
        char[] characters = identifier.toCharArray();
        for (int index = 0; index < characters.length; index++) {
            if (characters[index] <= 'Z') {
                characters[index] = Character.toLowerCase(characters[index]);
            }
        }
        return new String(characters);
    }

    public static void bindParameters(PreparedStatement statement, @Nullable Object... parameters) throws SQLException {
        for (int index = 0; index < parameters.length; index++) {
            statement.setObject(index + 1, parameters[index]);
        }
    }

    public static <T> List<T> queryRows(
            PreparedStatement statement, RowMapper<T> mapper, @Nullable Object... parameters) throws SQLException {
        bindParameters(statement, parameters);
        try (ResultSet result = statement.executeQuery()) {
            return mapRows(result, mapper);
        }
    }

    public static <T> List<T> mapRows(ResultSet result, RowMapper<T> mapper) throws SQLException {
        List<T> rows = new ArrayList<>();
        while (result.next()) {
            rows.add(mapper.mapRow(result));
        }
        return rows;
    }
}
