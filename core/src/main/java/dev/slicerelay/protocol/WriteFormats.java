package dev.slicerelay.protocol;

import dev.slicerelay.model.OfficeWrite;
import dev.slicerelay.model.Settlement;
import dev.slicerelay.protocol.Message.SourceHistory;
import dev.slicerelay.protocol.Message.WriteBatch;
import dev.slicerelay.protocol.Message.WriteResult;
import java.util.List;

/** The formats of the messages that carry an office's writes to the source. */
final class WriteFormats {
    static final List<MessageFormat<?>> FORMATS = List.of(
            new MessageFormat<>(
                    50,
                    WriteBatch.class,
                    (m, output) -> writeSignedFields(m, output).writeFields(m.signature()),
                    input -> new WriteBatch(
                            input.readLong(),
                            input.readLong(),
                            input.readRecords(WriteFormats::readWrite),
                            new Settlement(input.readLong(), input.readPosition()),
                            input.readBytes())),
            new MessageFormat<>(
                    51,
                    WriteResult.class,
                    (m, output) -> output.writeFields(m.streamId(), m.batchIndex(), m.error()),
                    input -> new WriteResult(input.readLong(), input.readLong(), input.readString())),
            new MessageFormat<>(
                    52,
                    SourceHistory.class,
                    (m, output) -> output.writeFields(m.epochEnds()),
                    input -> new SourceHistory(input.readList(FieldReader::readPosition))));

    private WriteFormats() {}

    static FieldWriter writeSignedFields(WriteBatch batch, FieldWriter output) {
        return output.writeFields(batch.streamId(), batch.batchIndex())
                .writeRecords(batch.writes(), WriteFormats::writeWrite)
                .writeFields(batch.settlement().number(), batch.settlement().position());
    }

    private static void writeWrite(OfficeWrite write, FieldWriter output) {
        output.writeFields(
                        write.writeId(),
                        write.nonce(),
                        write.position(),
                        write.namesId(),
                        write.operations(),
                        write.byteCount())
                .writeTagged(1, write.lostResult());
    }

    private static OfficeWrite readWrite(FieldReader input) {
        return new OfficeWrite(
                input.readString(),
                input.readLong(),
                input.readPosition(),
                input.readLong(),
                input.readString(),
                input.readLong(),
                input.readTagged(1, FieldReader::readString).orElse(null));
    }
}
