package dev.slicerelay.simulation;

import dev.slicerelay.closure.RandomDefinitions;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Schema;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.Rule;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One immutable state of the source's catalog and rules. DDL changes the active and the pending definition at once, whereas a
 * change of the rules or foreign keys is usually pending at first, and overtakes any other pending change.
 */
final class ModelCatalog {
    final Projection active;
    final @Nullable Definition pending;

    private final Schema base;
    private final List<ModelTable> tables;
    private final ModelRules activeRules;
    private final ModelRules targetRules;

    private ModelCatalog(Schema base, List<ModelTable> tables, ModelRules currentRules, ModelRules targetRules) {
        this.base = base;
        this.tables = tables;
        this.targetRules = targetRules;
        Projection current = new Projection(base, tables, currentRules);
        Projection target = new Projection(base, tables, targetRules);
        boolean isPending = current.definition.id() != target.definition.id()
                && current.definition.officesTableReplicated() == target.definition.officesTableReplicated();
        activeRules = isPending ? currentRules : targetRules;
        active = isPending ? current : target;
        pending = isPending ? target.definition : null;
    }

    /** Creates a catalog with random rules and most foreign keys of {@code base}. */
    static ModelCatalog fromBase(RandomGenerator random, Definition base) {
        SortedMap<Integer, ModelRules.KeyKind> foreignKeys = new TreeMap<>();
        IntStream.range(0, base.schema().foreignKeys().size())
                .filter(_ -> random.nextInt(5) > 0)
                .forEach(key -> foreignKeys.put(key, ModelRules.KeyKind.chooseKind(random)));
        ModelRules rules = new ModelRules(createRules(random, base.schema()), foreignKeys);
        return new ModelCatalog(
                base.schema(),
                base.schema().tables().stream().map(ModelTable::fromBase).toList(),
                rules,
                rules);
    }

    /** One in three lists of rules has intersections. */
    private static List<Rule> createRules(RandomGenerator random, Schema base) {
        Definition definition = new Definition(0, base, 0, true, RandomDefinitions.createRules(random, base));
        return (random.nextInt(3) == 0 ? RandomDefinitions.addIntersections(random, definition) : definition).rules();
    }

    boolean hasSameActiveRules(ModelCatalog other) {
        return activeRules.equals(other.activeRules);
    }

    ModelCatalog activatePending() {
        return new ModelCatalog(base, tables, targetRules, targetRules);
    }

    /** Replaces the rules or one predicate, adds a rule, or returns to the active rules in another order. */
    ModelCatalog changeRules(RandomGenerator random) {
        List<Rule> rules = switch (random.nextInt(7)) {
            case 0, 1 -> createRules(random, base);
            case 2, 3 -> RandomDefinitions.changeFilter(random, targetRules.rules());
            case 4, 5 ->
                Stream.concat(
                                targetRules.rules().stream(),
                                createRules(random, base).stream().limit(1))
                        .toList();
            default -> activeRules.rules().reversed();
        };
        return new ModelCatalog(base, tables, activeRules, targetRules.withRules(rules));
    }

    /** Adds, replaces or drops a foreign key, with or without its columns. */
    ModelCatalog changeForeignKey(RandomGenerator random) {
        int index = random.nextInt(base.foreignKeys().size());
        ForeignKey key = base.foreignKeys().get(index);
        boolean isAdded = !targetRules.foreignKeys().containsKey(index) || random.nextInt(3) == 0;
        ModelRules rules = targetRules.withForeignKey(index, isAdded ? ModelRules.KeyKind.chooseKind(random) : null);
        if (isAdded || random.nextBoolean()) {
            return new ModelCatalog(
                    base,
                    editTable(key.childTable(), table -> table.addBaseColumns(key.childColumns())),
                    activeRules,
                    rules);
        }
        return new ModelCatalog(
                base,
                editTable(key.childTable(), table -> table.dropBaseColumns(key.childColumns())),
                activeRules.withForeignKey(index, null),
                rules);
    }

    /** Prefers the last replicated table, since successive changes of one table are the hard case. */
    ModelCatalog changeColumn(RandomGenerator random, long version) {
        String lastName = active.definition.getOfficeSchema().tables().getLast().name();
        int index = random.nextInt(4) == 0
                ? random.nextInt(tables.size())
                : tables.stream().map(ModelTable::name).toList().indexOf(lastName);
        return withTables(editTable(index, table -> table.changeDerivedColumn(random, version)));
    }

    /** Renames a table or a column, or swaps two names. */
    ModelCatalog changeName(RandomGenerator random) {
        int index = random.nextInt(tables.size());
        ModelTable renamed = tables.get(index);
        if (random.nextBoolean()) {
            int column = random.nextInt(renamed.columns().size());
            return withTables(editTable(index, table -> table.renameColumn(column, "c" + random.nextInt(16))));
        }
        String name = "t" + random.nextInt(10);
        List<ModelTable> edited = new ArrayList<>(tables);
        edited.replaceAll(table -> table.name().equals(name) ? table.withName(renamed.name()) : table);
        edited.set(index, renamed.withName(name));
        return withTables(edited);
    }

    /** Reverses a primary key, or adds or drops a unique key that no foreign key needs. */
    ModelCatalog changeKey(RandomGenerator random) {
        int index = random.nextInt(tables.size());
        boolean isUniqueKeyReferenced = base.foreignKeys().stream()
                .anyMatch(key -> key.parentTable() == index
                        && !base.getTable(index).keyColumns().containsAll(key.parentColumns()));
        return withTables(editTable(
                index,
                isUniqueKeyReferenced || random.nextBoolean() ? ModelTable::reverseKey : ModelTable::toggleUniqueKey));
    }

    private ModelCatalog withTables(List<ModelTable> newTables) {
        return new ModelCatalog(base, newTables, activeRules, targetRules);
    }

    private List<ModelTable> editTable(int index, UnaryOperator<ModelTable> editor) {
        List<ModelTable> edited = new ArrayList<>(tables);
        edited.set(index, editor.apply(tables.get(index)));
        return edited;
    }
}
