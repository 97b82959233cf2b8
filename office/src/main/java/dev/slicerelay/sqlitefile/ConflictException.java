package dev.slicerelay.sqlitefile;

import java.io.IOException;

/** Another connection has done something that uncommitted changes cannot be combined with. A new attempt may succeed. */
public final class ConflictException extends IOException {
    public ConflictException(String message) {
        super(message);
    }
}
