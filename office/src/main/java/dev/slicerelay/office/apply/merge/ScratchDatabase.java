package dev.slicerelay.office.apply.merge;

import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sqlite.overlay.OverlayFile;
import dev.slicerelay.sqlitefile.ChangeSorter;
import dev.slicerelay.sqlitefile.DatabaseEditor;
import dev.slicerelay.sqlitefile.InPlaceEditor;
import dev.slicerelay.sqlitefile.KeyOrder;
import dev.slicerelay.sqlitefile.PageOverlay;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;

/**
 * A temporary database through which a merge and SQL exchange records. The merge writes and reads whole b-trees, so no value is
 * bound or converted. After a failed statement its content is undefined. Not thread-safe.
 */
final class ScratchDatabase implements AutoCloseable {
    private static final int PAGE_BYTES = 16 * 1024;
    private static final int CACHE_KIB = 1024;

    private final PageOverlay pages;
    private final OverlayFile file;
    private final SqlSession session;

    ScratchDatabase(Path directory) throws IOException, SQLException {
        pages = PageOverlay.createEmpty(PAGE_BYTES, directory);
        file = new OverlayFile(pages);
        try {
            session = file.openSession(
                    "PRAGMA journal_mode = OFF",
                    "PRAGMA foreign_keys = OFF",
                    "PRAGMA cache_size = -" + CACHE_KIB,
                    // A connection that attached a file without page 1 would choose another page size.
                    "PRAGMA user_version = 1");
        } catch (SQLException e) {
            file.close();
            pages.close();
            throw e;
        }
    }

    SqlSession getSession() {
        return session;
    }

    OverlayFile getFile() {
        return file;
    }

    void addTable(String name, RecordLog log) throws IOException, SQLException {
        session.executeSql("CREATE TABLE " + name + " ("
                + SqlText.joinRange(log.getFieldCount(), ", ", RecordLog::formatColumn) + ")");
        writeRecords(name, log.getRecords());
    }

    /** Merges {@code records} into the b-tree of {@code table}, which must have no index. */
    void writeRecords(String table, ChangeSorter records) throws IOException, SQLException {
        int rootPage = findRootPage(table);
        InPlaceEditor editor = new InPlaceEditor(pages);
        editor.mergeChanges(rootPage, records.getOrder(), records.openCursor(), 0, null);
        editor.commitChanges();
    }

    /** Passes the records of a table or an index to {@code consumer}. */
    void scanRecords(String name, KeyOrder order, DatabaseEditor.RecordConsumer consumer)
            throws IOException, SQLException {
        int rootPage = findRootPage(name);
        // Without a commit, the b-tree stays.
        new InPlaceEditor(pages).dropTree(rootPage, order, consumer);
    }

    private int findRootPage(String name) throws SQLException {
        return (int) session.queryLong("SELECT rootpage FROM main.sqlite_schema WHERE name = ? AND rootpage > 0", name);
    }

    @Override
    public void close() throws IOException, SQLException {
        try (pages;
                file) {
            session.close();
        }
    }
}
