package dev.slicerelay.office.apply;

/** A failure that stops the office, because further use of its database could destroy data. */
public final class FatalDatabaseException extends RuntimeException {
    public FatalDatabaseException(String message) {
        super(message);
    }
}
