package dev.slicerelay.ledger.compare;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.closure.RandomDatabase;
import dev.slicerelay.closure.RandomDefinitions;
import dev.slicerelay.closure.SliceStore;
import dev.slicerelay.ledger.window.BatchWindow;
import dev.slicerelay.ledger.window.SliceView;
import dev.slicerelay.ledger.window.TableIndexes;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.Schema;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.store.sets.SetStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SliceDigestsTest {
    private final Lock lock = new ReentrantLock();

    static LongStream getSeeds() {
        return LongStream.range(0, 40);
    }

    /** Rows and offices come and go during the pass and after it. Views are both older and newer than the digests. */
    @ParameterizedTest
    @MethodSource("getSeeds")
    void digestsEqualThoseOfScans(long seed, @TempDir Path directory) {
        Random random = new Random(Hashing.addLong(0, seed));
        Definition definition = RandomDefinitions.createDefinition(random);
        Schema schema = definition.getOfficeSchema();
        RandomDatabase database =
                new RandomDatabase(random, definition, random.nextInt(2, 20), random.nextInt(2, 150), true);
        try (SliceStore store = SliceStore.create(directory, definition)) {
            ((SetStore) store.getSets()).setSlotLimit(seed % 2 == 0 ? 0 : SetStore.MIN_UNION_SLOTS);
            database.loadInto(store);
            store.commitBatch(new Position(1, 1, 0));
            BatchWindow window = new BatchWindow(store.getPosition(), 0, Duration.ofDays(1));
            SliceDigests digests = new SliceDigests(store, schema, TableIndexes.forSchema(store, schema), window, 40);
            List<SliceView> views = new ArrayList<>();
            for (int horizon = 2; views.size() < 60; horizon++) {
                database.runTransaction(random.nextInt(30)).forEach(write -> write.applyTo(store));
                Position position = new Position(1, horizon, 0);
                window.appendBatch(position, store.commitBatch(position), 0);
                store.releaseHorizons(1, 1);
                if (!digests.isComplete()) {
                    digests.addNextRange(lock, () -> false);
                    continue;
                }
                store.getOfficeSlots().values().stream()
                        .sorted((left, right) -> right - left)
                        .limit(3)
                        .forEach(slot ->
                                views.add(new SliceView(store, schema, () -> false, lock, window.pinHead(), slot)));
                for (int count = 0; count < 3 && !views.isEmpty(); count++) {
                    SliceView view = views.get(random.nextInt(Math.max(0, views.size() - 12), views.size()));
                    assertThat(digests.computeDigests(view).orElseThrow()).isEqualTo(scanDigests(view));
                }
            }
        }
    }

    private static long[] scanDigests(SliceView view) {
        long[] sums = new long[view.getSchema().tables().size()];
        for (int index = 0; index < sums.length; index++) {
            int table = index;
            RowReader reader = new RowReader(view.getSchema().getTable(table).columns());
            view.scanRows(
                    table,
                    -1,
                    (_, address) -> sums[table] +=
                            reader.wrap(view.getImages().readImage(address)).computeHash() + 1);
        }
        return sums;
    }
}
