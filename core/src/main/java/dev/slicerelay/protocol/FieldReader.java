package dev.slicerelay.protocol;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.Position;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads what {@link FieldWriter} wrote, in the same order. Any other input fails with {@link MalformedDataException}. */
final class FieldReader {
    private final ByteReader input;
    private final int version;

    /** The tagged fields of the innermost unfinished record, once its fixed fields have been read. */
    private @Nullable Map<Long, byte[]> taggedFields;

    private int recordDepth;

    FieldReader(ByteReader input, int version) {
        this.input = input;
        this.version = version;
    }

    int getVersion() {
        return version;
    }

    /** Returns the buffer, for a type that has its own encoding. */
    ByteReader getInput() {
        return input;
    }

    long readLong() {
        return input.readVarint();
    }

    /** Reads a non-negative {@code int}. */
    int readInt() {
        return input.readInt(Integer.MAX_VALUE);
    }

    boolean readBoolean() {
        return input.readBoolean();
    }

    byte[] readBytes() {
        return input.readBytes();
    }

    String readString() {
        return input.readString();
    }

    Position readPosition() {
        return new Position(readLong(), readLong(), readLong());
    }

    <E extends Enum<E>> E readEnum(EnumCodes<E> codes) {
        return codes.getConstant(readInt());
    }

    <T> List<T> readList(Function<FieldReader, T> reader) {
        return input.readList(() -> reader.apply(this));
    }

    <T> T readRecord(Function<FieldReader, T> reader) {
        recordDepth++;
        T value = reader.apply(this);
        readTaggedFields();
        taggedFields = null;
        recordDepth--;
        return value;
    }

    <T> List<T> readRecords(Function<FieldReader, T> reader) {
        return input.readList(() -> readRecord(reader));
    }

    /** Returns the tagged field, if the sender has it. No fixed field of the record may be read afterwards. */
    <T> Optional<T> readTagged(int tag, Function<FieldReader, T> reader) {
        return Optional.ofNullable(readTaggedFields().get((long) tag))
                .map(bytes -> reader.apply(new FieldReader(new ByteReader(bytes), version)));
    }

    /** Skips the remaining tagged fields of a message of {@code type}, and checks that nothing follows them. */
    void finishMessage(int type) {
        readTaggedFields();
        if (input.hasRemaining()) {
            throw new MalformedDataException("trailing bytes after a message of type " + type);
        }
    }

    /** A nested record has a terminator, and a message ends with its frame. */
    private Map<Long, byte[]> readTaggedFields() {
        if (taggedFields == null) {
            taggedFields = new HashMap<>();
            while (version != Version4Adapter.VERSION && (recordDepth > 0 || input.hasRemaining())) {
                long tag = input.readVarint();
                if (tag == FieldWriter.END_OF_RECORD && recordDepth > 0) {
                    break;
                } else if (tag <= 0 || taggedFields.put(tag, input.readBytes()) != null) {
                    throw new MalformedDataException("invalid or repeated field tag " + tag);
                }
            }
        }
        return taggedFields;
    }
}
