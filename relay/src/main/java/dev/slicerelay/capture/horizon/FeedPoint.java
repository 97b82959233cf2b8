package dev.slicerelay.capture.horizon;

import dev.slicerelay.capture.catalog.CatalogState;
import dev.slicerelay.capture.catalog.LeafRelation;
import dev.slicerelay.capture.catalog.TableFingerprint;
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

    /** Returns whether the catalog state shows that {@code relation} has no row at this horizon. */
    public boolean isKnownEmpty(LeafRelation relation) {
        return horizon.getNumber() == horizon.catalogStateId()
                && state.emptyRelationIds().contains(relation.id());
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
