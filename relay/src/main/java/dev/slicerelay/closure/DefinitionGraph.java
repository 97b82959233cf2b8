package dev.slicerelay.closure;

import dev.slicerelay.rules.Definition;
import java.util.List;
import java.util.Set;

/**
 * The tables and nodes of the {@link KeyGraph} that one definition uses. The lists are in the order of its tables.
 *
 * @param bindings the actions that give the nodes this definition's column indexes, names and rules
 */
record DefinitionGraph(
        Definition definition,
        List<TableGraph> tables,
        List<Layer> selectedLayers,
        List<Layer> sliceLayers,
        Set<GraphNode> nodes,
        List<Runnable> bindings) {
    /** Returns the stored rows of {@code definition}, with nothing derived from them. */
    static DefinitionGraph withoutNodes(Definition definition, List<TableGraph> tables) {
        return new DefinitionGraph(definition, tables, List.of(), List.of(), Set.of(), List.of());
    }
}
