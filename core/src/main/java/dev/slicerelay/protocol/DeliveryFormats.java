package dev.slicerelay.protocol;

import dev.slicerelay.model.KeyComparisons;
import dev.slicerelay.model.KeyDeclaration;
import dev.slicerelay.model.KeyOrigin;
import dev.slicerelay.protocol.Message.Begin;
import dev.slicerelay.protocol.Message.Chunk;
import dev.slicerelay.protocol.Message.ChunkContinuation;
import dev.slicerelay.protocol.Message.ChunkPrefix;
import dev.slicerelay.protocol.Message.Commit;
import dev.slicerelay.protocol.Message.ComparedKeys;
import dev.slicerelay.protocol.Message.FreshnessCheck;
import dev.slicerelay.protocol.Message.NewSchema;
import dev.slicerelay.protocol.Message.RemovalLimits;
import dev.slicerelay.protocol.Message.RemovalRefused;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/** The formats of the messages that make up deliveries. */
final class DeliveryFormats {
    static final int CHUNK_TYPE = 9;

    static final List<MessageFormat<?>> FORMATS = List.of(
            new MessageFormat<>(
                    8,
                    Begin.class,
                    (m, output) ->
                            output.writeFields(m.from(), m.transferId(), m.firstChunkIndex(), m.expectedRowCount()),
                    input -> new Begin(input.readPosition(), input.readLong(), input.readInt(), input.readLong())),
            new MessageFormat<>(CHUNK_TYPE, Chunk.class, DeliveryFormats::writeChunk, DeliveryFormats::readChunk),
            new MessageFormat<>(
                    10,
                    Commit.class,
                    (m, output) -> output.writeFields(m.to(), m.officeAbsent())
                            .writeTagged(1, m.repairChunkCount() == 0 ? null : m.repairChunkCount()),
                    input -> new Commit(
                            input.readPosition(),
                            input.readBoolean(),
                            input.readTagged(1, FieldReader::readInt).orElse(0))),
            new MessageFormat<>(
                    19,
                    NewSchema.class,
                    (m, output) -> output.writeFields(SchemaCodec.encodeSchema(m.schema())),
                    input -> new NewSchema(SchemaCodec.decodeSchema(input.readBytes()))),
            new MessageFormat<>(
                    20,
                    FreshnessCheck.class,
                    (m, output) -> output.writeFields(m.sentMillis()),
                    input -> new FreshnessCheck(input.readLong())),
            new MessageFormat<>(
                    21,
                    ChunkPrefix.class,
                    (m, output) -> output.writeFields(m.frameLength(), m.byteCount(), m.digest()),
                    input -> new ChunkPrefix(input.readInt(), input.readInt(), input.readString())),
            new MessageFormat<>(
                    41, Message.TransferProgress.class, DeliveryFormats::writeProgress, DeliveryFormats::readProgress),
            new MessageFormat<>(
                    42, Message.ProgressContinuation.class, (_, _) -> {}, _ -> new Message.ProgressContinuation()),
            new MessageFormat<>(22, ChunkContinuation.class, (_, _) -> {}, _ -> new ChunkContinuation()),
            new MessageFormat<>(
                    23,
                    ComparedKeys.class,
                    (m, output) -> m.comparisons().writeEntries(output.getOutput()),
                    input -> new ComparedKeys(KeyComparisons.readEntries(input.getInput()))),
            new MessageFormat<>(
                    27,
                    Message.DeclaredKey.class,
                    (m, output) -> output.writeFields(m.table())
                            .writeEnum(EnumCodes.KEY_MATCH, m.declaration().match())
                            .writeFields(m.declaration().columns()),
                    input -> new Message.DeclaredKey(
                            input.readInt(),
                            new KeyDeclaration(
                                    input.readEnum(EnumCodes.KEY_MATCH),
                                    input.getInput().readList(input::readInt)))),
            new MessageFormat<>(
                    26,
                    Message.KeyOrigins.class,
                    (m, output) -> output.writeFields(m.table(), m.previousFormatHash(), m.isCopy())
                            .writeRecords(m.origins(), DeliveryFormats::writeOrigin),
                    input -> new Message.KeyOrigins(
                            input.readInt(),
                            input.readLong(),
                            input.readBoolean(),
                            input.readRecords(DeliveryFormats::readOrigin))),
            new MessageFormat<>(
                    24,
                    RemovalLimits.class,
                    (m, output) -> output.writeRecords(m.limits(), DeliveryFormats::writeLimit)
                            .writeTagged(1, m.removedTableIds()),
                    input -> new RemovalLimits(
                            input.readRecords(DeliveryFormats::readLimit),
                            input.readTagged(1, field -> field.readList(FieldReader::readLong))
                                    .orElse(List.of()))),
            new MessageFormat<>(
                    25,
                    RemovalRefused.class,
                    (m, output) -> output.writeFields(m.table(), m.removedCount(), m.rowCount())
                            .writeTagged(1, m.removedTableName()),
                    input -> new RemovalRefused(
                            input.readInt(),
                            input.readLong(),
                            input.readLong(),
                            input.readTagged(1, FieldReader::readString).orElse(null))));

