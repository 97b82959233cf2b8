package dev.slicerelay.ledger;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The events of one log segment for one set of offices, the recipient set, in horizon order.
 *
 * <p>An event is stored once however many offices it concerns, and an office reads only the partitions whose recipient set
 * includes it. Rows with nearly unique sets, such as the products of a moved list, share a partition in which each event
 * carries one bit for each office of the recipient set.
 */
final class LogPartition {
    private final int[] slots;
    private final long[] recipients;
    private final ByteWriter data = new ByteWriter();
    private long lastHorizon;

    LogPartition(BitSet recipients) {
        this.recipients = recipients.toLongArray();
        slots = recipients.stream().toArray();
    }

    /** Returns the recipient set in ascending order. An office's index in it is its rank. */
    int[] getSlots() {
        return slots;
    }

    ByteWriter getData() {
        return data;
    }

    /** Appends an event for the offices in {@code subset}, or for the whole recipient set if that is null. */
    void appendEvent(LogEvent event, long @Nullable [] subset) {
        event.writeTo(data, lastHorizon);
        lastHorizon = event.horizon();
        data.writeBoolean(subset != null);
        if (subset == null) {
            return;
        }
        long pending = 0;
        int pendingBits = 0;
        for (int word = 0; word < recipients.length; word++) {
            long bits = Long.compress(subset[word], recipients[word]);
            int bitCount = Long.bitCount(recipients[word]);
            pending |= bits << pendingBits;
            if (pendingBits + bitCount >= Long.SIZE) {
                data.writeFixedLong(pending);
                pending = pendingBits == 0 ? 0 : bits >>> (Long.SIZE - pendingBits);
            }
            pendingBits = (pendingBits + bitCount) % Long.SIZE;
        }
        for (int shift = 0; shift < pendingBits; shift += Byte.SIZE) {
            data.writeByte((int) (pending >>> shift));
        }
    }

    /** Iterates over the events of one office in a partition's data. */
    static final class Cursor {
        private final byte[] data;
        private final ByteReader input;
        private final int recipientCount;
        private final int rank;
        private long horizon;
        private @Nullable LogEvent event;

        Cursor(byte[] data, int recipientCount, int rank) {
            this.data = data;
            this.recipientCount = recipientCount;
            this.rank = rank;
            input = new ByteReader(data);
        }

        LogEvent getEvent() {
            return requireNonNull(event);
        }

        boolean moveToNext() {
            while (input.hasRemaining()) {
                event = LogEvent.readFrom(input, horizon);
                horizon = event.horizon();
                if (!input.readBoolean()
                        || (data[input.skip(Math.ceilDiv(recipientCount, Byte.SIZE)) + (rank >> 3)] & (1 << (rank & 7)))
                                != 0) {
                    return true;
                }
            }
            return false;
        }
    }
}
