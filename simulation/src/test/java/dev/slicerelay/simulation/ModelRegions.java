package dev.slicerelay.simulation;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The region of each office, and the scopes that follow from them. */
final class ModelRegions {
    static final int REGION_COUNT = 2;

    private final ModelSource source;
    private final List<String> officeIds;
    private final List<ModelScope> scopes = new ArrayList<>();

    /** The offices of a region, or one office. */
    final class ModelScope implements Supplier<Set<String>> {
        private Set<String> members = Set.of();

        /** For each office that has ever been a member, the number of issued states when it last left. */
        private final Map<String, Integer> stateLimits = new HashMap<>();

        @Override
        public Set<String> get() {
            return members;
        }

        private void setMember(String officeId, boolean isMember) {
            if (isMember != members.contains(officeId)) {
                Set<String> next = new TreeSet<>(members);
                var _ = isMember ? next.add(officeId) : next.remove(officeId);
                members = Collections.unmodifiableSet(next);
                stateLimits.put(
                        officeId,
                        isMember ? Integer.MAX_VALUE : source.getIssuedStates().size());
            }
        }

        boolean hadMember(String officeId) {
            return stateLimits.containsKey(officeId);
        }

        /** Returns whether a slice that was committed before its office left has a version of the row that passes {@code test}. */
        boolean hadRow(RowId id, Predicate<byte[]> test) {
            List<SourceState> states = source.getIssuedStates();
            for (int index = states.size() - 1; index >= 0; index--) {
                for (Map.Entry<String, Integer> office : stateLimits.entrySet()) {
                    byte[] image = index < office.getValue()
                            ? states.get(index).getSlice(office.getKey()).get(id)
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
        return scope;
    }

    /** Moves the office to the other region. The caller commits the horizon that has the move. */
    void moveOffice(String officeId) {
        scopes.forEach(scope -> scope.setMember(officeId, !scope.get().contains(officeId)));
    }
}
