package dev.slicerelay.delivery;

import dev.slicerelay.capture.DeliveryPolicy;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A relay's {@link DeliveryPolicy}, and the horizon at which each office was last resumed. A busy session may see no part of a
 * pause, and learns from that horizon which deliveries could contain a change that was undone before the resume.
 *
 * @param defaultResumeHorizon applies to the offices without an entry in {@code resumeHorizons}
 * @param minTargetHorizon no transfer may begin with an earlier target
 */
record PolicyState(
        DeliveryPolicy policy, long defaultResumeHorizon, Map<String, Long> resumeHorizons, long minTargetHorizon) {
    static PolicyState fromPolicy(DeliveryPolicy policy) {
        return new PolicyState(policy, 0, Map.of(), 0);
    }

    boolean isHeadWithheld() {
        return minTargetHorizon == Long.MAX_VALUE;
    }

    PolicyState withHeadWithheld(boolean isWithheld, long horizon) {
        return isWithheld == isHeadWithheld()
                ? this
                : new PolicyState(policy, defaultResumeHorizon, resumeHorizons, isWithheld ? Long.MAX_VALUE : horizon);
    }

    /** Returns the state after {@code next} has replaced the policy at {@code horizon}. */
    PolicyState withPolicy(DeliveryPolicy next, long horizon) {
        return new PolicyState(
                next,
                policy.allPaused() && !next.allPaused() ? horizon : defaultResumeHorizon,
                Stream.of(
                                resumeHorizons.keySet(),
                                policy.offices().keySet(),
                                next.offices().keySet())
                        .flatMap(Set::stream)
                        .distinct()
                        .collect(Collectors.toUnmodifiableMap(
                                officeId -> officeId,
                                officeId -> isResumedBy(next, officeId) ? horizon : getResumeHorizon(officeId))),
                minTargetHorizon);
    }

    private boolean isResumedBy(DeliveryPolicy next, String officeId) {
        return policy.getPause(officeId).paused() && !next.getPause(officeId).paused();
    }

    /** Returns 0 for an office that has not been resumed. */
    long getResumeHorizon(String officeId) {
        return resumeHorizons.getOrDefault(officeId, defaultResumeHorizon);
    }
}
