package dev.slicerelay.rules;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The {@code max_removal_percent} of one table in a rules file. */
public final class RemovalLimit {
    static final String KEY = "max_removal_percent";

    private final Name table;
    private final double percent;

    RemovalLimit(Name table, Name value) {
        if (!value.text().matches("\\d{1,2}(\\.\\d+)?|100")) {
            throw new RulesException(
                    value.line(), "\"" + KEY + "\" must be a number from 0 to 100, found \"" + value.text() + "\"");
        }
        this.table = table;
        percent = Double.parseDouble(value.text());
    }

    /** Returns the limits that {@link Compilation#bindings} records, by table id. */
    public static Map<Long, Double> readPercents(@Nullable String bindings) {
        return Bindings.parseJson(bindings).maxRemovalPercents();
    }

    Name getTable() {
        return table;
    }

    void bindTable(NameResolver resolver, SchemaBuilder builder, Bindings bindings) {
        // The limit of a dropped table must still stop its removal from the offices.
        resolver.getInstalledRemovalLimits().forEach(bindings.maxRemovalPercents()::putIfAbsent);
        resolver.resolveUnlessDropped(table).ifPresent(resolved -> {
            if (!resolver.followsBindings() && builder.getTableIndex(resolved) < 0) {
                throw new RulesException(
                        table.line(), KEY + " has no effect, because offices do not receive table " + table.text());
            }
            bindings.maxRemovalPercents().put(resolved.id(), percent);
        });
    }
}
