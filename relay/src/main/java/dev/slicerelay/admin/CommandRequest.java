package dev.slicerelay.admin;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.slicerelay.model.Position;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A request from {@link RelayCommands} to a relay's {@link CommandHandler}. An {@code officeId} is a {@link
 * dev.slicerelay.protocol.DeviceId#formatKey}, and an {@code edge} is the name of the one that has its connection.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "command")
@JsonSubTypes({
    @JsonSubTypes.Type(CommandRequest.Retry.class),
    @JsonSubTypes.Type(CommandRequest.ListTables.class),
    @JsonSubTypes.Type(CommandRequest.CountRows.class),
    @JsonSubTypes.Type(CommandRequest.ListKeys.class),
    @JsonSubTypes.Type(CommandRequest.Explain.class),
    @JsonSubTypes.Type(CommandRequest.Verify.class),
    @JsonSubTypes.Type(CommandRequest.FindLostRows.class)
})
sealed interface CommandRequest {
    /** Applies to every connected office if {@code officeId} is null. */
    record Retry(@Nullable String officeId, @Nullable String edge) implements CommandRequest {}

    record ListTables() implements CommandRequest {}

    record CountRows(String officeId, Position position) implements CommandRequest {}

    record ListKeys(String officeId, Position position, String table) implements CommandRequest {}

    record Explain(String officeId, String table, List<String> key) implements CommandRequest {}

    record Verify(String officeId, boolean repair, @Nullable String edge) implements CommandRequest {}

    record FindLostRows(String officeId, @Nullable String edge) implements CommandRequest {}

    /** One element of the answer to {@link CountRows}. */
    record TableCount(String table, long rowCount) {}
}
