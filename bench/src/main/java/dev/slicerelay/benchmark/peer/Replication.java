package dev.slicerelay.benchmark.peer;

import dev.slicerelay.benchmark.measure.DeliveryLog;
import dev.slicerelay.benchmark.measure.HorizonLog;
import dev.slicerelay.finvale.Transaction;
import dev.slicerelay.testkit.Database;
import java.sql.SQLException;
import java.util.Map;

/** A running replication system whose offices are loaded. */
interface Replication extends Transaction.Runner, AutoCloseable {
    /** Waits until every office has durably applied {@code broadcast}, and with it all earlier transactions. */
    void waitForOffices(Transaction.Commit broadcast) throws SQLException;

    /** Returns the position, in the unit of {@link #readDeliveryLogs}, of a transaction that has been waited for. */
    HorizonLog.Entry findHorizon(long transactionId);

    Map<Integer, DeliveryLog> readDeliveryLogs();

    Database getOfficeDatabase(int office);

    /** Returns the rules file that defines what the offices must hold. */
    String getRules();
}
