package dev.slicerelay.office.apply.sqlite.schema;

import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.sqlite.syntax.SqliteTableDefinition;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * Replaces each ON CONFLICT ROLLBACK, which would end the transaction, by ABORT until the commit. An OR ABORT in the office's
 * statements would also override the policies of the statements in local triggers.
 */
public final class RollbackClauses {
    /** Its white space identifies it in a definition that the transaction has edited since. */
    private static final String MARKED_ABORT = "\f\t\fABORT";

    private final Dialect dialect;
    private final Map<String, String> originalsByDefinition = new HashMap<>();

    public RollbackClauses(Dialect dialect) {
        this.dialect = dialect;
    }

    public void beginTransaction() {
        originalsByDefinition.clear();
    }

    public void replaceClauses() throws SQLException {
        editDefinitions(definition -> SqliteTableDefinition.replaceRollbackPolicy(definition, MARKED_ABORT))
                .forEach((original, edited) -> originalsByDefinition.put(edited, original));
    }

    /** Must precede the commit. */
    public void restoreClauses() throws SQLException {
        if (!originalsByDefinition.isEmpty()) {
            editDefinitions(definition ->
                    originalsByDefinition.getOrDefault(definition, definition).replace(MARKED_ABORT, " ROLLBACK"));
        }
    }

    /** Returns the new text of each definition that {@code edit} has changed. */
    private Map<String, String> editDefinitions(UnaryOperator<String> edit) throws SQLException {
        Map<String, String> edits = new HashMap<>();
        dialect.getSession()
                .scanRows(
                        "SELECT sql FROM sqlite_schema WHERE type = 'table' AND sql LIKE '%CONFLICT%'",
                        result -> edits.put(result.getString(1), edit.apply(result.getString(1))));
        edits.entrySet().removeIf(entry -> entry.getKey().equals(entry.getValue()));
        if (!edits.isEmpty()) {
            new SqliteSchemaStatements(dialect).editSchema(() -> {
                for (Map.Entry<String, String> entry : edits.entrySet()) {
                    dialect.getSession()
                            .executeUpdate(
                                    "UPDATE sqlite_schema SET sql = ? WHERE sql = ?", entry.getValue(), entry.getKey());
                }
            });
        }
        return edits;
    }
}
