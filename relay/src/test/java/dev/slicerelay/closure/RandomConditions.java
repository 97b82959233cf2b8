package dev.slicerelay.closure;

import dev.slicerelay.model.CaseFolding;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.model.condition.BoundCondition;
import dev.slicerelay.model.condition.ClockExpression;
import dev.slicerelay.model.condition.Condition;
import dev.slicerelay.model.condition.ValueOrder;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.Rule;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** Adds time windows, conditional references and case-insensitive keys to a definition of {@link RandomDefinitions}. */
public final class RandomConditions {
    /** The clock reading at which the image of a timestamp is 0. */
    private static final long IMAGE_EPOCH_MICROS = 946_684_800_000_000L;

    private static final Condition.Operand FLAG = new Condition.ColumnValue(RandomDefinitions.FLAG_COLUMN + 1);
    private static final List<String> OPERATORS = List.of("<", "<=", "=", "<>", ">=", ">");

    private RandomConditions() {}

    /** Returns a position whose clock moves forward and backward among the values of the flag column. */
    public static Position createPosition(long horizon) {
        return new Position(1, horizon, IMAGE_EPOCH_MICROS + Math.floorMod(Hashing.addLong(0, horizon), 5));
    }

    public static Definition addConditions(RandomGenerator random, Definition base) {
        Schema schema = new Schema(
                base.schema().catalogId(),
                base.schema().tables().stream()
                        .map(table -> new Table(
                                table.id(),
                                table.namespace(),
                                table.name(),
                                table.columns().stream()
                                        .map(column -> convertColumn(random, column))
                                        .toList(),
                                table.keyColumns(),
                                table.uniqueKeys(),
                                table.indexes()))
                        .toList(),
                base.schema().foreignKeys().stream()
                        .map(key -> random.nextBoolean() ? key : addWhere(random, key))
                        .toList());
        List<Rule> rules = base.rules().stream()
                .map(rule -> random.nextBoolean()
                        ? rule
                        : new Rule(
                                rule.table(),
                                rule.selector(),
                                createWindow(random, schema.getTable(rule.table())),
                                rule.line()))
                .toList();
        return new Definition(base.id(), schema, base.officesTable(), base.officesTableReplicated(), rules);
    }

    private static Column convertColumn(RandomGenerator random, Column column) {
        if (FLAG.equals(new Condition.ColumnValue(column.id()))) {
            return column.withKind(ValueKind.TIMESTAMP, 0);
        }
        return column.kind() == ValueKind.TEXT && random.nextBoolean()
                ? column.withCaseFolding(new CaseFolding("Vv", false))
                : column;
    }

    private static ForeignKey addWhere(RandomGenerator random, ForeignKey key) {
        Condition condition = new Condition.Comparison(
                new ValueOrder(ValueOrder.Kind.LONG),
                FLAG,
                RandomDefinitions.chooseElement(random, OPERATORS),
                new Condition.Literal(
                        Column.forType(ValueKind.INTEGER, "bigint"), Integer.toString(random.nextInt(1, 3))));
        return new ForeignKey(
                key.name(),
                key.childTable(),
                key.childColumns(),
                key.parentTable(),
                key.parentColumns(),
                false,
                new ForeignKey.Where(condition.toString(), condition));
    }

    private static Rule.Filter createWindow(RandomGenerator random, Table table) {
        Condition condition = new Condition.Or(random.ints(random.nextInt(1, 3), -1, 2)
                .<Condition>mapToObj(micros -> new Condition.TimeComparison(
                        FLAG,
                        RandomDefinitions.chooseElement(random, OPERATORS),
                        new ClockExpression(List.of(new ClockExpression.Step(0, 0, micros, false)))))
                .toList());
        return Window.createFilter(condition, table.columns());
    }

    /** The predicates of a time window, with the condition from which they can be bound to other columns. */
    record Window(Condition condition, BoundCondition bound) implements LongFunction<Predicate<Row>> {
        static Rule.Filter createFilter(Condition condition, List<Column> columns) {
            BoundCondition bound = new BoundCondition(condition, columns);
            return new Rule.Filter(
                    condition.toString(),
                    bound.computeSignature(),
                    new Window(condition, bound),
                    bound.listTimeBounds());
        }

        @Override
        public Predicate<Row> apply(long nowMicros) {
            return bound.createPredicate(nowMicros);
        }
    }
}
