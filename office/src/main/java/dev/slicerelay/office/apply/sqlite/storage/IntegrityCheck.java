package dev.slicerelay.office.apply.sqlite.storage;

import dev.slicerelay.office.apply.dialect.Dialect.IndexCheck;
import dev.slicerelay.office.apply.sql.RejectedWriteException;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import dev.slicerelay.office.apply.sqlite.session.PlaceholderCollations;
import java.sql.SQLException;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import org.sqlite.ProgressHandler;
import org.sqlite.SQLiteErrorCode;

/** Finds damage that a scan of a table's rows does not reveal. */
public final class IntegrityCheck {
    private static final int PROGRESS_INSTRUCTION_COUNT = 100_000;

    /** Excludes the messages about rows that violate a constraint or type, which leave the file intact. */
    private static final Pattern DAMAGE_MESSAGE = Pattern.compile(
            "\\*{3} in database|row \\d+ (missing|values differ) from index|wrong # of entries|row not in PRIMARY KEY order|rowid not at end");

    private static final Pattern PAGE_DAMAGE_MESSAGE = Pattern.compile("\\*{3} in database");
    private static final String COMPUTED_INDEXES = SqlText.loadResource("sqlite/computed-indexes");

    private IntegrityCheck() {}

    /**
     * Throws if the pages of {@code table} or of its indexes are damaged, or if {@code check} finds a wrong entry. SQLite's own check of
     * entries is not used beside a computed index, because the application's SQLite may compute other entries from the same rows.
     */
    public static void checkTable(SqlSession session, TableName table, IndexCheck check, BooleanSupplier isCancelled)
            throws SQLException {
        ProgressHandler.setHandler(session.getConnection(), PROGRESS_INSTRUCTION_COUNT, new ProgressHandler() {
            @Override
            protected int progress() {
                return isCancelled.getAsBoolean() ? 1 : 0;
            }
        });
        try {
            boolean hasComputedIndex = session.hasRows(COMPUTED_INDEXES, table.name());
            boolean looksUpEntries = check == IndexCheck.LOOKUPS && !hasComputedIndex;
            if (check != IndexCheck.PAGES && !looksUpEntries && new IndexChecksums(session, table).hasWrongEntry()) {
                throw createDamageError();
            }
            runCheck(
                    session,
                    looksUpEntries ? "integrity_check" : "quick_check",
                    table,
                    hasComputedIndex ? PAGE_DAMAGE_MESSAGE : DAMAGE_MESSAGE);
        } catch (SQLException e) {
            if (e.getErrorCode() == SQLiteErrorCode.SQLITE_CORRUPT.code) {
                throw createDamageError();
            }
            // The check cannot be compiled if an index needs a function or collation of the application.
            if (e.getErrorCode() != SQLiteErrorCode.SQLITE_ERROR.code) {
                throw e;
            }
        } finally {
            ProgressHandler.clearHandler(session.getConnection());
        }
    }

    private static void runCheck(SqlSession session, String pragma, TableName table, Pattern damageMessage)
            throws SQLException {
        session.scanRows("PRAGMA main." + pragma + "(" + table.toSql() + ")", result -> {
            if (damageMessage.matcher(result.getString(1)).lookingAt()) {
                throw createDamageError();
            }
        });
    }

    private static SQLException createDamageError() {
        return new SQLException(
                "the database file is damaged in this table or one of its indexes; run PRAGMA integrity_check");
    }

    /** Throws if a page is both free and in use. SQLite would allocate it without an error, and overwrite its rows. */
    public static void checkFreePages(SqlSession session) throws SQLException {
        if (session.queryLong("PRAGMA freelist_count") == 0
                || PageSnapshot.passesCheck(session, verifier -> {
                    verifier.checkOverflowPages();
                    return true;
                })) {
            return;
        }
        try {
            PlaceholderCollations.runWithCollations(
                    session,
                    () -> session.scanRows("PRAGMA main.quick_check(1000)", result -> {
                        if (result.getString(1).contains("2nd reference to page")) {
                            throw new SQLException(
                                    "the database file is damaged: a page has two owners, so a delivery could overwrite rows;"
                                            + " stop local writers, copy the file, and run VACUUM");
                        }
                    }));
        } catch (SQLException e) {
            // Any other damage fails the statements that reach it. The owners of pages depend on no collation.
            if (!(e instanceof RejectedWriteException)
                    && e.getErrorCode() != SQLiteErrorCode.SQLITE_ERROR.code
                    && e.getErrorCode() != SQLiteErrorCode.SQLITE_CORRUPT.code) {
                throw e;
            }
        }
    }
}
