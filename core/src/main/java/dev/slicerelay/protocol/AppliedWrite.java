package dev.slicerelay.protocol;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import java.util.List;

/** A write that an office knows as applied. A list of them answers {@link ComparisonQuery#forLostWrites}. */
public record AppliedWrite(String writeId, String operations, String result) {
    public static byte[] encodeList(List<AppliedWrite> writes) {
        ByteWriter output = new ByteWriter();
        output.writeList(writes, write -> {
            output.writeString(write.writeId);
            output.writeString(write.operations);
            output.writeString(write.result);
        });
        return output.toByteArray();
    }

    public static List<AppliedWrite> decodeList(byte[] answer) {
        ByteReader input = new ByteReader(answer);
        return input.readList(() -> new AppliedWrite(input.readString(), input.readString(), input.readString()));
    }
}
