package dev.slicerelay.store.memory;

import dev.slicerelay.io.FileOperations;
import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.Position;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes and restores checkpoints by shadow paging: modified pages go to unused frames of the page file, and the atomic
 * rename of the manifest commits them. A crash at any point leaves the previous checkpoint intact.
 */
public final class Checkpointer implements AutoCloseable {
    public static final String MANIFEST_FILE = "manifest";

    /**
     * The manifest of format versions up to 6. Their relays refuse a newer one under this name, whereas without it they delete the page
     * file and the segments, and rebuild the store. So that release can return to the directory.
     */
    public static final String OLD_MANIFEST_FILE = "checkpoint";

    public static final String TEMPORARY_FILE = "checkpoint.tmp";
    public static final String PAGE_FILE = "pages";
    private static final int FORMAT_VERSION = 7;

    /** A list's move changes most pages of the sets, and would copy gigabytes. */
    private static final int MAX_COPY_COUNT_BEFORE_YIELD = 4096;

    /** Every third checkpoint completes, however large the batches are. */
    private static final int MAX_YIELD_COUNT = 2;

    private final Path directory;
    private final Consumer<MalformedDataException> damageListener;
    private @Nullable Thread thread;
    private @Nullable PageSnapshot snapshot;
    private volatile boolean isRunning;

    /** The number of consecutive checkpoints before {@link #snapshot} that have yielded. */
    private int yieldCount;

    // The checkpoint thread owns the next three fields while it runs.
    private Position durablePosition = Position.NONE;
    private PageTable pageTable = PageTable.EMPTY;
    private Map<Path, Integer> syncedLogFiles = Map.of();

    /** The log files of the last checkpoint and of the running one. */
    private volatile Set<Path> neededLogFiles = Set.of();

    public Checkpointer(Path directory, Consumer<MalformedDataException> damageListener) {
        this.damageListener = damageListener;
        this.directory = directory;
    }

    public boolean isRunning() {
        return isRunning;
    }

    public boolean needsFile(Path logFile) {
        return neededLogFiles.contains(logFile);
    }

