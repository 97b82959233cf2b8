package dev.slicerelay.delivery;

import dev.slicerelay.delivery.Reconciliation.Scope;
import dev.slicerelay.delivery.SessionStatus.Phase;
import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.ledger.plan.Plan;
import dev.slicerelay.ledger.plan.RecentChanges;
import dev.slicerelay.ledger.window.SliceView;
import dev.slicerelay.model.Position;
import dev.slicerelay.protocol.Message;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/** Turns one office's differences in the ledger into {@link DeliveryWork}. It has no mutable state, so workers may call it. */
final class DeliveryPlanner {
    private final Ledger ledger;
    private final ChunkEncoder encoder;
    private final String officeId;
    private final LongSupplier idGenerator;

    DeliveryPlanner(Ledger ledger, ChunkEncoder encoder, String officeId, LongSupplier idGenerator) {
        this.ledger = ledger;
        this.encoder = encoder;
        this.officeId = officeId;
        this.idGenerator = idGenerator;
    }

    /** Returns whether the work of an earlier session applies to the office that sent {@code hello}. */
    boolean canResume(DeliveryWork work, Message.Hello hello) {
        Position position = hello.report().position();
        return switch (work) {
            case DeliveryWork.None _ -> false;
            case DeliveryWork.Sending(Transfer transfer, var _) ->
                transfer.isResumableBy(hello)
                        && transfer.getLedger().equals(ledger)
                        && transfer.getFrom().equals(position);
            case DeliveryWork.Comparing(Reconciliation reconciliation) ->
                hello.transferId() == reconciliation.getId()
                        && reconciliation.getLedger().equals(ledger)
                        && reconciliation.getFrom().equals(position);
        };
    }

    DeliveryWork createReconciliation(Position from) {
        return createReconciliation(from, new Scope.AllTables());
    }

    /** Compares {@code tableSets} and the tables that the ledger cannot catch up from {@code from}, or all tables if that is none. */
    DeliveryWork createPartialReconciliation(Position from, BitSet... tableSets) {
        BitSet tables = ledger.findTablesToCompare(from);
        Arrays.stream(tableSets).forEach(tables::or);
        return createReconciliation(from, tables.isEmpty() ? new Scope.AllTables() : new Scope.SomeTables(tables));
    }

    /** Takes ownership of {@code view}, which is at the office's position, and scans it. */
    DeliveryWork createRepair(Position from, SliceView view, BitSet tables) {
        DeliveryWork work = createReconciliation(from, new Scope.Repair(tables, view));
        try {
            // A revoked view could not be opened again, because the office's position does not advance meanwhile.
            ledger.detachView(view);
            return work;
        } catch (RuntimeException e) {
            work.close();
            throw e;
        }
    }

    private DeliveryWork createReconciliation(Position from, Scope scope) {
        return new DeliveryWork.Comparing(new Reconciliation(ledger, officeId, from, idGenerator.getAsLong(), scope));
    }

    long createTransferId() {
        return idGenerator.getAsLong();
    }

    /** Takes ownership of {@code plan}, which has few rows. */
    DeliveryWork createInlineTransfer(Position from, Plan plan) {
        return createTransfer(from, Transfer.INLINE_ID, Phase.LIVE, plan);
    }

    /** Plans a live delivery, and closes {@code changes}. */
    DeliveryWork planRecentChanges(Position from, RecentChanges changes) {
        try (changes) {
            return createTransfer(from, idGenerator.getAsLong(), Phase.LIVE, ledger.planRecentChanges(changes));
        }
    }

    /** Returns the executor for the catch-up from {@code from}, which depends on its size. */
    Executor createCatchUpExecutor(DeliveryRuntime runtime, Position from) {
        return task -> {
            // A failure of the estimate recurs in the task, which reports it.
            var _ = CompletableFuture.runAsync(
                    () -> {
                        boolean isSmall = true;
                        try {
                            isSmall = ledger.isSmallCatchUp(officeId, from);
                        } finally {
                            Executor executor = isSmall ? Runnable::run : runtime.planningExecutor();
                            executor.execute(task);
                        }
                    },
                    runtime.catchUpExecutor());
        };
    }

    /** Plans the changes after {@code cursor}, or a reconciliation if the ledger no longer has them. */
    DeliveryWork planCatchUp(Position from, Position cursor) {
        Plan plan = ledger.planCatchUp(officeId, cursor);
        return plan == null
                ? createPartialReconciliation(from)
                : createTransfer(from, idGenerator.getAsLong(), Phase.CATCHING_UP, plan);
    }

    /** Extends a stale transfer to the present, or replaces it with a reconciliation if the ledger no longer has the changes. */
    DeliveryWork appendCatchUp(Transfer transfer) {
        if (transfer.appendCatchUp()) {
            return new DeliveryWork.Sending(transfer);
        }
        transfer.close();
        return createReconciliation(transfer.getFrom());
    }

    /** Returns the reconciliation if it has another query. Otherwise closes it, and returns the transfer of the difference. */
    DeliveryWork processAnswer(Reconciliation reconciliation, byte[] answer) {
        Plan plan = reconciliation.processAnswer(answer);
        if (plan == null) {
            return new DeliveryWork.Comparing(reconciliation);
        }
        reconciliation.close();
        Transfer transfer = new Transfer(
                ledger,
                encoder,
                officeId,
                reconciliation.getFrom(),
                reconciliation.getId(),
                reconciliation.getPhase(),
                plan);
        transfer.setDiscardedRows(reconciliation.getDiscardedRows());
        if (reconciliation.isRepair()) {
            transfer.markAsRepair();
        }
        return new DeliveryWork.Sending(transfer);
    }

    private DeliveryWork createTransfer(Position from, long transferId, Phase phase, Plan plan) {
        return new DeliveryWork.Sending(new Transfer(ledger, encoder, officeId, from, transferId, phase, plan));
    }
}
