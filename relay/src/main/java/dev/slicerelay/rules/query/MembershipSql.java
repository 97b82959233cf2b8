package dev.slicerelay.rules.query;

import static dev.slicerelay.io.Statements.quoteIdentifier;
import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.rules.ComponentFinder;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.Rule;
import dev.slicerelay.rules.SelectionAnalysis;
import dev.slicerelay.rules.catalog.Catalog;
import dev.slicerelay.rules.catalog.SourceColumn;
import dev.slicerelay.rules.catalog.SourceTable;
import dev.slicerelay.rules.syntax.PredicateTokens;
import dev.slicerelay.rules.syntax.RulesException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Writes SQL conditions that test whether one row is selected for an office, or is in its slice. The office id is the text parameter
 * {@code $1}.
 *
 * <p>A condition follows the rules backwards from the row, as nested {@code EXISTS}, and through a recursive query where they form a
 * cycle. It must stand in a query whose only relation is the row's, because predicates have unqualified column names. A test of
 * selection locks the rows that it reads {@code FOR SHARE}, so a concurrent reassignment either precedes it or waits for the commit.
 */
public final class MembershipSql {
    /** Nesting repeats a subquery for each path. Above this many, one recursive query has each step once. */
    private static final int MAX_NESTED_STEP_COUNT = 64;

    /** A bounded condition reads at most this many children of a row through one reference. */
    private static final int MAX_CHILD_COUNT = 32;

    private final Definition definition;
    private final Schema schema;
    private final Catalog catalog;
    private final SelectionAnalysis analysis;
    private int aliasCount;
    private int boundedStepCount;

    /** The claim that a row of {@code table} is selected, or that it is in the slice. */
    private record Goal(int table, boolean isSelection) {}

    /**
     * A way to reach a goal: the row passes {@code filter}, and {@code key} links it to a row that reaches {@code next}.
     *
     * @param conditions the other selectors of an {@code all_of} rule, none of which depends on the rule's own table
     */
    private record Step(
            String filter, List<Rule.BasicSelector> conditions, ForeignKey key, boolean toParent, Goal next) {
        int getTable() {
            return toParent ? key.childTable() : key.parentTable();
        }
    }

    public MembershipSql(Definition definition, Catalog catalog) {
        this.definition = definition;
        this.catalog = catalog;
        schema = definition.schema();
        analysis = new SelectionAnalysis(definition);
    }

    public String formatSelected(int table, String alias) {
        return new Formatter(new Goal(table, true), false, true, false).formatRoot(alias);
    }

    /** The condition also holds if the selectors of an {@code all_of} rule select the row for different offices. */
    public String formatSelectedForAnyOffice(int table, String alias) {
        return new Formatter(new Goal(table, true), true, false, false).formatRoot(alias);
    }

    public String formatInSlice(int table, String alias) {
        return new Formatter(new Goal(table, false), false, false, false).formatRoot(alias);
    }

    /**
     * Returns a condition that implies {@link #formatSelected}, or without {@code isSelection} {@link #formatInSlice}, and whose cost does
     * not grow with the number of a row's children. Returns nothing if that is true of the complete condition.
     */
    public Optional<String> formatBounded(int table, boolean isSelection, String alias) {
        int previousCount = boundedStepCount;
        String condition = new Formatter(new Goal(table, isSelection), false, isSelection, true).formatRoot(alias);
        return Optional.of(condition).filter(_ -> boundedStepCount > previousCount);
    }

    /** Returns the office id in the type of the offices table's key. */
    String formatOfficeId() {
        return "$1::" + getOfficeIdColumn().type().name();
    }

    public SourceColumn getOfficeIdColumn() {
        return getColumn(
                definition.officesTable(),
                definition.getOfficesTable().keyColumns().getFirst());
    }

    public String formatOfficeTest(String alias, SourceColumn column) {
        return SourceRelations.formatComparison(
                alias + "." + quoteIdentifier(column.name()), column, formatOfficeId(), getOfficeIdColumn());
    }

    public String createAlias() {
        return "row_" + ++aliasCount;
    }

    public static String formatTable(SourceTable table) {
        return (table.inherited() ? "ONLY " : "") + table.getSqlName();
    }

    public String formatJoin(ForeignKey key, String childAlias, String parentAlias) {
        return IntStream.range(0, key.childColumns().size())
                .mapToObj(index -> SourceRelations.formatEquality(
                        childAlias,
                        getColumn(key.childTable(), key.childColumns().get(index)),
                        parentAlias,
                        getColumn(key.parentTable(), key.parentColumns().get(index))))
                .collect(Collectors.joining(" AND "));
    }

    private String formatTable(int table) {
        return formatTable(catalog.getTable(schema.getTable(table).id()));
    }

    private SourceColumn getColumn(int table, int column) {
        return catalog.getTable(schema.getTable(table).id())
                .getColumn(schema.getTable(table).columns().get(column).id());
    }

    private static String formatFilter(Rule rule) {
        return rule.filter() == null
                ? "true"
                : "(" + PredicateTokens.replaceClock(rule.filter().sql(), "now()") + ")";
    }

