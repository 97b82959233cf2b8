package dev.slicerelay.admin;

import dev.slicerelay.delivery.ConfirmedPosition;
import dev.slicerelay.delivery.SessionStatus;
import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Warning;
import java.util.List;
import java.util.Optional;

/** What a relay or an edge knows of itself and its sessions. A session's key is a {@link dev.slicerelay.protocol.DeviceId#formatKey}. Thread-safe. */
public interface NodeOperations {
    RelayOperations.RelayState getState();

    List<SessionStatus> listSessions();

    /** Returns the warnings that only a relay can detect. It is called several times a second, and must not block. */
    default List<Warning> listWarnings() {
        return List.of();
    }

    /** Returns the relay's latest horizon, and when it last included every committed change. */
    Optional<ConfirmedPosition> findConfirmedPosition();

    /** Returns the latest horizon at which the office's slice is known to be as at {@code position}. Never blocks. */
    Position skipUnrelatedHorizons(String officeId, Position position);

    /** Returns the ledger of a central relay that has loaded its store. */
    default Optional<Ledger> findLedger() {
        return Optional.empty();
    }

    /** Makes the office send its exception list again, if it is connected to this relay. */
    default void requestExceptionList(String key) {}
}
