package dev.slicerelay.delivery;

import dev.slicerelay.capture.DeliveryPolicy;
import dev.slicerelay.capture.policy.DeclaredKey;
import dev.slicerelay.protocol.DeviceId;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Applies the pauses of the relay's {@link DeliveryPolicy} to one session. Thread-safe. */
final class DeliveryGate {
    /** See {@link DeviceId#formatKey}. */
    private final String key;

    private final Supplier<PolicyState> policyState;
    private final Grant grant;

    /** Stops the session until its end, because the source has yet to store the pause. */
    private volatile boolean removalRefused;

    DeliveryGate(String officeId, Supplier<PolicyState> policyState, Grant grant) {
        key = new DeviceId(officeId, grant.device()).formatKey();
        this.policyState = () -> policyState.get().selectOffice(officeId);
        this.grant = grant;
    }

    /** A pause reaches the relay before any later commit, so a plan may be sent if this returns false after it was made. */
    boolean isPaused() {
        PolicyState state = policyState.get();
        return isPausedBy(state) || state.isHeadWithheld();
    }

    private boolean isPausedBy(PolicyState state) {
        return removalRefused || state.policy().getPause(key).paused() || grant.scope() == Grant.Scope.PAUSED;
    }

    /** Returns false during a pause, or if {@code transfer} may have a change that was undone during one. A catch-up would not cancel a delete. */
    boolean admitTransfer(Transfer transfer) {
        return admitHorizon(transfer.getFirstTarget().horizon())
                && !policyState.get().isHorizonWithheld(transfer.getTarget().horizon());
    }

    /** Returns whether the office may apply rows that were planned at {@code horizon}. */
    boolean admitHorizon(long horizon) {
        PolicyState state = policyState.get();
        return !isPausedBy(state) && horizon >= state.getResumeHorizon(key) && !state.isHorizonWithheld(horizon);
    }

    /** Returns whether the {@code work} of an earlier session may continue. */
    boolean admitWork(DeliveryWork work) {
        return work instanceof DeliveryWork.Sending sending
                ? admitTransfer(sending.transfer())
                : !isPausedBy(policyState.get());
    }

    boolean isHeadWithheld() {
        return policyState.get().isHeadWithheld();
    }

    /** Returns the horizon before which no delivery may end. The call must follow one of {@link #isPaused}. */
    long getResumeHorizon() {
        PolicyState state = policyState.get();
        return Math.max(state.getResumeHorizon(key), state.getWithheldEnd());
    }

    DeliveryPolicy.OfficePause getPause() {
        return policyState.get().policy().getPause(key);
    }

    /** Returns the {@code max_removal_percent} by table id. A suspended token has none, so it cannot pause the office that now has its id. */
    Map<Long, Double> getRemovalLimits() {
        return grant.scope() == Grant.Scope.SUSPENDED
                ? Map.of()
                : policyState.get().policy().maxRemovalPercents();
    }

    List<DeclaredKey> getDeclaredKeys() {
        return policyState.get().declaredKeys();
    }

    void pauseForRemoval() {
        removalRefused = true;
    }
}
