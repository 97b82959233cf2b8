package dev.slicerelay.rules;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.PostgresText;
import dev.slicerelay.model.Row;
import dev.slicerelay.rules.Expression.ByteOrdered;
import dev.slicerelay.rules.Expression.ColumnReference;
import dev.slicerelay.rules.Expression.Comparison;
import dev.slicerelay.rules.Expression.Constant;
import dev.slicerelay.rules.SourceColumn.Collation;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compiles an {@link Expression} to a thread-safe test of row images, in SQL's three-valued logic. */
final class PredicateCompiler {
    private static final SourceType TEXT = SourceType.forName("text");

    private final ConstantEvaluator constants;
    private final List<List<String>> enumOrders = new ArrayList<>();

    PredicateCompiler(Connection connection) {
        constants = new ConstantEvaluator(connection);
    }

    Predicate<Row> compilePredicate(Expression expression) throws SQLException {
        Condition condition = compileCondition(expression);
        return row -> condition.evaluateRow(row) == Truth.TRUE;
    }

    /** Returns the label lists that the compiled predicates have built in, and that a new label makes stale. */
    List<List<String>> getEnumOrders() {
        return enumOrders;
    }

    /** Returns the enum labels that the compiled predicates name. */
    List<BoundLabel> getLabels() {
        return constants.getLabels();
    }

    private Condition compileCondition(Expression expression) throws SQLException {
        return switch (expression) {
            case Expression.And(List<Expression> operands) -> compileJunction(operands, Truth.FALSE);
            case Expression.Or(List<Expression> operands) -> compileJunction(operands, Truth.TRUE);
            case Expression.Not(Expression operand) -> compileCondition(operand).mapResult(Truth::negate);
            case Expression.IsTrue(Expression operand) ->
                compileCondition(operand).mapResult(truth -> Truth.of(truth == Truth.TRUE));
            case Expression.IsNull(Expression operand) -> compileNullTest(removeCollation(operand));
            case Comparison comparison -> compileComparison(comparison);
            case Expression.InList list -> compileInList(list);
            case Expression.Like like -> compileLike(like);
            case ColumnReference _, Constant _, ByteOrdered _ ->
                compileComparison(new Comparison("=", expression, new Constant("TRUE", "TRUE", -1)));
        };
    }

    /** Compiles AND or OR, whose result is {@code dominant} as soon as one operand is. */
    private Condition compileJunction(List<Expression> operands, Truth dominant) throws SQLException {
        Condition[] conditions = new Condition[operands.size()];
        for (int index = 0; index < conditions.length; index++) {
            conditions[index] = compileCondition(operands.get(index));
        }
        return row -> {
            Truth result = dominant.negate();
            for (Condition condition : conditions) {
                Truth truth = condition.evaluateRow(row);
                if (truth == dominant) {
                    return truth;
                }
                result = truth == Truth.UNKNOWN ? truth : result;
            }
            return result;
        };
    }

    private Condition compileNullTest(Expression expression) throws SQLException {
        if (expression instanceof Constant constant) {
            Truth result = Truth.of(constant.literal().equalsIgnoreCase("null"));
            return _ -> result;
        }
        if (!(expression instanceof ColumnReference(SourceColumn column, int index))) {
            return compileCondition(expression).mapResult(truth -> Truth.of(truth == Truth.UNKNOWN));
        }
        if (column.type().composite()) {
            throw new PredicateException("IS NULL tests each field of the composite column " + column.name()
                    + "; store its result in a generated column and test that column");
        }
        return row -> Truth.of(row.isNull(index));
    }

    private Condition compileComparison(Comparison comparison) throws SQLException {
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
        String operator = comparison.operator().replace("!=", "<>");
        boolean equalityOnly = operator.equals("=") || operator.equals("<>");
        ValueOrder<?> order = ValueOrder.forOperands(left, right, equalityOnly);
        if (!equalityOnly) {
            enumOrders.add(left.type().enumLabels());
            if (left.type().isString()) {
                requireByteOrder(comparison, left, right);
            }
        }
        return compareOperands(order, left, right, operator);
    }

