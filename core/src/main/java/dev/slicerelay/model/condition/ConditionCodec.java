package dev.slicerelay.model.condition;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.model.condition.Condition.Operand;
import dev.slicerelay.model.condition.Condition.Truth;
import java.util.List;

/** The binary form of a {@link Condition}. Equal conditions have equal bytes. */
public final class ConditionCodec {
    /** Exceeds the depth of every condition that the rules compiler produces. */
    private static final int MAX_DEPTH = 800;

    private enum Tag {
        AND,
        OR,
        NOT,
        HAS_RESULT,
        CONSTANT,
        IS_NULL,
        COMPARISON,
        TIME_COMPARISON,
        IN_LIST,
        LIKE
    }

    private ConditionCodec() {}

    public static void writeCondition(ByteWriter output, Condition condition) {
        switch (condition) {
            case Condition.And(List<Condition> conditions) -> writeJunction(output, Tag.AND, conditions);
            case Condition.Or(List<Condition> conditions) -> writeJunction(output, Tag.OR, conditions);
            case Condition.Not(Condition inner) -> writeCondition(writeTag(output, Tag.NOT), inner);
            case Condition.HasResult(Condition inner, Truth result) -> {
                writeCondition(writeTag(output, Tag.HAS_RESULT), inner);
                output.writeVarint(result.ordinal());
            }
            case Condition.Constant(Truth result) ->
                writeTag(output, Tag.CONSTANT).writeVarint(result.ordinal());
            case Condition.IsNull(int columnId) -> writeTag(output, Tag.IS_NULL).writeVarint(columnId);
            case Condition.Comparison comparison -> {
                writeOrder(writeTag(output, Tag.COMPARISON), comparison.order());
                writeOperand(output, comparison.left());
                output.writeString(comparison.operator());
                writeOperand(output, comparison.right());
            }
            case Condition.TimeComparison comparison -> {
                writeOperand(writeTag(output, Tag.TIME_COMPARISON), comparison.left());
                output.writeString(comparison.operator());
                writeClock(output, comparison.right());
            }
            case Condition.InList list -> {
                writeOrder(writeTag(output, Tag.IN_LIST), list.order());
                writeOperand(output, list.operand());
                writeType(output, list.elementType());
                output.writeList(list.texts(), output::writeString);
            }
            case Condition.Like(int columnId, String pattern) -> {
                writeTag(output, Tag.LIKE).writeVarint(columnId);
                output.writeString(pattern);
            }
        }
    }

    public static Condition readCondition(ByteReader input) {
        return readCondition(input, 0);
    }

    private static Condition readCondition(ByteReader input, int depth) {
        if (depth > MAX_DEPTH) {
            throw new MalformedDataException("a condition is nested deeper than " + MAX_DEPTH + " levels");
        }
        return switch (input.readEnum(Tag.values())) {
            case AND -> new Condition.And(input.readList(() -> readCondition(input, depth + 1)));
            case OR -> new Condition.Or(input.readList(() -> readCondition(input, depth + 1)));
            case NOT -> new Condition.Not(readCondition(input, depth + 1));
            case HAS_RESULT -> new Condition.HasResult(readCondition(input, depth + 1), input.readEnum(Truth.values()));
            case CONSTANT -> new Condition.Constant(input.readEnum(Truth.values()));
            case IS_NULL -> new Condition.IsNull(input.readInt(Integer.MAX_VALUE));
            case COMPARISON ->
                new Condition.Comparison(readOrder(input), readOperand(input), input.readString(), readOperand(input));
            case TIME_COMPARISON ->
                new Condition.TimeComparison(readOperand(input), input.readString(), readClock(input));
            case IN_LIST ->
                new Condition.InList(
                        readOrder(input), readOperand(input), readType(input), input.readList(input::readString));
            case LIKE -> new Condition.Like(input.readInt(Integer.MAX_VALUE), input.readString());
        };
    }

    private static ByteWriter writeTag(ByteWriter output, Tag tag) {
        output.writeVarint(tag.ordinal());
        return output;
    }

    private static void writeJunction(ByteWriter output, Tag tag, List<Condition> conditions) {
        writeTag(output, tag).writeList(conditions, condition -> writeCondition(output, condition));
    }

    private static void writeOrder(ByteWriter output, ValueOrder order) {
        output.writeVarint(order.kind().ordinal());
        output.writeList(order.enumLabels(), output::writeString);
    }

    private static ValueOrder readOrder(ByteReader input) {
        return new ValueOrder(input.readEnum(ValueOrder.Kind.values()), input.readList(input::readString));
    }

    private static void writeOperand(ByteWriter output, Operand operand) {
        output.writeBoolean(operand instanceof Condition.Literal);
        switch (operand) {
            case Condition.ColumnValue(int columnId) -> output.writeVarint(columnId);
            case Condition.Literal(Column type, String text) -> {
                writeType(output, type);
                output.writeString(text);
            }
        }
    }

    private static Operand readOperand(ByteReader input) {
        return input.readBoolean()
                ? new Condition.Literal(readType(input), input.readString())
                : new Condition.ColumnValue(input.readInt(Integer.MAX_VALUE));
    }

    private static void writeType(ByteWriter output, Column type) {
        output.writeVarint(type.kind().ordinal());
        output.writeString(type.sqlType());
    }

    private static Column readType(ByteReader input) {
        return Column.forType(input.readEnum(ValueKind.values()), input.readString());
    }

    private static void writeClock(ByteWriter output, ClockExpression clock) {
        output.writeList(clock.steps(), step -> {
            output.writeSigned(step.months());
            output.writeSigned(step.days());
            output.writeSigned(step.micros());
            output.writeBoolean(step.truncatesToDate());
        });
    }

    private static ClockExpression readClock(ByteReader input) {
        return new ClockExpression(input.readList(() -> new ClockExpression.Step(
                input.readSigned(), input.readSigned(), input.readSigned(), input.readBoolean())));
    }
}
