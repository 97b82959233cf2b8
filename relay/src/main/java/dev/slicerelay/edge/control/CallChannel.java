package dev.slicerelay.edge.control;

import static java.util.Objects.requireNonNullElse;

import dev.slicerelay.admin.Json;
import dev.slicerelay.delivery.Link;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.protocol.AccessMessage;
import dev.slicerelay.protocol.Message;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The calls in both directions of one connection between an edge and its parent. Calls are sent in the order in which they are made. */
final class CallChannel {
    private static final Logger LOG = LoggerFactory.getLogger(CallChannel.class);
    private static final long NO_ANSWER_ID = 0;

    /** Beyond this, a connection is not read until some of its calls are answered. */
    private static final long MAX_OPEN_CHARACTERS = 32L << 20;

    private static final int CHARACTERS_PER_CALL = 4096;

    private final Link link;

    // Guarded by this.
    private final Map<Long, CompletableFuture<String>> results = new HashMap<>();
    private long lastId = NO_ANSWER_ID;
    private boolean isClosed;

    // Owned by the link's thread.
    private final Map<Object, CompletableFuture<?>> openCalls = new HashMap<>();
    private long openCharacterCount;

    /** The JSON of a result that is passed on as it is. */
    record RawResult(String json) {}

    CallChannel(Link link) {
        this.link = link;
    }

    /** Returns the JSON of the result, which fails if the connection ends. Any thread may call this. */
    synchronized CompletableFuture<String> sendCall(Object request) {
        if (isClosed) {
            return CompletableFuture.failedFuture(createClosedError());
        }
        long id = ++lastId;
        CompletableFuture<String> result = new CompletableFuture<>();
        results.put(id, result);
        sendMessage(new AccessMessage.Call(id, Json.formatValue(request)));
        var _ = result.whenComplete((_, _) -> {
            var _ = removeResult(id);
        });
        return result;
    }

    /** Sends a call that has no answer. Any thread may call this. */
    void sendNotification(Object request) {
        sendMessage(new AccessMessage.Call(NO_ANSWER_ID, Json.formatValue(request)));
    }

    /** Completes the call that {@code answer} belongs to. Its caller may have given up. */
    void handleAnswer(AccessMessage.Answer answer) {
        CompletableFuture<String> result = removeResult(answer.id());
        if (result != null && answer.isFailure()) {
            result.completeExceptionally(new IllegalStateException(answer.text()));
        } else if (result != null) {
            result.complete(answer.text());
        }
    }

    /** Passes {@code call} to {@code handler}, and sends its result or its failure. Called on the link's thread. */
    <T> void handleCall(AccessMessage.Call call, Class<T> type, Function<T, CompletableFuture<?>> handler) {
        CompletableFuture<?> result = startCall(() -> handler.apply(Json.parseValue(call.json(), type)), call.id());
        long characterCount = CHARACTERS_PER_CALL + (long) call.json().length();
        Object key = new Object();
        openCalls.put(key, result);
        countOpenCharacters(characterCount);
        var _ = result.whenComplete((value, failure) -> link.execute(() -> {
            var _ = openCalls.remove(key);
            countOpenCharacters(-characterCount);
            if (call.id() != NO_ANSWER_ID) {
                link.send(createAnswer(call.id(), value, failure));
                link.flush();
            }
        }));
    }

    /** Returns whether the peer's messages wait for its earlier calls. Called on the link's thread. */
    boolean isReadingSuspended() {
        return openCharacterCount > MAX_OPEN_CHARACTERS;
    }

    /** Fails the calls to the peer, and cancels those from it. Called on the link's thread. */
    void close() {
        List<CompletableFuture<String>> failed;
        synchronized (this) {
            isClosed = true;
            failed = List.copyOf(results.values());
        }
        failed.forEach(result -> result.completeExceptionally(createClosedError()));
        List.copyOf(openCalls.values()).forEach(result -> result.cancel(false));
    }

    /** The failure of a notification has nobody to go to, so it ends the connection. */
    private static CompletableFuture<?> startCall(Supplier<CompletableFuture<?>> handler, long id) {
        try {
            return handler.get();
        } catch (RuntimeException e) {
            LOG.debug("A call failed", e);
            if (id == NO_ANSWER_ID) {
                throw new MalformedDataException("invalid notification: " + describeFailure(e));
            }
            return CompletableFuture.failedFuture(e);
        }
    }

    private static AccessMessage.Answer createAnswer(long id, @Nullable Object value, @Nullable Throwable failure) {
        if (failure != null) {
            return new AccessMessage.Answer(id, true, describeFailure(failure));
        }
        String json = value instanceof RawResult(String raw) ? raw : Json.formatValue(requireNonNullElse(value, ""));
        return new AccessMessage.Answer(id, false, json);
    }

    private void countOpenCharacters(long addend) {
        boolean wasSuspended = isReadingSuspended();
        openCharacterCount += addend;
        if (wasSuspended != isReadingSuspended()) {
            link.setReading(wasSuspended);
        }
    }

    private synchronized @Nullable CompletableFuture<String> removeResult(long id) {
        return results.remove(id);
    }

    private void sendMessage(Message message) {
        link.execute(() -> {
            link.send(message);
            link.flush();
        });
    }

    private static IllegalStateException createClosedError() {
        return new IllegalStateException("the connection between the edge and its parent has ended");
    }

    static String describeFailure(Throwable failure) {
        Throwable cause =
                failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
        return requireNonNullElse(cause.getMessage(), cause.getClass().getSimpleName());
    }
}
