package dev.slicerelay.capture.feed;

import dev.slicerelay.source.Retries;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;

/** Converts between the object ids and the SQL names of relations. */
final class RelationNames {
    private RelationNames() {}

    /** Returns the operand of LOCK TABLE or FROM for {@code relationId}. It may cover other partitions too. */
    static Optional<String> findAccessTarget(Connection connection, long relationId) throws SQLException {
        return Sql.queryFirstRow(
                connection,
                Sql.getResource(RelationNames.class, "read-relation-name.sql"),
                row -> row.getString(1),
                relationId);
    }

    /** A table lock does not prevent renaming the table's schema, after which the name may denote another table. */
    static void requireSameRelation(Connection connection, String accessTarget, long relationId) throws SQLException {
        if (!Sql.queryRows(
                        connection,
                        Sql.getResource(RelationNames.class, "resolve-relation.sql"),
                        row -> row.getBoolean(1),
                        accessTarget,
                        relationId)
                .contains(true)) {
            throw Retries.createConflict(
                    "the name \"" + accessTarget + "\" ceased to cover relation " + relationId + " during its copy");
        }
    }
}
