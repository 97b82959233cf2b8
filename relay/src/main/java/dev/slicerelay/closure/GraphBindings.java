package dev.slicerelay.closure;

import dev.slicerelay.model.Schema;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.Rule;
import java.util.List;
import java.util.Map;

/**
 * The parts of a key graph that hold column indexes, names or predicates of its definition.
 *
 * @param edges by the index of their foreign key
 * @param masks by the index of their rule in {@link Definition#listCanonicalRules}
 */
record GraphBindings(
        List<TableGraph> tables, OfficeDirectory offices, Map<Integer, Edge> edges, Map<Integer, RuleMask> masks) {
    /** Switches to a {@code definition} with the same graph, before the other writes of a batch. */
    void bindDefinition(Definition definition) {
        Schema schema = definition.schema();
        tables.forEach(table -> table.bindTable(schema.getTable(table.tableIndex)));
        offices.bindTable(schema.getTable(definition.officesTable()));
        edges.forEach(
                (key, edge) -> edge.bindForeignKey(schema, schema.foreignKeys().get(key)));
        List<Rule> rules = definition.listCanonicalRules();
        masks.forEach((index, mask) -> tables.get(mask.rule.table()).bindRule(mask, rules.get(index)));
    }
}
