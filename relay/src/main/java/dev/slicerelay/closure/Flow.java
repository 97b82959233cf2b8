package dev.slicerelay.closure;

import static dev.slicerelay.closure.Slices.NOT_FOUND;
import static dev.slicerelay.store.sets.OfficeSets.EMPTY;

import dev.slicerelay.store.memory.PagedArray;
import dev.slicerelay.store.memory.Prefetcher;
import dev.slicerelay.store.sets.SetMultisets;
import dev.slicerelay.store.sets.Worker;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** One way in which the office sets of a source layer contribute to those of a target layer. */
sealed interface Flow {
    Layer source();

    Layer target();

    /** Adds this flow's contribution to a row of the target to the union of {@code worker}. */
    void addInput(int row, Worker worker);

    /** Returns whether the flow lies on a cycle of layers. */
    default boolean isInternal() {
        return source().isInSameStage(target());
    }

    /** Loads what {@link #addInput} reads for a chain of rows of the target. */
    void prefetchInputs(Prefetcher rows);

    /** A flow along the references of an edge. */
    sealed interface Linked extends Flow {
        Edge edge();

        Layer getChildLayer();

        Layer getParentLayer();

        /** Returns the number of references to a row of the parent layer, along all flows that share multisets with this one. */
        int countChildren(int parent);

        /** Returns whether a row of the source is linked to any row of the target. */
        boolean hasTargets(int row);
    }

    /** A flow whose target rows read the sets of the source rows. */
    sealed interface Direct extends Flow {
        /** Visits the rows of the target to which a row of the source may contribute. */
        void visitTargets(int row, IntConsumer consumer);

        /** Loads what {@link #visitTargets} reads for a chain of rows of the source. */
        default void prefetchTargets(Prefetcher rows) {}
    }

    /** A selected row is in the slice. */
    record ToSlice(Layer source, Layer target) implements Direct {
        @Override
        public void addInput(int row, Worker worker) {
            worker.union().addSet(source.getSet(row));
        }

        @Override
        public void visitTargets(int row, IntConsumer consumer) {
            consumer.accept(row);
        }

        @Override
        public void prefetchInputs(Prefetcher rows) {
            source.prefetchSets(rows);
        }
    }

    /** A {@code child_of} rule. */
    record ToChildren(Layer source, Layer target, Edge edge, RuleMask mask) implements Direct, Linked {
        @Override
        public Layer getChildLayer() {
            return target;
        }

        @Override
        public Layer getParentLayer() {
            return source;
        }

        @Override
        public int countChildren(int parent) {
            int[] count = {0};
            visitTargets(parent, _ -> count[0]++);
            return count[0];
        }

        @Override
        public boolean hasTargets(int row) {
            return edge.hasChildren(edge.domain.getValue(row));
        }

        int findParent(int row) {
            return mask.getSet(row) == EMPTY ? NOT_FOUND : edge.getParent(row);
        }

        @Override
        public void addInput(int row, Worker worker) {
            int parent = findParent(row);
            if (parent != NOT_FOUND) {
                worker.union().addSet(source.getSet(parent));
            }
        }

        @Override
        public void visitTargets(int row, IntConsumer consumer) {
            edge.visitChildren(edge.domain.getValue(row), consumer);
        }

        @Override
        public void prefetchInputs(Prefetcher rows) {
            source.getSets().prefetchSets(followParentSets(rows));
        }

        /** Continues a chain of rows of the target to the set ids of their parents. */
        Prefetcher followParentSets(Prefetcher rows) {
            return source.followSets(edge.domain.followOwners(edge.followValues(rows)));
        }

        @Override
        public void prefetchTargets(Prefetcher rows) {
            edge.prefetchChildren(edge.domain.followValues(rows));
        }
    }

    /** A {@code parent_of} rule or, without a mask, a reference. References to one key share their {@code childSets}. */
    record ToParent(
            Layer source, Layer target, Edge edge, @Nullable RuleMask mask, ChildSets childSets) implements Linked {
        @Override
        public Layer getChildLayer() {
            return source;
        }

        @Override
        public Layer getParentLayer() {
            return target;
        }

        @Override
        public int countChildren(int parent) {
            int value = edge.domain.getValue(parent);
            return value == NOT_FOUND
                    ? 0
                    : getMultisets(target.getWriter()).countSets(handles().getInt(value));
        }

        @Override
        public boolean hasTargets(int row) {
            return edge.getValue(row) != NOT_FOUND;
        }

        PagedArray handles() {
            return childSets.handles;
        }

        SetMultisets getMultisets(Worker worker) {
            return worker.getMultisets(childSets.heap);
        }

        /** Returns the value id through which a row of the target receives sets, or {@link Slices#NOT_FOUND}. */
        int findValue(int row) {
            return mask != null && mask.getSet(row) == EMPTY ? NOT_FOUND : edge.domain.getValue(row);
        }

        @Override
        public void addInput(int row, Worker worker) {
            int value = findValue(row);
            if (value != NOT_FOUND) {
                getMultisets(worker).addUnion(handles().getInt(value), worker.union());
            }
        }

        @Override
        public void prefetchInputs(Prefetcher rows) {
            prefetchMultisets(edge.domain.followValues(rows));
        }

        void prefetchMultisets(Prefetcher valueIds) {
            childSets.heap.prefetchMultisets(valueIds.followValues(handles()));
        }

        void moveChild(int child, int oldValue, int newValue) {
            if (!childSets.coversRow(child)) {
                return;
            }
            int set = source.getSet(child);
            replaceSet(oldValue, set, SetMultisets.NO_SET);
            replaceSet(newValue, SetMultisets.NO_SET, set);
        }

        private void replaceSet(int value, int oldSet, int newSet) {
            if (value != NOT_FOUND) {
                Worker writer = target.getWriter();
                updateMultiset(getMultisets(writer), value, oldSet, newSet);
                int parent = findChangedParent(getMultisets(writer), value, oldSet, newSet);
                if (parent != NOT_FOUND) {
                    target.invalidateRow(parent, target.needsRetraction(parent, oldSet, newSet, writer));
                }
            }
        }

        /** Returns the owner of {@code value} if the preceding {@link #updateMultiset} may change its set, or {@link Slices#NOT_FOUND}. */
        int findChangedParent(SetMultisets updater, int value, int oldSet, int newSet) {
            int parent = edge.domain.getOwner(value);
            // On a cycle, a sibling may have an office only through this child.
            boolean mayChange = parent != NOT_FOUND
                    && ((target.cycles.isMarked(parent) && isInternal())
                            ? Math.max(oldSet, newSet) > EMPTY
                            : updater.mayChangeUnion());
            return mayChange ? parent : NOT_FOUND;
        }

        /** Several threads may replace existing elements for distinct values, each through its own {@code updater}. */
        void updateMultiset(SetMultisets updater, int value, int oldSet, int newSet) {
            int oldHandle = handles().getInt(value);
            int newHandle = updater.replaceSet(oldHandle, oldSet, newSet);
            if (newHandle != oldHandle) {
                handles().setInt(value, newHandle);
            }
        }
    }
}
