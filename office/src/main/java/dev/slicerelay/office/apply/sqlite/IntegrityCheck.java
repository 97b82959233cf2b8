package dev.slicerelay.office.apply.sqlite;

import dev.slicerelay.office.apply.sql.RejectedWriteException;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import java.sql.SQLException;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import org.sqlite.ProgressHandler;
import org.sqlite.SQLiteErrorCode;

/** Finds damage that a scan of a table's rows does not reveal. */
final class IntegrityCheck {
    private static final int PROGRESS_INSTRUCTION_COUNT = 100_000;

    /** Excludes the messages about rows that violate a constraint or type, which leave the file intact. */
    private static final Pattern DAMAGE_MESSAGE = Pattern.compile(
            "\\*{3} in database|row \\d+ (missing|values differ) from index|wrong # of entries|row not in PRIMARY KEY order|rowid not at end");

    private static final String ENTRY_MESSAGE = "(row \\d+ (missing|values differ) from|wrong # of entries in) index ";
    private static final Pattern PAGE_DAMAGE_MESSAGE = Pattern.compile("\\*{3} in database");
    private static final String COMPUTED_INDEXES = SqlText.loadResource("sqlite/computed-indexes");

    private IntegrityCheck() {}

    /**
     * Throws if the pages of {@code table} or of its indexes are damaged, or if {@code comparesIndexEntries} and an index lacks a row.
     * Only the pages of a computed index are checked, because the application's SQLite may compute other entries from the same rows.
     */
    static void checkTable(
            SqlSession session, TableName table, boolean comparesIndexEntries, BooleanSupplier isCancelled)
            throws SQLException {
        ProgressHandler.setHandler(session.getConnection(), PROGRESS_INSTRUCTION_COUNT, new ProgressHandler() {
            @Override
            protected int progress() {
                return isCancelled.getAsBoolean() ? 1 : 0;
            }
        });
        try {
            if (!session.hasRows(COMPUTED_INDEXES, table.name())) {
                runCheck(session, comparesIndexEntries ? "integrity_check" : "quick_check", table, DAMAGE_MESSAGE);
            } else {
                runCheck(session, "quick_check", table, PAGE_DAMAGE_MESSAGE);
                if (comparesIndexEntries) {
                    checkPlainIndexes(session, table);
                }
            }
        } catch (SQLException e) {
            // The check cannot be compiled if an index needs a function or collation of the application.
            if (e.getErrorCode() != SQLiteErrorCode.SQLITE_ERROR.code) {
                throw e;
            }
        } finally {
            ProgressHandler.clearHandler(session.getConnection());
        }
    }

    private static void checkPlainIndexes(SqlSession session, TableName table) throws SQLException {
        List<String> namePatterns = session.queryList(
                "SELECT name FROM pragma_index_list(?1) WHERE name NOT IN (" + COMPUTED_INDEXES + ")",
                result -> Pattern.quote(result.getString(1)),
                table.name());
        if (!namePatterns.isEmpty()) {
            runCheck(
                    session,
                    "integrity_check",
                    table,
                    Pattern.compile(ENTRY_MESSAGE + "(" + String.join("|", namePatterns) + ")\\z"));
        }
    }

    private static void runCheck(SqlSession session, String pragma, TableName table, Pattern damageMessage)
            throws SQLException {
        session.scanRows("PRAGMA main." + pragma + "(" + table.toSql() + ")", result -> {
            if (damageMessage.matcher(result.getString(1)).lookingAt()) {
                throw new SQLException(
                        "the database file is damaged in this table or one of its indexes; run PRAGMA integrity_check");
            }
        });
    }

    /** Throws if a page is both free and in use. SQLite would allocate it without an error, and overwrite its rows. */
    static void checkFreePages(SqlSession session) throws SQLException {
        if (session.queryLong("PRAGMA freelist_count") == 0) {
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
