package dev.slicerelay.closure;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.Position;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.store.sets.SetStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** {@code -DsliceStore.seeds=N} runs more seeds, and {@code -DsliceStore.firstSeed=S} starts at another. */
class SliceStorePropertyTest {
    @TempDir
    Path directory;

    static LongStream getSeeds() {
        long firstSeed = Long.getLong("sliceStore.firstSeed", 0);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("sliceStore.seeds", 150));
    }

    @ParameterizedTest
    @MethodSource("getSeeds")
    void incrementalClosureEqualsEvaluationFromScratch(long seed) {
        Random random = new Random(Hashing.addLong(0, seed));
        checkDefinition(seed, random, RandomDefinitions.createDefinition(random));
    }

    static LongStream getConditionSeeds() {
        return getSeeds().filter(seed -> seed % 3 == 0);
    }

    @ParameterizedTest
    @MethodSource("getConditionSeeds")
    void timeWindowsAndConditionalReferencesEqualEvaluationFromScratch(long seed) {
        Random random = new Random(Hashing.addLong(1, seed));
        checkDefinition(
                seed, random, RandomConditions.addConditions(random, RandomDefinitions.createDefinition(random)));
    }

    @ParameterizedTest
    @MethodSource("getConditionSeeds")
    void intersectionsEqualEvaluationFromScratch(long seed) {
        Random random = new Random(Hashing.addLong(2, seed));
        Definition definition = RandomDefinitions.addIntersections(random, RandomDefinitions.createDefinition(random));
        checkDefinition(
                seed, random, random.nextInt(4) == 0 ? RandomConditions.addConditions(random, definition) : definition);
    }

    private void checkDefinition(long seed, Random random, Definition definition) {
        // About 63 of 100 possible offices exist at first, so the large databases grow past one word of slots.
        boolean isLarge = seed % 10 == 0;
        RandomDatabase database = new RandomDatabase(
                random,
                definition,
                isLarge ? 100 : random.nextInt(2, 10),
                isLarge ? 120 : random.nextInt(2, 25),
                random.nextInt(4) > 0);
        try (SliceStore sliceStore = SliceStore.create(directory, definition)) {
            if (seed % 4 >= 2) {
                ((SetStore) sliceStore.getSets()).setSlotLimit(SetStore.MIN_UNION_SLOTS);
            }
            database.loadInto(sliceStore);
            assertThat(sliceStore
                            .commitBatch(RandomConditions.createPosition(1))
                            .size())
                    .isZero();
            runBatches(random, database, sliceStore, 10);
            sliceStore.startCheckpoint().join();
        }
        Map<RowKey, byte[]> savedRows;
        Position savedPosition;
        // A definition's id does not depend on the order of its rules.
        Definition reordered = new Definition(
                definition.id(),
                definition.schema(),
                0,
                true,
                definition.rules().reversed());
        try (SliceStore sliceStore = SliceStore.open(directory, reordered).orElseThrow()) {
            runBatches(random, database, sliceStore, 15);
            savedRows = database.copyRows();
            CompletableFuture<Position> checkpoint = sliceStore.startCheckpoint();
            runBatches(random, database, sliceStore, 5);
            savedPosition = checkpoint.join();
        }
        try (SliceStore sliceStore = SliceStore.open(directory, definition).orElseThrow()) {
            assertThat(sliceStore.getPosition()).isEqualTo(savedPosition);
            SliceStoreChecker checker = new SliceStoreChecker(sliceStore, savedRows);
            IntStream.range(0, definition.schema().tables().size())
                    .forEach(table -> recopyTable(random, database, sliceStore, table));
            checker.checkCommit(commitNext(sliceStore), database.copyRows());
        }
    }

    private static void runBatches(Random random, RandomDatabase database, SliceStore sliceStore, int batchCount) {
        SliceStoreChecker checker = new SliceStoreChecker(sliceStore, database.copyRows());
        long releasedHorizon = 0;
        for (int batch = 0; batch < batchCount; batch++) {
            Map<RowKey, byte[]> oldRows = database.copyRows();
            List<RandomDatabase.Write> writes =
                    new ArrayList<>(database.runTransaction(random.nextInt(random.nextBoolean() ? 4 : 30)));
            // The sort is stable, so the writes of one key keep their order.
            long salt = random.nextLong();
            writes.sort(Comparator.comparingLong(
                    write -> Hashing.addLong(salt, write.key().hashCode())));
            writes.forEach(write -> write.applyTo(sliceStore));
            if (random.nextInt(8) == 0) {
                writes.forEach(
                        write -> new RandomDatabase.Write(write.key(), oldRows.get(write.key())).applyTo(sliceStore));
                checker.checkCommit(commitNext(sliceStore), oldRows);
                writes.forEach(write -> write.applyTo(sliceStore));
            } else if (random.nextInt(8) == 0) {
                writes.forEach(write -> write.applyTo(sliceStore));
                recopyTable(
                        random,
                        database,
                        sliceStore,
                        random.nextInt(
                                sliceStore.getDefinition().schema().tables().size()));
            }
            checker.expectWrites(writes);
            checker.checkCommit(commitNext(sliceStore), database.copyRows());
            releasedHorizon = Math.max(releasedHorizon, sliceStore.getPosition().horizon() - random.nextInt(6));
            checker.releaseHorizons(releasedHorizon);
        }
    }

    private static void recopyTable(Random random, RandomDatabase database, SliceStore sliceStore, int table) {
        List<byte[]> images = new ArrayList<>(database.getImages(table));
        sliceStore.replaceTable(table);
        if (random.nextBoolean()) {
            Collections.shuffle(images, random);
            images.forEach(image -> sliceStore.upsertRow(table, image));
        } else {
            sliceStore.upsertDistinctRows(table, 0, images);
        }
    }

    static ChangeSet commitNext(SliceStore sliceStore) {
        return sliceStore.commitBatch(
                RandomConditions.createPosition(sliceStore.getPosition().horizon() + 1));
    }
}
