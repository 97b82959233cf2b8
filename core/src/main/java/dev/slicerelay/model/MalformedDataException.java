package dev.slicerelay.model;

/** Bytes from a peer or a file that do not follow their format or fail their checksum. */
public final class MalformedDataException extends RuntimeException {
    public MalformedDataException(String message) {
        super(message);
    }

    public MalformedDataException(String message, Throwable cause) {
        super(message, cause);
    }
}
