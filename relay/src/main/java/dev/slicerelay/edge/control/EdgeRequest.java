package dev.slicerelay.edge.control;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.slicerelay.model.Position;
import dev.slicerelay.protocol.ComparisonQuery;
import org.jspecify.annotations.Nullable;

/** An edge's part in an operator's command. A {@code key} is a {@link dev.slicerelay.protocol.DeviceId#formatKey}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "command")
@JsonSubTypes({
    @JsonSubTypes.Type(EdgeRequest.Retry.class),
    @JsonSubTypes.Type(EdgeRequest.Audit.class),
    @JsonSubTypes.Type(EdgeRequest.Rebuild.class),
    @JsonSubTypes.Type(EdgeRequest.CompareSlice.class),
    @JsonSubTypes.Type(EdgeRequest.CompareDevice.class),
    @JsonSubTypes.Type(EdgeRequest.Query.class),
    @JsonSubTypes.Type(EdgeRequest.ReadPage.class),
    @JsonSubTypes.Type(EdgeRequest.EndComparison.class)
})
sealed interface EdgeRequest {
    /** Yields the keys of the devices that were asked to retry: that one, or all for null. */
    record Retry(@Nullable String key) implements EdgeRequest {}

    /** Compares a device with the edge, and yields a {@link dev.slicerelay.admin.RelayOperations.Verification}. */
    record Audit(String key, boolean repair) implements EdgeRequest {}

    /** Makes the edge discard its rows, and copy them again. */
    record Rebuild() implements EdgeRequest {}

    /** Starts a comparison of the office's slice at the edge's head, and yields a {@link ComparedSlice}. */
    record CompareSlice(long comparisonId, String officeId) implements EdgeRequest {}

    record ComparedSlice(Position position, long schemaHash) {}

    /** Starts a comparison of the device's next connection, and yields the encoded schema in which it answers. */
    record CompareDevice(long comparisonId, String key, byte[] expectedSchema) implements EdgeRequest {}

    /** Yields the first {@link Page} of the answer. */
    record Query(long comparisonId, ComparisonQuery query) implements EdgeRequest {}

    /** Yields the next one. */
    record ReadPage(long comparisonId) implements EdgeRequest {}

    record Page(byte[] data, boolean last) {}

    record EndComparison(long comparisonId) implements EdgeRequest {}
}
