package dev.slicerelay.rules;

import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * An enum label that a predicate names. The predicate follows it through renames, as a view does.
 *
 * @param tokenIndex the index of the constant's first token in the predicate
 * @param objectId the label's row of pg_enum
 * @param literal a string literal for {@code text}
 */
record BoundLabel(int tokenIndex, long objectId, String text, String literal) {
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

    /** Returns {@code predicate} with the current name of each label, or its last known one if {@code isRestored}. */
    static String renameLabels(Connection connection, String predicate, List<BoundLabel> labels, boolean isRestored)
            throws SQLException {
        PredicateTokens tokens = new PredicateTokens(predicate);
        for (BoundLabel label : labels) {
            String literal = Sql.queryFirstRow(
                            connection,
                            Sql.getResource(BoundLabel.class, "read-renamed-label.sql"),
                            row -> row.getString(1),
                            isRestored ? 0 : label.objectId,
                            label.text)
                    .orElse(label.literal);
            tokens.replaceNextString(label.tokenIndex, literal);
        }
        return tokens.formatAll();
    }
}
