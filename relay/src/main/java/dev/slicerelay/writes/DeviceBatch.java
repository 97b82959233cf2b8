package dev.slicerelay.writes;

import dev.slicerelay.model.OfficeWrite;
import dev.slicerelay.model.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** One device's share of a transaction: the writes that it offers, and how far the transaction got with them. */
final class DeviceBatch {
    final Device device;
    final List<Attempt> attempts = new ArrayList<>();

    /** The ledger knows nothing about this device's office before this horizon. */
    final long firstHorizon;

    /** Null unless the first write has met {@link Obstacle#UNPROVEN}. The ledger is then searched for its references. */
    @Nullable
    Refusal refusal;

    /** With {@link Obstacle#UNPROVEN}, the refused operation if its test has read all children of the rows that it names. */
    @Nullable
    Integer exhaustedOperation;

    /** Whether a transient failure rejects the first write, unless it has waited for a lock. */
    boolean isLastAttempt;

    /** Whether a statement timeout rejects the first write. */
    boolean mayTimeOut;

    /** The device's previous write, if this relay has decided that. A restored source may lack it. */
    @Nullable
    Decision previous;

    /** Where the relay and the office are. If the source has lost one, the office has yet to learn which writes to send again. */
    List<Position> senderPositions = List.of();

    int decidedCount;
    Obstacle obstacle = Obstacle.NONE;

    /** A write that was decided in {@code epoch}. */
    record Decision(UUID key, long epoch) {}

    /** When a write first met {@link Obstacle#UNPROVEN}, and each {@link #exhaustedOperation} since. */
    record Refusal(long startNanos, Set<Integer> exhaustedOperations) {}

    /** Why the next write of a device stays undecided. */
    enum Obstacle {
        /** It has not been attempted. */
        NONE,
        /** Another relay is deciding the device's writes. */
        BUSY,
        LOCKED,
        SLOW,
        /** Another transient error. */
        FAILED,
        /** A check has failed that the ledger may overrule, or a proof could not be verified. */
        UNPROVEN,
        /** The source may have lost the device's earlier writes, which the office must send first. */
        NEW_HISTORY
    }

    DeviceBatch(Device device, List<OfficeWrite> writes, long firstHorizon) {
        this.device = device;
        this.firstHorizon = firstHorizon;
        writes.forEach(write -> attempts.add(new Attempt(device, write, null)));
    }

    static DeviceBatch createRetry(RejectedWrite rejected) {
        DeviceBatch batch = new DeviceBatch(rejected.getDevice(), List.of(), 0);
        batch.attempts.add(new Attempt(rejected.getDevice(), rejected.write(), rejected));
        batch.isLastAttempt = true;
        batch.mayTimeOut = true;
        return batch;
    }
}
