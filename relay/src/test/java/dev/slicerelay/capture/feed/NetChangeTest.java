package dev.slicerelay.capture.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.capture.LeafRelation;
import dev.slicerelay.capture.RecordingSink;
import dev.slicerelay.capture.RowSink;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.CopyText;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.rules.Definition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NetChangeTest {
    private static final int KEY_COUNT = 3000;
    private static final Schema SCHEMA = new Schema(
            0,
            List.of(new Table(
                    1,
                    "public",
                    "item",
                    List.of(
                            new Column(1, "id", ValueKind.INTEGER, 0, "integer", true),
                            new Column(2, "version", ValueKind.INTEGER, 0, "integer", true)),
                    List.of(0),
                    List.of(),
                    List.of())),
            List.of());

    /** The limits give no spill, one level of partitions and two levels. Version 0 means that the row does not exist. */
    @ParameterizedTest
    @ValueSource(longs = {1 << 30, 50_000, 2_500})
    void shuffledImagesGiveFinalVersions(long memoryLimit, @TempDir Path directory) throws IOException {
        Random random = new Random(memoryLimit);
        RecordingSink sink = new RecordingSink();
        sink.beginRebuild(new Definition(0, SCHEMA, 0, true, List.of()));
        List<Map.Entry<byte[], Integer>> images = new ArrayList<>();
        List<String> expectedRows = new ArrayList<>();
        for (int key = 0; key < KEY_COUNT; key++) {
            int[] versions = random.ints(random.nextInt(1, 8), 0, 4).toArray();
            for (int index = 0; index < versions.length; index++) {
                if (versions[index] == 0) {
                    continue;
                }
                byte[] image = CopyText.forRows(SCHEMA, 0).parseLine((key + "\t" + versions[index]).getBytes(UTF_8));
                if (index == 0) {
                    sink.upsertRow(0, RowSink.UNPARTITIONED, image);
                } else {
                    images.add(Map.entry(image, 1));
                }
                if (index == versions.length - 1) {
                    expectedRows.add(key + "|" + versions[index]);
                } else {
                    images.add(Map.entry(image, -1));
                }
            }
        }
        Collections.shuffle(images, random);
        try (NetChange change = new NetChange(SCHEMA.tables(), directory, memoryLimit)) {
            for (Map.Entry<byte[], Integer> image : images) {
                if (change.isSpilled() && random.nextBoolean()) {
                    change.addPartitionedImages(change.partitionImages(List.of(
                            image.getValue() < 0
                                    ? new RecordDecoder.ChangeRecord(0, image.getKey(), null)
                                    : new RecordDecoder.ChangeRecord(0, null, image.getKey()))));
                } else {
                    change.addImage(0, image.getKey(), image.getValue());
                }
            }
            change.emitChanges(sink, List.of(new LeafRelation(0, 1, 1)), _ -> 1);
        }
        sink.commitBatch(Position.NONE);
        assertThat(sink.getCommits().getLast().getRows("item"))
                .isEqualTo(expectedRows.stream().sorted().toList());
        assertThat(directory).isEmptyDirectory();
    }
}
