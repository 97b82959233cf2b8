package dev.slicerelay.simulation;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.closure.ReferenceEvaluator;
import dev.slicerelay.closure.RowKey;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Table;
import dev.slicerelay.rules.Definition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The source at one horizon, with the slices that {@link ReferenceEvaluator} computes for it. */
final class SourceState {
    final Position position;
    final ModelCatalog catalog;
    final Definition definition;
    final Map<RowKey, byte[]> baseRows;

    /** The captured rows, with the table indexes and layouts of {@link #definition}. */
    final Map<RowKey, byte[]> rows;

    private final @Nullable SourceState previous;
    private final Map<String, Map<RowId, byte[]>> slices = new HashMap<>();
    private @Nullable ReferenceEvaluator evaluator;

    SourceState(@Nullable SourceState previous, Position position, ModelCatalog catalog, Map<RowKey, byte[]> baseRows) {
        this.previous = previous;
        this.position = position;
        this.catalog = catalog;
        this.baseRows = baseRows;
        definition = catalog.active.definition;
        rows = catalog.active.projectRows(baseRows);
    }

    /** Returns whether {@code ancestor} is this state or an earlier one of its history. */
    boolean descendsFrom(SourceState ancestor) {
        return equals(ancestor) || (previous != null && previous.descendsFrom(ancestor));
    }

    /** Returns whether offices have had the table with the same key in every state since {@code ancestor}. */
    boolean keepsTableSince(SourceState ancestor, long tableId) {
        Table original = Images.findTable(ancestor.definition.schema(), tableId).orElseThrow();
        return Images.findTable(definition.getOfficeSchema(), tableId)
                        .filter(table -> Images.hasSameKey(original, table))
                        .isPresent()
                && (equals(ancestor) || requireNonNull(previous).keepsTableSince(ancestor, tableId));
    }

    boolean hasOffice(String officeId) {
        return getEvaluator().listOfficeIds().contains(officeId);
    }

    List<byte[]> listImages(int table) {
        return rows.entrySet().stream()
                .filter(row -> row.getKey().table() == table)
                .map(Map.Entry::getValue)
                .toList();
    }

    /** Returns this horizon under {@code definitionId}, if that is active or pending here. */
    Optional<SourceState> viewAs(long definitionId) {
        if (catalog.pending != null && catalog.pending.id() == definitionId) {
            return Optional.of(new SourceState(previous, position, catalog.activatePending(), baseRows));
        }
        return definition.id() == definitionId ? Optional.of(this) : Optional.empty();
    }

    Map<RowId, byte[]> getSlice(String officeId) {
        return slices.computeIfAbsent(officeId, _ -> {
            Map<RowId, byte[]> slice = new HashMap<>();
            if (hasOffice(officeId)) {
                getEvaluator().computeSlice(officeId).forEach(key -> slice.put(getRowId(key), rows.get(key)));
            }
            return slice;
        });
    }

    boolean hasDanglingReference(String officeId) {
        return getEvaluator().getDanglingReferences().keySet().stream()
                .map(this::getRowId)
                .anyMatch(getSlice(officeId)::containsKey);
    }

    private RowId getRowId(RowKey key) {
        return RowId.fromKey(definition.schema().getTable(key.table()), key.getKey());
    }

    ReferenceEvaluator getEvaluator() {
        if (evaluator == null) {
            evaluator = new ReferenceEvaluator(definition, rows);
        }
        return evaluator;
    }
}
