package dev.slicerelay.rules.compile;

import static java.util.Objects.requireNonNullElse;

import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.DeliveredTable;
import dev.slicerelay.rules.catalog.SourceCurrency;
import dev.slicerelay.rules.catalog.SourceTable;
import dev.slicerelay.rules.catalog.TableIdentity;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The result of compiling a rules file.
 *
 * @param bindings opaque text, which is stored with the rules file and passed to later compilations
 * @param identities the source's relation and attributes for each table of the definition's schema
 * @param vacantNames the unqualified names by which another table could replace one of these bindings, and those of bound tables that are not captured
 * @param tablesAwaitingInit the referenced tables that offices do not receive until init has reached them
 * @param columnsAwaitingInit the new columns of tables with exclude_columns, as {@code table.column}
 * @param excludedTableIds the tables that the rules file excludes
 * @param statementRelationIds the object ids of the tables that have {@code capture: statement}
 * @param writableNames the tables under {@code writes}, with the columns that operations may name
 */
public record Compilation(
        Definition definition,
        String bindings,
        List<TableIdentity> identities,
        List<String> vacantNames,
        List<String> tablesAwaitingInit,
        List<String> columnsAwaitingInit,
        Set<Long> excludedTableIds,
        Set<Long> statementRelationIds,
        List<DeliveredTable> writableNames) {
    /** Returns whether this compilation follows the same foreign keys as the one that gave {@code otherBindings}. */
    public boolean hasReferencesOf(String otherBindings) {
        return bindings.equals(otherBindings)
                || Bindings.parseJson(bindings)
                        .references()
                        .equals(Bindings.parseJson(otherBindings).references());
    }

    /** Returns whether the compilation that gave {@code otherBindings} follows a foreign key that this one does not. */
    public boolean lacksReferenceOf(String otherBindings) {
        List<SourceTable.Reference> keys = Bindings.parseJson(bindings).references();
        return Bindings.parseJson(otherBindings).references().stream()
                .anyMatch(other -> keys.stream().noneMatch(other::hasSameEnds));
    }

    /** Returns whether a foreign key of {@code otherBindings} references other columns of the same parent in this compilation. */
    public boolean movesReferenceOf(String otherBindings) {
        List<SourceTable.Reference> keys = Bindings.parseJson(bindings).references();
        return Bindings.parseJson(otherBindings).references().stream()
                .filter(other -> !other.declared() && keys.stream().noneMatch(other::hasSameEnds))
                .anyMatch(other -> keys.stream()
                        .anyMatch(key -> key.childId() == other.childId()
                                && key.parentId() == other.parentId()
                                && Set.copyOf(key.childColumnIds()).equals(Set.copyOf(other.childColumnIds()))));
    }

    /** Returns, by its own object id, that of the relation which each captured table had in {@code otherBindings}, if that is another. */
    public Map<Long, Long> findReplacedRelations(String otherBindings) {
        Map<Long, Long> replacedIds = new TreeMap<>();
        for (TableIdentity earlier : Bindings.parseJson(otherBindings).identities()) {
            identities.stream()
                    .filter(table -> table.id() == earlier.id() && table.relationId() != earlier.relationId())
                    .forEach(table -> replacedIds.put(table.relationId(), earlier.relationId()));
        }
        return replacedIds;
    }

    /** Returns whether only init can continue from {@code bindings}, because their release recorded no approval. */
    public static boolean lacksApprovedTables(String bindings) {
        return Bindings.parseJson(bindings).approvedTableIds().isEmpty();
    }

    /** Returns {@code bindings} in the latest format, which only init may store. */
    public static String upgradeBindings(String bindings) {
        return Bindings.parseJson(bindings).withLatestVersion().formatJson();
    }

    /** Returns the tables that {@code bindings} record, even if their rules no longer fit the catalog. */
    public static List<DeliveredTable> listDeliveredTables(String bindings) {
        return Bindings.parseJson(bindings).deliveredTables();
    }

    /** Returns each {@code max_removal_percent} that {@code bindings} record, by table id. */
    public static Map<Long, Double> readRemovalPercents(@Nullable String bindings) {
        return Bindings.parseJson(bindings).maxRemovalPercents();
    }

    /** Returns {@code bindings} with the currency of {@code newSession}, if that differs and init's session would now have it too. */
    public static Optional<String> updateCurrency(Connection newSession, String bindings) throws SQLException {
        Bindings installed = Bindings.parseJson(bindings);
        SourceCurrency.SessionDefault current = SourceCurrency.readSessionDefault(newSession);
        return Optional.ofNullable(installed.currencyOrigin())
                .filter(origin -> origin.isSharedWith(current.origin())
                        && current.fractionDigits() != installed.moneyFractionDigits())
                .map(origin -> origin.role().equals(current.origin().role()) ? current.origin() : origin)
                .map(origin ->
                        installed.withCurrency(current.fractionDigits(), origin).formatJson());
    }

    /** Returns the names under exclude_columns that no column has had yet, as {@code table.column}. */
    public List<String> listFutureExclusions() {
        Bindings parsed = Bindings.parseJson(bindings);
        Map<Long, Bindings.ColumnApproval> approvals = requireNonNullElse(parsed.columnApprovals(), Map.of());
        return parsed.deliveredTables().stream()
                .flatMap(table -> Stream.ofNullable(approvals.get(table.id()))
                        .flatMap(approval -> approval.futureNames().stream())
                        .map(name -> table.name() + "." + name))
                .toList();
    }

    /** Returns the object id of each table of the definition's schema. */
    public long[] getRelationIds() {
        return identities.stream().mapToLong(TableIdentity::relationId).toArray();
    }
}
