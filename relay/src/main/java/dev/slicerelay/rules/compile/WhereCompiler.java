package dev.slicerelay.rules.compile;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.condition.BoundCondition;
import dev.slicerelay.model.condition.Condition;
import dev.slicerelay.rules.Rule;
import dev.slicerelay.rules.catalog.SourceColumn;
import dev.slicerelay.rules.catalog.SourceTable;
import dev.slicerelay.rules.compile.Bindings.BoundPredicate;
import dev.slicerelay.rules.predicate.BoundLabel;
import dev.slicerelay.rules.predicate.Expression;
import dev.slicerelay.rules.predicate.PredicateCompiler;
import dev.slicerelay.rules.predicate.PredicateParser;
import dev.slicerelay.rules.syntax.Name;
import dev.slicerelay.rules.syntax.PredicateException;
import dev.slicerelay.rules.syntax.PredicateTokens;
import dev.slicerelay.rules.syntax.RulesException;
import dev.slicerelay.rules.syntax.RulesFile;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/** Compiles the {@code where} predicates of one rules file, and records the enum labels that they name. */
final class WhereCompiler {
    /** The SQLSTATE classes of invalid data, violated domain constraints, unknown schemas and syntax errors. */
    private static final String INVALID_PREDICATE_STATES = "(22|23|3F|42)...";

    private static final String UNDEFINED_OBJECT_STATE = "42704";
    private static final String TIME_WINDOW_HINT =
            "; a time window compares a plain column with the clock in UTC, as in placed_at > now() - interval '30 days'";

    private final Connection connection;
    private final NameResolver resolver;
    private final InstalledLabels installedLabels;
    private final Bindings current;

    WhereCompiler(Connection connection, NameResolver resolver, InstalledLabels installedLabels, Bindings current) {
        this.connection = connection;
        this.resolver = resolver;
        this.installedLabels = installedLabels;
        this.current = current;
    }

    /** Returns {@code where} as the filter of a rule for a table with {@code columns}. */
    static Rule.Filter createFilter(ForeignKey.Where where, List<Column> columns) {
        BoundCondition bound = new BoundCondition(where.condition(), columns);
        return new Rule.Filter(where.sql(), bound.computeSignature(), bound::createPredicate, bound.listTimeBounds());
    }

    static ForeignKey.Where createDisjunction(List<ForeignKey.Where> wheres) {

        return new ForeignKey.Where(
                wheres.stream().map(ForeignKey.Where::sql).collect(Collectors.joining(" OR ")),
                new Condition.Or(
                        wheres.stream().map(ForeignKey.Where::condition).toList()));
    }

    /** Compiles a predicate on {@code table}. The transaction stays usable after a {@link RulesException}. */
    ForeignKey.Where compileWhere(SourceTable table, RulesFile.Where where, Function<Name, SourceColumn> resolveColumn)
            throws SQLException {
        String context = "in the where predicate of table " + table.getDisplayName() + ": ";
        Savepoint savepoint = connection.getAutoCommit() ? null : connection.setSavepoint();
        try {
            ForeignKey.Where compiled = compilePredicate(table, where, resolveColumn);
            if (savepoint != null) {
                connection.releaseSavepoint(savepoint);
            }
            return compiled;
        } catch (PredicateException e) {
            String hint = PredicateTokens.readsClock(where.sql()) ? TIME_WINDOW_HINT : "";
            throw new RulesException(where.line(), context + e.getMessage() + hint + resolver.getRerunHint(), e);
        } catch (PSQLException e) {
            ServerErrorMessage error = e.getServerErrorMessage();
            if (error == null || !String.valueOf(error.getSQLState()).matches(INVALID_PREDICATE_STATES)) {
                throw e;
            }
            if (savepoint != null) {
                connection.rollback(savepoint);
            }
            String hint = UNDEFINED_OBJECT_STATE.equals(error.getSQLState())
                    ? "; qualify a user-defined type with its schema"
                    : "";
            throw new RulesException(where.line(), context + error.getMessage() + hint + resolver.getRerunHint(), e);
        }
    }

    private ForeignKey.Where compilePredicate(
            SourceTable table, RulesFile.Where where, Function<Name, SourceColumn> resolveColumn) throws SQLException {
        if (!resolver.followsBindings()) {
            installedLabels.requireCurrentNames(table, where);
        }
        List<BoundLabel> labels = resolver.followsBindings() ? installedLabels.followLabels(where.index()) : List.of();
        Set<SourceColumn> columns = new LinkedHashSet<>();
        PredicateParser parser = new PredicateParser(BoundLabel.replaceLabels(where.sql(), labels), name -> {
            SourceColumn column = resolveColumn.apply(new Name(name, where.line()));
            columns.add(column);
            return new Expression.ColumnReference(column);
        });
        PredicateCompiler compiler = new PredicateCompiler(connection);
        Condition condition = compiler.compileCondition(parser.parsePredicate());
        recordLabels(table, where, columns, compiler.getLabels(), labels);
        if (!resolver.followsBindings()) {
            // PostgreSQL must accept the predicate too. This locks the table, so relays do not repeat it.
            String probe = "SELECT FROM " + table.getSqlName() + " WHERE " + parser.formatSql() + " LIMIT 0";
            // The lock ends in the same round trip, so that a paused client cannot block DDL.
            Sql.executeScript(
                    connection,
                    connection.getAutoCommit()
                            ? probe
                            : "SAVEPOINT probe;" + probe + "; ROLLBACK TO probe; RELEASE probe");
        }
        return new ForeignKey.Where(parser.formatSql(), condition);
    }

    /** Records {@code enumLabels}, and the last names of those {@code followedLabels} whose constants are no longer enums. */
    private void recordLabels(
            SourceTable table,
            RulesFile.Where where,
            Set<SourceColumn> columns,
            List<BoundLabel> enumLabels,
            List<BoundLabel> followedLabels) {
        List<BoundLabel> labels = new ArrayList<>(enumLabels);
        followedLabels.stream()
                .filter(label -> enumLabels.stream().noneMatch(other -> other.tokenIndex() == label.tokenIndex()))
                .forEach(label -> labels.add(label.withoutObject()));
        current.labels().put(where.index(), labels);
        if (!labels.isEmpty()) {
            Map<Integer, List<String>> columnLabels = new TreeMap<>();
            columns.stream()
                    .filter(column -> !column.type().enumLabels().isEmpty())
                    .forEach(column ->
                            columnLabels.put(column.id(), column.type().enumLabels()));
            current.predicates().put(where.index(), new BoundPredicate(table.id(), where.sql(), columnLabels));
        }
    }
}
