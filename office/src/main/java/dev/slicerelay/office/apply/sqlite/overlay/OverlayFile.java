package dev.slicerelay.office.apply.sqlite.overlay;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sqlite.session.SqliteSessions;
import dev.slicerelay.office.apply.sqlite.values.SqliteFunctions;
import dev.slicerelay.sqlitefile.PageOverlay;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * A {@link PageOverlay} as a database that SQLite can open or attach. It takes no locks, so only one connection may be in a
 * transaction on it. Not thread-safe.
 */
public final class OverlayFile implements Closeable {
    /** The two bytes that select between the rollback journal and the WAL. */
    private static final int FORMAT_VERSIONS_OFFSET = 18;

    private final PageOverlay pages;
    private final int pageSize;
    private final byte[] page;
    private final long id;
    private @Nullable Throwable failure;

    /** Does not take ownership of {@code pages}. */
    public OverlayFile(PageOverlay pages) throws IOException, SQLException {
        this.pages = pages;
        pageSize = pages.getPageSize();
        page = new byte[pageSize];
        id = OverlayVfs.addFile(this);
    }

    public String getUri() {
        return OverlayVfs.formatUri(id);
    }

    /** Opens a connection with the office's SQL functions. */
    public SqlSession openSession(String... setupStatements) throws SQLException {
        SqlSession session = SqliteSessions.openSession(
                getUri(), "PRAGMA page_size = " + pageSize, "PRAGMA synchronous = OFF", "PRAGMA temp_store = FILE");
        try {
            SqliteFunctions.registerFunctions(session);
            for (String sql : setupStatements) {
                session.executeSql(sql);
            }
            return session;
        } catch (SQLException e) {
            session.close();
            throw e;
        }
    }

    long getLength() {
        return (long) pages.getPageCount() * pageSize;
    }

    void setLength(long length) {
        pages.setPageCount(Math.toIntExact(length / pageSize));
    }

    /** Returns false, with zeros in {@code target}, if it ends after the file. SQLite reads no range that spans two pages. */
    boolean readBytes(long offset, MemorySegment target) throws IOException {
        if (offset + target.byteSize() > getLength()) {
            target.fill((byte) 0);
            return false;
        }
        int pageNumber = (int) (offset / pageSize) + 1;
        pages.readPage(pageNumber, page);
        if (pageNumber == 1) {
            page[FORMAT_VERSIONS_OFFSET] = 1;
            page[FORMAT_VERSIONS_OFFSET + 1] = 1;
        }
        MemorySegment.copy(page, (int) (offset % pageSize), target, JAVA_BYTE, 0, (int) target.byteSize());
        return true;
    }

    void writePage(long offset, MemorySegment source) throws IOException {
        if (offset % pageSize != 0 || source.byteSize() != pageSize) {
            throw new IOException("a write of " + source.byteSize() + " bytes at offset " + offset + " is no page of "
                    + pageSize + " bytes");
        }
        MemorySegment.copy(source, JAVA_BYTE, 0, page, 0, pageSize);
        pages.writePage((int) (offset / pageSize) + 1, page);
    }

    void recordFailure(Throwable cause) {
        failure = failure == null ? cause : failure;
    }

    /** Throws the cause of the first I/O error that SQLite has received from this file, if any. */
    public void requireNoFailure() throws IOException {
        switch (failure) {
            case null -> {}
            case IOException cause -> throw cause;
            case Error cause -> throw cause;
            default -> throw new IOException("cannot access an overlay: " + failure, failure);
        }
    }

    /** No connection may have the file open or attached. */
    @Override
    public void close() {
        OverlayVfs.removeFile(id);
    }
}
