package dev.slicerelay.admin;

import dev.slicerelay.protocol.TokenHolder;
import java.util.List;

/**
 * What a central relay adds to the {@link RelayReport} of an edge.
 *
 * @param centralRelay the address of that relay
 * @param parent the address of the node that the edge follows
 * @param controlBatchNumber the latest batch of the control log that the edge has acknowledged
 * @param refusedKeys the devices with a valid token that the edge has recently turned away, because they are outside its scope
 */
record EdgeReport(
        TokenHolder holder,
        String address,
        String centralRelay,
        String parent,
        long controlBatchNumber,
        List<String> refusedKeys) {}
