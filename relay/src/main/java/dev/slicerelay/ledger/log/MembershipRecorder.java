package dev.slicerelay.ledger.log;

import dev.slicerelay.closure.ChangeSet;
import dev.slicerelay.closure.Slices;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.store.rows.RowImages;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/**
 * Turns a batch into entries of the membership log. Inserts are not logged, because a row's creation horizon implies them.
 * Where the batch has reused a key, the old row is logged as lost by every office that had it.
 *
 * <p>The moved rows of a table are collected in groups, with a mask of the group's rows for each office. A large group is stored
 * once, and each distinct mask becomes an entry that selects from it. A small group is split by its rows' sets of offices
 * instead, because those sets recur in other batches and so share their partitions.
 */
public final class MembershipRecorder {
    /** Keeps a mask within one bitmap container. */
    private static final int MAX_ROW_COUNT = (1 << 16) - ChangeSet.BLOCK_SIZE;

    private static final int MAX_SPLIT_ROW_COUNT = 256;
    private static final int MAX_MASK_COUNT = 1 << 20;
    private static final int MAX_KEY_BYTES = 2 << 20;
    private static final byte[] NO_KEY = {};

    private final MembershipLog log;
    private final RowImages images;
    private final Schema schema;
    private final ChangeSet changes;

    private final List<LoggedRows.MovedRow> rows = new ArrayList<>();

    private final MoveMasks masks = new MoveMasks();

    private int table = Slices.NOT_FOUND;
    private int tableId;
    private long keyBytes;

    /** The entries of the current block whose key has gone to another row. */
    private long reinsertedEntries;

    private MembershipRecorder(MembershipLog log, Slices slices, ChangeSet changes) {
        this.log = log;
        this.changes = changes;
        images = slices.getImages();
        schema = slices.getDefinition().schema();
    }

    /** Appends the batch that ends at {@code position}. Its old row versions must be readable. */
    public static void recordBatch(MembershipLog log, Slices slices, Position position, ChangeSet changes) {
        log.beginBatch(position);
        RoaringBitmap toggledOffices = RoaringBitmap.bitmapOf(changes.getToggledSlots());
        if (!toggledOffices.isEmpty()) {
            appendRows(log, position.horizon(), LoggedRows.OFFICE_TOGGLED, List.of(), new OfficeSet(toggledOffices));
        }
        MembershipRecorder recorder = new MembershipRecorder(log, slices, changes);
        for (int block = 0; block < changes.getBlockCount(); block++) {
            recorder.recordBlock(position.horizon(), block);
        }
        recorder.flushGroup(position.horizon());
    }

    private void recordBlock(long horizon, int block) {
        reinsertedEntries = changes.mayHaveReinsertedRows() ? findReinsertedEntries(block) : 0;
        long lostEntries = changes.getMovedEntries(ChangeSet.Side.BEFORE, block)
                | (reinsertedEntries == 0 ? 0 : reinsertedEntries & changes.getEntries(ChangeSet.Side.BEFORE, block));
        long movedEntries = lostEntries | (changes.getMovedEntries(ChangeSet.Side.AFTER, block) & ~reinsertedEntries);
        if (movedEntries == 0) {
            return;
        }
        int firstEntry = block * ChangeSet.BLOCK_SIZE;
        long[] addresses = new long[ChangeSet.BLOCK_SIZE];
        Arrays.setAll(
                addresses,
                bit -> (movedEntries & (1L << bit)) == 0 ? RowImages.ABSENT : changes.getOldAddress(firstEntry + bit));
        images.prefetchImages(addresses.clone());
        long addedEntries = 0;
        for (int bit = 0; bit < addresses.length; bit++) {
            if (addresses[bit] == RowImages.ABSENT) {
                continue;
            }
            if (changes.getTable(firstEntry + bit) != table) {
                extendMasks(block, addedEntries);
                addedEntries = 0;
                flushGroup(horizon);
                table = changes.getTable(firstEntry + bit);
                tableId = changes.getTableId(firstEntry + bit);
            }
            addRow(changes.getRow(firstEntry + bit), addresses[bit], (lostEntries & (1L << bit)) != 0);
            addedEntries |= 1L << bit;
        }
        extendMasks(block, addedEntries);
        if (rows.size() > MAX_ROW_COUNT || keyBytes > MAX_KEY_BYTES || masks.size() > MAX_MASK_COUNT) {
            flushGroup(horizon);
        }
    }

