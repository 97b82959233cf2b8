package dev.slicerelay.ledger.log;

import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.roaringbitmap.BitSetUtil;
import org.roaringbitmap.RoaringBitmap;

/** The entries in (fromHorizon, toHorizon] of several offices at once. Each is read once, however many of them it concerns. */
public record ScopeHistory(MembershipLog log, IntUnaryOperator tableIndexes, long fromHorizon, long toHorizon) {
    /** Receives rows that entered or left a slice. {@code keys} includes the keys of those that left one. */
    @FunctionalInterface
    public interface MoveConsumer {
        void accept(int table, RoaringBitmap rows, List<byte[]> keys);
    }

    /** Returns those of {@code slots} whose offices were created or deleted, or all of them if the log lacks a part. */
    public BitSet findToggledSlots(BitSet slots) {
        BitSet toggledSlots = new BitSet();
        if (hasToggle(BitSetUtil.bitmapOf(slots))) {
            slots.stream()
                    .filter(slot -> hasToggle(RoaringBitmap.bitmapOf(slot)))
                    .forEach(toggledSlots::set);
        }
        return toggledSlots;
    }

    private boolean hasToggle(RoaringBitmap slots) {
        return !log.scanEntries(
                slots, fromHorizon, toHorizon, (entry, _) -> entry.rows().tableId() != LoggedRows.OFFICE_TOGGLED);
    }

    /** Visits the moves of the offices with {@code slots}, or returns false if the log lacks a part of them. */
    public boolean scanMoves(BitSet slots, MoveConsumer consumer) {
        return log.scanEntries(BitSetUtil.bitmapOf(slots), fromHorizon, toHorizon, (entry, source) -> {
            int table = tableIndexes.applyAsInt(entry.rows().tableId());
            if (table >= 0) {
                RoaringBitmap rows = entry.readRows(source, Long.MAX_VALUE);
                consumer.accept(table, rows, entry.takeKeys(source, Long.MAX_VALUE, rows.clone()));
            }
            return true;
        });
    }
}
