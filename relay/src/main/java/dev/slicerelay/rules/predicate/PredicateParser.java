package dev.slicerelay.rules.predicate;

import dev.slicerelay.io.Statements;
import dev.slicerelay.rules.predicate.Expression.And;
import dev.slicerelay.rules.predicate.Expression.ColumnReference;
import dev.slicerelay.rules.predicate.Expression.Comparison;
import dev.slicerelay.rules.predicate.Expression.Constant;
import dev.slicerelay.rules.predicate.Expression.IsNull;
import dev.slicerelay.rules.predicate.Expression.IsTrue;
import dev.slicerelay.rules.predicate.Expression.Not;
import dev.slicerelay.rules.predicate.Expression.Or;
import dev.slicerelay.rules.syntax.PredicateException;
import dev.slicerelay.rules.syntax.PredicateTokens;
import dev.slicerelay.rules.syntax.PredicateTokens.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Parses a predicate with PostgreSQL's operator precedence, from lowest to highest: OR, AND, NOT, IS, comparisons, then
 * BETWEEN, IN and LIKE, then + and -. BETWEEN and IN are rewritten in the way that PostgreSQL rewrites them.
 */
public final class PredicateParser {
    private static final int MAX_DEPTH = 100;
    private static final Set<String> OPERATORS = Set.of("=", "<>", "!=", "<", "<=", ">", ">=");
    private static final Set<String> TYPE_NAME_CONTINUATIONS =
            Set.of("precision", "varying", "with", "without", "time", "zone");
    private static final Set<String> UNSUPPORTED_KEYWORDS = Set.of(
            "select", "case", "array", "current_time", "localtime", "localtimestamp", "current_user", "session_user");

    private static final Set<String> INTERVAL_FIELDS = Set.of("year", "month", "day", "hour", "minute", "second", "to");

    private final PredicateTokens tokens;
    private final Function<String, ColumnReference> resolveColumn;
    private int depth;

    public PredicateParser(String sql, Function<String, ColumnReference> resolveColumn) {
        tokens = new PredicateTokens(sql);
        this.resolveColumn = resolveColumn;
    }

    public Expression parsePredicate() {
        Expression expression = parseOr();
        if (!tokens.peekText().isEmpty()) {
            throw tokens.createSyntaxError("an operator or the end");
        }
        return expression;
    }

    /** Returns the parsed predicate with the current, quoted column names. */
    public String formatSql() {
        return tokens.formatSql(0);
    }

    private Expression parseOr() {
        List<Expression> operands = parseList("or", this::parseAnd);
        return operands.size() == 1 ? operands.getFirst() : new Or(operands);
    }

    private Expression parseAnd() {
        List<Expression> operands = parseList("and", this::parseNot);
        return operands.size() == 1 ? operands.getFirst() : new And(operands);
    }

    private List<Expression> parseList(String separator, Supplier<Expression> parseElement) {
        List<Expression> elements = new ArrayList<>();
        do {
            elements.add(parseElement.get());
        } while (tokens.acceptText(separator));
        return elements;
    }

    private Expression parseNot() {
        if (++depth > MAX_DEPTH) {
            throw new PredicateException("the nesting is deeper than the limit of " + MAX_DEPTH + " levels");
        }
        Expression expression = tokens.acceptText("not") ? new Not(parseNot()) : parseIs();
        depth--;
        return expression;
    }

    private Expression parseIs() {
        Expression operand = parseComparison();
        if (tokens.acceptText("isnull")) {
            return new IsNull(operand);
        }
        if (tokens.acceptText("notnull")) {
            return new Not(new IsNull(operand));
        }
        if (!tokens.acceptText("is")) {
            return operand;
        }
        return tokens.acceptText("not") ? new Not(parseIsTest(operand)) : parseIsTest(operand);
    }

    private Expression parseIsTest(Expression operand) {
        if (tokens.acceptText("true")) {
            return new IsTrue(operand);
        }
        if (tokens.acceptText("false")) {
            return new IsTrue(new Not(operand));
        }
        if (tokens.acceptText("distinct")) {
            tokens.expectText("from");
            Expression other = parseComparison();
            Expression bothNull = new And(List.of(new IsNull(operand), new IsNull(other)));
            return new Not(new Or(List.of(new IsTrue(new Comparison("=", operand, other)), bothNull)));
        }
        if (!tokens.acceptText("unknown")) {
            tokens.expectText("null");
        }
        return new IsNull(operand);
    }

    private Expression parseComparison() {
        Expression left = parseMembership();
        return OPERATORS.contains(tokens.peekText())
                ? new Comparison(tokens.readText(), left, parseMembership())
                : left;
    }

    private Expression parseMembership() {
        Expression operand = parseOperand();
        boolean negated = tokens.acceptText("not");
        Expression test = operand;
        if (tokens.acceptText("between")) {
            test = parseBetween(operand);
        } else if (tokens.acceptText("in")) {
            test = parseIn(operand);
        } else if (tokens.acceptText("like")) {
            test = new Expression.Like(operand, parseOperand(), tokens.acceptText("escape") ? parseOperand() : null);
        } else if (negated) {
            throw tokens.createSyntaxError("BETWEEN, IN or LIKE");
        }
        return negated ? new Not(test) : test;
    }

    private Expression parseBetween(Expression operand) {
        boolean symmetric = tokens.acceptText("symmetric");
        Expression first = parseOperand();
        tokens.expectText("and");
        Expression second = parseOperand();
        Expression range = createRangeTest(operand, first, second);
        return symmetric ? new Or(List.of(range, createRangeTest(operand, second, first))) : range;
    }

