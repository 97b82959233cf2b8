package dev.slicerelay.ledger.log;

import dev.slicerelay.model.ByteReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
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

    /**
     * Visits the moves of the offices with {@code slots}, or returns false if the log lacks a part of them. A row of a large batch comes once,
     * although each of those offices has an entry of its own with it.
     */
    public boolean scanMoves(BitSet slots, MoveConsumer consumer) {
        SharedGroups groups = new SharedGroups();
        return log.scanEntries(BitSetUtil.bitmapOf(slots), fromHorizon, toHorizon, (entry, source) -> {
            int table = tableIndexes.applyAsInt(entry.rows().tableId());
            if (table >= 0) {
                groups.findGroup(entry.rows(), source).visitNewRows(entry, source, table, consumer);
            }
            return true;
        });
    }

    /** The groups of the segment that is being read. */
    private static final class SharedGroups {
        private final Map<LogValue, Group> groupsByKeys = new HashMap<>();
        private LogValue.@Nullable BlockSource currentSource;

        Group findGroup(LoggedRows rows, LogValue.BlockSource source) throws IOException {
            if (!source.equals(currentSource)) {
                currentSource = source;
                groupsByKeys.clear();
            }
            Group group = groupsByKeys.get(rows.keys());
            if (group == null) {
                group = new Group(rows, source);
                // An inline value is short, and has no identity.
                if (rows.keys() instanceof LogValue.Block) {
                    groupsByKeys.put(rows.keys(), group);
                }
            }
            return group;
        }
    }

    /** A decoded {@link LoggedRows}. */
    private static final class Group {
        private final int[] ids;
        private final byte[] keys;

        /** By rank, the offset of the key's length in {@link #keys}. */
        private final int[] keyOffsets;

        private final RoaringBitmap unvisitedRanks;

        Group(LoggedRows rows, LogValue.BlockSource source) throws IOException {
            ids = IntSetCodec.decodeSet(rows.ids().readBytes(source)).toArray();
            keys = rows.keys().readBytes(source);
            keyOffsets = new int[ids.length];
            ByteReader input = new ByteReader(keys);
            for (int rank = 0; rank < ids.length; rank++) {
                keyOffsets[rank] = input.skip(0);
                input.skip(input.readLength());
            }
            unvisitedRanks = RoaringBitmap.bitmapOfRange(0, ids.length);
        }

        void visitNewRows(LogEntry entry, LogValue.BlockSource source, int table, MoveConsumer consumer)
                throws IOException {
            if (unvisitedRanks.isEmpty()) {
                return;
            }
            LogValue selection = entry.selection();
            RoaringBitmap ranks = selection == null
                    ? unvisitedRanks.clone()
                    : RoaringBitmap.and(unvisitedRanks, IntSetCodec.decodeSet(selection.readBytes(source)));
            unvisitedRanks.andNot(ranks);
            RoaringBitmap rows = new RoaringBitmap();
            List<byte[]> lostKeys = new ArrayList<>();
            ByteReader input = new ByteReader(keys);
            for (int rank : ranks.toArray()) {
                rows.add(ids[rank]);
                input.skip(keyOffsets[rank] - input.skip(0));
                byte[] key = input.readBytes();
                if (key.length > 0) {
                    lostKeys.add(key);
                }
            }
            consumer.accept(table, rows, lostKeys);
        }
    }
}
