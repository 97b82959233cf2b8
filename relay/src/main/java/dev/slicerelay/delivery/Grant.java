package dev.slicerelay.delivery;

import dev.slicerelay.model.Position;

/**
 * What a token entitles a session to. A session ends when the grant of its token changes.
 *
 * @param firstHorizon the horizon at which the token was issued. An office at an earlier position is reconciled, because
 *     a catch-up would name keys that left its slice before then.
 * @param isRowReplaced whether the token is suspended only because its id has a row with other values, which may be the same office
 * @param isSuperseded whether the token is suspended or unverified, and its id has another that is not, so that it does not represent the office
 */
public record Grant(Scope scope, long firstHorizon, boolean isRowReplaced, boolean isSuperseded) {
    public static final Grant UNRESTRICTED = new Grant(Scope.SLICE, 0);

    public Grant(Scope scope, long firstHorizon) {
        this(scope, firstHorizon, false);
    }

    public Grant(Scope scope, long firstHorizon, boolean isRowReplaced) {
        this(scope, firstHorizon, isRowReplaced, false);
    }

    public Grant markSuperseded() {
        return new Grant(scope, firstHorizon, isRowReplaced, true);
    }

    /** Returns false if the token's office id may be another office's. */
    public boolean ownsOfficeId() {
        return scope == Scope.SLICE || scope == Scope.ABSENT;
    }

    boolean allowsCatchUpFrom(Position position) {
        return scope == Scope.SLICE && position.horizon() >= firstHorizon;
    }

    /** The rows that a session may deliver. */
    public enum Scope {
        /** The office's slice. */
        SLICE,
        /** No rows, because the office's row is absent. If it returns, the source decides between the other two scopes. */
        ABSENT,
        /** No rows, although the office id exists. It may be another office's now. */
        SUSPENDED,
        /** No delivery until {@code accept-history}. The source has lost the token, and its id may be another office's now. */
        UNVERIFIED
    }
}
