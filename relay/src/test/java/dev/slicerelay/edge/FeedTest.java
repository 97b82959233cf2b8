package dev.slicerelay.edge;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.capture.DeliveryPolicy;
import dev.slicerelay.keys.KeyChange;
import dev.slicerelay.keys.KeyEvidence;
import dev.slicerelay.keys.KeyUpdates;
import dev.slicerelay.model.KeyOrigin;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.RowReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the feed sends and withholds. */
class FeedTest extends ItemFeedFixture {
    @Test
    void sendsOnlyTheRowsThatTheEdgeLacks() {
        IntStream.range(0, 300).forEach(id -> feed.parent.upsertRow(SHARE, 0, encodeRow(id, 2, id)));
        commitAndCheck();
        assertThat(countItemImages()).as("the shared items of office 3").isEqualTo(100);

        records.clear();
        feed.setOffices(List.of("1", "2", "3"));
        commitAndCheck();
        assertThat(countItemImages()).as("the other items of office 3").isEqualTo(ITEM_COUNT / 3 - 100);
    }

    @Test
    void catchesUpFromItsCheckpointWithTheChangedRows() {
        feed.edge.writeCheckpoint();
        disconnectBeyondTheWindow();
        feed.parent.upsertRow(ITEM, 0, encodeRow(0, 1, createValue(-1, 10)));
        feed.parent.upsertRow(ITEM, 0, createItem(1, 3));
        feed.parent.upsertRow(ITEM, 0, createItem(2, 2));
        feed.parent.deleteRow(ITEM, 0, encodeRow(3));
        feed.commitBatch();
        feed.restartEdge(false);

        feed.connect();
        commitAndCheck();
        assertThat(streamRecords(FeedRecord.Begin.class))
                .singleElement()
                .matches(begin -> begin.from().horizon() == 1);
        assertThat(countItemImages()).isEqualTo(2);
    }

    /** To the parent, this edge is like one that claims a position from before office 2 joined. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sendsNothingOfAnOfficeFromBeforeItJoined(boolean leavesTheWindow) {
        feed.disconnect();
        feed.runTasks(Long.MAX_VALUE);
        feed.setOffices(List.of("1"));
        feed.parent.upsertRow(ITEM, 0, createItem(ITEM_COUNT, 2));
        feed.commitBatch();
        feed.parent.deleteRow(ITEM, 0, encodeRow(ITEM_COUNT));
        feed.commitBatch();
        feed.setOffices(List.of("1", "2"));
        if (leavesTheWindow) {
            disconnectBeyondTheWindow();
        }

        feed.connect();
        commitAndCheck();
        assertThat(streamItemKeys()).contains(encodeRow(1)).doesNotContain(encodeRow(ITEM_COUNT));
    }

    @Test
    void sendsTheBatchesOfTheOtherOfficesWhileItFindsTheRowsOfANewOne() {
        feed.setOffices(List.of("1", "2", "3"));
        long horizon = feed.getParentStore().getPosition().horizon();
        for (int id = 0; feed.getEdgeStore().getOfficeSlots().size() < 3; id++) {
            // Rows move to and from the new office on both sides of the scan.
            feed.parent.upsertRow(ITEM, 0, createItem(id, 1 + (id + 1) % 3));
            feed.parent.upsertRow(0, 0, encodeRow(100 + id));
            feed.parent.upsertRow(SHARE, 0, encodeRow(id, 3, ITEM_COUNT - 1 - id));
            feed.commitBatch();
            feed.runTasks(id < 5 ? 0 : 2);
        }
        commitAndCheck();

        assertThat(streamRecords(FeedRecord.Begin.class))
                .singleElement()
                .matches(begin -> begin.from().horizon() > horizon + 3);
    }

    /** The control log can be ahead of the batches. */
    @Test
    void addsAnOfficeOnlyAtItsJoinHorizon() {
        feed.setOffices(
                List.of("1", "2", "3"), feed.getParentStore().getPosition().horizon() + 2);
        feed.commitBatch();
        feed.awaitEdge();
        assertThat(feed.getEdgeStore().getOfficeSlots()).containsOnlyKeys("1", "2");

        feed.parent.deleteRow(ITEM, 0, encodeRow(2));
        commitAndCheck();
        assertThat(streamItemKeys()).contains(encodeRow(5)).doesNotContain(encodeRow(2));
    }

    @Test
    void continuesAFirstCopyOnEachNewConnection() {
        IntStream.range(0, 600)
                .forEach(id -> feed.parent.upsertRow(ITEM, 0, encodeRow(id, 1, createValue(id, 10_000))));
        feed.restartEdge(true);
        feed.commitBatch();
        records.clear();
        int connectionCount = 0;
        for (; feed.edge.getPublished() == null; connectionCount++) {
            feed.connect();
            for (long start = feed.getReceivedBytes();
                    feed.getReceivedBytes() < start + 500_000 && feed.edge.getPublished() == null; ) {
                assertThat(feed.runTasks(1) && feed.edge.getPublished() == null)
                        .as("the feed has stalled")
                        .isFalse();
            }
        }
        FeedPropertyTest.checkEdge(feed);
        assertThat(connectionCount).isGreaterThan(5);
        assertThat(streamRecords(FeedRecord.Begin.class)).hasSize(1);
    }

