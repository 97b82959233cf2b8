package dev.slicerelay.sqlitefile;

import java.io.IOException;

/**
 * Stores the new pages of a {@link ShadowEditor} before its commit, under page numbers that no reader uses. A page is written
 * once, and keeps its content even if another connection commits a page with that number.
 */
public interface ShadowFile {
    /** What a page holds, which tells how soon it is read again. */
    enum PageKind {
        /** Interior pages are numbered from other runs than the rest. */
        INTERIOR,
        INDEX_LEAF,
        /** A table's leaf or an overflow page. */
        ROWS
    }

    /** The caller may reuse {@code content}. */
    void writePage(int pageNumber, byte[] content, PageKind kind) throws IOException;

    void readPage(int pageNumber, byte[] target) throws IOException;

    /** Returns the greatest number of a written page, or 0. A commit may include all pages up to it without writing them. */
    int getLastPageNumber();
}
