package dev.slicerelay.sqlitefile;

import java.io.IOException;

/** Sees the leaves that a merge writes, in key order, so that a look-up need not read them back. It may miss any of them. */
public interface LeafObserver {
    /** Returns false once no further leaf is needed. {@code leaf} is valid only during this call. */
    boolean acceptLeaf(WrittenLeaf leaf) throws IOException;
}
