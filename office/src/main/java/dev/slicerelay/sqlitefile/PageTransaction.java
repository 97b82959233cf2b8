package dev.slicerelay.sqlitefile;

import java.io.IOException;

/** The pages of a database during one write transaction. Page numbers start at 1. Not thread-safe. */
public interface PageTransaction {
    int getPageSize();

    /** Returns the size of the database when the transaction began. */
    int getPageCount();

    /** Copies a page, as this transaction last wrote it or else as committed, to the start of {@code target}. */
    void readPage(int pageNumber, byte[] target) throws IOException;

    /** Replaces or appends a page with the start of {@code content}, which the caller may reuse. */
    void writePage(int pageNumber, byte[] content) throws IOException;

    /** Makes the written pages durable, and then visible. The database then has {@code pageCount} pages. */
    void commitPages(int pageCount) throws IOException;
}
