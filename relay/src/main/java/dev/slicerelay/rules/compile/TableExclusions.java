package dev.slicerelay.rules.compile;

import dev.slicerelay.rules.catalog.SourceTable;
import dev.slicerelay.rules.syntax.Name;
import dev.slicerelay.rules.syntax.RulesException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** Resolves the entries with {@code exclude: true}. One covers every relation that has had its name since it was installed. */
final class TableExclusions {
    private final NameResolver resolver;
    private final Identities identities;
    private final Bindings previousBindings;
    private final ExcludedColumns excluded;
    private final List<FormerTable> formerTables = new ArrayList<>();

    /** A table that the entry for {@code name} covered before this init. */
    private record FormerTable(Name name, SourceTable table) {}

    TableExclusions(NameResolver resolver, Identities identities, Bindings previousBindings, ExcludedColumns excluded) {
        this.previousBindings = previousBindings;
        this.resolver = resolver;
        this.identities = identities;
        this.excluded = excluded;
    }

    /** {@code table} is the one that {@code name} denotes, unless that has been dropped. */
    void excludeTable(Name name, Optional<SourceTable> table) {
        table.ifPresent(present -> {
            excluded.addTable(present, name.line());
            recordTable(name, present);
        });
        for (SourceTable former : listPreviousTables(name)) {
            if (resolver.followsBindings()) {
                if (previousBindings.approvedTableIds().contains(former.id())) {
                    throw new RulesException(
                            name.line(),
                            "the excluded table \"" + name.text() + "\" has replaced table " + former.getDisplayName()
                                    + ", which offices receive; " + NameResolver.RERUN_INIT);
                }
                excluded.addTable(former, name.line());
                table.ifPresent(_ -> recordTable(name, former));
            } else {
                formerTables.add(new FormerTable(name, former));
            }
        }
    }

    /** Records the partitions of {@code table} that a foreign key would reach under their own names if they were detached. */
    void recordPartitions(Name name, SourceTable table) {
        table.referencedPartitionIds().stream()
                .filter(id -> !resolver.followsBindings()
                        || !previousBindings.approvedTableIds().contains(id))
                .forEach(id -> recordTable(name, identities.getCatalog().getTable(id)));
    }

    /** Ends the former exclusion of each table for whose new name the file has gained a rule or an entry under {@code tables}. */
    void releaseListedTables() {
        formerTables.removeIf(former -> resolver.hasNewName(former.table));
    }

    void requireRenamedTablesExcluded(Predicate<SourceTable> isReplicated) {
        for (FormerTable former : formerTables) {
            if (isReplicated.test(former.table)) {
                throw new RulesException(
                        former.name.line(),
                        "the excluded table \"" + former.name.text() + "\" was renamed to "
                                + former.table.getDisplayName()
                                + " or had that partition, which offices would receive; add an entry for that name under \"tables\", or remove this"
                                + " entry to send it");
            }
            recordTable(former.name, former.table);
        }
    }

    /** A dump does not preserve object ids, so a restored table is found by its last known name. */
    List<SourceTable> listPreviousTables(Name name) {
        Map<Long, String> previous = new HashMap<>();
        resolver.listPreviousBindings(name).forEach(binding -> previous.putAll(binding.excludedTables()));
        return identities.getCatalog().tables().values().stream()
                .filter(table -> identities.isRestored()
                        ? previous.containsValue(table.getQualifiedName())
                        : previous.containsKey(
                                identities.getIdentity(table.id()).relationId()))
                .toList();
    }

    private void recordTable(Name name, SourceTable table) {
        resolver.getCurrentBinding(name)
                .excludedTables()
                .put(identities.getIdentity(table.id()).relationId(), table.getQualifiedName());
    }
}