    private long findReinsertedEntries(int block) {
        long reinserted = 0;
        for (long entries = changes.getEntries(ChangeSet.Side.AFTER, block); entries != 0; entries &= entries - 1) {
            int entry = block * ChangeSet.BLOCK_SIZE + Long.numberOfTrailingZeros(entries);
            long oldAddress = changes.getOldAddress(entry);
            long newAddress = changes.getNewAddress(entry);
            if (oldAddress != RowImages.ABSENT
                    && oldAddress != newAddress
                    && images.getCreatedHorizon(oldAddress) != images.getCreatedHorizon(newAddress)) {
                reinserted |= Long.lowestOneBit(entries);
            }
        }
        return reinserted;
    }

    private void addRow(int row, long address, boolean needsKey) {
        byte[] key = needsKey ? RowWriter.extractKey(schema.getTable(table), images.readImage(address)) : NO_KEY;
        keyBytes += key.length;
        rows.add(new LoggedRows.MovedRow(row, images.getCreatedHorizon(address), key));
    }

    /** Adds the bits of {@code entries}, which are the group's last rows, to the masks. */
    private void extendMasks(int block, long entries) {
        if (entries == 0) {
            return;
        }
        int firstRank = rows.size() - Long.bitCount(entries);
        ChangeSet.MaskConsumer consumer =
                (slot, blockMask) -> masks.addMask(slot, firstRank, Long.compress(blockMask, entries));
        changes.scanMoves(block, entries & ~reinsertedEntries, consumer);
        if ((entries & reinsertedEntries) != 0) {
            changes.scanMasks(ChangeSet.Side.BEFORE, block, entries & reinsertedEntries, consumer);
        }
    }

    private void flushGroup(long horizon) {
        if (rows.size() > MAX_SPLIT_ROW_COUNT) {
            appendSelections(horizon);
        } else {
            appendSplitRows(horizon);
        }
        rows.clear();
        keyBytes = 0;
    }

    private void appendSelections(long horizon) {
        SegmentBuffer buffer = log.prepareBuffer();
        LoggedRows logged = LoggedRows.encodeRows(tableId, rows).mapValues(buffer::storeValue);
        masks.drainSelections((ranks, offices) -> {
            LogValue selection = ranks.getCardinality() == rows.size()
                    ? null
                    : buffer.storeValue(new LogValue.Inline(IntSetCodec.encodeSet(ranks)));
            buffer.appendEntry(
                    new OfficeSet(offices), new LogEntry(horizon, ranks.getCardinality(), logged, selection));
        });
    }

    private void appendSplitRows(long horizon) {
        RoaringBitmap[] officesByRank = new RoaringBitmap[rows.size()];
        Arrays.setAll(officesByRank, _ -> new RoaringBitmap());
        masks.drainSelections((ranks, offices) -> ranks.forEach((int rank) -> officesByRank[rank].or(offices)));
        Map<OfficeSet, List<LoggedRows.MovedRow>> rowsByOffices = new LinkedHashMap<>();
        for (int rank = 0; rank < officesByRank.length; rank++) {
            rowsByOffices
                    .computeIfAbsent(new OfficeSet(officesByRank[rank]), _ -> new ArrayList<>())
                    .add(rows.get(rank));
        }
        rowsByOffices.forEach((offices, officeRows) -> appendRows(log, horizon, tableId, officeRows, offices));
    }

    private static void appendRows(
            MembershipLog log, long horizon, int tableId, List<LoggedRows.MovedRow> rows, OfficeSet offices) {
        SegmentBuffer buffer = log.prepareBuffer();
        buffer.appendEntry(
                offices,
                new LogEntry(
                        horizon,
                        rows.size(),
                        LoggedRows.encodeRows(tableId, rows).mapValues(buffer::storeValue),
                        null));
    }
}
