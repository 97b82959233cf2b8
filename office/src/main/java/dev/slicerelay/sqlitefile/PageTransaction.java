package dev.slicerelay.sqlitefile;

import java.io.IOException;

/** The pages of a database during one write transaction. A read returns what the transaction last wrote. Not thread-safe. */
public interface PageTransaction extends PageSource {
    /** Returns the committed version that this transaction follows. */
    PageSource getBase();

    /** Replaces or appends a page with the start of {@code content}, which the caller may reuse. */
    void writePage(int pageNumber, byte[] content) throws IOException;

    /** Makes the written pages durable, and then visible. The database then has {@code pageCount} pages. */
    void commitPages(int pageCount) throws IOException;
}
