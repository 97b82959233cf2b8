package dev.slicerelay.delivery;

import dev.slicerelay.delivery.DeliveryState.AwaitingAnswer;
import dev.slicerelay.delivery.DeliveryState.ProcessingAnswer;
import dev.slicerelay.protocol.Message;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Exchanges the queries and answers of a {@link Reconciliation} until it has planned a transfer. Owned by the link's thread. */
final class ReconciliationDriver {
    private final Link link;
    private final Executor planningExecutor;
    private final DeliveryStateMachine machine;
    private final SessionSlice slice;
    private final Consumer<DeliveryWork> resultHandler;

    private boolean comparedAllTables;

    ReconciliationDriver(
            Link link,
            Executor planningExecutor,
            DeliveryStateMachine machine,
            SessionSlice slice,
            Consumer<DeliveryWork> resultHandler) {
        this.link = link;
        this.planningExecutor = planningExecutor;
        this.machine = machine;
        this.slice = slice;
        this.resultHandler = resultHandler;
    }

    /** Returns whether this connection's last query belonged to a reconciliation of all tables, which counts as an audit. */
    boolean hasComparedAllTables() {
        return comparedAllTables;
    }

    void beginReconciliation(Reconciliation reconciliation) {
        sendQuery(reconciliation, new ComparisonExchange(link, reconciliation.getId()));
    }

    void onComparisonPage(Message.ComparisonPage page) {
        if (machine.getState() instanceof AwaitingAnswer(Reconciliation reconciliation, ComparisonExchange exchange)) {
            machine.recordProgress();
            byte[] answer = exchange.addPage(page);
            if (answer != null) {
                processAnswer(reconciliation, exchange, answer);
            }
        } else if (machine.getState() instanceof ProcessingAnswer processing) {
            // No query is outstanding, so this throws if the page belongs to the comparison.
            processing.exchange().addPage(page);
        }
    }

    private void sendQuery(Reconciliation reconciliation, ComparisonExchange exchange) {
        machine.setPhase(reconciliation.getPhase());
        comparedAllTables = !reconciliation.isPartial();
        machine.enterState(new AwaitingAnswer(reconciliation, exchange));
        exchange.sendQuery(reconciliation.getQuery());
    }

    private void processAnswer(Reconciliation reconciliation, ComparisonExchange exchange, byte[] answer) {
        DeliveryPlanner planner = slice.getPlanner();
        CompletableFuture<DeliveryWork> result = new DeliveryWork.Comparing(reconciliation)
                .continueOn(planningExecutor, () -> planner.processAnswer(reconciliation, answer));
        machine.enterState(new ProcessingAnswer(result, exchange));
        machine.continueAfter(result, true, next -> {
            if (next instanceof DeliveryWork.Comparing) {
                sendQuery(reconciliation, exchange);
            } else {
                exchange.sendEnd();
                resultHandler.accept(next);
            }
        });
    }
}