    private static <K> Condition compareOperands(ValueOrder<K> order, Operand left, Operand right, String operator) {
        Function<Row, @Nullable K> getLeft = order.bindOperand(left);
        Function<Row, @Nullable K> getRight = order.bindOperand(right);
        List<Truth> resultsBySign = Stream.of("<", "=", ">")
                .map(symbol -> Truth.of(operator.contains(symbol)))
                .toList();
        return row -> {
            K leftKey = getLeft.apply(row);
            K rightKey = getRight.apply(row);
            return leftKey == null || rightKey == null
                    ? Truth.UNKNOWN
                    : resultsBySign.get(Integer.signum(order.comparator().compare(leftKey, rightKey)) + 1);
        };
    }

    private Condition compileInList(Expression.InList list) throws SQLException {
        Operand operand = resolveOperand(list.operand(), TEXT);
        List<Operand> elements = constants.evaluateList(list.constants(), operand.type());
        return searchElements(ValueOrder.forOperands(operand, elements.getFirst(), true), operand, elements);
    }

    private static <K> Condition searchElements(ValueOrder<K> order, Operand operand, List<Operand> elements) {
        Set<K> keys = new TreeSet<>(order.comparator());
        boolean hasNull = false;
        for (Operand element : elements) {
            K key = order.bindOperand(element).apply(element.constant());
            if (key == null) {
                hasNull = true;
            } else {
                keys.add(key);
            }
        }
        Truth resultIfAbsent = hasNull ? Truth.UNKNOWN : Truth.FALSE;
        Function<Row, @Nullable K> getKey = order.bindOperand(operand);
        return row -> {
            K key = getKey.apply(row);
            if (key == null) {
                return Truth.UNKNOWN;
            }
            return keys.contains(key) ? Truth.TRUE : resultIfAbsent;
        };
    }

    private Condition compileLike(Expression.Like like) throws SQLException {
        Operand operand = resolveOperand(like.operand(), TEXT);
        if (operand.constant() != null || !operand.type().isString()) {
            throw new PredicateException(
                    "LIKE needs a text, varchar or char column on its left, found " + operand.getDescription());
        }
        if (operand.column().sqlType().equals(PostgresText.UNPADDED_TYPE)) {
            throw new PredicateException("LIKE depends on the trailing spaces of column "
                    + operand.column().name() + ", which are not replicated; change its type to varchar");
        }
        String patternSql = requireConstant(like.pattern());
        String text = constants.evaluateText(
                like.escape() == null
                        ? patternSql
                        : "like_escape(" + patternSql + ", " + requireConstant(like.escape()) + ")");
        if (text == null) {
            return _ -> Truth.UNKNOWN;
        }
        if (text.contains("_") && readEncoding().equals("SQL_ASCII")) {
            throw new PredicateException(
                    "in a SQL_ASCII database, _ in a LIKE pattern matches a byte and not a character; test a generated column instead");
        }
        LikePattern pattern = new LikePattern(text);
        return row -> row.isNull(operand.index())
                ? Truth.UNKNOWN
                : Truth.of(pattern.matchesText(row.getBytes(operand.index())));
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
        if (!(value instanceof ColumnReference(SourceColumn column, int index))) {
            throw new PredicateException("an operand of a comparison must be a column or a constant");
        }
        if (!column.collation().deterministic()) {
            throw new PredicateException("column " + column.name() + " has the nondeterministic collation "
                    + column.collation().name()
                    + "; store the comparison's result in a generated column and test that column");
        }
        return new Operand(column.replicated(), column.type(), column.collation(), index, null);
    }

    private void requireByteOrder(Comparison comparison, Operand left, Operand right) throws SQLException {
        List<Collation> collations = Stream.of(left, right)
                .filter(operand -> operand.constant() == null)
                .map(Operand::collation)
                .toList();
        boolean explicit = comparison.left() instanceof ByteOrdered || comparison.right() instanceof ByteOrdered;
        if (!explicit && (collations.isEmpty() || !collations.stream().allMatch(Collation::byteOrdered))) {
            throw new PredicateException(
                    "the order of " + left.column().name() + " and "
                            + right.column().name()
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

    private enum Truth {
        FALSE,
        TRUE,
        UNKNOWN;

        static Truth of(boolean value) {
            return value ? TRUE : FALSE;
        }

        Truth negate() {
            return this == UNKNOWN ? UNKNOWN : of(this == FALSE);
        }
    }

    @FunctionalInterface
    private interface Condition {
        Truth evaluateRow(Row row);

        default Condition mapResult(UnaryOperator<Truth> mapper) {
            return row -> mapper.apply(evaluateRow(row));
        }
    }
}
