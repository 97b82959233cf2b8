package dev.slicerelay.testkit.oracle;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.slicerelay.testkit.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.snakeyaml.engine.v2.api.Load;
import org.snakeyaml.engine.v2.api.LoadSettings;

/** A rules file, resolved against the source's catalog into SQL fragments. PostgreSQL evaluates every predicate. */
public final class ResolvedRules {
    private static final String REFERENCES_QUERY = Queries.loadResource(ResolvedRules.class, "read-references.sql");
    private static final String GENERATED_INPUTS_QUERY =
            Queries.loadResource(ResolvedRules.class, "read-generated-inputs.sql");
    private static final ObjectMapper MAPPER = new ObjectMapper();

    private final List<Relation> catalog;
    private final Map<JoinEdge, List<String>> referencingColumns = new LinkedHashMap<>();
    private final List<RootRule> rootRules = new ArrayList<>();
    private final List<JoinEdge> selectingEdges = new ArrayList<>();
    private final List<IntersectionRule> intersectionRules = new ArrayList<>();
    private final Map<Relation, List<String>> replicatedColumns = new LinkedHashMap<>();
    private final Map<Relation, Set<String>> excludedColumns = new LinkedHashMap<>();
    private final Set<Relation> excludedRelations = new HashSet<>();
    private final String officeQuery;

    /**
     * Resolves {@code rulesText} against the catalog that {@code connection} sees.
     *
     * @throws IllegalArgumentException if a name or a foreign key of the rules is missing or ambiguous
     */
    public ResolvedRules(Connection connection, String rulesText) throws SQLException {
        this(connection, rulesText, "TABLE pg_constraint");
    }

    /** {@code keyQuery} returns the foreign keys to follow, with the columns of {@code pg_constraint}. */
    public ResolvedRules(Connection connection, String rulesText, String keyQuery) throws SQLException {
        JsonNode document = parseYaml(rulesText);
        catalog = Relation.readAll(connection);
        readReferences(connection, keyQuery);
        document.path("references")
                .valueStream()
                .sorted(Comparator.comparing(entry -> entry.path("follow").asBoolean(true)))
                .forEach(this::applyReferenceEntry);
        Relation offices = findRelation(
                (document.path("offices").isObject() ? document.at("/offices/table") : document.path("offices"))
                        .asText());
        officeQuery = "SELECT "
                + Queries.quoteIdentifier(offices.keyColumnNames().getFirst()) + " AS id FROM " + offices.sqlName();
        for (Map.Entry<String, JsonNode> table : document.path("tables").properties()) {
            applyExclusions(connection, findRelation(table.getKey()), table.getValue());
        }
        document.path("rules").forEach(this::addRule);
        replicatedColumns.forEach(
                (relation, columns) -> columns.removeAll(excludedColumns.getOrDefault(relation, Set.of())));
    }

    private void applyReferenceEntry(JsonNode entry) {
        Relation child = findRelation(entry.path("table").asText());
        Relation parent =
                entry.has("parent") ? findRelation(entry.path("parent").asText()) : null;
        List<String> columns = List.copyOf(findColumns(child, entry.path("columns")));
        if (parent == null || !entry.path("follow").asBoolean(true)) {
            referencingColumns
                    .entrySet()
                    .removeIf(key -> key.getKey().from().equals(child)
                            && (parent == null || key.getKey().to().equals(parent))
                            && Set.copyOf(key.getValue()).equals(Set.copyOf(columns)));
            return;
        }
        List<String> parentColumns = entry.path("parent_columns").isEmpty()
                ? parent.keyColumnNames()
                : List.copyOf(findColumns(parent, entry.path("parent_columns")));
        String condition = IntStream.range(0, columns.size())
                .mapToObj(index -> "parent." + Queries.quoteIdentifier(parentColumns.get(index)) + " = child."
                        + Queries.quoteIdentifier(columns.get(index)))
                .collect(Collectors.joining(" AND "));
        referencingColumns.put(
                new JoinEdge(child, parent, true, condition, entry.path("where").asText("true"), "true"), columns);
    }