    @Test
    void passesOnAPauseDuringAnUpdate() {
        IntStream.range(0, 600)
                .forEach(id -> feed.parent.upsertRow(ITEM, 0, encodeRow(id, 1, createValue(id, 10_000))));
        feed.commitBatch();
        while (countItemImages() == 0) {
            feed.runTasks(1);
        }
        feed.parent.applyPolicy(DeliveryPolicy.ALL_PAUSED);
        feed.awaitEdge();

        assertThat(records.stream().takeWhile(record -> !(record instanceof FeedRecord.Commit)))
                .contains(new FeedRecord.Policy(DeliveryPolicy.ALL_PAUSED, true));
    }

    @Test
    void batchesOfOtherOfficesCostAnOfficesEdgeAFewBytesEach() {
        feed.setOffices(List.of("1"));
        commitAndCheck();
        long startBytes = feed.getReceivedBytes();
        long startHorizon = feed.getEdgeStore().getPosition().horizon();
        for (int id = 0; id < 100; id++) {
            feed.parent.upsertRow(ITEM, 0, createItem(ITEM_COUNT + id, 2));
            feed.commitBatch();
            feed.runTasks(Long.MAX_VALUE);
        }
        commitAndCheck();

        assertThat(feed.getReceivedBytes() - startBytes).isLessThan(800);
        assertThat(streamRecords(FeedRecord.EmptyBatches.class)
                        .flatMap(batches -> batches.positions().stream())
                        .map(Position::horizon))
                .containsExactlyElementsOf(LongStream.rangeClosed(startHorizon + 1, startHorizon + 101)
                        .boxed()
                        .toList());
    }

    @Test
    void sendsARowLargerThanTheCreditInParts() {
        feed.parent.upsertRow(ITEM, 0, encodeRow(0, 1, createValue(-1, (int) FeedStream.MAX_UNCONSUMED_BYTES + 1000)));
        feed.parent.upsertRow(ITEM, 0, encodeRow(1, 1, createValue(-2, 10)));
        commitAndCheck();
    }

    @Test
    void tellsTheEdgeOnlyOfItsOwnPauses() {
        DeliveryPolicy.OfficePause pause = new DeliveryPolicy.OfficePause(true, 0, 0, 0, Set.of(), "");
        feed.parent.applyPolicy(DeliveryPolicy.fromPauses(false, Map.of("1", pause, "3", pause)));
        feed.commitBatch();
        feed.commitBatch();
        feed.parent.applyPolicy(DeliveryPolicy.UNRESTRICTED);
        commitAndCheck();

        // The edge lagged behind the whole pause, and still gets it around the same batches.
        assertThat(records.stream().flatMap(record -> switch (record) {
                    case FeedRecord.Policy next ->
                        Stream.of("pause " + next.policy().offices().keySet());
                    case FeedRecord.EmptyBatches batches ->
                        batches.positions().stream().map(position -> "commit " + position.horizon());
                    case FeedRecord.Commit commit ->
                        Stream.of("commit " + commit.position().horizon());
                    default -> Stream.<String>empty();
                }))
                .containsExactly("pause [1]", "commit 2", "commit 3", "pause []", "commit 4");
    }

