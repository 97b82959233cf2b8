package dev.slicerelay.admin;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The commands that need an office's connection, to a relay or to one of its edges. A key is a {@link dev.slicerelay.protocol.DeviceId#formatKey}. */
public interface SessionHost {
    /** Asks the device with {@code key}, or every connected one for null, to retry now. Returns the keys of those that were asked. */
    List<String> retryParked(@Nullable String key);

    /** Compares a connected device with its relay or edge, an edge with the relay, and the relay with the source. */
    RelayOperations.Verification verifyOffice(String key, boolean repair);

    /**
     * Waits for the office's next connection, and reports the tables, columns and rows that it holds and its slice at the source lacks or has in
     * another version. It changes neither side. {@code parts} may throw to cancel the search.
     */
    void findLostRows(String key, Consumer<List<RelayOperations.Difference>> parts);
}
