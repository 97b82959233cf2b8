package dev.slicerelay.admin;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.slicerelay.model.Position;
import java.util.List;
import java.util.Map;

/** A call of {@link StateStore} that an edge sends to its parent. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "request")
@JsonSubTypes({
    @JsonSubTypes.Type(StateRequest.TakeOver.class),
    @JsonSubTypes.Type(StateRequest.BeginSessions.class),
    @JsonSubTypes.Type(StateRequest.StoreSessions.class),
    @JsonSubTypes.Type(StateRequest.StorePages.class),
    @JsonSubTypes.Type(StateRequest.StoreDeliveries.class),
    @JsonSubTypes.Type(StateRequest.StoreRelay.class),
    @JsonSubTypes.Type(StateRequest.PauseForRemoval.class),
    @JsonSubTypes.Type(StateRequest.AcknowledgeControl.class)
})
public sealed interface StateRequest {
    record TakeOver() implements StateRequest {}

    record BeginSessions(Map<String, Position> positions) implements StateRequest {}

    record StoreSessions(List<StateStore.SessionRow> rows) implements StateRequest {}

    record StorePages(List<StateStore.PageRows> pages) implements StateRequest {}

    record StoreDeliveries(List<StateStore.DeliveryRow> rows) implements StateRequest {}

    record StoreRelay(RelayReport report, boolean running) implements StateRequest {}

    record PauseForRemoval(StateStore.RefusedRemoval removal) implements StateRequest {}

    /** States that the edge has applied the control log up to {@code batchNumber}. */
    record AcknowledgeControl(long batchNumber) implements StateRequest {}
}
