package dev.slicerelay.rules.predicate;

import dev.slicerelay.rules.catalog.SourceType;
import dev.slicerelay.rules.syntax.PredicateTokens;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;

/**
 * An enum label that a predicate names. The predicate follows it through renames, as a view does.
 *
 * @param tokenIndex the index of the constant's first token in the predicate
 * @param objectId the label's row of pg_enum, or {@link #NO_OBJECT} once that is gone or the constant is no longer an enum
 * @param literal a string literal for {@code text}
 */
public record BoundLabel(int tokenIndex, long objectId, String text, String literal) {
    static final long NO_OBJECT = 0;

    static BoundLabel bindConstant(Connection connection, Expression.Constant constant, SourceType type, String text)
            throws SQLException {
        long objectId = Sql.queryFirstRow(
                        connection,
                        Sql.getResource(BoundLabel.class, "find-label.sql"),
                        row -> row.getLong(1),
                        type.name(),
                        text)
                // An enum's input function ignores the snapshot. 40001 is serialization_failure, which callers retry.
                .orElseThrow(() -> new SQLException("type " + type.name() + " was altered concurrently", "40001"));
        return new BoundLabel(constant.tokenIndex(), objectId, text, constant.literal());
    }

    /** Returns this label with its current name or, if its row of pg_enum is gone, with its last one. */
    public BoundLabel followRename(Connection connection) throws SQLException {
        return findText(connection, objectId)
                .map(name -> name.equals(text) ? this : new BoundLabel(tokenIndex, objectId, name, quoteText(name)))
                .orElseGet(this::withoutObject);
    }

    public static Optional<String> findText(Connection connection, long objectId) throws SQLException {
        return Sql.queryFirstRow(
                connection, Sql.getResource(BoundLabel.class, "read-label.sql"), row -> row.getString(1), objectId);
    }

    /** Returns a string literal for a session with standard_conforming_strings. */
    public static String quoteText(String text) {
        return "'" + text.replace("'", "''") + "'";
    }

    /** Returns {@code predicate} with the literals of {@code labels}. */
    public static String replaceLabels(String predicate, List<BoundLabel> labels) {
        PredicateTokens tokens = new PredicateTokens(predicate);
        labels.forEach(label -> tokens.replaceNextString(label.tokenIndex, label.literal));
        return tokens.formatAll();
    }

    public BoundLabel withoutObject() {
        return new BoundLabel(tokenIndex, NO_OBJECT, text, literal);
    }
}