    private Stream<Rule> listRules(int table) {
        return definition.rules().stream().filter(rule -> rule.table() == table);
    }

    private Step createStep(String filter, List<Rule.BasicSelector> conditions, Rule.LinkSelector link) {
        return new Step(
                filter,
                conditions,
                schema.foreignKeys().get(link.foreignKey()),
                link instanceof Rule.ChildOf,
                new Goal(definition.getSourceTable(link), true));
    }

    /** The step follows the rule's recursive selector, if any. A recursive query cannot follow two for one row. */
    private Step createStep(Rule rule) {
        List<Rule.LinkSelector> links = rule.listLinks();
        List<Rule.LinkSelector> recursive = links.size() == 1 ? links : analysis.listRecursiveLinks(rule);
        if (recursive.size() > 1) {
            throw new RulesException(
                    rule.line(),
                    "the permission checks of writes need this rule, but cannot evaluate it, because "
                            + recursive.size()
                            + " selectors of its all_of depend on table "
                            + schema.getTable(rule.table()).getDisplayName()
                            + " itself; keep one of them, or remove the writes that depend on this table");
        }
        Rule.LinkSelector link = recursive.isEmpty() ? links.getFirst() : recursive.getFirst();
        return createStep(
                formatFilter(rule),
                rule.listSelectors().stream()
                        .filter(other -> !other.equals(link))
                        .toList(),
                link);
    }

    private List<Step> listSteps(Goal goal) {
        List<Step> steps = new ArrayList<>();
        listRules(goal.table).filter(rule -> !rule.listLinks().isEmpty()).forEach(rule -> steps.add(createStep(rule)));
        if (!goal.isSelection) {
            analysis.listAddingReferences(goal.table).stream()
                    .map(key -> new Step("true", List.of(), key, false, new Goal(key.childTable(), false)))
                    .forEach(steps::add);
        }
        return steps;
    }

    /** Formats the condition for one goal. */
    private final class Formatter {
        private final Goal root;
        private final boolean isForAnyOffice;
        private final String lockClause;
        private final boolean isBounded;

        /** The goals that each recursive query covers, by each of them. */
        private final Map<Goal, List<Goal>> cycles = new HashMap<>();

        Formatter(Goal root, boolean isForAnyOffice, boolean locksRows, boolean isBounded) {
            this.isBounded = isBounded;
            this.isForAnyOffice = isForAnyOffice;
            this.root = root;
            lockClause = locksRows ? " FOR SHARE" : "";
            List<List<Goal>> components = ComponentFinder.findComponents(
                    List.of(root),
                    goal -> listSteps(goal).stream().map(Step::next).toList());
            Map<Goal, Integer> stepCounts = new HashMap<>();
            for (List<Goal> component : components) {
                List<Step> steps = component.stream()
                        .flatMap(goal -> listSteps(goal).stream())
                        .toList();
                int stepCount = steps.stream()
                        .mapToInt(step -> 1 + stepCounts.getOrDefault(step.next, 0))
                        .sum();
                component.forEach(goal -> stepCounts.put(goal, Math.min(stepCount, MAX_NESTED_STEP_COUNT + 1)));
                if (steps.stream().anyMatch(step -> component.contains(step.next))) {
                    component.forEach(goal -> cycles.put(goal, component));
                }
            }
            if (requireNonNull(stepCounts.get(root)) > MAX_NESTED_STEP_COUNT) {
                List<Goal> goals = components.stream().flatMap(List::stream).toList();
                goals.forEach(goal -> cycles.put(goal, goals));
            }
        }

        String formatRoot(String alias) {
            return formatGoal(root, alias);
        }

        private String formatGoal(Goal goal, String alias) {
            List<Goal> cycle = cycles.get(goal);
            return cycle == null ? formatExits(goal, alias, List.of()) : formatRecursion(goal, alias, cycle);
        }

        /** Returns the condition that the row reaches {@code goal} without a step to one of {@code cycle}. */
        private String formatExits(Goal goal, String alias, List<Goal> cycle) {
            List<String> tests = Stream.concat(
                            listDirectTests(goal.table, alias),
                            listSteps(goal).stream()
                                    .filter(step -> !cycle.contains(step.next))
                                    .map(step -> formatNestedStep(step, alias)))
                    .toList();
            return tests.isEmpty() ? "false" : "(" + String.join(" OR ", tests) + ")";
        }

        private String formatNestedStep(Step step, String alias) {
            String next = createAlias();
            return formatOwnFilter(step, alias) + " AND EXISTS (SELECT " + formatLinkedRows(step, alias, next) + " AND "
                    + formatGoal(step.next, next) + lockClause + ")";
        }

        private String formatOwnFilter(Step step, String alias) {
            return step.filter
                    + (step.toParent ? formatReferenceFilter(step.key) : "")
                    + formatConditions(step.conditions, step.getTable(), alias);
        }

