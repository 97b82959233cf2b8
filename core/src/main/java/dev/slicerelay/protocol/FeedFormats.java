package dev.slicerelay.protocol;

import dev.slicerelay.protocol.FeedMessage.Data;
import dev.slicerelay.protocol.FeedMessage.Poll;
import dev.slicerelay.protocol.FeedMessage.StreamStart;
import dev.slicerelay.protocol.FeedMessage.Subscribe;
import java.util.List;

/** The formats of each {@link FeedMessage}. */
final class FeedFormats {
    static final List<MessageFormat<?>> FORMATS = List.of(
            new MessageFormat<>(
                    60,
                    Subscribe.class,
                    (m, output) -> output.writeFields(m.state(), m.streamId(), m.consumedBytes()),
                    input -> new Subscribe(input.readBytes(), input.readLong(), input.readLong())),
            new MessageFormat<>(
                    63,
                    StreamStart.class,
                    (m, output) -> output.writeFields(m.streamId()),
                    input -> new StreamStart(input.readLong())),
            new MessageFormat<>(
                    61,
                    Data.class,
                    (m, output) -> output.writeFields(m.bytes(), m.last()),
                    input -> new Data(input.readBytes(), input.readBoolean())),
            new MessageFormat<>(
                    62,
                    Poll.class,
                    (m, output) -> output.writeFields(m.sentNanos(), m.consumedBytes()),
                    input -> new Poll(input.readLong(), input.readLong())));

    private FeedFormats() {}
}
