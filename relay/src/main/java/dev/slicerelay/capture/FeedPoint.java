package dev.slicerelay.capture;

import dev.slicerelay.model.Table;
import dev.slicerelay.rules.Definition;
import java.util.BitSet;
import java.util.List;

/** A horizon, a definition that is active or pending there, and the catalog state of that definition. */
public record FeedPoint(Horizon horizon, Definition definition, CatalogState state) {
    /** A table in one catalog state. */
    public record TableState(Table table, TableFingerprint fingerprint) {}

    public FeedPoint withHorizon(Horizon next) {
        return new FeedPoint(next, definition, state);
    }

    public TableState getTable(int table) {
        return new TableState(
                definition.schema().getTable(table), state.tables().get(table));
    }

    /** Returns a new set of all table indexes. */
    public BitSet listTables() {
        BitSet tables = new BitSet();
        tables.set(0, state.tables().size());
        return tables;
    }

    public List<LeafRelation> listRelations(BitSet tables) {
        return tables.stream()
                .mapToObj(table -> state.tables().get(table).listRelations(table))
                .flatMap(List::stream)
                .toList();
    }
}
