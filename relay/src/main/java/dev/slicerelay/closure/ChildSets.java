package dev.slicerelay.closure;

import dev.slicerelay.store.Region;
import dev.slicerelay.store.memory.PagedArray;
import dev.slicerelay.store.sets.MultisetHeap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * For each value of a referenced key, the multiset of its children's sets along some flows into one layer. Empty sets count
 * too, so a value is in use exactly while its handle is not 0.
 */
final class ChildSets extends GraphNode {
    final PagedArray handles;
    final MultisetHeap heap;
    final KeyDomain domain;
    final List<Flow.ToParent> flows = new ArrayList<>();

    private final IntPredicate useMarker;

    ChildSets(Region region, KeyDomain domain) {
        super(region);
        this.domain = domain;
        handles = region.getMemory().createArray();
        useMarker = value -> handles.getInt(value) != 0;
        heap = new MultisetHeap(region.getMemory());
        domain.index().addUseMarker(useMarker);
    }

    @Override
    int getRowLimit() {
        return flows.stream()
                .mapToInt(flow -> flow.source().getRowLimit())
                .max()
                .orElse(0);
    }

    @Override
    void disconnectInputs() {
        domain.index().removeUseMarker(useMarker);
    }
}