    private void applyExclusions(Connection connection, Relation relation, JsonNode options) throws SQLException {
        Set<String> excluded = new HashSet<>(findColumns(relation, options.path("exclude_columns")));
        Queries.forEachRow(connection, GENERATED_INPUTS_QUERY, result -> {
            if (result.getLong("attrelid") == relation.oid()
                    && !Collections.disjoint(excluded, Queries.getStringList(result, "input_names"))) {
                excluded.add(result.getString("attname"));
            }
        });
        if (options.has("include_columns")) {
            excluded.addAll(relation.columnNames());
            excluded.removeAll(findColumns(relation, options.path("include_columns")));
        }
        excludedColumns.put(relation, excluded);
        if (options.path("exclude").asBoolean()) {
            excludedRelations.add(relation);
        }
        referencingColumns
                .entrySet()
                .removeIf(key -> (key.getKey().to().equals(relation) && options.has("exclude"))
                        || (key.getKey().from().equals(relation) && !Collections.disjoint(excluded, key.getValue())));
    }

    public static JsonNode parseYaml(String text) {
        return MAPPER.valueToTree(new Load(LoadSettings.builder().build()).loadFromString(text));
    }

    /** Throws if PostgreSQL rejects a {@code where} predicate. */
    public void validatePredicates(Connection connection) throws SQLException {
        for (RootRule rule : rootRules) {
            Queries.execute(connection, "EXPLAIN " + rule.query());
        }
        for (JoinEdge edge : Stream.concat(
                        selectingEdges.stream(),
                        getReferenceEdges().stream()
                                .filter(other -> !other.childPredicate().equals("true")))
                .toList()) {
            Queries.execute(connection, "EXPLAIN " + edge.formatQuery("true"));
        }
    }

    /** Returns whether these rules exclude a table or a column that {@code other} replicates. */
    public boolean excludesDataOf(ResolvedRules other) {
        return other.replicatedColumns.entrySet().stream()
                .anyMatch(table -> excludedRelations.contains(table.getKey())
                        || !Collections.disjoint(
                                table.getValue(), excludedColumns.getOrDefault(table.getKey(), Set.of())));
    }

    /** Returns a query for the id of every office. */
    String getOfficeQuery() {
        return officeQuery;
    }

    List<RootRule> getRootRules() {
        return rootRules;
    }

    List<IntersectionRule> getIntersectionRules() {
        return intersectionRules;
    }

    List<JoinEdge> getSelectingEdges() {
        return selectingEdges;
    }

    /** Returns every followed foreign key, from child to parent. */
    Set<JoinEdge> getReferenceEdges() {
        return referencingColumns.keySet();
    }

    /** Returns the tables that a rule or a reference reaches. */
    Set<Relation> getReplicatedRelations() {
        return replicatedColumns.keySet();
    }

    /** Returns the replicated columns of {@code relation}, qualified by the alias {@code t}. */
    String formatSelectList(Relation relation) {
        return requireNonNull(replicatedColumns.get(relation)).stream()
                .map(name -> "t." + Queries.quoteIdentifier(name) + " AS " + Queries.quoteIdentifier(name))
                .collect(Collectors.joining(", "));
    }

    private void readReferences(Connection connection, String keyQuery) throws SQLException {
        Map<Long, Relation> relationsByOid =
                catalog.stream().collect(Collectors.toMap(Relation::oid, relation -> relation));
        Queries.forEachRow(connection, REFERENCES_QUERY.replace(":key_query", keyQuery), result -> {
            Relation child = relationsByOid.get(result.getLong("child_oid"));
            Relation parent = relationsByOid.get(result.getLong("parent_oid"));
            if (child != null && parent != null) {
                referencingColumns.put(
                        new JoinEdge(child, parent, true, result.getString("join_condition"), "true", "true"),
                        Queries.getStringList(result, "child_column_names"));
            }
        });
    }

