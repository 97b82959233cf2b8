package dev.slicerelay.closure;

import static dev.slicerelay.closure.Slices.NOT_FOUND;

import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.ReferenceKey;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.Schema;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.store.Region;
import dev.slicerelay.store.memory.PackedArray;
import dev.slicerelay.store.memory.Prefetcher;
import dev.slicerelay.store.rows.ChildLists;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The references of one foreign key: the value id of each child row and, only if a {@code child_of} rule follows the
 * key, a list of each value's children.
 */
final class Edge extends GraphNode {
    private static final int SCANNED_ROW_COUNT = 4096;

    /** A reference to a key that has no value id yet. */
    @SuppressWarnings("ArrayRecordComponent")
    private record UnresolvedLink(int child, byte[] key) {}

    /** A changed reference that the parent's table does not reflect yet. */
    private record Move(int child, int oldValue, int newValue) {}

    /** The table of the children. */
    final TableGraph table;

    final KeyDomain domain;
    ForeignKey foreignKey;

    /** The writer thread's encoder. */
    ReferenceKey encoder;

    private Schema schema;

    /** For each child, its value id plus one. */
    private final PackedArray values;

    private final ChildLists children;
    private final boolean hasChildLists;

    private final List<Flow.ToChildren> childFlows = new ArrayList<>();
    private final List<Flow.ToParent> parentFlows = new ArrayList<>();

    private final List<UnresolvedLink> unresolvedLinks = new ArrayList<>();
    private final List<Move> moves = new ArrayList<>();

    /** Creates the edge of the foreign key with the index {@code key} in {@code definition}. */
    Edge(Region region, TableGraph table, KeyDomain domain, boolean hasChildLists, Definition definition, int key) {
        super(region);
        this.table = table;
        this.domain = domain;
        this.hasChildLists = hasChildLists;
        values = region.getMemory().createPackedArray();
        children = new ChildLists(region.getMemory());
        bindForeignKey(definition, key);
        table.edges.add(this);
        domain.index().addUseMarker(children.getUseMarker());
        if (domain instanceof UniqueKeyDomain uniqueKey) {
            uniqueKey.edges.add(this);
        }
    }

    @Override
    int getRowLimit() {
        return table.getRowLimit();
    }

    @Override
    void disconnectInputs() {
        table.edges.remove(this);
        domain.index().removeUseMarker(children.getUseMarker());
        if (domain instanceof UniqueKeyDomain uniqueKey) {
            uniqueKey.edges.remove(this);
        }
    }

    /** Switches to another definition's version of the foreign key, which has the same references. */
    void bindForeignKey(Definition definition, int key) {
        schema = definition.schema();
        foreignKey = schema.foreignKeys().get(key);
        encoder = createEncoder();
    }

    /** Returns the key that a child references, or null. {@code columns} are null for an absent child. */
    byte @Nullable [] encodeReference(ReferenceKey threadEncoder, @Nullable Row columns) {
        return columns == null ? null : threadEncoder.encodeChild(columns);
    }

    ReferenceKey createEncoder() {
        return ReferenceKey.forForeignKey(schema, foreignKey);
    }

    void addFlow(Flow.ToChildren flow) {
        childFlows.add(flow);
    }

    void addFlow(Flow.ToParent flow) {
        parentFlows.add(flow);
    }

    void removeFlow(Flow flow) {
        childFlows.remove(flow);
        parentFlows.remove(flow);
    }

    int getValue(int child) {
        return values.getInt(child) - 1;
    }

    /** Continues a chain of children to the value ids that they reference. */
    Prefetcher followValues(Prefetcher children) {
        return children.followLinks(values);
    }

    /** Ends a chain of value ids at the start of each list. */
    void prefetchChildren(Prefetcher valueIds) {
        children.prefetchChildren(valueIds);
    }

    /** Returns the referenced row, which may be absent, or {@link Slices#NOT_FOUND}. */
    int getParent(int child) {
        int value = getValue(child);
        return value == NOT_FOUND ? NOT_FOUND : domain.getOwner(value);
    }

    boolean hasChildren(int value) {
        return value != NOT_FOUND && children.getFirstChild(value) != NOT_FOUND;
    }

    /** Visits the children of {@code value}, which may be {@link Slices#NOT_FOUND}. */
    void visitChildren(int value, IntConsumer consumer) {
        if (value != NOT_FOUND) {
            children.visitChildren(value, consumer);
        }
    }

    /** States that {@code value} has got or lost its owner row. */
    void handleOwnerChange(int value) {
        childFlows.forEach(flow -> visitChildren(value, child -> flow.target().invalidateRow(child, true)));
    }

    /** Loads the records that a {@link LinkGroup} will read for {@code writes}. Several threads may call it while none writes. */
    void prefetchParentKeys(List<WriteGroup.Write> writes) {
        if (!domain.index().readsRecordsForLookups()) {
            return;
        }
        ReferenceKey threadEncoder = createEncoder();
        RowReader reader = table.createReader();
        List<byte @Nullable []> keys = new ArrayList<>();
        for (WriteGroup.Write write : writes) {
            if (write.image != null && write.difference == WriteGroup.Difference.LINKS) {
                keys.add(threadEncoder.encodeChild(reader.wrap(write.image)));
            }
        }
        domain.index().findIds(keys);
    }

