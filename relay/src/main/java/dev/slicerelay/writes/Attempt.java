package dev.slicerelay.writes;

import dev.slicerelay.model.OfficeWrite;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One write on its way through one transaction. Exactly one of {@link #plan} and {@link #rejection} is set once it is planned. */
final class Attempt {
    final Device device;
    final OfficeWrite write;
    final long digest;

    /** Null unless an operator retries the write. */
    final @Nullable RejectedWrite retried;

    final Set<Integer> disprovenOperations = new HashSet<>();

    /** The operations with a reference that may yet be proven for the write's position. */
    final Set<Integer> deferredOperations = new HashSet<>();

    /** The ids of the tables whose rows it has named under a bounded test, without asking the ledger about its head. */
    final Set<Long> boundedParentIds = new HashSet<>();

    /** What the plan relies on. */
    final List<Proof> proofs = new ArrayList<>();

    /** Its key in the log, which changes if its id turns out to be reused. */
    UUID key;

    @Nullable
    WritePlan plan;

    @Nullable
    Rejection rejection;

    Attempt(Device device, OfficeWrite write, @Nullable RejectedWrite retried) {
        this.device = device;
        this.write = write;
        this.retried = retried;
        digest = WriteKeys.computeDigest(write);
        key = retried == null ? WriteKeys.computeKey(device.officeId(), write.writeId()) : retried.key();
    }

    boolean isWaived(Cause cause) {
        return retried != null && retried.listRetryWaivers().contains(cause);
    }

    /** Returns its own key and those of the writes from which it takes values. */
    List<UUID> listKeys() {
        return Stream.concat(
                        Stream.of(key),
                        (plan == null ? List.<Argument.Earlier>of() : plan.listEarlierValues())
                                .stream().map(earlier -> WriteKeys.computeKey(device.officeId(), earlier.writeId())))
                .toList();
    }
}
