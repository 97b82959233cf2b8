package dev.slicerelay.relay;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.admin.RelayOperations;
import dev.slicerelay.closure.RowExplanation;
import dev.slicerelay.delivery.AuditResult;
import dev.slicerelay.delivery.DeliveryHub;
import dev.slicerelay.delivery.SessionStatus;
import dev.slicerelay.ledger.DifferenceReport;
import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.ledger.PastSliceScanner;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.PostgresText;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.source.Source;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers operators from this process's replica and sessions. */
final class LocalOperations implements RelayOperations {
    private static final Logger LOG = LoggerFactory.getLogger(LocalOperations.class);

    private final Source source;
    private final Replica replica;
    private final DeliveryHub hub;
    private final Runnable requestRebuild;

    LocalOperations(Source source, Replica replica, DeliveryHub hub, Runnable requestRebuild) {
        this.source = source;
        this.replica = replica;
        this.hub = hub;
        this.requestRebuild = requestRebuild;
    }

    @Override
    public RelayState getState() {
        return replica.getState();
    }

    @Override
    public List<SessionStatus> listSessions() {
        return hub.listSessions();
    }

    @Override
    public boolean retryParked(String officeId) {
        return hub.retryParked(officeId);
    }

    @Override
    public Map<String, Long> countLedgerRows(String officeId, Position position) {
        Ledger ledger = requireContents().ledger();
        List<Table> tables = ledger.getSchema().tables();
        long[] rowCounts = new long[tables.size()];
        scanLedger(ledger, officeId, position, (table, _) -> rowCounts[table]++);
        Map<String, Long> result = new LinkedHashMap<>();
        for (int table = 0; table < rowCounts.length; table++) {
            result.put(tables.get(table).getDisplayName(), rowCounts[table]);
        }
        return result;
    }

    @Override
    public void listLedgerKeys(String officeId, Position position, String table, Consumer<List<String>> consumer) {
        Ledger ledger = requireContents().ledger();
        int tableIndex = ledger.getSchema().resolveTable(table);
        scanLedger(ledger, officeId, position, (index, key) -> {
            if (index == tableIndex) {
                consumer.accept(PostgresText.formatKey(ledger.getSchema().getTable(index), key.get()));
            }
        });
    }

    @Override
    public RowExplanation explainRow(String officeId, String table, List<String> key) {
        Replica.Contents contents = requireContents();
        Schema schema = contents.ledger().getSchema();
        int tableIndex = schema.resolveTable(table);
        byte[] encodedKey = PostgresText.parseKey(schema.getTable(tableIndex), key);
        contents.readLock().lock();
        try {
            return contents.mirror().explainRow(contents.mirror().findOfficeSlot(officeId), tableIndex, encodedKey);

        } finally {
            contents.readLock().unlock();
        }
    }

    @Override
    public Verification verifyOffice(String officeId, boolean repair) {
        try {
            Replica.Contents verified = requireContents();
            // Only a repair depends on the relay's result. Otherwise the two comparisons run concurrently.
            CompletableFuture<AuditResult> startedAudit = repair ? null : hub.auditOffice(officeId, false);
            DifferenceReport relayReport = SourceVerifier.compareSlice(source, verified, officeId);
            boolean relayDiffers = relayReport.getDifferenceCount() > 0;
            AuditResult audit = (startedAudit == null ? hub.auditOffice(officeId, !relayDiffers) : startedAudit).join();
            if (relayDiffers) {
                // A store that is known to be wrong must not serve any office, whether or not a repair was requested.
                LOG.error(
                        "Rebuilding, because the slice of office {} differs from the source in {} rows",
                        officeId,
                        relayReport.getDifferenceCount());
                requestRebuild.run();
            }
            long differenceCount =
                    relayReport.getDifferenceCount() + audit.differences().getDifferenceCount();
            return new Verification(
                    audit.officeRowCount(),
                    differenceCount,
                    Stream.concat(listDifferences(relayReport, true), listDifferences(audit.differences(), false))
                            .toList(),
                    repair && !relayDiffers && differenceCount > 0);
        } catch (SQLException e) {
            throw new IllegalStateException("cannot compute the slice at the source: " + e.getMessage(), e);
        } catch (CompletionException e) {
            throw new IllegalStateException(requireNonNull(e.getCause()).getMessage(), e);
        }
    }

    private static Stream<Difference> listDifferences(DifferenceReport report, boolean inRelay) {
        return report.getSamples().stream()
                .map(sample -> new Difference(
                        sample.table(),
                        sample.key(),
                        switch (sample.operation()) {
                            case INSERT -> inRelay ? DifferenceKind.EXTRA : DifferenceKind.MISSING;
                            case DELETE -> inRelay ? DifferenceKind.MISSING : DifferenceKind.EXTRA;
                            case UPDATE -> DifferenceKind.CHANGED;
                        },
                        inRelay));
    }

    private static void scanLedger(
            Ledger ledger, String officeId, Position position, PastSliceScanner.KeyConsumer consumer) {
        if (!position.equals(Position.NONE)
                && !PastSliceScanner.scanKeys(ledger, officeId, position.horizon(), consumer)) {
            throw new IllegalStateException("the relay's log does not reach back to horizon " + position.horizon()
                    + " of office " + officeId + "; the office will be reconciled when it connects");
        }
    }

    private Replica.Contents requireContents() {
        Replica.Contents contents = replica.getContents();
        if (contents == null) {
            throw new IllegalStateException(
                    "the relay is not ready: " + replica.getState().detail());
        }
        return contents;
    }
}
