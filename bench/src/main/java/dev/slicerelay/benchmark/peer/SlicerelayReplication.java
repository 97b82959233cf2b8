package dev.slicerelay.benchmark.peer;

import dev.slicerelay.benchmark.deploy.LocalDeployment;
import dev.slicerelay.benchmark.measure.ClockOffset;
import dev.slicerelay.benchmark.measure.DeliveryLog;
import dev.slicerelay.benchmark.measure.HorizonLog;
import dev.slicerelay.benchmark.measure.PeriodicTask;
import dev.slicerelay.finvale.Dataset;
import dev.slicerelay.finvale.Transaction;
import dev.slicerelay.testkit.Database;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;

/** The product, on the unmodified Finvale schema. */
final class SlicerelayReplication implements Replication {
    private final Dataset dataset;
    private final LocalDeployment deployment;
    private final HorizonLog horizons;
    private final PeriodicTask horizonReader;

    /** Starts the nodes of {@code deployment}, and returns when the offices are loaded. */
    SlicerelayReplication(Dataset dataset, LocalDeployment deployment) throws Exception {
        this.dataset = dataset;
        this.deployment = deployment;
        deployment.startNodes();
        horizons = new HorizonLog(deployment.getProduct().getSource());
        horizonReader = new PeriodicTask(horizons::readNewHorizons);
    }

    @Override
    public Transaction.Commit runTransaction(Transaction transaction, Connection connection) throws SQLException {
        return transaction.executeOn(connection);
    }

    @Override
    public void waitForOffices(Transaction.Commit broadcast) throws SQLException {
        deployment.getProduct().waitForOffices(dataset.getOffices());
        horizons.readNewHorizons();
    }

    @Override
    public HorizonLog.Entry findHorizon(long transactionId) {
        return horizons.findHorizon(transactionId);
    }

    @Override
    public Map<Integer, DeliveryLog> readDeliveryLogs() {
        return deployment.getOfficeHost().readDeliveryLogs(ClockOffset.SAME_MACHINE);
    }

    @Override
    public Database getOfficeDatabase(int office) {
        return deployment.getOfficeHost().getDatabase(office);
    }

    @Override
    public String getRules() {
        return Dataset.readRules();
    }

    @Override
    public void close() {
        horizonReader.close();
    }
}
