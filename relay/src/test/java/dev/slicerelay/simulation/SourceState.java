package dev.slicerelay.simulation;

import dev.slicerelay.closure.RandomDatabase;
import dev.slicerelay.closure.ReferenceEvaluator;
import dev.slicerelay.closure.RowKey;
import dev.slicerelay.model.Position;
import dev.slicerelay.rules.Definition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The source at one horizon, with the slices that {@link ReferenceEvaluator} computes for it. */
final class SourceState {
    final Position position;
    final Definition definition;
    final Map<RowKey, byte[]> rows;

    /** The change records since the previous horizon. */
    final List<RandomDatabase.Write> writes;

    private final @Nullable SourceState previous;
    private final Map<String, Map<RowKey, byte[]>> slices = new HashMap<>();
    private @Nullable ReferenceEvaluator evaluator;

    SourceState(
            @Nullable SourceState previous,
            Position position,
            Definition definition,
            Map<RowKey, byte[]> rows,
            List<RandomDatabase.Write> writes) {
        this.previous = previous;
        this.position = position;
        this.definition = definition;
        this.rows = rows;
        this.writes = writes;
    }

    /** Returns whether {@code ancestor} is this state or an earlier one of its history. */
    boolean descendsFrom(SourceState ancestor) {
        return equals(ancestor) || (previous != null && previous.descendsFrom(ancestor));
    }

    boolean hasOffice(String officeId) {
        return getEvaluator().listOfficeIds().contains(officeId);
    }

    Map<RowKey, byte[]> getSlice(String officeId) {
        return slices.computeIfAbsent(officeId, _ -> {
            Map<RowKey, byte[]> slice = new HashMap<>();
            if (hasOffice(officeId)) {
                getEvaluator().computeSlice(officeId).forEach(key -> slice.put(key, rows.get(key)));
            }
            return slice;
        });
    }

    ReferenceEvaluator getEvaluator() {
        if (evaluator == null) {
            evaluator = new ReferenceEvaluator(definition, rows);
        }
        return evaluator;
    }
}
