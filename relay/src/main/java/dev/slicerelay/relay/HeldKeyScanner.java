package dev.slicerelay.relay;

import dev.slicerelay.admin.FleetStatus;
import dev.slicerelay.admin.OfficeExceptions;
import dev.slicerelay.admin.OfficeStatus;
import dev.slicerelay.capture.History;
import dev.slicerelay.capture.horizon.Installation;
import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.ledger.PastSliceScanner;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.TableIds;
import dev.slicerelay.protocol.DeviceId;
import dev.slicerelay.source.Source;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntPredicate;

/** Lists the keys that an office holds at {@code position}, if the ledger determines them. */
record HeldKeyScanner(Source source, Ledger ledger, DeviceId device, Position position) {
    /** Another relay may have delivered {@code position} before this one has read it. */
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(3);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    /** Passes the keys of {@code tables} to {@code consumer}, or passes none and returns why they are unknown. */
    Optional<String> scanKeys(IntPredicate tables, PastSliceScanner.KeyConsumer consumer) throws SQLException {
        if (position.equals(Position.NONE)) {
            return Optional.empty();
        }
        History history = Installation.readHistory(source);
        boolean isInHistory = history.containsPosition(position) && history.containsPosition(ledger.getHead());
        if (isInHistory && !awaitPosition()) {
            return Optional.of("the relay has not reached horizon " + position.horizon() + " of office " + device);
        }
        if (!isInHistory || !ledger.matchesPosition(position)) {
            return Optional.of("office " + device + " is at a horizon of another history of the source;"
                    + " 'slicerelay accept-history --dry-run' compares its rows");
        }
        if (ledger.findTablesToCompare(position).stream().anyMatch(tables) && hasUnlistedRows()) {
            return Optional.of(describeMissedChange());
        }
        boolean isLogged = PastSliceScanner.scanKeys(ledger, device.officeId(), position.horizon(), (table, key) -> {
            if (tables.test(table)) {
                consumer.accept(table, key);
            }
        });
        return isLogged
                ? Optional.empty()
                : Optional.of("the relay's log does not reach back to horizon " + position.horizon() + " of office "
                        + device + "; the office will be reconciled when it connects");
    }

    /** Returns the reason if the office holds more than the {@code listedCount} rows of all tables, as after a table's removal. */
    Optional<String> checkRowCount(long listedCount) throws SQLException {
        OfficeStatus office =
                FleetStatus.read(source).findOffice(device.formatKey()).orElse(null);
        if (office == null
                || position.equals(Position.NONE)
                || position.horizon() >= ledger.getHead().horizon()
                || !office.position().equals(position)) {
            return Optional.empty();
        }
        AtomicLong addedCount = new AtomicLong();
        // The list of an office that receives deliveries may be of a later position.
        boolean isListCurrent = (!office.connected() || !office.pauseReason().isEmpty())
                && OfficeExceptions.scanRenamedEntries(
                                source,
                                device.formatKey(),
                                true,
                                TableIds.fromSchema(ledger.getSchema()),
                                (_, entry) -> addedCount.addAndGet(entry.countAddedRows()))
                        .isEmpty();
        return office.rowCount() > listedCount + (isListCurrent ? addedCount.get() : office.countExceptions())
                ? Optional.of(describeMissedChange())
                : Optional.empty();
    }

    private String describeMissedChange() {
        return "office " + device + " has not applied a change of tables or keys, so the relay cannot list its rows";
    }

    private boolean awaitPosition() {
        long startNanos = System.nanoTime();
        while (ledger.getHead().horizon() < position.horizon()) {
            if (System.nanoTime() - startNanos > CATCH_UP_TIMEOUT.toNanos()) {
                return false;
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
        return true;
    }

    /** The ledger has no earlier rows of a table with a new key, as of a new table. The office's row count distinguishes them. */
    private boolean hasUnlistedRows() throws SQLException {
        AtomicLong listedCount = new AtomicLong();
        return !PastSliceScanner.scanKeys(
                        ledger, device.officeId(), position.horizon(), (_, _) -> listedCount.incrementAndGet())
                || FleetStatus.read(source)
                        .findOffice(device.formatKey())
                        .filter(office -> office.rowCount() + office.parkedCount() + office.heldCount()
                                <= listedCount.get() + office.retainedCount())
                        .isEmpty();
    }
}
