package dev.slicerelay.office.apply.sqlite.session;

import dev.slicerelay.office.apply.sql.RejectedWriteException;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlSession.SqlAction;
import dev.slicerelay.office.apply.sqlite.syntax.SqliteSyntax;
import dev.slicerelay.office.apply.sqlite.syntax.SqliteTableDefinition;
import java.sql.SQLException;
import java.util.Set;
import java.util.TreeSet;
import org.sqlite.Collation;

/** Lets DDL compile that names collations which only the application defines. Their order is unknown, so nothing may use it. */
public final class PlaceholderCollations {
    private static final Set<String> BUILT_IN_NAMES = Set.of("BINARY", "NOCASE", "RTRIM");

    private PlaceholderCollations() {}

    /** Runs {@code action}, and then throws if it has compared values under such a collation. The caller must undo it then. */
    public static void runWithCollations(SqlSession session, SqlAction action) throws SQLException {
        Set<String> names = new TreeSet<>(SqliteSyntax.NAME_ORDER);
        session.scanRows(
                "SELECT sql FROM sqlite_schema WHERE sql LIKE '%collate%'",
                result -> names.addAll(SqliteTableDefinition.listCollations(result.getString(1))));
        BUILT_IN_NAMES.forEach(names::remove);
        Set<String> usedNames = new TreeSet<>();
        try {
            for (String name : names) {
                Collation.create(session.getConnection(), name, new Collation() {
                    @Override
                    protected int xCompare(String first, String second) {
                        usedNames.add(name);
                        return first.compareTo(second);
                    }
                });
            }
            action.run();
        } finally {
            for (String name : names) {
                Collation.destroy(session.getConnection(), name);
            }
        }
        if (!usedNames.isEmpty()) {
            throw new RejectedWriteException("only the application defines the collations " + usedNames);
        }
    }
}
