package dev.slicerelay.simulation;

import dev.slicerelay.edge.EdgeOffices;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The region of each office, and the scopes that follow from them. */
final class ModelRegions {
    static final int REGION_COUNT = 2;

    private final ModelSource source;
    private final List<String> officeIds;
    private final List<ModelScope> scopes = new ArrayList<>();
    private final List<ModelScope> officeScopes = new ArrayList<>();

    /** An office was in a scope from {@code joinHorizon} on, until {@code stateLimit} states had been issued. */
    private record Membership(String officeId, long joinHorizon, int stateLimit) {}

    /** The offices of a region, or one office. */
    final class ModelScope {
        private final List<Membership> memberships = new ArrayList<>();
        private final Map<String, Long> joinHorizons = new TreeMap<>();
        private EdgeOffices offices = EdgeOffices.NONE;

        Set<String> getIds() {
            return offices.getIds();
        }

        EdgeOffices getOffices() {
            return offices;
        }

        /** An office joins at the source's head, because no horizon may follow. */
        private void setMember(String officeId, boolean isMember) {
            int stateCount = source.getIssuedStates().size();
            if (isMember && !getIds().contains(officeId)) {
                long horizon = stateCount == 0 ? 0 : source.getHead().position.horizon();
                joinHorizons.put(officeId, horizon);
                memberships.add(new Membership(officeId, horizon, Integer.MAX_VALUE));
            } else if (!isMember) {
                joinHorizons.remove(officeId);
                memberships.replaceAll(membership -> membership.officeId.equals(officeId)
                        ? new Membership(officeId, membership.joinHorizon, Math.min(membership.stateLimit, stateCount))
                        : membership);
            }
            offices = new EdgeOffices(joinHorizons);
        }

        /** The present members have been in the restored history's scope since its last common state at the latest. */
        private void followRestore(SourceState common) {
            joinHorizons.replaceAll((_, horizon) -> Math.min(horizon, common.position.horizon()));
            joinHorizons.forEach((id, horizon) -> memberships.add(new Membership(id, horizon, Integer.MAX_VALUE)));
            offices = new EdgeOffices(joinHorizons);
        }

        boolean hadMember(String officeId) {
            return memberships.stream().anyMatch(membership -> membership.officeId.equals(officeId));
        }

        /** Returns whether the slice of an office, while that was a member, had a version of the row that passes {@code test}. */
        boolean hadRow(RowId id, Predicate<byte[]> test) {
            List<SourceState> states = source.getIssuedStates();
            for (int index = states.size() - 1; index >= 0; index--) {
                for (Membership membership : memberships) {
                    byte[] image = states.get(index).position.horizon() >= membership.joinHorizon
                                    && index < membership.stateLimit
                            ? states.get(index).getSlice(membership.officeId).get(id)
                            : null;
                    if (image != null && test.test(image)) {
                        return true;
                    }
                }
            }
            return false;
        }
    }

    ModelRegions(Environment environment, ModelSource source, List<String> officeIds) {
        this.source = source;
        this.officeIds = officeIds;
        Stream.generate(ModelScope::new).limit(REGION_COUNT).forEach(scopes::add);
        source.setRestoreListener(common ->
                Stream.concat(scopes.stream(), officeScopes.stream()).forEach(scope -> scope.followRestore(common)));
        officeIds.forEach(id -> environment.chooseElement(scopes).setMember(id, true));
    }

    List<String> getOfficeIds() {
        return officeIds;
    }

    ModelScope getScope(int region) {
        return scopes.get(region);
    }

    /** Returns the scope of a store's own edge. */
    ModelScope createOfficeScope(String officeId) {
        ModelScope scope = new ModelScope();
        scope.setMember(officeId, true);
        officeScopes.add(scope);
        return scope;
    }

    /** Moves the office to the other region. The caller commits the horizon that has the move. */
    void moveOffice(String officeId) {
        scopes.forEach(scope -> scope.setMember(officeId, !scope.getIds().contains(officeId)));
    }
}
