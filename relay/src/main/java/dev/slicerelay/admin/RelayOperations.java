package dev.slicerelay.admin;

import dev.slicerelay.delivery.AuditResult;
import dev.slicerelay.ledger.compare.DifferenceReport;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.TableIds;
import dev.slicerelay.protocol.DeviceId;
import dev.slicerelay.protocol.Operation;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** What operators can ask of a running relay. Thread-safe; the methods that read rows block. */
public interface RelayOperations extends NodeOperations, SessionHost {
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
        /** The slice lacks the whole table. Only {@link SessionHost#findLostRows} reports it, with an empty key. */
        EXTRA_TABLE,
        /** The slice lacks a column. Only {@link SessionHost#findLostRows} reports it, with the column's name as the key. */
        EXTRA_COLUMN,
        /** The office will send a lost write again. Only {@link SessionHost#findLostRows} reports it, with its id and operations as the key. */
        RESENT_WRITE,
        /** A row that differs, and that such a write has inserted or updated. */
        RESENT_ROW
    }

    /** One differing row. {@code inRelay} is true if the relay differs from the source, and false if the office does. */
    record Difference(String table, List<String> key, DifferenceKind kind, boolean inRelay) {}

    /** The result of a verification, with at most the first 1,000 of {@code differenceCount} differences. */
    record Verification(long rowCount, long differenceCount, List<Difference> differences, boolean repaired) {
        public static Verification fromAudit(AuditResult audit) {
            return new Verification(
                    audit.officeRowCount(),
                    audit.differences().getDifferenceCount(),
                    listDifferences(audit.differences(), Operation.INSERT, false),
                    false);
        }

        /** Returns the rows of {@code report}, in which {@code missingOperation} repairs a row that the compared node lacks. */
        public static List<Difference> listDifferences(
                DifferenceReport report, Operation missingOperation, boolean inRelay) {
            return report.getSamples().stream()
                    .map(sample -> new Difference(
                            sample.table(),
                            sample.key(),
                            sample.operation() == Operation.UPDATE
                                    ? DifferenceKind.CHANGED
                                    : sample.operation() == missingOperation
                                            ? DifferenceKind.MISSING
                                            : DifferenceKind.EXTRA,
                            inRelay))
                    .toList();
        }
    }

    /** Returns the tables of the relay's schema. */
    TableIds listTables();

    /** Counts the office's slice by table display name, at its position if this relay can, else at the latest horizon. */
    Map<String, Long> countLedgerRows(DeviceId device, Position position);

    /** Lists the keys that {@link #countLedgerRows} counts, each as its values in PostgreSQL's text form. */
    void listLedgerKeys(DeviceId device, Position position, String table, Consumer<List<String>> consumer);

    RowStatus explainRow(DeviceId device, String table, List<String> key);

    /** Returns the edge with the {@link EdgeStatus#name}, which follows this relay directly or through another. */
    default SessionHost getEdge(String edgeName) {
        throw new IllegalStateException("this relay serves no edges");
    }
}
