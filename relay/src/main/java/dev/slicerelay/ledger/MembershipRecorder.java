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
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Derives the events of one kind from a batch, and assigns each to a partition of the membership log. */
final class MembershipRecorder {
    /** The number of new wide partitions after which a table's remaining events in a batch share one. */
    private static final int MAX_NEW_PARTITION_COUNT = 64;

    private static final int MAX_NARROW_AUDIENCE_SIZE = 2;

    private final MembershipLog log;
    private final Slices slices;
    private final ChangeSet changes;
    private final long horizon;
    private final LogEvent.Kind kind;
    private final long[] offices;
    private final long[] excluded;
    private int lastOldSet = OfficeSets.EMPTY;
    private int lastNewSet = OfficeSets.EMPTY;
    private BitSet lastAudience = new BitSet();

    private MembershipRecorder(MembershipLog log, Slices slices, ChangeSet changes, long horizon, LogEvent.Kind kind) {
        this.log = log;
        this.slices = slices;
        this.changes = changes;
        this.horizon = horizon;
        this.kind = kind;
        offices = new long[slices.getSlotLimit() / Long.SIZE + 1];
        excluded = new long[offices.length];
    }

    static void recordBatch(MembershipLog log, Slices slices, Position position, ChangeSet changes) {
        log.beginBatch(position);
        for (int slot : changes.getToggledSlots()) {
            BitSet audience = new BitSet();
            audience.set(slot);
            log.appendEvent(
                    new LogEvent(position.horizon(), LogEvent.Kind.OFFICE_TOGGLED, 0, new byte[0], 0), audience, null);
        }
        for (LogEvent.Kind kind : List.of(LogEvent.Kind.GAIN, LogEvent.Kind.LOSS)) {
            MembershipRecorder recorder = new MembershipRecorder(log, slices, changes, position.horizon(), kind);
            int start = 0;
            for (int entry = 1; entry <= changes.size(); entry++) {
                if (entry == changes.size() || changes.getTable(entry) != changes.getTable(start)) {
                    recorder.recordTable(changes.getTable(start), start, entry);
                    start = entry;
                }
            }
        }
    }

    private void recordTable(int table, int start, int end) {
        Table definition = slices.getDefinition().schema().getTable(table);
        RowImages images = slices.getImages();
        RowReader reader = new RowReader(definition.columns());
        BitSet sharedAudience = null;
        int newPartitionCount = 0;
        for (int entry = start; entry < end; entry++) {
            BitSet audience = findAudience(entry);
            if (audience == null) {
                continue;
            }
            long address = changes.getOldAddress(entry);
            LogEvent event = new LogEvent(
                    horizon,
                    kind,
                    table,
                    RowWriter.encodeKey(definition, reader.wrap(images.readImage(address))),
                    kind == LogEvent.Kind.LOSS ? images.getCreatedHorizon(address) : 0);
            if (audience.cardinality() <= MAX_NARROW_AUDIENCE_SIZE
                    || log.hasPartition(audience)
                    || ++newPartitionCount <= MAX_NEW_PARTITION_COUNT) {
                log.appendEvent(event, audience, null);
            } else {
                if (sharedAudience == null) {
                    sharedAudience =
                            new MembershipRecorder(log, slices, changes, horizon, kind).uniteAudiences(entry, end);
                }
                log.appendEvent(event, sharedAudience, offices);
            }
        }
    }

    private BitSet uniteAudiences(int start, int end) {
        BitSet union = new BitSet();
        for (int entry = start; entry < end; entry++) {
            BitSet audience = findAudience(entry);
            if (audience != null) {
                union.or(audience);
            }
        }
        return union;
    }

    /** Returns the offices for which the entry is an event, or null if none. They are left in {@code offices} too. */
    private @Nullable BitSet findAudience(int entry) {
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
            offices[offices.length - 1] &= (1L << slices.getSlotLimit()) - 1;
            lastAudience = BitSet.valueOf(offices);
        }
        return lastAudience.isEmpty() ? null : lastAudience;
    }
}
