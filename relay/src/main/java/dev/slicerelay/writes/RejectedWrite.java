package dev.slicerelay.writes;

import dev.slicerelay.model.OfficeWrite;
import java.time.Instant;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A write that the source keeps for an operator.
 *
 * @param number orders the writes by their first rejection
 * @param nonces of each outbox row that has sent it
 * @param serverMessage the source's own text, which offices never see
 * @param waivedCauses the causes of the earlier rejections that an operator has retried
 * @param disprovenOperations the inserts with a reference that the ledger has shown not to qualify, which no retry waives
 */
public record RejectedWrite(
        UUID key,
        long number,
        Instant rejectedAt,
        String officeId,
        String device,
        OfficeWrite write,
        List<Long> nonces,
        Cause cause,
        String reason,
        @Nullable String serverMessage,
        Set<Cause> waivedCauses,
        Set<Integer> disprovenOperations) {
    Device getDevice() {
        return new Device(officeId, device);
    }

    /** Returns the causes that a retry accepts, where accepting is possible. The operator has seen each of them. */
    Set<Cause> listRetryWaivers() {
        Set<Cause> causes = EnumSet.of(cause);
        causes.addAll(waivedCauses);
        return causes;
    }
}
