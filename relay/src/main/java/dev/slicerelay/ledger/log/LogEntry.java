package dev.slicerelay.ledger.log;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.IntIterator;
import org.roaringbitmap.RoaringBitmap;

/**
 * The rows of one table that a batch moved into or out of the slices of a set of offices. The direction is not logged.
 *
 * @param selection the ranks of the moved rows among {@code rows}, or null for all of them
 */
record LogEntry(
        long horizon,
        int rowCount,
        LoggedRows rows,
        @Nullable LogValue selection) {
    /** Receives an entry and the source of its blocks, and returns whether the scan should continue. */
    @FunctionalInterface
    interface Visitor {
        boolean visitEntry(LogEntry entry, LogValue.BlockSource source) throws IOException;
    }

    void writeTo(ByteWriter output) {
        output.writeVarint(horizon);
        output.writeVarint(2L * rowCount + (selection == null ? 0 : 1));
        rows.writeTo(output);
        if (selection != null) {
            selection.writeTo(output);
        }
    }

    /** Visits the concatenated entries in {@code partition}, and returns false as soon as {@code visitor} does. */
    static boolean scanEntries(byte[] partition, LogValue.BlockSource source, Visitor visitor) throws IOException {
        ByteReader input = new ByteReader(partition);
        while (input.hasRemaining()) {
            long horizon = input.readVarint();
            int header = (int) input.readVarint();
            LogEntry entry = new LogEntry(
                    horizon, header / 2, LoggedRows.readFrom(input), header % 2 == 0 ? null : LogValue.readFrom(input));
            if (!visitor.visitEntry(entry, source)) {
                return false;
            }
        }
        return true;
    }

    /** Returns the ids of the moved rows that had existed since {@code existedHorizon} or longer. */
    RoaringBitmap readRows(LogValue.BlockSource source, long existedHorizon) throws IOException {
        RoaringBitmap allRows = IntSetCodec.decodeSet(rows.ids().readBytes(source));
        boolean hasLaterRows = rows.maxCreatedHorizon() > existedHorizon;
        if (selection == null && !hasLaterRows) {
            return allRows;
        }
        int[] ids = allRows.toArray();
        RoaringBitmap movedRows = allRows;
        if (selection != null) {
            int[] selected = IntSetCodec.decodeSet(selection.readBytes(source)).toArray();
            for (int index = 0; index < selected.length; index++) {
                selected[index] = ids[selected[index]];
            }
            movedRows = RoaringBitmap.bitmapOf(selected);
        }
        if (hasLaterRows) {
            RoaringBitmap laterRows = new RoaringBitmap();
            ByteReader createdHorizons = new ByteReader(rows.createdHorizons().readBytes(source));
            long createdHorizon = rows.maxCreatedHorizon();
            for (int id : ids) {
                createdHorizon += createdHorizons.readSigned();
                if (createdHorizon > existedHorizon) {
                    laterRows.add(id);
                }
            }
            movedRows.andNot(laterRows);
        }
        return movedRows;
    }

    /** Returns the keys that this entry has of {@code pendingRows} at {@code existedHorizon}, and removes their ids from that set. */
    List<byte[]> takeKeys(LogValue.BlockSource source, long existedHorizon, RoaringBitmap pendingRows)
            throws IOException {
        RoaringBitmap matches = RoaringBitmap.and(readRows(source, existedHorizon), pendingRows);
        List<byte[]> keys = new ArrayList<>();
        if (matches.isEmpty()) {
            return keys;
        }
        RoaringBitmap foundRows = new RoaringBitmap();
        IntIterator ids = IntSetCodec.decodeSet(rows.ids().readBytes(source)).getIntIterator();
        ByteReader input = new ByteReader(rows.keys().readBytes(source));
        for (int match : matches.toArray()) {
            while (ids.next() != match) {
                input.skip(input.readLength());
            }
            byte[] key = input.readBytes();
            if (key.length > 0) {
                keys.add(key);
                foundRows.add(match);
            }
        }
        pendingRows.andNot(foundRows);
        return keys;
    }
}
