package dev.slicerelay.rules.compile;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.SyntheticKey;
import dev.slicerelay.rules.DeliveredTable;
import dev.slicerelay.rules.catalog.CatalogScope;
import dev.slicerelay.rules.catalog.SourceColumn;
import dev.slicerelay.rules.catalog.SourceCurrency;
import dev.slicerelay.rules.catalog.SourceTable;
import dev.slicerelay.rules.catalog.SourceTable.Reference;
import dev.slicerelay.rules.catalog.TableIdentity;
import dev.slicerelay.rules.compile.Identities.TableColumn;
import dev.slicerelay.rules.predicate.BoundLabel;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What one compilation resolved and chose, and the next one continues from. Stored in the source as JSON. Table and
 * column ids are those of {@link Identities}.
 *
 * @param moneyFractionDigits of the source's currency
 * @param currencyOrigin where init read {@code moneyFractionDigits}; null in versions 1 and 2
 * @param identities of the {@linkplain #listBoundTables bound tables}, and of those that have been and still exist
 * @param approvedTableIds the tables that the last init reached; offices receive no other
 * @param keys the key columns of each captured table
 * @param references the followed foreign keys
 * @param tables by the table's name in the rules file
 * @param labels the enum labels that each predicate names, by {@link RulesFile.Where#index}
 * @param predicates those that have {@code labels}, by the same index
 * @param deliveredTables what offices receive
 * @param maxRemovalPercents by table id
 * @param officeColumnParents for each office_column, the columns of the offices table that its foreign key may reference; and
 *     under that name with a table's id, those that it has referenced in that table since init
 * @param officeId null in versions 1 and 2, and until the compilation has succeeded
 * @param columnApprovals by the id of each table with exclude_columns; null until the first init of version 5
 * @param functionIds the object id that each function under {@code writes} had at init, by its name in the rules file
 */
record Bindings(
        int version,
        long catalogId,
        int moneyFractionDigits,
        SourceCurrency.@Nullable Origin currencyOrigin,
        List<TableIdentity> identities,
        Set<Long> approvedTableIds,
        Map<Long, List<Integer>> keys,
        List<Reference> references,
        Map<String, BoundTable> tables,
        Map<Integer, List<BoundLabel>> labels,
        Map<Integer, BoundPredicate> predicates,
        List<DeliveredTable> deliveredTables,
        Map<Long, Double> maxRemovalPercents,
        Map<String, SortedSet<Integer>> officeColumnParents,
        @Nullable BoundOfficeId officeId,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Map<Long, ColumnApproval> columnApprovals,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Long> functionIds) {

    private static final int VERSION = 5;

    /** Relays keep writing this version until init raises it, because relays of release 0.3.0 read no later one. */
    private static final int PREVIOUS_VERSION = 4;

    private static final ObjectMapper MAPPER = new ObjectMapper();

    Bindings {
        // Absent from version 2.
        officeColumnParents = Objects.requireNonNullElseGet(officeColumnParents, TreeMap::new);
        functionIds = Objects.requireNonNullElseGet(functionIds, TreeMap::new);
    }

    static Bindings createEmpty(long catalogId, int moneyFractionDigits) {
        return new Bindings(
                VERSION,
                catalogId,
                moneyFractionDigits,
                null,
                new ArrayList<>(),
                new TreeSet<>(),
                new TreeMap<>(),
                new ArrayList<>(),
                new TreeMap<>(),
                new TreeMap<>(),
                new TreeMap<>(),
                new ArrayList<>(),
                new TreeMap<>(),
                new TreeMap<>(),
                null,
                new TreeMap<>(),
                new TreeMap<>());
    }

    Bindings withCurrency(int fractionDigits, SourceCurrency.@Nullable Origin origin) {
        return createCopy(fractionDigits, origin, officeId, version);
    }

    Bindings withOfficeId(BoundOfficeId newOfficeId) {
        return createCopy(moneyFractionDigits, currencyOrigin, newOfficeId, version);
    }

    Bindings withVersionOf(Bindings other) {
        return createCopy(moneyFractionDigits, currencyOrigin, officeId, other.version);
    }

    Bindings withLatestVersion() {
        return createCopy(moneyFractionDigits, currencyOrigin, officeId, VERSION);
    }

    private Bindings createCopy(
            int fractionDigits,
            SourceCurrency.@Nullable Origin origin,
            @Nullable BoundOfficeId newOfficeId,
            int newVersion) {
        return new Bindings(
                newVersion,
                catalogId,
                fractionDigits,
                origin,
                identities,
                approvedTableIds,
                keys,
                references,
                tables,
                labels,
                predicates,
                deliveredTables,
                maxRemovalPercents,
                officeColumnParents,
                newOfficeId,
                newVersion == VERSION ? Objects.requireNonNullElseGet(columnApprovals, TreeMap::new) : null,
                functionIds);
    }

    static Bindings parseJson(@Nullable String json) {
        if (json == null) {
            return createEmpty(0, 0);
        }
        try {
            JsonNode tree = MAPPER.readTree(json);
            return switch (tree.path("version").asInt()) {
                case 1 -> migrateVersion1(tree);
                case 2, 3 -> MAPPER.treeToValue(addMissingFields((ObjectNode) tree), Bindings.class);
                case PREVIOUS_VERSION, VERSION -> MAPPER.treeToValue(tree, Bindings.class);
                default ->
                    throw new ConfigurationException(
                            "the installed rule bindings have format version " + tree.path("version")
                                    + ", but this program reads version " + VERSION + "; upgrade slicerelay");
            };
        } catch (JsonProcessingException e) {
            throw new MalformedDataException("the installed rule bindings are malformed", e);
        }
    }

    /** Keeps the names and exclusions, against which init checks its file. Ids in version 1 are those of the catalog. */
    private static Bindings migrateVersion1(JsonNode tree) {
        Bindings bindings = createEmpty(tree.path("catalogId").asLong(), 0);
        tree.path("tables").forEachEntry((key, table) -> {
            long relationId = table.path("id").asLong();
            BoundTable bound = bindings.tables.computeIfAbsent(
                    key.replaceFirst(" \\(replacement\\)$", ""), _ -> BoundTable.createEmpty(relationId));
            table.path("columns").forEachEntry((name, number) -> bound.columns.putIfAbsent(name, number.asInt()));
            table.path("excludedColumns").forEachEntry((name, numbers) -> {
                BoundExclusion exclusion = bound.exclusions.computeIfAbsent(name, _ -> BoundExclusion.createEmpty());
                numbers.forEach(number -> exclusion.attributes.add(new Attribute(relationId, number.asInt())));
            });
        });
        return bindings;
    }

    /** Returns the ids of the approved tables and of those that the rules file names, in ascending order. */
    Set<Long> listBoundTables() {
        Set<Long> tableIds = new TreeSet<>(approvedTableIds);
        tables.values().forEach(table -> tableIds.add(table.id));
        return tableIds;
    }

    private static ObjectNode addMissingFields(ObjectNode tree) {
        tree.put("version", PREVIOUS_VERSION).withObjectProperty("predicates");
        for (JsonNode table : tree.path("tables")) {
            table.withObjectProperty("droppedColumnNames");
            table.withObjectProperty("excludedTables");
            table.withArrayProperty("omittedColumnIds");
            table.withObjectProperty("unfollowedKeys");
            table.path("exclusions").forEach(exclusion -> exclusion.withObjectProperty("namesByTable"));
        }
        return tree;
    }

    Optional<TableIdentity> findIdentity(long tableId) {
        return identities.stream().filter(identity -> identity.id() == tableId).findFirst();
    }

    /** Returns by table the columns that the rules file uses, or that hold a followed foreign key. */
    Map<Long, Set<Integer>> listUsedColumns() {
        Map<Long, Set<Integer>> columnIds = new HashMap<>();
        tables.values()
                .forEach(table -> columnIds
                        .computeIfAbsent(table.id, _ -> new HashSet<>())
                        .addAll(table.columns.values()));
        references.forEach(key ->
                columnIds.computeIfAbsent(key.childId(), _ -> new HashSet<>()).addAll(key.childColumnIds()));
        return columnIds;
    }

    boolean isDelivered(long tableId, int columnId) {
        return deliveredTables.stream()
                .anyMatch(table -> table.id() == tableId && table.columns().containsKey(columnId));
    }

    /** Returns whether the table with {@code tableId} was captured with a key of its own. */
    boolean hasSourceKey(long tableId) {
        List<Integer> columnIds = keys.get(tableId);
        return columnIds != null && !columnIds.contains(SyntheticKey.COLUMN.id());
    }

    /** Returns whether the child columns of {@code key} referenced {@code parent} only through other columns. */
    boolean hasOtherParentColumns(Reference key, SourceTable parent) {
        List<Reference> earlierKeys = references.stream()
                .filter(earlier -> earlier.childId() == key.childId()
                        && earlier.parentId() == key.parentId()
                        && earlier.childColumnIds().equals(key.childColumnIds()))
                .toList();
        return !earlierKeys.isEmpty()
                && earlierKeys.stream()
                        .noneMatch(earlier -> IntStream.range(
                                        0, key.parentColumnIds().size())
                                .allMatch(index -> isSuccessor(
                                        parent.id(),
                                        earlier.parentColumnIds().get(index),
                                        parent.getColumn(key.parentColumnIds().get(index)))));
    }

    /** Returns whether {@code column} is the one with {@code columnId}, or has taken its name. */
    boolean isSuccessor(long tableId, int columnId, SourceColumn column) {
        return column.id() == columnId
                || findIdentity(tableId).stream()
                        .flatMap(table -> table.findColumn(columnId).stream())
                        .anyMatch(earlier -> earlier.names().contains(column.name()));
    }

    /** Returns each relation that these bindings know, and each that has taken one of their names. */
    CatalogScope createCatalogScope() {
        CatalogScope scope = new CatalogScope();
        for (TableIdentity identity : identities) {
            scope.addRelationId(identity.relationId());
            identity.names().forEach(name -> scope.addName(name.formatQualifiedName()));
        }
        tables.keySet().forEach(scope::addName);
        for (BoundTable table : tables.values()) {
            // Version 1 identifies a table by its object id.
            scope.addRelationId(table.id());
            table.excludedTables().keySet().forEach(scope::addRelationId);
            table.excludedTables().values().forEach(scope::addName);
            table.exclusions().values().forEach(exclusion -> {
                exclusion.attributes().forEach(attribute -> scope.addRelationId(attribute.relationId()));
                exclusion.namesByTable().keySet().forEach(scope::addName);
            });
        }
        return scope;
    }

    String formatJson() {
        return MAPPER.valueToTree(this).toString();
    }

    /**
     * The bindings under one table name. Map keys are names in the rules file.
     *
     * @param exclusions also has the columns of {@link UnfollowedAttributes}
     * @param foreignKeys for each parent table, the referencing columns of the key that a rule without via uses
     * @param unfollowedKeyNames the constraints that {@code follow: false} has covered since init, and each such entry that
     *     covers a declared reference
     * @param unfollowedKeys every key that each such entry has covered since it was installed, by the ids of its columns and parent
     * @param droppedColumnNames the names that each dropped column has had since init
     * @param excludedTables the last known name of each relation that {@code exclude: true} has covered, and of each
     *     referenced partition of a table with any exclusion, by its object id
     * @param omittedColumnIds the columns that include_columns omitted at init
     */
    record BoundTable(
            long id,
            Map<String, Integer> columns,
            Map<String, BoundExclusion> exclusions,
            Map<String, List<Integer>> foreignKeys,
            Set<String> unfollowedKeyNames,
            Map<String, List<Reference>> unfollowedKeys,
            Map<String, List<String>> droppedColumnNames,
            Map<Long, String> excludedTables,
            SortedSet<Integer> omittedColumnIds) {
        static BoundTable createEmpty(long id) {
            return new BoundTable(
                    id,
                    new TreeMap<>(),
                    new TreeMap<>(),
                    new TreeMap<>(),
                    new TreeSet<>(),
                    new TreeMap<>(),
                    new TreeMap<>(),
                    new TreeMap<>(),
                    new TreeSet<>());
        }
    }

    /**
     * What one name under exclude_columns covers.
     *
     * @param names every name that one of {@code attributes} has had since init
     * @param attributes may belong to a table that has been replaced
     * @param namesByTable the last known names of {@code attributes}, by that of their table. A dump preserves only these.
     */
    record BoundExclusion(Set<String> names, List<Attribute> attributes, Map<String, Set<String>> namesByTable) {
        static BoundExclusion createEmpty() {
            return new BoundExclusion(new TreeSet<>(), new ArrayList<>(), new TreeMap<>());
        }

        /** Returns the columns that {@code attributes} are now. */
        List<TableColumn> listTargets(Identities identities) {
            if (identities.isRestored()) {
                return identities.getCatalog().tables().values().stream()
                        .flatMap(table -> TableColumn.findColumns(
                                table, namesByTable.getOrDefault(table.getQualifiedName(), Set.of())))
                        .toList();
            }
            return attributes.stream()
                    .flatMap(attribute -> identities.findColumn(attribute).stream())
                    .toList();
        }

        void addAttribute(Identities identities, TableColumn target) {
            namesByTable
                    .computeIfAbsent(target.table().getQualifiedName(), _ -> new TreeSet<>())
                    .add(target.column().name());
            attributes.add(identities.getAttribute(target.table(), target.column()));
            attributes.sort(Comparator.comparingLong(Attribute::relationId).thenComparingInt(Attribute::number));
        }
    }

    /**
     * The columns of one table that offices may receive. See {@link ColumnApprovals}.
     *
     * @param columnNames every name that an approved column has had since init
     * @param futureNames the names under exclude_columns that no column has had yet
     */
    record ColumnApproval(
            NavigableSet<Integer> columnIds, NavigableSet<String> columnNames, NavigableSet<String> futureNames) {
        static ColumnApproval createEmpty() {
            return new ColumnApproval(new TreeSet<>(), new TreeSet<>(), new TreeSet<>());
        }

        boolean covers(SourceColumn column) {
            return columnIds.contains(column.id()) || columnNames.contains(column.name());
        }
    }

    /**
     * A predicate as the rules file has it.
     *
     * @param columnLabels all labels of each enum column that it names, by column id
     */
    record BoundPredicate(long tableId, String sql, Map<Integer, List<String>> columnLabels) {}

    /**
     * The column whose text the tokens store.
     *
     * @param labels those of its enum, by object id
     * @param columnIds those of all columns of its table, by name
     * @param identityColumnId that of the {@code identity_column}, if the rules have one
     * @param regionColumnId the same for the {@code region_column}
     */
    record BoundOfficeId(
            long tableId,
            int columnId,
            String columnName,
            String typeName,
            Attribute attribute,
            Map<Long, String> labels,
            KeyForm keyForm,
            Map<String, Integer> columnIds,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Integer identityColumnId,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Integer regionColumnId) {
        String formatJson() {
            return MAPPER.valueToTree(this).toString();
        }
    }

    /** Which texts denote the same office id. */
    enum KeyForm {
        EXACT,
        PADDED,
        CASE_INSENSITIVE
    }

    /** A row of pg_attribute. */
    record Attribute(long relationId, int number) {}
}
