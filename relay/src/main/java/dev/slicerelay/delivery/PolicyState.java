package dev.slicerelay.delivery;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.slicerelay.capture.DeliveryPolicy;
import dev.slicerelay.capture.policy.DeclaredKey;
import dev.slicerelay.protocol.DeviceId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A relay's {@link DeliveryPolicy}, and the horizon at which each office was last resumed. A busy session may see no part of a
 * pause, and learns from that horizon which deliveries could contain a change that was undone before the resume.
 *
 * @param defaultResumeHorizon applies to the offices without an entry in {@code resumeHorizons}
 * @param withheldRanges in ascending order
 */
record PolicyState(
        DeliveryPolicy policy,
        long defaultResumeHorizon,
        Map<String, Long> resumeHorizons,
        List<WithheldRange> withheldRanges,
        List<DeclaredKey> declaredKeys) {
    private static final int MAX_RANGE_COUNT = 1024;

    /** No plan may end between these two horizons, exclusive. {@code end} is {@link Long#MAX_VALUE} while the head is withheld. */
    record WithheldRange(long start, long end, Predicate<String> concernsOffice) {}

    static PolicyState fromPolicy(DeliveryPolicy policy) {
        return new PolicyState(policy, 0, Map.of(), List.of(), DeclaredKey.listKeys(policy));
    }

    /** Returns this state with only the ranges that are withheld from {@code officeId}. */
    PolicyState selectOffice(String officeId) {
        return withheldRanges.isEmpty()
                ? this
                : new PolicyState(
                        policy,
                        defaultResumeHorizon,
                        resumeHorizons,
                        withheldRanges.stream()
                                .filter(range -> range.concernsOffice().test(officeId))
                                .toList(),
                        declaredKeys);
    }

    boolean isHeadWithheld() {
        return getWithheldEnd() == Long.MAX_VALUE;
    }

    /** Returns the horizon from which none is withheld. */
    long getWithheldEnd() {
        return withheldRanges.isEmpty() ? 0 : withheldRanges.getLast().end();
    }

    boolean isHorizonWithheld(long horizon) {
        return horizon < getWithheldEnd()
                && withheldRanges.stream().anyMatch(range -> range.start() < horizon && horizon < range.end());
    }

    /** Withholds the horizons after {@code horizon} from {@code offices}, which include those of the previous call, or from none if null. */
    PolicyState withHeadWithheld(@Nullable Predicate<String> offices, long horizon) {
        if (offices == null && !isHeadWithheld()) {
            return this;
        }
        List<WithheldRange> ranges = new ArrayList<>(withheldRanges);
        WithheldRange open = isHeadWithheld() ? ranges.removeLast() : null;
        ranges.add(
                offices == null
                        ? new WithheldRange(requireNonNull(open).start(), horizon, open.concernsOffice())
                        : new WithheldRange(open == null ? horizon : open.start(), Long.MAX_VALUE, offices));
        if (ranges.size() > MAX_RANGE_COUNT) {
            long start = ranges.removeFirst().start();
            ranges.set(0, new WithheldRange(start, ranges.getFirst().end(), _ -> true));
        }
        return new PolicyState(policy, defaultResumeHorizon, resumeHorizons, List.copyOf(ranges), declaredKeys);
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
                withheldRanges,
                next.declarations().equals(policy.declarations()) ? declaredKeys : DeclaredKey.listKeys(next));
    }

    /** A removal precedes its pause, so that counts even if no horizon has it. */
    private boolean isResumedBy(DeliveryPolicy next, String officeId) {
        DeliveryPolicy.OfficePause pause = policy.getPause(officeId);
        DeliveryPolicy.OfficePause nextPause = next.getPause(officeId);
        return !nextPause.paused() && (pause.paused() || pause.resumeHorizon() != nextPause.resumeHorizon());
    }

    /** Returns 0 for an office that has not been resumed. */
    long getResumeHorizon(String key) {
        return requireNonNullElse(DeviceId.findValue(resumeHorizons, key), defaultResumeHorizon);
    }
}
