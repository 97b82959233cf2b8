package dev.slicerelay.simulation;

import dev.slicerelay.rules.Rule;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Rules and foreign keys, with the table, column and foreign key indexes of the base schema.
 *
 * @param rules a rule has no effect while its foreign key is not in {@code foreignKeys}
 */
record ModelRules(List<Rule> rules, SortedMap<Integer, KeyKind> foreignKeys) {
    /** How a foreign key of the base schema exists. */
    enum KeyKind {
        CONSTRAINT,
        DECLARED,
        CONDITIONAL;

        static KeyKind chooseKind(RandomGenerator random) {
            return random.nextInt(3) > 0 ? CONSTRAINT : values()[random.nextInt(values().length)];
        }
    }

    ModelRules withRules(List<Rule> newRules) {
        return new ModelRules(newRules, foreignKeys);
    }

    /** Drops the key if {@code kind} is null. */
    ModelRules withForeignKey(int foreignKey, @Nullable KeyKind kind) {
        SortedMap<Integer, KeyKind> changed = new TreeMap<>(foreignKeys);
        changed.compute(foreignKey, (_, _) -> kind);
        return new ModelRules(rules, changed);
    }

    List<Rule> listEffectiveRules() {
        return rules.stream()
                .filter(rule -> rule.listLinks().stream().allMatch(link -> foreignKeys.containsKey(link.foreignKey())))
                .toList();
    }
}
