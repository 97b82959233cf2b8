package dev.slicerelay.rules.predicate;

import dev.slicerelay.model.condition.ClockExpression;
import dev.slicerelay.rules.catalog.SourceType;
import dev.slicerelay.rules.predicate.Expression.Constant;
import dev.slicerelay.rules.syntax.PredicateException;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Has PostgreSQL type and canonicalize a predicate's constants, and refuses those that depend on the session. */
final class ConstantEvaluator {
    private static final String DATE = "(\\d{4,}[-/]\\d\\d?[-/]\\d\\d?|\\d{8})";
    private static final String TIME = "\\d\\d?:\\d\\d(:\\d\\d(\\.\\d+)?)?";
    private static final String ZONE = " ?(Z|UTC|[+-]\\d\\d?(:?\\d\\d){0,2})";
    private static final String SPECIAL = "[+-]?infinity|epoch|";
    private static final LiteralFormat LOCAL_DATE =
            new LiteralFormat(SPECIAL + DATE + "([ T]" + TIME + "(" + ZONE + ")?)?( BC)?", "2024-12-31");
    private static final Map<String, LiteralFormat> LITERAL_FORMATS = Map.of(
            "date", LOCAL_DATE,
            "timestamp without time zone", LOCAL_DATE,
            "timestamp with time zone",
                    new LiteralFormat(SPECIAL + DATE + "([ T]" + TIME + ")?" + ZONE + "( BC)?", "2024-12-31 00:00+00"),
            "time without time zone", new LiteralFormat(TIME, "23:59:00"),
            "time with time zone", new LiteralFormat(TIME + ZONE, "23:59:00+00"));
    private static final Set<String> SESSION_DEPENDENT_TYPES = Set.of("money", "daterange", "tsrange", "tstzrange");

    private final Connection connection;
    private final List<BoundLabel> labels = new ArrayList<>();

    ConstantEvaluator(Connection connection) {
        this.connection = connection;
    }

    /** Returns the enum labels among the evaluated constants. */
    List<BoundLabel> getLabels() {
        return labels;
    }

    /** Evaluates one side of a comparison whose other side has {@code otherType}. */
    Operand evaluateConstant(Constant constant, SourceType otherType) throws SQLException {
        return evaluateValues(List.of(constant), constant.isUntyped() ? "NULL::" + otherType.name() : "NULL", otherType)
                .getFirst();
    }

    /** Evaluates an IN list. A VALUES list chooses the same common type as IN does. */
    List<Operand> evaluateList(List<Constant> constants, SourceType operandType) throws SQLException {
        return evaluateValues(constants, "NULL::" + operandType.name(), operandType);
    }

    /** Evaluates the amount of {@code shift}. A number counts days. */
    ClockExpression.Step evaluateShift(Expression.Shift shift) throws SQLException {
        boolean isDayCount = !shift.amount().literal().endsWith("'");
        String interval =
                "(" + shift.amount().sql() + ")" + (isDayCount ? "::integer * interval '1 day'" : " + interval '0'");
        return Sql.queryFirstRow(
                        connection,
                        Sql.getResource(ConstantEvaluator.class, "split-interval.sql")
                                .replace("{interval}", interval),
                        row -> new ClockExpression.Step(
                                shift.sign() * row.getLong(1),
                                shift.sign() * row.getLong(2),
                                shift.sign() * row.getLong(3),
                                false))
                .orElseThrow(() -> new PredicateException(shift.amount().sql() + " exceeds the limit of 1,000 years"));
    }

    @Nullable
    String evaluateText(String sql) throws SQLException {
        return Sql.queryUnprepared(
                        connection, "SELECT (" + sql + ")::text", row -> Optional.ofNullable(row.getString(1)))
                .getFirst()
                .orElse(null);
    }

    private List<Operand> evaluateValues(List<Constant> constants, String firstElement, SourceType otherType)
            throws SQLException {
        String rows =
                constants.stream().map(constant -> ", (" + constant.sql() + ")").collect(Collectors.joining());
        String query = "SELECT format_type(pg_typeof(v), -1), CASE WHEN v IS NOT NULL THEN format('%s', v) END"
                + " FROM (VALUES (" + firstElement + ")" + rows + ") AS constants(v) OFFSET 1";
        return Sql.queryUnprepared(connection, query, row -> {
            Constant constant = constants.get(row.getRow() - 1);
            SourceType type =
                    row.getString(1).equals(otherType.name()) ? otherType : SourceType.forName(row.getString(1));
            requireSessionIndependent(constant.literal(), type.name());
            String text = row.getString(2);
            if (text != null && !type.enumLabels().isEmpty()) {
                labels.add(BoundLabel.bindConstant(connection, constant, type, text));
            }
            return Operand.forConstant(constant.sql(), type, text);
        });
    }

    private static void requireSessionIndependent(String literal, String typeName) {
        if (SESSION_DEPENDENT_TYPES.contains(typeName)) {
            throw new PredicateException("a constant of type " + typeName
                    + " can depend on session settings; test a generated column instead");
        }
        LiteralFormat format = LITERAL_FORMATS.get(typeName);
        if (format != null && !Pattern.matches("(?i)null|e?'(" + format.regex + ")'", literal)) {
            throw new PredicateException("as a " + typeName + ", " + literal
                    + " can depend on the clock, DateStyle or TimeZone; write it in the form '" + format.example + "'");
        }
    }

    private record LiteralFormat(String regex, String example) {}
}
