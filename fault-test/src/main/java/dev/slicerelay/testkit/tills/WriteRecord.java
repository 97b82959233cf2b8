package dev.slicerelay.testkit.tills;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.testkit.FileTrees;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Every write that the tills of a run have inserted, each outcome that they have seen, and the faults that excuse others. Thread-safe. */
public final class WriteRecord {
    private final Path logFile;
    private final Consumer<String> reportViolation;
    private final SortedMap<Long, Entry> entries = new TreeMap<>();
    private final Map<String, Long> lastReplacedSerials = new HashMap<>();
    private final Map<String, Long> lastCopiedSerials = new HashMap<>();
    private long lastSerial;
    private boolean isLosingHistory;

    /**
     * What is known of one write.
     *
     * @param previousSerial the write that was last in the outbox when this one was inserted, or 0
     * @param decision the first outcome that a till saw while no history could be lost
     * @param mayBeLost whether a primary whose history was then lost may have decided it, or supplied the rows that it names
     */
    record Entry(
            TillWrite write, long previousSerial, @Nullable OutboxRow decision, boolean mayBeLost) {}

    /** Creates a record that also appends each event to {@code logFile}. */
    public WriteRecord(Path logFile, Consumer<String> reportViolation) {
        this.logFile = logFile;
        this.reportViolation = reportViolation;
    }

    synchronized long allocateSerial() {
        return ++lastSerial;
    }

    public synchronized long getLastSerial() {
        return lastSerial;
    }

    /** Call before the commit, whose outcome may stay unknown. */
    synchronized void addWrite(String tillName, TillWrite write, long previousSerial) {
        entries.put(write.serial(), new Entry(write, previousSerial, null, isLosingHistory));
        logEvent(tillName + " inserts " + write + " after " + previousSerial + ": " + write.operations());
    }

    /** Forgets a write, so that any trace of it is a violation. */
    synchronized void addRollback(String tillName, long serial) {
        entries.remove(serial);
        logEvent(tillName + " rolls back " + TillWrite.ID_PREFIX + serial);
    }

    /** Records a change of what {@code tillName} shows, and reports it if it contradicts an earlier decision. */
    synchronized void addOutcome(String tillName, long serial, OutboxRow row) {
        Entry entry = getEntry(serial);
        logEvent(tillName + " shows " + entry.write() + " as " + row);
        if (row.isPending() || entry.mayBeLost()) {
            return;
        }
        if (entry.decision() == null) {
            entries.put(serial, new Entry(entry.write(), entry.previousSerial(), row, false));
        } else if (!entry.decision().equals(row)) {
            reportViolation(tillName + " shows " + entry.write() + " as " + row + ", after " + entry.decision());
        }
    }

    /** Records that a database of {@code officeId} was replaced by a backup, or by a copy of another device's. */
    synchronized void addReplacement(String tillName, String officeId, boolean isCopy) {
        logEvent(tillName + (isCopy ? " gets a copy of another device's database" : " is restored"));
        lastReplacedSerials.put(officeId, lastSerial);
        if (isCopy) {
            lastCopiedSerials.put(officeId, lastSerial);
        }
    }

    /** Runs {@code failover}, which loses commits of the source, and returns when all offices have left that history. */
    public void runLossOfHistory(Runnable failover) {
        synchronized (this) {
            logEvent("a failover begins");
            isLosingHistory = true;
            entries.replaceAll((_, entry) ->
                    entry.decision() == null ? new Entry(entry.write(), entry.previousSerial(), null, true) : entry);
        }
        failover.run();
        synchronized (this) {
            logEvent("the failover has ended");
            isLosingHistory = false;
        }
    }

    synchronized Entry getEntry(long serial) {
        return requireNonNull(entries.get(serial), () -> "No till has inserted write " + serial);
    }

    synchronized List<Entry> listEntries() {
        return List.copyOf(entries.values());
    }

    /** Returns whether {@code write} may be in a restored or copied outbox, which learns the outcome later than the rows. */
    synchronized boolean mayBeResent(TillWrite write) {
        return write.serial() <= lastReplacedSerials.getOrDefault(write.officeId(), 0L);
    }

    /** Returns whether two devices may have sent the write {@code serial} of {@code officeId}. */
    synchronized boolean mayBeCopied(String officeId, long serial) {
        return serial <= lastCopiedSerials.getOrDefault(officeId, 0L);
    }

    void reportViolation(String violation) {
        logEvent("VIOLATION: " + violation);
        reportViolation.accept(violation);
    }

    private synchronized void logEvent(String event) {
        FileTrees.appendLine(logFile, Instant.now() + " " + event);
    }
}