    private static Expression createRangeTest(Expression operand, Expression minimum, Expression maximum) {
        return new And(List.of(new Comparison(">=", operand, minimum), new Comparison("<=", operand, maximum)));
    }

    private Expression parseIn(Expression operand) {
        tokens.expectText("(");
        List<Expression> elements = parseList(",", this::parseSum);
        tokens.expectText(")");
        List<Constant> constants = elements.stream()
                .filter(Constant.class::isInstance)
                .map(Constant.class::cast)
                .toList();
        List<Expression> alternatives = new ArrayList<>();
        if (constants.size() > 1) {
            alternatives.add(new Expression.InList(operand, constants));
            elements.removeIf(Constant.class::isInstance);
        }
        elements.forEach(element -> alternatives.add(new Comparison("=", operand, element)));
        return new Or(alternatives);
    }

    private Expression parseOperand() {
        Expression operand = parseSum();
        if (!tokens.acceptText("collate")) {
            return operand;
        }
        if (!tokens.acceptText("\"c\"") && !tokens.acceptText("\"posix\"")) {
            throw new PredicateException("the only supported explicit collations are \"C\" and \"POSIX\"");
        }
        return new Expression.ByteOrdered(operand);
    }

    private Expression parseSum() {
        Expression sum = parseDateCast();
        while (tokens.peekText().equals("+") || tokens.peekText().equals("-")) {
            int sign = tokens.readText().equals("+") ? 1 : -1;
            Expression term = parseDateCast();
            if (sum instanceof Expression.Clock clock && term instanceof Constant amount) {
                sum = new Expression.Shift(clock, sign, amount);
            } else if (sign > 0 && sum instanceof Constant amount && term instanceof Expression.Clock clock) {
                sum = new Expression.Shift(clock, sign, amount);
            } else {
                throw new PredicateException(
                        "the only supported arithmetic is now(), current_timestamp or current_date plus or minus"
                                + " a constant interval; store any other result in a column and test that column");
            }
        }
        return sum;
    }

    private Expression parseDateCast() {
        Expression operand = parsePrimary();
        if (operand instanceof Expression.Clock clock && tokens.acceptText("::")) {
            tokens.expectText("date");
            return new Expression.DateOf(clock);
        }
        return operand;
    }

    private Expression parsePrimary() {
        int start = tokens.getIndex();
        if (tokens.isAtCurrentTime()) {
            tokens.readText();
            return new Expression.CurrentTime();
        }
        if (tokens.acceptText("current_date")) {
            return new Expression.DateOf(new Expression.CurrentTime());
        }
        if (tokens.acceptText("(")) {
            Expression inner = parseOr();
            tokens.expectText(")");
            return inner;
        }
        if (tokens.acceptText("cast")) {
            tokens.expectText("(");
            String literal = readLiteral();
            tokens.expectText("as");
            skipTypeName();
            tokens.expectText(")");
            return new Constant(literal, tokens.formatSql(start), start);
        }
        if (tokens.isAt(Kind.QUOTED)) {
            String quoted = tokens.readText();
            return parseColumn(quoted.substring(1, quoted.length() - 1).replace("\"\"", "\""));
        }
        if (tokens.isAt(Kind.WORD) && !isAtKeywordLiteral() && !UNSUPPORTED_KEYWORDS.contains(tokens.peekText())) {
            String word = tokens.readText();
            if (!tokens.isAt(Kind.STRING) && !TYPE_NAME_CONTINUATIONS.contains(tokens.peekText())) {
                return parseColumn(word);
            }
            skipTypeNameContinuation();
            String literal = readLiteral();
            while (word.equalsIgnoreCase("interval") && INTERVAL_FIELDS.contains(tokens.peekText())) {
                tokens.readText();
            }
            return new Constant(literal, tokens.formatSql(start), start);
        }
        String literal = readLiteral();
        if (tokens.acceptText("::")) {
            skipTypeName();
        }
        return new Constant(literal, tokens.formatSql(start), start);
    }

    private Expression parseColumn(String name) {
        if (tokens.peekText().equals("(")) {
            throw new PredicateException(
                    name + "(...) is not supported; store its result in a column and test that column");
        }
        if (tokens.peekText().equals(".")) {
            throw new PredicateException(
                    "a predicate tests only its own table's columns; remove the qualifier \"" + name + ".\"");
        }
        ColumnReference reference = resolveColumn.apply(name);
        tokens.replacePrevious(Statements.quoteIdentifier(reference.column().name()));
        return reference;
    }

    private boolean isAtKeywordLiteral() {
        return List.of("true", "false", "null").contains(tokens.peekText());
    }

    private String readLiteral() {
        boolean signed = tokens.acceptText("-") || tokens.acceptText("+");
        if (tokens.isAt(Kind.NUMBER) || (!signed && (tokens.isAt(Kind.STRING) || isAtKeywordLiteral()))) {
            return tokens.readText();
        }
        throw tokens.createSyntaxError(signed ? "a number" : "a column or a constant");
    }

    private void skipTypeName() {
        do {
            if (!tokens.isAt(Kind.WORD) && !tokens.isAt(Kind.QUOTED)) {
                throw tokens.createSyntaxError("a type name");
            }
            tokens.readText();
        } while (tokens.acceptText("."));
        skipTypeNameContinuation();
        if (tokens.acceptText("(")) {
            do {
                readLiteral();
            } while (tokens.acceptText(","));
            tokens.expectText(")");
            skipTypeNameContinuation();
        }
    }

    private void skipTypeNameContinuation() {
        while (TYPE_NAME_CONTINUATIONS.contains(tokens.peekText())) {
            tokens.readText();
        }
    }
}
