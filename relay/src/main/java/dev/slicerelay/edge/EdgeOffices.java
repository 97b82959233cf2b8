package dev.slicerelay.edge;

import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The offices whose rows an edge may receive, each from its <em>join horizon</em> on. The edge chooses the position that it reports, so that
 * cannot show since when it has had an office. Immutable.
 */
public final class EdgeOffices {
    public static final EdgeOffices NONE = new EdgeOffices(Map.of());

    private final Map<String, Long> joinHorizons;
    private final Set<String> ids;
    private final long lastJoinHorizon;

    public EdgeOffices(Map<String, Long> joinHorizons) {
        this.joinHorizons = Map.copyOf(joinHorizons);
        ids = Set.copyOf(joinHorizons.keySet());
        lastJoinHorizon =
                joinHorizons.values().stream().mapToLong(Long::longValue).max().orElse(0);
    }

    public Set<String> getIds() {
        return ids;
    }

    /** Returns the offices that have been members since {@code horizon}. If those are all, it is the instance of {@link #getIds}. */
    Set<String> listIdsAt(long horizon) {
        return horizon >= lastJoinHorizon
                ? ids
                : joinHorizons.entrySet().stream()
                        .filter(office -> office.getValue() <= horizon)
                        .map(Map.Entry::getKey)
                        .collect(Collectors.toUnmodifiableSet());
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof EdgeOffices offices && joinHorizons.equals(offices.joinHorizons);
    }

    @Override
    public int hashCode() {
        return joinHorizons.hashCode();
    }
}
