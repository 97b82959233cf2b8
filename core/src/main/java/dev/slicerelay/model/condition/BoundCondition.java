package dev.slicerelay.model.condition;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.condition.Condition.Truth;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A {@link Condition} for the images of one list of columns. Thread-safe. */
public final class BoundCondition {
    private final Condition root;
    private final List<Column> columns;
    private final Set<Integer> inputColumns = new LinkedHashSet<>();
    private final List<TimeBound> timeBounds = new ArrayList<>();
    private final Evaluator evaluator;

    @FunctionalInterface
    private interface Evaluator {
        /** {@code thresholds} has one element for each {@link TimeBound}. */
        Truth evaluateRow(Row row, long[] thresholds);

        default Evaluator mapResult(UnaryOperator<Truth> mapper) {
            return (row, thresholds) -> mapper.apply(evaluateRow(row, thresholds));
        }
    }

    public BoundCondition(Condition condition, List<Column> columns) {
        root = condition;
        this.columns = columns;
        evaluator = bindCondition(condition);
    }

    /** Returns the test for rows whose result is TRUE when the clock reads {@code nowMicros} since 1970. */
    public Predicate<Row> createPredicate(long nowMicros) {
        long[] thresholds = timeBounds.stream()
                .mapToLong(bound -> bound.computeThreshold(nowMicros))
                .toArray();
        return row -> evaluator.evaluateRow(row, thresholds) == Truth.TRUE;
    }

    /** Returns the indexes of the columns that the condition reads, in the order of their first use. */
    public List<Integer> listInputColumns() {
        return List.copyOf(inputColumns);
    }

    /** Returns a hash of the condition and of the types of its columns. */
    public String computeSignature() {
        ByteWriter output = new ByteWriter();
        ConditionCodec.writeCondition(output, root);
        inputColumns.forEach(index -> output.writeString(columns.get(index).sqlType()));
        return HexFormat.of().toHexDigits(Hashing.hashBytes(output.toByteArray()));
    }

    public List<TimeBound> listTimeBounds() {
        return List.copyOf(timeBounds);
    }

    private Evaluator bindCondition(Condition condition) {
        return switch (condition) {
            case Condition.And(List<Condition> conditions) -> bindJunction(conditions, Truth.FALSE);
            case Condition.Or(List<Condition> conditions) -> bindJunction(conditions, Truth.TRUE);
            case Condition.Not(Condition inner) -> bindCondition(inner).mapResult(Truth::negate);
            case Condition.HasResult(Condition inner, Truth result) ->
                bindCondition(inner).mapResult(truth -> Truth.of(truth == result));
            case Condition.Constant(Truth result) -> (_, _) -> result;
            case Condition.IsNull(int columnId) -> {
                int index = bindColumn(columnId);
                yield (row, _) -> Truth.of(row.isNull(index));
            }
            case Condition.Comparison comparison -> bindComparison(SortKeys.forOrder(comparison.order()), comparison);
            case Condition.TimeComparison comparison -> bindTimeComparison(comparison);
            case Condition.InList list -> bindInList(SortKeys.forOrder(list.order()), list);
            case Condition.Like(int columnId, String text) -> {
                int index = bindColumn(columnId);
                LikePattern pattern = new LikePattern(text);
                yield (row, _) ->
                        row.isNull(index) ? Truth.UNKNOWN : Truth.of(pattern.matchesText(row.getBytes(index)));
            }
        };
    }

    /** Binds AND or OR, whose result is {@code dominant} as soon as that of one operand is. */
    private Evaluator bindJunction(List<Condition> conditions, Truth dominant) {
        Evaluator[] operands = conditions.stream().map(this::bindCondition).toArray(Evaluator[]::new);
        return (row, thresholds) -> {
            Truth result = dominant.negate();
            for (Evaluator operand : operands) {
                Truth truth = operand.evaluateRow(row, thresholds);
                if (truth == dominant) {
                    return truth;
                }
                result = truth == Truth.UNKNOWN ? truth : result;
            }
            return result;
        };
    }

    private <K> Evaluator bindComparison(SortKeys<K> keys, Condition.Comparison comparison) {
        Function<Row, @Nullable K> getLeft = keys.bindOperand(bindOperand(comparison.left()));
        Function<Row, @Nullable K> getRight = keys.bindOperand(bindOperand(comparison.right()));
        List<Truth> resultsBySign = listResultsBySign(comparison.operator());
        return (row, _) -> {
            K leftKey = getLeft.apply(row);
            K rightKey = getRight.apply(row);
            return leftKey == null || rightKey == null
                    ? Truth.UNKNOWN
                    : resultsBySign.get(Integer.signum(keys.comparator().compare(leftKey, rightKey)) + 1);
        };
    }

    private Evaluator bindTimeComparison(Condition.TimeComparison comparison) {
        TimeBound bound = new TimeBound(bindOperand(comparison.left()), comparison.right());
        int boundIndex = timeBounds.size();
        timeBounds.add(bound);
        List<Truth> resultsBySign = listResultsBySign(comparison.operator());
        return (row, thresholds) -> bound.isNull(row)
                ? Truth.UNKNOWN
                : resultsBySign.get(Long.signum(bound.getRowTime(row) - thresholds[boundIndex]) + 1);
    }

    private static List<Truth> listResultsBySign(String operator) {
        return Stream.of("<", "=", ">")
                .map(symbol -> Truth.of(operator.contains(symbol)))
                .toList();
    }

    private <K> Evaluator bindInList(SortKeys<K> keys, Condition.InList list) {
        Set<K> elements = new TreeSet<>(keys.comparator());
        for (String text : list.texts()) {
            BoundOperand element = BoundOperand.forLiteral(list.elementType(), text);
            elements.add(keys.decoder().apply(element, requireNonNull(element.constant())));
        }
        Function<Row, @Nullable K> getKey = keys.bindOperand(bindOperand(list.operand()));
        return (row, _) -> {
            K key = getKey.apply(row);
            return key == null ? Truth.UNKNOWN : Truth.of(elements.contains(key));
        };
    }

    private BoundOperand bindOperand(Condition.Operand operand) {
        return switch (operand) {
            case Condition.Literal(Column type, String text) -> BoundOperand.forLiteral(type, text);
            case Condition.ColumnValue(int columnId) -> {
                int index = bindColumn(columnId);
                yield new BoundOperand(columns.get(index), index, null);
            }
        };
    }

    private int bindColumn(int columnId) {
        int index = columns.stream().map(Column::id).toList().indexOf(columnId);
        if (index < 0) {
            throw new MalformedDataException("a condition reads the column id " + columnId + ", which its table lacks");
        }
        inputColumns.add(index);
        return index;
    }
}
