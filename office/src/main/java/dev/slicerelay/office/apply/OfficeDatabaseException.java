package dev.slicerelay.office.apply;

/** A failure of a whole operation, such as a full disk or a lock timeout. Nothing was changed, and a retry is safe. */
public final class OfficeDatabaseException extends RuntimeException {
    public OfficeDatabaseException(String message) {
        super(message);
    }

    public OfficeDatabaseException(String message, Throwable cause) {
        super(message, cause);
    }
}
