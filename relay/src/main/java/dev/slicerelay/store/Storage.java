package dev.slicerelay.store;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.Position;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Owns the memory and the files of one store, and decides when each part may be reclaimed. */
public final class Storage implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Storage.class);
    private static final int MIN_RECLAIMED_IDS = 4096;

    private final Path directory;

    private final PagedMemory memory = new PagedMemory();
    private final SetStore sets = new SetStore(memory);
    private final WorkerPool workers = new WorkerPool(memory, sets);
    private final RetirementQueue retiredIds = new RetirementQueue(memory);
    private final Scalar storeId = memory.createScalar();
    private final List<KeyIndex> indexes = new ArrayList<>();
    private final Deque<LogSegment> compactedSegments = new ArrayDeque<>();
    private final List<Path> releasedFiles = new ArrayList<>();
    private final ImageLog log;
    private final LogCompactor compactor;
    private final Checkpointer checkpointer;
    private volatile Position position = Position.NONE;
    private long definitionId;
    private long graphHorizon;
    private long newlyRetiredIdCount;

    /** Creates an empty store without touching {@code directory}. {@link #initialize} or {@link #restore} follows. */
    public Storage(Path directory, long definitionId) {
        this.directory = directory;
        this.definitionId = definitionId;
        log = new ImageLog(directory);
        compactor = new LogCompactor(log, indexes);
        checkpointer = new Checkpointer(directory, memory, log::recordDamage);
    }

    /** Deletes any store in the directory. Files that no store wrote stay. */
    public void initialize() {
        storeId.set(new SecureRandom().nextLong());
        try {
            Files.createDirectories(directory);
            Files.deleteIfExists(directory.resolve(Checkpointer.MANIFEST_FILE));
            Files.deleteIfExists(directory.resolve(Checkpointer.PAGE_FILE));
            deleteUnneededFiles();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot create a store in " + directory, e);
        }
    }

    /**
     * Loads the last checkpoint, after all arrays and indexes have been created.
     *
     * @param stateReader reads what the writer passed to {@link #startCheckpoint} wrote
     * @return false if the checkpoint is absent, damaged or of another definition; the store must then be closed
     */
    public boolean restore(Consumer<ByteReader> stateReader) {
        if (!Files.exists(directory.resolve(Checkpointer.MANIFEST_FILE))) {
            return false;
        }
        try {
            ByteReader manifest = checkpointer.readManifest();
            ByteReader state = new ByteReader(manifest.readBytes());
            if (state.readFixedLong() != definitionId) {
                return false;
            }
            position = new Position(state.readFixedLong(), state.readFixedLong(), state.readFixedLong());
            checkpointer.restoreMemory(manifest, log.readState(state));
            stateReader.accept(state);
            deleteUnneededFiles();
            return true;
        } catch (IOException | UncheckedIOException | MalformedDataException e) {
            LOG.warn("The checkpoint in {} is unusable: {}", directory, e.toString());
            return false;
        }
    }

    private void deleteUnneededFiles() throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            for (Path file : files.toList()) {
                String name = file.getFileName().toString();
                boolean isNumbered =
                        name.matches("(" + LogSegment.FILE_PREFIX + "|" + SpillArray.FILE_PREFIX + ")[0-9]+");
                if ((isNumbered && !checkpointer.needsFile(file)) || name.equals(Checkpointer.TEMPORARY_FILE)) {
                    Files.delete(file);
                }
            }
        }
    }

    /** Starts a checkpoint of the committed state. No batch and no other checkpoint may be in progress. */
    public CompletableFuture<Position> startCheckpoint(Consumer<ByteWriter> stateWriter) {
        workers.flushAllocators();
        ByteWriter state = new ByteWriter();
        LongStream.of(definitionId, position.epoch(), position.horizon(), position.createdMicros())
                .forEach(state::writeFixedLong);
        Map<Path, Integer> logFiles = log.writeState(state);
        stateWriter.accept(state);
        return checkpointer.startCheckpoint(position, state.toByteArray(), logFiles);
    }

    /** Creates an index. {@code keyExtractor} is a thread-safe function from a row image to its key. */
    public KeyIndex createIndex(UnaryOperator<byte[]> keyExtractor) {
        int owner = indexes.size();
        indexes.add(new KeyIndex(owner, memory, log, keyExtractor, id -> {
            retiredIds.addItem(((long) owner << 32) | id, position.horizon());
            newlyRetiredIdCount++;
        }));
        return indexes.getLast();
    }

    /** Sets the definition id of later checkpoints. */
    public void setDefinitionId(long definitionId) {
        this.definitionId = definitionId;
    }

    public SpillArray createSpillArray() {
        return new SpillArray(directory);
    }

    /** Ends a batch. Readers of the indexes must be excluded, because it also frees ids and relocates images. */
    public void commitBatch(Position newPosition) {
        retiredIds.drainItems(
                graphHorizon,
                MIN_RECLAIMED_IDS + 2 * newlyRetiredIdCount,
                item -> indexes.get((int) (item >>> 32)).reclaimId((int) item));
        newlyRetiredIdCount = 0;

        compactor.runStep(segment -> {
            segment.lastNeededHorizon = newPosition.horizon();
            compactedSegments.add(segment);
        });
        log.flushBuffer();
        log.closeLoadAppenders();
        checkpointer.compactCopies();
        position = newPosition;
    }

    /** Frees the replaced sets, and the ids and addresses that are needed only before the respective horizon. */
    public void releaseHorizons(long newGraphHorizon, long imageHorizon) {
        log.requireUndamaged();
        graphHorizon = Math.min(newGraphHorizon, position.horizon());
        sets.reclaimSets();

        // Unmapping and deleting a segment take milliseconds, so a backlog is spread over several calls.
        for (int budget = 1 + compactedSegments.size() / 8; budget > 0; budget--) {
            if (compactedSegments.isEmpty() || compactedSegments.getFirst().lastNeededHorizon >= imageHorizon) {
                break;
            }
            releasedFiles.add(compactedSegments.getFirst().path);
            log.removeSegment(compactedSegments.removeFirst());
        }
        int budget = 1 + releasedFiles.size() / 8;
        for (Iterator<Path> files = releasedFiles.iterator(); files.hasNext() && budget > 0; ) {
            Path file = files.next();
            if (!checkpointer.needsFile(file)) {
                try {
                    Files.deleteIfExists(file);
                } catch (IOException e) {
                    throw new UncheckedIOException("cannot delete " + file, e);
                }
                files.remove();
                budget--;
            }
        }
    }

    public Position getPosition() {
        return position;
    }

    public long getStoreId() {
        return storeId.get();
    }

    public PagedMemory getMemory() {
        return memory;
    }

    /** Returns the images in the tables' current layouts. */
    public RowImages getImages() {
        return log.getView();
    }

    public SetStore getSets() {
        return sets;
    }

    public WorkerPool getWorkers() {
        return workers;
    }

    /** Returns the writer thread's accumulator. */
    public SetUnion getUnion() {
        return workers.getWriter().union();
    }

    @Override
    public void close() {
        checkpointer.close();
        try (memory) {
            log.close();
        }
    }
}