    /**
     * Links at most {@link Prefetcher#GROUP_SIZE} children, in their table. It only reads the parent's.
     *
     * @param keys what each child references, or null
     * @param valueIds the result of {@link dev.slicerelay.store.rows.KeyIndex#findIds} for {@code keys}
     */
    void linkChildren(IntArrayList rows, List<byte @Nullable []> keys, int[] valueIds, Prefetcher prefetcher) {
        if (hasChildLists && valueIds.length > 0) {
            children.followFirstChildren(prefetcher.startAt(valueIds, 0, valueIds.length));
        }
        for (int index = 0; index < valueIds.length; index++) {
            byte[] key = keys.get(index);
            if (key != null && valueIds[index] == NOT_FOUND) {
                unresolvedLinks.add(new UnresolvedLink(rows.getInt(index), key));
            } else {
                moveChild(rows.getInt(index), valueIds[index]);
            }
        }
    }

    /** Completes {@link #linkChildren} in the parent's table. */
    void updateParents(Prefetcher prefetcher) {
        unresolvedLinks.forEach(link -> moveChild(link.child(), domain.index().findOrAddId(link.key())));
        unresolvedLinks.clear();
        for (int start = 0; start < moves.size(); start += Prefetcher.GROUP_SIZE) {
            List<Move> group = moves.subList(start, Math.min(moves.size(), start + Prefetcher.GROUP_SIZE));
            int[] valueIds = new int[group.size()];
            Arrays.setAll(
                    valueIds,
                    index -> Math.max(
                            group.get(index).oldValue(), group.get(index).newValue()));
            for (Flow.ToParent flow : parentFlows) {
                flow.prefetchMultisets(prefetcher.startAt(valueIds, 0, valueIds.length));
                group.forEach(move -> flow.moveChild(move.child(), move.oldValue(), move.newValue()));
            }
            childFlows.forEach(flow -> checkCycles(flow, group));
            parentFlows.forEach(flow -> checkCycles(flow, group));
            for (Move move : group) {
                if (move.oldValue() != NOT_FOUND) {
                    domain.releaseValue(move.oldValue());
                }
            }
        }
        moves.clear();
    }

    /** The search from the old parent of a marked child removes the marks of a cycle that is now open. */
    private void checkCycles(Flow.Linked flow, List<Move> group) {
        for (int index = 0; flow.isInternal() && index < group.size(); index++) {
            Move move = group.get(index);
            flow.getChildLayer().checkCycles(move.child());
            int oldParent = move.oldValue() == NOT_FOUND ? NOT_FOUND : domain.getOwner(move.oldValue());
            if (oldParent != NOT_FOUND && flow.getChildLayer().cycles.isMarked(move.child())) {
                flow.getParentLayer().checkCycles(oldParent);
            }
        }
    }

    private void moveChild(int child, int newValue) {
        int oldValue = getValue(child);
        if (oldValue == newValue) {
            return;
        }
        if (hasChildLists && oldValue != NOT_FOUND) {
            children.removeChild(oldValue, child);
        }
        if (hasChildLists && newValue != NOT_FOUND) {
            children.addChild(newValue, child);
        }
        setValue(child, newValue);
        for (Flow.ToChildren flow : childFlows) {
            flow.target().invalidateRow(child, true);
        }
        moves.add(new Move(child, oldValue, newValue));
    }

    /** Allows concurrent {@link #setValue} calls for distinct rows below {@code rowLimit}. */
    void reserveRows(int rowLimit) {
        values.reserveLength(rowLimit);
    }

    /** Stores a reference and updates nothing that depends on it. */
    void setValue(int child, int value) {
        values.setInt(child, value + 1);
    }

    /** As {@link #setValue} for the children from {@code firstChild} on, which no other thread reads. Overwrites {@code valueIds}. */
    void setValues(int firstChild, int[] valueIds) {
        for (int offset = 0; offset < valueIds.length; offset++) {
            valueIds[offset]++;
        }
        values.setInts(firstChild, valueIds);
    }

    /** Returns the value ids of the children in [fromRow, toRow). */
    int[] copyValues(int fromRow, int toRow) {
        int[] valueIds = new int[toRow - fromRow];
        values.copyInts(fromRow, valueIds.length, valueIds);
        for (int offset = 0; offset < valueIds.length; offset++) {
            valueIds[offset]--;
        }
        return valueIds;
    }

    /** Visits the value id and the set in {@code layer} of each child whose value id is in [fromValue, toValue). */
    void scanChildren(Layer layer, int fromValue, int toValue, MultisetLoader.ReferenceConsumer consumer) {
        int[] links = new int[Math.min(layer.getRowLimit(), SCANNED_ROW_COUNT)];
        int[] sets = new int[links.length];
        Prefetcher prefetcher = new Prefetcher();
        for (long firstRow = 0; firstRow < layer.getRowLimit(); firstRow += links.length) {
            int rowCount = (int) Math.min(links.length, layer.getRowLimit() - firstRow);
            values.copyInts((int) firstRow, rowCount, links);
            layer.copySets((int) firstRow, rowCount, sets);
            int matchCount = 0;
            for (int index = 0; index < rowCount; index++) {
                int value = links[index] - 1;
                links[matchCount] = value;
                sets[matchCount] = sets[index];
                // The sign bits replace an unpredictable branch.
                matchCount += (~(value - fromValue) & (value - toValue)) >>> 31;
            }
            for (int start = 0; start < matchCount; start += Prefetcher.GROUP_SIZE) {
                consumer.accept(links, sets, start, Math.min(matchCount, start + Prefetcher.GROUP_SIZE), prefetcher);
            }
        }
    }

    /** Adds the rows in [fromRow, toRow) to the lists of children, in ascending order, after {@link #setValue}. */
    void listChildren(int fromRow, int toRow) {
        if (hasChildLists) {
            children.reserveChildren(toRow);
            for (int endRow = toRow; endRow > fromRow; ) {
                int firstRow = Math.max(fromRow, (endRow - 1) & -SCANNED_ROW_COUNT);
                children.addChildren(firstRow, copyValues(firstRow, endRow));
                endRow = firstRow;
            }
        }
    }
}
