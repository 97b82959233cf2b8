package dev.slicerelay.delivery;

import dev.slicerelay.protocol.Capability;
import dev.slicerelay.protocol.DeviceId;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.OfficeReport;
import java.util.function.Supplier;

/** An authenticated office, and the link and the executor of its session. */
record OfficeConnection(
        Link link, SessionExecutor executor, Message.Hello hello, Grant grant, Supplier<OfficeReport> latestReport) {
    String getOfficeId() {
        return hello.officeId();
    }

    /** See {@link DeviceId#formatKey}. */
    String getKey() {
        return new DeviceId(hello.officeId(), grant.device()).formatKey();
    }

    boolean hasCapability(Capability capability) {
        return hello.peer().hasCapability(capability);
    }
}
