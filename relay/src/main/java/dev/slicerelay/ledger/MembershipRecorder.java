package dev.slicerelay.ledger;

import dev.slicerelay.closure.ChangeSet;
import dev.slicerelay.closure.ChangeSet.Side;
import dev.slicerelay.closure.Slices;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Table;
import dev.slicerelay.store.RowImages;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Derives the events of one kind from a batch, and assigns each to a partition of the membership log. */
final class MembershipRecorder {
    /** The number of new wide partitions after which a table's remaining events in a batch share one. */
    private static final int MAX_NEW_PARTITION_COUNT = 64;

    private static final int MAX_NARROW_RECIPIENT_COUNT = 2;

    /** The number of entries whose sets and images stay cached while both kinds of event are derived. */
    private static final int WINDOW_SIZE = 1024;

    private final MembershipLog log;
    private final Slices slices;
    private final ChangeSet changes;
    private final long horizon;

    private final LogEvent.Kind kind;
    private final long[] offices;
    private final long[][] windowOffices = new long[WINDOW_SIZE + 2 * ChangeSet.BLOCK_SIZE][];
    private int firstWindowEntry;
    private int lastTable = -1;
    private int newPartitionCount;
    private BitSet sharedRecipients = new BitSet();

    private MembershipRecorder(
            MembershipLog log, Slices slices, int slotLimit, ChangeSet changes, long horizon, LogEvent.Kind kind) {

        this.log = log;
        this.slices = slices;
        this.changes = changes;
        this.horizon = horizon;
        this.kind = kind;
        offices = new long[slotLimit / Long.SIZE + 1];
    }

    static void recordBatch(MembershipLog log, Slices slices, int slotLimit, Position position, ChangeSet changes) {
        log.beginBatch(position);
        for (int slot : changes.getToggledSlots()) {
            BitSet recipients = new BitSet();
            recipients.set(slot);
            log.appendEvent(
                    new LogEvent(position.horizon(), LogEvent.Kind.OFFICE_TOGGLED, 0, new byte[0], 0),
                    recipients,
                    null);
        }
        MembershipRecorder gains =
                new MembershipRecorder(log, slices, slotLimit, changes, position.horizon(), LogEvent.Kind.GAIN);
        MembershipRecorder losses =
                new MembershipRecorder(log, slices, slotLimit, changes, position.horizon(), LogEvent.Kind.LOSS);
        int start = 0;
        for (int entry = 1; entry <= changes.size(); entry++) {
            if (entry == changes.size()
                    || entry - start == WINDOW_SIZE
                    || changes.getTable(entry) != changes.getTable(start)) {
                prefetchWindow(slices, changes, start, entry);
                gains.recordWindow(changes.getTable(start), start, entry);
                losses.recordWindow(changes.getTable(start), start, entry);
                start = entry;
            }
        }
    }

    private static void prefetchWindow(Slices slices, ChangeSet changes, int start, int end) {

        long[] addresses = new long[end - start];
        for (int entry = start; entry < end; entry++) {
            if (changes.getOldAddress(entry) == changes.getNewAddress(entry)) {
                addresses[entry - start] = changes.getOldAddress(entry);
            }
        }
        slices.getImages().prefetchImages(addresses);
    }

    private void recordWindow(int table, int start, int end) {
        if (table != lastTable) {
            lastTable = table;
            newPartitionCount = 0;
            sharedRecipients = new BitSet();
        }
        Table definition = slices.getDefinition().schema().getTable(table);
        RowImages images = slices.getImages();
        RowReader reader = new RowReader(definition.columns());
        readWindowOffices(start, end);
        boolean hasWindowUnion = false;
        for (int entry = start; entry < end; entry++) {
            BitSet recipients = findRecipients(entry);
            if (recipients == null) {
                continue;
            }
            long address = changes.getOldAddress(entry);
            LogEvent event = new LogEvent(
                    horizon,
                    kind,
                    table,
                    RowWriter.encodeKey(definition, reader.wrap(images.readImage(address))),
                    kind == LogEvent.Kind.LOSS ? images.getCreatedHorizon(address) : 0);
            if (recipients.cardinality() <= MAX_NARROW_RECIPIENT_COUNT
                    || log.hasPartition(recipients)
                    || ++newPartitionCount <= MAX_NEW_PARTITION_COUNT) {
                log.appendEvent(event, recipients, null);
            } else {
                if (!hasWindowUnion) {
                    BitSet union = computeRecipientUnion(entry, end);
                    union.or(sharedRecipients);
                    sharedRecipients = union;
                    hasWindowUnion = true;
                }
                log.appendEvent(event, sharedRecipients, offices);
            }
        }
    }

    private BitSet computeRecipientUnion(int start, int end) {
        BitSet union = new BitSet();
        for (int entry = start; entry < end; entry++) {
            BitSet recipients = findRecipients(entry);
            if (recipients != null) {
                union.or(recipients);
            }
        }
        return union;
    }

    /** Returns the offices for which the entry is an event, or null if none. They are left in {@code offices} too. */
    private @Nullable BitSet findRecipients(int entry) {
        long[] words = windowOffices[entry - firstWindowEntry];
        if (words == null || changes.getOldAddress(entry) == RowImages.ABSENT) {
            return null;
        }
        System.arraycopy(words, 0, offices, 0, offices.length);
        return BitSet.valueOf(words);
    }

    private void readWindowOffices(int start, int end) {
        Arrays.fill(windowOffices, null);
        firstWindowEntry = start - start % ChangeSet.BLOCK_SIZE;
        Side side = kind == LogEvent.Kind.GAIN ? Side.AFTER : Side.BEFORE;
        Side otherSide = kind == LogEvent.Kind.GAIN ? Side.BEFORE : Side.AFTER;
        for (int first = firstWindowEntry; first < end; first += ChangeSet.BLOCK_SIZE) {
            int block = first / ChangeSet.BLOCK_SIZE;
            int firstIndex = first - firstWindowEntry;
            changes.scanMasks(side, block, (slot, mask) -> {
                for (long events = mask & ~changes.getMask(otherSide, block, slot); events != 0; events &= events - 1) {
                    int index = firstIndex + Long.numberOfTrailingZeros(events);
                    if (windowOffices[index] == null) {
                        windowOffices[index] = new long[offices.length];
                    }
                    windowOffices[index][slot / Long.SIZE] |= 1L << slot;
                }
            });
        }
    }
}
