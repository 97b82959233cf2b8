package dev.slicerelay.simulation;

import dev.slicerelay.rules.Rule;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Rules and foreign keys, with the table, column and foreign key indexes of the base schema.
 *
 * @param rules a rule has no effect while its foreign key is not in {@code foreignKeys}
 */
record ModelRules(List<Rule> rules, SortedSet<Integer> foreignKeys) {
    ModelRules withRules(List<Rule> newRules) {
        return new ModelRules(newRules, foreignKeys);
    }

    ModelRules withForeignKey(int foreignKey, boolean exists) {
        SortedSet<Integer> changed = new TreeSet<>(foreignKeys);
        if (exists) {
            changed.add(foreignKey);
        } else {
            changed.remove(foreignKey);
        }
        return new ModelRules(rules, changed);
    }

    List<Rule> listEffectiveRules() {
        return rules.stream()
                .filter(rule -> switch (rule.selector()) {
                    case Rule.ChildOf(int key) -> foreignKeys.contains(key);
                    case Rule.ParentOf(int key) -> foreignKeys.contains(key);
                    case Rule.AllOffices _, Rule.OfficeColumn _ -> true;
                })
                .toList();
    }
}
