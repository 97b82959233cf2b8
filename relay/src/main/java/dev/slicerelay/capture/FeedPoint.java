package dev.slicerelay.capture;

import dev.slicerelay.model.Table;
import dev.slicerelay.rules.Definition;
import java.util.BitSet;
import java.util.List;

/** A horizon, a definition that is active or pending there, and the catalog state of that definition. */
record FeedPoint(Horizon horizon, Definition definition, CatalogState state) {
    /** A table in one catalog state. */
    record TableState(Table table, TableFingerprint fingerprint) {}

    FeedPoint withHorizon(Horizon next) {
        return new FeedPoint(next, definition, state);
    }

    TableState getTable(int table) {
        return new TableState(
                definition.schema().getTable(table), state.tables().get(table));
    }

    /** Returns a new set of all table indexes. */
    BitSet listTables() {
        BitSet tables = new BitSet();
        tables.set(0, state.tables().size());
        return tables;
    }

    List<LeafRelation> listRelations(BitSet tables) {
        return tables.stream()
                .mapToObj(table -> state.tables().get(table).listRelations(table))
                .flatMap(List::stream)
                .toList();
    }
}
