package dev.slicerelay.testkit.tills;

import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.Queries;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** An application at one device. It inserts writes into the outbox, and checks the snapshots that it reads. Thread-safe. */
public final class Till implements AutoCloseable {
    private static final String VIOLATIONS_QUERY = Queries.loadResource(Till.class, "find-violations.sql");
    private static final double ROLLBACK_PROBABILITY = 0.03;

    // ALTER TABLE ignores snapshots, so the tables are locked first. The timeout makes the till lose each deadlock.
    private static final String BEGIN_POSTGRES =
            "BEGIN ISOLATION LEVEL REPEATABLE READ; SET LOCAL lock_timeout = '200ms'; SET LOCAL jit = off;"
                    + " LOCK fault_test_till_product, fault_test_till_customer, fault_test_till_order, fault_test_till_line,"
                    + " fault_test_till_counter, fault_test_till_marker, fault_test_till_counter_merged, slicerelay_outbox IN ACCESS SHARE MODE";

    private final String name;
    private final String officeId;
    private final List<String> officeIds;
    private final Database database;
    private final WriteRecord record;
    private final RandomGenerator random;
    private final Lock lock = new ReentrantLock(true);

    /** The writes that the outbox must have, each as it was last seen. */
    private final Map<Long, OutboxRow> keptRows = new HashMap<>();

    private @Nullable Connection connection;
    private volatile boolean isLoaded;
    private long lastSale;
    private final LongAdder snapshotCount = new LongAdder();

    /** Creates the till of the device {@code name}. {@code officeIds} are those of {@code fault_test.office}, in order. */
    public Till(
            String name,
            String officeId,
            List<String> officeIds,
            Database database,
            WriteRecord record,
            RandomGenerator random) {
        this.name = name;
        this.officeId = officeId;
        this.officeIds = officeIds;
        this.database = database;
        this.record = record;
        this.random = random;
    }

    String getName() {
        return name;
    }

    public long getSnapshotCount() {
        return snapshotCount.sum();
    }

    /** Inserts one random write, unless the office has not loaded yet or its database is unavailable. */
    public void commitWrite() {
        // A write lock on the empty file would keep the office from switching it to WAL mode.
        var _ = isLoaded
                && tryTransaction("BEGIN IMMEDIATE", open -> {
                    TillWrite write = new WriteGenerator(open, random, officeIds, officeId, record.allocateSerial())
                            .generateWrite(lastSale);
                    List<String> lastIds = Queries.queryStrings(
                            open, "SELECT write_id FROM slicerelay_outbox ORDER BY sequence DESC LIMIT 1");
                    record.addWrite(name, write, lastIds.isEmpty() ? 0 : TillWrite.parseSerial(lastIds.getFirst()));
                    Queries.execute(
                            open,
                            "INSERT INTO slicerelay_outbox (write_id, operations) VALUES ('" + write.getId() + "', "
                                    + Queries.quoteLiteral(write.operations()) + ")");
                    if (random.nextDouble() < ROLLBACK_PROBABILITY) {
                        Queries.execute(open, "ROLLBACK");
                        record.addRollback(name, write.serial());
                        return;
                    }
                    Queries.execute(open, "COMMIT");
                    keptRows.put(write.serial(), new OutboxRow("pending", "", ""));
                    if (write.counterNumber() == TillWrite.MARKED_COUNTER) {
                        lastSale = write.serial();
                    }
                });
    }

    /** Checks one snapshot, and returns whether it could be read. */
    public boolean tryCheckSnapshot() {
        return tryTransaction("BEGIN", open -> {
            SequencedMap<Long, OutboxRow> outbox = OutboxRow.readAll(open);
            Queries.queryStrings(open, VIOLATIONS_QUERY.replace(":office_id", Queries.quoteLiteral(officeId)))
                    .forEach(violation -> record.reportViolation(name + " holds " + violation));
            checkMarkers(open, outbox);
            checkMergedCounters(open, outbox);
            Queries.execute(open, "COMMIT");
            updateKeptRows(outbox);
            snapshotCount.increment();
        });
    }

    /** A write's state and its rows change in one local transaction. */
    private void checkMarkers(Connection open, Map<Long, OutboxRow> outbox) throws SQLException {
        Set<Long> markers = new HashSet<>(
                Queries.queryRows(open, "SELECT serial FROM fault_test_till_marker", row -> row.getLong(1)));
        outbox.forEach((serial, row) -> {
            TillWrite write = record.getEntry(serial).write();
            boolean hasRows = markers.contains(serial);
            if (write.counterNumber() == TillWrite.MARKED_COUNTER
                    && hasRows != row.isApplied()
                    && !(row.isPending() && record.mayBeResent(write))) {
                record.reportViolation(name + " shows " + write + " as " + row.state()
                        + (hasRows ? " with" : " without") + " its rows");
            }
        });
    }

