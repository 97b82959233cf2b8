package dev.slicerelay.ledger.proof;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Optional;

/**
 * Every change of the selection of one table's rows after {@link #getFirstHorizon}, in the order of their horizons. A subject is the hash of
 * an office id and a key. Not thread-safe.
 */
final class SelectionEvents {
    private static final int NO_EVENT = -1;

    private final long firstHorizon;
    private final LongArrayList subjects = new LongArrayList();

    /** Negative for the end of a selection. */
    private final LongArrayList signedHorizons = new LongArrayList();

    private final IntArrayList previousEvents = new IntArrayList();
    private final Long2IntOpenHashMap lastEvents = new Long2IntOpenHashMap();

    SelectionEvents(long firstHorizon) {
        this.firstHorizon = firstHorizon;
        lastEvents.defaultReturnValue(NO_EVENT);
    }

    long getFirstHorizon() {
        return firstHorizon;
    }

    int size() {
        return subjects.size();
    }

    void addEvent(long subject, long horizon, boolean isEnd) {
        previousEvents.add(lastEvents.put(subject, size()));
        subjects.add(subject);
        signedHorizons.add(isEnd ? -horizon : horizon);
    }

    /** Returns whether the subject was selected at {@code horizon}, or nothing if that has not changed since. */
    Optional<Boolean> findSelection(long subject, long horizon) {
        Optional<Boolean> wasSelected = Optional.empty();
        for (int event = lastEvents.get(subject);
                event != NO_EVENT && getHorizon(event) > horizon;
                event = previousEvents.getInt(event)) {
            wasSelected = Optional.of(isEnd(event));
        }
        return wasSelected;
    }

    /** Returns at most the later half. It must not be empty. */
    SelectionEvents copyLaterHalf() {
        return copyRange(getHorizon(size() / 2), Long.MAX_VALUE);
    }

    SelectionEvents copyRange(long afterHorizon, long lastHorizon) {
        SelectionEvents copy = new SelectionEvents(afterHorizon);
        for (int event = 0; event < size() && getHorizon(event) <= lastHorizon; event++) {
            if (getHorizon(event) > afterHorizon) {
                copy.addEvent(subjects.getLong(event), getHorizon(event), isEnd(event));
            }
        }
        return copy;
    }

    private long getHorizon(int event) {
        return Math.abs(signedHorizons.getLong(event));
    }

    private boolean isEnd(int event) {
        return signedHorizons.getLong(event) < 0;
    }

    void writeEvents(ByteWriter output) {
        output.writeVarint(firstHorizon);
        output.writeVarint(size());
        for (int event = 0; event < size(); event++) {
            output.writeFixedLong(subjects.getLong(event));
            output.writeSigned(signedHorizons.getLong(event));
        }
    }

    static SelectionEvents readEvents(ByteReader input) {
        SelectionEvents events = new SelectionEvents(input.readVarint());
        for (int count = input.readLength(); count > 0; count--) {
            long subject = input.readFixedLong();
            long signedHorizon = input.readSigned();
            events.addEvent(subject, Math.abs(signedHorizon), signedHorizon < 0);
        }
        return events;
    }
}
