package dev.slicerelay.sqlitefile;

import java.io.IOException;
import java.util.BitSet;
import java.util.List;

/** The pages of one version of a database. Page numbers start at 1. Not thread-safe. */
public interface PageSource {
    int getPageSize();

    /** Returns the size of the database at the commit that this version is based on. */
    int getPageCount();

    /** Copies a page to the start of {@code target}. */
    void readPage(int pageNumber, byte[] target) throws IOException;

    /** Announces reads of the first {@code count} of {@code pages} from {@code start} on. It affects only speed. */
    default void prefetchPages(BitSet pages, int start, int count) {}

    /** Announces that the further reads go through some of {@code groups} of pages. It affects only speed. */
    default void declareGroups(List<BitSet> groups) {}
}
