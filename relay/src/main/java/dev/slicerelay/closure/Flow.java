package dev.slicerelay.closure;

import static dev.slicerelay.closure.Slices.NOT_FOUND;
import static dev.slicerelay.store.sets.OfficeSets.EMPTY;

import dev.slicerelay.store.memory.PagedArray;
import dev.slicerelay.store.memory.Prefetcher;
import dev.slicerelay.store.sets.SetMultisets;
import dev.slicerelay.store.sets.Worker;
import org.jspecify.annotations.Nullable;

/** One way in which the office sets of a source layer contribute to those of a target layer. */
sealed interface Flow {
    Layer source();

    Layer target();

    /** Adds this flow's contribution to a row of the target to the union of {@code worker}. */
    void addInput(int row, Worker worker);

    /** States that a row of the source has changed its set, and invalidates the rows that it contributes to. */
    void propagateChange(int row, int oldSet, int newSet);

    /** Loads what {@link #addInput} reads for a chain of rows of the target. */
    void prefetchInputs(Prefetcher rows);

    /** A selected row is in the slice. */
    record ToSlice(Layer source, Layer target) implements Flow {
        @Override
        public void addInput(int row, Worker worker) {
            worker.union().addSet(source.getSet(row));
        }

        @Override
        public void propagateChange(int row, int oldSet, int newSet) {
            target.invalidateRow(row, target.needsRetraction(oldSet, newSet));
        }

        @Override
        public void prefetchInputs(Prefetcher rows) {
            source.prefetchSets(rows);
        }
    }

    /** A {@code child_of} rule. */
    record ToChildren(Layer source, Layer target, Edge edge, RuleMask mask) implements Flow {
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
        public void propagateChange(int row, int oldSet, int newSet) {
            edge.invalidateChildren(edge.domain.getValue(row), target, target.needsRetraction(oldSet, newSet));
        }

        @Override
        public void prefetchInputs(Prefetcher rows) {
            source.prefetchSets(edge.domain.followOwners(edge.followValues(rows)));
        }

        /** Loads what {@link #propagateChange} reads for a chain of rows of the source. */
        void prefetchChildren(Prefetcher rows) {
            edge.prefetchChildren(edge.domain.followValues(rows));
        }
    }

    /** A {@code parent_of} rule or, without a mask, a reference. References to one key share their {@code childSets}. */
    record ToParent(
            Layer source, Layer target, Edge edge, @Nullable RuleMask mask, ChildSets childSets, Worker writer)
            implements Flow {
        PagedArray handles() {
            return childSets.handles;
        }

        SetMultisets getMultisets(Worker worker) {
            return worker.getMultisets(childSets.heap);
        }

        /** Returns the value id whose multiset has the set of {@code child}, or {@link Slices#NOT_FOUND}. */
        int findCountedValue(int child) {
            return childSets.coversRow(child) ? edge.getValue(child) : NOT_FOUND;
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
        public void propagateChange(int row, int oldSet, int newSet) {
            replaceSet(findCountedValue(row), oldSet, newSet);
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
                SetMultisets multisets = getMultisets(writer);
                updateMultiset(multisets, value, oldSet, newSet);
                if (mayChangeParent(multisets, value, oldSet, newSet)) {
                    notifyParent(value, oldSet, newSet);
                }
            }
        }

        /** Follows {@link #updateMultiset}. In a cycle, a sibling may have an office only through this child. */
        boolean mayChangeParent(SetMultisets updater, int value, int oldSet, int newSet) {
            return target.isCyclic()
                    ? Math.max(oldSet, newSet) > EMPTY
                    : updater.mayChangeUnion(handles().getInt(value), oldSet, newSet);
        }

        /** Several threads may replace existing elements for distinct values, each through its own {@code updater}. */
        void updateMultiset(SetMultisets updater, int value, int oldSet, int newSet) {
            int oldHandle = handles().getInt(value);
            int newHandle = updater.replaceSet(oldHandle, oldSet, newSet);
            if (newHandle != oldHandle) {
                handles().setInt(value, newHandle);
            }
        }

        /** Schedules the owner of {@code value}, after {@link #updateMultiset} has replaced a child's set. */
        void notifyParent(int value, int oldSet, int newSet) {
            int parent = edge.domain.getOwner(value);
            if (parent == NOT_FOUND) {
                return;
            }
            if (mask == null) {
                target.addInputChange(parent, oldSet, newSet);
            } else {
                target.invalidateRow(parent, target.needsRetraction(oldSet, newSet));
            }
        }
    }
}
