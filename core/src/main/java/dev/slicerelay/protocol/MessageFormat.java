package dev.slicerelay.protocol;

import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * The encoding of one kind of message.
 *
 * @param type the first byte of the frame's body, which is never reused
 */
record MessageFormat<M extends Message>(
        int type, Class<M> messageClass, BiConsumer<M, FieldWriter> writer, Function<FieldReader, M> reader) {
    void writeMessage(Message message, FieldWriter output) {
        output.getOutput().writeByte(type);
        writer.accept(messageClass.cast(message), output);
    }
}
