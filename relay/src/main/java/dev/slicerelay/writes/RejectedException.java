package dev.slicerelay.writes;

/** Ends the planning of a write that cannot be applied. */
final class RejectedException extends RuntimeException {
    private final transient Rejection rejection;

    RejectedException(Cause cause, String description) {
        this(new Rejection(cause, description));
    }

    RejectedException(Rejection rejection) {
        super(rejection.formatReason(), null, false, false);
        this.rejection = rejection;
    }

    Rejection getRejection() {
        return rejection;
    }

    RejectedException inOperation(int index) {
        return new RejectedException(rejection.inOperation(index));
    }
}