    private void addRule(JsonNode rule) {
        Relation relation = findRelation(rule.path("table").asText());
        markReplicated(relation);
        IntersectionRule selectors = new IntersectionRule(relation, new ArrayList<>(), new ArrayList<>());
        addSelector(selectors, rule, rule.path("where").asText("true"));
        if (rule.has("all_of")) {
            intersectionRules.add(selectors);
        } else {
            rootRules.addAll(selectors.roots());
            selectors.edgeGroups().forEach(selectingEdges::addAll);
        }
    }

    private void addSelector(IntersectionRule rule, JsonNode selector, String predicate) {
        Relation relation = rule.relation();
        if (selector.has("all_of")) {
            selector.path("all_of").forEach(nested -> addSelector(rule, nested, predicate));
        } else if (selector.has("child_of")) {
            Relation parent = findRelation(selector.path("child_of").asText());
            rule.edgeGroups()
                    .add(findEdges(relation, parent, selector).stream()
                            .map(edge -> edge.forRule(false, predicate))
                            .toList());
        } else if (selector.has("parent_of")) {
            Relation child = findRelation(selector.path("parent_of").asText());
            rule.edgeGroups()
                    .add(findEdges(child, relation, selector).stream()
                            .map(edge -> edge.forRule(true, predicate))
                            .toList());
        } else {
            String condition = selector.has("office_column")
                    ? "office.id = t."
                            + Queries.quoteIdentifier(findColumn(
                                    relation, selector.path("office_column").asText()))
                    : "true";
            rule.roots()
                    .add(new RootRule(
                            relation,
                            "SELECT t.tableoid, t.ctid, office.id::text AS office_id FROM "
                                    + relation.formatSubquery(predicate, "t") + " JOIN (" + officeQuery + ") office ON "
                                    + condition));
        }
    }

    private void markReplicated(Relation relation) {
        if (replicatedColumns.putIfAbsent(relation, new ArrayList<>(relation.columnNames())) == null) {
            getReferenceEdges().stream()
                    .filter(edge -> edge.from().equals(relation))
                    .forEach(edge -> markReplicated(edge.to()));
        }
    }

    /** Returns one edge for each declaration of the reference that {@code rule} follows. */
    private List<JoinEdge> findEdges(Relation child, Relation parent, JsonNode rule) {
        Set<String> via = findColumns(child, rule.path("via"));
        Map<List<String>, List<JoinEdge>> edgesByColumns = new LinkedHashMap<>();
        referencingColumns.forEach((edge, columns) -> {
            if (edge.from().equals(child)
                    && edge.to().equals(parent)
                    && (via.isEmpty() || via.equals(Set.copyOf(columns)))) {
                edgesByColumns.computeIfAbsent(columns, _ -> new ArrayList<>()).add(edge);
            }
        });
        return getOnlyMatch(List.copyOf(edgesByColumns.values()), "the foreign key of rule " + rule);
    }

    private Relation findRelation(String name) {
        return findByName(catalog, Relation::name, name.replaceFirst("^public\\.", ""));
    }

    private static Set<String> findColumns(Relation relation, JsonNode names) {
        return names.valueStream()
                .map(name -> findColumn(relation, name.asText()))
                .collect(Collectors.toCollection(LinkedHashSet::new));
    }

    private static String findColumn(Relation relation, String name) {
        return findByName(relation.columnNames(), Function.identity(), name);
    }

    private static <T> T findByName(List<T> candidates, Function<T, String> getName, String name) {
        List<T> matches = candidates.stream()
                .filter(candidate -> getName.apply(candidate).equalsIgnoreCase(name))
                .toList();
        return matches.stream()
                .filter(candidate -> getName.apply(candidate).equals(name))
                .findFirst()
                .orElseGet(() -> getOnlyMatch(matches, "the name " + name));
    }

    private static <T> T getOnlyMatch(List<T> matches, String description) {
        if (matches.size() != 1) {
            throw new IllegalArgumentException("Expected 1 match for " + description + ", found " + matches.size());
        }
        return matches.getFirst();
    }
}