    private void changeKey(int oldId, int newId, int newOffice) {
        KeyUpdates updates = new KeyUpdates();
        RowReader oldRow = new RowReader(SCHEMA.getTable(ITEM).columns());
        RowReader newRow = new RowReader(SCHEMA.getTable(ITEM).columns());
        byte[] oldImage = feed.getParentStore()
                .getImages()
                .readImage(feed.getParentStore()
                        .getAddress(ITEM, feed.getParentStore().findRow(ITEM, encodeRow(oldId))));
        updates.addRecord(SCHEMA.getTable(ITEM), oldRow.wrap(oldImage), newRow.wrap(createItem(newId, newOffice)));
        feed.parent.expectKeyChanges(KeyEvidence.forUpdates(updates));
        feed.parent.deleteRow(ITEM, 0, encodeRow(oldId));
        feed.parent.upsertRow(ITEM, 0, createItem(newId, newOffice));
        feed.commitBatch();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void passesOnTheKeyChangesOfItsOwnRows(boolean isDisconnected) {
        if (isDisconnected) {
            disconnectBeyondTheWindow();
        }
        changeKey(0, 10_000, 1);
        changeKey(10_000, 10_001, 1);
        changeKey(2, 10_002, 3);
        changeKey(5, 10_005, 1);
        if (isDisconnected) {
            feed.connect();
        }
        commitAndCheck();

        List<KeyOrigin> origins = requireNonNull(feed.edge.getPublished())
                .ledger()
                .getKeyLog()
                .createTracer(
                        SCHEMA.getTable(ITEM),
                        1,
                        feed.getEdgeStore().getPosition().horizon())
                .traceKeys(List.of(encodeRow(10_001), encodeRow(10_005)));
        assertThat(origins).extracting(KeyOrigin::kind).containsExactly(KeyOrigin.Kind.KNOWN, KeyOrigin.Kind.NEW);
        assertThat(origins.getFirst().previousKey()).isEqualTo(encodeRow(0));
        assertThat(streamRecords(FeedRecord.KeyChanges.class)
                        .flatMap(keys -> keys.changes().stream())
                        .map(KeyChange.Row.class::cast)
                        .flatMap(row -> Stream.of(row.key(), row.previousKey())))
                .doesNotContain(encodeRow(2), encodeRow(5), encodeRow(10_002));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void erasesTheRowsOfAnOfficeThatLeavesFromItsFiles(boolean restarts) throws IOException {
        // A row above 1 KiB stays a record, and the others are in blocks.
        byte[] oldValue = createValue(-1, 2000);
        byte[] value = createValue(-2, 2000);
        feed.parent.upsertRow(ITEM, 0, encodeRow(1, 2, oldValue));
        commitAndCheck();
        feed.parent.upsertRow(ITEM, 0, encodeRow(1, 2, value));
        commitAndCheck();
        feed.edge.writeCheckpoint();
        assertThat(readEdgeFiles()).contains(toText(oldValue), toText(value));
        long imageBytes = feed.getEdgeStore().getLiveImageBytes();

        feed.setOffices(List.of("1"));
        commitAndCheck();
        if (restarts) {
            feed.edge.writeCheckpoint();
            feed.restartEdge(false);
            feed.connect();
        }
        for (int second = 0; second < 100 && feed.getEdgeStore().getUnerasedHorizon() > 0; second++) {
            feed.advanceClock(Duration.ofSeconds(1));
            feed.runTasks(Long.MAX_VALUE);
            feed.edge.awaitCheckpoint();
        }

        assertThat(feed.getEdgeStore().getUnerasedHorizon()).isZero();
        assertThat(readEdgeFiles()).doesNotContain(toText(oldValue), toText(value));
        assertThat(feed.getEdgeStore().getLiveImageBytes()).isLessThan(imageBytes * 55 / 100);
        FeedPropertyTest.checkEdge(feed);
    }

    private static String toText(byte[] bytes) {
        return new String(bytes, StandardCharsets.ISO_8859_1);
    }

    private String readEdgeFiles() throws IOException {
        StringBuilder text = new StringBuilder();
        try (Stream<Path> files = Files.walk(directory.resolve("edge"))) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                text.append(toText(Files.readAllBytes(file)));
            }
        }
        return text.toString();
    }

    @Test
    void decodesMutatedRecordsOrRejectsThem() {
        IntStream.range(0, 30).forEach(id -> feed.parent.upsertRow(SHARE, 0, encodeRow(id, 1 + id % 2, id)));
        feed.commitBatch();
        changeKey(0, 10_000, 1);
        feed.awaitEdge();
        feed.setOffices(List.of("2", "3", "4"));
        commitAndCheck();
        feed.advanceClock(Duration.ofSeconds(1));
        feed.runTasks(Long.MAX_VALUE);
        feed.advanceClock(Duration.ofSeconds(1));
        feed.runTasks(Long.MAX_VALUE);
        encodedRecords.add(FeedCodec.encodeRecord(new FeedRecord.Policy(DeliveryPolicy.ALL_PAUSED, false), SCHEMA));
        assertThat(records.stream().<Class<?>>map(Object::getClass))
                .contains(
                        FeedRecord.Begin.class,
                        FeedRecord.Rows.class,
                        FeedRecord.KeyChanges.class,
                        FeedRecord.Confirmation.class);

        encodedRecords.add(FeedCodec.encodeRecord(new FeedRecord.EmptyBatches(List.of(new Position(1, 2, 3))), SCHEMA));
        Random random = new Random(1);
        encodedRecords.forEach(
                bytes -> fuzzDecoder(random, bytes, mutated -> FeedCodec.decodeRecord(mutated, () -> SCHEMA)));
        fuzzDecoder(random, feed.edge.createSubscription().encodeState(), Subscription::decodeState);
    }

    private static void fuzzDecoder(Random random, byte[] bytes, Consumer<byte[]> decoder) {
        for (int count = 0; count < 500; count++) {
            byte[] mutated =
                    Arrays.copyOf(bytes, random.nextInt(4) == 0 ? 1 + random.nextInt(bytes.length) : bytes.length);
            for (int change = random.nextInt(3); change >= 0; change--) {
                // The edits are at the end of a record.
                int distance = random.nextInt(random.nextBoolean() ? mutated.length : Math.min(40, mutated.length));
                mutated[mutated.length - 1 - distance] = (byte) random.nextInt();
            }
            Throwable failure = Assertions.catchThrowable(() -> decoder.accept(mutated));
            if (failure != null) {
                assertThat(failure).isInstanceOf(MalformedDataException.class);
            }
        }
    }
}
