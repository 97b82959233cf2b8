package dev.slicerelay.protocol;

import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.Position;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes the fields of a message in one protocol version.
 *
 * <p>A message or a nested record has fixed fields, which never change once they are released, and then tagged fields: a tag, a
 * length and a value. A receiver skips the tags that it does not know, and version 4 gets none.
 */
final class FieldWriter {
    static final int END_OF_RECORD = 0;

    private final ByteWriter output;
    private final int version;

    FieldWriter(ByteWriter output, int version) {
        this.output = output;
        this.version = version;
    }

    int getVersion() {
        return version;
    }

    /** Returns the buffer, for a type that has its own encoding. */
    ByteWriter getOutput() {
        return output;
    }

    /** Writes integers, booleans, byte arrays, strings and positions, and optionals and lists of those. */
    FieldWriter writeFields(Object... fields) {
        for (Object field : fields) {
            switch (field) {
                case Integer value -> output.writeVarint(value);
                case Long value -> output.writeVarint(value);
                case Boolean value -> output.writeBoolean(value);
                case byte[] value -> output.writeBytes(value);
                case String value -> output.writeString(value);
                case Position value -> writeFields(value.epoch(), value.horizon(), value.createdMicros());
                case List<?> value -> output.writeList(value, element -> writeFields(element));
                case Optional<?> value -> {
                    output.writeBoolean(value.isPresent());
                    value.ifPresent(present -> writeFields(present));
                }
                default -> throw new IllegalArgumentException("no encoding for " + field.getClass());
            }
        }
        return this;
    }

    <E extends Enum<E>> FieldWriter writeEnum(EnumCodes<E> codes, E constant) {
        return writeFields(codes.getCode(constant, version));
    }

    /** Writes a nested record, which may have tagged fields of its own. */
    <T> FieldWriter writeRecord(T value, BiConsumer<T, FieldWriter> writer) {
        writer.accept(value, this);
        if (version != Version4Adapter.VERSION) {
            output.writeVarint(END_OF_RECORD);
        }
        return this;
    }

    <T> FieldWriter writeRecords(List<T> values, BiConsumer<T, FieldWriter> writer) {
        output.writeList(values, value -> writeRecord(value, writer));
        return this;
    }

    /** Writes a field that a receiver may skip, unless {@code value} is null. {@code tag} is positive, and never reused. */
    <T> FieldWriter writeTagged(int tag, @Nullable T value, BiConsumer<T, FieldWriter> writer) {
        if (value != null && version != Version4Adapter.VERSION) {
            FieldWriter field = new FieldWriter(new ByteWriter(), version);
            writer.accept(value, field);
            writeFields(tag, field.output.toByteArray());
        }
        return this;
    }

    /** As {@link #writeTagged(int, Object, BiConsumer)}, for a value that {@link #writeFields} accepts. */
    FieldWriter writeTagged(int tag, @Nullable Object value) {
        return writeTagged(tag, value, (present, field) -> field.writeFields(present));
    }
}
