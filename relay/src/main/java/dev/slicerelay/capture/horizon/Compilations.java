package dev.slicerelay.capture.horizon;

import dev.slicerelay.capture.Definitions;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.Table;
import dev.slicerelay.rules.compile.Compilation;
import dev.slicerelay.rules.compile.DroppedKeys;
import dev.slicerelay.rules.compile.RulesCompiler;
import dev.slicerelay.rules.syntax.RulesFile;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The active and the pending compilation in one snapshot of the source. They depend on nothing else, so all relays agree.
 *
 * <p>The <em>target</em> is the rules of the last init, compiled against the catalog. The <em>retained</em> compilation has the
 * rules and the foreign keys that were active at the latest horizon, with the catalog's current columns. If the two differ, the
 * retained one stays active and the target is pending, until a relay activates it.
 *
 * @param droppedKeyParentIds see {@code DeliveryPolicy}
 */
public record Compilations(
        String activeRules, Compilation active, @Nullable Compilation pending, Set<Long> droppedKeyParentIds) {
    /** {@code snapshot} is in a repeatable-read transaction. */
    public static Compilations compileRules(Connection snapshot) throws SQLException {
        Installation.StoredRules rules = Installation.readRules(snapshot);
        Compilation target = rules.compileRules(snapshot);
        Optional<Installation.StoredRules> activeRules = Sql.queryFirstRow(
                        snapshot,
                        Sql.getResource(Compilations.class, "read-active-rules.sql"),
                        row -> new Installation.StoredRules(row.getString(1), row.getString(2)),
                        target.definition().id())
                .filter(active -> !active.equals(rules) || !target.hasReferencesOf(active.bindings()))
                // The retained compilation would lack the foreign key, and offices would lose its parents.
                .filter(active -> !target.movesReferenceOf(active.bindings()));
        Optional<Compilation> retained =
                activeRules.isEmpty() ? Optional.empty() : compileRetained(snapshot, activeRules.get());
        if (retained.isPresent() && canDefer(retained.get(), target)) {
            DroppedKeys dropped = DroppedKeys.findKeys(snapshot, retained.get());
            if (!dropped.hasReplacement()) {
                return new Compilations(activeRules.orElseThrow().text(), retained.get(), target, dropped.parentIds());
            }
        }
        return new Compilations(rules.text(), target, null, Set.of());
    }

    /** Returns nothing if the catalog has lost a table or a column that the rules need. */
    private static Optional<Compilation> compileRetained(Connection snapshot, Installation.StoredRules rules)
            throws SQLException {
        Sql.executeScript(snapshot, "SAVEPOINT retained");
        Optional<Compilation> retained;
        try {
            retained = Optional.of(
                    RulesCompiler.compileRetained(snapshot, RulesFile.parse(rules.text()), rules.bindings()));
        } catch (ConfigurationException e) {
            retained = Optional.empty();
        }
        Sql.executeScript(snapshot, "ROLLBACK TO retained; RELEASE retained");
        return retained;
    }

    /**
     * Returns whether {@code target} can be pending. It cannot if it excludes a table or a column that offices receive. A table
     * is stored once, so it must also have one relation and one layout.
     */
    private static boolean canDefer(Compilation retained, Compilation target) {
        Map<Long, List<Object>> targetTables = describeTables(target);
        return retained.definition().id() != target.definition().id()
                && describeTables(retained).entrySet().stream()
                        .allMatch(table -> !target.excludedTableIds().contains(table.getKey())
                                && targetTables
                                        .getOrDefault(table.getKey(), table.getValue())
                                        .equals(table.getValue()));
    }

    /** Omits an offices table that is not replicated. Relays copy it like a new table if a rule reaches it. */
    private static Map<Long, List<Object>> describeTables(Compilation compilation) {
        List<Table> tables = compilation.definition().getOfficeSchema().tables();
        long[] relationIds = compilation.getRelationIds();
        Map<Long, List<Object>> descriptions = new HashMap<>();
        for (int index = 0; index < tables.size(); index++) {
            Table table = tables.get(index);
            descriptions.put(
                    table.id(), List.of(relationIds[index], Column.getLayout(table.columns()), table.keyColumns()));
        }
        return descriptions;
    }

    public Compilation getTarget() {
        return pending == null ? active : pending;
    }

    Definitions getDefinitions() {
        return new Definitions(active.definition(), pending == null ? null : pending.definition());
    }

    /** Returns the object ids of the tables that need a trigger. */
    public long[] listRelationIds() {
        return Stream.of(active, getTarget())
                .flatMapToLong(compilation -> Arrays.stream(compilation.getRelationIds()))
                .distinct()
                .toArray();
    }

    String[] listVacantNames() {
        return Stream.of(active, getTarget())
                .flatMap(compilation -> compilation.vacantNames().stream())
                .distinct()
                .toArray(String[]::new);
    }
}
