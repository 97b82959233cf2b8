package dev.slicerelay.ledger;

import dev.slicerelay.closure.ChangeSet;
import dev.slicerelay.closure.Slices;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Table;
import dev.slicerelay.store.OfficeSets;
import dev.slicerelay.store.RowImages;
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
    private final int slotLimit;
    private final LogEvent.Kind kind;
    private final long[] offices;
    private final long[] excluded;
    private int lastOldSet = OfficeSets.EMPTY;
    private int lastNewSet = OfficeSets.EMPTY;
    private BitSet lastRecipients = new BitSet();
    private int lastTable = -1;
    private int newPartitionCount;
    private BitSet sharedRecipients = new BitSet();

    private MembershipRecorder(
            MembershipLog log, Slices slices, int slotLimit, ChangeSet changes, long horizon, LogEvent.Kind kind) {
        this.slotLimit = slotLimit;
        this.log = log;
        this.slices = slices;
        this.changes = changes;
        this.horizon = horizon;
        this.kind = kind;
        offices = new long[slotLimit / Long.SIZE + 1];
        excluded = new long[offices.length];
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
        changes.prefetchSets(slices.getSets(), start, end);
        long[] addresses = new long[end - start];
        for (int entry = start; entry < end; entry++) {
            if (changes.getOldSet(entry) != changes.getNewSet(entry)) {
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
                    BitSet union = new MembershipRecorder(log, slices, slotLimit, changes, horizon, kind)
                            .computeRecipientUnion(entry, end);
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
        int oldSet = changes.getOldSet(entry);
        int newSet = changes.getNewSet(entry);
        if (oldSet == newSet || changes.getOldAddress(entry) == RowImages.ABSENT) {
            return null;
        }
        if (oldSet != lastOldSet || newSet != lastNewSet) {
            lastOldSet = oldSet;
            lastNewSet = newSet;
            slices.getSets().copyWords(kind == LogEvent.Kind.GAIN ? newSet : oldSet, offices);
            slices.getSets().copyWords(kind == LogEvent.Kind.GAIN ? oldSet : newSet, excluded);
            for (int word = 0; word < offices.length; word++) {
                offices[word] &= ~excluded[word];
            }
            offices[offices.length - 1] &= (1L << slotLimit) - 1;
            lastRecipients = BitSet.valueOf(offices);
        }
        return lastRecipients.isEmpty() ? null : lastRecipients;
    }
}
