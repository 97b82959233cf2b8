package dev.slicerelay.closure;

import static dev.slicerelay.closure.Slices.NOT_FOUND;

import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.ReferenceKey;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.Schema;
import dev.slicerelay.store.PagedArray;
import dev.slicerelay.store.PagedMemory;
import dev.slicerelay.store.Prefetcher;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The references of one foreign key: the value id of each child row and, only if a {@code child_of} rule follows the
 * key, a doubly linked list of each value's children. All arrays hold ids plus one.
 */
final class Edge {
    final ForeignKey foreignKey;
    final KeyDomain domain;
    private final Schema schema;
    private final ReferenceKey encoder;
    private final PagedArray values;
    private final PagedArray firstChildren;
    /** The next and the previous child, for each child. */
    private final PagedArray siblings;

    private final List<Flow.ToChildren> childFlows = new ArrayList<>();
    private final List<Flow.ToParent> parentFlows = new ArrayList<>();
    private final IntArrayList queuedChildren = new IntArrayList();
    private final List<byte @Nullable []> queuedKeys = new ArrayList<>();

    Edge(Schema schema, ForeignKey foreignKey, KeyDomain domain, PagedMemory memory) {
        this.schema = schema;
        this.foreignKey = foreignKey;
        this.domain = domain;
        encoder = createEncoder();
        values = memory.createArray();
        firstChildren = memory.createArray();
        siblings = memory.createArray();
        domain.index().addUseMarker(firstChildren);
    }

    ReferenceKey createEncoder() {
        return ReferenceKey.forForeignKey(schema, foreignKey);
    }

    void addFlow(Flow.ToChildren flow) {
        childFlows.add(flow);
    }

    void addFlow(Flow.ToParent flow) {
        parentFlows.add(flow);
        domain.index().addUseMarker(flow.handles());
    }

    int getValue(int child) {
        return values.getInt(child) - 1;
    }

    /** Continues a chain of children to the value ids that they reference. */
    Prefetcher followValues(Prefetcher children) {
        return children.followLinks(values);
    }

    /** Ends a chain of value ids at the first child in each list. */
    void prefetchChildren(Prefetcher valueIds) {
        valueIds.followLinks(firstChildren).followRecords(siblings, 2, 0, -1);
    }

    /** Returns the referenced row, which may be absent, or {@link Slices#NOT_FOUND}. */
    int getParent(int child) {
        int value = getValue(child);
        return value == NOT_FOUND ? NOT_FOUND : domain.getOwner(value);
    }

    /** Invalidates the children of {@code value} in {@code layer}. */
    void invalidateChildren(int value, Layer layer, boolean mayLose) {
        int child = value == NOT_FOUND ? NOT_FOUND : firstChildren.getInt(value) - 1;
        for (; child != NOT_FOUND; child = siblings.getInt(2L * child) - 1) {
            layer.invalidateRow(child, mayLose);
        }
    }

    /** States that {@code value} has got or lost its owner row. */
    void handleOwnerChange(int value) {
        childFlows.forEach(flow -> invalidateChildren(value, flow.target(), true));
    }

    /** Queues the link that the child's {@code columns} describe, which are null if it was deleted. */
    void updateRow(int child, @Nullable Row columns) {
        queuedChildren.add(child);
        queuedKeys.add(columns == null ? null : encoder.encodeChild(columns));
    }

    /** Applies the queued links, of which there may be at most {@link Prefetcher#GROUP_SIZE}. */
    void applyUpdates(Prefetcher prefetcher) {
        if (queuedKeys.isEmpty()) {
            return;
        }
        int[] valueIds = domain.index().findIds(queuedKeys, prefetcher);
        if (!childFlows.isEmpty()) {
            prefetchChildren(prefetcher.startAt(valueIds, 0, valueIds.length));
        }
        parentFlows.forEach(flow -> flow.prefetchMultisets(prefetcher.startAt(valueIds, 0, valueIds.length)));
        for (int index = 0; index < valueIds.length; index++) {
            byte[] key = queuedKeys.get(index);
            boolean isNewValue = key != null && valueIds[index] == NOT_FOUND;
            moveChild(queuedChildren.getInt(index), isNewValue ? domain.index().findOrAddId(key) : valueIds[index]);
        }
        queuedChildren.clear();
        queuedKeys.clear();
    }

    private void moveChild(int child, int newValue) {
        int oldValue = getValue(child);
        if (oldValue == newValue) {
            return;
        }
        if (!childFlows.isEmpty()) {
            unlinkChild(child, oldValue);
            linkChild(child, newValue);
        }
        setValue(child, newValue);
        for (Flow.ToChildren flow : childFlows) {
            flow.target().invalidateRow(child, true);
        }
        for (Flow.ToParent flow : parentFlows) {
            flow.moveChild(child, oldValue, newValue);
        }
        if (oldValue != NOT_FOUND) {
            domain.releaseValue(oldValue);
        }
    }

    /** Returns the id of the referenced value, which is created if necessary, or {@link Slices#NOT_FOUND}. */
    int resolveValue(Row columns) {
        byte[] key = encoder.encodeChild(columns);
        return key == null ? NOT_FOUND : domain.index().findOrAddId(key);
    }

    /** Allows concurrent {@link #setValue} calls for distinct rows below {@code rowLimit}. */
    void reserveRows(int rowLimit) {
        values.reserveBytes((long) rowLimit * Integer.BYTES);
    }

    /** Stores a reference and updates nothing that depends on it. */
    void setValue(int child, int value) {
        values.setInt(child, value + 1);
    }

    /** Builds the lists of children, in ascending order, after a load has set all values. */
    void linkAllChildren(int rowLimit) {
        if (!childFlows.isEmpty()) {
            siblings.reserveBytes(2L * rowLimit * Integer.BYTES);
            for (int child = rowLimit - 1; child >= 0; child--) {
                linkChild(child, getValue(child));
            }
        }
    }

    private void linkChild(int child, int value) {
        if (value != NOT_FOUND) {
            int next = firstChildren.getInt(value) - 1;
            siblings.setInt(2L * child, next + 1);
            siblings.setInt(2L * child + 1, 0);
            if (next != NOT_FOUND) {
                siblings.setInt(2L * next + 1, child + 1);
            }
            firstChildren.setInt(value, child + 1);
        }
    }

    private void unlinkChild(int child, int value) {
        if (value != NOT_FOUND) {
            int next = siblings.getInt(2L * child) - 1;
            int previous = siblings.getInt(2L * child + 1) - 1;
            if (next != NOT_FOUND) {
                siblings.setInt(2L * next + 1, previous + 1);
            }
            if (previous != NOT_FOUND) {
                siblings.setInt(2L * previous, next + 1);
            } else {
                firstChildren.setInt(value, next + 1);
            }
        }
    }
}
