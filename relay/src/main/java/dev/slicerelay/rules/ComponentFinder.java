package dev.slicerelay.rules;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Finds the strongly connected components of a directed graph. */
public final class ComponentFinder<T> {
    private final Function<T, List<T>> getSuccessors;
    private final Map<T, Integer> lowLinks = new HashMap<>();
    private final List<T> stack = new ArrayList<>();
    private final List<List<T>> components = new ArrayList<>();

    private ComponentFinder(Function<T, List<T>> getSuccessors) {
        this.getSuccessors = getSuccessors;
    }

    /** Returns the strongly connected components reachable from {@code roots}, successors first (Tarjan's algorithm). */
    public static <T> List<List<T>> findComponents(Collection<T> roots, Function<T, List<T>> getSuccessors) {
        ComponentFinder<T> finder = new ComponentFinder<>(getSuccessors);
        roots.forEach(finder::visitNode);
        return finder.components;
    }

    /** Returns the lowest stack index that {@code node} reaches, or the maximum integer if its component is complete. */
    private int visitNode(T node) {
        int index = stack.size();
        Integer known = lowLinks.putIfAbsent(node, index);
        if (known != null) {
            return known;
        }
        stack.add(node);
        int lowLink = index;
        for (T successor : getSuccessors.apply(node)) {
            lowLink = Math.min(lowLink, visitNode(successor));
        }
        if (lowLink < index) {
            return lowLink;
        }
        List<T> component = stack.subList(index, stack.size());
        component.forEach(member -> lowLinks.put(member, Integer.MAX_VALUE));
        components.add(List.copyOf(component));
        component.clear();
        return Integer.MAX_VALUE;
    }
}
