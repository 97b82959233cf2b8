package dev.slicerelay.office;

import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the tables whose rows a change of schema can alter without any chunk. */
final class MigratedTables {
    /** A table, or with {@code reference} one of its foreign keys, which removes the rows that lack a parent. */
    private record Definition(Table table, List<Object> reference) {}

    private MigratedTables() {}

    /** Returns the display names of the changed, added and removed tables. A renamed table has both of its names. */
    static Set<String> listNames(@Nullable Schema stored, Schema next) {
        if (stored == null || stored.equals(next)) {
            return Set.of();
        }
        Set<Definition> before = listDefinitions(stored);
        Set<Definition> after = listDefinitions(next);
        return Stream.concat(before.stream(), after.stream())
                .filter(definition -> before.contains(definition) != after.contains(definition))
                .map(definition -> definition.table().getDisplayName())
                .collect(Collectors.toSet());
    }

    private static Set<Definition> listDefinitions(Schema schema) {
        return Stream.concat(
                        schema.tables().stream().map(table -> new Definition(table, List.of())),
                        schema.foreignKeys().stream()
                                .map(key -> new Definition(
                                        schema.getTable(key.childTable()),
                                        List.of(
                                                key.withEnds(0, 0, List.of()),
                                                schema.getTable(key.parentTable())
                                                        .id()))))
                .collect(Collectors.toSet());
    }
}
