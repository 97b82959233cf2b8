package dev.slicerelay.sqlitefile;

import java.io.IOException;

/** The database file is damaged, or uses a feature that this package does not support. */
public final class DatabaseFormatException extends IOException {
    DatabaseFormatException(String message) {
        super(message);
    }

    DatabaseFormatException(int pageNumber, String problem) {
        super("page " + pageNumber + " is damaged: " + problem);
    }
}