    private DeliveryFormats() {}

    /** Writes the fields of {@code chunk} up to its payload's length. A chunk has no tagged field, so its payload ends the frame. */
    static void writeChunkHeader(Chunk chunk, FieldWriter output) {
        output.writeFields(chunk.table())
                .writeEnum(EnumCodes.OPERATION, chunk.operation())
                .writeFields(
                        Optional.ofNullable(chunk.changedColumns()).map(BitSet::toByteArray),
                        chunk.rowCount(),
                        chunk.payload().length);
    }

    static void writeProgress(Message.TransferProgress progress, FieldWriter output) {
        output.writeFields(
                progress.from(),
                progress.target(),
                progress.schemaHash(),
                progress.range().table(),
                progress.range().endKey());
    }

    static Message.TransferProgress readProgress(FieldReader input) {
        return new Message.TransferProgress(
                input.readPosition(),
                input.readPosition(),
                input.readLong(),
                new KeyRange(input.readInt(), input.readBytes()));
    }

    private static void writeChunk(Chunk chunk, FieldWriter output) {
        writeChunkHeader(chunk, output);
        output.getOutput().writeRaw(chunk.payload(), 0, chunk.payload().length);
    }

    private static Chunk readChunk(FieldReader input) {
        return new Chunk(
                input.readInt(),
                input.readEnum(EnumCodes.OPERATION),
                input.readBoolean() ? BitSet.valueOf(input.readBytes()) : null,
                input.getInput().readInt(ChunkCodec.MAX_ROW_COUNT),
                input.readBytes());
    }

    private static void writeLimit(TableLimit limit, FieldWriter output) {
        output.writeFields(limit.table(), Double.doubleToRawLongBits(limit.maxPercent()))
                .writeTagged(1, limit.changes(), DeliveryFormats::writeChanges)
                .writeTagged(2, limit.changesAfterResume(), DeliveryFormats::writeChanges);
    }

    private static TableLimit readLimit(FieldReader input) {
        return new TableLimit(
                input.readInt(),
                Double.longBitsToDouble(input.readLong()),
                input.readTagged(1, DeliveryFormats::readChanges).orElse(null),
                input.readTagged(2, DeliveryFormats::readChanges).orElse(null));
    }

    private static void writeChanges(TableLimit.RowChanges changes, FieldWriter output) {
        output.writeFields(changes.deleteCount(), changes.insertCount());
    }

    private static TableLimit.RowChanges readChanges(FieldReader input) {
        return new TableLimit.RowChanges(input.readLong(), input.readLong());
    }

    private static void writeOrigin(KeyOrigin origin, FieldWriter output) {
        output.writeFields((Object) origin.key())
                .writeEnum(EnumCodes.KEY_ORIGIN, origin.kind())
                .writeFields((Object) origin.previousKey());
    }

    private static KeyOrigin readOrigin(FieldReader input) {
        return new KeyOrigin(input.readBytes(), input.readEnum(EnumCodes.KEY_ORIGIN), input.readBytes());
    }
}
