package dev.slicerelay.store;

import dev.slicerelay.io.FileOperations;
import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.Position;
import dev.slicerelay.store.memory.Checkpointer;
import dev.slicerelay.store.memory.PackedHeap;
import dev.slicerelay.store.memory.PagedMemory;
import dev.slicerelay.store.memory.RetirementQueue;
import dev.slicerelay.store.memory.Scalar;
import dev.slicerelay.store.memory.SpillArray;
import dev.slicerelay.store.rows.ImageLog;
import dev.slicerelay.store.rows.KeyIndex;
import dev.slicerelay.store.rows.LogCompactor;
import dev.slicerelay.store.rows.RowImages;
import dev.slicerelay.store.sets.SetStore;
import dev.slicerelay.store.sets.SetUnion;
import dev.slicerelay.store.sets.WorkerPool;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Owns the memory and the files of one store, and decides when each part may be reclaimed. */
public final class StoreResources implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(StoreResources.class);
    private static final int MIN_RECLAIMED_IDS = 4096;

    /** A few milliseconds of work. */
    private static final int MAX_PACKED_PAGES_PER_STEP = 1 << 13;

    private final Path directory;

    /** The bytes that the store's {@link SpillArray}s may still take outside the heap. */
    private final AtomicLong spillMemory = new AtomicLong(Runtime.getRuntime().maxMemory() / 4);

    private final Lock writeLock;

    private final PagedMemory memory = new PagedMemory();
    private final PackedHeap packedHeap = new PackedHeap(memory);
    private final SetStore sets = new SetStore(memory);
    private final WorkerPool workers = new WorkerPool(sets);
    private final RetirementQueue retiredIds = new RetirementQueue(memory);
    private final Scalar storeId = memory.createScalar();
    private final RegionDirectory regions = new RegionDirectory(memory, packedHeap, sets, this::createIndex);
    private final ImageLog log;
    private final LogCompactor compactor;
    private final Checkpointer checkpointer;
    private volatile Position position = Position.NONE;
    private long graphHorizon;
    private long prefetchedHorizon;
    private long newlyRetiredIdCount;

    /** Creates an empty store without touching {@code directory}. {@link #initialize} or {@link #restore} follows. */
    public StoreResources(Path directory, StoreThreading threading) {
        writeLock = threading.writeLock();
        this.directory = directory;
        log = new ImageLog(directory);
        compactor = new LogCompactor(log, regions.getIndexes(), threading.compactionExecutor());
        checkpointer = new Checkpointer(directory, log::recordDamage);
    }

    /** Deletes any store in the directory. Files that no store wrote stay. */
    public void initialize() {
        storeId.set(new SecureRandom().nextLong());
        try {
            FileOperations.createPrivateDirectories(directory);
            Files.deleteIfExists(directory.resolve(Checkpointer.MANIFEST_FILE));
            Files.deleteIfExists(directory.resolve(Checkpointer.OLD_MANIFEST_FILE));
            Files.deleteIfExists(directory.resolve(Checkpointer.PAGE_FILE));
            deleteUnneededFiles();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot create a store in " + directory, e);
        }
    }

    /**
     * Loads the last checkpoint, unless it is absent or damaged or {@code isUsable} rejects it; the store must then be closed.
     *
     * @return the state that was passed to {@link #startCheckpoint}, which {@code isUsable} also gets
     */
    public Optional<byte[]> restore(Predicate<byte[]> isUsable) {
        // An older release that has used the directory since has replaced the files that the manifest describes.
        if (!Files.exists(directory.resolve(Checkpointer.MANIFEST_FILE))
                || Files.exists(directory.resolve(Checkpointer.OLD_MANIFEST_FILE))) {
            return Optional.empty();
        }
        try {
            ByteReader manifest = checkpointer.readManifest();
            ByteReader state = new ByteReader(manifest.readBytes());
            byte[] ownerState = state.readBytes();
            if (!isUsable.test(ownerState)) {
                return Optional.empty();
            }
            position = new Position(state.readFixedLong(), state.readFixedLong(), state.readFixedLong());
            regions.readState(state);
            checkpointer.restoreMemory(position, manifest, listMemories(), log.readState(state));
            sealSegments();
            deleteUnneededFiles();
            return Optional.of(ownerState);
        } catch (IOException | UncheckedIOException | MalformedDataException e) {
            LOG.warn("The checkpoint in {} is unusable: {}", directory, e.toString());
            return Optional.empty();
        }
    }

    private List<PagedMemory> listMemories() {
        return Stream.concat(Stream.of(memory), regions.listMemories().stream()).toList();
    }

    private void deleteUnneededFiles() throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            for (Path file : files.toList()) {
                String name = file.getFileName().toString();
                boolean isNumbered =
                        name.matches("(" + ImageLog.FILE_PREFIX + "|" + SpillArray.FILE_PREFIX + ")[0-9]+");
                if ((isNumbered && !checkpointer.needsFile(file)) || name.equals(Checkpointer.TEMPORARY_FILE)) {
                    Files.delete(file);
                }
            }
        }
    }

    /** Starts a checkpoint of the committed state. No batch and no other checkpoint may be in progress. */
    public CompletableFuture<Position> startCheckpoint(byte[] ownerState, boolean mayYield) {
        workers.flushAllocators();
        packedHeap.freeRetiredBlocks();
        regions.getIndexes().values().forEach(KeyIndex::flushAllocator);
        log.flushBuffer();
        ByteWriter state = new ByteWriter();
        state.writeBytes(ownerState);
        LongStream.of(position.epoch(), position.horizon(), position.createdMicros())
                .forEach(state::writeFixedLong);
        regions.writeState(state);
        Map<Path, Integer> logFiles = log.writeState(state, regions.getIndexes()::containsKey);
        return checkpointer.startCheckpoint(position, state.toByteArray(), listMemories(), logFiles, mayYield);
    }

    private KeyIndex createIndex(Region region) {
        return new KeyIndex(region.getId(), region.getMemory(), log, id -> {
            retiredIds.addItem(((long) region.getId() << 32) | id, position.horizon());
            newlyRetiredIdCount++;
        });
    }

    private void prefetchKey(long regionAndId) {
        KeyIndex index = regions.findIndex((int) (regionAndId >>> 32));
        if (index != null) {
            index.prefetchImages(new int[] {(int) regionAndId});
        }
    }

    private void reclaimId(long regionAndId) {
        KeyIndex index = regions.findIndex((int) (regionAndId >>> 32));
        if (index != null) {
            index.reclaimId((int) regionAndId);
        }
    }

    /** Closes the files that the load wrote. */
    public void finishLoad() {
        log.closeIdleAppenders();
    }

    /** Packs what a step of building has written to the arrays. {@code lock} excludes the readers. */
    public void packArrays(Lock lock) {
        packedHeap.packPages(Integer.MAX_VALUE, lock);
    }

    public SpillArray createSpillArray() {
        return new SpillArray(directory, spillMemory);
    }

    /**
     * Ends a batch. Readers of the indexes must be excluded, because it also frees ids.
     *
     * @param freesIds false while the use markers of some index are incomplete
     */
    public void commitBatch(Position newPosition, boolean freesIds) {
        if (freesIds) {
            retiredIds.drainItems(graphHorizon, MIN_RECLAIMED_IDS + 2 * newlyRetiredIdCount, this::reclaimId);
        }
        newlyRetiredIdCount = 0;

        log.flushBuffer();

        checkpointer.compactCopies();
        position = newPosition;
        sealSegments();
    }

    /** A batch gives its versions the horizon after the previous commit's, even if it commits at that same horizon. */
    private void sealSegments() {
        log.sealSegments(position.horizon() + 1);
    }

    /** Frees the replaced sets, and the ids and addresses that are needed only before the respective horizon. It also advances compaction. */
    public void releaseHorizons(long newGraphHorizon, long imageHorizon) {
        log.requireUndamaged();
        graphHorizon = Math.min(newGraphHorizon, position.horizon());
        regions.runReleaseStep();
        if (!checkpointer.isRunning()) {
            regions.freeReleasedRegions();
        }
        sets.reclaimSets();
        packedHeap.packPages(MAX_PACKED_PAGES_PER_STEP, writeLock);
        if (prefetchedHorizon != position.horizon()) {
            // The next commit reads these keys while the readers are excluded.
            retiredIds.peekItems(graphHorizon, MIN_RECLAIMED_IDS, this::prefetchKey);
            prefetchedHorizon = position.horizon();
        }

        log.flushBuffer();
        compactor.runStep(position.horizon(), writeLock);
        compactor.releaseSegments(imageHorizon, checkpointer::needsFile);
    }

    /**
     * Frees, between batches, some of the ids whose rows were deleted up to {@code horizon}, and returns whether all are free.
     * {@code lock} excludes the readers.
     */
    public boolean tryReclaimIds(long horizon, Lock lock) {
        lock.lock();
        try {
            retiredIds.drainItems(graphHorizon, 4L * MIN_RECLAIMED_IDS, this::reclaimId);
        } finally {
            lock.unlock();
        }
        return graphHorizon >= horizon && !retiredIds.hasItems(horizon);
    }

    /** Frees segments that compaction has emptied, also at the present horizon. No reader may have an address from before. */
    public void releaseCompactedSegments() {
        compactor.releaseSegments(Long.MAX_VALUE, checkpointer::needsFile);
    }

    public LogCompactor getCompactor() {
        return compactor;
    }

    public Position getPosition() {
        return position;
    }

    public long getStoreId() {
        return storeId.get();
    }

    public RegionDirectory getRegions() {
        return regions;
    }

    /** Returns the allocated off-heap memory. Thread-safe. */
    public long getAllocatedBytes() {
        return memory.getAllocatedBytes() + regions.getAllocatedBytes();
    }

    public long getLiveImageBytes() {
        return log.computeLiveBytes();
    }

    /** Returns the images in the tables' current layouts. */
    public RowImages getImages() {
        return log.getImages();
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
        compactor.close();
        regions.getIndexes().values().forEach(KeyIndex::closeLoader);
        checkpointer.close();
        regions.listMemories().forEach(PagedMemory::close);
        try (memory) {
            log.close();
        }
    }
}
