package dev.slicerelay.edge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.closure.AssignedStore;
import dev.slicerelay.closure.RandomDatabase;
import dev.slicerelay.closure.RandomDefinitions;
import dev.slicerelay.closure.SliceStore;
import dev.slicerelay.closure.Slices;
import dev.slicerelay.closure.TableStore;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.store.sets.SetStore;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Commits, changes of the scope and reconnections fall between any two steps of the feed. Half of the seeds use union sets, and half write each batch early. */
class FeedPropertyTest {
    private static final int MAX_OFFICES = 100;

    @TempDir
    private Path directory;

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("slicerelay.seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void edgeHoldsExactlyTheSlicesOfItsOffices(int seed) {
        Random random = new Random(seed);
        Definition definition = RandomDefinitions.createDefinition(random);
        RandomDatabase database = new RandomDatabase(random, definition, MAX_OFFICES, 60, true);
        try (DirectFeed feed = new DirectFeed(directory, seed % 4 < 2 ? 1 : AssignedReplica.DEFAULT_EARLY_ROW_COUNT)) {
            feed.parent.beginRebuild(definition);
            IntStream.range(0, definition.schema().tables().size())
                    .forEach(table -> feed.parent.loadRows(table, 0, database.getImages(table)));
            feed.commitBatch();
            if (seed % 2 == 1) {
                ((SetStore) feed.getParentStore().getSets()).setSlotLimit(SetStore.MIN_UNION_SLOTS);
            }
            List<String> officeIds = feed.getParentStore().getOfficeSlots().keySet().stream()
                    .sorted()
                    .toList();
            feed.setOffices(
                    officeIds.stream().filter(_ -> random.nextInt(3) > 0).toList());
            feed.connect();
            for (int round = 0; round < 12; round++) {
                for (int step = random.nextInt(8); step >= 0; step--) {
                    feed.runTasks(random.nextInt(12));
                    switch (random.nextInt(12)) {
                        case 0 -> feed.connect();
                        case 1 -> feed.advanceClock(Duration.ofSeconds(50));
                        case 2, 3 -> moveOffices(feed, officeIds, random);
                        default -> {}
                    }
                    database.runTransaction(random.nextInt(40), random.nextInt(10) == 0)
                            .forEach(write -> write.applyTo(feed.getParentStore()));
                    feed.commitBatch();
                }
                feed.awaitEdge();
                checkEdge(feed);
            }
        }
    }

    private static void moveOffices(DirectFeed feed, List<String> officeIds, Random random) {
        int divisor = random.nextBoolean() ? 2 : 50;
        feed.setOffices(officeIds.stream()
                .filter(id -> feed.getOffices().contains(id) != (random.nextInt(divisor) == 0))
                .toList());
    }

    /** Returns the store's row count, and the rows of each table with their offices. */
    static List<Object> readStore(TableStore store, Set<String> officeIds) {
        return List.of(
                store.getRowCount(),
                IntStream.range(0, store.getDefinition().schema().tables().size())
                        .mapToObj(table -> readHolders(store, table, officeIds))
                        .toList());
    }

    static void checkEdge(DirectFeed feed) {
        SliceStore parent = feed.getParentStore();
        AssignedStore edge = feed.getEdgeStore();
        assertThat(edge.getOffices().getAllSlots().keySet()).isEqualTo(feed.getOffices());
        long rowCount = 0;
        for (int table = 0; table < edge.getDefinition().schema().tables().size(); table++) {
            Map<ByteBuffer, Set<String>> expected = readHolders(parent, table, feed.getOffices());
            assertThat(readHolders(edge, table, feed.getOffices())).isEqualTo(expected);
            rowCount += expected.size();
        }
        assertThat(edge.getRowCount()).isEqualTo(rowCount);
    }

    private static Map<ByteBuffer, Set<String>> readHolders(Slices store, int table, Set<String> officeIds) {
        Map<Long, Set<String>> holders = new HashMap<>();
        for (String id : officeIds) {
            store.scanRows(
                    table,
                    0,
                    store.getRowLimit(table),
                    store.findOfficeSlot(id),
                    -1,
                    (_, address) -> holders.computeIfAbsent(address, _ -> new HashSet<>())
                            .add(id));
        }
        return holders.entrySet().stream()
                .collect(Collectors.toMap(
                        row -> ByteBuffer.wrap(store.getImages().readImage(row.getKey())), Map.Entry::getValue));
    }
}
