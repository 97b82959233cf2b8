package dev.slicerelay.admin;

import dev.slicerelay.protocol.DeviceId;
import dev.slicerelay.transport.AdminHandler;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers the JSON requests of {@link RelayCommands} from a relay's {@link RelayOperations}. */
public final class CommandHandler implements AdminHandler {
    private static final int KEYS_PER_PART = 256;

    private final RelayOperations operations;

    public CommandHandler(RelayOperations operations) {
        this.operations = operations;
    }

    @Override
    public void handleRequest(String json, Consumer<String> parts) {
        Object lastPart = switch (Json.parseValue(json, CommandRequest.class)) {
            case CommandRequest.Retry request -> retryParked(findHost(request.edge()), request.officeId());
            case CommandRequest.ListTables _ -> operations.listTables();
            case CommandRequest.CountRows request ->
                operations
                        .countLedgerRows(DeviceId.parseKey(request.officeId()), request.position())
                        .entrySet()
                        .stream()
                        .map(entry -> new CommandRequest.TableCount(entry.getKey(), entry.getValue()))
                        .toList();
            case CommandRequest.ListKeys request -> sendKeys(request, parts);
            case CommandRequest.Explain request ->
                operations.explainRow(DeviceId.parseKey(request.officeId()), request.table(), request.key());
            case CommandRequest.Verify request ->
                findHost(request.edge()).verifyOffice(request.officeId(), request.repair());
            case CommandRequest.FindLostRows request -> {
                findHost(request.edge()).findLostRows(request.officeId(), rows -> sendRows(rows, parts));
                yield List.of();
            }
        };
        parts.accept(Json.formatValue(lastPart));
    }

    private SessionHost findHost(@Nullable String edgeName) {
        return edgeName == null ? operations : operations.getEdge(edgeName);
    }

    private static List<String> retryParked(SessionHost host, @Nullable String key) {
        List<String> keys = host.retryParked(key);
        if (key != null && keys.isEmpty()) {
            throw new IllegalStateException("office " + DeviceId.parseKey(key) + " is not connected");
        }
        return keys;
    }

    /** Sends at least one part, so that a disconnected client is noticed. */
    private static void sendRows(List<RelayOperations.Difference> rows, Consumer<String> parts) {
        for (int start = 0; start == 0 || start < rows.size(); start += KEYS_PER_PART) {
            parts.accept(Json.formatValue(rows.subList(start, Math.min(rows.size(), start + KEYS_PER_PART))));
        }
    }

    /** Sends the full parts, and returns the remaining keys. */
    private List<List<String>> sendKeys(CommandRequest.ListKeys request, Consumer<String> parts) {
        List<List<String>> keys = new ArrayList<>();
        operations.listLedgerKeys(DeviceId.parseKey(request.officeId()), request.position(), request.table(), key -> {
            keys.add(key);
            if (keys.size() == KEYS_PER_PART) {
                parts.accept(Json.formatValue(keys));
                keys.clear();
            }
        });
        return keys;
    }
}
