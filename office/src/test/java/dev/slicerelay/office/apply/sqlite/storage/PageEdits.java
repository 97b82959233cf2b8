package dev.slicerelay.office.apply.sqlite.storage;

import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sqlite.session.SqliteSessions;
import dev.slicerelay.sqlitefile.PageTransaction;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Arrays;

/** Produces page writes without the b-tree code: SQLite edits a copy of the database, and the changed pages are written. */
final class PageEdits {
    private PageEdits() {}

    /** Returns the new page count. */
    static int writeChanges(PageTransaction transaction, Path directory, String... statements)
            throws IOException, SQLException {
        byte[] page = new byte[transaction.getPageSize()];
        byte[] before = new byte[transaction.getPageCount() * page.length];
        for (int offset = 0; offset < before.length; offset += page.length) {
            transaction.readPage(offset / page.length + 1, page);
            System.arraycopy(page, 0, before, offset, page.length);
        }
        Path copy = Files.write(Files.createTempFile(directory, "copy", ".db"), before);
        try (SqlSession session = SqliteSessions.openSession(copy.toString(), "PRAGMA synchronous = OFF")) {
            for (String sql : statements) {
                session.executeSql(sql);
            }
        }
        byte[] after = Files.readAllBytes(copy);
        Files.delete(copy);
        for (int offset = 0; offset < after.length; offset += page.length) {
            int end = offset + page.length;
            if (end > before.length || !Arrays.equals(before, offset, end, after, offset, end)) {
                transaction.writePage(end / page.length, Arrays.copyOfRange(after, offset, end));
            }
        }
        return after.length / page.length;
    }
}
