package dev.slicerelay.office.apply;

import dev.slicerelay.protocol.Message;

/** A delivery was rolled back, because it exceeds one of the {@linkplain OfficeDatabase#setRemovalLimits limits}. */
public final class RemovalRefusedException extends RuntimeException {
    private final transient Message.RemovalRefused refusal;

    public RemovalRefusedException(Message.RemovalRefused refusal) {
        super("the delivery exceeds max_removal_percent: " + refusal);
        this.refusal = refusal;
    }

    public Message.RemovalRefused getRefusal() {
        return refusal;
    }
}