    private void checkMergedCounters(Connection open, Map<Long, OutboxRow> outbox) throws SQLException {
        Map<Integer, Long> pendingSums = outbox.entrySet().stream()
                .filter(row -> row.getValue().isPending())
                .map(row -> record.getEntry(row.getKey()).write())
                .collect(Collectors.groupingBy(TillWrite::counterNumber, Collectors.summingLong(TillWrite::serial)));
        for (int number : List.of(TillWrite.MARKED_COUNTER, TillWrite.PLAIN_COUNTER)) {
            List<String> differences = Queries.queryStrings(
                    open,
                    "SELECT serial_sum - (SELECT serial_sum FROM fault_test_till_counter WHERE number = " + number
                            + ") FROM fault_test_till_counter_merged WHERE number = " + number);
            long expected = pendingSums.getOrDefault(number, 0L);
            if (!differences.equals(List.of(Long.toString(expected)))) {
                record.reportViolation("The merged view of " + name + " adds " + differences + " to counter " + number
                        + ", but its pending writes add " + expected);
            }
        }
    }

    private void updateKeptRows(Map<Long, OutboxRow> outbox) {
        keptRows.keySet().stream()
                .filter(serial -> !outbox.containsKey(serial))
                .forEach(serial -> record.reportViolation(
                        name + " has lost " + record.getEntry(serial).write()));
        keptRows.keySet().retainAll(outbox.keySet());
        outbox.forEach((serial, row) -> {
            OutboxRow previous = keptRows.put(serial, row);
            if (!row.equals(previous)) {
                record.addOutcome(name, serial, row);
                WriteRecord.Entry entry = record.getEntry(serial);
                if (row.isPending() && previous != null && !entry.mayBeLost() && !record.mayBeResent(entry.write())) {
                    record.reportViolation(name + " shows " + entry.write() + " as pending again, after " + previous);
                }
            }
        });
    }

    /** Returns the outbox as it was last seen. */
    Map<Long, OutboxRow> getOutbox() {
        lock.lock();
        try {
            return Map.copyOf(keptRows);
        } finally {
            lock.unlock();
        }
    }

    /** Returns whether a snapshot could be read, and showed no write up to {@code lastSerial} as pending. */
    public boolean hasOutcomes(long lastSerial) {
        return tryCheckSnapshot()
                && getOutbox().entrySet().stream()
                        .noneMatch(row ->
                                row.getKey() <= lastSerial && row.getValue().isPending());
    }

    /** Copies the SQLite database to {@code file} with the online backup API. */
    public void backUpDatabase(Path file) {
        lock.lock();
        try {
            database.execute("backup to " + Queries.quoteIdentifier(file.toString()));
        } finally {
            lock.unlock();
        }
    }

    /** Runs {@code replaceFiles} with no connection open, while the office is down. Only the new file's writes must then be kept. */
    public void replaceDatabase(boolean isCopy, Runnable replaceFiles) {
        lock.lock();
        try {
            close();
            replaceFiles.run();
            record.addReplacement(name, officeId, isCopy);
            keptRows.clear();
            isLoaded = false;
            lastSale = 0;
            var _ = tryCheckSnapshot();
        } finally {
            lock.unlock();
        }
    }

    /** Returns false after a failure that an application must expect, and throws after any other. */
    private boolean tryTransaction(String sqliteBegin, Queries.ConnectionAction action) {
        lock.lock();
        try {
            if (connection == null) {
                connection = database.connect();
            }
            Queries.execute(connection, database.isSqlite() ? sqliteBegin : BEGIN_POSTGRES);
            isLoaded = isLoaded
                    || !Queries.queryStrings(connection, "SELECT 1 FROM fault_test_till_counter")
                            .isEmpty();
            if (isLoaded) {
                action.run(connection);
            } else {
                Queries.execute(connection, "ROLLBACK");
            }
            return isLoaded;
        } catch (SQLException e) {
            close();
            String message = String.valueOf(e.getMessage());
            if (!Queries.isTransient(e) && (isLoaded || !message.matches("(?s).*(no such table|does not exist).*"))) {
                throw new IllegalStateException("The till at " + name + " failed: " + message, e);
            }
            return false;
        } finally {
            lock.unlock();
        }
    }

    @Override
    public void close() {
        lock.lock();
        try (Connection _ = connection) {
            connection = null;
        } catch (SQLException e) {
            throw new IllegalStateException("Cannot close " + database.getTarget(), e);
        } finally {
            lock.unlock();
        }
    }
}