        /** Returns the conditions under which a row of {@code table} is selected by its own values. */
        private Stream<String> listDirectTests(int table, String alias) {
            return listRules(table)
                    .filter(rule -> rule.listLinks().isEmpty())
                    .map(rule -> formatFilter(rule) + formatConditions(rule.listSelectors(), table, alias));
        }

        /** Returns a test for each of {@code selectors}, each after {@code AND}. */
        private String formatConditions(List<Rule.BasicSelector> selectors, int table, String alias) {
            return selectors.stream()
                    .map(selector -> switch (selector) {
                        case Rule.AllOffices() -> "";
                        case Rule.OfficeColumn(int column) ->
                            " AND "
                                    + (isForAnyOffice
                                            ? alias + "."
                                                    + quoteIdentifier(getColumn(table, column)
                                                            .name()) + " IS NOT NULL"
                                            : formatOfficeTest(alias, getColumn(table, column)));
                        case Rule.LinkSelector link -> {
                            Step step = createStep("true", List.of(), link);
                            yield " AND "
                                    + new Formatter(step.next, isForAnyOffice, !lockClause.isEmpty(), isBounded)
                                            .formatNestedStep(step, alias);
                        }
                    })
                    .collect(Collectors.joining());
        }

        private static String formatReferenceFilter(ForeignKey key) {
            return key.where() == null ? "" : " AND (" + key.where().sql() + ")";
        }

        private String formatLinkedRows(Step step, String alias, String next) {
            String table = "FROM " + formatTable(step.next.table) + " " + next + " WHERE ";
            String join = step.toParent
                    ? formatJoin(step.key, alias, next)
                    : formatJoin(step.key, next, alias) + formatReferenceFilter(step.key);
            if (step.toParent || !isBounded) {
                return table + join;
            }
            boundedStepCount++;
            String children = formatIndexedJoin(step.key, next, alias).orElse(join);
            // Partitions repeat row ids. IS TRUE keeps the outer query from the index of all children.
            return table + next + ".ctid = ANY (slicerelay.limit_rows(ARRAY(SELECT ctid " + table + children + " LIMIT "
                    + (MAX_CHILD_COUNT + 1) + "), " + MAX_CHILD_COUNT + ")) AND (" + join + ") IS TRUE";
        }

        /**
         * Returns the join with an order that only the child's index has, if the key allows that. With few parents, a plain join and a
         * limit make the planner scan the table, which for a rare parent is all of it.
         */
        private Optional<String> formatIndexedJoin(ForeignKey key, String childAlias, String parentAlias) {
            SourceColumn child = getColumn(key.childTable(), key.childColumns().getFirst());
            SourceColumn parent =
                    getColumn(key.parentTable(), key.parentColumns().getFirst());
            boolean hasPlainEquality = Stream.of(child, parent)
                            .allMatch(column -> column.replicated().kind() == ValueKind.INTEGER)
                    || (child.type().name().equals(parent.type().name())
                            && parent.type().name().matches("text|character varying|varchar|uuid")
                            && child.collation().equals(parent.collation()));
            String column = childAlias + "." + quoteIdentifier(child.name());
            return Optional.of(column + " = ANY (ARRAY[" + parentAlias + "." + quoteIdentifier(parent.name()) + "])"
                            + formatReferenceFilter(key) + " ORDER BY " + column)
                    .filter(_ -> hasPlainEquality && key.childColumns().size() == 1);
        }

        /** Visits rows by their physical ids. A row that changes meanwhile is missed, so the caller repeats a failed test. */
        private String formatRecursion(Goal start, String alias, List<Goal> cycle) {
            String visited = createAlias();
            List<String> steps = new ArrayList<>();
            List<String> exits = new ArrayList<>();
            for (Goal goal : cycle) {
                String row = createAlias();
                String rows = "FROM " + formatTable(goal.table) + " " + row + " WHERE " + visited + ".goal = "
                        + cycle.indexOf(goal) + " AND " + row + ".tableoid = " + visited + ".relation AND " + row
                        + ".ctid = " + visited + ".row_id AND ";
                exits.add("EXISTS (SELECT " + rows + formatExits(goal, row, cycle) + lockClause + ")");
                for (Step step : listSteps(goal)) {
                    if (cycle.contains(step.next)) {
                        String next = createAlias();
                        steps.add("SELECT " + cycle.indexOf(step.next) + ", linked.* FROM (SELECT " + row + ".* " + rows
                                + formatOwnFilter(step, row) + lockClause + ") " + row
                                + ", LATERAL (SELECT tableoid, ctid "
                                + formatLinkedRows(step, row, next) + " OFFSET 0) linked");
                    }
                }
            }
            return "EXISTS (WITH RECURSIVE " + visited + "(goal, relation, row_id) AS (SELECT " + cycle.indexOf(start)
                    + ", " + alias + ".tableoid, " + alias + ".ctid UNION SELECT step.* FROM " + visited + ", LATERAL ("
                    + String.join(" UNION ALL ", steps) + ") step) SELECT FROM " + visited + " WHERE "
                    + String.join(" OR ", exits) + " OFFSET 0)";
        }
    }
}
