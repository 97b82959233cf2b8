package dev.slicerelay.delivery;

import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.protocol.ComparisonQuery;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.ProtocolViolationException;
import org.jspecify.annotations.Nullable;

/** The relay's side of one comparison: sends a query and collects the pages of its answer. Owned by the link's thread. */
final class ComparisonExchange {
    private static final int MAX_ANSWER_BYTES = 256 << 20;

    private final Link link;
    private final long id;
    private @Nullable ByteWriter answer;

    ComparisonExchange(Link link, long id) {
        this.link = link;
        this.id = id;
    }

    void sendQuery(ComparisonQuery query) {
        answer = new ByteWriter();
        link.send(new Message.ComparisonRequest(id, query));
        link.flush();
    }

    /** Returns the complete answer, or null if {@code page} is not its last or belongs to another comparison. */
    byte @Nullable [] addPage(Message.ComparisonPage page) {
        if (page.comparisonId() != id) {
            return null;
        }
        if (answer == null || answer.size() > MAX_ANSWER_BYTES) {
            throw new ProtocolViolationException(
                    "comparison page without a query, or beyond " + MAX_ANSWER_BYTES + " bytes");
        }
        answer.writeRaw(page.data(), 0, page.data().length);
        if (!page.last()) {
            return null;
        }
        byte[] complete = answer.toByteArray();
        answer = null;
        return complete;
    }

    void sendEnd() {
        link.send(new Message.EndComparison(id));
        link.flush();
    }
}
