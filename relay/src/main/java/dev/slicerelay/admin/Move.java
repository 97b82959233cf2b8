package dev.slicerelay.admin;

import dev.slicerelay.protocol.DeviceId;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A horizon that has changed many rows of some offices, as operators see it.
 *
 * @param committedAt when the first snapshot with the commit was taken, in ISO 8601
 * @param relayMillis the time from then until the first relay could deliver it
 * @param totalMillis the longest of its deliveries, or null while an office is waiting or if none was timed
 * @param tables those with the most changed rows
 * @param gained the ids of the offices that gain rows
 * @param lost the ids of those that lose rows
 * @param waiting the names of the devices that have not applied it
 * @param offices the waiting devices, and then the others from the slowest on
 */
public record Move(
        long horizon,
        String committedAt,
        long relayMillis,
        @Nullable Long totalMillis,
        List<TableRows> tables,
        List<String> gained,
        List<String> lost,
        List<String> waiting,
        List<Office> offices) {
    public record TableRows(String table, long rowCount) {}

    public enum State {
        WAITING,
        APPLIED,
        /** The office has no token that receives rows. */
        NO_TOKEN
    }

    /**
     * One device's part of a move.
     *
     * @param delivery null unless it has applied the move in a large delivery
     * @param detail why it is waiting or was slow, or empty
     */
    public record Office(
            String office,
            @Nullable String device,
            State state,
            long gainedRows,
            long lostRows,
            long updatedRows,
            @Nullable Delivery delivery,
            String detail) {
        public Office withoutDetail() {
            return new Office(office, device, state, gainedRows, lostRows, updatedRows, delivery, "");
        }

        public String formatName() {
            return new DeviceId(office, Objects.requireNonNullElse(device, "")).toString();
        }
    }

    /**
     * The delivery that had the move, and any other changes that were due.
     *
     * @param relay the address of the relay or edge that sent it
     * @param startMillis from the commit to the first message
     * @param transferMillis from then until the office had the last one
     * @param applyMillis from then until the office had committed
     */
    public record Delivery(
            String relay,
            long rowCount,
            long byteCount,
            long startMillis,
            long transferMillis,
            long applyMillis,
            long totalMillis) {}
}
