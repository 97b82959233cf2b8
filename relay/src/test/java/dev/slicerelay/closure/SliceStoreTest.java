package dev.slicerelay.closure;

import static dev.slicerelay.closure.SliceStorePropertyTest.commitNext;
import static dev.slicerelay.closure.SyntheticFinvale.encodeKey;
import static dev.slicerelay.closure.SyntheticFinvale.encodeRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.closure.SyntheticFinvale.Entity;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.store.rows.RowImages;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SliceStoreTest {
    private static final int CUSTOMER = Entity.CUSTOMER.ordinal();

    private final Path directory;
    private final SliceStore sliceStore;

    SliceStoreTest(@TempDir Path directory) {
        this.directory = directory;
        sliceStore = SliceStore.create(directory, SyntheticFinvale.createDefinition());
    }

    @AfterEach
    void closeSliceStore() {
        sliceStore.close();
    }

    @Test
    void explainsTheChainAndItsAbsence() {
        loadOffices(2);
        upsertRow(Entity.KIND, 1, 0, 2);
        upsertRow(Entity.KIND, 2, 0, 1);
        upsertRow(Entity.PRODUCT, 3, 1, 0, 0);
        upsertRow(Entity.PRICE_LIST, 4, 0);
        upsertRow(Entity.PRICE, 5, 4, 3, 0);
        upsertRow(Entity.ASSIGNMENT, 6, 1, 4);
        upsertRow(Entity.CUSTOMER, 7, 0);
        upsertRow(Entity.ADDRESS, 8, 7);
        commitNext(sliceStore);
        int slot = sliceStore.findOfficeSlot("1");
        assertThat(sliceStore.explainRow(slot, Entity.KIND.ordinal(), encodeKey(2), new ReentrantLock()))
                .isEqualTo(
                        new RowExplanation(
                                true,
                                List.of(
                                        "kind (2) is referenced by kind (1) through kind_kind",
                                        "kind (1) is referenced by product (3) through product_kind",
                                        "product (3) is referenced by price (5) through price_product",
                                        "price (5) is selected by the rule on line 4: it references price_list (4) through price_price_list",
                                        "price_list (4) is selected by the rule on line 3: it is referenced by assignment (6) through assignment_price_list",
                                        "assignment (6) is selected by the rule on line 2: its column branch_id names the office")));
        assertThat(sliceStore.explainRow(slot, Entity.ADDRESS.ordinal(), encodeKey(8), new ReentrantLock()))
                .isEqualTo(new RowExplanation(
                        false,
                        List.of(
                                "address (8) is not selected by the rule on line 6: its parent customer (7) is not selected",
                                "customer (7) is not selected by the rule on line 5: its column branch_id is 0",
                                "no row in the office's slice references address (8)")));
        assertThat(sliceStore.explainRow(slot, Entity.FAMILY.ordinal(), encodeKey(0), new ReentrantLock()))
                .isEqualTo(new RowExplanation(false, List.of("family (0) does not exist at the source")));
    }

    /** With these counts, the id of the missing product is the first beyond the memory of the loaded ones. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2048})
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void loadsReferenceToMissingParentThatHasReferences(int productCount) {
        sliceStore.loadRows(0, List.of(encodeRow(0, 0)));
        sliceStore.loadRows(Entity.KIND.ordinal(), List.of(encodeRow(0, 0, 0, 0)));
        sliceStore.loadRows(
                Entity.PRODUCT.ordinal(),
                IntStream.range(0, productCount)
                        .mapToObj(id -> encodeRow(id, 0, 0, 0, 0))
                        .toList());
        sliceStore.loadRows(Entity.PRICE_LIST.ordinal(), List.of(encodeRow(0, 0, 0)));
        sliceStore.loadRows(Entity.PRICE.ordinal(), List.of(encodeRow(0, 0, 0, productCount, 0)));
        sliceStore.loadRows(Entity.ASSIGNMENT.ordinal(), List.of(encodeRow(0, 0, 0, 0)));
        commitNext(sliceStore);
        assertThat(countRows(Entity.PRICE, 0)).isOne();
        assertThat(countRows(Entity.KIND, 0)).isZero();

        upsertRow(Entity.PRODUCT, productCount, 0, 0, 0);
        commitNext(sliceStore);
        assertThat(countRows(Entity.KIND, 0)).isOne();
    }

    @Test
    void longCycleEntersAndLeavesAsAWhole() {
        int length = 70_000;
        loadOffices(1);
        IntStream.range(0, length).forEach(id -> upsertRow(Entity.KIND, id, 0, (id + 1) % length));
        upsertRow(Entity.PRODUCT, 0, 0, 0, 0);
        upsertRow(Entity.PRICE_LIST, 0, 0);
        upsertRow(Entity.PRICE, 0, 0, 0, 0);
        upsertRow(Entity.ASSIGNMENT, 0, 0, 0);
        commitNext(sliceStore);
        assertThat(countRows(Entity.KIND, 0)).isEqualTo(length);
        assertThat(sliceStore
                        .explainRow(0, Entity.KIND.ordinal(), encodeKey(length - 1), new ReentrantLock())
                        .lines())
                .hasSize(length + 4);
        sliceStore.deleteRow(Entity.PRICE.ordinal(), encodeKey(0));
        commitNext(sliceStore);
        assertThat(countRows(Entity.KIND, 0)).isZero();
    }

    /** A large batch has an entry for each row whose set has changed at any time, so the size shows how many rows were visited. */
    @Test
    void appendToAChainChangesOnlyItsEnd() {
        int length = 3000;
        loadOffices(1);
        IntStream.range(0, length).forEach(id -> upsertRow(Entity.KIND, id, 0, id - 1));
        upsertRow(Entity.PRODUCT, 0, length - 1, 0, 0);
        upsertRow(Entity.PRICE_LIST, 0, 0);
        upsertRow(Entity.PRICE, 0, 0, 0, 0);
        upsertRow(Entity.ASSIGNMENT, 0, 0, 0);
        commitNext(sliceStore);

        upsertRow(Entity.KIND, length, 0, length - 1);
        upsertRow(Entity.KIND, length + 1, 0, length);
        upsertRow(Entity.PRODUCT, 0, length + 1, 0, 0);

        assertThat(commitNext(sliceStore).size()).isEqualTo(3);
        assertThat(countRows(Entity.KIND, 0)).isEqualTo(length + 2);
    }

    @Test
    void batchLargerThanTheHeapBufferSpills() {
        int rowCount = 2_600_000;
        int officeCount = 2500;
        loadOffices(officeCount);
        IntStream.range(0, rowCount).forEach(id -> upsertRow(Entity.CUSTOMER, id, id % officeCount));
        ChangeSet changes = commitNext(sliceStore);
        assertThat(changes.size()).isEqualTo(officeCount + rowCount);
        for (int id = rowCount - 1; id >= 0; id -= 997) {
            assertThat(sliceStore.getImages().readImage(changes.getNewAddress(officeCount + id)))
                    .isEqualTo(encodeRow(id, 0, id % officeCount));
            int slot = sliceStore.findOfficeSlot(Integer.toString(id % officeCount));
            assertThat(changes.readSelection(ChangeSet.Side.AFTER, slot, officeCount + id, officeCount + id + 1)
                            .get(0))
                    .isTrue();
        }
        commitAndRelease();
        assertThatThrownBy(() -> changes.getRow(rowCount)).isInstanceOf(IllegalStateException.class);
    }

    @Test
    void parallelEvaluationDuringACheckpointEqualsALoad(@TempDir Path otherDirectory) {
        SyntheticFinvale data = new SyntheticFinvale(500_000, 300);
        data.loadInto(sliceStore);
        commitNext(sliceStore);
        List<Long> loadedHashes = hashOfficeSets(sliceStore);
        CompletableFuture<Position> checkpoint = sliceStore.startCheckpoint();
        for (int move = 0; move < 12; move++) {
            data.moveList(sliceStore, move % 8, move < 8);
            commitAndRelease();
            // The rows of these batches gain or lose a single office.
            upsertRow(Entity.ASSIGNMENT, 1_000_000, 250 + move / 2, move % 3);
            commitAndRelease();
            for (int customer = move; customer < data.getRowCount(Entity.CUSTOMER); customer += 20) {
                upsertRow(Entity.CUSTOMER, customer, customer % 300);
            }
            commitAndRelease();
        }
        checkpoint.join();
        try (SliceStore reloaded = SliceStore.create(otherDirectory, sliceStore.getDefinition())) {
            for (Entity entity : Entity.values()) {
                int table = entity.ordinal();
                reloaded.loadRows(
                        table,
                        listRows(sliceStore, table)
                                .mapToObj(row -> sliceStore.getImages().readImage(sliceStore.getAddress(table, row)))
                                .toList());
            }
            commitNext(reloaded);
            assertThat(hashOfficeSets(sliceStore))
                    .isEqualTo(hashOfficeSets(reloaded))
                    .isNotEqualTo(loadedHashes);
        }
        sliceStore.close();
        try (SliceStore reopened =
                SliceStore.open(directory, sliceStore.getDefinition()).orElseThrow()) {
            assertThat(hashOfficeSets(reopened)).isEqualTo(loadedHashes);
            for (boolean isForward : List.of(true, false)) {
                data.moveList(reopened, 0, isForward);
                commitNext(reopened);
            }
            assertThat(hashOfficeSets(reopened)).isEqualTo(loadedHashes);
        }
    }

    private static IntStream listRows(SliceStore source, int table) {
        return IntStream.range(0, source.getRowLimit(table))
                .filter(row -> source.getAddress(table, row) != RowImages.ABSENT);
    }

    private static List<Long> hashOfficeSets(SliceStore source) {
        long[] words = new long[5];
        return IntStream.range(0, Entity.values().length)
                .mapToObj(table -> listRows(source, table)
                        .mapToLong(row -> {
                            source.getSets().copyWords(source.getSet(table, row), words);
                            return Arrays.hashCode(words);
                        })
                        .reduce(0, Hashing::addLong))
                .toList();
    }

    @Test
    void keysWithEqualHashesStayDistinct() {
        // About ten pairs of 300,000 keys that exceed 32 bits share their hash.
        loadOffices(1);
        LongStream.range(0, 300_000).forEach(id -> upsertRow(Entity.CUSTOMER, id << 32, 0));
        commitNext(sliceStore);
        assertThat(countRows(Entity.CUSTOMER, 0)).isEqualTo(300_000);
    }

    @Test
    void storesAnImageLargerThanASegment() {
        loadOffices(1);
        RowWriter writer = new RowWriter(3);
        writer.addLong(1);
        writer.addLong(0);
        writer.addString("x".repeat(10 << 20));
        byte[] image = writer.finishRow();
        sliceStore.upsertRow(Entity.CURRENCY.ordinal(), image);
        assertThat(sliceStore.getImages().readImage(commitNext(sliceStore).getNewAddress(0)))
                .isEqualTo(image);
    }

    @Test
    void memoryAndDiskLevelOffUnderSteadyLoad() throws IOException {
        SyntheticFinvale data = new SyntheticFinvale(20_000, 300);
        data.loadInto(sliceStore);
        commitNext(sliceStore);
        Random random = new Random(1);
        long[] maxDiskBytes = new long[2];
        long[] memoryBytes = new long[2];
        for (int batch = 0; batch < 1200; batch++) {
            data.moveList(sliceStore, batch % 8, batch / 8 % 2 == 0);
            for (long id = 1_000_000 + 100L * batch; id < 1_000_100 + 100L * batch; id++) {
                // Each line references a product that never exists, whose id must be reclaimed too.
                upsertRow(Entity.ORDER_LINE, id, random.nextLong(data.getRowCount(Entity.SALES_ORDER)), id);
                sliceStore.deleteRow(Entity.ORDER_LINE.ordinal(), encodeKey(id - 500));
                sliceStore.upsertRow(
                        Entity.PRICE.ordinal(),
                        data.createRow(Entity.PRICE, random.nextLong(data.getRowCount(Entity.PRICE)), id));
            }
            commitAndRelease();
            if (batch % 40 == 0) {
                sliceStore.startCheckpoint().join();
                try (Stream<Path> files = Files.list(directory)) {
                    long diskBytes =
                            files.mapToLong(file -> file.toFile().length()).sum();
                    maxDiskBytes[batch / 600] = Math.max(maxDiskBytes[batch / 600], diskBytes);
                }
                memoryBytes[batch / 600] = sliceStore.getMemoryBytes();
            }
        }
        assertThat(memoryBytes[1]).isLessThan(memoryBytes[0] * 11 / 10);
        assertThat(maxDiskBytes[1]).isLessThan(maxDiskBytes[0] * 12 / 10);
        for (Entity entity : List.of(Entity.PRODUCT, Entity.CUSTOMER, Entity.SHIPMENT)) {
            for (long id = 0; id < data.getRowCount(entity); id++) {
                long address =
                        sliceStore.getAddress(entity.ordinal(), sliceStore.findRow(entity.ordinal(), encodeKey(id)));
                assertThat(sliceStore.getImages().readImage(address)).isEqualTo(data.createRow(entity, id, 0));
            }
        }
    }

    @Test
    void readerSeesAnOldChangeSetUnchangedUntilTheSliceStoreCloses() {
        SyntheticFinvale data = new SyntheticFinvale(20_000, 300);
        data.loadInto(sliceStore);
        commitNext(sliceStore);
        data.moveList(sliceStore, 0, true);
        ChangeSet changes = commitNext(sliceStore);
        long expected = hashChanges(changes);
        CompletableFuture<Void> reader = CompletableFuture.runAsync(
                () -> LongStream.generate(() -> hashChanges(changes))
                        .forEach(hash -> assertThat(hash).isEqualTo(expected)),
                Thread.ofPlatform()::start);
        for (int batch = 0; batch < 300; batch++) {
            data.moveList(sliceStore, batch % 8, batch / 8 % 2 == 1);
            commitNext(sliceStore);
            sliceStore.releaseHorizons(1, 1);
        }
        sliceStore.close();
        assertThatThrownBy(reader::join).hasCauseInstanceOf(IllegalStateException.class);
        assertThatThrownBy(() -> sliceStore.getSet(CUSTOMER, 0)).isInstanceOf(IllegalStateException.class);
    }

    private long hashChanges(ChangeSet changes) {
        long hash = 0;
        for (int entry = 0; entry < changes.size(); entry++) {
            if (changes.getOldAddress(entry) != RowImages.ABSENT) {
                int block = entry / ChangeSet.BLOCK_SIZE;
                long[] words = new long[300];
                Arrays.setAll(words, slot -> changes.getMask(ChangeSet.Side.BEFORE, block, slot));
                hash += Hashing.addLong(
                        Hashing.hashBytes(sliceStore.getImages().readImage(changes.getOldAddress(entry))),
                        Arrays.hashCode(words));
            }
        }
        return hash;
    }

    private void loadOffices(int officeCount) {
        sliceStore.loadRows(
                0,
                IntStream.range(0, officeCount).mapToObj(id -> encodeRow(id, 0)).toList());
        commitNext(sliceStore);
    }

    private void upsertRow(Entity entity, long id, long... references) {
        sliceStore.upsertRow(entity.ordinal(), encodeRow(id, 0, references));
    }

    private void commitAndRelease() {
        commitNext(sliceStore);
        sliceStore.releaseHorizons(
                sliceStore.getPosition().horizon(), sliceStore.getPosition().horizon());
    }

    private int countRows(Entity entity, int slot) {
        AtomicInteger rowCount = new AtomicInteger();
        sliceStore.scanRows(entity.ordinal(), 0, Integer.MAX_VALUE, slot, -1, (_, _) -> rowCount.incrementAndGet());
        return rowCount.get();
    }
}
