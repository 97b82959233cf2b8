package dev.slicerelay.rules.predicate;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.PostgresText;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.model.condition.ClockExpression;
import dev.slicerelay.model.condition.Condition;
import dev.slicerelay.model.condition.Condition.Truth;
import dev.slicerelay.model.condition.ValueOrder;
import dev.slicerelay.rules.catalog.SourceColumn;
import dev.slicerelay.rules.catalog.SourceColumn.Collation;
import dev.slicerelay.rules.catalog.SourceType;
import dev.slicerelay.rules.predicate.Expression.ByteOrdered;
import dev.slicerelay.rules.predicate.Expression.Clock;
import dev.slicerelay.rules.predicate.Expression.ColumnReference;
import dev.slicerelay.rules.predicate.Expression.Comparison;
import dev.slicerelay.rules.predicate.Expression.Constant;
import dev.slicerelay.rules.syntax.PredicateException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Resolves the types and constants of an {@link Expression}, which gives a {@link Condition}. */
public final class PredicateCompiler {
    private static final SourceType TEXT = SourceType.forName("text");
    private static final Condition UNKNOWN = new Condition.Constant(Truth.UNKNOWN);
    private static final Set<ValueKind> TIME_KINDS =
            EnumSet.of(ValueKind.DATE, ValueKind.TIMESTAMP, ValueKind.TIMESTAMPTZ);
    private static final Map<String, String> COMMUTATORS = Map.of("<", ">", "<=", ">=", ">", "<", ">=", "<=");

    private final ConstantEvaluator constants;

    public PredicateCompiler(Connection connection) {
        constants = new ConstantEvaluator(connection);
    }

    /** Returns the enum labels that the compiled predicates name. */
    public List<BoundLabel> getLabels() {
        return constants.getLabels();
    }

    public Condition compileCondition(Expression expression) throws SQLException {
        return switch (expression) {
            case Expression.And(List<Expression> operands) -> new Condition.And(compileConditions(operands));
            case Expression.Or(List<Expression> operands) -> new Condition.Or(compileConditions(operands));
            case Expression.Not(Expression operand) -> new Condition.Not(compileCondition(operand));
            case Expression.IsTrue(Expression operand) ->
                new Condition.HasResult(compileCondition(operand), Truth.TRUE);
            case Expression.IsNull(Expression operand) -> compileNullTest(removeCollation(operand));
            case Comparison comparison -> compileComparison(comparison);
            case Expression.InList list -> compileInList(list);
            case Expression.Like like -> compileLike(like);
            case ColumnReference _, Constant _, ByteOrdered _, Clock _ ->
                compileComparison(new Comparison("=", expression, new Constant("TRUE", "TRUE", -1)));
        };
    }

    private List<Condition> compileConditions(List<Expression> expressions) throws SQLException {
        List<Condition> conditions = new ArrayList<>();
        for (Expression expression : expressions) {
            conditions.add(compileCondition(expression));
        }
        return conditions;
    }

    private Condition compileNullTest(Expression expression) throws SQLException {
        if (expression instanceof Constant constant) {
            return new Condition.Constant(Truth.of(constant.literal().equalsIgnoreCase("null")));
        }
        if (expression instanceof Clock) {
            return new Condition.Constant(Truth.FALSE);
        }
        if (!(expression instanceof ColumnReference(SourceColumn column))) {
            return new Condition.HasResult(compileCondition(expression), Truth.UNKNOWN);
        }
        if (column.type().composite()) {
            throw new PredicateException("IS NULL tests each field of the composite column " + column.name()
                    + "; store its result in a generated column and test that column");
        }
        return new Condition.IsNull(column.id());
    }

    private Condition compileComparison(Comparison comparison) throws SQLException {
        String operator = comparison.operator().replace("!=", "<>");
        if (comparison.right() instanceof Clock clock) {
            return compileTimeComparison(comparison.left(), operator, clock);
        }
        if (comparison.left() instanceof Clock clock) {
            return compileTimeComparison(comparison.right(), COMMUTATORS.getOrDefault(operator, operator), clock);
        }
        Operand left;
        Operand right;
        if (removeCollation(comparison.left()) instanceof Constant constant
                && (constant.isUntyped() || removeCollation(comparison.right()) instanceof ColumnReference)) {
            right = resolveOperand(comparison.right(), TEXT);
            left = resolveOperand(comparison.left(), right.type());
        } else {
            left = resolveOperand(comparison.left(), TEXT);
            right = resolveOperand(comparison.right(), left.type());
        }
        boolean equalityOnly = operator.equals("=") || operator.equals("<>");
        ValueOrder order = OperandOrders.chooseOrder(left, right, equalityOnly);
        if (!equalityOnly && left.type().isString()) {
            requireByteOrder(comparison, left, right);
        }
        return left.value() == null || right.value() == null
                ? UNKNOWN
                : new Condition.Comparison(order, left.value(), operator, right.value());
    }

