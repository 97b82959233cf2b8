package dev.slicerelay.sqlitefile;

import java.io.IOException;

/** The pages of one version of a database. Page numbers start at 1. Not thread-safe. */
public interface PageSource {
    int getPageSize();

    /** Returns the size of the database at the commit that this version is based on. */
    int getPageCount();

    /** Copies a page to the start of {@code target}. */
    void readPage(int pageNumber, byte[] target) throws IOException;
}
