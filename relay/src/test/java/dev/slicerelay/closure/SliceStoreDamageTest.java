package dev.slicerelay.closure;

import static dev.slicerelay.closure.SliceStorePropertyTest.commitNext;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.io.FileOperations;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.Position;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.testkit.PowerLossDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A damaged directory gives an exact checkpoint, no checkpoint or an exception, and never a wrong row. */
class SliceStoreDamageTest {
    private final Random random = new Random(7);
    private final Definition definition = RandomDefinitions.createDefinition(random);
    private final RandomDatabase database = new RandomDatabase(random, definition, 8, 30, true);
    private final Map<Position, Map<RowKey, byte[]>> checkpointedRows = new HashMap<>();
    private final List<Map<Path, byte[]>> backups = new ArrayList<>();
    private final Path directory;

    /** Writes three checkpoints, and keeps a copy of the files after each. */
    SliceStoreDamageTest(@TempDir Path parent) throws IOException {
        directory = parent.resolve("store");
        try (SliceStore sliceStore = SliceStore.create(directory, definition)) {
            database.loadInto(sliceStore);
            commitNext(sliceStore);
            for (int round = 0; round < 3; round++) {
                runTransaction(sliceStore);
                checkpointedRows.put(sliceStore.startCheckpoint().join(), database.copyRows());
                backups.add(new TreeMap<>());
                for (Path file : listFiles()) {
                    backups.getLast().put(file, Files.readAllBytes(file));
                }
            }
        }
    }

    @Test
    void damageIsDetectedOrHarmless() throws IOException {
        Set<String> outcomes = new HashSet<>();
        for (int attempt = 0; attempt < 300; attempt++) {
            restoreFiles();
            damageFile(RandomDefinitions.chooseElement(random, listFiles()));
            try (SliceStore sliceStore = SliceStore.open(directory, definition).orElse(null)) {
                if (sliceStore != null) {
                    Map<RowKey, byte[]> rows = requireNonNull(checkpointedRows.get(sliceStore.getPosition()));
                    new SliceStoreChecker(sliceStore, rows).checkCommit(commitNext(sliceStore), rows);
                }
                outcomes.add(sliceStore == null ? "refused" : "exact");
            } catch (MalformedDataException e) {
                outcomes.add("failed read");
            }
        }
        assertThat(outcomes).containsExactlyInAnyOrder("refused", "exact", "failed read");
    }

    @Test
    void powerLossKeepsTheLastCompletedCheckpoint(@TempDir Path parent) {
        Path store = parent.resolve("store");
        PowerLossDisk disk = new PowerLossDisk(store, parent.resolve("links"));
        Map<Path, Position> images = new LinkedHashMap<>();
        AtomicReference<Position> completed = new AtomicReference<>(Position.NONE);
        Runnable loseWrites =
                () -> images.put(disk.writeImage(parent.resolve("image-" + images.size()), random), completed.get());
        FileOperations.setSyncListener(path -> {
            loseWrites.run();
            disk.recordSync(path);
        });
        try (SliceStore sliceStore = SliceStore.create(store, definition)) {
            database.loadInto(sliceStore);
            commitNext(sliceStore);
            for (int round = 0; round < 4; round++) {
                runTransaction(sliceStore);
                checkpointedRows.put(sliceStore.getPosition(), database.copyRows());
                completed.set(sliceStore.startCheckpoint().join());
                loseWrites.run();
            }
        } finally {
            FileOperations.setSyncListener(_ -> {});
        }
        images.values().removeIf(Position.NONE::equals);
        images.forEach((image, position) -> {
            try (SliceStore sliceStore = SliceStore.open(image, definition).orElseThrow()) {
                assertThat(sliceStore.getPosition().horizon()).isGreaterThanOrEqualTo(position.horizon());
                Map<RowKey, byte[]> rows = requireNonNull(checkpointedRows.get(sliceStore.getPosition()));
                new SliceStoreChecker(sliceStore, rows).checkCommit(commitNext(sliceStore), rows);
            }
        });
    }

