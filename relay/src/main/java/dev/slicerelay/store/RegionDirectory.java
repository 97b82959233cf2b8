package dev.slicerelay.store;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.store.memory.PackedArray;
import dev.slicerelay.store.memory.PackedHeap;
import dev.slicerelay.store.memory.PagedMemory;
import dev.slicerelay.store.memory.Scalar;
import dev.slicerelay.store.rows.KeyIndex;
import dev.slicerelay.store.sets.SetStore;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Region}s of a store, and their indexes. A checkpoint saves each region under its id and name, so its content
 * survives a change of the definition that does not concern it. A discarded region is freed in bounded steps.
 *
 * <p>The writer thread owns it. Any thread may call {@link #getAllocatedBytes}.
 */
public final class RegionDirectory {
    private static final int ELEMENTS_PER_STEP = 1 << 17;

    /** Releasing an id reads the image log. */
    private static final int ELEMENTS_PER_ID = 16;

    private final Map<Integer, Region> regions = new ConcurrentSkipListMap<>();

    /** The regions that are not discarded. */
    private final Map<String, Region> regionsByName = new LinkedHashMap<>();

    private final Deque<Region> discardedRegions = new ArrayDeque<>();
    private final List<Region> releasedRegions = new ArrayList<>();
    private final Int2ObjectOpenHashMap<KeyIndex> indexes = new Int2ObjectOpenHashMap<>();
    private final Function<Region, KeyIndex> indexFactory;
    private final SetStore sets;
    private final PackedHeap heap;
    private final Scalar idLimit;

    /** The search for the keys that only a discarded region referenced goes down the region ids, and up each index. */
    private final Scalar unsearchedRegionLimit;

    private final Scalar searchedKeyCount;

    RegionDirectory(PagedMemory memory, PackedHeap heap, SetStore sets, Function<Region, KeyIndex> indexFactory) {
        this.heap = heap;
        this.sets = sets;
        this.indexFactory = indexFactory;
        idLimit = memory.createScalar();
        unsearchedRegionLimit = memory.createScalar();
        searchedKeyCount = memory.createScalar();
    }

    /** Creates a region that only its id identifies. */
    public Region createRegion(Region.Kind kind) {
        return openRegion(kind, Long.toString(idLimit.get()));
    }

    /** Returns the restored region with this name, or else a new one. */
    public Region openRegion(Region.Kind kind, String name) {
        return regionsByName.computeIfAbsent(
                name, _ -> addRegion(new Region(Math.toIntExact(idLimit.getAndAdd(1)), kind, name, heap)));
    }

    private Region addRegion(Region region) {
        regions.put(region.getId(), region);
        if (region.kind == Region.Kind.INDEX) {
            indexes.put(region.getId(), indexFactory.apply(region));
        }
        return region;
    }

    public Region getRegion(int id) {
        return requireNonNull(regions.get(id));
    }

    /** Returns the index of a region of the kind {@link Region.Kind#INDEX}. */
    public KeyIndex getIndex(Region region) {
        return requireNonNull(findIndex(region.getId()));
    }

    /** Returns null if the region has no index, or has given back all of its records. */
    @Nullable
    KeyIndex findIndex(int regionId) {
        return indexes.get(regionId);
    }

    /** Returns a view of the result of {@link #findIndex} for each region. */
    Map<Integer, KeyIndex> getIndexes() {
        return Collections.unmodifiableMap(indexes);
    }

    /** Discards all other regions. They stay readable until the next {@link #runReleaseStep}. */
    public void retainRegions(Set<Region> usedRegions) {
        for (Region region : List.copyOf(regionsByName.values())) {
            if (!usedRegions.contains(region)) {
                regionsByName.remove(region.name);
                discardedRegions.add(region);
                unsearchedRegionLimit.set(idLimit.get());
                searchedKeyCount.set(0);
            }
        }
    }

    /** Gives back a bounded part of what the discarded regions hold. */
    void runReleaseStep() {
        long budget = ELEMENTS_PER_STEP;
        while (budget > 0 && !discardedRegions.isEmpty()) {
            budget -= releaseElements(discardedRegions.getFirst());
        }
        while (budget > 0 && unsearchedRegionLimit.get() > 0) {
            budget -= 1 + retireUnusedKeys();
        }
    }

    /** Returns the cost in elements. */
    private long releaseElements(Region region) {
        KeyIndex index = findIndex(region.getId());
        PackedArray elements = region.getMemory().getPackedArray(0);
        long limit = switch (region.kind) {
            case PLAIN -> 0;
            case INDEX -> requireNonNull(index).getIdLimit();
            case SETS -> elements.findLength();
        };
        int cost = index == null ? 1 : ELEMENTS_PER_ID;
        long start = region.releasedCount.get();
        long end = Math.min(limit, start + ELEMENTS_PER_STEP / cost);
        if (index != null) {
            index.discardIds((int) start, (int) end);
        } else {
            for (long element = start; element < end; element++) {
                sets.releaseSet(elements.getInt((int) element));
            }
        }
        region.releasedCount.set(end);
        if (end == limit) {
            indexes.remove(region.getId());
            releasedRegions.add(discardedRegions.removeFirst());
        }
        return (end - start) * cost;
    }

    private long retireUnusedKeys() {
        KeyIndex index = findIndex((int) unsearchedRegionLimit.get() - 1);
        long start = searchedKeyCount.get();
        if (index == null || start >= index.getIdLimit()) {
            unsearchedRegionLimit.getAndAdd(-1);
            searchedKeyCount.set(0);
            return 0;
        }
        searchedKeyCount.set(Math.min(index.getIdLimit(), start + ELEMENTS_PER_STEP));
        index.retireUnusedIds((int) start, (int) searchedKeyCount.get());
        return searchedKeyCount.get() - start;
    }

    /** Frees the memory of the regions that hold nothing else. No checkpoint may be running. */
    void freeReleasedRegions() {
        for (Region region : releasedRegions) {
            regions.remove(region.getId());
            region.getMemory().freePackedPages();
            region.getMemory().close();
        }
        releasedRegions.clear();
    }

    /** Returns the memory of each region, in the order of {@link #writeState}. */
    List<PagedMemory> listMemories() {
        return regions.values().stream().map(Region::getMemory).toList();
    }

    long getAllocatedBytes() {
        return listMemories().stream().mapToLong(PagedMemory::getAllocatedBytes).sum();
    }

    void writeState(ByteWriter output) {
        output.writeList(regions.values(), region -> {
            output.writeVarint(region.getId());
            output.writeString(region.kind.name());
            output.writeString(region.name);
            output.writeBoolean(region.equals(regionsByName.get(region.name)));
        });
    }

    void readState(ByteReader input) {
        for (int remaining = input.readLength(); remaining > 0; remaining--) {
            Region region = addRegion(new Region(
                    (int) input.readVarint(), Region.Kind.valueOf(input.readString()), input.readString(), heap));
            if (input.readBoolean()) {
                regionsByName.put(region.name, region);
            } else {
                discardedRegions.add(region);
            }
        }
    }
}
