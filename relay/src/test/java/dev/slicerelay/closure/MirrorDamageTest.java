package dev.slicerelay.closure;

import static dev.slicerelay.closure.MirrorPropertyTest.commitNext;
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
class MirrorDamageTest {
    private final Random random = new Random(7);
    private final Definition definition = RandomDefinitions.createDefinition(random);
    private final RandomDatabase database = new RandomDatabase(random, definition, 8, 30, true);
    private final Map<Position, Map<RowKey, byte[]>> checkpointedRows = new HashMap<>();
    private final List<Map<Path, byte[]>> backups = new ArrayList<>();
    private final Path directory;

    /** Writes three checkpoints, and keeps a copy of the files after each. */
    MirrorDamageTest(@TempDir Path parent) throws IOException {
        directory = parent.resolve("store");
        try (Mirror mirror = Mirror.create(directory, definition)) {
            database.loadInto(mirror);
            commitNext(mirror);
            for (int round = 0; round < 3; round++) {
                runTransaction(mirror);
                checkpointedRows.put(mirror.startCheckpoint().join(), database.copyRows());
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
            try (Mirror mirror = Mirror.open(directory, definition).orElse(null)) {
                if (mirror != null) {
                    Map<RowKey, byte[]> rows = requireNonNull(checkpointedRows.get(mirror.getPosition()));
                    new MirrorChecker(mirror, rows).checkCommit(commitNext(mirror), rows);
                }
                outcomes.add(mirror == null ? "refused" : "exact");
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
        try (Mirror mirror = Mirror.create(store, definition)) {
            database.loadInto(mirror);
            commitNext(mirror);
            for (int round = 0; round < 4; round++) {
                runTransaction(mirror);
                checkpointedRows.put(mirror.getPosition(), database.copyRows());
                completed.set(mirror.startCheckpoint().join());
                loseWrites.run();
            }
        } finally {
            FileOperations.setSyncListener(_ -> {});
        }
        images.values().removeIf(Position.NONE::equals);
        images.forEach((image, position) -> {
            try (Mirror mirror = Mirror.open(image, definition).orElseThrow()) {
                assertThat(mirror.getPosition().horizon()).isGreaterThanOrEqualTo(position.horizon());
                Map<RowKey, byte[]> rows = requireNonNull(checkpointedRows.get(mirror.getPosition()));
                new MirrorChecker(mirror, rows).checkCommit(commitNext(mirror), rows);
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
        try (Mirror mirror = Mirror.open(directory, definition).orElseThrow()) {
            RowKey key = database.copyRows().keySet().iterator().next();
            long address = mirror.getAddress(key.table(), mirror.findRow(key.table(), key.getKey()));
            Path file = directory.resolve("images-1");
            Files.write(file, new byte[isTruncation ? 0 : (int) Files.size(file)]);
            assertThatThrownBy(() -> mirror.getImages().readImage(address)).isInstanceOf(MalformedDataException.class);
            assertThatThrownBy(() -> mirror.releaseHorizons(0, 0)).isInstanceOf(MalformedDataException.class);
            assertThatThrownBy(() -> commitNext(mirror)).isInstanceOf(IllegalStateException.class);
        }
    }

    @Test
    void failedCheckpointKeepsThePreviousOneAndLosesNoPage() throws IOException {
        Path temporaryManifest = directory.resolve("checkpoint.tmp");
        try (Mirror mirror = Mirror.open(directory, definition).orElseThrow()) {
            runTransaction(mirror);
            Files.createDirectory(temporaryManifest);
            assertThatThrownBy(() -> mirror.startCheckpoint().join()).hasCauseInstanceOf(UncheckedIOException.class);
            assertThat(directory.resolve("checkpoint"))
                    .hasBinaryContent(backups.getLast().get(directory.resolve("checkpoint")));
            Files.delete(temporaryManifest);
            long pageFileBytes = Files.size(directory.resolve("pages"));
            mirror.startCheckpoint().join();
            assertThat(directory.resolve("pages"))
                    .as("the retry needs no more disk space")
                    .hasSize(pageFileBytes);
        }
        try (Mirror mirror = Mirror.open(directory, definition).orElseThrow()) {
            new MirrorChecker(mirror, database.copyRows()).checkCommit(runTransaction(mirror), database.copyRows());
        }
    }

    @Test
    void failedImageWriteStopsTheWriterAndKeepsTheCheckpoint() throws IOException {
        Map<RowKey, byte[]> savedRows = database.copyRows();
        try (Mirror mirror = Mirror.open(directory, definition).orElseThrow()) {
            Files.createDirectory(directory.resolve("images-3"));
            assertThatThrownBy(() -> runTransaction(mirror)).isInstanceOf(UncheckedIOException.class);
            assertThatThrownBy(() -> mirror.getRowLimit(0)).isInstanceOf(IllegalStateException.class);
            assertThatThrownBy(() -> mirror.startCheckpoint().join()).isInstanceOf(IllegalStateException.class);
        }
        try (Mirror mirror = Mirror.open(directory, definition).orElseThrow()) {
            new MirrorChecker(mirror, savedRows).checkCommit(commitNext(mirror), savedRows);
        }
    }

    @Test
    void cancelledCheckpointLeavesAValidOne() {
        try (Mirror mirror = Mirror.open(directory, definition).orElseThrow()) {
            runTransaction(mirror);
            checkpointedRows.put(mirror.getPosition(), database.copyRows());
            CompletableFuture<Position> checkpoint = mirror.startCheckpoint();
            mirror.close();
            assertThat(checkpoint).isDone();
        }
        try (Mirror mirror = Mirror.open(directory, definition).orElseThrow()) {
            Map<RowKey, byte[]> rows = requireNonNull(checkpointedRows.get(mirror.getPosition()));
            new MirrorChecker(mirror, rows).checkCommit(commitNext(mirror), rows);
        }
    }

    @Test
    void wipedDirectoryStopsTheWriter() throws IOException {
        try (Mirror mirror = Mirror.open(directory, definition).orElseThrow()) {
            for (Path file : listFiles()) {
                Files.delete(file);
            }
            assertThatThrownBy(() -> mirror.startCheckpoint().join()).hasCauseInstanceOf(MalformedDataException.class);
            assertThatThrownBy(() -> mirror.releaseHorizons(0, 0)).isInstanceOf(MalformedDataException.class);
        }
    }

    @Test
    void checkpointOfAnotherDefinitionIsIgnored() {
        assertThat(Mirror.open(directory, RandomDefinitions.createDefinition(random)))
                .isEmpty();
    }

    @Test
    void newerFormatIsRefusedByName() throws IOException {
        ByteWriter manifest = new ByteWriter();
        manifest.writeVarint(99);
        manifest.writeFixedLong(Hashing.hashBytes(manifest.toByteArray()));
        Files.write(directory.resolve("checkpoint"), manifest.toByteArray());
        assertThatThrownBy(() -> Mirror.open(directory, definition))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining("format version 99");
    }

    @Test
    void createReplacesOnlyTheStore() throws IOException {
        Path unrelated = Files.writeString(directory.resolve("images-of-the-operator"), "text");
        Mirror.create(directory, definition).close();
        assertThat(listFiles()).containsExactly(unrelated);
    }

    private ChangeSet runTransaction(Mirror mirror) {
        database.runTransaction(30).forEach(write -> write.applyTo(mirror));
        return commitNext(mirror);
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