    /**
     * Saves the memory and {@code state} in the background. The previous checkpoint must have ended.
     *
     * @param logFiles the used size of each log file that {@code state} refers to
     * @param mayYield whether a large batch may cancel it, in which case the result is the previous checkpoint's position
     */
    public CompletableFuture<Position> startCheckpoint(
            Position position,
            byte[] state,
            List<PagedMemory> memories,
            Map<Path, Integer> logFiles,
            boolean mayYield) {
        ByteWriter manifest = new ByteWriter();
        manifest.writeVarint(FORMAT_VERSION);
        manifest.writeBytes(state);
        memories.forEach(memory -> memory.writeState(manifest));
        List<PagedArray> arrays =
                memories.stream().flatMap(memory -> memory.getArrays().stream()).toList();
        PageSnapshot pages =
                new PageSnapshot(arrays, snapshot, Runtime.getRuntime().maxMemory() / 8, directory);
        yieldCount = snapshot != null && snapshot.hasYielded() ? yieldCount + 1 : 0;
        boolean hasFailed = snapshot != null && !snapshot.hasYielded() && !snapshot.isCommitted();
        if (mayYield && !hasFailed && yieldCount < MAX_YIELD_COUNT && !durablePosition.equals(Position.NONE)) {
            pages.allowYield(MAX_COPY_COUNT_BEFORE_YIELD);
        }
        snapshot = pages;
        isRunning = true;
        neededLogFiles = Stream.concat(syncedLogFiles.keySet().stream(), logFiles.keySet().stream())
                .collect(Collectors.toSet());
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        writeCheckpoint(manifest, pages, logFiles);
                        durablePosition = position;
                        return position;
                    } catch (IOException e) {
                        if (pages.hasYielded()) {
                            return durablePosition;
                        }
                        throw new UncheckedIOException(
                                "cannot write a checkpoint in " + directory + ": " + e.getMessage(), e);
                    } finally {
                        pages.cancel();
                        neededLogFiles = syncedLogFiles.keySet();
                        isRunning = false;
                    }
                },
                task -> thread = Thread.ofPlatform().name("checkpoint").daemon().start(task));
    }

    /** See {@link PageSnapshot#compactCopies}. */
    public void compactCopies() {
        if (snapshot != null) {
            snapshot.compactCopies();
        }
    }

    private void writeCheckpoint(ByteWriter manifest, PageSnapshot pages, Map<Path, Integer> logFiles)
            throws IOException {
        logFiles.forEach((file, byteCount) -> requireSize(file, byteCount));
        requireSize(
                directory.resolve(PAGE_FILE), (long) pageTable.getUsedFrames().length() * PagedArray.PAGE_BYTES);
        PageTable newTable = pages.writePages(directory.resolve(PAGE_FILE), pageTable);
        for (Map.Entry<Path, Integer> file : logFiles.entrySet()) {
            if (!file.getValue().equals(syncedLogFiles.get(file.getKey()))) {
                FileOperations.syncFile(file.getKey());
            }
        }
        newTable.writeTo(manifest);
        manifest.writeFixedLong(Hashing.addBytes(0, manifest.getArray(), 0, manifest.size()));
        Path temporary = Files.write(directory.resolve(TEMPORARY_FILE), manifest.toByteArray());
        FileOperations.syncFile(temporary);
        // The names of new files must be durable before a manifest that needs them.
        FileOperations.syncFile(directory);
        Files.move(temporary, directory.resolve(MANIFEST_FILE), StandardCopyOption.ATOMIC_MOVE);
        FileOperations.syncFile(directory);
        pageTable = newTable;
        syncedLogFiles = logFiles;
        pages.markCommitted();
    }

    private void requireSize(Path file, long byteCount) {
        if (file.toFile().length() < byteCount) {
            MalformedDataException damage = new MalformedDataException(
                    file + " is missing or shorter than the expected " + byteCount + " bytes");
            damageListener.accept(damage);
            throw damage;
        }
    }

    /** Returns the verified manifest. The caller reads the state with {@link ByteReader#readBytes}. */
    public ByteReader readManifest() throws IOException {
        Path path = directory.resolve(MANIFEST_FILE);
        byte[] bytes = Files.readAllBytes(path);
        ByteReader input = new ByteReader(bytes);
        int length = Math.max(0, bytes.length - Long.BYTES);
        input.skip(length);
        if (input.readFixedLong() != Hashing.addBytes(0, bytes, 0, length)) {
            throw new MalformedDataException(path + " fails its checksum");
        }
        input.reset(bytes);
        long version = input.readVarint();
        String mismatch = path + " has format version " + version + ", and this program uses version " + FORMAT_VERSION;
        if (version > FORMAT_VERSION) {
            throw new ConfigurationException(mismatch + "; upgrade slicerelay, or delete the directory to rebuild it");
        }
        if (version != FORMAT_VERSION) {
            throw new MalformedDataException(mismatch);
        }
        return input;
    }

    /** Loads the memory from the part of the manifest after the state. */
    public void restoreMemory(
            Position position, ByteReader manifest, List<PagedMemory> memories, Map<Path, Integer> logFiles) {
        List<PagedArray> arrays = new ArrayList<>();
        memories.forEach(memory -> arrays.addAll(memory.readState(manifest)));
        pageTable = PageTable.readFrom(manifest, arrays);
        pageTable.loadPages(directory.resolve(PAGE_FILE));
        ParallelTasks.runTasks(memories.size(), index -> memories.get(index).finishRestore());
        durablePosition = position;
        syncedLogFiles = logFiles;
        neededLogFiles = logFiles.keySet();
    }

    /** Cancels a running checkpoint and waits until it has stopped using the memory and the directory. */
    @Override
    public void close() {
        if (snapshot != null) {
            snapshot.cancel();
        }
        boolean wasInterrupted = false;
        while (thread != null && thread.isAlive() && !thread.equals(Thread.currentThread())) {
            try {
                thread.join();
            } catch (InterruptedException e) {
                wasInterrupted = true;
            }
        }
        if (wasInterrupted) {
            Thread.currentThread().interrupt();
        }
    }
}
