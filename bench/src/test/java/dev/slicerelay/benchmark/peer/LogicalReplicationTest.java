package dev.slicerelay.benchmark.peer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.benchmark.deploy.Options;
import dev.slicerelay.benchmark.deploy.SourceHost;
import dev.slicerelay.finvale.Dataset;
import dev.slicerelay.finvale.PeakLoad;
import dev.slicerelay.finvale.Transaction;
import dev.slicerelay.finvale.TransactionMix;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.PostgresServer;
import dev.slicerelay.testkit.oracle.SliceOracle;
import java.sql.Connection;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class LogicalReplicationTest {
    @Test
    void rowFiltersDeliverTheSlicesOfTheRulesThroughLoadAndReassignments() throws Exception {
        Options options = new Options();
        new CommandLine(options)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .parseArgs("smoke", "--launcher=unused", "--rows=60000", "--offices=3", "--gainers=1", "--losers=1");
        Dataset dataset = new Dataset(options.createScale());
        try (SourceHost host = new SourceHost(options, LogicalReplication.getPublisherSettings(3));
                PostgresServer officeServer = PostgresServer.start()) {
            host.generateRows(dataset);
            Database source = host.getDatabase();
            try (Replication replication = new LogicalReplication(dataset, host, officeServer);
                    Connection connection = PeakLoad.openClient(source)) {
                CountDownLatch commits = new CountDownLatch(100);
                try (PeakLoad _ = new PeakLoad(
                        source,
                        new TransactionMix(dataset, source),
                        options.createLoadSettings(20),
                        replication,
                        _ -> commits.countDown())) {
                    replication.runTransaction(
                            Transaction.createMove(dataset.getMoves().getFirst()), connection);
                    replication.runTransaction(
                            Transaction.createCustomerReassignment(new long[] {1, 2, 3, 4}, 2), connection);
                    assertThat(commits.await(1, TimeUnit.MINUTES)).isTrue();
                }
                replication.waitForOffices(replication.runTransaction(Transaction.createBroadcast(), connection));

                SliceOracle oracle = new SliceOracle(source, replication.getRules());
                for (Integer office : dataset.getOffices()) {
                    assertThat(oracle.compareOffice(office.toString(), replication.getOfficeDatabase(office))
                                    .differences())
                            .isEmpty();
                }
            }
        }
    }
}
