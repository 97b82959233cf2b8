package dev.slicerelay.relay;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.admin.RelayOperations.Difference;
import dev.slicerelay.admin.RelayOperations.Verification;
import dev.slicerelay.delivery.DeliveryHub;
import dev.slicerelay.edge.control.RemoteEdge;
import dev.slicerelay.ledger.compare.DifferenceReport;
import dev.slicerelay.protocol.DeviceId;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.replica.Replica;
import dev.slicerelay.source.Source;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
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

    /** {@code edge} has the connection of the device with {@code key}, or is null if this relay has. */
    Verification verifyOffice(Replica.LoadedStore verified, String key, boolean repair, @Nullable RemoteEdge edge) {
        String officeId = DeviceId.parseKey(key).officeId();
        Function<Boolean, CompletableFuture<Verification>> auditor = repairs -> edge == null
                ? hub.auditOffice(key, repairs).thenApply(Verification::fromAudit)
                : CompletableFuture.supplyAsync(() -> edge.auditDevice(key, repairs), Thread.ofVirtual()::start);
        try {
            // Only a repair depends on the relay's result. Otherwise the comparisons run concurrently.
            CompletableFuture<Verification> startedAudit = repair ? null : auditor.apply(false);
            DifferenceReport relayReport = SourceVerifier.compareSlice(source, verified, officeId);
            boolean relayDiffers = relayReport.getDifferenceCount() > 0;
            List<Difference> differences =
                    new ArrayList<>(Verification.listDifferences(relayReport, Operation.DELETE, true));
            long relayDifferenceCount = relayReport.getDifferenceCount();
            DifferenceReport edgeReport =
                    edge == null || relayDiffers ? null : edge.compareSlice(verified.ledger(), officeId);
            if (edgeReport != null) {
                differences.addAll(Verification.listDifferences(edgeReport, Operation.INSERT, true));
                relayDifferenceCount += edgeReport.getDifferenceCount();
            }
            Verification audit =
                    (startedAudit == null ? auditor.apply(relayDifferenceCount == 0) : startedAudit).join();
            // A store that is known to be wrong must not serve any office, whether or not a repair was requested.
            if (relayDiffers) {
                LOG.error(
                        "Rebuilding, because the slice of office {} differs from the source in {} rows",
                        officeId,
                        relayDifferenceCount);
                requestRebuild.run();
            } else if (edge != null && relayDifferenceCount > 0) {
                LOG.error(
                        "The edge of office {} must rebuild, because it differs from this relay in {} rows",
                        officeId,
                        relayDifferenceCount);
                edge.requestRebuild();
            }
            differences.addAll(audit.differences());
            // A local trigger or writer can undo a repair, so only another audit confirms it.
            boolean isRepaired = repair
                    && relayDifferenceCount == 0
                    && audit.differenceCount() > 0
                    && auditor.apply(false).join().differenceCount() == 0;
            return new Verification(
                    audit.rowCount(), relayDifferenceCount + audit.differenceCount(), differences, isRepaired);
        } catch (SQLException e) {
            throw new IllegalStateException("cannot compute the slice at the source: " + e.getMessage(), e);
        } catch (CompletionException e) {
            throw new IllegalStateException(requireNonNull(e.getCause()).getMessage(), e);
        }
    }
}
