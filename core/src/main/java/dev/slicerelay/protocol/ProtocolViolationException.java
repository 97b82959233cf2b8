package dev.slicerelay.protocol;

/** A message that decodes, but that the peer must not send in this state or with this content. */
public final class ProtocolViolationException extends RuntimeException {
    public ProtocolViolationException(String message) {
        super(message);
    }

    public ProtocolViolationException(String message, Throwable cause) {
        super(message, cause);
    }
}
