package dev.slicerelay.closure;

import static dev.slicerelay.closure.Slices.NOT_FOUND;

import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.ReferenceKey;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.Schema;
import dev.slicerelay.store.PagedArray;
import dev.slicerelay.store.PagedMemory;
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

    /** Links the child as its {@code columns} say, which are null if it was deleted. */
    void updateRow(int child, @Nullable Row columns) {
        int oldValue = getValue(child);
        int newValue = resolveValue(columns);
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
    int resolveValue(@Nullable Row columns) {
        byte[] key = columns == null ? null : encoder.encodeChild(columns);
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
