package dev.slicerelay.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.ledger.PastSliceScanner;
import dev.slicerelay.replica.Replica;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The simulation runs each task to its end, so this test covers the catch-ups that overlap a batch on real threads. */
class ConcurrentCatchUpTest {
    private static final int BATCH_COUNT = 1500;

    private record Listing(String officeId, long horizon, List<RowId> keys) {}

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void catchUpIsExactWhileBatchesAreApplied(long seed, @TempDir Path directory) throws IOException {
        Environment environment = new Environment(seed);
        environment.stopFaults();
        ModelSource source = new ModelSource(environment, 4, 20);
        List<String> officeIds = source.getHead().getEvaluator().listOfficeIds();
        SimulatedRelay relay = new SimulatedRelay(environment, source, "relay", directory);
        relay.startIfStopped();
        relay.pollSource();
        IntStream.range(0, BATCH_COUNT).forEach(_ -> source.commitTransaction(10));
        try (Replica replica = relay.getInstance().replica()) {
            Ledger ledger = requireNonNull(replica.getLoadedStore()).ledger();
            CompletableFuture<Void> writer = CompletableFuture.runAsync(relay::pollSource, Thread.ofPlatform()::start);
            Set<Listing> listings = new HashSet<>();
            do {
                officeIds.forEach(
                        officeId -> listPreviousSlice(ledger, officeId).ifPresent(listings::add));
            } while (!writer.isDone());
            writer.join();
            assertThat(listings).isNotEmpty();
            for (Listing listing : listings) {
                SourceState state = source.getIssuedStates().get((int) listing.horizon() - 1);
                assertThat(new HashSet<>(listing.keys()))
                        .isEqualTo(state.getSlice(listing.officeId()).keySet());
            }
        }
    }

    private static Optional<Listing> listPreviousSlice(Ledger ledger, String officeId) {
        Listing listing = new Listing(officeId, Math.max(1, ledger.getHead().horizon() - 1), new ArrayList<>());
        boolean isCovered = PastSliceScanner.scanKeys(
                ledger,
                officeId,
                listing.horizon(),
                (table, key) ->
                        listing.keys().add(RowId.fromKey(ledger.getSchema().getTable(table), key.get())));
        return isCovered ? Optional.of(listing) : Optional.empty();
    }
}