    private void damageFile(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        // The start of a file is the most densely used part.
        int offset = random.nextInt(1 + random.nextInt(bytes.length));
        switch (random.nextInt(5)) {
            case 0 -> bytes[offset] ^= (byte) (1 << random.nextInt(8));
            case 1 -> Arrays.fill(bytes, offset, Math.min(bytes.length, offset + 4096), (byte) 0);
            case 2 -> bytes = Arrays.copyOf(bytes, offset);
            case 3 -> bytes = backups.get(random.nextInt(2)).getOrDefault(file, new byte[0]);
            default -> {
                Files.delete(file);
                return;
            }
        }
        Files.write(file, bytes);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void damageThatAReaderFindsStopsTheWriter(boolean isTruncation) throws IOException {
        long address;
        // The look-up leaves an undamaged copy of the row in this store's cache.
        try (SliceStore sliceStore = SliceStore.open(directory, definition).orElseThrow()) {
            RowKey key = database.copyRows().keySet().iterator().next();
            address = sliceStore.getAddress(key.table(), sliceStore.findRow(key.table(), key.getKey()));
        }
        try (SliceStore sliceStore = SliceStore.open(directory, definition).orElseThrow()) {
            Path file = directory.resolve("images-" + (address >>> 32));
            Files.write(file, new byte[isTruncation ? 0 : (int) Files.size(file)]);
            assertThatThrownBy(() -> sliceStore.getImages().readImage(address))
                    .isInstanceOf(MalformedDataException.class);
            assertThatThrownBy(() -> sliceStore.releaseHorizons(0, 0)).isInstanceOf(MalformedDataException.class);
            assertThatThrownBy(() -> commitNext(sliceStore)).isInstanceOf(IllegalStateException.class);
        }
    }

    @Test
    void failedCheckpointKeepsThePreviousOneAndLosesNoPage() throws IOException {
        Path temporaryManifest = directory.resolve("checkpoint.tmp");
        try (SliceStore sliceStore = SliceStore.open(directory, definition).orElseThrow()) {
            runTransaction(sliceStore);
            Files.createDirectory(temporaryManifest);
            assertThatThrownBy(() -> sliceStore.startCheckpoint().join())
                    .hasCauseInstanceOf(UncheckedIOException.class);
            assertThat(directory.resolve("manifest"))
                    .hasBinaryContent(backups.getLast().get(directory.resolve("manifest")));
            Files.delete(temporaryManifest);
            long pageFileBytes = Files.size(directory.resolve("pages"));
            sliceStore.startCheckpoint().join();
            assertThat(directory.resolve("pages"))
                    .as("the retry needs no more disk space")
                    .hasSize(pageFileBytes);
        }
        try (SliceStore sliceStore = SliceStore.open(directory, definition).orElseThrow()) {
            SliceStoreChecker checker = new SliceStoreChecker(sliceStore, database.copyRows());
            List<RandomDatabase.Write> writes = database.runTransaction(30);
            writes.forEach(write -> write.applyTo(sliceStore));
            checker.expectWrites(writes);
            checker.checkCommit(commitNext(sliceStore), database.copyRows());
        }
    }

    @Test
    void failedImageWriteStopsTheWriterAndKeepsTheCheckpoint() throws IOException {
        Map<RowKey, byte[]> savedRows = database.copyRows();
        try (SliceStore sliceStore = SliceStore.open(directory, definition).orElseThrow()) {
            long segmentCount = listFiles().stream()
                    .filter(file -> file.toString().contains("images-"))
                    .count();
            Files.createDirectory(directory.resolve("images-" + (segmentCount + 1)));
            assertThatThrownBy(() -> runTransaction(sliceStore)).isInstanceOf(UncheckedIOException.class);
            assertThatThrownBy(() -> sliceStore.getRowLimit(0)).isInstanceOf(IllegalStateException.class);
            assertThatThrownBy(() -> sliceStore.startCheckpoint().join()).isInstanceOf(IllegalStateException.class);
        }
        try (SliceStore sliceStore = SliceStore.open(directory, definition).orElseThrow()) {
            new SliceStoreChecker(sliceStore, savedRows).checkCommit(commitNext(sliceStore), savedRows);
        }
    }

    @Test
    void cancelledCheckpointLeavesAValidOne() {
        try (SliceStore sliceStore = SliceStore.open(directory, definition).orElseThrow()) {
            runTransaction(sliceStore);
            checkpointedRows.put(sliceStore.getPosition(), database.copyRows());
            CompletableFuture<Position> checkpoint = sliceStore.startCheckpoint();
            sliceStore.close();
            assertThat(checkpoint).isDone();
        }
        try (SliceStore sliceStore = SliceStore.open(directory, definition).orElseThrow()) {
            Map<RowKey, byte[]> rows = requireNonNull(checkpointedRows.get(sliceStore.getPosition()));
            new SliceStoreChecker(sliceStore, rows).checkCommit(commitNext(sliceStore), rows);
        }
    }

    @Test
    void wipedDirectoryStopsTheWriter() throws IOException {
        try (SliceStore sliceStore = SliceStore.open(directory, definition).orElseThrow()) {
            for (Path file : listFiles()) {
                Files.delete(file);
            }
            assertThatThrownBy(() -> sliceStore.startCheckpoint().join())
                    .hasCauseInstanceOf(MalformedDataException.class);
            assertThatThrownBy(() -> sliceStore.releaseHorizons(0, 0)).isInstanceOf(MalformedDataException.class);
        }
    }

    @Test
    void checkpointOfAnotherDefinitionIsIgnored() {
        assertThat(SliceStore.open(directory, RandomDefinitions.createDefinition(random)))
                .isEmpty();
    }

    @Test
    void newerFormatIsRefusedByName() throws IOException {
        ByteWriter manifest = new ByteWriter();
        manifest.writeVarint(99);
        manifest.writeFixedLong(Hashing.hashBytes(manifest.toByteArray()));
        Files.write(directory.resolve("manifest"), manifest.toByteArray());
        assertThatThrownBy(() -> SliceStore.open(directory, definition))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining("format version 99");
    }

    @Test
    void storeOfAnOlderReleaseIsReplaced() throws IOException {
        Files.writeString(directory.resolve("checkpoint"), "a manifest of format version 6");

        assertThat(SliceStore.open(directory, definition)).isEmpty();
        SliceStore.create(directory, definition).close();
        assertThat(listFiles()).isEmpty();
    }

    @Test
    void createReplacesOnlyTheStore() throws IOException {
        Path unrelated = Files.writeString(directory.resolve("images-of-the-operator"), "text");
        SliceStore.create(directory, definition).close();
        assertThat(listFiles()).containsExactly(unrelated);
    }

    private ChangeSet runTransaction(SliceStore sliceStore) {
        database.runTransaction(30).forEach(write -> write.applyTo(sliceStore));
        return commitNext(sliceStore);
    }

    private void restoreFiles() throws IOException {
        for (Map.Entry<Path, byte[]> file : backups.getLast().entrySet()) {
            Files.write(file.getKey(), file.getValue());
        }
    }

    private List<Path> listFiles() throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.sorted().toList();
        }
    }
}
