package dev.slicerelay.relay;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.admin.RelayOperations.Difference;
import dev.slicerelay.admin.RelayOperations.DifferenceKind;
import dev.slicerelay.admin.RelayOperations.Verification;
import dev.slicerelay.delivery.AuditResult;
import dev.slicerelay.delivery.DeliveryHub;
import dev.slicerelay.ledger.compare.DifferenceReport;
import dev.slicerelay.replica.Replica;
import dev.slicerelay.source.Source;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compares an office with this relay and this relay with the source, and rebuilds a relay that differs. Thread-safe. */
final class OfficeVerifier {
    private static final Logger LOG = LoggerFactory.getLogger(OfficeVerifier.class);

    private final Source source;
    private final DeliveryHub hub;
    private final Runnable requestRebuild;

    OfficeVerifier(Source source, DeliveryHub hub, Runnable requestRebuild) {
        this.source = source;
        this.hub = hub;
        this.requestRebuild = requestRebuild;
    }

    Verification verifyOffice(Replica.LoadedStore verified, String officeId, boolean repair) {
        try {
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
                    repair && !relayDiffers && differenceCount > 0 && isOfficeExact(officeId));
        } catch (SQLException e) {
            throw new IllegalStateException("cannot compute the slice at the source: " + e.getMessage(), e);
        } catch (CompletionException e) {
            throw new IllegalStateException(requireNonNull(e.getCause()).getMessage(), e);
        }
    }

    /** A local trigger or writer can undo a repair, so only another audit confirms it. */
    private boolean isOfficeExact(String officeId) {
        return hub.auditOffice(officeId, false).join().differences().getDifferenceCount() == 0;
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
}
