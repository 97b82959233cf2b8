package dev.slicerelay.delivery;

import dev.slicerelay.model.Schema;
import dev.slicerelay.protocol.AppliedWrite;
import dev.slicerelay.protocol.Capability;
import dev.slicerelay.protocol.ComparisonQuery;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Peer;
import dev.slicerelay.protocol.SchemaCodec;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;

/**
 * An office connection that only answers comparison queries. It sends no row and no key, so it needs neither a ledger nor a
 * common history. One thread other than the link's calls the methods that {@link Link.Listener} does not declare.
 */
public final class ComparisonSession implements Link.Listener, ComparedOffice {
    private static final long ANSWER_TIMEOUT_MINUTES = 15;

    private final Link link;
    private final Message.Hello hello;
    private final ComparisonExchange exchange;

    // Owned by the link's thread.
    private CompletableFuture<byte[]> answer = new CompletableFuture<>();
    private boolean closed;

    ComparisonSession(Link link, Message.Hello hello, long comparisonId) {
        this.link = link;
        this.hello = hello;
        exchange = new ComparisonExchange(link, comparisonId);
    }

    @Override
    public Schema start(Schema expected) {
        boolean isExpected = hello.schemaHash() == 0 || hello.schemaHash() == SchemaCodec.hashSchema(expected);
        link.execute(() -> {
            // The office's own value leaves its history unchanged. It adds 1 when it searches for a later history.
            long acceptedMicros = Math.min(hello.acceptedMicros(), Message.Hello.UNKNOWN_ACCEPTANCE - 1);
            link.send(new Message.Welcome(
                    isExpected ? expected : null,
                    acceptedMicros,
                    Message.Hello.ANY_RELAY,
                    Peer.LOCAL.negotiateWith(hello.peer())));
            sendHeartbeats();
        });
        if (isExpected) {
            return expected;
        }
        return SchemaCodec.decodeSchema(requestAnswer(new ComparisonQuery(List.of(), false)));
    }

    @Override
    public byte[] requestAnswer(ComparisonQuery query) {
        if (query.epochEnds() != null && !hello.peer().hasCapability(Capability.OFFICE_WRITES)) {
            return AppliedWrite.encodeList(List.of());
        }
        CompletableFuture<byte[]> result = new CompletableFuture<>();
        link.execute(() -> {
            answer = result;
            if (closed) {
                onClosed();
            } else {
                exchange.sendQuery(query);
            }
        });
        try {
            return result.orTimeout(ANSWER_TIMEOUT_MINUTES, TimeUnit.MINUTES).join();
        } catch (CompletionException e) {
            throw new IllegalStateException("office " + hello.officeId() + " disconnected or did not answer", e);
        }
    }

    @Override
    public void close() {
        link.execute(() -> {
            exchange.sendEnd();
            link.send(new Message.Rejection(Message.Rejection.Reason.UNAVAILABLE, "the comparison has ended"));
            link.close();
        });
    }

    @Override
    public void onMessage(Message message) {
        byte[] complete = message instanceof Message.ComparisonPage page ? exchange.addPage(page) : null;
        if (complete != null) {
            answer.complete(complete);
        }
    }

    @Override
    public void onWritable() {}

    @Override
    public void onClosed() {
        closed = true;
        answer.completeExceptionally(new IllegalStateException("the connection is closed"));
    }

    private void sendHeartbeats() {
        if (!closed) {
            link.send(new Message.Heartbeat(true));
            link.flush();
            link.schedule(this::sendHeartbeats, TimeUnit.MILLISECONDS.toNanos(Message.Heartbeat.INTERVAL_MILLIS));
        }
    }
}