    private Condition compileTimeComparison(Expression left, String operator, Clock right) throws SQLException {
        Operand operand = resolveOperand(left, TEXT);
        if (!TIME_KINDS.contains(operand.column().kind())) {
            throw new PredicateException("cannot compare " + operand.getDescription()
                    + " with the current time; use a date, timestamp or timestamptz");
        }
        return operand.value() == null
                ? UNKNOWN
                : new Condition.TimeComparison(operand.value(), operator, compileClock(right));
    }

    private ClockExpression compileClock(Clock clock) throws SQLException {
        List<ClockExpression.Step> steps = new ArrayList<>();
        for (Clock remaining = clock; ; ) {
            switch (remaining) {
                case Expression.CurrentTime() -> {
                    return new ClockExpression(steps);
                }
                case Expression.DateOf(Clock operand) -> {
                    steps.addFirst(ClockExpression.Step.TO_DATE);
                    remaining = operand;
                }
                case Expression.Shift shift -> {
                    steps.addFirst(constants.evaluateShift(shift));
                    remaining = shift.operand();
                }
            }
            if (steps.size() > ClockExpression.MAX_STEP_COUNT) {
                throw new PredicateException("an expression on the current time has more than "
                        + ClockExpression.MAX_STEP_COUNT + " operations; combine its intervals");
            }
        }
    }

    private Condition compileInList(Expression.InList list) throws SQLException {
        Operand operand = resolveOperand(list.operand(), TEXT);
        List<Operand> elements = constants.evaluateList(list.constants(), operand.type());
        ValueOrder order = OperandOrders.chooseOrder(operand, elements.getFirst(), true);
        if (operand.value() == null) {
            return UNKNOWN;
        }
        List<String> texts = new ArrayList<>();
        for (Operand element : elements) {
            if (element.value() instanceof Condition.Literal literal) {
                texts.add(literal.text());
            }
        }
        Condition search =
                new Condition.InList(order, operand.value(), elements.getFirst().column(), texts);
        return texts.size() == elements.size() ? search : new Condition.Or(List.of(search, UNKNOWN));
    }

    private Condition compileLike(Expression.Like like) throws SQLException {
        Operand operand = resolveOperand(like.operand(), TEXT);
        if (!operand.isColumn() || !operand.type().isString()) {
            throw new PredicateException(
                    "LIKE needs a text, varchar or char column on its left, found " + operand.getDescription());
        }
        if (operand.column().sqlType().equals(PostgresText.UNPADDED_TYPE)) {
            throw new PredicateException("LIKE depends on the trailing spaces of column " + operand.name()
                    + ", which are not replicated; change its type to varchar");
        }
        String patternSql = requireConstant(like.pattern());
        String text = constants.evaluateText(
                like.escape() == null
                        ? patternSql
                        : "like_escape(" + patternSql + ", " + requireConstant(like.escape()) + ")");
        if (text == null) {
            return UNKNOWN;
        }
        if (text.contains("_") && readEncoding().equals("SQL_ASCII")) {
            throw new PredicateException(
                    "in a SQL_ASCII database, _ in a LIKE pattern matches a byte and not a character; test a generated column instead");
        }
        if (text.replace("\\\\", "").endsWith("\\")) {
            throw new PredicateException("a LIKE pattern must not end with its escape character");
        }
        return new Condition.Like(operand.column().id(), text);
    }

    private static String requireConstant(Expression expression) {
        if (removeCollation(expression) instanceof Constant constant) {
            return constant.sql();
        }
        throw new PredicateException("the pattern and the escape character of LIKE must be constants");
    }

    private Operand resolveOperand(Expression expression, SourceType otherType) throws SQLException {
        Expression value = removeCollation(expression);
        if (value instanceof Constant constant) {
            return constants.evaluateConstant(constant, otherType);
        }
        if (!(value instanceof ColumnReference(SourceColumn column))) {
            throw new PredicateException("an operand of a comparison must be a column or a constant");
        }
        if (!column.collation().deterministic()) {
            throw new PredicateException("column " + column.name() + " has the nondeterministic collation "
                    + column.collation().name()
                    + "; store the comparison's result in a generated column and test that column");
        }
        return Operand.forColumn(column);
    }

    private void requireByteOrder(Comparison comparison, Operand left, Operand right) throws SQLException {
        List<Collation> collations = Stream.of(left, right)
                .filter(Operand::isColumn)
                .map(Operand::collation)
                .toList();
        boolean explicit = comparison.left() instanceof ByteOrdered || comparison.right() instanceof ByteOrdered;
        if (!explicit && (collations.isEmpty() || !collations.stream().allMatch(Collation::byteOrdered))) {
            throw new PredicateException(
                    "the order of " + left.name() + " and " + right.name()
                            + " depends on the source's collation library; append COLLATE \"C\" to one of them to compare code points");
        }
        String encoding = readEncoding();
        if (!Set.of("UTF8", "LATIN1", "SQL_ASCII").contains(encoding)) {
            throw new PredicateException("text in the encoding " + encoding
                    + " is not in code point order; test a generated column instead");
        }
    }

    private String readEncoding() throws SQLException {
        return requireNonNull(constants.evaluateText("getdatabaseencoding()"));
    }

    private static Expression removeCollation(Expression expression) {
        return expression instanceof ByteOrdered(Expression operand) ? operand : expression;
    }
}
