package dev.slicerelay.delivery;

import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.ProtocolViolationException;
import dev.slicerelay.protocol.TableLimit;
import java.util.List;

/** Exchanges the decisions of a {@link DeliveryGate} with the office on one connection. */
final class GateMessages {
    private final DeliveryGate gate;
    private final Link link;

    GateMessages(DeliveryGate gate, Link link) {
        this.gate = gate;
        this.link = link;
    }

    void sendLimits() {
        List<TableLimit> limits = gate.pollOfficeLimits();
        if (!limits.isEmpty()) {
            link.send(new Message.RemovalLimits(limits));
        }
    }

    void onRemovalRefused(DeliveryState state, Message.RemovalRefused refusal) {
        if (!(state instanceof DeliveryState.AwaitingAck(Transfer transfer))
                || refusal.table() >= transfer.getLedger().getSchema().tables().size()) {
            throw new ProtocolViolationException("unexpected " + refusal);
        }
        String tableName =
                transfer.getLedger().getSchema().getTable(refusal.table()).getDisplayName();
        gate.refuseRemoval(transfer, tableName, refusal.removedCount(), refusal.rowCount());
        closeLinkIfPaused(transfer);
    }

    /** The protocol cannot cancel a delivery, so the session ends and the office's next one stays idle or reaches the resume. */
    boolean closeLinkIfPaused(Transfer transfer) {
        boolean paused = !gate.admitTransfer(transfer);
        if (paused) {
            link.send(new Message.Rejection(
                    Message.Rejection.Reason.UNAVAILABLE, "deliveries to the office were paused"));
            link.close();
        }
        return paused;
    }
}
