package dev.slicerelay.office.apply.sqlite;

import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import java.sql.SQLException;
import java.util.BitSet;
import org.sqlite.Function;
import org.sqlite.SQLiteErrorCode;

/**
 * Tells the upserts of local triggers from their other inserts into a replicated table, which SQLite does not tell a guard. Each insert
 * that conflicts with a stored row is tried. If it fails instead of becoming an update, the office's statement is repeated without it.
 * Not thread-safe.
 */
final class ConflictingInserts {
    /** A condition that is true if the insert into the table whose index follows in parentheses may proceed. */
    static final String TRY_FUNCTION = SqlText.OWN_PREFIX + "try_insert";

    /** Must be called for each update of the table whose index follows in parentheses. */
    static final String UPDATE_FUNCTION = SqlText.OWN_PREFIX + "record_update";

    private static final int NONE = -1;

    private final SqlSession session;

    /** The ordinals, among the conflicting inserts of the current statement, of those that have failed. */
    private final BitSet failedOrdinals = new BitSet();

    private boolean hasFunctions;
    private boolean isEnabled;
    private int insertCount;

    /** The table of the last insert, unless that was skipped or has become an update. */
    private int triedTable = NONE;

    /** One execution of the office's statement. */
    @FunctionalInterface
    interface Attempt {
        int executeUpdate() throws SQLException;
    }

    ConflictingInserts(SqlSession session) {
        this.session = session;
    }

    /** Must precede the creation of a guard that calls the functions. */
    void enableAttempts() throws SQLException {
        isEnabled = true;
        if (hasFunctions) {
            return;
        }
        Function.create(session.getConnection(), TRY_FUNCTION, new Function() {
            @Override
            protected void xFunc() throws SQLException {
                triedTable = failedOrdinals.get(insertCount++) ? NONE : value_int(0);
                result(triedTable == NONE ? 0 : 1);
            }
        });
        Function.create(session.getConnection(), UPDATE_FUNCTION, new Function() {
            @Override
            protected void xFunc() throws SQLException {
                triedTable = triedTable == value_int(0) ? NONE : triedTable;
                result();
            }
        });
        hasFunctions = true;
    }

    void disableAttempts() {
        isEnabled = false;
    }

    /** Returns the row count of the first {@code attempt} that no tried insert fails. */
    int runStatement(Attempt attempt) throws SQLException {
        if (!isEnabled) {
            return attempt.executeUpdate();
        }
        failedOrdinals.clear();
        while (true) {
            insertCount = 0;
            triedTable = NONE;
            // OR FAIL would keep the statement's earlier changes.
            session.executeSql("SAVEPOINT _slicerelay_attempt");
            try {
                int rowCount = attempt.executeUpdate();
                session.executeSql("RELEASE _slicerelay_attempt");
                return rowCount;
            } catch (SQLException e) {
                rollbackAttempt(e);
                if (triedTable == NONE || e.getErrorCode() != SQLiteErrorCode.SQLITE_CONSTRAINT.code) {
                    throw e;
                }
                failedOrdinals.set(insertCount - 1);
            }
        }
    }

    /** Throws {@code cause} if that has ended the transaction. */
    private void rollbackAttempt(SQLException cause) throws SQLException {
        try {
            session.executeSql("ROLLBACK TO _slicerelay_attempt");
            session.executeSql("RELEASE _slicerelay_attempt");
        } catch (SQLException e) {
            cause.addSuppressed(e);
            throw cause;
        }
    }
}
