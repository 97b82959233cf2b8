package dev.slicerelay.edge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.capture.DeliveryPolicy;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Updates that take several records, steps or threads. */
class LargeFeedTest extends ItemFeedFixture {
    /** The table has several ranges, so commits and changes of the scope fall into each scan. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void copiesALargeTableWhileItChanges(int seed) {
        int itemCount = 140_000;
        Random random = new Random(seed);
        feed.disconnect();
        feed.setDataListener(_ -> {});
        IntStream.range(0, itemCount)
                .forEach(id -> feed.parent.upsertRow(ITEM, 0, encodeRow(id, 1 + id % 3, createValue(id, 8))));
        feed.commitBatch();
        disconnectBeyondTheWindow();
        if (seed > 1) {
            feed.restartEdge(true);
        }
        feed.connect();
        for (int step = 0; step < 120; step++) {
            feed.runTasks(2 + random.nextInt(4));
            if (step % 20 == 5 * seed) {
                feed.setOffices(Stream.of("1", "2", "3")
                        .filter(_ -> random.nextInt(3) > 0)
                        .toList());
            }
            random.ints(300, 0, itemCount).forEach(id -> {
                switch (random.nextInt(4)) {
                    case 0 -> feed.parent.deleteRow(ITEM, 0, encodeRow(id));
                    case 1 -> feed.parent.upsertRow(SHARE, 0, encodeRow(id % 2000, 1 + random.nextInt(3), id));
                    default ->
                        feed.parent.upsertRow(
                                ITEM, 0, encodeRow(id, 1 + random.nextInt(3), createValue(random.nextInt(), 8)));
                }
            });
            feed.commitBatch();
            // Ids of deleted rows pass to other keys.
            feed.advanceClock(Duration.ofSeconds(10));
        }
        commitAndCheck();
    }

    /** Several threads convert the batch at the parent and apply it at the edge, whose slots span several words. */
    @Test
    void appliesALargeMoveAmongManyOffices() {
        int officeCount = 300;
        int itemCount = 20_000;
        Random random = new Random(1);
        IntStream.rangeClosed(4, officeCount).forEach(office -> feed.parent.upsertRow(0, 0, encodeRow(office)));
        feed.commitBatch();
        feed.setOffices(IntStream.rangeClosed(1, officeCount)
                .filter(office -> office % 3 > 0)
                .mapToObj(Integer::toString)
                .toList());
        for (int round = 0; round < 3; round++) {
            for (int id = 0; id < itemCount; id++) {
                feed.parent.upsertRow(
                        ITEM, 0, encodeRow(id, 1 + id / 100, createValue(id % 5 == 0 ? id + round : id, 8)));
            }
            random.ints(2L * itemCount, 0, 3 * itemCount)
                    .forEach(share -> feed.parent.upsertRow(
                            SHARE, 0, encodeRow(share, 1 + random.nextInt(officeCount), share % itemCount)));
            commitAndCheck();
        }
    }

    /** How the edge's early writes end. */
    enum Interruption {
        NONE,
        TIMEOUT,
        PAUSE,
        CONTINUED_STREAM,
        NEW_STREAM
    }

    @ParameterizedTest
    @EnumSource(Interruption.class)
    void writesALargeBatchWhileItArrivesAndUndoesThatIfItStops(Interruption interruption) {
        feed.parent.upsertRow(ITEM, 0, encodeRow(1, 2, createValue(-1, 10)));
        IntStream.range(0, 500).forEach(id -> feed.parent.upsertRow(SHARE, 0, encodeRow(id, 1 + id % 2, id)));
        commitAndCheck();
        List<Object> before = FeedPropertyTest.readStore(feed.getEdgeStore(), feed.getOffices());
        IntStream.range(0, 100).forEach(id -> feed.parent.deleteRow(SHARE, 0, encodeRow(id)));
        IntStream.range(1, 4 * AssignedReplica.DEFAULT_EARLY_ROW_COUNT)
                .filter(id -> id % 7 > 0)
                .forEach(id -> feed.parent.upsertRow(ITEM, 0, encodeRow(id, 1 + id % 5 % 3, createValue(id, 20))));
        feed.commitBatch();
        while (feed.getEdgeStore().isBetweenBatches()) {
            assertThat(feed.runTasks(1)).as("the feed has ended").isFalse();
        }

        switch (interruption) {
            case NONE -> {}
            case TIMEOUT -> feed.stallLink(Duration.ofSeconds(10));
            case PAUSE -> feed.parent.applyPolicy(DeliveryPolicy.ALL_PAUSED);
            case CONTINUED_STREAM, NEW_STREAM -> {
                feed.disconnect();
                feed.runTasks(Long.MAX_VALUE);
            }
        }
        if (interruption != Interruption.NONE && interruption != Interruption.PAUSE) {
            assertThat(FeedPropertyTest.readStore(feed.getEdgeStore(), feed.getOffices()))
                    .isEqualTo(before);
        }
        if (interruption == Interruption.NEW_STREAM) {
            // The undone rows never arrive, and their ids are freed.
            IntStream.range(ITEM_COUNT, 4 * AssignedReplica.DEFAULT_EARLY_ROW_COUNT)
                    .forEach(id -> feed.parent.deleteRow(ITEM, 0, encodeRow(id)));
            disconnectBeyondTheWindow();
            feed.edge.writeCheckpoint();
            feed.restartEdge(false);
        }
        if (interruption == Interruption.NEW_STREAM || interruption == Interruption.CONTINUED_STREAM) {
            feed.connect();
        }
        commitAndCheck();
        feed.advanceClock(Duration.ofMinutes(1));
        commitAndCheck();
    }

    /** The log has an entry for each office, and all of them select from the same rows. */
    @Test
    void catchUpAcrossAMoveSendsEachLostKeyOnce() {
        int officeCount = 20;
        List<Integer> shares = IntStream.range(0, officeCount * ITEM_COUNT)
                .filter(share -> new Random(31L * share).nextLong() % 4 != 0 && share % ITEM_COUNT % 3 == 2)
                .boxed()
                .toList();
        IntStream.range(10, 10 + officeCount).forEach(office -> feed.parent.upsertRow(0, 0, encodeRow(office)));
        shares.forEach(share ->
                feed.parent.upsertRow(SHARE, 0, encodeRow(share, 10 + share / ITEM_COUNT, share % ITEM_COUNT)));
        feed.commitBatch();
        feed.setOffices(IntStream.range(10, 10 + officeCount)
                .mapToObj(Integer::toString)
                .toList());
        commitAndCheck();
        long itemCount = feed.getEdgeStore().getRowCount() - officeCount - shares.size();

        feed.disconnect();
        shares.forEach(share -> feed.parent.deleteRow(SHARE, 0, encodeRow(share)));
        disconnectBeyondTheWindow();
        records.clear();
        feed.connect();
        commitAndCheck();
        assertThat(streamItemKeys().count()).isEqualTo(itemCount).isGreaterThan(900);
    }
}
