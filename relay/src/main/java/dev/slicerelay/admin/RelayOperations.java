package dev.slicerelay.admin;

import dev.slicerelay.delivery.ConfirmedPosition;
import dev.slicerelay.delivery.SessionStatus;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.TableIds;
import dev.slicerelay.model.Warning;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** What operators can ask of a running relay. Thread-safe; the methods that read rows block. */
public interface RelayOperations {
    /**
     * The state of the relay.
     *
     * @param detail why the relay is not ready and what to do, or empty
     * @param changeCount the number of row changes received since the process started
     */
    record RelayState(
            boolean ready, String detail, Position position, long rowCount, long changeCount, long memoryBytes) {
        public RelayState withDetail(String newDetail) {
            return new RelayState(ready, newDetail, position, rowCount, changeCount, memoryBytes);
        }
    }

    /** How a row differs from the slice. */
    enum DifferenceKind {
        MISSING,
        EXTRA,
        CHANGED,
        /** The slice lacks the whole table. Only {@link #findLostRows} reports it, with an empty key. */
        EXTRA_TABLE,
        /** The slice lacks a column. Only {@link #findLostRows} reports it, with the column's name as the key. */
        EXTRA_COLUMN
    }

    /** One differing row. {@code inRelay} is true if the relay differs from the source, and false if the office does. */
    record Difference(String table, List<String> key, DifferenceKind kind, boolean inRelay) {}

    /** The result of a verification, with at most the first 1,000 of {@code differenceCount} differences. */
    record Verification(long rowCount, long differenceCount, List<Difference> differences, boolean repaired) {}

    RelayState getState();

    List<SessionStatus> listSessions();

    /** Returns the warnings that only a relay can detect. It is called several times a second, and must not block. */
    default List<Warning> listWarnings() {
        return List.of();
    }

    /** Returns the relay's latest horizon, and when it last included every committed change. */
    Optional<ConfirmedPosition> findConfirmedPosition();

    /** Returns the latest horizon at which the office's slice is known to be as at {@code position}. Never blocks. */
    Position skipUnrelatedHorizons(String officeId, Position position);

    /** Asks a connected office to retry now. Returns false if it is not connected to this relay. */
    boolean retryParked(String officeId);

    /** Makes the office send its exception list again, if it is connected to this relay. */
    default void requestExceptionList(String officeId) {}

    /** Returns the tables of the relay's schema. */
    TableIds listTables();

    /** Counts the office's slice by table display name, at its position if this relay can, else at the latest horizon. */
    Map<String, Long> countLedgerRows(String officeId, Position position);

    /** Lists the keys that {@link #countLedgerRows} counts, each as its values in PostgreSQL's text form. */
    void listLedgerKeys(String officeId, Position position, String table, Consumer<List<String>> consumer);

    RowStatus explainRow(String officeId, String table, List<String> key);

    /** Compares a connected office with this relay, and this relay with the source. */
    Verification verifyOffice(String officeId, boolean repair);

    /**
     * Waits for the office's next connection, and reports the tables, columns and rows that it holds and its slice at the source lacks or has in
     * another version. It changes neither side. {@code parts} may throw to cancel the search.
     */
    void findLostRows(String officeId, Consumer<List<Difference>> parts);
}
