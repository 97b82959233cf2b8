package dev.slicerelay.system.office;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.office.Office;
import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.ShopSchema;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.Polling;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Listeners learn of every change. One that throws stops neither replication nor the other listeners. */
class EmbeddedListenerTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    static Stream<Throwable> listFailures() {
        return Stream.of(new SQLException("expected"), new IOException("expected"), new AssertionError("expected"));
    }

    @ParameterizedTest
    @MethodSource("listFailures")
    void laterListenerGetsEachDelivery(Throwable failure) {
        LocalCluster cluster = fixture.getCluster();
        ShopSchema.install(fixture);
        Database database = cluster.createOfficeDatabase("1", DatabaseKind.SQLITE);
        AtomicInteger deliveryCount = new AtomicInteger();
        try (Office _ = Office.builder()
                .relays(cluster.startRelay().getAddress())
                .tokenFile(cluster.getDirectory().resolve("tokens/1.token"))
                .database(database.getTarget())
                .listener(_ -> throwUnchecked(failure))
                .listener(_ -> deliveryCount.incrementAndGet())
                .start()) {
            Polling.waitUntil("the first load", ClusterFixture.TIMEOUT, () -> deliveryCount.get() == 1);
            fixture.commitSql(ShopSchema.formatCustomerInsert(1, 1));
            Polling.waitUntil("the second delivery", ClusterFixture.TIMEOUT, () -> deliveryCount.get() == 2);
            assertThat(database.queryLong("SELECT count(*) FROM customer WHERE id = 1000"))
                    .isOne();
        }
    }

    @ParameterizedTest
    @EnumSource(DatabaseKind.class)
    void listenerGetsTheTablesOfAMigration(DatabaseKind kind) {
        LocalCluster cluster = fixture.getCluster();
        ShopSchema.install(fixture);
        List<Set<String>> changedTables = new CopyOnWriteArrayList<>();
        try (Office _ = Office.builder()
                .relays(cluster.startRelay().getAddress())
                .tokenFile(cluster.getDirectory().resolve("tokens/1.token"))
                .database(cluster.createOfficeDatabase("1", kind).getTarget())
                .listener(delivery -> {
                    if (delivery.rowCount() > 0) {
                        changedTables.add(delivery.tables());
                    }
                })
                .start()) {
            Polling.waitUntil("the first load", ClusterFixture.TIMEOUT, () -> !changedTables.isEmpty());
            changedTables.clear();

            fixture.getSource().execute("ALTER TABLE customer ADD score int DEFAULT 5");
            cluster.runHelperCommand("wait", "--office", "1", "--timeout", "120s")
                    .requireSuccess();

            assertThat(changedTables).containsOnly(Set.of("customer"));
        }
    }

    /** Throws as a language without checked exceptions does. */
    @SuppressWarnings("unchecked")
    private static <T extends Throwable> void throwUnchecked(Throwable failure) throws T {
        throw (T) failure;
    }
}
