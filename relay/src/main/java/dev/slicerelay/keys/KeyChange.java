package dev.slicerelay.keys;

import static java.util.Objects.requireNonNullElse;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.KeyFormat;
import dev.slicerelay.model.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * An entry of a {@link KeyLog} or one of its migrations, in the form in which another node's log takes it over.
 *
 * <p>It belongs to the batch from {@link #startHorizon} to {@link #horizon}.
 */
public sealed interface KeyChange permits KeyChange.Row, LoggedMigration {
    long tableId();

    long startHorizon();

    long horizon();

    /** {@code previousKey} is null if the row with {@code key} has left that key. It never is in a migration. */
    @SuppressWarnings("ArrayRecordComponent")
    record Row(
            long tableId,
            long startHorizon,
            long horizon,
            boolean isMigration,
            byte[] key,
            byte @Nullable [] previousKey)
            implements KeyChange {
        public Row withoutPreviousKey() {
            return new Row(tableId, startHorizon, horizon, isMigration, key, null);
        }
    }

    static void writeChange(KeyChange change, ByteWriter output) {
        output.writeVarint(change.tableId());
        output.writeVarint(change.startHorizon());
        output.writeVarint(change.horizon());
        output.writeBoolean(change instanceof Row);
        switch (change) {
            case Row row -> {
                output.writeBoolean(row.isMigration());
                output.writeBytes(row.key());
                output.writeBytes(requireNonNullElse(row.previousKey(), new byte[0]));
            }
            case LoggedMigration migration -> {
                output.writeBytes(migration.previousFormat().encodeFormat());
                output.writeBytes(migration.format().encodeFormat());
                output.writeString(migration.outcome().name());
            }
        }
    }

    static KeyChange readChange(ByteReader input) {
        long tableId = input.readVarint();
        long startHorizon = input.readVarint();
        long horizon = input.readVarint();
        if (input.readBoolean()) {
            boolean isMigration = input.readBoolean();
            byte[] key = input.readBytes();
            byte[] previousKey = input.readBytes();
            return new Row(
                    tableId, startHorizon, horizon, isMigration, key, previousKey.length > 0 ? previousKey : null);
        }
        try {
            return new LoggedMigration(
                    tableId,
                    startHorizon,
                    horizon,
                    KeyFormat.decodeFormat(input.readBytes()),
                    KeyFormat.decodeFormat(input.readBytes()),
                    LoggedMigration.Outcome.valueOf(input.readString()));
        } catch (IllegalArgumentException e) {
            throw new MalformedDataException("the migration of table id " + tableId + " has an unknown constant", e);
        }
    }
}
