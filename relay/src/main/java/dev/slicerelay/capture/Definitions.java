package dev.slicerelay.capture;

import dev.slicerelay.rules.Definition;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The definition that relays deliver, and the one that they prepare.
 *
 * @param pending has the same layouts as {@code active} in the tables that both have
 */
public record Definitions(Definition active, @Nullable Definition pending) {
    public Optional<Definition> findDefinition(long id) {
        return Stream.concat(Stream.of(active), Stream.ofNullable(pending))
                .filter(definition -> definition.id() == id)
                .findFirst();
    }
}
