package dev.slicerelay.office;

import dev.slicerelay.protocol.Message;

/** A relay's refusal to start or continue a session. */
public final class RejectedException extends RuntimeException {
    private final Message.Rejection.Reason reason;

    RejectedException(Message.Rejection rejection) {
        super(rejection.detail());
        reason = rejection.reason();
    }

    public Message.Rejection.Reason getReason() {
        return reason;
    }
}
