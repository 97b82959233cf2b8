package dev.slicerelay.sqlitefile;

import java.io.IOException;

/** A merge would leave two entries with the same unique prefix in an index. */
public final class DuplicateKeyException extends IOException {
    DuplicateKeyException(int rootPageNumber, int fieldCount) {
        super("two entries of the unique index at root page " + rootPageNumber + " are equal in their first "
                + fieldCount + " fields");
    }
}
