package dev.slicerelay.closure;

import static dev.slicerelay.closure.Slices.NOT_FOUND;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Marks the rows of a cyclic stage that lie on a cycle of references, on the writer thread. All internal flows of the stage have one
 * direction, so no other row can depend on itself. A <em>node</em> is the index of a layer and one of its rows.
 *
 * <p>A new cycle passes through a row whose reference has changed, so the search starts only at those and follows their references.
 * It skips a row that nothing else references, such as a new leaf or the new end of a chain. A mark may outlast its cycle, which costs only time.
 */
final class CycleFinder {
    /** Bounds the memory of {@link #childCounts}. A larger batch can afford a search from each of its rows. */
    private static final int MAX_COUNTED_NODE_COUNT = 1 << 16;

    private static final long NO_NODE = -1;

    /** An internal flow, with the index of the layer of its referenced rows. */
    private record Link(Flow.Linked flow, int parentLayer) {}

    /** The flows through which one layer's rows reference others and are referenced, and the rows whose mark is now exact. */
    private record LayerState(Layer layer, List<Link> parentLinks, List<Flow.Linked> childFlows, RowSet checkedRows) {}

    private final List<Layer> layers;
    private final List<LayerState> states;

    /** For each changed node, the number of references to it from nodes that are not checked yet. */
    private final Long2IntOpenHashMap childCounts = new Long2IntOpenHashMap();

    // The stacks of Gabow's search for strongly connected components: the nodes without a component yet, the index
    // among those at which each
    // tentative component starts, and the path with the next link of each of its nodes.
    private final LongArrayList openNodes = new LongArrayList();
    private final IntArrayList componentStarts = new IntArrayList();
    private final LongArrayList path = new LongArrayList();
    private final IntArrayList nextLinks = new IntArrayList();
    private final Long2IntOpenHashMap openIndexes = new Long2IntOpenHashMap();

    CycleFinder(List<Layer> layers) {
        this.layers = layers;
        states = layers.stream()
                .map(layer -> new LayerState(layer, new ArrayList<>(), new ArrayList<>(), new RowSet()))
                .toList();
        for (Layer layer : layers) {
            for (Flow flow : layer.internalOutputs) {
                addLink((Flow.Linked) flow);
            }
        }
    }

    private void addLink(Flow.Linked flow) {
        int parentLayer = layers.indexOf(flow.getParentLayer());
        states.get(layers.indexOf(flow.getChildLayer())).parentLinks().add(new Link(flow, parentLayer));
        // Flows that share their multisets are counted together.
        if (!(flow instanceof Flow.ToParent toParent)
                || toParent.childSets().flows.indexOf(toParent) == 0) {
            states.get(parentLayer).childFlows().add(flow);
        }
    }

    private static long createNode(int layer, int row) {
        return ((long) layer << 32) | row;
    }

    private LayerState getState(long node) {
        return states.get((int) (node >>> 32));
    }

    /** Returns {@link #NO_NODE} unless the reference leads to a covered node that is not checked yet. */
    private long findParent(long node, Link link) {
        int row = link.flow().edge().getParent((int) node);
        LayerState parent = states.get(link.parentLayer());
        return row == NOT_FOUND
                        || !parent.layer().coversRow(row)
                        || parent.checkedRows().contains(row)
                ? NO_NODE
                : createNode(link.parentLayer(), row);
    }

    /** Marks the cycles through the rows in [fromRow, toRow) of {@code layer}. */
    void checkRows(Layer layer, int fromRow, int toRow) {
        int layerIndex = layers.indexOf(layer);
        for (int row = fromRow; row < toRow; row++) {
            searchComponents(createNode(layerIndex, row));
        }
        finishSearch();
    }

    /** Marks the cycles through the {@link CycleEvaluator#linkedRows} of all layers. */
    void checkLinkedRows() {
        for (int index = 0; index < layers.size(); index++) {
            int layer = index;
            layers.get(layer).cycles.linkedRows.drain(row -> addLinkedNode(createNode(layer, row)));
        }
        if (!childCounts.isEmpty()) {
            long[] nodes = childCounts.keySet().toLongArray();
            skipUnreferencedNodes(nodes);
            for (long node : nodes) {
                searchComponents(node);
            }
            finishSearch();
        }
    }

    private void addLinkedNode(long node) {
        if (childCounts.size() == MAX_COUNTED_NODE_COUNT) {
            searchComponents(node);
            return;
        }
        int count = 0;
        for (Flow.Linked flow : getState(node).childFlows()) {
            count += flow.countChildren((int) node);
        }
        childCounts.put(node, count);
    }

    /** Checks each of {@code nodes} that is referenced only by those that it has checked. */
    private void skipUnreferencedNodes(long[] nodes) {
        LongArrayList unreferenced =
                LongArrayList.toList(Arrays.stream(nodes).filter(node -> childCounts.get(node) == 0));
        while (!unreferenced.isEmpty()) {
            long node = unreferenced.popLong();
            setMark(node, false);
            for (Link link : getState(node).parentLinks()) {
                long parent = findParent(node, link);
                if (childCounts.containsKey(parent) && childCounts.addTo(parent, -1) == 1) {
                    unreferenced.push(parent);
                }
            }
        }
    }

    private void searchComponents(long root) {
        if (getState(root).checkedRows().contains((int) root)) {
            return;
        }
        openNode(root);
        while (!path.isEmpty()) {
            long node = path.topLong();
            List<Link> links = getState(node).parentLinks();
            int link = nextLinks.popInt();
            if (link == links.size()) {
                closeNode(path.popLong());
            } else {
                nextLinks.push(link + 1);
                visitParent(findParent(node, links.get(link)));
            }
        }
    }

    private void openNode(long node) {
        openIndexes.put(node, openNodes.size());
        componentStarts.push(openNodes.size());
        openNodes.push(node);
        path.push(node);
        nextLinks.push(0);
    }

    private void visitParent(long parent) {
        if (parent == NO_NODE) {
            return;
        }
        int index = openIndexes.getOrDefault(parent, NOT_FOUND);
        if (index == NOT_FOUND) {
            openNode(parent);
            return;
        }
        while (componentStarts.topInt() > index) {
            componentStarts.popInt();
        }
    }

    private void closeNode(long node) {
        int start = componentStarts.topInt();
        if (openNodes.getLong(start) != node) {
            return;
        }
        componentStarts.popInt();
        boolean isCycle = openNodes.size() > start + 1;
        for (Link link : getState(node).parentLinks()) {
            isCycle |= findParent(node, link) == node;
        }
        while (openNodes.size() > start) {
            openIndexes.remove(openNodes.topLong());
            setMark(openNodes.popLong(), isCycle);
        }
    }

    private void setMark(long node, boolean isMarked) {
        getState(node).checkedRows().add((int) node);
        getState(node).layer().cycles.setMark((int) node, isMarked);
    }

    /** Frees what a long chain or a large batch has needed. */
    private void finishSearch() {
        states.forEach(state -> state.checkedRows().clear());
        childCounts.clear();
        childCounts.trim();
        openIndexes.trim();
        openNodes.trim();
        path.trim();
        componentStarts.trim();
        nextLinks.trim();
    }
}
