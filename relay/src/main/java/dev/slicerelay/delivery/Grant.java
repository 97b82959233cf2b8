package dev.slicerelay.delivery;

import dev.slicerelay.model.Position;

/**
 * What a token entitles a session to. A session ends when the grant of its token changes.
 *
 * @param firstHorizon the horizon since which the token and its branch have had the office id. An office at an earlier position is reconciled, because
 *     a catch-up would name keys that left its slice before then.
 * @param isSuperseded whether the token is suspended or paused, and its id has another that is not, so that it does not represent the office
 * @param device see {@link dev.slicerelay.protocol.DeviceId}
 */
public record Grant(Scope scope, long firstHorizon, boolean isSuperseded, String device) {
    public static final Grant UNRESTRICTED = new Grant(Scope.SLICE, 0);

    public Grant(Scope scope, long firstHorizon) {
        this(scope, firstHorizon, false, "");
    }

    public Grant markSuperseded() {
        return new Grant(scope, firstHorizon, true, device);
    }

    public Grant withDevice(String name) {
        return new Grant(scope, firstHorizon, isSuperseded, name);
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
        /** No rows, because the office's row is absent. If one returns, the source decides among the other scopes. */
        ABSENT,
        /** No rows, because the token's branch has closed. Its id may be another branch's now. */
        SUSPENDED,
        /** No delivery until an operator decides, because the id has a different row than the token was created for. */
        PAUSED
    }
}
