package dev.slicerelay.office.apply.rows;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * An immutable graph of change ids, in which an edge leads from a change to one that it waits for.
 *
 * <p>The constructor finds the strongly connected components with Tarjan's algorithm, which completes a component after all
 * that it can reach. It uses an explicit stack, since a path may have millions of changes.
 */
final class ChangeGraph {
    /** The ids in ascending order. A node is an index into this array. */
    private final int[] ids;
    /** The edges of a node start at its element, and end at the next one. */
    private final int[] edgeStarts;

    private final int[] edgeTargets;
    /** The nodes, component by component. */
    private final int[] order;
    /** The indexes in {@link #order} of the last node of each component. */
    private final BitSet componentEnds = new BitSet();

    /** Each of {@code edges} is a result of {@link #encodeEdge}. */
    ChangeGraph(LongStream edges) {
        long[] sorted = edges.sorted().toArray();
        BitSet idSet = new BitSet();
        for (long edge : sorted) {
            idSet.set(getWaiterId(edge));
            idSet.set(getBlockerId(edge));
        }
        ids = idSet.stream().toArray();
        edgeStarts = new int[ids.length + 1];
        edgeTargets = new int[sorted.length];
        for (int index = 0; index < sorted.length; index++) {
            edgeStarts[Arrays.binarySearch(ids, getWaiterId(sorted[index])) + 1]++;
            edgeTargets[index] = Arrays.binarySearch(ids, getBlockerId(sorted[index]));
        }
        for (int node = 0; node < ids.length; node++) {
            edgeStarts[node + 1] += edgeStarts[node];
        }
        order = new int[ids.length];
        findComponents();
    }

    static long encodeEdge(int waiterId, int blockerId) {
        return (long) waiterId << Integer.SIZE | blockerId;
    }

    static long reverseEdge(long edge) {
        return Long.rotateLeft(edge, Integer.SIZE);
    }

    static int getWaiterId(long edge) {
        return (int) (edge >> Integer.SIZE);
    }

    static int getBlockerId(long edge) {
        return (int) edge;
    }

    /** Returns the ids so that, outside cycles, each follows those that it waits for. */
    IntStream streamIds() {
        return Arrays.stream(order).map(node -> ids[node]);
    }

    /** Returns the ids that {@code id}, which must be in the graph, waits for directly. */
    IntStream streamBlockerIds(int id) {
        int node = Arrays.binarySearch(ids, id);
        return Arrays.stream(edgeTargets, edgeStarts[node], edgeStarts[node + 1])
                .map(target -> ids[target]);
    }

    /** Returns the ids of each component that has a cycle of several changes. */
    List<int[]> listCycles() {
        return listComponents(2);
    }

    /** Returns the ids of each component of at least {@code minSize} changes, after those that it waits for. */
    List<int[]> listComponents(int minSize) {
        List<int[]> components = new ArrayList<>();
        for (int start = 0, end; start < order.length; start = end) {
            end = componentEnds.nextSetBit(start) + 1;
            if (end - start >= minSize) {
                components.add(
                        Arrays.stream(order, start, end).map(node -> ids[node]).toArray());
            }
        }
        return components;
    }

    /** Returns the ids that {@code isOrigin} accepts, and those that wait for one of them, directly or not. */
    BitSet findWaiters(IntPredicate isOrigin) {
        BitSet found = new BitSet();
        for (int start = 0, end; start < order.length; start = end) {
            end = componentEnds.nextSetBit(start) + 1;
            if (Arrays.stream(order, start, end)
                    .anyMatch(node -> isOrigin.test(ids[node])
                            || Arrays.stream(edgeTargets, edgeStarts[node], edgeStarts[node + 1])
                                    .anyMatch(target -> found.get(ids[target])))) {
                Arrays.stream(order, start, end).forEach(node -> found.set(ids[node]));
            }
        }
        return found;
    }

    private void findComponents() {
        // The visited nodes of incomplete components. A node's rank is its position there, from 1.
        int[] stack = new int[ids.length];
        // The lowest rank that a node reaches: 0 before its visit, and the maximum once its component is complete.
        int[] lowestRanks = new int[ids.length];
        int[] path = new int[ids.length];
        int[] nextEdges = edgeStarts.clone();
        int stackSize = 0;
        int orderSize = 0;
        for (int root = 0; root < ids.length; root++) {
            path[0] = root;
            for (int depth = lowestRanks[root] == 0 ? 0 : -1; depth >= 0; ) {
                int node = path[depth];
                if (lowestRanks[node] == 0) {
                    stack[stackSize++] = node;
                    lowestRanks[node] = stackSize;
                }
                if (nextEdges[node] < edgeStarts[node + 1]) {
                    int target = edgeTargets[nextEdges[node]];
                    if (lowestRanks[target] == 0) {
                        path[++depth] = target;
                    } else {
                        lowestRanks[node] = Math.min(lowestRanks[node], lowestRanks[target]);
                        nextEdges[node]++;
                    }
                    continue;
                }
                depth--;
                int rank = lowestRanks[node];
                if (stack[rank - 1] == node) {
                    while (stackSize >= rank) {
                        int member = stack[--stackSize];
                        lowestRanks[member] = Integer.MAX_VALUE;
                        order[orderSize++] = member;
                    }
                    componentEnds.set(orderSize - 1);
                }
            }
        }
    }
}
